package io.rangelog.bench.measure;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.HdrHistogram.Histogram;

/** One latency, per time window and in total. The total leaves out the warm-up's records. */
public final class LatencySeries {
  private final long warmUpNanos;
  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
  private final Histogram total = LatencySummary.createHistogram();

  public LatencySeries(long warmUpNanos) {
    this.warmUpNanos = warmUpNanos;
  }

  /** Returns a recorder for one thread. */
  public Recorder createRecorder() {
    Recorder recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  /** Returns what was recorded since the previous call, and adds it to the total. */
  Histogram closeWindow() {
    Histogram window = LatencySummary.createHistogram();
    for (Recorder recorder : recorders) {
      synchronized (recorder) {
        window.add(recorder.warmUp);
        window.add(recorder.measured);
        total.add(recorder.measured);
        recorder.warmUp.reset();
        recorder.measured.reset();
      }
    }
    return window;
  }

  public LatencySummary summarizeTotal() {
    return LatencySummary.summarizeHistogram(total);
  }

  Histogram getTotal() {
    return total;
  }

  /** Returns the time of the last recorded completion. */
  long getLastNanos() {
    return recorders.stream().mapToLong(Recorder::getLastNanos).max().orElse(0);
  }

  /** Collects the latencies of one thread. */
  public final class Recorder {
    private final Histogram warmUp = LatencySummary.createHistogram();
    private final Histogram measured = LatencySummary.createHistogram();
    private long lastNanos;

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

    private synchronized long getLastNanos() {
      return lastNanos;
    }

    private void addLatency(long nowNanos, long scheduledNanos) {
      Histogram histogram = scheduledNanos < warmUpNanos ? warmUp : measured;
      histogram.recordValue(LatencySummary.convertToMicros(nowNanos - scheduledNanos));
    }
  }
}
