package io.rangelog.bench.measure;

import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.Report.Window;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.PeakPeriod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** All latency series of a run. One thread closes the windows and reads the totals. */
public final class Timeline {
  /**
   * What one generator process recorded up to {@code endNanos}. The lists are per consumer class.
   */
  public record Sample(
      long endNanos,
      LatencySeries.Sample schedulingDelay,
      LatencySeries.Sample acknowledgement,
      LatencySeries.Sample ownDelivery,
      List<LatencySeries.Sample> deliveries,
      List<ReplayMeter.Sample> replays) {}

  private final LatencySeries schedulingDelay;
  private final LatencySeries acknowledgement;
  private final LatencySeries ownDelivery;
  private final Map<ConsumerClass, LatencySeries> deliveryByClass = new LinkedHashMap<>();
  private final List<Window> windows = new ArrayList<>();
  private final Map<ConsumerClass, ReplayMeter> replayByClass = new LinkedHashMap<>();
  private final Map<ConsumerClass, LagMeter> lagByClass = new LinkedHashMap<>();
  private final long warmUpNanos;
  private long windowStartNanos;
  private long deliveryCount;

  public Timeline(List<ConsumerClass> classes, long warmUpNanos, PeakPeriod peak) {
    this.warmUpNanos = warmUpNanos;
    classes.forEach(spec -> replayByClass.put(spec, new ReplayMeter(spec)));
    classes.forEach(spec -> lagByClass.put(spec, new LagMeter()));
    schedulingDelay = new LatencySeries(warmUpNanos, peak);
    acknowledgement = new LatencySeries(warmUpNanos, peak);
    ownDelivery = new LatencySeries(warmUpNanos, peak);
    classes.forEach(spec -> deliveryByClass.put(spec, new LatencySeries(warmUpNanos, peak)));
  }

  public LatencySeries getSchedulingDelay() {
    return schedulingDelay;
  }

  public LatencySeries getAcknowledgement() {
    return acknowledgement;
  }

  /** Returns the headline deliveries that a process of a group both sent and received. */
  public LatencySeries getOwnDelivery() {
    return ownDelivery;
  }

  public LatencySeries getDelivery(ConsumerClass consumerClass) {
    return Objects.requireNonNull(deliveryByClass.get(consumerClass));
  }

  public ReplayMeter getReplay(ConsumerClass consumerClass) {
    return Objects.requireNonNull(replayByClass.get(consumerClass));
  }

  /** Returns what was recorded since the previous call. */
  public Sample takeSample(long nowNanos) {
    return new Sample(
        nowNanos,
        schedulingDelay.takeSample(),
        acknowledgement.takeSample(),
        ownDelivery.takeSample(),
        deliveryByClass.values().stream().map(LatencySeries::takeSample).toList(),
        replayByClass.values().stream().map(ReplayMeter::takeSample).toList());
  }

  /** Appends a window of {@code samples}, which also count toward the totals. */
  public Window addWindow(long nowNanos, Phase phase, TopicCounts ranges, List<Sample> samples) {
    Histogram headline = LatencySummary.createHistogram();
    Map<String, LatencySummary> summaries = new LinkedHashMap<>();
    long windowDeliveryCount = 0;
    for (Map.Entry<ConsumerClass, LatencySeries> entry : deliveryByClass.entrySet()) {
      int classIndex = summaries.size();
      samples.forEach(
          sample -> getReplay(entry.getKey()).addSample(sample.replays().get(classIndex)));
      List<LatencySeries.Sample> deliveries =
          samples.stream().map(sample -> sample.deliveries().get(classIndex)).toList();
      Histogram histogram = entry.getValue().addSamples(deliveries.stream());
      long oldestScheduledNanos =
          deliveries.stream()
              .mapToLong(LatencySeries.Sample::oldestScheduledNanos)
              .reduce(Long.MAX_VALUE, Math::min);
      Objects.requireNonNull(lagByClass.get(entry.getKey()))
          .addWindow(nowNanos, oldestScheduledNanos, phase);
      windowDeliveryCount += histogram.getTotalCount();
      summaries.put(entry.getKey().name(), LatencySummary.summarizeHistogram(histogram));
      if (entry.getKey().isHeadline()) {
        headline.add(histogram);
      }
    }
    if (windowStartNanos >= warmUpNanos) {
      replayByClass.values().forEach(replay -> replay.addWindow(nowNanos, headline));
    }
    Histogram acknowledged =
        acknowledgement.addSamples(samples.stream().map(Sample::acknowledgement));
    Histogram delays = schedulingDelay.addSamples(samples.stream().map(Sample::schedulingDelay));
    ownDelivery.addSamples(samples.stream().map(Sample::ownDelivery));
    long lengthNanos = nowNanos - windowStartNanos;
    windows.add(
        new Window(
            convertToSeconds(nowNanos),
            phase,
            computeRate(acknowledged.getTotalCount(), lengthNanos),
            computeRate(windowDeliveryCount, lengthNanos),
            LatencySummary.summarizeHistogram(headline),
            LatencySummary.summarizeHistogram(acknowledged),
            LatencySummary.summarizeHistogram(delays),
            summaries,
            ranges));
    deliveryCount += windowDeliveryCount;
    windowStartNanos = nowNanos;
    return windows.getLast();
  }

  public LagMeter.@Nullable Result summarizeLag(ConsumerClass spec, Duration catchUpStart) {
    return Objects.requireNonNull(lagByClass.get(spec)).summarizeLag(catchUpStart.toNanos());
  }

  public List<Window> getWindows() {
    return windows;
  }

  /** Returns the count of deliveries in closed windows, the warm-up included. */
  public long getDeliveryCount() {
    return deliveryCount;
  }

  /** Returns the count of deliveries of measured records, to all classes. */
  public long getMeasuredDeliveryCount() {
    return deliveryByClass.values().stream()
        .mapToLong(series -> series.getTotal().getTotalCount())
        .sum();
  }

  public LatencySummary summarizeHeadline() {
    return summarizeHeadline(LatencySeries::getTotal);
  }

  private LatencySummary summarizeHeadline(Function<LatencySeries, Histogram> selector) {
    Histogram headline = LatencySummary.createHistogram();
    getHeadlineSeries().forEach(series -> headline.add(selector.apply(series)));
    return LatencySummary.summarizeHistogram(headline);
  }

  public LatencySummary summarizePeakHeadline() {
    return summarizeHeadline(LatencySeries::getPeakTotal);
  }

  /** Returns the time of the last acknowledgement or headline delivery. */
  public long getLastCompletionNanos() {
    return getHeadlineSeries().stream()
        .mapToLong(LatencySeries::getLastNanos)
        .reduce(acknowledgement.getLastNanos(), Math::max);
  }

  public static long computeRate(long count, long lengthNanos) {
    return Math.round(count * 1e9 / Math.max(1, lengthNanos));
  }

  /** Converts nanoseconds to seconds, rounded to milliseconds. */
  public static double convertToSeconds(long nanos) {
    return Math.round(nanos / 1e6) / 1e3;
  }

  private List<LatencySeries> getHeadlineSeries() {
    return deliveryByClass.keySet().stream()
        .filter(ConsumerClass::isHeadline)
        .map(this::getDelivery)
        .toList();
  }
}
