package io.rangelog.bench.measure;

import io.rangelog.bench.scenario.LoadSpec;
import io.rangelog.bench.scenario.NamedPeriod;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.TopicSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Measures faults whose times the run does not know. A delivery slower than the scenario's
 * stallThreshold marks its key hash bucket as stalled in every window that it waited through.
 * Deliveries are classified later, when the marks of their scheduled time exist. Thread-safe.
 */
public final class StallMeter {
  private static final int MAX_BUCKET_BIT_COUNT = 12;

  /** A bucket needs this rate, so that a short stall catches one of its records. */
  private static final double MIN_BUCKET_RECORDS_PER_SECOND = 100;

  /**
   * A period in which, at every moment, some record waited that exceeded the threshold.
   *
   * @param startSeconds the earliest scheduled time of such a record
   * @param flowingAfterSeconds from the start until the last stalled bucket delivered again
   * @param caughtUpAfterSeconds from the start until the last such record was delivered
   * @param deliveryCount the deliveries above the threshold
   */
  public record Stall(
      double startSeconds,
      double flowingAfterSeconds,
      double caughtUpAfterSeconds,
      double longestDelayMillis,
      long deliveryCount) {}

  /** The headline deliveries of the records that were scheduled in one window. */
  public record Window(
      double startSeconds, double stalledFraction, LatencySummary all, LatencySummary otherKeys) {}

  /** The windows that start in one {@link NamedPeriod}. */
  public record PeriodSummary(
      String name,
      double stalledFraction,
      double maxWindowP99Millis,
      LatencySummary all,
      LatencySummary otherKeys) {}

  /** The part of the report; {@code otherKeys} covers all windows. */
  public record Result(
      double thresholdMillis,
      LatencySummary otherKeys,
      List<Stall> periods,
      List<PeriodSummary> namedPeriods,
      List<Window> windows) {}

  /** A {@link Stall} in microseconds of the run's clock. */
  public record Period(
      long startMicros, long resumeMicros, long endMicros, long maxDelayMicros, long count) {
    Period mergePeriod(Period other) {
      return new Period(
          Math.min(startMicros, other.startMicros),
          Math.max(resumeMicros, other.resumeMicros),
          Math.max(endMicros, other.endMicros),
          Math.max(maxDelayMicros, other.maxDelayMicros),
          count + other.count);
    }
  }

  /** The latencies of one window, in microseconds. */
  public record WindowHistograms(Histogram stalled, Histogram other) {
    static WindowHistograms createEmpty() {
      return new WindowHistograms(
          LatencySummary.createHistogram(), LatencySummary.createHistogram());
    }

    Window summarizeWindow(long startMicros) {
      Histogram all = other.copy();
      all.add(stalled);
      double fraction = (double) stalled.getTotalCount() / Math.max(1, all.getTotalCount());
      return new Window(
          convertToSeconds(startMicros),
          Math.round(fraction * 1e4) / 1e4,
          LatencySummary.summarizeHistogram(all),
          LatencySummary.summarizeHistogram(other));
    }
  }

  /** What one generator process measured. */
  public record Sample(List<Period> periods, List<WindowHistograms> windows) {}

  private static final class TopicBuckets {
    final int bitCount;
    final long[] lastSlowDeliveryMicros;
    final BitSet marks = new BitSet();

    TopicBuckets(double recordsPerSecond) {
      double bucketCount = recordsPerSecond / MIN_BUCKET_RECORDS_PER_SECOND;
      bitCount = Math.clamp(Math.getExponent(bucketCount), 0, MAX_BUCKET_BIT_COUNT);
      lastSlowDeliveryMicros = new long[1 << bitCount];
      Arrays.fill(lastSlowDeliveryMicros, Integer.MIN_VALUE);
    }

    int getBucket(int keyHashPrefix) {
      return (int) (Integer.toUnsignedLong(keyHashPrefix) >>> (Integer.SIZE - bitCount));
    }

    int getMarkIndex(long windowIndex, int keyHashPrefix) {
      return Math.toIntExact((windowIndex << bitCount) + getBucket(keyHashPrefix));
    }
  }

  private final long thresholdMicros;
  private final long windowMicros;
  private final long warmUpMicros;
  private final List<NamedPeriod> namedPeriods;
  private final List<TopicBuckets> bucketsByTopic;
  private final List<Period> periods = new ArrayList<>();
  private final List<WindowHistograms> windows = new ArrayList<>();

  public StallMeter(Scenario scenario) {
    thresholdMicros = scenario.stallThreshold().toNanos() / 1000;
    windowMicros = Math.max(1, scenario.window().toNanos() / 1000);
    warmUpMicros = scenario.warmUp().toNanos() / 1000;
    namedPeriods = scenario.namedPeriods();
    double peakRate =
        scenario.load().ratePoints().stream()
            .mapToDouble(LoadSpec.RatePoint::recordsPerSecond)
            .max()
            .orElseThrow();
    double totalWeight = scenario.topics().stream().mapToDouble(TopicSpec::weight).sum();
    bucketsByTopic =
        scenario.topics().stream()
            .map(topic -> new TopicBuckets(peakRate * topic.weight() / totalWeight))
            .toList();
  }

