package io.rangelog.runtime;

/**
 * Retry delays that double from a minimum to a maximum, less a jitter of up to a quarter. They
 * restart at the minimum after ten maximum delays without a retry.
 */
public final class Backoff {
  private static final int RESET_FACTOR = 10;

  private final EventLoop loop;
  private final long minDelayNanos;
  private final long maxDelayNanos;
  private long delayNanos;
  private long lastUseNanos;

  public Backoff(EventLoop loop, long minDelayNanos, long maxDelayNanos) {
    this.loop = loop;
    this.minDelayNanos = minDelayNanos;
    this.maxDelayNanos = maxDelayNanos;
  }

  /** Returns delays from 5 ms to 100 ms, for a request that an application waits for. */
  public static Backoff createForRequests(EventLoop loop) {
    return new Backoff(loop, 5_000_000, 100_000_000);
  }

  /**
   * Returns a tenth of {@code waitedNanos}, from one to ten times {@code minDelayNanos}. Use it
   * where doubling would lengthen a failover: it adds at most a tenth to a long wait.
   */
  public static long computeProportionalDelayNanos(long waitedNanos, long minDelayNanos) {
    return Math.max(minDelayNanos, Math.min(waitedNanos / 10, 10 * minDelayNanos));
  }

  public void reset() {
    delayNanos = 0;
  }

  public long computeNextDelayNanos() {
    long nowNanos = loop.getMonotonicNanos();
    delayNanos =
        delayNanos == 0 || nowNanos - lastUseNanos > RESET_FACTOR * maxDelayNanos
            ? minDelayNanos
            : Math.min(maxDelayNanos, 2 * delayNanos);
    lastUseNanos = nowNanos;
    return delayNanos - loop.getRandom().nextLong(delayNanos / 4);
  }
}
