package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Hands {@code intervals} to the leader of {@code target}. Streams are opened and closed while it
 * waits, so it joins whichever stream that broker then leads.
 *
 * @param sourceShare the largest fraction of the key space that one of the sources leads
 * @param targetShare the fraction that the target leads after the transfer
 */
record RangeTransfer(
    Topic topic,
    List<HashInterval> intervals,
    Handoff.Target target,
    double sourceShare,
    double targetShare)
    implements ProposedHandoff {
  /** A saturated leader receives keys only from one whose share exceeds its own by this factor. */
  private static final double MIN_SHARE_RATIO = 1.25;

  /**
   * The most overloaded source comes first, because a busy cluster may start only a part of a plan.
   */
  static List<RangeTransfer> groupByTarget(
      Topic topic, List<Handoff> moves, PlacementView cluster) {
    if (moves.isEmpty()) {
      return List.of();
    }
    Map<Integer, Double> sharesByLeaderId = new HashMap<>();
    for (OpenStream stream : topic.getOpenStreams()) {
      sharesByLeaderId.merge(
          stream.getLeaderId(), computeKeyFraction(stream.getOwnedIntervals()), Double::sum);
    }
    Map<Handoff.Target, List<HashInterval>> intervalsByTarget = new LinkedHashMap<>();
    for (Handoff move : moves) {
      intervalsByTarget.computeIfAbsent(move.target(), _ -> new ArrayList<>()).add(move.interval());
    }
    ToDoubleFunction<Integer> getShare = id -> sharesByLeaderId.getOrDefault(id, 0.0);
    ToDoubleFunction<Integer> getOverload =
        id -> getShare.applyAsDouble(id) / cluster.getLeaderWeight(id);
    return intervalsByTarget.entrySet().stream()
        .sorted(
            Comparator.comparingDouble(
                entry -> -computeSourceMaximum(topic, entry.getValue(), getOverload)))
        .map(
            entry ->
                new RangeTransfer(
                    topic,
                    entry.getValue(),
                    entry.getKey(),
                    computeSourceMaximum(topic, entry.getValue(), getShare),
                    getShare.applyAsDouble(entry.getKey().leaderId())
                        + computeKeyFraction(entry.getValue())))
        .toList();
  }

  private static double computeSourceMaximum(
      Topic topic, List<HashInterval> intervals, ToDoubleFunction<Integer> getLeaderValue) {
    return intervals.stream()
        .map(interval -> topic.getOwner(interval.first()).getLeaderId())
        .mapToDouble(getLeaderValue)
        .max()
        .orElseThrow();
  }

  private static double computeKeyFraction(List<HashInterval> intervals) {
    return intervals.stream()
        .mapToDouble(interval -> ((interval.last() - interval.first()) >>> 1) / 0x1p63)
        .sum();
  }

  /**
   * A saturated leader appends what it can and not what is offered, so it may look the least
   * loaded. Its share of the key space does not depend on that.
   */
  @Override
  public boolean isObsolete(PlanSubmitter planner) {
    PlacementView cluster = planner.getView();
    return !cluster.isAlive(target.leaderId())
        || cluster.requiresDrain(target.leaderId())
        || (target instanceof Handoff.ToStream
            && sourceShare < MIN_SHARE_RATIO * targetShare
            && cluster.getLoad(target.leaderId()).utilization().isSaturated());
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
