package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.placement.ProposedHandoff.Priority;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.SlowStart;
import io.rangelog.broker.proto.ShardAssignment;
import io.rangelog.broker.proto.ShardReport.Topic.State;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Placement.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Carries out the planner's moves in one shard, unless they are outdated. */
final class MoveExecutor {
  private static final long PLANNER_TERM_LIFETIME_NANOS = 10_000_000_000L;

  private record Ramp(SlowStart steps, Reason reason) {}

  private final CoordinatorContext services;
  private final PlanSubmitter submitter;
  private final HandoffScheduler scheduler;

  /** The moves that are not urgent, while they have steps left. */
  private final Map<Long, Ramp> rampsByTopicId = new HashMap<>();

  private long lastReportId;

  /** Earlier reports are from another term, or predate the moves of an assignment. */
  private long firstValidReportId;

  /** Of the last assignment. A restore may lower the terms, so it fences only for a while. */
  private long plannerTerm;

  private long plannerTermExpiryNanos;

  MoveExecutor(CoordinatorContext services, PlanSubmitter submitter, HandoffScheduler scheduler) {
    this.services = services;
    this.submitter = submitter;
    this.scheduler = scheduler;
    lastReportId = services.loop().getRandom().nextLong(Long.MAX_VALUE / 2);
    firstValidReportId = lastReportId + 1;
  }

  long allocateReportId() {
    return ++lastReportId;
  }

  void onTopicDeleted(long topicId) {
    rampsByTopicId.remove(topicId);
  }

  State getState(Topic topic) {
    if (isMoving(topic)) {
      return State.MOVING;
    }
    return rampsByTopicId.containsKey(topic.getTopicId()) ? State.RAMPING : State.SETTLED;
  }

  void onAssignment(ShardAssignment assignment) {
    long nowNanos = services.getElapsedNanos();
    if (assignment.getReportId() < firstValidReportId
        || assignment.getReportId() > lastReportId
        || (assignment.getPlannerTerm() < plannerTerm && nowNanos < plannerTermExpiryNanos)) {
      return;
    }
    plannerTerm = assignment.getPlannerTerm();
    plannerTermExpiryNanos = nowNanos + PLANNER_TERM_LIFETIME_NANOS;
    firstValidReportId = lastReportId + 1;
    Map<Long, List<ShardAssignment.Move>> movesByTopicId = new LinkedHashMap<>();
    for (ShardAssignment.Move move : assignment.getMovesList()) {
      movesByTopicId.computeIfAbsent(move.getTopicId(), _ -> new ArrayList<>()).add(move);
    }
    movesByTopicId.forEach(
        (topicId, moves) -> {
          Topic topic = services.metadata().findTopic(topicId);
          if (topic != null && !isForcing(topic)) {
            startMoves(topic, moves);
          }
        });
    scheduler.admitUrgentHandoffs();
  }

  /** Starts the next step of the topic's moves, once the previous one has ended. */
  void advanceRamp(Topic topic) {
    Ramp ramp = rampsByTopicId.get(topic.getTopicId());
    if (ramp == null) {
      return;
    }
    if (isForcing(topic) || ramp.steps.isObsolete(submitter.getView())) {
      cancelRamp(topic);
    } else if (!isMoving(topic)) {
      takeStep(topic, ramp);
      scheduler.admitUrgentHandoffs();
    }
  }

  private void startMoves(Topic topic, List<ShardAssignment.Move> moves) {
    List<Handoff> handoffs = new ArrayList<>();
    for (ShardAssignment.Move move : moves) {
      if (!addHandoffs(topic, move, handoffs)) {
        return;
      }
    }
    cancelRamp(topic);
    if (moves.stream().anyMatch(move -> move.getReason() == Reason.BACKLOG)) {
      scheduler.proposeHandoffs(
          topic, Priority.RELIEF, Reason.BACKLOG, RangeTransfer.groupByTarget(topic, handoffs));
    } else {
      SlowStart steps =
          new SlowStart(
              handoffs,
              submitter.getAvailableRanges(topic),
              services.config().placement(),
              submitter.getView());
      takeStep(topic, new Ramp(steps, moves.getFirst().getReason()));
    }
  }

  /**
   * Adds the ranges that start in the move's interval, which merges may have changed since the
   * report. Returns false if another stream has one of them.
   */
  private static boolean addHandoffs(
      Topic topic, ShardAssignment.Move move, List<Handoff> handoffs) {
    HashInterval interval = HashInterval.fromProto(move.getInterval());
    Handoff.Target target =
        move.getTargetStreamId() == 0
            ? new Handoff.ToBrokers(List.of(move.getTargetBrokerId()))
            : new Handoff.ToStream(move.getTargetStreamId(), move.getTargetBrokerId());
    for (Range range : topic.getRanges(interval)) {
      if (topic.getOwner(range.interval().first()).getStreamId() != move.getSourceStreamId()) {
        return false;
      }
      Handoff.appendCoalesced(handoffs, range.interval(), target);
    }
    return true;
  }

  private void takeStep(Topic topic, Ramp ramp) {
    List<Handoff> handoffs = ramp.steps.takeStep(submitter.getAvailableRanges(topic));
    scheduler.proposeHandoffs(
        topic, Priority.LAYOUT, ramp.reason, RangeTransfer.groupByTarget(topic, handoffs));
    if (ramp.steps.hasNextStep()) {
      rampsByTopicId.put(topic.getTopicId(), ramp);
    } else {
      rampsByTopicId.remove(topic.getTopicId());
    }
  }

  private void cancelRamp(Topic topic) {
    rampsByTopicId.remove(topic.getTopicId());
    scheduler.proposeHandoffs(topic, Priority.LAYOUT, List.of());
  }

  private boolean isMoving(Topic topic) {
    return isForcing(topic)
        || scheduler.hasWaitingHandoffs(topic, Priority.RELIEF)
        || scheduler.hasWaitingHandoffs(topic, Priority.LAYOUT)
        || submitter.isChangingLeaders(topic);
  }

  /** Returns whether a forced handoff or merge is changing the topic's layout. */
  private static boolean isForcing(Topic topic) {
    return topic.getUnfinishedForcedRequests().stream()
        .anyMatch(request -> request.getOperations().getKind() != ForceOperations.Kind.SPLIT);
  }
}
