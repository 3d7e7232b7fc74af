package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.placement.ProposedHandoff.Priority;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.LayoutPolicy;
import io.rangelog.broker.policy.OfferedLoads;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.Plan;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.broker.policy.ScalingPolicy;
import io.rangelog.broker.policy.SlowStart;
import io.rangelog.broker.policy.SplitOrMerge;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the load-driven policies of each topic: layout, balance, splits and merges. */
public final class Autoscaler {
  /** Twice the mean age of a gossiped load, which grows with the cluster (journal/swim.md). */
  private static final long GOSSIP_NANOS_PER_BROKER = 45_000_000;

  /** Everything that the policies' result depends on while a topic has no load. */
  private record IdleInput(long topicChangeCount, List<Integer> leaderCandidateIds) {}

  /** Brokers that are started together join within this time, and then share one layout. */
  private static final long JOIN_DELAY_NANOS = 2_000_000_000;

  private static final class TopicState {
    int candidateCount = Integer.MAX_VALUE;
    long layoutNanos;
    long balanceNanos;

    /** An input for which nothing was to be done. It spares idle topics the walk of all ranges. */
    @Nullable IdleInput finalInput;

    /** The latest plan, while it has steps left. */
    @Nullable SlowStart slowStart;

    TopicState(long nowNanos) {
      layoutNanos = nowNanos;
      balanceNanos = nowNanos;
    }
  }

  private final CoordinatorContext services;
  private final ScalingConfig scaling;
  private final PlacementConfig placement;
  private final PlanSubmitter planner;
  private final HandoffScheduler scheduler;
  private final long startNanos;
  private final Map<Long, TopicState> statesByTopicId = new HashMap<>();

  public Autoscaler(
      CoordinatorContext services, PlanSubmitter planner, HandoffScheduler scheduler) {
    this.services = services;
    this.scaling = services.config().scaling();
    this.placement = services.config().placement();
    this.planner = planner;
    this.scheduler = scheduler;
    this.startNanos = services.getElapsedNanos();
  }

  public void onTopicDeleted(long topicId) {
    statesByTopicId.remove(topicId);
  }

  public void evaluateTopic(Topic topic, boolean mayRatesIncludeBacklog) {
    if (!topic.getSettings().getAutoscale()) {
      return;
    }
    long nowNanos = services.getElapsedNanos();
    TopicState state =
        statesByTopicId.computeIfAbsent(topic.getTopicId(), id -> new TopicState(nowNanos));
    IdleInput input =
        new IdleInput(topic.getChangeCount(), services.brokers().getView().getLeaderCandidateIds());
    delayLayoutAfterJoin(state, input.leaderCandidateIds().size(), nowNanos);
    if (planner.isIdle(topic) && input.equals(state.finalInput)) {
      return;
    }
    List<RangeLoad> ranges = planner.getPlannableRanges(topic);
    boolean isForcing = !topic.getUnfinishedForcedRequests().isEmpty();
    boolean holdsLayout =
        ForcedRequestDriver.isHeld(services, topic, ForceOperations.Kind.HANDOFF)
            || topic.getUnfinishedForcedRequests().stream()
                .anyMatch(
                    request -> request.getOperations().getKind() != ForceOperations.Kind.SPLIT);
    // A new coordinator has seen no load yet, which does not prove that there is none.
    boolean mayShrink = nowNanos - startNanos >= scaling.peakTimeConstantNanos();
    if (holdsLayout
        || (state.slowStart != null && state.slowStart.isObsolete(services.brokers().getView()))) {
      state.slowStart = null;
      proposeMoves(topic, Priority.LAYOUT, List.of());
    }
    boolean isStepWaiting = scheduler.hasWaitingHandoffs(topic, Priority.LAYOUT);
    if (state.slowStart != null && !state.slowStart.hasNextStep() && !isStepWaiting) {
      state.slowStart = null;
    }
    boolean mayMove =
        !holdsLayout
            && !isStepWaiting
            && (state.slowStart != null
                || nowNanos - state.layoutNanos >= placement.layoutIntervalNanos())
            && planner.isSettled(topic);
    boolean mayMerge =
        !isForcing
            && mayShrink
            && !ForcedRequestDriver.isHeld(services, topic, ForceOperations.Kind.SPLIT);
    // Splits add no capacity to a topic that has enough ranges for all leaders.
    boolean maySplit =
        !mayRatesIncludeBacklog
            || topic.getRangeCount()
                < placement.createdRangesPerLeader() * input.leaderCandidateIds().size();
    Plan scalingPlan = planScaling(topic, ranges, maySplit, mayMerge);
    // Moves come first and win any overlap: only they add capacity.
    if (mayMove) {
      // A leader would look lighter without the ranges that are splitting or changing followers.
      List<RangeLoad> layoutRanges =
          ranges.size() == topic.getRangeCount() ? ranges : planner.getAvailableRanges(topic);
      submitMoves(topic, state, layoutRanges, mayShrink, scalingPlan);
    }
    planner.submitPlan(topic, Plan.ofSplitsAndMerges(scalingPlan.splitsAndMerges()), 0);
    proposeMoves(topic, Priority.MERGE, holdsLayout ? List.of() : scalingPlan.moves());
    boolean isFinal =
        mayMove
            && mayMerge
            && state.slowStart == null
            && planner.isIdle(topic)
            && ranges.size() == topic.getRangeCount()
            && !scheduler.hasWaitingHandoffs(topic, Priority.MERGE)
            && !planner.hasUnappliedPlan(topic);
    state.finalInput = isFinal ? input : null;
  }

