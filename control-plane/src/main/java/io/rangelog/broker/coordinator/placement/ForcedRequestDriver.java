package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.policy.ForcedPolicy;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.Plan;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.policy.SplitOrMerge;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.runtime.Backoff;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out forced splits, merges and handoffs in rounds. The remaining count is in the metadata
 * and falls with each seal, so operations that a failure drops are planned again, by any
 * coordinator.
 */
public final class ForcedRequestDriver {
  /** A request without progress for this many Prepare timeouts is abandoned. */
  private static final int ABANDON_TIMEOUT_FACTOR = 6;

  private static final long MIN_RETRY_DELAY_NANOS = 100_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 1_000_000_000;

  /** Identifies the rounds of one request between two steps of progress. */
  private record RoundKey(long topicId, long idempotencyKey, int remainingCount) {
    RoundKey(Topic topic, ForcedRequest request) {
      this(topic.getTopicId(), request.getIdempotencyKey(), request.getRemainingCount());
    }
  }

  private record Retry(Backoff backoff, long dueNanos) {}

  private final CoordinatorContext services;
  private final PlanSubmitter planner;
  private final Map<RoundKey, Retry> retries = new HashMap<>();

  public ForcedRequestDriver(CoordinatorContext services, PlanSubmitter planner) {
    this.services = services;
    this.planner = planner;
  }

  /** Returns whether the policies must still leave the result of a forced {@code kind} alone. */
  static boolean isHeld(CoordinatorContext services, Topic topic, ForceOperations.Kind kind) {
    return findHeldOperations(services, topic).anyMatch(operations -> operations.getKind() == kind);
  }

  /** Returns the keys that recent forced handoffs have moved, which the planner leaves alone. */
  static IntervalSet findPinnedKeys(CoordinatorContext services, Topic topic) {
    return findHeldRequests(services, topic)
        .map(request -> IntervalSet.fromProto(request.getMovedIntervalsList()))
        .reduce(IntervalSet.EMPTY, IntervalSet::union);
  }

  /**
   * Returns whether a recent forced handoff named all of the stream's brokers, or some that share a
   * rack. A replacement for a better rack spread keeps targets of different racks.
   */
  static boolean isChosenByOperator(CoordinatorContext services, OpenStream stream) {
    Set<Integer> brokerIds = Set.copyOf(stream.getBrokerIds());
    PlacementView cluster = services.brokers().getView();
    return findHeldOperations(services, stream.getTopic())
        .map(ForceOperations::getTargetBrokerIdsList)
        .filter(brokerIds::containsAll)
        .anyMatch(
            targetIds ->
                targetIds.size() == brokerIds.size()
                    || cluster.countRacks(targetIds) < targetIds.size());
  }

  private static Stream<ForceOperations> findHeldOperations(
      CoordinatorContext services, Topic topic) {
    return findHeldRequests(services, topic).map(ForcedRequest::getOperations);
  }

  private static Stream<ForcedRequest> findHeldRequests(CoordinatorContext services, Topic topic) {
    long minProgressNanos =
        services.getElapsedNanos() - services.config().scaling().forcedHoldNanos();
    return topic.getForcedRequests().stream()
        .filter(request -> request.getProgressElapsedNanos() > minProgressNanos);
  }

  public static int countPendingOperations(Topic topic, ForcedRequest request) {
    return (int)
        topic.getPendingOperations().stream()
            .filter(operation -> operation.getForcedKey() == request.getIdempotencyKey())
            .count();
  }

  /**
   * Plans the next round of each request, on disjoint ranges. Only a handoff waits for the topic's
   * other forced handoffs, because it chooses its target from the layout that they change.
   */
  public void advanceRequests(Topic topic) {
    List<RangeLoad> ranges = null;
    for (ForcedRequest request : topic.getUnfinishedForcedRequests()) {
      boolean isHandoff = request.getOperations().getKind() == ForceOperations.Kind.HANDOFF;
      Retry retry = retries.get(new RoundKey(topic, request));
      if ((retry != null && services.getElapsedNanos() < retry.dueNanos())
          || (isHandoff && hasForcedHandoff(topic))
          || countPendingOperations(topic, request) > 0) {
        continue;
      }
      if (ranges == null) {
        ranges = new ArrayList<>(planner.getPlannableRanges(topic));
      }
      Plan plan = planRound(topic, ranges, request);
      planner.submitPlan(topic, plan, request.getIdempotencyKey());
      if (!plan.isEmpty()) {
        retries.put(new RoundKey(topic, request), computeNextRetry(retry));
      }
      IntervalSet planned =
          IntervalSet.copyOf(
              Stream.concat(
                      plan.moves().stream().map(Handoff::interval),
                      plan.splitsAndMerges().stream().map(SplitOrMerge::interval))
                  .toList());
      ranges.removeIf(range -> planned.contains(range.interval().first()));
    }
  }

  private boolean hasForcedHandoff(Topic topic) {
    return !planner.isSettled(
        topic, (_, operation) -> operation.getForcedKey() != 0 && !operation.hasSplitOrMerge());
  }

