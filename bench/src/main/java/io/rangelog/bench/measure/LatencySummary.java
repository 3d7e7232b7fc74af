package io.rangelog.bench.measure;

import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution, each rounded up by less than 1%. */
public record LatencySummary(
    long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {

  private static final long MAX_MICROS = 1L << 36;
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  /** Returns an empty histogram of microseconds. */
  public static Histogram createHistogram() {
    return new Histogram(MAX_MICROS, SIGNIFICANT_DIGIT_COUNT);
  }

  public static LatencySummary summarizeHistogram(Histogram micros) {
    return new LatencySummary(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  static long convertToMicros(long latencyNanos) {
    return Math.clamp(latencyNanos / 1000, 0, MAX_MICROS);
  }
}
