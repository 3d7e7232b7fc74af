package io.rangelog.runtime;

/**
 * Derives the interval between two socket writes from measured queueing: the smoothed round trip
 * minus the shortest recent one. A slow disk or a distant peer therefore delays nothing, while
 * machines that fall behind get fewer and larger packets (journal/flush-policy.md).
 */
public final class FlushPolicy {
  private static final long MAX_INTERVAL_NANOS = 8_000_000;

  /** Group commits and the shortest batching cause this much queueing on idle machines. */
  private static final long TOLERATED_QUEUEING_NANOS = 2_000_000;

  private static final long BASE_PERIOD_NANOS = 5_000_000_000L;
  private static final int SMOOTHING_DIVISOR = 32;

  private long periodStartNanos;
  private long periodMinNanos = Long.MAX_VALUE;
  private long previousMinNanos = Long.MAX_VALUE;
  private long queueingNanos;
  private volatile long intervalNanos;

  /** Only one thread may call this. */
  public void addRoundTrip(long roundTripNanos, long nowNanos) {
    if (periodMinNanos == Long.MAX_VALUE || nowNanos - periodStartNanos > BASE_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousMinNanos = periodMinNanos;
      periodMinNanos = roundTripNanos;
    }
    periodMinNanos = Math.min(periodMinNanos, roundTripNanos);
    // The limit keeps a single stall from pacing the writes after it.
    long sampleNanos =
        Math.min(
            roundTripNanos - Math.min(periodMinNanos, previousMinNanos), 4 * MAX_INTERVAL_NANOS);
    queueingNanos += (sampleNanos - queueingNanos) / SMOOTHING_DIVISOR;
    intervalNanos =
        Math.max(0, Math.min(MAX_INTERVAL_NANOS, queueingNanos - TOLERATED_QUEUEING_NANOS));
  }

  /** Returns 0 without queueing. Any thread may call this. */
  public long getIntervalNanos() {
    return intervalNanos;
  }
}
