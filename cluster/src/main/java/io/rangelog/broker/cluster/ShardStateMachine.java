package io.rangelog.broker.cluster;

import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.version.FeatureVersion;

/**
 * The replicated state of one shard, on each of its Raft members. Used on the control loop.
 *
 * @param <R> the result of applying a command
 */
public interface ShardStateMachine<R> {
  /** Applies a committed command. The outcome depends only on the state and the command. */
  R apply(byte[] command);

  /**
   * Applied in log order, like a command: an operator has accepted that commands which were
   * committed after the previous one may be lost, although they may have taken effect elsewhere.
   *
   * @param term the Raft term that continued without them. It exceeds every earlier term.
   */
  default void onEntriesLost(long term) {}

  /**
   * Applied in log order, and before {@link #onEntriesLost}: the group has continued without a
   * verified majority, as after every restore. Clients and disks may remember another continuation
   * of the earlier commands.
   *
   * @param epochId exceeds, by a random amount of 2^31 to 2^36, the ID of each earlier epoch whose
   *     term a disk of the ballot knew
   */
  default void onEpochStarted(long epochId) {}

  /** Follows {@link #onEpochStarted} if no disk has contradicted a restore of the whole cluster. */
  default void onClusterRestored(Watermarks watermarks) {}

  /** Returns the highest generation of a consumer group so far, or 0. */
  default long getLastGeneration() {
    return 0;
  }

  /** Returns the newest version of any command so far. */
  default FeatureVersion getFeatureVersion() {
    return FeatureVersion.OLDEST;
  }

  /** Returns the changes among which a repeat of {@code request} is recognized. */
  default IdempotencyKeyLog getKeyHistory(ControlRequest request) {
    return IdempotencyKeyLog.UNBOUNDED;
  }

  byte[] createSnapshot();

  /** Replaces the whole state. Never called while a coordinator runs. */
  void loadSnapshot(byte[] snapshot);

  /** Called when this member has become leader and has applied all commands of earlier terms. */
  ShardCoordinator startCoordinator(ShardContext<R> context);
}
