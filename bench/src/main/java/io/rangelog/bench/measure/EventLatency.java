package io.rangelog.bench.measure;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Headline delivery latency during and after each event on brokers, and outside all of them, by the
 * records' scheduled times. Thread-safe.
 */
public final class EventLatency {
  /** A record that is in flight when a fault starts was scheduled before it. */
  private static final long LEAD_MICROS = 500_000;

  /** Covers the start of a broker's process and its return to the streams. */
  private static final long TAIL_MICROS = 5_000_000;

  /** The resolution of all bounds. */
  private static final long SLOT_MICROS = 10_000;

  /** The latencies around one event. */
  public final class Span {
    private final long startMicros;
    private final Histogram during = LatencySummary.createHistogram();
    private final Histogram after = LatencySummary.createHistogram();
    private long endMicros = Long.MAX_VALUE - TAIL_MICROS;

    private Span(long startMicros) {
      this.startMicros = startMicros;
    }

    public void finishSpan(long nowNanos) {
      synchronized (EventLatency.this) {
        endMicros = nowNanos / 1000;
        cachedSlot = -1;
      }
    }

    public LatencySummary summarizeDuring() {
      return summarizeHistogram(during);
    }

    /** Covers the time until the next event starts, and at most 5 s. */
    public LatencySummary summarizeAfter() {
      return summarizeHistogram(after);
    }
  }

  private final List<Span> spans = new ArrayList<>();
  private final Histogram undisturbed = LatencySummary.createHistogram();
  private final List<Histogram> cachedHistograms = new ArrayList<>();
  private long cachedSlot = -1;

  public synchronized Span startSpan(long nowNanos) {
    spans.add(new Span(nowNanos / 1000 - LEAD_MICROS));
    cachedSlot = -1;
    return spans.getLast();
  }

  /** Takes a delivery late enough that every event around its scheduled time has started. */
  synchronized void addDelivery(long scheduledMicros, long latencyMicros) {
    if (scheduledMicros / SLOT_MICROS != cachedSlot) {
      cachedSlot = scheduledMicros / SLOT_MICROS;
      selectHistograms(cachedSlot * SLOT_MICROS);
    }
    for (Histogram histogram : cachedHistograms) {
      histogram.recordValue(latencyMicros);
    }
  }

  public LatencySummary summarizeUndisturbed() {
    return summarizeHistogram(undisturbed);
  }

  private synchronized LatencySummary summarizeHistogram(Histogram histogram) {
    return LatencySummary.summarizeHistogram(histogram);
  }

  private void selectHistograms(long timeMicros) {
    cachedHistograms.clear();
    long latestStartMicros = Long.MIN_VALUE;
    for (Span span : spans.reversed()) {
      if (span.startMicros > timeMicros) {
        continue;
      }
      if (timeMicros <= span.endMicros) {
        cachedHistograms.add(span.during);
      } else if (timeMicros <= span.endMicros + TAIL_MICROS
          && latestStartMicros <= span.endMicros - LEAD_MICROS) {
        cachedHistograms.add(span.after);
      }
      latestStartMicros = Math.max(latestStartMicros, span.startMicros);
    }
    if (cachedHistograms.isEmpty()) {
      cachedHistograms.add(undisturbed);
    }
  }
}
