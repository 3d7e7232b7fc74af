package io.rangelog.client.common;

/**
 * Estimates how long a client's network makes a handshake take. Control connections supply samples
 * even if all other handshakes time out, because they stay open for a late response. Thread-safe.
 */
final class HandshakeTimes {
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
  }

  /** Returns 0 before the first handshake. */
  synchronized long getEstimateNanos() {
    return Math.min(latestNanos, otherAddressNanos);
  }
}
