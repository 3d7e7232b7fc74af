package io.rangelog.broker.policy.planner;

import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.proto.ShardReport.Topic.State;
import io.rangelog.protocol.proto.Placement.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides how many leaders one topic has, and whether its layout is worth changing. {@link
 * CompactLayout} leaves the fewest runs, and {@link IncrementalLayout} moves the fewest keys. The
 * latter serves many leaders, and any cluster that has no capacity to spare for handoffs.
 */
final class TopicLayout {
  /** The hysteresis: a topic gives up leaders only below this fraction of the load per leader. */
  private static final double SHRINK_FRACTION = 0.5;

  /** A topic that saturates a broker takes a leader per this fraction of a broker's capacity. */
  private static final double CAPACITY_FRACTION_PER_LEADER = 0.25;

  /** Up to this many leaders, the compact layout costs so few handoffs that it is always kept. */
  private static final int MAX_COMPACT_LEADER_COUNT = 12;

  /** Bounds the cursor. The lower bound of a quiet topic moves the compaction out of the peak. */
  private static final int MAX_RUNS_PER_LEADER = 4;

  private static final double MAX_QUIET_RUNS_PER_LEADER = 1.25;

  // One plan relieves only the most overloaded leaders, because handoffs add to a general overload.
  private static final int MIN_RELIEF_COUNT = 6;
  private static final int LEADERS_PER_RELIEF = 12;

  private static final int LEADERS_PER_UNRELIABLE_LEADER = 8;

  /** A member of a set is often only restarting, so keys leave that set this much later. */
  private static final int MISSING_MEMBER_DELAY_FACTOR = 3;

  private final PlanningRound round;
  private final PlacementConfig config;
  private final TopicDemand topic;
  private final List<Slice> slices;
  private final List<List<Slice>> runs;
  private final List<Integer> leaderIds;
  private final List<Integer> overloadedIds;
  private final double load;

  TopicLayout(PlanningRound round, TopicDemand topic) {
    this.round = round;
    this.config = round.config;
    this.topic = topic;
    slices = topic.slices();
    runs = Slice.groupRuns(slices);
    leaderIds = runs.stream().map(run -> run.getFirst().getLeaderId()).distinct().toList();
    load = Slice.sumLoads(slices);
    overloadedIds =
        leaderIds.stream()
            .filter(
                id ->
                    round.needsRelief(id)
                        || (round.shares.isLimitedByFollower(id) && !round.isSettling(id)))
            .filter(this::hasKeysToSpare)
            .sorted(
                Comparator.comparingDouble(id -> -round.snapshot.getCondition(id).demandFactor()))
            .limit(Math.max(MIN_RELIEF_COUNT, leaderIds.size() / LEADERS_PER_RELIEF))
            .toList();
  }

  void planMoves() {
    boolean isUrgent = !overloadedIds.isEmpty();
    int expectedCount = computeLeaderCount(isUrgent);
    if (topic.state() == State.MOVING || (!isUrgent && !areLoadsReliable())) {
      return;
    }
    List<Integer> addedIds = selectLeaders(expectedCount - leaderIds.size());
    int leaderCount = Math.min(expectedCount, leaderIds.size() + addedIds.size());
    double[] loads = computeLoads(leaderCount);
    if (isUrgent) {
      addMoves(
          new IncrementalLayout(
                  round, slices, loads, addedIds, overloadedIds, config.imbalanceTolerance() / 2)
              .getTargets(),
          Reason.BACKLOG);
      return;
    }
    List<Handoff.Target> current =
        slices.stream().<Handoff.Target>map(CompactLayout::getStream).toList();
    List<Handoff.Target> compact =
        CompactLayout.computeTargets(round, slices, loads, leaderCount, addedIds);
    boolean isBalanced =
        leaderIds.size() == leaderCount && !isClearlyWorse(current, compact, loads);
    if (isBalanced && !isFragmented(current, leaderCount)) {
      return;
    }
    Reason reason = findReason(leaderCount, isBalanced);
    if (!hasWaitedLongEnough(reason)) {
      return;
    }
    double runsPerLeader = getRunsPerLeader(leaderCount);
    // From few leaders to many, most keys move either way.
    if (leaderIds.size() <= leaderCount
        && 2 * leaderIds.size() > leaderCount
        && (runsPerLeader == MAX_RUNS_PER_LEADER || (!isBalanced && runsPerLeader > 1))) {
      double tolerance = addedIds.isEmpty() ? computeTolerance() : config.imbalanceTolerance();
      IncrementalLayout layout =
          new IncrementalLayout(round, slices, loads, addedIds, List.of(), tolerance / 2);
      if (runsPerLeader == MAX_RUNS_PER_LEADER) {
        layout.absorbFragments((MAX_RUNS_PER_LEADER - 1) * leaderCount);
      }
      if (countRuns(layout.getTargets()) <= runsPerLeader * leaderCount) {
        addMoves(layout.getTargets(), reason);
        return;
      }
    }
    addMoves(compact, reason);
  }

