package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Hands {@code intervals} to the leader of {@code target}. Streams are opened and closed while it
 * waits, so it joins whichever stream that broker then leads.
 */
record RangeTransfer(Topic topic, List<HashInterval> intervals, Handoff.Target target)
    implements ProposedHandoff {
  static List<RangeTransfer> groupByTarget(Topic topic, List<Handoff> moves) {
    Map<Handoff.Target, List<HashInterval>> intervalsByTarget = new LinkedHashMap<>();
    for (Handoff move : moves) {
      intervalsByTarget.computeIfAbsent(move.target(), _ -> new ArrayList<>()).add(move.interval());
    }
    return intervalsByTarget.entrySet().stream()
        .map(entry -> new RangeTransfer(topic, entry.getValue(), entry.getKey()))
        .toList();
  }

  @Override
  public boolean isObsolete(PlanSubmitter planner) {
    PlacementView cluster = planner.getView();
    return !cluster.isAlive(target.leaderId()) || cluster.isDraining(target.leaderId());
  }

  /** Ranges that join a stream during its replacement would stay behind on it. */
  @Override
  public boolean isReady(PlanSubmitter planner) {
    return intervals.stream().noneMatch(topic::hasPendingOperation)
        && findTargetStream(planner).filter(this::isBeingReplaced).isEmpty();
  }

  @Override
  public List<Integer> listReceiverIds() {
    return List.of(target.leaderId());
  }

  @Override
  public List<Handoff> createMoves(PlanSubmitter planner) {
    Handoff.Target resolved =
        findTargetStream(planner)
            .<Handoff.Target>map(
                stream -> new Handoff.ToStream(stream.getStreamId(), target.leaderId()))
            .orElse(new Handoff.ToBrokers(List.of(target.leaderId())));
    return intervals.stream()
        .filter(interval -> planner.isAvailable(topic.getOwner(interval.first())))
        .map(interval -> new Handoff(interval, resolved))
        .toList();
  }

  private Optional<OpenStream> findTargetStream(PlanSubmitter planner) {
    long plannedId = target instanceof Handoff.ToStream planned ? planned.streamId() : 0;
    return topic.getOpenStreams().stream()
        .filter(stream -> stream.getLeaderId() == target.leaderId() && planner.isAvailable(stream))
        .max(
            Comparator.<OpenStream, Boolean>comparing(stream -> stream.getStreamId() == plannedId)
                .thenComparingLong(OpenStream::getStreamId));
  }

  private boolean isBeingReplaced(OpenStream stream) {
    return topic.getOpenStreams().stream()
        .filter(other -> other.getLeaderId() == stream.getLeaderId())
        .flatMap(other -> other.getOperations().stream())
        .anyMatch(operation -> operation.getPrepare().getSourceStreamId() == stream.getStreamId());
  }
}
