package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.runtime.EventLoop;
import java.util.EnumMap;
import java.util.Map;

/**
 * Paces all repair work of one broker, and slows it while it delays the broker's records
 * (journal/repair-pacing.md).
 */
public final class RepairBudget {
  /** Repair must finish on a broker that stays saturated, too. */
  private static final double MIN_FRACTION = 1.0 / 16;

  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_PER_TICK = 0.02;

  /** Repair may raise the delay to this multiple of that without it, plus the tolerance. */
  private static final double MAX_DELAY_RATIO = 1.3;

  private static final long DELAY_TOLERANCE_NANOS = 1_000_000;
  private static final int RECENT_TICKS = 3;
  private static final int BASELINE_TICKS = 30;

  /** Work that does not wait for the budget, such as a recovery, must not stop repair for long. */
  private static final long MAX_PAUSE_NANOS = 1_000_000_000;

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
  private final long bytesPerSecond;
  private final Map<Work, Long> dueNanosByWork = new EnumMap<>(Work.class);
  private double headroom = 1;
  private double fraction = 1;
  private double recentDelayNanos;
  private double baselineDelayNanos;
  private int baselineSampleCount;

  public RepairBudget(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  public void setHeadroom(double headroom) {
    this.headroom = headroom;
  }

  /** Takes the time for which this tick's records have waited for the data loop and the disk. */
  public void recordDelay(long delayNanos) {
    recentDelayNanos += (delayNanos - recentDelayNanos) / RECENT_TICKS;
    boolean isRepairing =
        dueNanosByWork.values().stream()
            .anyMatch(dueNanos -> loop.getMonotonicNanos() - dueNanos < MAX_PAUSE_NANOS);
    // A delay that remains at the lowest rate has another cause.
    if (!isRepairing || fraction == MIN_FRACTION || baselineSampleCount == 0) {
      baselineSampleCount = Math.min(BASELINE_TICKS, baselineSampleCount + 1);
      baselineDelayNanos += (delayNanos - baselineDelayNanos) / baselineSampleCount;
    }
    // The rate also falls between repairs, so that the next one starts slowly.
    boolean mayIncrease =
        isRepairing
            && recentDelayNanos <= MAX_DELAY_RATIO * baselineDelayNanos + DELAY_TOLERANCE_NANOS;
    fraction =
        Math.clamp(
            mayIncrease ? fraction + INCREASE_PER_TICK : fraction * DECREASE_FACTOR,
            MIN_FRACTION,
            1);
  }

  /** Takes a tick without records, which repair cannot delay. */
  public void recordIdleTick() {
    fraction = Math.min(1, fraction / DECREASE_FACTOR);
  }

  /** Returns how long the next piece of {@code work} must wait. */
  public long getPauseNanos(Work work) {
    long nowNanos = loop.getMonotonicNanos();
    return Math.max(0, dueNanosByWork.getOrDefault(work, nowNanos) - nowNanos);
  }

  public void spendBytes(Work work, long sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    long costNanos = (long) (1e9 * sizeBytes / (Math.min(headroom, fraction) * bytesPerSecond));
    // The time that this piece has taken counts toward its cost, but idle time allows no burst.
    long startNanos = Math.max(dueNanosByWork.getOrDefault(work, nowNanos), nowNanos - costNanos);
    dueNanosByWork.put(work, Math.min(startNanos, nowNanos + MAX_PAUSE_NANOS) + costNanos);
  }
}
