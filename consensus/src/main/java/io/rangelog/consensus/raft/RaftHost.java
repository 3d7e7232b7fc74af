package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.RaftMessage;

/**
 * The environment of one {@link RaftNode}. {@link #send} and {@link #requestFlush} must not call
 * the node. The other methods are called from {@link RaftNode#flush}, and may call anything on the
 * node except flush, tick and receive.
 */
public interface RaftHost extends DiskRegistry {
  /** Sends to the recipient's broker. The message may be lost, duplicated or reordered. */
  void send(MemberId recipient, RaftMessage message);

  /** Asks for one call of {@link RaftNode#flush} soon. Requests may be coalesced. */
  void requestFlush();

  /**
   * Returns how much longer than configured this member waits for a silent leader, vote or
   * majority. It does not delay the member's votes, so any timely member can start an election.
   */
  default long getTimeoutExtensionNanos() {
    return 0;
  }

  /** This member leads in {@code term}, and has applied all commands of earlier terms. */
  void onLeadershipStarted(long term);

  /**
   * Follows each start of leadership, before any command of a later term is applied. Callbacks of
   * that term's proposals and reads that have not run yet never will.
   */
  void onLeadershipEnded();

  /** A field of {@link RaftNode#getStatus} other than the log indexes has changed. */
  void onStatusChanged(RaftStatus status);
}
