package io.rangelog.broker.policy.planner;

import static io.rangelog.broker.policy.planner.BrokerLoads.FOLLOWER_COST;

import io.rangelog.broker.policy.PlacementView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Divides the cluster's demand among the leader candidates. They get equal shares, as far as that
 * keeps each within {@link #TARGET_RATIO} of its capacity, following included. If that leaves load
 * over, the ratio rises for all. Differences in speed therefore move no keys at a light load.
 */
final class LeaderShares {
  /** A capacity is measured with large batches, so latency is good only well below it. */
  private static final double TARGET_RATIO = 0.6;

  /** Of the mean share. A broker without any load would give no evidence of its recovery. */
  static final double MIN_SHARE = 0.04;

  /**
   * Below this fraction of the others' capacity, a broker's records are slow at any load. It leads
   * more than the least share only as far as the others exceed {@link #TARGET_RATIO}.
   */
  private static final double VERY_SLOW_FRACTION = 0.4;

  /** No commit waits for one slow follower, so following may use this much of a capacity. */
  private static final double FOLLOWER_RATIO = 0.9;

  /** A follower that cannot keep up lowers its leaders' shares to no less than this fraction. */
  private static final double MIN_FOLLOWER_FACTOR = 0.5;

  // Bounds of a guessed capacity, as a multiple of the work that the broker carries without a
  // backlog.
  private static final double MIN_HEADROOM = 1.1;
  private static final double MAX_HEADROOM = 2;

  /** By how much a guess changes a broker's share of the keys that a saturated one gives up. */
  private static final double MAX_GUESS_EFFECT = 0.15;

  /**
   * Above this utilization, a machine has no core for an extra share, even if its loops have time.
   */
  private static final int MAX_SPARE_PERCENT = 50;

  private static final int BISECTION_COUNT = 16;
  private static final int ITERATION_COUNT = 6;

  /** Broker {@code followerIndex} follows {@code fraction} of {@code leaderIndex}'s load. */
  private record Edge(int leaderIndex, int followerIndex, double fraction) {}

  private final PlacementSnapshot snapshot;
  private final BrokerLoads carried;
  private final BrokerLoads loads;
  private final List<Integer> brokerIds;
  private final List<Edge> edges = new ArrayList<>();
  private final double assumedCapacity;
  private final double typicalCapacity;
  private final DecayingPeak peakLoad;
  private final double totalLoad;
  private final double ratio;
  private final boolean isLimited;
  private final Map<Integer, Double> weightsByBrokerId = new TreeMap<>();

  /** The present load of a broker with a weight of 1. */
  private double fullLoad;

  /** The weights of the slow brokers that keep up with more than their share. */
  private final Map<Integer, Double> keptWeightsByBrokerId = new HashMap<>();

  /**
   * Computes the shares.
   *
   * @param carried the loads as they were appended
   * @param loads the demands, which include backlogs
   */
  LeaderShares(PlacementSnapshot snapshot, BrokerLoads carried, BrokerLoads loads) {
    this.snapshot = snapshot;
    this.carried = carried;
    this.loads = loads;
    brokerIds = snapshot.cluster().getLeaderCandidateIds();
    assumedCapacity = computeAssumedCapacity();
    typicalCapacity = brokerIds.isEmpty() ? 0 : computeMedian(brokerIds, this::extrapolateCapacity);
    peakLoad =
        snapshot.memory().peakLoad().addSample(sumDivisibleLoad(carried), snapshot.nowNanos());
    totalLoad = computeTotalLoad();
    if (totalLoad <= 0 || brokerIds.stream().noneMatch(this::isMeasured)) {
      ratio = 0;
      isLimited = false;
      // Without any load to divide, the weights still keep new streams off a slow broker.
      double maxCapacity = brokerIds.stream().mapToDouble(this::getCapacity).max().orElse(0);
      brokerIds.forEach(
          id -> weightsByBrokerId.put(id, isMeasured(id) ? getCapacity(id) / maxCapacity : 1));
      return;
    }
    addEdges();
    ratio = findTotal(TARGET_RATIO, value -> sumShares(value, Double.POSITIVE_INFINITY));
    double level = findTotal(totalLoad / brokerIds.size(), value -> sumShares(ratio, value));
    double[] shares = computeShares(ratio, level);
    double fullShare = Math.min(level, Arrays.stream(shares).max().orElseThrow());
    isLimited = ratio > TARGET_RATIO || Arrays.stream(shares).anyMatch(share -> share < fullShare);
    for (int index = 0; index < shares.length; index++) {
      weightsByBrokerId.put(brokerIds.get(index), shares[index] / fullShare);
    }
    addKeptWeights();
  }

  /** A broker whose records do not wait needs no relief, whatever its capacity once was. */
  private void addKeptWeights() {
    fullLoad =
        sumDivisibleLoad(loads)
            / weightsByBrokerId.values().stream().mapToDouble(Double::doubleValue).sum();
    weightsByBrokerId.forEach(
        (brokerId, weight) -> {
          double ledWeight = Math.min(1, computeLedWeight(brokerId));
          if (ledWeight > weight
              && !snapshot.getCondition(brokerId).isSaturated()
              && !isLimitedByFollower(brokerId)) {
            keptWeightsByBrokerId.put(brokerId, ledWeight);
          }
        });
  }

  /** Returns whether the leader must give up keys for the sake of a follower that is overloaded. */
  boolean isLimitedByFollower(int leaderId) {
    return weightsByBrokerId.getOrDefault(leaderId, 1.0) < 1
        && loads.getFollowedLoads(leaderId).keySet().stream()
            .anyMatch(
                id ->
                    snapshot.getCondition(id).isOverloaded()
                        && loads.getFollowerWork(id)
                            > FOLLOWER_RATIO * getCapacity(id)
                                - loads.getPinnedLoad(id)
                                - MIN_SHARE * totalLoad / brokerIds.size());
  }

  DecayingPeak getPeakLoad() {
    return peakLoad;
  }

  Map<Integer, Double> getWeights() {
    return weightsByBrokerId;
  }

  /**
   * Returns the broker's share relative to a full one. A broker that is no leader candidate
   * receives no keys, and keeps those that it has unless it is saturated.
   */
  double getWeight(int brokerId) {
    Double weight = keptWeightsByBrokerId.getOrDefault(brokerId, weightsByBrokerId.get(brokerId));
    if (weight != null) {
      return weight;
    }
    return snapshot.getCondition(brokerId).isSaturated() ? MIN_SHARE : 1;
  }

  /** An extra share is for the keys of a slow member of the set, and must attract no others. */
  double getRebalanceWeight(int brokerId) {
    double weight = getWeight(brokerId);
    return weight > 1 ? Math.clamp(computeLedWeight(brokerId), 1, weight) : weight;
  }

  /** Returns the weight of the keys that the broker leads now. */
  private double computeLedWeight(int brokerId) {
    double ledLoad = loads.getLedLoad(brokerId) - loads.getPinnedLoad(brokerId);
    return fullLoad > 0 ? ledLoad / fullLoad : 0;
  }

  /**
   * Returns the weight with which the broker takes the keys of a saturated one. Without a
   * measurement, a high utilization makes it the next to saturate.
   */
  double getReliefWeight(int brokerId) {
    double weight =
        snapshot.getCondition(brokerId).utilizationPercent() > MAX_SPARE_PERCENT
            ? getRebalanceWeight(brokerId)
            : getWeight(brokerId);
    if (isMeasured(brokerId) || assumedCapacity == 0) {
      return weight;
    }
    double factor =
        getHeadroom(brokerId) == MAX_HEADROOM
            ? Math.max(1, guessCapacity(brokerId) / assumedCapacity)
            : guessCapacity(brokerId) / assumedCapacity;
    return weight * Math.clamp(factor, 1 - MAX_GUESS_EFFECT, 1 + MAX_GUESS_EFFECT);
  }

  /** Returns whether the capacity of any broker affects the shares. */
  boolean isLimited() {
    return isLimited;
  }

  /** Returns the fraction of their capacity that the limited brokers use, or 0 without any. */
  double getRatio() {
    return ratio;
  }

  /** Returns the broker's measured or assumed capacity. */
  double getCapacity(int brokerId) {
    return isMeasured(brokerId) ? snapshot.getCondition(brokerId).capacity() : assumedCapacity;
  }

  /** See {@link Assignment#rackLossPercent}. */
  int computeRackLossPercent() {
    Map<String, Double> capacitiesByRack =
        brokerIds.stream()
            .collect(
                Collectors.groupingBy(
                    snapshot.cluster()::getRack,
                    TreeMap::new,
                    Collectors.summingDouble(this::getCapacity)));
    double remainingCapacity =
        capacitiesByRack.values().stream()
            .sorted()
            .limit(Math.max(0, capacitiesByRack.size() - 1))
            .mapToDouble(Double::doubleValue)
            .sum();
    if (capacitiesByRack.size() < PlacementView.MAX_REPLICATION_FACTOR || remainingCapacity <= 0) {
      return 0;
    }
    double work = brokerIds.stream().mapToDouble(carried::getWork).sum();
    return (int) (100 * work / remainingCapacity);
  }

  /** The brokers' own reports cover a new coordinator, whose moving averages start at zero. */
  private double computeTotalLoad() {
    if (snapshot.topics().stream().allMatch(topic -> topic.slices().isEmpty())) {
      return 0;
    }
    double reportedLoad =
        brokerIds.stream()
            .mapToDouble(id -> snapshot.getCondition(id).ledLoad() - loads.getPinnedLoad(id))
            .sum();
    return Math.max(peakLoad.value(), Math.max(reportedLoad, sumDivisibleLoad(loads)));
  }

  private double sumDivisibleLoad(BrokerLoads sums) {
    return brokerIds.stream().mapToDouble(id -> sums.getLedLoad(id) - sums.getPinnedLoad(id)).sum();
  }

  private boolean isMeasured(int brokerId) {
    return snapshot.getCondition(brokerId).isMeasured();
  }

  /**
   * Returns one capacity for all brokers without a measurement, so that their shares are equal. It
   * is only a guess, which a saturation corrects. A single measurement says nothing of brokers that
   * are mostly idle, so they are tried with twice as much.
   */
  private double computeAssumedCapacity() {
    List<Integer> busyIds =
        brokerIds.stream().filter(id -> !isMeasured(id) && carried.getWork(id) > 0).toList();
    double[] measured =
        brokerIds.stream().filter(this::isMeasured).mapToDouble(this::getCapacity).toArray();
    double headroom = busyIds.isEmpty() ? MAX_HEADROOM : computeMedian(busyIds, this::getHeadroom);
    boolean isTrial = measured.length == 1 && headroom == MAX_HEADROOM;
    return Math.max(
        busyIds.isEmpty() ? 0 : computeMedian(busyIds, this::guessCapacity),
        Arrays.stream(measured).max().orElse(0) * (isTrial ? MAX_HEADROOM : 1));
  }

  private double extrapolateCapacity(int brokerId) {
    return isMeasured(brokerId)
        ? getCapacity(brokerId)
        : 100
            * carried.getWork(brokerId)
            / Math.max(1, snapshot.getCondition(brokerId).busyPercent());
  }

  private double guessCapacity(int brokerId) {
    return carried.getWork(brokerId) * getHeadroom(brokerId);
  }

  private double getHeadroom(int brokerId) {
    double percent = snapshot.getCondition(brokerId).busyPercent();
    return Math.clamp(100 / percent, MIN_HEADROOM, MAX_HEADROOM);
  }

  private static double computeMedian(List<Integer> ids, IntToDoubleFunction getValue) {
    return ids.stream().mapToDouble(getValue::applyAsDouble).sorted().toArray()[ids.size() / 2];
  }

  /** A broker that leads nothing yet will be followed by its replica set. */
  private void addEdges() {
    Map<Integer, Integer> indexesById = new HashMap<>();
    brokerIds.forEach(brokerId -> indexesById.put(brokerId, indexesById.size()));
    for (int index = 0; index < brokerIds.size(); index++) {
      int leaderId = brokerIds.get(index);
      double ledLoad = loads.getLedLoad(leaderId);
      Map<Integer, Double> fractions = new TreeMap<>();
      if (ledLoad > 0) {
        loads.getFollowedLoads(leaderId).forEach((id, load) -> fractions.put(id, load / ledLoad));
      } else {
        snapshot
            .cluster()
            .getReplicaSets()
            .findSetOfStream(List.of(leaderId))
            .ifPresent(set -> set.brokerIds().forEach(id -> fractions.put(id, 1.0)));
      }
      for (Map.Entry<Integer, Double> entry : fractions.entrySet()) {
        Integer followerIndex = indexesById.get(entry.getKey());
        if (followerIndex != null
            && followerIndex != index
            && entry.getValue() > 0
            && isMeasured(entry.getKey())) {
          edges.add(new Edge(index, followerIndex, entry.getValue()));
        }
      }
    }
  }

  /** Returns the least value from {@code minValue} at which the shares add up to the total. */
  private double findTotal(double minValue, DoubleUnaryOperator sumShares) {
    // The shares of the limited brokers alone may come arbitrarily close to the total.
    double requiredLoad = 0.999 * totalLoad;
    double low = minValue;
    double high = minValue;
    for (int i = 0; i < 2 * BISECTION_COUNT && sumShares.applyAsDouble(high) < requiredLoad; i++) {
      low = high;
      high *= 2;
    }
    for (int i = 0; i < BISECTION_COUNT && low < high; i++) {
      double middle = (low + high) / 2;
      if (sumShares.applyAsDouble(middle) < requiredLoad) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  private double sumShares(double capacityRatio, double level) {
    return Arrays.stream(computeShares(capacityRatio, level)).sum();
  }

  /**
   * Returns the load that each broker may lead: at most {@code level}, and what {@code
   * capacityRatio} of its capacity leaves beside its pinned keys and its following. The latter
   * depends on the other brokers' shares, so this iterates.
   */
  private double[] computeShares(double capacityRatio, double level) {
    int count = brokerIds.size();
    double minShare = MIN_SHARE * totalLoad / count;
    double[] budgets = new double[count];
    double[] shares = new double[count];
    for (int index = 0; index < count; index++) {
      int brokerId = brokerIds.get(index);
      double capacity = getCapacity(brokerId);
      double work =
          capacity < VERY_SLOW_FRACTION * typicalCapacity
              ? capacity
                  * Math.min(capacityRatio, (capacityRatio - TARGET_RATIO) / VERY_SLOW_FRACTION)
              : capacity * capacityRatio;
      double typicalShare = work / (1 + 2 * FOLLOWER_COST);
      // An irregular choice of followers does not change the share of a broker that keeps up.
      budgets[index] = (isMeasured(brokerId) ? work : typicalShare) - loads.getPinnedLoad(brokerId);
      shares[index] = Math.min(level, typicalShare);
    }
    double[] followerWorks = new double[count];
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      Arrays.fill(followerWorks, 0);
      for (Edge edge : edges) {
        followerWorks[edge.followerIndex] +=
            FOLLOWER_COST * edge.fraction * shares[edge.leaderIndex];
      }
      for (int index = 0; index < count; index++) {
        double share = Math.max(minShare, Math.min(level, budgets[index] - followerWorks[index]));
        shares[index] = iteration == ITERATION_COUNT - 1 ? share : (shares[index] + share) / 2;
      }
    }
    double[] spareShares = new double[count];
    for (int index = 0; index < count; index++) {
      double spareWork =
          (budgets[index] - followerWorks[index] - shares[index])
              * (isMeasured(brokerIds.get(index)) ? 1 : 1 + 2 * FOLLOWER_COST);
      spareShares[index] = Math.max(0, spareWork) / (1 - FOLLOWER_COST);
    }
    double[] changes = computeSetChanges(capacityRatio, level, shares, followerWorks);
    Arrays.setAll(
        shares, i -> Math.max(minShare, shares[i] + Math.min(changes[i], spareShares[i])));
    return shares;
  }

  /**
   * Returns how each share changes for the sake of a slow follower. Its leaders take what it cannot
   * lead, because a move inside a set copies no producer state. But it stores all of their records,
   * so the weakest member also limits the set.
   */
  private double[] computeSetChanges(
      double capacityRatio, double level, double[] shares, double[] followerWorks) {
    double[] gains = new double[shares.length];
    double[] maxGains = new double[shares.length];
    Arrays.fill(maxGains, Double.POSITIVE_INFINITY);
    for (Edge edge : edges) {
      int followerId = brokerIds.get(edge.followerIndex);
      double followerWork = followerWorks[edge.followerIndex];
      if (followerWork == 0) {
        continue;
      }
      double followedShare = edge.fraction * shares[edge.leaderIndex];
      double missingShare = Math.min(level, totalLoad) - shares[edge.followerIndex];
      gains[edge.leaderIndex] += missingShare * FOLLOWER_COST * followedShare / followerWork;
      double allowedWork =
          Math.max(capacityRatio, FOLLOWER_RATIO) * getCapacity(followerId)
              - loads.getPinnedLoad(followerId)
              - shares[edge.followerIndex];
      double factor = Math.max(MIN_FOLLOWER_FACTOR, allowedWork / followerWork);
      maxGains[edge.leaderIndex] =
          Math.min(maxGains[edge.leaderIndex], followedShare * (factor - 1));
    }
    Arrays.setAll(gains, index -> Math.min(Math.max(0, gains[index]), maxGains[index]));
    return gains;
  }
}
