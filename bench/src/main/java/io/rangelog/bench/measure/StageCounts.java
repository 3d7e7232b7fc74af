package io.rangelog.bench.measure;

import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.netty.LoopMetrics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/**
 * The latency histograms, socket writes and stored bytes of some processes, since their start or in
 * a period.
 *
 * @param bucketCounts per stage label, the sample counts by their bucket's upper bound in seconds
 */
public record StageCounts(
    long socketWriteCount, long storedBytes, Map<String, Map<Double, Long>> bucketCounts) {
  public static final StageCounts ZERO = new StageCounts(0, 0, Map.of());

  private static final Pattern BUCKET_LINE =
      Pattern.compile(
          "rangelog_stage_latency_seconds_bucket\\{stage=\"(\\w+)\",le=\"([^\"]+)\"} (\\d+)");
  private static final Pattern WRITE_LINE =
      Pattern.compile("^rangelog_socket_writes_total (\\S+)", Pattern.MULTILINE);
  private static final Pattern STORED_BYTES_LINE =
      Pattern.compile("^rangelog_appended_bytes_total (\\S+)", Pattern.MULTILINE);

  static StageCounts readOwnProcess() {
    double[] bounds = LoopMetrics.getUpperBoundsSeconds();
    Map<String, Map<Double, Long>> stages = new TreeMap<>();
    for (LatencyStage stage : LatencyStage.values()) {
      long[] counts = LoopMetrics.PROCESS.getBucketCounts(stage);
      for (int i = 0; i < counts.length; i++) {
        addCount(stages, stage.getLabel(), bounds[i], counts[i]);
      }
    }
    return new StageCounts(LoopMetrics.PROCESS.getSocketWriteCount(), /* storedBytes= */ 0, stages);
  }

  /** Parses a broker's {@code /metrics}, whose buckets are cumulative and in ascending order. */
  static StageCounts parseMetrics(String text) {
    Map<String, Map<Double, Long>> stages = new TreeMap<>();
    Map<String, Long> cumulativeCounts = new TreeMap<>();
    for (Matcher line = BUCKET_LINE.matcher(text); line.find(); ) {
      long count = Long.parseLong(line.group(3));
      double bound = Double.parseDouble(line.group(2).replace("+Inf", "Infinity"));
      addCount(
          stages, line.group(1), bound, count - cumulativeCounts.getOrDefault(line.group(1), 0L));
      cumulativeCounts.put(line.group(1), count);
    }
    return new StageCounts(
        parseCounter(WRITE_LINE, text), parseCounter(STORED_BYTES_LINE, text), stages);
  }

  private static long parseCounter(Pattern linePattern, String text) {
    Matcher line = linePattern.matcher(text);
    return line.find() ? (long) Double.parseDouble(line.group(1)) : 0;
  }

  public StageCounts addCounts(StageCounts other) {
    return addMultiple(other, 1);
  }

  StageCounts subtractCounts(StageCounts earlier) {
    return addMultiple(earlier, -1);
  }

  /** Returns the stages that have samples, with each sample at its bucket's upper bound. */
  public Map<String, LatencySummary> summarizeStages() {
    Map<String, LatencySummary> summaries = new LinkedHashMap<>();
    for (LatencyStage stage : LatencyStage.values()) {
      Histogram micros = LatencySummary.createHistogram();
      bucketCounts
          .getOrDefault(stage.getLabel(), Map.of())
          .forEach(
              (bound, count) ->
                  micros.recordValueWithCount(
                      LatencySummary.convertToMicros(Math.round(bound * 1e9)), count));
      if (micros.getTotalCount() > 0) {
        summaries.put(stage.getLabel(), LatencySummary.summarizeHistogram(micros));
      }
    }
    return summaries;
  }

  /** Returns whether a count is negative, as in a difference across a restart. */
  boolean hasNegativeCount() {
    return socketWriteCount < 0
        || storedBytes < 0
        || bucketCounts.values().stream()
            .flatMap(buckets -> buckets.values().stream())
            .anyMatch(count -> count < 0);
  }

  private StageCounts addMultiple(StageCounts other, int factor) {
    Map<String, Map<Double, Long>> stages = new TreeMap<>();
    bucketCounts.forEach((stage, buckets) -> stages.put(stage, new TreeMap<>(buckets)));
    other.bucketCounts.forEach(
        (stage, buckets) ->
            buckets.forEach((bound, count) -> addCount(stages, stage, bound, factor * count)));
    return new StageCounts(
        socketWriteCount + factor * other.socketWriteCount,
        storedBytes + factor * other.storedBytes,
        stages);
  }

  /** Keeps no empty bucket. */
  private static void addCount(
      Map<String, Map<Double, Long>> stages, String stage, double bound, long count) {
    Map<Double, Long> buckets = stages.computeIfAbsent(stage, _ -> new TreeMap<>());
    buckets.merge(bound, count, Long::sum);
    buckets.remove(bound, 0L);
  }
}
