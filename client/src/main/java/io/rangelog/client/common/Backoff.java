package io.rangelog.client.common;

import io.rangelog.runtime.EventLoop;

/** Retry delays with jitter that double from 5 ms to 100 ms, and restart after a second unused. */
public final class Backoff {
  private static final long MIN_DELAY_NANOS = 5_000_000;
  private static final long MAX_DELAY_NANOS = 100_000_000;
  private static final long RESET_AFTER_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private long delayNanos;
  private long lastUseNanos;

  public Backoff(EventLoop loop) {
    this.loop = loop;
  }

  public void reset() {
    delayNanos = 0;
  }

  public long computeNextDelayNanos() {
    long nowNanos = loop.getMonotonicNanos();
    delayNanos =
        delayNanos == 0 || nowNanos - lastUseNanos > RESET_AFTER_NANOS
            ? MIN_DELAY_NANOS
            : Math.min(MAX_DELAY_NANOS, 2 * delayNanos);
    lastUseNanos = nowNanos;
    return delayNanos - loop.getRandom().nextLong(delayNanos / 4);
  }
}
