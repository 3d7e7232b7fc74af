package io.rangelog.broker.policy;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A saturated leader reports the rate that it can append, and not the rate that clients offer. One
 * that has taken over the streams of others would therefore look no busier than its saturated peers
 * until those have appended their backlogs (journal/bugs/uneven-drain-after-outage.md).
 */
public final class OfferedLoads {
  private OfferedLoads() {}

  /**
   * Returns {@code ranges} with the rates of each saturated leader multiplied by its share of the
   * key space, relative to the median leader's. The factor is at most the leader's stream count,
   * because a wide stream may only have had a low rate per key.
   */
  public static List<RangeLoad> estimateLoads(List<RangeLoad> ranges, PlacementView cluster) {
    Map<Integer, List<RangeLoad>> rangesByLeaderId =
        ranges.stream()
            .collect(
                Collectors.groupingBy(
                    RangeLoad::leaderId, LinkedHashMap::new, Collectors.toList()));
    List<Double> shares =
        rangesByLeaderId.values().stream()
            .map(OfferedLoads::computeKeyShare)
            .sorted(Comparator.naturalOrder())
            .toList();
    Map<Integer, Double> factorsByLeaderId = new LinkedHashMap<>();
    rangesByLeaderId.forEach(
        (leaderId, ledRanges) -> {
          if (cluster.getLoad(leaderId).utilization().isSaturated()) {
            double relativeShare = computeKeyShare(ledRanges) / shares.get((shares.size() - 1) / 2);
            int streamCount =
                (int) ledRanges.stream().mapToLong(RangeLoad::streamId).distinct().count();
            factorsByLeaderId.put(leaderId, Math.clamp(relativeShare, 1, streamCount));
          }
        });
    return factorsByLeaderId.isEmpty()
        ? ranges
        : ranges.stream()
            .map(range -> scaleRate(range, factorsByLeaderId.getOrDefault(range.leaderId(), 1.0)))
            .toList();
  }

  private static double computeKeyShare(List<RangeLoad> ranges) {
    return ranges.stream()
        .mapToDouble(range -> Math.scalb(1.0, -range.interval().getDepth()))
        .sum();
  }

  private static RangeLoad scaleRate(RangeLoad range, double factor) {
    return new RangeLoad(
        range.interval(),
        range.streamId(),
        range.leaderId(),
        range.recordsPerSecond() * factor,
        range.hottestKeyRecordsPerSecond(),
        range.peakRecordsPerSecond());
  }
}
