package io.rangelog.runtime;

/**
 * What an event loop has measured of itself over some time.
 *
 * @param busyNanos the time in passes, which includes any time for which they waited for a core
 * @param timerDelayNanos the sum of the times by which timers ran late
 * @param timeoutExtensionNanos the latest result of the loop's {@link StarvationEstimator}
 */
public record LoopUsage(
    long elapsedNanos,
    long busyNanos,
    long timerCount,
    long timerDelayNanos,
    long timeoutExtensionNanos) {
  /** Returns the usage between {@code earlier} and this reading of the same loop. */
  public LoopUsage subtract(LoopUsage earlier) {
    return new LoopUsage(
        elapsedNanos - earlier.elapsedNanos,
        busyNanos - earlier.busyNanos,
        timerCount - earlier.timerCount,
        timerDelayNanos - earlier.timerDelayNanos,
        timeoutExtensionNanos);
  }

  /** Returns a value from 0 to 1. A pass counts when it ends, so it may predate the interval. */
  public double getBusyFraction() {
    return Math.min(1, (double) busyNanos / Math.max(1, elapsedNanos));
  }

  /** Returns the mean time by which a timer ran late, which any other task would also wait. */
  public long getQueueingDelayNanos() {
    return timerDelayNanos / Math.max(1, timerCount);
  }
}
