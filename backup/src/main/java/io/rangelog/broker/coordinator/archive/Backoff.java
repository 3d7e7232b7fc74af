package io.rangelog.broker.coordinator.archive;

import java.util.concurrent.TimeUnit;

/**
 * The consecutive failures of one job, which delay its next attempt.
 *
 * @param brokerId that ran the latest attempt
 * @param retryNanos the elapsed time of the next attempt
 */
record Backoff(int failureCount, int brokerId, String error, long retryNanos) {
  static final Backoff NONE = new Backoff(0, -1, "", Long.MIN_VALUE);

  private static final int MAX_DELAY_EXPONENT = 4;

  Backoff withRetryNanos(long newRetryNanos) {
    return new Backoff(failureCount, brokerId, error, newRetryNanos);
  }

  /** The first failure delays nothing, and later ones from 2 s to 16 s. */
  Backoff addFailure(int failedBrokerId, String newError, long nowNanos) {
    long delaySeconds = failureCount == 0 ? 0 : 1L << Math.min(failureCount, MAX_DELAY_EXPONENT);
    return new Backoff(
        failureCount + 1,
        failedBrokerId,
        newError,
        nowNanos + TimeUnit.SECONDS.toNanos(delaySeconds));
  }

  /** Returns whether the failure is worth a row in the health. */
  boolean isRepeated() {
    return failureCount > 1;
  }
}
