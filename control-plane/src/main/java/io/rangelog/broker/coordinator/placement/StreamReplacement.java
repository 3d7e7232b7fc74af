package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Hands all ranges of {@code stream} to a new stream on {@code brokerIds}, the leader first. */
record StreamReplacement(OpenStream stream, List<Integer> brokerIds) implements ProposedHandoff {
  @Override
  public boolean isObsolete(PlanSubmitter planner) {
    return !planner.isAvailable(stream) || !planner.getView().isAlive(brokerIds.getFirst());
  }

  @Override
  public boolean isReady(PlanSubmitter planner) {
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
  public List<Handoff> createMoves(PlanSubmitter planner) {
    Handoff.Target target = new Handoff.ToBrokers(brokerIds);
    if (!shouldDivide(planner.getView())) {
      return stream.getOwnedIntervals().stream().map(each -> new Handoff(each, target)).toList();
    }
    List<Integer> upperIds = new ArrayList<>(brokerIds);
    Collections.swap(upperIds, 0, 1);
    Handoff.Target upperTarget = new Handoff.ToBrokers(upperIds);
    List<Range> ranges = new ArrayList<>();
    stream.getOwnedIntervals().forEach(each -> ranges.addAll(stream.getTopic().getRanges(each)));
    List<Handoff> moves = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      Handoff.appendCoalesced(
          moves, ranges.get(index).interval(), 2 * index < ranges.size() ? target : upperTarget);
    }
    return moves;
  }

  /** As in a recovery, two brokers share a busy stream whose leader leaves. */
  private boolean shouldDivide(PlacementView cluster) {
    return stream.getTopic().getSettings().getAutoscale()
        && !cluster.isLeaderCandidate(stream.getLeaderId())
        && cluster.leadsBusyStreams(stream.getLeaderId())
        && brokerIds.size() > 1
        && brokerIds.subList(0, 2).stream().allMatch(cluster::isLeaderCandidate);
  }
}
