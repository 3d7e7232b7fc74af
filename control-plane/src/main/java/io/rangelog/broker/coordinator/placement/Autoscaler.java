package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.placement.ProposedHandoff.Priority;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.Plan;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.broker.policy.ScalingPolicy;
import io.rangelog.broker.proto.ShardAssignment;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.broker.proto.ShardReport.Topic.State;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Splits and merges the ranges of a shard's topics, and reports their loads to {@link
 * PlannerService}. Until the upgrade to 0.5 is finalized, it moves no keys.
 */
public final class Autoscaler {
  /** The planner has moved an idle topic's keys within this many layout intervals, if at all. */
  private static final int FINAL_LAYOUT_INTERVALS = 6;

  /** An overload often returns, so a compaction waits for this many time constants of the peak. */
  private static final int BACKLOG_TIME_CONSTANTS = 4;

  /** Everything that the policies' result depends on while a topic has no load. */
  private record IdleInput(long topicChangeCount, List<Integer> leaderCandidateIds) {}

  /** Nothing has been left to do for {@code input} since {@code startNanos}. */
  private record IdlePeriod(IdleInput input, long startNanos) {}

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final ScalingConfig scaling;
  private final PlacementConfig placement;
  private final PlanSubmitter submitter;
  private final HandoffScheduler scheduler;
  private final MoveExecutor executor;
  private final long startNanos;

  /** A long period spares an idle topic the walk of all its ranges. */
  private final Map<Long, IdlePeriod> idlePeriodsByTopicId = new HashMap<>();

  public Autoscaler(
      CoordinatorContext services,
      ShardContext<?> context,
      PlanSubmitter submitter,
      HandoffScheduler scheduler) {
    this.services = services;
    this.context = context;
    this.scaling = services.config().scaling();
    this.placement = services.config().placement();
    this.submitter = submitter;
    this.scheduler = scheduler;
    this.executor = new MoveExecutor(services, submitter, scheduler);
    this.startNanos = services.getElapsedNanos();
  }

  public void onTopicDeleted(long topicId) {
    idlePeriodsByTopicId.remove(topicId);
    executor.onTopicDeleted(topicId);
  }

  public void onAssignment(ShardAssignment assignment) {
    executor.onAssignment(assignment);
  }

  /** {@code isAfterRecovery} is whether the reported rates may include a recovery's backlog. */
  public void evaluateTopics(boolean isAfterRecovery) {
    ShardReport.Builder report = ShardReport.newBuilder().setShard(services.metadata().getShard());
    for (Topic topic : services.metadata().getTopics()) {
      evaluateTopic(topic, isAfterRecovery, report);
    }
    if (report.getTopicsCount() > 0 && hasPlanner()) {
      report.setReportId(executor.allocateReportId());
      context.sendReports(
          PlannerService.SHARD, StreamReports.newBuilder().setShardReport(report).build());
    }
  }

  private void evaluateTopic(Topic topic, boolean isAfterRecovery, ShardReport.Builder report) {
    long nowNanos = services.getElapsedNanos();
    boolean autoscales = topic.getSettings().getAutoscale();
    boolean isIdle = submitter.isIdle(topic);
    IdleInput input =
        new IdleInput(topic.getChangeCount(), submitter.getView().getLeaderCandidateIds());
    IdlePeriod period = idlePeriodsByTopicId.get(topic.getTopicId());
    if (period == null || !isIdle || !period.input.equals(input)) {
      period = new IdlePeriod(input, nowNanos);
    }
    if ((isIdle && (!autoscales || topic.getRangeCount() == 1))
        || nowNanos - period.startNanos
            > FINAL_LAYOUT_INTERVALS * placement.layoutIntervalNanos()) {
      return;
    }
    executor.advanceRamp(topic);
    State state = executor.getState(topic);
    List<RangeLoad> ranges = submitter.getAvailableRanges(topic);
    IntervalSet pinnedKeys =
        autoscales ? ForcedRequestDriver.findPinnedKeys(services, topic) : IntervalSet.ALL;
    // Neither a new coordinator's lack of reports nor a low rate of records that wait proves a low
    // demand.
    boolean mayShrink =
        nowNanos - startNanos >= scaling.peakTimeConstantNanos()
            && !submitter.hadBacklog(topic, scaling.peakTimeConstantNanos());
    boolean hadBacklog =
        submitter.hadBacklog(topic, BACKLOG_TIME_CONSTANTS * scaling.peakTimeConstantNanos());
    // A new coordinator's moving averages start at zero.
    boolean areLoadsRising = nowNanos - startNanos < 2 * scaling.rateTimeConstantNanos();
    report.addTopics(
        TopicReports.createReport(
                topic, ranges, pinnedKeys, placement, input.leaderCandidateIds().size())
            .setState(state == State.SETTLED && areLoadsRising ? State.RAMPING : state)
            .setMayShrink(mayShrink)
            .setHadBacklog(hadBacklog));
    boolean mayMerge =
        mayShrink
            && state == State.SETTLED
            && topic.getUnfinishedForcedRequests().isEmpty()
            && !ForcedRequestDriver.isHeld(services, topic, ForceOperations.Kind.SPLIT);
    if (autoscales && !submitter.hasUnappliedPlan(topic)) {
      scaleRanges(
          topic, ranges, pinnedKeys, computeSplitRate(topic, ranges, isAfterRecovery), mayMerge);
    }
    if (isIdle
        && mayMerge
        && hasPlanner()
        && !hadBacklog
        && pinnedKeys.isEmpty()
        && ranges.size() == topic.getRangeCount()
        && !scheduler.hasWaitingHandoffs(topic, Priority.MERGE)) {
      idlePeriodsByTopicId.put(topic.getTopicId(), period);
    } else {
      idlePeriodsByTopicId.remove(topic.getTopicId());
    }
  }