  /** The least share is not worth another handoff, and its keys show when the broker recovers. */
  private boolean hasKeysToSpare(int leaderId) {
    List<Slice> ledSlices = slices.stream().filter(each -> each.getLeaderId() == leaderId).toList();
    double keyFraction =
        ledSlices.stream().mapToDouble(slice -> slice.interval().getKeyFraction()).sum();
    return keyFraction * leaderIds.size() > 2 * LeaderShares.MIN_SHARE
        || Slice.sumLoads(ledSlices) * leaderIds.size() > load / 2;
  }

  /** Among many leaders, one is always slow. The others' keys then move without it. */
  private boolean areLoadsReliable() {
    return topic.state() == State.SETTLED
        && countUnreliableLeaders() <= leaderIds.size() / LEADERS_PER_UNRELIABLE_LEADER;
  }

  private long countUnreliableLeaders() {
    return leaderIds.stream().filter(id -> !round.hasReliableLoad(id)).count();
  }

  private Reason findReason(int leaderCount, boolean isBalanced) {
    if (leaderCount != leaderIds.size()) {
      return leaderCount > leaderIds.size() ? Reason.MORE_LEADERS : Reason.FEWER_LEADERS;
    }
    return isBalanced ? Reason.COMPACTION : Reason.IMBALANCE;
  }

  /** Noise then moves nothing, and brokers that are started together share one layout. */
  private boolean hasWaitedLongEnough(Reason reason) {
    long delayNanos = config.layoutIntervalNanos();
    if (reason == Reason.MORE_LEADERS) {
      delayNanos /= 2;
    } else if (leaderIds.stream().anyMatch(this::hasMissingSetMember)) {
      delayNanos *= MISSING_MEMBER_DELAY_FACTOR;
    }
    return round.extendDuration(
            topic.topicId(),
            round.snapshot.memory().imbalanceNanosByTopicId(),
            round.nextMemory.imbalanceNanosByTopicId())
        >= delayNanos;
  }

  private boolean hasMissingSetMember(int brokerId) {
    return round.cluster.getReplicaSets().getSetsOfBroker(brokerId).stream()
        .flatMap(set -> set.brokerIds().stream())
        .anyMatch(id -> !round.cluster.isLeaderCandidate(id));
  }

  private void addMoves(List<Handoff.Target> targets, Reason reason) {
    for (int index = 0; index < slices.size(); index++) {
      if (!targets.get(index).equals(CompactLayout.getStream(slices.get(index)))) {
        round.addMove(new Move(topic.topicId(), slices.get(index), targets.get(index), reason));
      }
    }
    round.nextMemory.imbalanceNanosByTopicId().remove(topic.topicId());
  }

