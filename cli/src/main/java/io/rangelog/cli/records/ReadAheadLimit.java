package io.rangelog.cli.records;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the unacknowledged bytes of {@code produce} to what was acknowledged in the last eighth to
 * quarter of the send timeout. A line thus does not time out behind earlier ones. Thread-safe.
 */
final class ReadAheadLimit {
  private static final int PERIODS_PER_TIMEOUT = 8;

  private final long minBytes;
  private final long maxBytes;
  private final long periodNanos;
  private final LongSupplier clock;
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;
  private boolean isOutage;

  ReadAheadLimit(long minBytes, long maxBytes, Duration timeout, LongSupplier clock) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    this.periodNanos = timeout.toNanos() / PERIODS_PER_TIMEOUT;
    this.clock = clock;
    this.periodStartNanos = clock.getAsLong();
  }

  long getMaxBytes() {
    return maxBytes;
  }

  /** After a timeout, a small limit would only make the input take more timeouts to fail. */
  synchronized long getLimitBytes() {
    advancePeriod();
    return isOutage ? maxBytes : Math.clamp(previousPeriodBytes + periodBytes, minBytes, maxBytes);
  }

  synchronized void recordOutcome(long sizeBytes, boolean isTimeout) {
    advancePeriod();
    isOutage = isTimeout;
    periodBytes += isTimeout ? 0 : sizeBytes;
  }

  private void advancePeriod() {
    long elapsedNanos = clock.getAsLong() - periodStartNanos;
    if (elapsedNanos >= periodNanos) {
      previousPeriodBytes = elapsedNanos < 2 * periodNanos ? periodBytes : 0;
      periodBytes = 0;
      periodStartNanos += elapsedNanos;
    }
  }
}
