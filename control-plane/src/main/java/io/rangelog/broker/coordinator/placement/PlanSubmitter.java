package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.Plan;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.policy.ReplicaSelector;
import io.rangelog.broker.policy.SplitOrMerge;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Interval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects the policies to the metadata: it provides their input, and proposes their plans. */
public final class PlanSubmitter {
  /** Three report intervals. A stream without load sends no report, so its silence must count. */
  private static final long FIRST_REPORT_TIMEOUT_NANOS = 3_000_000_000L;

  private final CoordinatorContext services;
  private final AssignmentDriver assignments;
  private final ReportedRates reportedRates = new ReportedRates();
  private final Map<Long, LoadEstimator> estimatorsByTopicId = new HashMap<>();
  private final Map<Long, Integer> proposalCountsByTopicId = new HashMap<>();
  private final long startNanos;

  /** The reporting streams of each topic that this coordinator took over, until the timeout. */
  private final Map<Long, Set<Long>> reportedStreamIdsByTopicId = new HashMap<>();

  public PlanSubmitter(CoordinatorContext services, AssignmentDriver assignments) {
    this.services = services;
    this.assignments = assignments;
    this.startNanos = services.getElapsedNanos();
    for (Topic topic : services.metadata().getTopics()) {
      reportedStreamIdsByTopicId.put(topic.getTopicId(), new HashSet<>());
    }
  }

  /** Returns whether the stream is still open, and can be expected to commit a marker. */
  boolean isAvailable(OpenStream stream) {
    return services.metadata().findOpenStream(stream.getStreamId()) != null
        && assignments.isAvailable(stream);
  }

  PlacementView getView() {
    return services.brokers().getView();
  }

  public void onLoad(OpenStream stream, LeaderStatus.Load load) {
    Topic topic = stream.getTopic();
    Set<Long> reportedIds = findReportedStreamIds(topic);
    if (reportedIds != null && load.getDurationNanos() > 0) {
      reportedIds.add(stream.getStreamId());
    }
    reportedRates.addReport(stream.getStreamId(), load, services.getElapsedNanos());
    getEstimator(topic).addReport(topic, load, services.getElapsedNanos());
  }

  /** Returns whether a new coordinator has yet to learn the load of some of the topic's streams. */
  public boolean isLoadPending(Topic topic) {
    Set<Long> reportedIds = findReportedStreamIds(topic);
    return reportedIds != null
        && !topic.getOpenStreams().stream()
            .map(OpenStream::getStreamId)
            .allMatch(reportedIds::contains);
  }

  public double getObservedRate(Topic topic, Range range) {
    long streamId = topic.getOwner(range.interval().first()).getStreamId();
    return reportedRates.getRecordsPerSecond(
        streamId, range.interval(), services.getElapsedNanos());
  }

  private @Nullable Set<Long> findReportedStreamIds(Topic topic) {
    if (services.getElapsedNanos() - startNanos >= FIRST_REPORT_TIMEOUT_NANOS) {
      reportedStreamIdsByTopicId.clear();
    }
    return reportedStreamIdsByTopicId.get(topic.getTopicId());
  }

  public void onTopicDeleted(long topicId) {
    estimatorsByTopicId.remove(topicId);
  }

  /** Returns whether the heap has no room for closed streams that the topic can do without. */
  boolean isHistoryFull(Topic topic) {
    return services.rangeBudget().isHistoryFull(topic, getView().getLeaderCandidateIds().size());
  }

  /** Returns whether records of the topic have waited within the last {@code durationNanos}. */
  boolean hadBacklog(Topic topic, long durationNanos) {
    return getEstimator(topic).hadBacklog(services.getElapsedNanos() - durationNanos);
  }

  boolean isIdle(Topic topic) {
    return getEstimator(topic).isIdle();
  }

  /** Returns, in hash order, the ranges on available streams that have no pending operation. */
  List<RangeLoad> getPlannableRanges(Topic topic) {
    return getRanges(topic, topic::hasPendingOperation);
  }

  /** Returns, in hash order, the ranges on available streams. */
  List<RangeLoad> getAvailableRanges(Topic topic) {
    return getRanges(topic, _ -> false);
  }

  private List<RangeLoad> getRanges(Topic topic, Predicate<HashInterval> overlapsExcludedRange) {
    LoadEstimator estimator = getEstimator(topic);
    long nowNanos = services.getElapsedNanos();
    List<RangeLoad> ranges = new ArrayList<>(topic.getRangeCount());
    for (IntervalMap.Entry<Long> run : topic.getActiveRuns()) {
      OpenStream owner = topic.getOwner(run.interval().first());
      if (assignments.isAvailable(owner)) {
        List<Range> runRanges = topic.getRanges(run.interval());
        if (overlapsExcludedRange.test(run.interval())) {
          runRanges =
              runRanges.stream()
                  .filter(each -> !overlapsExcludedRange.test(each.interval()))
                  .toList();
        }
        estimator.addLoads(runRanges, owner, nowNanos, ranges);
      }
    }
    return ranges;
  }

