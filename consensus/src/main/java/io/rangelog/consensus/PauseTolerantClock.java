package io.rangelog.consensus;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that starts at 0 and omits pauses of its own process. A member that was paused
 * could not have received anything, so the pause is no evidence that a peer has failed.
 */
public final class PauseTolerantClock {
  private final LongSupplier monotonicNanos;
  private final long maxStepNanos;
  private long lastReadingNanos;
  private long nowNanos;

  /** Creates a clock on which a gap between two calls of advance is at most maxStepNanos. */
  public PauseTolerantClock(LongSupplier monotonicNanos, long maxStepNanos) {
    this.monotonicNanos = monotonicNanos;
    this.maxStepNanos = maxStepNanos;
    this.lastReadingNanos = monotonicNanos.getAsLong();
  }

  /** Reads the underlying clock. */
  public void updateTime() {
    long readingNanos = monotonicNanos.getAsLong();
    nowNanos += Math.min(readingNanos - lastReadingNanos, maxStepNanos);
    lastReadingNanos = readingNanos;
  }

  /** Returns the time of the latest {@link #updateTime}. */
  public long getNanos() {
    return nowNanos;
  }
}
