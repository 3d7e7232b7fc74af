package io.rangelog.gateway.api;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of consumers. One that waits for its caller is idle: the caller's next request
 * continues with its prefetched records, unless a new consumer has replaced it. A caller that stops
 * reading therefore holds nothing that another one needs. Thread-safe.
 */
final class ConsumerPool {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  static final ConsumerOptions OPTIONS = ConsumerOptions.createDefault().withPrefetchBytes(1 << 20);

  /** A consumer in use. It must be passed to {@link #releaseLease} or {@link #closeLease}. */
  record Lease(Session session, Consumer consumer) {}

  private record IdleLease(Object key, Lease lease, long releaseNanos) {}

  private final int maxConsumerCount;
  private final LongSupplier clock;

  /** Oldest first. Callers at the same cursor have equal keys. */
  private final List<IdleLease> idleLeases = new ArrayList<>();

  private int consumerCount;

  ConsumerPool(int maxConsumerCount, LongSupplier clock) {
    this.maxConsumerCount = maxConsumerCount;
    this.clock = clock;
  }

  Lease openLease(Session session, String topic, StartPosition start, ConsumerOptions options) {
    reserveConsumer();
    try {
      Lease lease = new Lease(session, session.getClient().createConsumer(topic, start, options));
      session.retain();
      return lease;
    } catch (RuntimeException e) {
      releaseConsumer();
      throw e;
    }
  }

  /** Returns a lease of {@code session} that was released under {@code key}, if one is left. */
  synchronized @Nullable Lease takeIdleLease(Session session, Object key) {
    for (int i = idleLeases.size() - 1; i >= 0; i--) {
      IdleLease idle = idleLeases.get(i);
      if (idle.lease().session().equals(session) && idle.key().equals(key)) {
        return idleLeases.remove(i).lease();
      }
    }
    return null;
  }

  synchronized void releaseLease(Lease lease, Object key) {
    idleLeases.add(new IdleLease(key, lease, clock.getAsLong()));
  }

  void closeLease(Lease lease) {
    lease.consumer().close();
    lease.session().release();
    releaseConsumer();
  }

  synchronized void closeIdleLeases() {
    while (!idleLeases.isEmpty()
        && clock.getAsLong() - idleLeases.getFirst().releaseNanos() >= IDLE_TIMEOUT.toNanos()) {
      closeLease(idleLeases.removeFirst().lease());
    }
  }

  /** Takes room for a consumer, until {@link #releaseConsumer}. */
  synchronized void reserveConsumer() {
    if (consumerCount == maxConsumerCount) {
      if (idleLeases.isEmpty()) {
        throw HttpException.createOverloaded(
            "the limit of " + maxConsumerCount + " consumers on this broker is reached");
      }
      closeLease(idleLeases.removeFirst().lease());
    }
    consumerCount++;
  }

  synchronized void releaseConsumer() {
    consumerCount--;
  }
}