  public void removeFinishedRounds() {
    retries.keySet().removeIf(key -> !isUnfinished(key));
  }

  private boolean isUnfinished(RoundKey key) {
    Topic topic = services.metadata().findTopic(key.topicId());
    return topic != null
        && topic.getUnfinishedForcedRequests().stream()
            .anyMatch(request -> key.equals(new RoundKey(topic, request)));
  }

  /**
   * A target that fails at once would otherwise cost a new stream per round trip. The second round
   * is not delayed, because a merge may need the first one for a handoff.
   */
  private Retry computeNextRetry(@Nullable Retry previous) {
    long nowNanos = services.getElapsedNanos();
    return previous == null
        ? new Retry(
            new Backoff(services.loop(), MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS), nowNanos)
        : new Retry(previous.backoff(), nowNanos + previous.backoff().computeNextDelayNanos());
  }

  public void abandonStalledRequests(Topic topic) {
    long timeoutNanos = ABANDON_TIMEOUT_FACTOR * services.config().seal().prepareTimeoutNanos();
    for (ForcedRequest request : topic.getUnfinishedForcedRequests()) {
      if (services.getElapsedNanos() - request.getProgressElapsedNanos() > timeoutNanos) {
        services
            .proposer()
            .propose(
                Change.newBuilder()
                    .setAbandonForcedRequest(
                        Change.AbandonForcedRequest.newBuilder()
                            .setTopicId(topic.getTopicId())
                            .setIdempotencyKey(request.getIdempotencyKey())));
      }
    }
  }

  private Plan planRound(Topic topic, List<RangeLoad> ranges, ForcedRequest request) {
    int count = request.getRemainingCount();
    ForceOperations operations = request.getOperations();
    return switch (operations.getKind()) {
      case SPLIT ->
          ForcedPolicy.planSplits(
              ranges,
              Math.min(count, services.rangeBudget().getPlannableRangeCount(/* isForced= */ true)));
      case MERGE -> ForcedPolicy.planMerges(ranges, count);
      case HANDOFF ->
          planner.isHistoryFull(topic)
              ? Plan.EMPTY
              : planHandoffs(topic, ranges, count, operations);
      case KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalStateException("unvalidated forced request: " + request);
    };
  }

  /**
   * Omits the ranges that are on {@code targetIds}, and then those that recent handoffs have
   * placed, the latest first, as long as any range is left.
   */
  private List<RangeLoad> selectSourceRanges(
      Topic topic, List<RangeLoad> ranges, List<Integer> targetIds) {
    if (targetIds.isEmpty()) {
      return ranges;
    }
    List<RangeLoad> candidates = excludeRanges(topic, ranges, targetIds);
    for (ForceOperations held : findHeldOperations(services, topic).toList().reversed()) {
      candidates = excludeRanges(topic, candidates, held.getTargetBrokerIdsList());
    }
    return candidates;
  }

  /** Returns the ranges that are not on {@code targetIds}, or all if there are none. */
  private static List<RangeLoad> excludeRanges(
      Topic topic, List<RangeLoad> ranges, List<Integer> targetIds) {
    Set<Long> excludedIds =
        topic.getOpenStreams().stream()
            .filter(stream -> isOnTarget(stream, targetIds))
            .map(OpenStream::getStreamId)
            .collect(Collectors.toSet());
    List<RangeLoad> others =
        ranges.stream().filter(range -> !excludedIds.contains(range.streamId())).toList();
    return others.isEmpty() ? ranges : others;
  }

  private static boolean isOnTarget(OpenStream stream, List<Integer> targetIds) {
    return !targetIds.isEmpty()
        && stream.getBrokerIds().getFirst().equals(targetIds.getFirst())
        && stream.getBrokerIds().containsAll(targetIds);
  }

  private Plan planHandoffs(
      Topic topic, List<RangeLoad> ranges, int count, ForceOperations operations) {
    PlacementView cluster = services.brokers().getView();
    RandomGenerator random = services.loop().getRandom();
    List<Integer> targetIds = operations.getTargetBrokerIdsList();
    // A plan for a dead leader would be dropped and made again without a pause.
    if (!targetIds.isEmpty() && !cluster.isAlive(targetIds.getFirst())) {
      return Plan.EMPTY;
    }
    if (!operations.hasKeyHash()) {
      return ForcedPolicy.planHandoffs(
          selectSourceRanges(topic, ranges, targetIds), count, targetIds, cluster, random);
    }
    for (RangeLoad range : ranges) {
      if (range.interval().contains(operations.getKeyHash())) {
        List<Integer> leader = List.of(range.leaderId());
        List<Integer> brokerIds =
            targetIds.isEmpty() ? cluster.selectLeaders(1, leader, random) : targetIds;
        Handoff.Target target = new Handoff.ToBrokers(brokerIds.isEmpty() ? leader : brokerIds);
        return Plan.ofMoves(List.of(new Handoff(range.interval(), target)));
      }
    }
    return Plan.EMPTY;
  }
}
