package io.rangelog.runtime;

/**
 * Measures the silence of one peer in ticks, so that a pause of this process does not count. The
 * timeout grows while the peer's frames have long gaps, because giving up on an overloaded peer
 * adds load (journal/overload.md). A peer that was timely keeps the minimum timeout.
 */
public final class SilenceDetector {
  private static final long GAP_MEMORY_NANOS = 10_000_000_000L;

  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private long timeoutNanos;
  private long silentNanos;
  private long nanosSinceLongGap;

  public SilenceDetector(long minTimeoutNanos, long maxTimeoutNanos) {
    this.minTimeoutNanos = minTimeoutNanos;
    this.maxTimeoutNanos = maxTimeoutNanos;
    this.timeoutNanos = minTimeoutNanos;
  }

  public void onFrame() {
    // A gap above the maximum timeout was an outage, and says nothing about load.
    if (2 * silentNanos > minTimeoutNanos && silentNanos <= maxTimeoutNanos) {
      timeoutNanos = Math.max(timeoutNanos, Math.min(2 * silentNanos, maxTimeoutNanos));
      nanosSinceLongGap = 0;
    }
    silentNanos = 0;
  }

  public void onTick(long tickNanos) {
    silentNanos += tickNanos;
    nanosSinceLongGap += tickNanos;
    if (nanosSinceLongGap > GAP_MEMORY_NANOS) {
      timeoutNanos = minTimeoutNanos;
    }
  }

  public long getSilentNanos() {
    return silentNanos;
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }
}
