package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Chooses the ranges for forced operations. A plan has at most {@code count} operations and may
 * have fewer; the caller plans again when they are done. Input ranges are in hash order.
 */
public final class ForcedPolicy {
  private record Part(HashInterval interval, RangeLoad range) {}

  private record Buddies(RangeLoad lower, RangeLoad upper) {}

  private ForcedPolicy() {}

  /** Splits the widest ranges, and among equally wide ones the hottest. */
  public static Plan planSplits(List<RangeLoad> ranges, int count) {
    PriorityQueue<Part> parts =
        new PriorityQueue<>(
            Comparator.<Part>comparingInt(part -> part.interval.getDepth())
                .thenComparingDouble(part -> -part.range.recordsPerSecond())
                // Reversed bits spread the splits evenly over the hash space and the leaders.
                .thenComparing(part -> Long.reverse(part.interval.first()), Long::compareUnsigned));
    ranges.forEach(range -> parts.add(new Part(range.interval(), range)));
    TreeMap<HashInterval, TreeSet<Long>> firstsByRange = new TreeMap<>();
    for (int i = 0; i < Math.min(count, ScalingPolicy.MAX_OPERATION_COUNT); i++) {
      Part part = parts.poll();
      if (part == null || part.interval.getDepth() >= ScalingPolicy.MAX_DEPTH) {
        break;
      }
      TreeSet<Long> firsts =
          firstsByRange.computeIfAbsent(
              part.range.interval(), interval -> new TreeSet<>(Long::compareUnsigned));
      for (HashInterval half :
          List.of(part.interval.getLowerHalf(), part.interval.getUpperHalf())) {
        firsts.add(half.first());
        parts.add(new Part(half, part.range));
      }
    }
    List<SplitOrMerge> splits = new ArrayList<>();
    firstsByRange.forEach(
        (range, firsts) -> splits.add(new SplitOrMerge(range, List.copyOf(firsts))));
    return Plan.ofSplitsAndMerges(splits);
  }

  /** Merges the narrowest buddies. If no two share a stream, it plans handoffs to that end. */
  public static Plan planMerges(List<RangeLoad> ranges, int count) {
    List<Buddies> pairs = new ArrayList<>();
    for (int i = 1; i < ranges.size(); i++) {
      if (ranges.get(i).interval().getBuddy().equals(ranges.get(i - 1).interval())) {
        pairs.add(new Buddies(ranges.get(i - 1), ranges.get(i)));
      }
    }
    pairs.sort(
        Comparator.<Buddies>comparingInt(pair -> -pair.lower.interval().getDepth())
            .thenComparingDouble(
                pair -> pair.lower.recordsPerSecond() + pair.upper.recordsPerSecond()));
    int limit = Math.min(count, ScalingPolicy.MAX_OPERATION_COUNT);
    List<SplitOrMerge> merges =
        pairs.stream()
            .filter(pair -> pair.lower.streamId() == pair.upper.streamId())
            .limit(limit)
            .map(pair -> SplitOrMerge.createMerge(pair.lower.interval().getParent()))
            .toList();
    if (!merges.isEmpty()) {
      return Plan.ofSplitsAndMerges(merges);
    }
    return Plan.ofMoves(
        pairs.stream()
            .limit(limit)
            .map(pair -> new Handoff(pair.upper.interval(), Handoff.ToStream.fromRange(pair.lower)))
            .toList());
  }

  /**
   * Moves up to half of the longest run, from its edge, so that the topic does not fragment.
   *
   * @param targetBrokerIds the new stream's brokers. If empty, a broker that leads none of {@code
   *     ranges} takes them, or else the adjacent run's stream.
   */
  public static Plan planHandoffs(
      List<RangeLoad> ranges,
      int count,
      List<Integer> targetBrokerIds,
      PlacementView cluster,
      RandomGenerator random) {
    List<List<RangeLoad>> runs = Runs.groupRuns(ranges, RangeLoad::streamId);
    if (runs.isEmpty()) {
      return Plan.EMPTY;
    }
    int runIndex = 0;
    for (int i = 1; i < runs.size(); i++) {
      runIndex = runs.get(i).size() > runs.get(runIndex).size() ? i : runIndex;
    }
    List<RangeLoad> run = runs.get(runIndex);
    int movedCount = Math.min(count, Math.max(1, run.size() / 2));
    boolean isLastRun = runIndex == runs.size() - 1;
    List<Integer> brokerIds = targetBrokerIds;
    if (brokerIds.isEmpty()) {
      List<Integer> leaderIds = runs.stream().map(each -> each.getFirst().leaderId()).toList();
      brokerIds = cluster.selectLeaders(1, leaderIds, random);
    }
    Handoff.Target target;
    if (!brokerIds.isEmpty()) {
      target = new Handoff.ToBrokers(brokerIds);
    } else if (runs.size() > 1) {
      target = Handoff.ToStream.fromRange(runs.get(runIndex + (isLastRun ? -1 : 1)).getFirst());
    } else {
      target = new Handoff.ToBrokers(List.of(run.getFirst().leaderId()));
    }
    List<Handoff> moves = new ArrayList<>();
    int firstIndex = isLastRun ? 0 : run.size() - movedCount;
    for (RangeLoad range : run.subList(firstIndex, firstIndex + movedCount)) {
      Handoff.appendCoalesced(moves, range.interval(), target);
    }
    return Plan.ofMoves(moves);
  }
}
