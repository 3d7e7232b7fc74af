package io.rangelog.client.produce;

/**
 * The time that counts toward a client's send timeouts. It stands still while a broker delays the
 * client for its token's quota, so that a quota fails no send (journal/quotas.md).
 */
final class SendTimeoutClock {
  /** Covers the time from the end of one pause to the notice of the next. */
  private static final long PAUSE_MARGIN_NANOS = 1_000_000_000;

  private long lastTickNanos;
  private long stopEndNanos;
  private volatile boolean stopped;
  private volatile long excludedNanos;

  long getNanos(long nowNanos) {
    return (stopped ? lastTickNanos : nowNanos) - excludedNanos;
  }

  /** Returns the total time for which the clock was stopped, as of the last tick. Thread-safe. */
  long getExcludedNanos() {
    return excludedNanos;
  }

  /** Thread-safe. */
  boolean isStopped() {
    return stopped;
  }

  void addQuotaPause(long pauseNanos, long nowNanos) {
    long endNanos = nowNanos + pauseNanos + PAUSE_MARGIN_NANOS;
    onTick(nowNanos);
    if (!stopped || endNanos - stopEndNanos > 0) {
      stopEndNanos = endNanos;
    }
    stopped = true;
  }

  void onTick(long nowNanos) {
    excludedNanos = nowNanos - getNanos(nowNanos);
    stopped &= stopEndNanos - nowNanos > 0;
    lastTickNanos = nowNanos;
  }
}