  /** Also remembers an overload, so that the topic does not shrink back into it. */
  private int computeLeaderCount(boolean isUrgent) {
    double loadPerLeader = config.recordsPerSecondPerLeader();
    double overload =
        round.snapshot.memory().overloadByTopicId().getOrDefault(topic.topicId(), 0.0);
    if (isUrgent) {
      double capacity = leaderIds.stream().mapToDouble(round.shares::getCapacity).max().orElse(0);
      loadPerLeader = Math.min(loadPerLeader, CAPACITY_FRACTION_PER_LEADER * capacity);
      if (load > loadPerLeader * leaderIds.size()) {
        overload = topic.peakLoad();
      }
    }
    boolean staysSpread = overload > 0 && topic.peakLoad() >= SHRINK_FRACTION * overload;
    if (staysSpread) {
      round.nextMemory.overloadByTopicId().put(topic.topicId(), overload);
    }
    int minCount =
        Math.max(
            config.getMinLeaderCount(topic.createdRangeCount()),
            countLeaders(load / loadPerLeader));
    int maxCount = countLeaders(topic.peakLoad() / (loadPerLeader * SHRINK_FRACTION));
    // Shrinking by at least a quarter turns a slow decline into few layouts.
    boolean shrinks =
        topic.mayShrink() && !isUrgent && !staysSpread && maxCount <= leaderIds.size() * 0.75;
    return Math.min(slices.size(), Math.max(minCount, shrinks ? maxCount : leaderIds.size()));
  }

  /** Beyond its first replica set, a topic takes whole ones. */
  private int countLeaders(double exactCount) {
    int count = (int) Math.ceil(Math.min(exactCount, slices.size()));
    int setSize = round.cluster.getReplicationFactor();
    return count <= setSize ? count : Math.ceilDiv(count, setSize) * setSize;
  }

  /** Completes the sets that the topic has, and then takes the least loaded ones. */
  private List<Integer> selectLeaders(int count) {
    if (count <= 0) {
      return List.of();
    }
    Set<Integer> usedSetIds = leaderIds.stream().map(round::getSetId).collect(Collectors.toSet());
    Map<Integer, Double> levelsBySetId = new HashMap<>();
    for (ReplicaSet set : round.cluster.getReplicaSets().getSets()) {
      levelsBySetId.put(
          set.id(), set.brokerIds().stream().mapToDouble(round::getLevel).average().orElse(0));
    }
    List<Integer> sourceIds = overloadedIds.isEmpty() ? leaderIds : overloadedIds;
    Set<Integer> presentIds = Set.copyOf(leaderIds);
    return round.cluster.getLeaderCandidateIds().stream()
        .filter(id -> !presentIds.contains(id))
        .filter(id -> sourceIds.stream().anyMatch(sourceId -> round.canTransfer(sourceId, id)))
        .sorted(
            Comparator.<Integer, Boolean>comparing(id -> !usedSetIds.contains(round.getSetId(id)))
                .thenComparingDouble(id -> levelsBySetId.getOrDefault(round.getSetId(id), 0.0))
                .thenComparingInt(round::getSetId)
                .thenComparingDouble(round::getLevel))
        .limit(count)
        .toList();
  }

  /**
   * Returns each slice's load plus a term proportional to its width, which divides an idle topic by
   * hash and hides the noise of a quiet one. A load is capped at one leader's share, because the
   * excess of a hot key cannot be moved and must not mask the imbalance of the rest.
   */
  private double[] computeLoads(int leaderCount) {
    double widthLoad = config.getNoiseLoad() * leaderCount;
    // The real load of a topic that saturates a leader is no noise, however low it is.
    double addedLoad = overloadedIds.isEmpty() ? widthLoad : Math.min(widthLoad, load / 10);
    double[] loads =
        slices.stream()
            .mapToDouble(slice -> slice.load() + addedLoad * slice.interval().getKeyFraction())
            .toArray();
    double[] sorted = loads.clone();
    Arrays.sort(sorted);
    double remainingLoad = Arrays.stream(sorted).sum();
    int cappedCount = 0;
    while (cappedCount < leaderCount - 1
        && sorted[sorted.length - 1 - cappedCount] > remainingLoad / (leaderCount - cappedCount)) {
      remainingLoad -= sorted[sorted.length - 1 - cappedCount++];
    }
    double share = remainingLoad / (leaderCount - cappedCount);
    return Arrays.stream(loads).map(each -> Math.min(each, share)).toArray();
  }