  /** Marks the buckets of a batch's slow deliveries. A batch without one takes no lock. */
  void markSlowDeliveries(
      int topicIndex, long nowNanos, long[] scheduledNanos, int[] keyHashPrefixes, int count) {
    long limitNanos = nowNanos - thresholdMicros * 1000;
    for (int i = 0; i < count; i++) {
      if (scheduledNanos[i] < limitNanos && scheduledNanos[i] >= warmUpMicros * 1000) {
        markBucket(topicIndex, keyHashPrefixes[i], scheduledNanos[i] / 1000, nowNanos / 1000);
      }
    }
  }

  synchronized void addDelivery(
      int topicIndex, int keyHashPrefix, long scheduledMicros, long latencyMicros) {
    TopicBuckets buckets = bucketsByTopic.get(topicIndex);
    int windowIndex = Math.toIntExact(scheduledMicros / windowMicros);
    WindowHistograms window = getOrCreateWindow(windowIndex);
    boolean isStalled = buckets.marks.get(buckets.getMarkIndex(windowIndex, keyHashPrefix));
    (isStalled ? window.stalled() : window.other()).recordValue(latencyMicros);
  }

  /** Returns the measurements, after the last delivery has been added. */
  public synchronized Sample getSample() {
    return new Sample(periods, windows);
  }

  /** Adds the measurements of another generator process. */
  public synchronized void addSample(Sample sample) {
    List<Period> sorted =
        Stream.concat(periods.stream(), sample.periods().stream())
            .sorted(Comparator.comparingLong(Period::endMicros))
            .toList();
    periods.clear();
    sorted.forEach(this::appendPeriod);
    for (int i = 0; i < sample.windows().size(); i++) {
      getOrCreateWindow(i).stalled().add(sample.windows().get(i).stalled());
      getOrCreateWindow(i).other().add(sample.windows().get(i).other());
    }
  }

  public synchronized Result summarizeStalls() {
    Histogram otherKeys = LatencySummary.createHistogram();
    List<Window> results = new ArrayList<>();
    for (int i = (int) (warmUpMicros / windowMicros); i < windows.size(); i++) {
      otherKeys.add(windows.get(i).other());
      results.add(windows.get(i).summarizeWindow(i * windowMicros));
    }
    return new Result(
        thresholdMicros / 1e3,
        LatencySummary.summarizeHistogram(otherKeys),
        periods.stream().map(StallMeter::describePeriod).toList(),
        namedPeriods.stream().map(this::summarizePeriod).toList(),
        results);
  }

  private PeriodSummary summarizePeriod(NamedPeriod period) {
    long startMicros = period.start().toNanos() / 1000;
    long endIndex =
        Math.min(windows.size(), Math.ceilDiv(period.end().toNanos() / 1000, windowMicros));
    WindowHistograms total = WindowHistograms.createEmpty();
    double maxP99Millis = 0;
    for (int i = (int) Math.ceilDiv(startMicros, windowMicros); i < endIndex; i++) {
      WindowHistograms window = windows.get(i);
      total.stalled().add(window.stalled());
      total.other().add(window.other());
      maxP99Millis =
          Math.max(maxP99Millis, window.summarizeWindow(i * windowMicros).all().p99Millis());
    }
    Window summary = total.summarizeWindow(startMicros);
    return new PeriodSummary(
        period.name(), summary.stalledFraction(), maxP99Millis, summary.all(), summary.otherKeys());
  }

  private synchronized void markBucket(
      int topicIndex, int keyHashPrefix, long scheduledMicros, long nowMicros) {
    TopicBuckets buckets = bucketsByTopic.get(topicIndex);
    for (long i = scheduledMicros / windowMicros; i <= nowMicros / windowMicros; i++) {
      buckets.marks.set(buckets.getMarkIndex(i, keyHashPrefix));
    }
    int bucket = buckets.getBucket(keyHashPrefix);
    boolean isResume = nowMicros - buckets.lastSlowDeliveryMicros[bucket] > thresholdMicros;
    buckets.lastSlowDeliveryMicros[bucket] = nowMicros;
    long resumeMicros = isResume ? nowMicros : scheduledMicros;
    appendPeriod(
        new Period(scheduledMicros, resumeMicros, nowMicros, nowMicros - scheduledMicros, 1));
  }

  /** Periods arrive in the order of their ends, so only the last ones can overlap a new one. */
  private void appendPeriod(Period period) {
    Period merged = period;
    while (!periods.isEmpty() && periods.getLast().endMicros() >= merged.startMicros()) {
      merged = merged.mergePeriod(periods.removeLast());
    }
    periods.add(merged);
  }

  private WindowHistograms getOrCreateWindow(int windowIndex) {
    while (windows.size() <= windowIndex) {
      windows.add(WindowHistograms.createEmpty());
    }
    return windows.get(windowIndex);
  }

  private static Stall describePeriod(Period period) {
    return new Stall(
        convertToSeconds(period.startMicros()),
        convertToSeconds(period.resumeMicros() - period.startMicros()),
        convertToSeconds(period.endMicros() - period.startMicros()),
        period.maxDelayMicros() / 1e3,
        period.count());
  }

  private static double convertToSeconds(long micros) {
    return Timeline.convertToSeconds(micros * 1000);
  }
}
