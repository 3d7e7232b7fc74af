package io.rangelog.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The state of one consumer group.
 *
 * @param cursor what the group has committed. With a checkpoint store it is a copy, which trails
 *     the store by about a second.
 * @param rebalancing whether some keys are moving between workers
 */
public record GroupDescription(
    String topic,
    String name,
    Cursor cursor,
    boolean usesCheckpointStore,
    boolean rebalancing,
    List<Worker> workers,
    Lag lag,
    HeaderFilter filter) {
  public GroupDescription {
    workers = List.copyOf(workers);
  }

  /**
   * A current worker.
   *
   * @param keyShare the fraction of all keys that it owns, from 0 to 1
   * @param cursorAge an upper bound of the age of its oldest uncommitted record. A stuck worker has
   *     the highest.
   */
  public record Worker(String name, long generation, double keyShare, Duration cursorAge) {}

  /**
   * How far the group's cursor is behind.
   *
   * @param duration the age of the oldest uncommitted record; zero if there is none
   * @param exact false if {@code duration} is only an upper bound: the age of the cursor, or the
   *     topic's retention if the cursor is still at the start of the topic
   * @param timeUntilExpiry how long retention is certain to keep that record; empty if there is
   *     none
   * @param expired retention may have deleted an uncommitted record, so the group needs a reset
   */
  public record Lag(
      Duration duration, boolean exact, Optional<Duration> timeUntilExpiry, boolean expired) {}
}
