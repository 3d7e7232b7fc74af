package io.rangelog.broker.coordinator.placement;

import java.util.HashMap;
import java.util.Map;

/**
 * Delays the return of streams to a running broker that they had to leave. A slow disk or a broken
 * link shows only while the broker has streams, so each repeated failure doubles the delay.
 */
final class ReturnBackoff {
  private static final int MAX_DELAY_FACTOR = 32;

  private record Eviction(long timeNanos, long delayNanos) {}

  private final long minDelayNanos;
  private final Map<Integer, Eviction> evictionsByBrokerId = new HashMap<>();

  ReturnBackoff(long minDelayNanos) {
    this.minDelayNanos = minDelayNanos;
  }

  void recordEviction(int brokerId, long nowNanos) {
    long maxDelayNanos = MAX_DELAY_FACTOR * minDelayNanos;
    Eviction last = evictionsByBrokerId.get(brokerId);
    long delayNanos = minDelayNanos;
    if (last != null && nowNanos - last.timeNanos < 2 * maxDelayNanos) {
      delayNanos =
          Math.min(maxDelayNanos, last.delayNanos * (mayReturn(brokerId, nowNanos) ? 2 : 1));
    }
    evictionsByBrokerId.put(brokerId, new Eviction(nowNanos, delayNanos));
  }

  /** Returns how many brokers other than {@code brokerId} have lately lost their streams. */
  long countEvictedPeers(int brokerId, long nowNanos) {
    return evictionsByBrokerId.entrySet().stream()
        .filter(entry -> entry.getKey() != brokerId)
        .filter(entry -> nowNanos - entry.getValue().timeNanos < MAX_DELAY_FACTOR * minDelayNanos)
        .count();
  }

  boolean mayReturn(int brokerId, long nowNanos) {
    Eviction last = evictionsByBrokerId.get(brokerId);
    return last == null || nowNanos - last.timeNanos >= last.delayNanos;
  }
}
