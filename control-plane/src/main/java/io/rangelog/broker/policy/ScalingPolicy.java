package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** Decides automatic splits and merges. Input ranges are in hash order, and may leave gaps. */
public final class ScalingPolicy {
  /** Bounds the operations of one plan, and with it the size of an assignment. */
  static final int MAX_OPERATION_COUNT = 4096;

  /** Distinct keys practically never share this many hash bits, so deeper splits gain nothing. */
  static final int MAX_DEPTH = 48;

  /** A split assumes uniform load within the range. This bounds the cost of being wrong. */
  private static final int MAX_SPLIT_LEVELS = 4;

  /** Bounds the parents that a merged range records. */
  private static final int MAX_MERGED_RANGE_COUNT = 16;

  /** The hysteresis: a merged range is at most this close to its next split. */
  private static final double MERGE_FRACTION = 0.5;

  /** Adjacent ranges that a merge would turn into {@code interval}. */
  private record Group(
      HashInterval interval, Handoff.ToStream stream, double peakRate, int rangeCount) {}

  private ScalingPolicy() {}

  /** Splits the ranges above the threshold, the hottest first. */
  public static Plan planSplits(
      List<RangeLoad> ranges, double splitRecordsPerSecond, int maxAddedRangeCount) {
    List<RangeLoad> overloaded =
        ranges.stream()
            .filter(range -> getDivisibleRate(range) > splitRecordsPerSecond)
            .sorted(Comparator.comparingDouble(ScalingPolicy::getDivisibleRate).reversed())
            .limit(MAX_OPERATION_COUNT)
            .toList();
    List<SplitOrMerge> splits = new ArrayList<>();
    int remainingCount = maxAddedRangeCount;
    for (RangeLoad range : overloaded) {
      int maxLevels = Math.min(MAX_SPLIT_LEVELS, MAX_DEPTH - range.interval().getDepth());
      int levels = 0;
      while (levels < maxLevels
          && getDivisibleRate(range) / (1 << levels) > splitRecordsPerSecond
          && (2 << levels) - 1 <= remainingCount) {
        levels++;
      }
      if (levels > 0) {
        splits.add(createSplit(range.interval(), levels));
        remainingCount -= (1 << levels) - 1;
      }
    }
    return Plan.ofSplitsAndMerges(splits);
  }

  /**
   * Merges buddies whose peak load together is well below the threshold, several levels at once.
   * Cold buddies on different streams get a handoff, after which a later plan merges them.
   *
   * @param maxMovedRecordsPerSecond keeps those handoffs from undoing the balance between leaders
   */
  public static Plan planMerges(
      List<RangeLoad> ranges,
      double splitRecordsPerSecond,
      int createdRangeCount,
      int maxRemovedRangeCount,
      double maxMovedRecordsPerSecond) {
    // Without this bound, the lowest hashes would use up all of maxRemovedRangeCount.
    int minDepth = 31 - Integer.numberOfLeadingZeros(createdRangeCount);
    int remainingCount = Math.min(maxRemovedRangeCount, MAX_OPERATION_COUNT);
    List<Handoff> moves = new ArrayList<>();
    List<Group> groups = new ArrayList<>();
    for (RangeLoad range : ranges) {
      Group upper =
          new Group(
              range.interval(), Handoff.ToStream.fromRange(range), range.peakRecordsPerSecond(), 1);
      while (remainingCount > 0 && !groups.isEmpty() && upper.interval.getDepth() > minDepth) {
        Group lower = groups.getLast();
        double peakRate = lower.peakRate + upper.peakRate;
        int rangeCount = lower.rangeCount + upper.rangeCount;
        if (!lower.interval.equals(upper.interval.getBuddy())
            || peakRate >= splitRecordsPerSecond * MERGE_FRACTION
            || rangeCount > MAX_MERGED_RANGE_COUNT) {
          break;
        }
        if (!lower.stream.equals(upper.stream)) {
          if (rangeCount == 2 && upper.peakRate <= maxMovedRecordsPerSecond) {
            moves.add(new Handoff(upper.interval, lower.stream));
            remainingCount--;
          }
          break;
        }
        groups.removeLast();
        upper = new Group(upper.interval.getParent(), upper.stream, peakRate, rangeCount);
        remainingCount--;
      }
      groups.add(upper);
    }
    return new Plan(
        moves,
        groups.stream()
            .filter(group -> group.rangeCount > 1)
            .map(group -> SplitOrMerge.createMerge(group.interval))
            .toList());
  }

  /** No split divides the load of one key, so it does not count. */
  private static double getDivisibleRate(RangeLoad range) {
    return range.recordsPerSecond() - range.hottestKeyRecordsPerSecond();
  }

  private static SplitOrMerge createSplit(HashInterval interval, int levels) {
    long childSize = ((interval.last() - interval.first()) >>> levels) + 1;
    return new SplitOrMerge(
        interval,
        LongStream.range(0, 1L << levels).mapToObj(i -> interval.first() + i * childSize).toList());
  }
}
