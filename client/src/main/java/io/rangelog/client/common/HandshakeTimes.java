package io.rangelog.client.common;

import java.util.Arrays;

/**
 * Estimates how long a client's network makes a handshake take. Control connections supply samples
 * even if all other handshakes time out, because they stay open for a late response. Thread-safe.
 */
final class HandshakeTimes {
  private static final int RECENT_SAMPLE_COUNT = 16;

  private final long[] recentNanos = new long[RECENT_SAMPLE_COUNT];
  private int nextSampleIndex;
  private String latestAddress = "";
  private long latestNanos;

  /** The latest sample of another address, so that one paused broker raises no timeout. */
  private long otherAddressNanos = Long.MAX_VALUE;

  synchronized void addSample(String address, long durationNanos) {
    if (!latestAddress.isEmpty() && !latestAddress.equals(address)) {
      otherAddressNanos = latestNanos;
    }
    latestAddress = address;
    latestNanos = durationNanos;
    recentNanos[nextSampleIndex] = durationNanos;
    nextSampleIndex = (nextSampleIndex + 1) % RECENT_SAMPLE_COUNT;
  }

  /**
   * Returns the lowest of the last {@link #RECENT_SAMPLE_COUNT} samples, or 0 if there are fewer.
   */
  synchronized long getRecentMinNanos() {
    return Arrays.stream(recentNanos).min().orElseThrow();
  }

  /** Returns 0 before the first handshake. */
  synchronized long getEstimateNanos() {
    return Math.min(latestNanos, otherAddressNanos);
  }
}
