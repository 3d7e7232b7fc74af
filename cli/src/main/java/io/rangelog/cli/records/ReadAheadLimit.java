package io.rangelog.cli.records;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the unacknowledged bytes of {@code produce} to what was acknowledged in the last eighth to
 * quarter of the send timeout. A long outage thus fails few lines of a slow link. Thread-safe.
 */
final class ReadAheadLimit {
  /** How a send has ended. A refused send may never have used the network. */
  enum Outcome {
    ACKNOWLEDGED,
    TIMED_OUT,
    REFUSED
  }

  private static final int PERIODS_PER_TIMEOUT = 8;

  private final long minBytes;
  private final long maxBytes;
  private final long periodNanos;
  private final LongSupplier clock;
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;
  // Since the last acknowledgement.
  private long timedOutBytes;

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

  /**
   * The limit doubles with each timeout of an outage, so that a large input fails in few timeouts.
   * The backlog at the end of the outage is thus about as large as what has already failed.
   */
  synchronized long getLimitBytes() {
    advancePeriod();
    return Math.clamp(previousPeriodBytes + periodBytes + timedOutBytes, minBytes, maxBytes);
  }

  synchronized void recordOutcome(long sizeBytes, Outcome outcome) {
    advancePeriod();
    if (outcome == Outcome.ACKNOWLEDGED) {
      periodBytes += sizeBytes;
      timedOutBytes = 0;
    } else if (outcome == Outcome.TIMED_OUT) {
      timedOutBytes += sizeBytes;
    }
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
