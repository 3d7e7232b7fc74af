package io.rangelog.runtime;

/**
 * Derives the flush intervals of one broker from its measured queueing delay: how late its timers
 * run, and how far round trips to its peers exceed their minimum. A slow disk or a distant peer
 * therefore delays nothing, while a machine that falls behind sends fewer and larger packets.
 *
 * <p>An interval is that delay times the square root of the flush's socket writes. For a given
 * total rate of writes, this minimizes the sum of the intervals (journal/flush-policy.md).
 */
public final class FlushPolicy {
  private static final long MAX_QUEUEING_NANOS = 15_000_000;

  /** The length of a busy loop's pass. Pacing for this delay would add latency and save nothing. */
  private static final long TOLERATED_QUEUEING_NANOS = 500_000;

  /** A sample counts at most this much above the estimate, which limits the effect of a pause. */
  private static final long MAX_SAMPLE_EXCESS_NANOS = 6_000_000;

  /** After this time without a sample, the earlier ones no longer describe the load. */
  private static final long SAMPLE_EXPIRY_NANOS = 1_000_000_000;

  private static final int SMOOTHING_DIVISOR = 256;

  private long lastSampleNanos;
  private volatile long queueingNanos;

  /** Only one thread may call this. */
  public void addQueueingDelay(long delayNanos, long nowNanos) {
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
    return (long) (Math.sqrt(writeCount) * (double) Math.min(excessNanos, MAX_QUEUEING_NANOS));
  }
}