  /** Returns whether a plan for the topic is not yet in the metadata. */
  public boolean hasUnappliedPlan(Topic topic) {
    return proposalCountsByTopicId.containsKey(topic.getTopicId());
  }

  /**
   * Returns whether an operation is about to give keys another leader. Operations that are stuck do
   * not count, so that one unavailable range does not freeze the others.
   */
  boolean isChangingLeaders(Topic topic) {
    return hasRecentOperation(topic, PlanSubmitter::changesLeader);
  }

  static boolean changesLeader(OpenStream stream, PendingOperation operation) {
    return operation.hasPrepare()
        && stream.getTopic().getOwner(operation.getInterval().getFirst()).getLeaderId()
            != stream.getLeaderId();
  }

  boolean isSettled(Topic topic, BiPredicate<OpenStream, PendingOperation> isCounted) {
    return !hasUnappliedPlan(topic) && !hasRecentOperation(topic, isCounted);
  }

  private boolean hasRecentOperation(
      Topic topic, BiPredicate<OpenStream, PendingOperation> isCounted) {
    long minStartNanos =
        services.getElapsedNanos() - services.config().seal().prepareTimeoutNanos();
    return topic.getOpenStreams().stream()
        .anyMatch(
            stream ->
                stream.getOperations().stream()
                        .filter(operation -> isCounted.test(stream, operation))
                        .anyMatch(operation -> operation.getStartElapsedNanos() > minStartNanos)
                    && assignments.isAvailable(stream));
  }

  /** {@code forcedKey} is the idempotency key of the forced request that it serves, or 0. */
  void submitPlan(Topic topic, Plan plan, long forcedKey) {
    if (!plan.moves().isEmpty()) {
      submitMoves(topic, plan, forcedKey);
    }
    for (SplitOrMerge splitOrMerge : plan.splitsAndMerges()) {
      propose(
          topic,
          /* addedRangeCount= */ splitOrMerge.rangeFirsts().size() - 1,
          Change.newBuilder()
              .setStartSplitOrMerge(
                  Change.StartSplitOrMerge.newBuilder()
                      .setTopicId(topic.getTopicId())
                      .setInterval(splitOrMerge.interval().toProto())
                      .addAllRangeFirsts(splitOrMerge.rangeFirsts())
                      .setForcedKey(forcedKey)));
    }
  }

  private void submitMoves(Topic topic, Plan plan, long forcedKey) {
    Map<Handoff.Target, List<Handoff>> movesByTarget = new LinkedHashMap<>();
    for (Handoff move : plan.moves()) {
      movesByTarget.computeIfAbsent(move.target(), target -> new ArrayList<>()).add(move);
    }
    ReplicaSelector selector = services.brokers().createSelector(topic);
    movesByTarget.forEach(
        (target, moves) -> {
          List<Interval> intervals = moves.stream().map(move -> move.interval().toProto()).toList();
          Change.StartHandoff.Builder handoff =
              Change.StartHandoff.newBuilder()
                  .setTopicId(topic.getTopicId())
                  .addAllIntervals(intervals)
                  .setForcedKey(forcedKey);
          switch (target) {
            case Handoff.ToStream(long streamId, int _) -> handoff.setTargetStreamId(streamId);
            case Handoff.ToBrokers(List<Integer> requiredIds) -> {
              List<Integer> brokerIds = selector.selectReplicas(requiredIds, List.of(), List.of());
              if (!services.brokers().areRegistered(brokerIds)) {
                return;
              }
              selector.addMemberships(brokerIds, 1);
              handoff.setNewStream(services.brokers().createMembers(brokerIds));
            }
          }
          propose(topic, /* addedRangeCount= */ 0, Change.newBuilder().setStartHandoff(handoff));
        });
  }

  private void propose(Topic topic, int addedRangeCount, Change.Builder change) {
    int shard = services.metadata().getShard();
    services.rangeBudget().reserveRanges(shard, addedRangeCount);
    long topicId = topic.getTopicId();
    proposalCountsByTopicId.merge(topicId, 1, Integer::sum);
    services
        .proposer()
        .propose(
            change,
            () -> {
              services.rangeBudget().reserveRanges(shard, -addedRangeCount);
              proposalCountsByTopicId.computeIfPresent(
                  topicId, (id, count) -> count == 1 ? null : count - 1);
            });
  }

  private LoadEstimator getEstimator(Topic topic) {
    return estimatorsByTopicId.computeIfAbsent(
        topic.getTopicId(), id -> new LoadEstimator(services.config().scaling()));
  }
}
