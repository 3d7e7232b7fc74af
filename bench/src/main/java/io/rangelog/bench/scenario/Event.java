package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that the run does to the cluster, at or after a given time. */
public sealed interface Event {
  Duration time();

  /** An operation that seals segments. */
  enum Operation {
    SPLIT,
    MERGE,
    HANDOFF
  }

  /** Forces {@code count} operations on a topic, again after each {@code interval} above zero. */
  record Force(Duration time, Operation operation, int topicIndex, int count, Duration interval)
      implements Event {}

  /**
   * Applies an effect to brokers.
   *
   * @param duration after which the effect is undone, or null if it stays
   * @param trigger the protocol step to wait for, or null
   * @param waitsUntilReady whether the earlier faults must have ended, and the cluster must serve
   */
  record Fault(
      Duration time,
      Effect effect,
      Target target,
      @Nullable Duration duration,
      @Nullable Trigger trigger,
      boolean waitsUntilReady)
      implements Event {}

  /** Makes a fault wait for {@code step}, while {@code forces} run in turn to cause it. */
  record Trigger(SealStep step, Duration timeout, List<Force> forces) {}

  /** Starts killed brokers on their existing disks. */
  record Restart(Duration time, Target.Brokers target) implements Event {}

  /** Removes the brokers' files from the page cache. */
  record EvictPageCache(Duration time) implements Event {}

  /** Starts {@code count} new brokers, which take the next indexes. */
  record Join(Duration time, int count) implements Event {}
}
