package io.rangelog.bench.measure;

import io.rangelog.bench.scenario.ConsumerClass;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times one class's reading of the records scheduled before it joined or resumed. Thread-safe. */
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

  /** The backlog that one generator process read in one window. */
  public record Sample(long recordCount, long sizeBytes, long lastNanos) {
    static final Sample EMPTY = new Sample(0, 0, 0);

    Sample addSample(Sample other) {
      return new Sample(
          recordCount + other.recordCount,
          sizeBytes + other.sizeBytes,
          Math.max(lastNanos, other.lastNanos));
    }
  }

  private final long joinNanos;
  private final Histogram before = LatencySummary.createHistogram();
  private final Histogram during = LatencySummary.createHistogram();
  // The windows since the last backlog delivery. They overlap the replay only if it continues.
  private final Histogram undecided = LatencySummary.createHistogram();
  private Sample current = Sample.EMPTY;
  private Sample total = Sample.EMPTY;
  private long lastWindowEndNanos;

  ReplayMeter(ConsumerClass spec) {
    boolean isTimed =
        spec.start() == ConsumerClass.Start.EARLIEST || spec.start() == ConsumerClass.Start.TIME;
    joinNanos = isTimed ? spec.getBacklogEnd().toNanos() : 0;
  }

  public boolean isBacklog(long scheduledNanos, long nowNanos) {
    return scheduledNanos < joinNanos && nowNanos >= joinNanos;
  }

  public synchronized void addBatch(long nowNanos, int batchRecordCount, long batchBytes) {
    current = current.addSample(new Sample(batchRecordCount, batchBytes, nowNanos));
  }

  /** Returns null if the class had no backlog. */
  public synchronized @Nullable Result summarizeReplay() {
    long lengthNanos = total.lastNanos() - joinNanos;
    return total.recordCount() == 0
        ? null
        : new Result(
            total.recordCount(),
            Timeline.convertToSeconds(lengthNanos),
            Timeline.computeRate(total.sizeBytes(), lengthNanos),
            LatencySummary.summarizeHistogram(before),
            LatencySummary.summarizeHistogram(during));
  }

  synchronized Sample takeSample() {
    Sample sample = current;
    current = Sample.EMPTY;
    return sample;
  }

  synchronized void addSample(Sample sample) {
    total = total.addSample(sample);
  }

  synchronized void addWindow(long endNanos, Histogram headline) {
    // A window closes slightly after its nominal end, so its midpoint decides.
    boolean isBefore = (lastWindowEndNanos + endNanos) / 2 < joinNanos && total.recordCount() == 0;
    (isBefore ? before : undecided).add(headline);
    if (total.lastNanos() > lastWindowEndNanos) {
      during.add(undecided);
      undecided.reset();
    }
    lastWindowEndNanos = endNanos;
  }
}
