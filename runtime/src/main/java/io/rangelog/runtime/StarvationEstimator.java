package io.rangelog.runtime;

import java.util.Arrays;

/**
 * Derives {@link EventLoop#getTimeoutExtensionNanos} from the delays of one loop's timers. A sample
 * is the longest delay of a period. A pause of any length yields at most two late samples, so only
 * repeated delays extend a timeout. See journal/bugs/election-storm.md.
 */
public final class StarvationEstimator {
  private static final long SAMPLE_PERIOD_NANOS = 250_000_000;
  private static final int SAMPLE_COUNT = 32;
  private static final int MIN_LATE_SAMPLE_COUNT = 5;

  /** The minimum timeouts allow for this delay. */
  private static final long TOLERATED_DELAY_NANOS = 40_000_000;

  /** A response waits for a core several times, and a peer may wait longer than this loop. */
  private static final int DELAY_FACTOR = 10;

  private static final long MAX_EXTENSION_NANOS = 3_000_000_000L;

  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long periodStartNanos;
  private long periodMaxDelayNanos;
  private volatile long extensionNanos;

  public StarvationEstimator(long nowNanos) {
    this.periodStartNanos = nowNanos;
  }

  /** Must be called on the loop, for each timer that runs. */
  public void addTimerDelay(long delayNanos, long nowNanos) {
    periodMaxDelayNanos = Math.max(periodMaxDelayNanos, delayNanos);
    if (nowNanos - periodStartNanos < SAMPLE_PERIOD_NANOS) {
      return;
    }
    samplesNanos[sampleIndex] = periodMaxDelayNanos;
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    periodStartNanos = nowNanos;
    periodMaxDelayNanos = 0;
    long[] sortedNanos = samplesNanos.clone();
    Arrays.sort(sortedNanos);
    long excessNanos = sortedNanos[SAMPLE_COUNT - MIN_LATE_SAMPLE_COUNT] - TOLERATED_DELAY_NANOS;
    extensionNanos = Math.min(DELAY_FACTOR * Math.max(0, excessNanos), MAX_EXTENSION_NANOS);
  }

  /** Any thread may call this. */
  public long getExtensionNanos() {
    return extensionNanos;
  }
}
