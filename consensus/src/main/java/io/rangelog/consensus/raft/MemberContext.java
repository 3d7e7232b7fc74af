package io.rangelog.consensus.raft;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.RestoreEvidence;

/** The state and the environment that all roles of one member share. */
record MemberContext(
    RaftConfig config,
    MemberId self,
    PauseTolerantClock clock,
    RaftLog log,
    PersistentRaftState durableState,
    MemberHistory history,
    RaftHost host) {

  long getNanos() {
    return clock.getNanos();
  }

  long getTerm() {
    return durableState.getTerm();
  }

  /**
   * Returns this disk's disk generation in the last committed membership, which has caught up, or
   * 0.
   */
  long getCommittedDiskGenerationId() {
    return log.getMembershipAt(log.getCommitIndex())
        .findMemberOnDisk(self)
        .map(MemberId::diskGenerationId)
        .orElse(0L);
  }

  RestoreEvidence getRestoreEvidence() {
    if (!host.mayHaveBeenRestoredSince(0)) {
      return RestoreEvidence.NEVER_RESTORED;
    }
    return getCommittedDiskGenerationId() != 0
            && host.mayHaveBeenRestoredSince(getCommittedDiskGenerationId())
        ? RestoreEvidence.JUST_RESTORED
        : RestoreEvidence.POSSIBLY_RESTORED;
  }

  /** Returns the error with which a member stops whose log has forked from that of {@code peer}. */
  IllegalStateException createDivergenceError(MemberId peer) {
    return new IllegalStateException(
        ("brokers %d and %d have committed different metadata, so a part of the cluster was restored from"
                + " backups and continued alone, or has backups of an abandoned history; empty the restored data"
                + " directories, or restore all others too")
            .formatted(self.brokerId(), peer.brokerId()));
  }

  /** Adds the addresses and the current term to message, and sends it. */
  void send(MemberId recipient, RaftMessage.Builder message) {
    message.setSender(self.toProto()).setRecipient(recipient.toProto()).setTerm(getTerm());
    host.send(recipient, message.build());
  }
}
