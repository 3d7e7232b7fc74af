package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.Watermarks;

/**
 * The replicated state of a group. It is empty when it is passed to a {@link RaftNode}.
 *
 * @param <R> the result of applying a command
 */
public interface RaftStateMachine<R> {
  /** Applies a committed command. The outcome depends only on the state and the command. */
  R apply(byte[] command);

  /**
   * Applied in log order: commands that were committed after the previous one may be lost, as an
   * operator has accepted. {@code term} is the term that continued without them.
   */
  void onEntriesLost(long term);

  /**
   * Applied in log order, and before {@link #onEntriesLost}: the group has continued without a
   * verified majority, as after every restore. Clients and disks may remember another continuation
   * of the earlier commands.
   *
   * @param epochId exceeds, by a random amount of 2^31 to 2^36, the ID of each earlier epoch whose
   *     term a disk of the ballot knew
   */
  default void onEpochStarted(long epochId) {}

  /**
   * Precedes {@link #onEntriesLost} if the cause is a restore of the whole cluster. In the logs of
   * release 0.2.0, it also occurs without a loss.
   */
  default void onClusterRestored(Watermarks watermarks) {}

  /** Serializes the whole state into a new array. */
  byte[] createSnapshot();

  /** Replaces the whole state. Never called between the start and the end of leadership. */
  void loadSnapshot(byte[] snapshot);
}