  /**
   * After a backlog or with a slow broker, a move by uncertain estimates is as likely to cause a
   * saturation as to prevent one.
   */
  private double computeTolerance() {
    boolean isUncertain = topic.hadBacklog() || round.shares.isLimited();
    return config.imbalanceTolerance() * (isUncertain ? 2 : 1);
  }

  /** Returns whether {@code layout} has a leader far above or below those of {@code best}. */
  private boolean isClearlyWorse(
      List<Handoff.Target> layout, List<Handoff.Target> best, double[] loads) {
    DoubleSummaryStatistics ratios = summarizeWork(layout, loads);
    DoubleSummaryStatistics bestRatios = summarizeWork(best, loads);
    double tolerance = computeTolerance();
    return ratios.getMax() > bestRatios.getMax() * (1 + tolerance)
        || (ratios.getMax() >= bestRatios.getMax()
            && ratios.getMin() < bestRatios.getMin() * (1 - tolerance));
  }

  /**
   * Returns the ratios of the leaders' work to that of their shares. A slow broker mostly follows,
   * so a deviation from its small share matters less than the share suggests.
   */
  private DoubleSummaryStatistics summarizeWork(List<Handoff.Target> layout, double[] loads) {
    Map<Integer, Double> loadsByLeaderId = new LinkedHashMap<>();
    for (int index = 0; index < loads.length; index++) {
      loadsByLeaderId.merge(layout.get(index).leaderId(), loads[index], Double::sum);
    }
    double fullShare =
        Arrays.stream(loads).sum()
            / loadsByLeaderId.keySet().stream().mapToDouble(round.shares::getWeight).sum();
    return loadsByLeaderId.entrySet().stream()
        .mapToDouble(
            entry -> {
              double weight = round.shares.getWeight(entry.getKey());
              double scale = weight + BrokerLoads.FOLLOWER_COST * (1 - weight);
              return 1 + (entry.getValue() / fullShare - weight) / scale;
            })
        .summaryStatistics();
  }

  /** Returns whether the leaders, or the replica sets, have too many separate runs. */
  private boolean isFragmented(List<Handoff.Target> layout, int leaderCount) {
    double runsPerLeader = getRunsPerLeader(leaderCount);
    List<Integer> setIds = new ArrayList<>();
    runs.forEach(run -> setIds.add(round.getSetId(run.getFirst().getLeaderId())));
    return countRuns(layout) > runsPerLeader * leaderCount
        || (runsPerLeader < MAX_RUNS_PER_LEADER
            && countRuns(setIds) > runsPerLeader * setIds.stream().distinct().count());
  }

  private static int countRuns(List<?> values) {
    int count = 1;
    for (int index = 1; index < values.size(); index++) {
      count += values.get(index).equals(values.get(index - 1)) ? 0 : 1;
    }
    return count;
  }

  private double getRunsPerLeader(int leaderCount) {
    // The return of a missing rack would undo a compaction.
    if (round.shares.isLimited()
        || topic.hadBacklog()
        || leaderIds.stream().allMatch(this::hasMissingSetMember)) {
      return MAX_RUNS_PER_LEADER;
    }
    if (leaderCount <= MAX_COMPACT_LEADER_COUNT) {
      return 1;
    }
    boolean isQuiet =
        topic.mayShrink()
            && topic.peakLoad()
                < leaderCount * config.recordsPerSecondPerLeader() * SHRINK_FRACTION;
    return isQuiet ? MAX_QUIET_RUNS_PER_LEADER : MAX_RUNS_PER_LEADER;
  }
}
