package io.rangelog.client.common;

import io.rangelog.protocol.proto.Failure;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out a client's connections to an address that keeps refusing them, whichever of its
 * producers, consumers and calls they serve. The interval is a tenth of the outage beyond the time
 * of a failover, up to a maximum. Thread-safe.
 */
final class ConnectBackoff {
  private static final long FAILOVER_NANOS = 2_000_000_000;
  private static final int OUTAGE_DIVISOR = 10;
  private static final long MAX_INTERVAL_NANOS = 1_250_000_000;

  /** Without a refusal for this long, the next one starts a new outage. */
  private static final long EXPIRY_NANOS = 10_000_000_000L;

  private static final class Outage {
    long startNanos;
    long lastAttemptNanos;
    Failure lastFailure;

    Outage(Failure failure, long nowNanos) {
      startNanos = nowNanos;
      lastAttemptNanos = nowNanos;
      lastFailure = failure;
    }
  }

  private final Map<String, Outage> outagesByAddress = new HashMap<>();

  /** Counts an attempt and returns null, or returns the last refusal if it is too soon for one. */
  synchronized @Nullable Failure tryStartAttempt(String address, long nowNanos) {
    Outage outage = outagesByAddress.get(address);
    if (outage == null) {
      return null;
    }
    long intervalNanos =
        (outage.lastAttemptNanos - outage.startNanos - FAILOVER_NANOS) / OUTAGE_DIVISOR;
    long waitNanos = nowNanos - outage.lastAttemptNanos;
    if (waitNanos < Math.min(intervalNanos, MAX_INTERVAL_NANOS)) {
      return outage.lastFailure;
    }
    outage.startNanos = waitNanos > EXPIRY_NANOS ? nowNanos : outage.startNanos;
    outage.lastAttemptNanos = nowNanos;
    return null;
  }

  synchronized void addRefusal(String address, Failure failure, long nowNanos) {
    Outage outage = outagesByAddress.get(address);
    if (outage == null) {
      outagesByAddress.values().removeIf(old -> nowNanos - old.lastAttemptNanos > EXPIRY_NANOS);
      outagesByAddress.put(address, new Outage(failure, nowNanos));
    } else {
      outage.lastFailure = failure;
    }
  }

  /** Brokers usually return together, so the return of one ends the backoff of all. */
  synchronized void onOpen(String address, long nowNanos) {
    if (outagesByAddress.remove(address) != null) {
      outagesByAddress.values().forEach(outage -> outage.startNanos = nowNanos);
    }
  }
}
