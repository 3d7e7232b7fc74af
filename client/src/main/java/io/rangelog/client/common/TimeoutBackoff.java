package io.rangelog.client.common;

/**
 * Doubles a timeout while successive connections open, and then fail before they complete a
 * transfer. The network then has longer gaps than the timeout, and each new connection would repeat
 * the same bytes. One failure changes nothing, so a failover takes only the configured timeout.
 */
public final class TimeoutBackoff {
  private static final int MAX_DOUBLING_COUNT = 5;

  private int failureCount;
  private long lastFailureNanos;

  /**
   * Counts connections that were open at the same time as one, since one fault may end them all.
   */
  public void addFailure(long connectionStartNanos, long nowNanos) {
    if (failureCount == 0 || connectionStartNanos - lastFailureNanos >= 0) {
      failureCount = Math.min(failureCount + 1, MAX_DOUBLING_COUNT + 1);
      lastFailureNanos = nowNanos;
    }
  }

  public void reset() {
    failureCount = 0;
  }

  public boolean isActive() {
    return failureCount > 1;
  }

  /** Returns the time to add to {@code timeoutNanos}. */
  public long computeExtensionNanos(long timeoutNanos) {
    return isActive() ? (timeoutNanos << (failureCount - 1)) - timeoutNanos : 0;
  }
}