  private boolean hasPlanner() {
    return context.getFeatureVersion().isAtLeast(FeatureVersion.V0_5);
  }

  /** A backlog inflates the rates, so it splits only the ranges that are too large to balance. */
  private double computeSplitRate(Topic topic, List<RangeLoad> ranges, boolean mayIncludeBacklog) {
    double splitRate = topic.getSettings().getSplitRecordsPerSecond();
    if (!mayIncludeBacklog) {
      return splitRate;
    }
    int sufficientRangeCount =
        placement.createdRangesPerLeader() * submitter.getView().getBrokerIds().size();
    double rate = ranges.stream().mapToDouble(RangeLoad::recordsPerSecond).sum();
    return Math.max(splitRate, 2 * rate / sufficientRangeCount);
  }

  private void scaleRanges(
      Topic topic,
      List<RangeLoad> availableRanges,
      IntervalSet pinnedKeys,
      double splitRate,
      boolean mayMerge) {
    List<RangeLoad> ranges = availableRanges;
    int maxRangeCount = topic.getRangeCount();
    int minRangeCount = topic.getRangeCount();
    List<PendingOperation> operations = topic.getPendingOperations();
    for (PendingOperation operation : operations) {
      if (operation.hasSplitOrMerge()) {
        int parentCount = topic.getRanges(HashInterval.fromProto(operation.getInterval())).size();
        maxRangeCount += operation.getSplitOrMerge().getRangeFirstsCount() - 1;
        minRangeCount -= parentCount - 1;
      }
    }
    if (!operations.isEmpty()) {
      ranges = ranges.stream().filter(each -> !topic.hasPendingOperation(each.interval())).toList();
    }
    int maxAddedRangeCount =
        Math.min(
            scaling.maxRangeCount() - maxRangeCount,
            services.rangeBudget().getPlannableRangeCount(/* isForced= */ false));
    // A split would delay the handoff of its range, and only the handoff adds capacity.
    Plan splits =
        scheduler.hasWaitingHandoffs(topic, Priority.RELIEF)
            ? Plan.EMPTY
            : ScalingPolicy.planSplits(ranges, splitRate, maxAddedRangeCount);
    Plan merges =
        mayMerge
            ? ScalingPolicy.planMerges(
                ranges,
                topic.getSettings().getSplitRecordsPerSecond(),
                topic.getCreatedRangeCount(),
                minRangeCount - topic.getCreatedRangeCount(),
                placement.getNoiseLoad())
            : Plan.EMPTY;
    submitter.submitPlan(
        topic,
        Plan.ofSplitsAndMerges(
            Stream.concat(splits.splitsAndMerges().stream(), merges.splitsAndMerges().stream())
                .toList()),
        0);
    scheduler.proposeHandoffs(
        topic,
        Priority.MERGE,
        RangeTransfer.groupByTarget(
            topic,
            merges.moves().stream()
                .filter(move -> hasPlanner() && !pinnedKeys.contains(move.interval().first()))
                .toList()));
  }
}