  /** Never extends a delay, so that a series of joins cannot postpone all layouts. */
  private void delayLayoutAfterJoin(TopicState state, int candidateCount, long nowNanos) {
    long dueNanos = state.layoutNanos + placement.layoutIntervalNanos();
    if (candidateCount > state.candidateCount && nowNanos - dueNanos > JOIN_DELAY_NANOS) {
      state.layoutNanos = nowNanos + JOIN_DELAY_NANOS - placement.layoutIntervalNanos();
    }
    state.candidateCount = candidateCount;
  }

  private void submitMoves(
      Topic topic, TopicState state, List<RangeLoad> ranges, boolean mayShrink, Plan scalingPlan) {
    if (state.slowStart == null) {
      Plan plan = planMoves(topic, state, ranges, mayShrink);
      if (plan.isEmpty()) {
        return;
      }
      state.layoutNanos = services.getElapsedNanos();
      state.slowStart = new SlowStart(plan, ranges, placement, services.brokers().getView());
    }
    state.balanceNanos = services.getElapsedNanos();
    // A range that has moved to its buddy would otherwise move back before each merge.
    List<Handoff> moves =
        state.slowStart.takeStep(ranges).stream()
            .filter(move -> !isPartOfMerge(move.interval(), scalingPlan))
            .toList();
    proposeMoves(topic, Priority.LAYOUT, moves);
    scheduler.admitUrgentHandoffs();
  }

  private static boolean isPartOfMerge(HashInterval interval, Plan scalingPlan) {
    return scalingPlan.splitsAndMerges().stream()
        .map(SplitOrMerge::interval)
        .anyMatch(merged -> merged.contains(interval) && !merged.equals(interval));
  }

  private void proposeMoves(Topic topic, Priority priority, List<Handoff> moves) {
    scheduler.proposeHandoffs(
        topic, priority, RangeTransfer.groupByTarget(topic, moves, services.brokers().getView()));
  }

  private Plan planMoves(Topic topic, TopicState state, List<RangeLoad> ranges, boolean mayShrink) {
    long nowNanos = services.getElapsedNanos();
    LayoutPolicy policy =
        new LayoutPolicy(placement, services.brokers().getView(), services.loop().getRandom());
    Plan plan =
        policy.planLayout(
            OfferedLoads.estimateLoads(ranges, services.brokers().getView()),
            topic.getCreatedRangeCount(),
            mayShrink);
    if (plan.isEmpty() && nowNanos - state.balanceNanos >= getBalanceIntervalNanos()) {
      state.balanceNanos = nowNanos;
      plan = policy.planBalance(ranges);
    }
    return plan;
  }

  private long getBalanceIntervalNanos() {
    return Math.max(
        placement.balanceIntervalNanos(),
        GOSSIP_NANOS_PER_BROKER * services.brokers().getView().getBrokerIds().size());
  }

  /** Returns the splits and merges, and the moves that later merges need. */
  private Plan planScaling(
      Topic topic, List<RangeLoad> ranges, boolean maySplit, boolean mayMerge) {
    int maxRangeCount = topic.getRangeCount();
    int minRangeCount = topic.getRangeCount();
    for (PendingOperation operation : topic.getPendingOperations()) {
      if (operation.hasSplitOrMerge()) {
        int parentCount = topic.getRanges(HashInterval.fromProto(operation.getInterval())).size();
        maxRangeCount += operation.getSplitOrMerge().getRangeFirstsCount() - 1;
        minRangeCount -= parentCount - 1;
      }
    }
    double splitRate = topic.getSettings().getSplitRecordsPerSecond();
    int maxAddedRangeCount =
        Math.min(
            scaling.maxRangeCount() - maxRangeCount,
            services.rangeBudget().getPlannableRangeCount(/* isForced= */ false));
    Plan splits =
        maySplit ? ScalingPolicy.planSplits(ranges, splitRate, maxAddedRangeCount) : Plan.EMPTY;
    Plan merges =
        mayMerge
            ? ScalingPolicy.planMerges(
                ranges,
                splitRate,
                topic.getCreatedRangeCount(),
                minRangeCount - topic.getCreatedRangeCount(),
                LayoutPolicy.getNoiseRecordsPerSecond(placement))
            : Plan.EMPTY;
    return new Plan(
        merges.moves(),
        Stream.concat(splits.splitsAndMerges().stream(), merges.splitsAndMerges().stream())
            .toList());
  }
}
