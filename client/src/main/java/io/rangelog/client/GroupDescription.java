package io.rangelog.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The state of one consumer group.
 *
 * @param cursor what the group has committed. With a checkpoint store it is a copy, which lacks up
 *     to a second of a worker's commits, until that worker or its successor reports them.
 * @param lag the highest of the group's topics
 * @param furtherInputs the group's other topics, without those that the caller cannot describe
 * @param rebalancing whether some keys are moving between workers
 * @param failingBatch always empty in a list of groups, and for a token without the consume right
 * @param pendingSkipCount the skips that {@code cursor} has not passed, without cancelled ones
 */
public record GroupDescription(
    String topic,
    String name,
    Cursor cursor,
    boolean usesCheckpointStore,
    boolean rebalancing,
    List<Worker> workers,
    Lag lag,
    HeaderFilter filter,
    Optional<FailingBatch> failingBatch,
    int pendingSkipCount,
    List<BlockedOutput> blockedOutputs,
    List<Input> furtherInputs) {
  public GroupDescription {
    workers = List.copyOf(workers);
    furtherInputs = List.copyOf(furtherInputs);
    blockedOutputs = List.copyOf(blockedOutputs);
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
   * Uncommitted records that workers have had repeatedly.
   *
   * @param attemptCount how often a worker has rewound, closed or died instead of committing them,
   *     since the shard's leader last changed
   * @param records the first 16 at most
   */
  public record FailingBatch(int attemptCount, List<RecordId> records) {
    public FailingBatch {
      records = List.copyOf(records);
    }
  }

  /**
   * A committed output of an ended worker that the cluster has failed to store. The cluster keeps
   * trying, and that worker's keys wait meanwhile.
   *
   * @param id for {@link GroupAdmin#discardOutputs}
   * @param waitingCount this output and the later ones of its worker
   */
  public record BlockedOutput(String id, long waitingCount, String error) {}

  /** Another topic of a group over several topics. */
  public record Input(String topic, Cursor cursor, Lag lag, HeaderFilter filter) {}

  /** Identifies a record for {@link GroupAdmin#skipRecord}. */
  public record RecordId(ByteString key, Instant appendTime) {}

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
