package io.rangelog.bench.measure;

import io.rangelog.bench.scenario.ConsumerClass;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times one class's reading of the records scheduled before it joined. Thread-safe. */
public final class ReplayMeter {
  /**
   * The replay of a class, and its effect on the headline classes.
   *
   * @param seconds from the join to the last delivery of the backlog
   * @param bytesPerSecond counts keys and values
   * @param headlineBefore over the windows between the warm-up and the join
   * @param headlineDuring over the windows that overlap the replay
   */
  public record Result(
      long recordCount,
      double seconds,
      long bytesPerSecond,
      LatencySummary headlineBefore,
      LatencySummary headlineDuring) {}

  private final long joinNanos;
  private final Histogram before = LatencySummary.createHistogram();
  private final Histogram during = LatencySummary.createHistogram();
  // The windows since the last backlog delivery. They overlap the replay only if it continues.
  private final Histogram undecided = LatencySummary.createHistogram();
  private long recordCount;
  private long sizeBytes;
  private long lastDeliveryNanos;
  private long lastWindowEndNanos;

  ReplayMeter(ConsumerClass spec) {
    boolean isTimed =
        spec.start() == ConsumerClass.Start.EARLIEST || spec.start() == ConsumerClass.Start.TIME;
    joinNanos = isTimed ? spec.joinTime().toNanos() : 0;
  }

  public boolean isBacklog(long scheduledNanos) {
    return scheduledNanos < joinNanos;
  }

  public synchronized void addBatch(long nowNanos, int batchRecordCount, long batchBytes) {
    recordCount += batchRecordCount;
    sizeBytes += batchBytes;
    lastDeliveryNanos = Math.max(lastDeliveryNanos, nowNanos);
  }

  /** Returns null if the class had no backlog. */
  public synchronized @Nullable Result summarizeReplay() {
    long lengthNanos = lastDeliveryNanos - joinNanos;
    return recordCount == 0
        ? null
        : new Result(
            recordCount,
            Timeline.convertToSeconds(lengthNanos),
            Timeline.computeRate(sizeBytes, lengthNanos),
            LatencySummary.summarizeHistogram(before),
            LatencySummary.summarizeHistogram(during));
  }

  synchronized void addWindow(long endNanos, Histogram headline) {
    // A window closes slightly after its nominal end, so its midpoint decides.
    boolean isBefore = (lastWindowEndNanos + endNanos) / 2 < joinNanos && recordCount == 0;
    (isBefore ? before : undecided).add(headline);
    if (lastDeliveryNanos > lastWindowEndNanos) {
      during.add(undecided);
      undecided.reset();
    }
    lastWindowEndNanos = endNanos;
  }
}
