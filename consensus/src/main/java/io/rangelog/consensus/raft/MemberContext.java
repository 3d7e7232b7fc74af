package io.rangelog.consensus.raft;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.RaftMessage;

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

  /** Adds the addresses and the current term to message, and sends it. */
  void send(MemberId recipient, RaftMessage.Builder message) {
    message.setSender(self.toProto()).setRecipient(recipient.toProto()).setTerm(getTerm());
    host.send(recipient, message.build());
  }
}
