package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.coordinator.sealing.RecoveryRule.Reply;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A second round of replies, for an end that no verified copy proves. A block can move to a replica
 * after that one has replied, and vanish from its source before the source replies. The log of one
 * process only grows, so if each process replies both before and after the round starts, the
 * replies cover every block that existed at that time.
 */
final class FenceRound {
  private final Set<BrokerIdentity> awaitedProcesses = new HashSet<>();
  private List<BrokerIdentity> processes = List.of();
  private long roundId;

  /** Returns 0 before the first round. */
  long getRoundId() {
    return roundId;
  }

  /**
   * Starts a round and returns true, unless the current one is for the senders of {@code replies}.
   */
  boolean startIfOutdated(Collection<Reply> replies, RandomGenerator random) {
    List<BrokerIdentity> senders = replies.stream().map(Reply::sender).toList();
    if (senders.equals(processes)) {
      return false;
    }
    processes = senders;
    roundId = random.nextLong(1, Long.MAX_VALUE);
    awaitedProcesses.clear();
    awaitedProcesses.addAll(senders);
    return true;
  }

  void onReply(Reply reply) {
    if (reply.status().getFenceRoundId() == roundId) {
      awaitedProcesses.remove(reply.sender());
    }
  }

  boolean isAwaited(BrokerIdentity process) {
    return awaitedProcesses.contains(process);
  }

  boolean isComplete() {
    return awaitedProcesses.isEmpty();
  }
}
