package io.rangelog.runtime.netty;

import io.rangelog.runtime.LatencyStage;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Cumulative latency histograms and socket write counts of event loops. Thread-safe. */
public final class LoopMetrics {
  /** Six buckets per decade, from 0.1 ms to 7 s. */
  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.iterate(10_000, unitNanos -> unitNanos * 10)
          .limit(5)
          .flatMap(unitNanos -> LongStream.of(10, 15, 20, 30, 50, 70).map(n -> n * unitNanos))
          .toArray();

  /** Covers every loop of this process, like the JVM's own metrics. */
  public static final LoopMetrics PROCESS = new LoopMetrics();

  private static final class Histogram {
    final LongAdder[] bucketCounts =
        Stream.generate(LongAdder::new)
            .limit(UPPER_BOUNDS_NANOS.length + 1)
            .toArray(LongAdder[]::new);
    final DoubleAdder sumSeconds = new DoubleAdder();
  }

  private final Map<LatencyStage, Histogram> histograms = new EnumMap<>(LatencyStage.class);
  private final LongAdder socketWriteCount = new LongAdder();

  LoopMetrics() {
    for (LatencyStage stage : LatencyStage.values()) {
      histograms.put(stage, new Histogram());
    }
  }

  /** Returns the inclusive upper bound of each bucket. The last one is infinite. */
  public static double[] getUpperBoundsSeconds() {
    double[] bounds = new double[UPPER_BOUNDS_NANOS.length + 1];
    Arrays.setAll(
        bounds,
        i ->
            i < UPPER_BOUNDS_NANOS.length ? UPPER_BOUNDS_NANOS[i] / 1e9 : Double.POSITIVE_INFINITY);
    return bounds;
  }

  /** Returns the sample count of each bucket, without those of the lower buckets. */
  public long[] getBucketCounts(LatencyStage stage) {
    return Stream.of(getHistogram(stage).bucketCounts).mapToLong(LongAdder::sum).toArray();
  }

  public double getSumSeconds(LatencyStage stage) {
    return getHistogram(stage).sumSeconds.sum();
  }

  public long getSocketWriteCount() {
    return socketWriteCount.sum();
  }

  void recordLatency(LatencyStage stage, long latencyNanos, int sampleCount) {
    int index = Arrays.binarySearch(UPPER_BOUNDS_NANOS, latencyNanos);
    Histogram histogram = getHistogram(stage);
    histogram.bucketCounts[index < 0 ? -index - 1 : index].add(sampleCount);
    histogram.sumSeconds.add(latencyNanos / 1e9 * sampleCount);
  }

  void countSocketWrite() {
    socketWriteCount.increment();
  }

  private Histogram getHistogram(LatencyStage stage) {
    return Objects.requireNonNull(histograms.get(stage));
  }
}
