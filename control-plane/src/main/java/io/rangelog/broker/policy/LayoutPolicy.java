package io.rangelog.broker.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Decides which broker leads which ranges of a topic. The target layout gives each leader exactly
 * one run, with a load in proportion to its leader weight, and keeps the present leaders in their
 * hash order. A plan is the difference to that layout, so it mostly shifts the boundaries between
 * runs, and churn cannot accumulate fragments. But one more or one fewer leader shifts every
 * boundary, so a topic with many leaders uses {@link LeaderBalancer} until its runs reach a limit.
 * Input ranges are in hash order; the layout skips any gaps between them.
 */
public final class LayoutPolicy {
  /** The hysteresis: a topic gives up leaders only below this fraction of the load per leader. */
  private static final double SHRINK_FRACTION = 0.5;

  /** Differences below this fraction of the load per leader are noise. */
  private static final double NOISE_FRACTION = 0.1;

  /** Up to this many leaders, the target layout costs so few handoffs that it is always kept. */
  private static final int MAX_COMPACT_LEADER_COUNT = 12;

  /** Bounds the cursor. The lower bound of a quiet topic moves the compaction out of the peak. */
  private static final int MAX_RUNS_PER_LEADER = 4;

  private static final double MAX_QUIET_RUNS_PER_LEADER = 1.25;

  /** One leader's run in the target layout. */
  private record Slot(Handoff.Target target, double load) {}

  private final PlacementConfig config;
  private final PlacementView cluster;
  private final RandomGenerator random;

  public LayoutPolicy(PlacementConfig config, PlacementView cluster, RandomGenerator random) {
    this.config = config;
    this.cluster = cluster;
    this.random = random;
  }

  public static int getMinLeaderCount(PlacementConfig config, int createdRangeCount) {
    return Math.ceilDiv(createdRangeCount, config.createdRangesPerLeader());
  }

  /** Returns the load that is too small to affect the balance between leaders. */
  public static double getNoiseRecordsPerSecond(PlacementConfig config) {
    return NOISE_FRACTION * config.recordsPerSecondPerLeader();
  }

