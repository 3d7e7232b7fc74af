package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.policy.Move;
import java.util.List;

/** Hands all ranges of {@code stream} to a new stream on {@code brokerIds}, the leader first. */
record StreamReplacement(OpenStream stream, List<Integer> brokerIds) implements ProposedHandoff {
  @Override
  public boolean isObsolete(Planner planner) {
    return !planner.isAvailable(stream) || !planner.isAlive(brokerIds.getFirst());
  }

  @Override
  public boolean isReady(Planner planner) {
    return isReady(stream);
  }

  static boolean isReady(OpenStream stream) {
    return stream.getOperations().isEmpty()
        && stream.getOwnedIntervals().stream().noneMatch(stream.getTopic()::hasPendingOperation);
  }

  @Override
  public List<Integer> listReceiverIds() {
    List<Integer> presentIds = stream.getBrokerIds();
    List<Integer> joiningIds = brokerIds.stream().filter(id -> !presentIds.contains(id)).toList();
    return joiningIds.isEmpty() ? brokerIds.subList(0, 1) : joiningIds;
  }

  @Override
  public List<Move> createMoves(Planner planner) {
    Move.Target target = new Move.ToBrokers(brokerIds);
    return stream.getOwnedIntervals().stream().map(each -> new Move(each, target)).toList();
  }
}
