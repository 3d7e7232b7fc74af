package io.rangelog.runtime.netty;

/**
 * Interrupt moderation for one loop. While many connections receive frames, the loop polls them at
 * an interval instead of waiting on them, so that one wake-up serves many frames. A wake-up costs
 * about as much as the socket write that causes it (journal/flush-policy.md).
 */
final class ReadModerator {
  static final long WINDOW_NANOS = 2_000_000;
  static final long MIN_PASS_INTERVAL_NANOS = 250_000;

  /** Distinct connections per window. A few busy connections already batch in their sockets. */
  static final int MIN_CONNECTION_COUNT = 16;

  private long windowNumber = 1;
  private long windowStartNanos;
  private int connectionCount;
  private int previousConnectionCount;
  private boolean hasRead;
  private long passStartNanos;

  ReadModerator(long nowNanos) {
    windowStartNanos = nowNanos;
    passStartNanos = nowNanos;
  }

  /**
   * Counts a read of one connection.
   *
   * @param previousWindowNumber the result of the connection's previous call, or 0
   */
  long countRead(long previousWindowNumber) {
    hasRead = true;
    if (previousWindowNumber != windowNumber) {
      connectionCount++;
    }
    return windowNumber;
  }

  /** Ends a pass, and returns how long the loop must sleep before the next one. */
  long finishPass(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      boolean wasIdle = nowNanos - windowStartNanos >= 2 * WINDOW_NANOS;
      previousConnectionCount = wasIdle ? 0 : connectionCount;
      connectionCount = 0;
      windowStartNanos = nowNanos;
      windowNumber++;
    }
    boolean moderates =
        hasRead && Math.max(connectionCount, previousConnectionCount) >= MIN_CONNECTION_COUNT;
    long delayNanos =
        moderates ? Math.max(0, passStartNanos + MIN_PASS_INTERVAL_NANOS - nowNanos) : 0;
    hasRead = false;
    passStartNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
