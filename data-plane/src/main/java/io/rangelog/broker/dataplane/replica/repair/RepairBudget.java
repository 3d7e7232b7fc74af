package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.runtime.EventLoop;
import java.util.EnumMap;
import java.util.Map;

/**
 * Paces all repair work of one broker. Its rate rises until repair delays the broker's records, so
 * it takes the bandwidth that they leave (journal/repair-pacing.md).
 */
public final class RepairBudget {
  /** Repair must finish on a broker that stays saturated, too. */
  private static final double MAX_LOWEST_BYTES_PER_SECOND = 4 << 20;

  /** Under a low limit, the lowest rate is this fraction of it. */
  private static final double LOWEST_FRACTION = 1.0 / 16;

  private static final double DECREASE_FACTOR = 0.7;

  /** A tick adds these two fractions of the rate and of the lowest rate, whichever is more. */
  private static final double RELATIVE_INCREASE = 0.04;

  private static final double MIN_INCREASE = 0.32;

  /** Repair may raise the delay to this multiple of that without it, plus the tolerance. */
  private static final double MAX_DELAY_RATIO = 1.3;

  private static final long DELAY_TOLERANCE_NANOS = 1_000_000;
  private static final int RECENT_TICKS = 3;
  private static final int BASELINE_TICKS = 30;

  /** Work that does not wait for the budget, such as a recovery, must not stop repair for long. */
  private static final long MAX_PAUSE_NANOS = 1_000_000_000;

  /** A transfer is one write and one task, behind which records wait, so it follows the rate. */
  private static final double TRANSFER_SECONDS = 0.002;

  /** Smaller transfers cost more per byte, so a low rate waits up to the given time for these. */
  private static final int EFFICIENT_TRANSFER_BYTES = 32 << 10;

  private static final double MAX_TRANSFER_SECONDS = 0.01;

  /** Each kind of work may use the whole rate. */
  public enum Work {
    /** Writes or verifies this broker's copies. */
    COPY,
    /** Reads blocks for other brokers. */
    SERVE,
    /** Adds a new copy's records to the producer table. */
    REPLAY
  }

  private final EventLoop loop;
  private final double maxBytesPerSecond;
  private final double lowestBytesPerSecond;
  private final Map<Work, Long> dueNanosByWork = new EnumMap<>(Work.class);
  private double headroom = 1;
  private double bytesPerSecond;
  private double recentDelayNanos;
  private double baselineDelayNanos;
  private int baselineSampleCount;

  public RepairBudget(EventLoop loop, long maxBytesPerSecond) {
    this.loop = loop;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    this.lowestBytesPerSecond =
        Math.min(MAX_LOWEST_BYTES_PER_SECOND, LOWEST_FRACTION * this.maxBytesPerSecond);
    this.bytesPerSecond = this.maxBytesPerSecond;
  }

  public void setHeadroom(double headroom) {
    this.headroom = headroom;
  }

  /**
   * Takes the time for which this tick's records have waited for the data loop, the disk and their
   * commit.
   *
   * @param isSaturated whether records queue. Admission then keeps {@code delayNanos} constant,
   *     however much bandwidth repair takes from them.
   */
  public void recordDelay(long delayNanos, boolean isSaturated) {
    recentDelayNanos += (delayNanos - recentDelayNanos) / RECENT_TICKS;
    boolean isRepairing =
        dueNanosByWork.values().stream()
            .anyMatch(dueNanos -> loop.getMonotonicNanos() - dueNanos < MAX_PAUSE_NANOS);
    // A delay that remains at the lowest rate has another cause.
    if (!isRepairing || bytesPerSecond == lowestBytesPerSecond || baselineSampleCount == 0) {
      baselineSampleCount = Math.min(BASELINE_TICKS, baselineSampleCount + 1);
      baselineDelayNanos += (delayNanos - baselineDelayNanos) / baselineSampleCount;
    }
    // The rate also falls between repairs, so that the next one starts slowly.
    boolean mayIncrease =
        isRepairing
            && !isSaturated
            && recentDelayNanos <= MAX_DELAY_RATIO * baselineDelayNanos + DELAY_TOLERANCE_NANOS;
    double increase =
        Math.max(RELATIVE_INCREASE * bytesPerSecond, MIN_INCREASE * lowestBytesPerSecond);
    setRate(mayIncrease ? bytesPerSecond + increase : bytesPerSecond * DECREASE_FACTOR);
  }

  /** Takes a tick without records, which repair cannot delay. */
  public void recordIdleTick() {
    setRate(bytesPerSecond / DECREASE_FACTOR);
  }

  /** Returns how long the next piece of {@code work} must wait. */
  public long getPauseNanos(Work work) {
    long nowNanos = loop.getMonotonicNanos();
    return Math.max(0, dueNanosByWork.getOrDefault(work, nowNanos) - nowNanos);
  }

  /** Returns the size of the blocks that one response should have, at most {@code maxBytes}. */
  public int getTransferBytes(int maxBytes) {
    double sizeBytes =
        Math.clamp(
            EFFICIENT_TRANSFER_BYTES,
            getRate() * TRANSFER_SECONDS,
            getRate() * MAX_TRANSFER_SECONDS);
    return Math.clamp((long) sizeBytes, 1, maxBytes);
  }

  /** A negative {@code sizeBytes} returns the part of an estimate that was not used. */
  public void spendBytes(Work work, long sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    long costNanos = (long) (1e9 * sizeBytes / getRate());
    // The time that this piece has taken counts toward its cost, but idle time allows no burst.
    long startNanos =
        Math.max(dueNanosByWork.getOrDefault(work, nowNanos), nowNanos - Math.abs(costNanos));
    dueNanosByWork.put(work, Math.min(startNanos, nowNanos + MAX_PAUSE_NANOS) + costNanos);
  }

  private double getRate() {
    return Math.min(bytesPerSecond, headroom * maxBytesPerSecond);
  }

  private void setRate(double newBytesPerSecond) {
    bytesPerSecond = Math.clamp(newBytesPerSecond, lowestBytesPerSecond, maxBytesPerSecond);
  }
}
