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
 * replies cover every block that existed at that time. New damage shortens a log, and therefore
 * needs a new round.
 */
final class FenceRound {
  private record CopyState(BrokerIdentity process, long unreadablePosition) {}

  private final Set<BrokerIdentity> awaitedProcesses = new HashSet<>();
  private List<CopyState> copyStates = List.of();
  private long roundId;

  /** Returns 0 before the first round. */
  long getRoundId() {
    return roundId;
  }

  /**
   * Starts a round and returns true, unless the current one is for the senders of {@code replies}.
   */
  boolean startIfOutdated(Collection<Reply> replies, RandomGenerator random) {
    List<CopyState> states =
        replies.stream()
            .map(reply -> new CopyState(reply.sender(), reply.status().getUnreadablePosition()))
            .toList();
    if (states.equals(copyStates)) {
      return false;
    }
    copyStates = states;
    roundId = random.nextLong(1, Long.MAX_VALUE);
    awaitedProcesses.clear();
    states.forEach(state -> awaitedProcesses.add(state.process()));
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
