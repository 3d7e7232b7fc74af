package io.rangelog.runtime;

/**
 * Derives the flush intervals of one broker from its measured queueing delay: how late its timers
 * run, and how far round trips to its peers exceed their minimum. A slow disk or a distant peer
 * therefore delays nothing, while a machine that falls behind sends fewer and larger packets.
 *
 * <p>An interval is a unit times the square root of the flush's socket writes. For a given total
 * rate of writes, this minimizes the sum of the intervals (journal/flush-policy.md).
 */
public final class FlushPolicy {
  private static final long MAX_UNIT_NANOS = 15_000_000;

  /**
   * The unit is the geometric mean of the delay and this time. Much of a slow machine's delay is
   * not caused by packets, so intervals in proportion to it would only lengthen the tail latency.
   */
  private static final double REFERENCE_QUEUEING_NANOS = 4_000_000;

  /** Keeps the intervals of a nearly idle machine short. */
  private static final int MAX_UNIT_TO_DELAY_RATIO = 2;

  /** The length of a busy loop's pass. Pacing for this delay would add latency and save nothing. */
  private static final long TOLERATED_QUEUEING_NANOS = 750_000;

  /** A sample counts at most this much above the estimate, which limits the effect of a pause. */
  private static final long MAX_SAMPLE_EXCESS_NANOS = 6_000_000;

  /** After this time without a sample, the earlier ones no longer describe the load. */
  private static final long SAMPLE_EXPIRY_NANOS = 1_000_000_000;

  private static final int SMOOTHING_DIVISOR = 256;

  private long lastSampleNanos;
  private volatile long queueingNanos;

  /** Any thread may call this. */
  public synchronized void addQueueingDelay(long delayNanos, long nowNanos) {
    long previousNanos = nowNanos - lastSampleNanos > SAMPLE_EXPIRY_NANOS ? 0 : queueingNanos;
    long sampleNanos = Math.max(0, Math.min(delayNanos, previousNanos + MAX_SAMPLE_EXCESS_NANOS));
    queueingNanos = previousNanos + Math.floorDiv(sampleNanos - previousNanos, SMOOTHING_DIVISOR);
    lastSampleNanos = nowNanos;
  }

  /**
   * Returns the interval between flushes of {@code writeCount} writes. Any thread may call this.
   */
  public long getIntervalNanos(double writeCount) {
    long excessNanos = Math.max(0, queueingNanos - TOLERATED_QUEUEING_NANOS);
    long limitNanos = Math.min(MAX_UNIT_TO_DELAY_RATIO * excessNanos, MAX_UNIT_NANOS);
    double unitNanos =
        Math.min(Math.sqrt(excessNanos * REFERENCE_QUEUEING_NANOS), (double) limitNanos);
    return (long) (Math.sqrt(writeCount) * unitNanos);
  }
}
