package io.rangelog.bench.measure;

import io.rangelog.bench.scenario.PeakPeriod;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One latency, per time window and in total. The total leaves out the warm-up's records. */
public final class LatencySeries {
  /**
   * What one generator process recorded in one window; {@code lastNanos} is the last completion.
   * {@code measured} includes {@code peak}.
   */
  public record Sample(
      Histogram warmUp,
      Histogram measured,
      Histogram peak,
      long lastNanos,
      long oldestScheduledNanos) {}

  private final long warmUpNanos;
  private final PeakPeriod peakPeriod;
  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
  private final Histogram total = LatencySummary.createHistogram();
  private final Histogram peakTotal = LatencySummary.createHistogram();
  private long lastCompletionNanos;

  public LatencySeries(long warmUpNanos, PeakPeriod peakPeriod) {
    this.peakPeriod = peakPeriod;
    this.warmUpNanos = warmUpNanos;
  }

  /** Returns a recorder for one thread. */
  public Recorder createRecorder() {
    Recorder recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  /** Returns what was recorded since the previous call. */
  Sample takeSample() {
    Histogram warmUp = LatencySummary.createHistogram();
    Histogram measured = LatencySummary.createHistogram();
    Histogram peak = LatencySummary.createHistogram();
    long lastNanos = 0;
    long oldestScheduledNanos = Long.MAX_VALUE;
    for (Recorder recorder : recorders) {
      synchronized (recorder) {
        warmUp.add(recorder.warmUp);
        measured.add(recorder.measured);
        peak.add(recorder.peak);
        lastNanos = Math.max(lastNanos, recorder.lastNanos);
        oldestScheduledNanos = Math.min(oldestScheduledNanos, recorder.oldestScheduledNanos);
        recorder.oldestScheduledNanos = Long.MAX_VALUE;
        recorder.warmUp.reset();
        recorder.measured.reset();
        recorder.peak.reset();
      }
    }
    measured.add(peak);
    return new Sample(warmUp, measured, peak, lastNanos, oldestScheduledNanos);
  }

  /** Adds the samples of one window to the total, and returns their sum. */
  Histogram addSamples(Stream<Sample> samples) {
    Histogram window = LatencySummary.createHistogram();
    samples.forEach(
        sample -> {
          window.add(sample.warmUp());
          window.add(sample.measured());
          total.add(sample.measured());
          peakTotal.add(sample.peak());
          lastCompletionNanos = Math.max(lastCompletionNanos, sample.lastNanos());
        });
    return window;
  }

  public LatencySummary summarizeTotal() {
    return LatencySummary.summarizeHistogram(total);
  }

  public LatencySummary summarizePeak() {
    return LatencySummary.summarizeHistogram(peakTotal);
  }

  Histogram getPeakTotal() {
    return peakTotal;
  }

  Histogram getTotal() {
    return total;
  }

  /** Returns the time of the last recorded completion. */
  long getLastNanos() {
    return lastCompletionNanos;
  }

  /** Collects the latencies of one thread. */
  public final class Recorder {
    private final Histogram warmUp = LatencySummary.createHistogram();
    private final Histogram measured = LatencySummary.createHistogram();
    private final Histogram peak = LatencySummary.createHistogram();
    private long lastNanos;
    private long oldestScheduledNanos = Long.MAX_VALUE;

    private Recorder() {}

    public synchronized void recordLatency(long nowNanos, long scheduledNanos) {
      lastNanos = nowNanos;
      addLatency(nowNanos, scheduledNanos);
    }

    public synchronized void recordLatencies(long nowNanos, long[] scheduledNanos, int count) {
      for (int i = 0; i < count; i++) {
        lastNanos = nowNanos;
        addLatency(nowNanos, scheduledNanos[i]);
      }
    }

    private void addLatency(long nowNanos, long scheduledNanos) {
      oldestScheduledNanos = Math.min(oldestScheduledNanos, scheduledNanos);
      Histogram histogram =
          peakPeriod.containsTime(scheduledNanos)
              ? peak
              : scheduledNanos < warmUpNanos ? warmUp : measured;
      histogram.recordValue(LatencySummary.convertToMicros(nowNanos - scheduledNanos));
    }
  }
}
