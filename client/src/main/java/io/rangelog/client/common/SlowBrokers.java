package io.rangelog.client.common;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The brokers whose control responses have recently been late. Such a broker is alive, and a retry
 * on a new connection would only add to its queue, so its timeouts get a grace period. See
 * journal/group-rebalancing.md. Used on the loop.
 */
public final class SlowBrokers {
  /** Half of the shortest timeout. */
  private static final long MIN_LATENCY_NANOS = 100_000_000;

  private static final int LATENCY_FACTOR = 3;
  private static final long MAX_GRACE_NANOS = 3_000_000_000L;

  private final LongSupplier clock;
  private final Map<String, Long> graceEndNanosByAddress = new HashMap<>();

  SlowBrokers(LongSupplier clock) {
    this.clock = clock;
  }

  /** Records the response to a request or handshake that began at {@code startNanos}. */
  public void addResponse(String address, long startNanos) {
    long nowNanos = clock.getAsLong();
    long latencyNanos = nowNanos - startNanos;
    if (latencyNanos >= MIN_LATENCY_NANOS) {
      graceEndNanosByAddress.values().removeIf(endNanos -> endNanos - nowNanos <= 0);
      graceEndNanosByAddress.merge(
          address,
          nowNanos + Math.min(LATENCY_FACTOR * latencyNanos, MAX_GRACE_NANOS),
          (oldNanos, newNanos) -> newNanos - oldNanos > 0 ? newNanos : oldNanos);
    }
  }

  /** Returns how much longer to wait for a response that was due at {@code deadlineNanos}. */
  public long computeGraceNanos(String address, long deadlineNanos) {
    long nowNanos = clock.getAsLong();
    long graceNanos = graceEndNanosByAddress.getOrDefault(address, nowNanos) - nowNanos;
    return Math.max(0, Math.min(graceNanos, deadlineNanos + MAX_GRACE_NANOS - nowNanos));
  }
}
