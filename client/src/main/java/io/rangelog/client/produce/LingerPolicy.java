package io.rangelog.client.produce;

import io.rangelog.protocol.Linger;
import java.util.function.LongSupplier;

/**
 * Decides whether a client follows the {@link Linger} that its brokers recommend. It does so only
 * while that does not lower the application's send rate, which it would if the application waited
 * for acknowledgements. See journal/commit-cycle.md.
 */
final class LingerPolicy {
  /** The time over which the rate without lingering is measured. */
  private static final long REFERENCE_NANOS = 100_000_000;

  /** A lower rate cannot be measured to a few percent in that time. */
  private static final double MIN_RECORDS_PER_NANO = 10_000 / 1e9;

  private static final double MIN_RATE_RATIO = 0.95;

  /** How far the application may fall behind that ratio, as in a pause of its threads. */
  private static final long MAX_LAG_NANOS = 10_000_000;

  /**
   * After a trial, the rate without lingering is measured again. One measurement may be too low, so
   * only repeated successes lead to long trials.
   */
  private static final long MIN_TRIAL_NANOS = 320_000_000;

  private static final long MAX_TRIAL_NANOS = 32 * MIN_TRIAL_NANOS;

  /** Keeps the time that a closed loop loses in trials near 1%. */
  private static final long MAX_BACKOFF_NANOS = 1_000_000_000;

  private final LongSupplier wallClock;
  private boolean lingering;
  private long recommendedNanos;
  private long recommendationTimeNanos;
  private long periodStartNanos;
  private long periodRecordCount;
  private long lastDispatchNanos;
  private long trialNanos = MIN_TRIAL_NANOS;
  private long trialEndNanos;
  private long backoffNanos;
  private long nextTrialNanos;
  private double referenceRecordsPerNano;

  LingerPolicy(long nowNanos, LongSupplier wallClock) {
    this.wallClock = wallClock;
    periodStartNanos = nowNanos;
    nextTrialNanos = nowNanos;
  }

  /** Returns the current interval, or 0. */
  long getLingerNanos() {
    return lingering ? recommendedNanos : 0;
  }

  /** Keeps the longest interval that any broker has recently recommended. */
  void onRecommendation(long intervalNanos, long nowNanos) {
    if (intervalNanos >= recommendedNanos || nowNanos - recommendationTimeNanos > REFERENCE_NANOS) {
      recommendedNanos = intervalNanos;
      recommendationTimeNanos = nowNanos;
    }
  }

  /** Counts the records that the application has sent since the previous call. */
  void onDispatch(int recordCount, long nowNanos) {
    boolean wasIdle = nowNanos - lastDispatchNanos > REFERENCE_NANOS;
    lastDispatchNanos = nowNanos;
    periodRecordCount += recordCount;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (lingering) {
      double minCount = referenceRecordsPerNano * (MIN_RATE_RATIO * elapsedNanos - MAX_LAG_NANOS);
      if (periodRecordCount < minCount || wasIdle) {
        trialNanos = Math.max(trialNanos / 4, MIN_TRIAL_NANOS);
        backoffNanos = Math.min(2 * backoffNanos + REFERENCE_NANOS, MAX_BACKOFF_NANOS);
        nextTrialNanos = nowNanos + backoffNanos;
        startPeriod(/* lingers= */ false, nowNanos);
      } else if (nowNanos - trialEndNanos >= 0) {
        trialNanos = Math.min(2 * trialNanos, MAX_TRIAL_NANOS);
        backoffNanos /= 4;
        startPeriod(/* lingers= */ false, nowNanos);
      }
    } else if (elapsedNanos >= REFERENCE_NANOS) {
      referenceRecordsPerNano = (double) periodRecordCount / elapsedNanos;
      startPeriod(
          /* lingers= */ recommendedNanos > 0
              && referenceRecordsPerNano >= MIN_RECORDS_PER_NANO
              && nowNanos - nextTrialNanos >= 0,
          nowNanos);
    }
  }

  private void startPeriod(boolean lingers, long nowNanos) {
    lingering = lingers;
    periodStartNanos = nowNanos;
    periodRecordCount = 0;
    // One client that does not linger cancels the saving of all, so their trials end together.
    long minNanos = trialNanos / 2;
    trialEndNanos =
        nowNanos
            + minNanos
            + Linger.computeDelayNanos(wallClock.getAsLong() + minNanos, trialNanos);
  }
}