  /**
   * Plans moves if the topic has too few or too many leaders, too many runs, or uneven load.
   *
   * @param mayShrink false while the load estimates are too young to prove that a topic is quiet
   */
  public Plan planLayout(List<RangeLoad> ranges, int createdRangeCount, boolean mayShrink) {
    if (ranges.isEmpty()) {
      return Plan.EMPTY;
    }
    List<List<RangeLoad>> runs = groupRuns(ranges);
    List<Integer> leaderIds =
        runs.stream().map(run -> run.getFirst().leaderId()).distinct().toList();
    int expectedCount = computeLeaderCount(ranges, createdRangeCount, leaderIds.size(), mayShrink);
    List<Integer> addedIds =
        cluster.selectLeaders(Math.max(0, expectedCount - leaderIds.size()), leaderIds, random);
    int slotCount = Math.min(expectedCount, leaderIds.size() + addedIds.size());
    double[] loads = computeLoads(ranges, slotCount);
    int[] runSizes = runs.stream().mapToInt(List::size).toArray();
    double[] runLoads = sumGroups(loads, runSizes);
    List<Handoff.Target> targets = orderTargets(runs, runLoads, slotCount, addedIds);
    double[] leaderWeights =
        targets.stream()
            .mapToDouble(target -> cluster.getLeaderWeight(target.leaderId()))
            .toArray();
    int[] slotSizes = divideProportionally(loads, leaderWeights);
    double[] targetLoads = sumGroups(loads, slotSizes);
    Arrays.setAll(targetLoads, slot -> targetLoads[slot] / leaderWeights[slot]);
    boolean isBalanced =
        leaderIds.size() == slotCount
            && !isWorthRebalancing(sumByLeader(runs, runLoads), targetLoads);
    if (isBalanced && runs.size() <= getMaxRunCount(ranges, slotCount)) {
      return Plan.EMPTY;
    }
    if (!isBalanced && slotCount > MAX_COMPACT_LEADER_COUNT && leaderIds.size() <= slotCount) {
      LeaderBalancer shedder =
          new LeaderBalancer(
              ranges, loads, addedIds, cluster::getLeaderWeight, config.imbalanceTolerance() / 2);
      if (shedder.countRuns() <= getMaxRunCount(ranges, slotCount)
          && !isWorthRebalancing(shedder.getLeaderLoads(), targetLoads)) {
        return Plan.ofMoves(shedder.getMoves());
      }
    }

    List<Handoff> moves = new ArrayList<>();
    int rangeIndex = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      for (RangeLoad range : ranges.subList(rangeIndex, rangeIndex + slotSizes[slot])) {
        if (!targets.get(slot).equals(Handoff.ToStream.fromRange(range))) {
          Handoff.appendCoalesced(moves, range.interval(), targets.get(slot));
        }
      }
      rangeIndex += slotSizes[slot];
    }
    return Plan.ofMoves(moves);
  }

  /**
   * Balances brokers across topics, by moving whole runs from overloaded brokers to brokers that
   * lead none of {@code ranges}. All coordinators act on the same gossip, so a run moves only with
   * the probability at which they together remove half of its broker's excess.
   */
  public Plan planBalance(List<RangeLoad> ranges) {
    List<List<RangeLoad>> runs = groupRuns(ranges);
    List<Integer> excludedIds =
        new ArrayList<>(runs.stream().map(run -> run.getFirst().leaderId()).toList());
    double meanRate =
        cluster.getLeaderCandidateIds().stream()
            .mapToDouble(this::getNormalizedLedRate)
            .average()
            .orElse(0);
    List<Handoff> moves = new ArrayList<>();
    for (List<RangeLoad> run : runs) {
      double brokerRate = getNormalizedLedRate(run.getFirst().leaderId());
      double runRate = run.stream().mapToDouble(RangeLoad::recordsPerSecond).sum();
      if (runRate == 0
          || brokerRate <= meanRate * (1 + config.imbalanceTolerance() / 2)
          || random.nextDouble() >= (brokerRate - meanRate) / brokerRate / 2) {
        continue;
      }
      // The destination must end up clearly below the source's present load, or the run would
      // move back.
      double maxRate = brokerRate - 2 * getNoiseRecordsPerSecond(config);
      List<Integer> unsuitableIds = new ArrayList<>(excludedIds);
      cluster.getLeaderCandidateIds().stream()
          .filter(
              id ->
                  getNormalizedLedRate(id)
                      > Math.min(meanRate, maxRate - 1.5 * runRate / cluster.getLeaderWeight(id)))
          .forEach(unsuitableIds::add);
      List<Integer> destination = cluster.selectLeaders(1, unsuitableIds, random);
      if (!destination.isEmpty()) {
        excludedIds.addAll(destination);
        Handoff.Target target = new Handoff.ToBrokers(destination);
        run.forEach(range -> Handoff.appendCoalesced(moves, range.interval(), target));
      }
    }
    return Plan.ofMoves(moves);
  }

  /** Groups consecutive ranges of one stream. */
  static List<List<RangeLoad>> groupRuns(List<RangeLoad> ranges) {
    List<List<RangeLoad>> runs = new ArrayList<>();
    int firstIndex = 0;
    for (int i = 1; i <= ranges.size(); i++) {
      if (i == ranges.size() || ranges.get(i).streamId() != ranges.get(firstIndex).streamId()) {
        runs.add(ranges.subList(firstIndex, i));
        firstIndex = i;
      }
    }
    return runs;
  }

  /** Returns the run count above which the topic is moved to the target layout. */
  private int getMaxRunCount(List<RangeLoad> ranges, int leaderCount) {
    if (leaderCount <= MAX_COMPACT_LEADER_COUNT) {
      return leaderCount;
    }
    double peakRate = ranges.stream().mapToDouble(RangeLoad::peakRecordsPerSecond).sum();
    boolean isQuiet = peakRate < leaderCount * config.recordsPerSecondPerLeader() * SHRINK_FRACTION;
    return (int) (leaderCount * (isQuiet ? MAX_QUIET_RUNS_PER_LEADER : MAX_RUNS_PER_LEADER));
  }

  /** Returns each leader's load, divided by its leader weight. */
  private double[] sumByLeader(List<List<RangeLoad>> runs, double[] runLoads) {
    Map<Integer, Double> loadsByLeader = new LinkedHashMap<>();
    for (int i = 0; i < runs.size(); i++) {
      int leaderId = runs.get(i).getFirst().leaderId();
      loadsByLeader.merge(leaderId, runLoads[i] / cluster.getLeaderWeight(leaderId), Double::sum);
    }
    return loadsByLeader.values().stream().mapToDouble(Double::doubleValue).toArray();
  }

  private double getNormalizedLedRate(int brokerId) {
    return cluster.getLoad(brokerId).ledRecordsPerSecond() / cluster.getLeaderWeight(brokerId);
  }

  private int computeLeaderCount(
      List<RangeLoad> ranges, int createdRangeCount, int currentCount, boolean mayShrink) {
    double rate = ranges.stream().mapToDouble(RangeLoad::recordsPerSecond).sum();
    double peakRate = ranges.stream().mapToDouble(RangeLoad::peakRecordsPerSecond).sum();
    double ratePerLeader = config.recordsPerSecondPerLeader();
    int minCount =
        Math.max(
            getMinLeaderCount(config, createdRangeCount), (int) Math.ceil(rate / ratePerLeader));
    int maxCount = (int) Math.ceil(peakRate / (ratePerLeader * SHRINK_FRACTION));
    // Shrinking by at least a quarter turns a slow decline into few layouts.
    boolean shrinks = mayShrink && maxCount <= currentCount * 0.75;
    return Math.min(ranges.size(), Math.max(minCount, shrinks ? maxCount : currentCount));
  }

  /**
   * Returns each range's load plus a term proportional to its width, which divides an idle topic by
   * hash and hides the noise of a quiet one. A load is capped at one leader's share, because the
   * excess of a hot key cannot be moved and must not mask the imbalance of the rest.
   */
  private double[] computeLoads(List<RangeLoad> ranges, int slotCount) {
    double widthLoad = getNoiseRecordsPerSecond(config) * slotCount;
    double[] loads =
        ranges.stream()
            .mapToDouble(
                range ->
                    range.recordsPerSecond() + Math.scalb(widthLoad, -range.interval().getDepth()))
            .toArray();
    double[] sorted = loads.clone();
    Arrays.sort(sorted);
    double remainingLoad = Arrays.stream(sorted).sum();
    int cappedCount = 0;
    while (cappedCount < slotCount - 1
        && sorted[sorted.length - 1 - cappedCount] > remainingLoad / (slotCount - cappedCount)) {
      remainingLoad -= sorted[sorted.length - 1 - cappedCount++];
    }
    double share = remainingLoad / (slotCount - cappedCount);
    return Arrays.stream(loads).map(load -> Math.min(load, share)).toArray();
  }

  /** Returns the sizes of non-empty consecutive groups whose loads follow {@code leaderWeights}. */
  private static int[] divideProportionally(double[] loads, double[] leaderWeights) {
    int groupCount = leaderWeights.length;
    double remainingWeight = Arrays.stream(leaderWeights).sum();
    int[] sizes = new int[groupCount];
    double remainingLoad = Arrays.stream(loads).sum();
    int index = 0;
    for (int group = 0; group < groupCount - 1; group++) {
      double share = remainingLoad * leaderWeights[group] / remainingWeight;
      remainingWeight -= leaderWeights[group];
      int endIndex = loads.length - (groupCount - group - 1);
      double load = 0;
      do {
        load += loads[index++];
        sizes[group]++;
      } while (index < endIndex && load + loads[index] / 2 < share);
      remainingLoad -= load;
    }
    sizes[groupCount - 1] = loads.length - index;
    return sizes;
  }

  private static double[] sumGroups(double[] loads, int[] groupSizes) {
    double[] sums = new double[groupSizes.length];
    int index = 0;
    for (int group = 0; group < groupSizes.length; group++) {
      sums[group] = Arrays.stream(loads, index, index + groupSizes[group]).sum();
      index += groupSizes[group];
    }
    return sums;
  }

  private boolean isWorthRebalancing(double[] currentLoads, double[] targetLoads) {
    double currentMax = Arrays.stream(currentLoads).max().orElseThrow();
    double targetMax = Arrays.stream(targetLoads).max().orElseThrow();
    return currentMax > targetMax * (1 + config.imbalanceTolerance());
  }

  /** Returns the stream for each slot, in hash order, so that few ranges change their stream. */
  private static List<Handoff.Target> orderTargets(
      List<List<RangeLoad>> runs, double[] runLoads, int slotCount, List<Integer> addedIds) {
    // Each leader stays where its heaviest run is. The lightest leaders are dropped.
    Map<Integer, Integer> runIndexByLeader = new LinkedHashMap<>();
    for (int i = 0; i < runs.size(); i++) {
      runIndexByLeader.merge(
          runs.get(i).getFirst().leaderId(),
          i,
          (old, next) -> runLoads[next] > runLoads[old] ? next : old);
    }
    List<Integer> keptIndexes =
        runIndexByLeader.values().stream()
            .sorted(Comparator.comparingDouble(index -> -runLoads[index]))
            .limit(slotCount)
            .sorted()
            .toList();
    // A slot weighs as much as the runs up to the next kept one, which it would have to absorb.
    List<Slot> slots = new ArrayList<>();
    for (int i = 0; i < keptIndexes.size(); i++) {
      int endIndex = i + 1 < keptIndexes.size() ? keptIndexes.get(i + 1) : runs.size();
      slots.add(
          new Slot(
              Handoff.ToStream.fromRange(runs.get(keptIndexes.get(i)).getFirst()),
              Arrays.stream(runLoads, i == 0 ? 0 : keptIndexes.get(i), endIndex).sum()));
    }
    for (int leaderId : addedIds) {
      Slot heaviest = slots.stream().max(Comparator.comparingDouble(Slot::load)).orElseThrow();
      int index = slots.indexOf(heaviest);
      // The first kept run may follow runs that lost their leader, which the new one then takes.
      boolean insertsBefore = index == 0 && keptIndexes.getFirst() > 0;
      slots.set(index, new Slot(heaviest.target, heaviest.load / 2));
      slots.add(
          insertsBefore ? index : index + 1,
          new Slot(new Handoff.ToBrokers(List.of(leaderId)), heaviest.load / 2));
    }
    return slots.stream().map(Slot::target).toList();
  }
}
