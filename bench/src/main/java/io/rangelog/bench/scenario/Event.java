package io.rangelog.bench.scenario;

import java.time.Duration;

/** Something that the run does to the cluster at a given time. */
public sealed interface Event {
  Duration time();

  /** An operation that seals segments. */
  enum Operation {
    SPLIT,
    MERGE,
    HANDOFF
  }

  /** Forces {@code count} operations on a topic. */
  record Force(Duration time, Operation operation, int topicIndex, int count) implements Event {}

  /** Sends SIGKILL to a broker. */
  record Kill(Duration time, int brokerIndex) implements Event {}

  /** Starts a killed broker on its existing disk. */
  record Restart(Duration time, int brokerIndex) implements Event {}

  /** Sends SIGSTOP to a broker. The file's {@code pause} is this and a later {@link Resume}. */
  record Pause(Duration time, int brokerIndex) implements Event {}

  /** Sends SIGCONT to a paused broker. */
  record Resume(Duration time, int brokerIndex) implements Event {}

  /** Removes the brokers' files from the page cache. */
  record EvictPageCache(Duration time) implements Event {}

  /** Starts {@code count} new brokers, which take the next indexes. */
  record Join(Duration time, int count) implements Event {}
}
