package io.rangelog.gateway.api;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of consumers. One that waits for its caller is idle: the caller's next request
 * continues with its prefetched records, unless a new consumer has replaced it. A caller that stops
 * reading therefore holds nothing that another one needs. Thread-safe.
 */
final class HttpConsumerPool {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  static final ConsumerOptions OPTIONS = ConsumerOptions.createDefault().withPrefetchBytes(1 << 20);

  /** A consumer in use. It must be passed to {@link #releaseLease} or {@link #closeLease}. */
  record Lease(Session session, Consumer consumer, long generation) {}

  private record IdleLease(Object key, Lease lease, long releaseNanos) {}

  private final int maxConsumerCount;
  private final long maxPrefetchedBytes;
  private final LongSupplier clock;

  /** Oldest first. Callers at the same cursor have equal keys. */
  private final List<IdleLease> idleLeases = new ArrayList<>();

  /** Oldest first. */
  private final Set<Lease> activeLeases = new LinkedHashSet<>();

  /** Their consumers are closed, and their requests have not returned them yet. */
  private final Set<Lease> evictedLeases = new HashSet<>();

  private final Map<Session, Integer> countsBySession = new HashMap<>();
  private final SharedHeapBudget.Account heapAccount = SharedHeapBudget.PROCESS.createAccount(1);
  private int consumerCount;

  /** Only a lease that was opened in the current generation is reused. */
  private volatile long generation;

  HttpConsumerPool(ApiLimits limits, LongSupplier clock) {
    this.maxConsumerCount = limits.maxConsumerCount();
    this.maxPrefetchedBytes = limits.maxPrefetchedBytes();
    this.clock = clock;
  }

  Lease openLease(Session session, String topic, StartPosition start, ConsumerOptions options) {
    reserveConsumer(session);
    long openGeneration = generation;
    try {
      return addActiveLease(
          new Lease(
              session, session.getClient().createConsumer(topic, start, options), openGeneration));
    } catch (RuntimeException e) {
      releaseConsumer(session);
      throw e;
    }
  }

  /** Returns a lease of {@code session} that was released under {@code key}, if one is left. */
  synchronized @Nullable Lease takeIdleLease(Session session, Object key) {
    for (int i = idleLeases.size() - 1; i >= 0; i--) {
      IdleLease idle = idleLeases.get(i);
      if (idle.lease().session().equals(session) && idle.key().equals(key)) {
        return addActiveLease(idleLeases.remove(i).lease());
      }
    }
    return null;
  }

  synchronized void releaseLease(Lease lease, Object key) {
    if (lease.generation() == generation && !evictedLeases.contains(lease)) {
      activeLeases.remove(lease);
      idleLeases.add(new IdleLease(key, lease, clock.getAsLong()));
    } else {
      closeLease(lease);
    }
  }

  /** Closes the idle consumers now, and those in use when they are released. */
  synchronized void invalidateLeases() {
    generation++;
    idleLeases.forEach(idle -> closeLease(idle.lease()));
    idleLeases.clear();
  }

  void closeLease(Lease lease) {
    synchronized (this) {
      activeLeases.remove(lease);
      evictedLeases.remove(lease);
    }
    lease.consumer().close();
    releaseConsumer(lease.session());
  }

  /**
   * Closes the idle consumers that have timed out, and the oldest ones above the memory limit. The
   * count alone bounds little: each broker may exceed a consumer's prefetch limit by one frame.
   */
  synchronized void closeIdleLeases() {
    // Running polls may use the memory of the idle consumers, and as much again.
    long maxBytes = heapAccount.computeLimitBytes(2 * maxPrefetchedBytes) / 2;
    long activeBytes = evictActiveLeases(2 * maxBytes);
    long keptBytes = Math.max(0, activeBytes - maxBytes);
    for (int i = idleLeases.size() - 1; i >= 0; i--) {
      IdleLease idle = idleLeases.get(i);
      long sizeBytes = idle.lease().consumer().getPrefetchedBytes();
      if (keptBytes + sizeBytes > maxBytes
          || clock.getAsLong() - idle.releaseNanos() >= IDLE_TIMEOUT.toNanos()) {
        closeLease(idleLeases.remove(i).lease());
      } else {
        keptBytes += sizeBytes;
      }
    }
    heapAccount.setUsedBytes(Math.min(activeBytes, maxBytes) + keptBytes);
  }

  synchronized boolean hasConsumers() {
    return consumerCount > 0;
  }

  /** Takes room for a consumer, and keeps the session open, until {@link #releaseConsumer}. */
  synchronized void reserveConsumer(Session session) {
    closeIdleLeases();
    int maxCountPerToken = Math.ceilDiv(3 * maxConsumerCount, 4);
    if (session.hasToken() && countsBySession.getOrDefault(session, 0) >= maxCountPerToken) {
      closeOldestIdleLease(session::equals, maxCountPerToken + " consumers of one token");
    } else if (consumerCount == maxConsumerCount) {
      closeOldestIdleLease(_ -> true, maxConsumerCount + " consumers");
    }
    consumerCount++;
    countsBySession.merge(session, 1, Integer::sum);
    session.retain();
  }

  synchronized void releaseConsumer(Session session) {
    consumerCount--;
    countsBySession.computeIfPresent(session, (_, count) -> count == 1 ? null : count - 1);
    session.release();
  }

  private synchronized Lease addActiveLease(Lease lease) {
    activeLeases.add(lease);
    return lease;
  }

  /** Fails the newest polls above {@code maxBytes}, and returns the bytes of the others. */
  private long evictActiveLeases(long maxBytes) {
    long keptBytes = 0;
    for (Lease lease : List.copyOf(activeLeases)) {
      long sizeBytes = lease.consumer().getPrefetchedBytes();
      if (keptBytes > 0 && keptBytes + sizeBytes > maxBytes) {
        activeLeases.remove(lease);
        evictedLeases.add(lease);
        lease.consumer().close();
      } else {
        keptBytes += sizeBytes;
      }
    }
    return keptBytes;
  }

  private void closeOldestIdleLease(Predicate<Session> filter, String limitDescription) {
    for (int i = 0; i < idleLeases.size(); i++) {
      if (filter.test(idleLeases.get(i).lease().session())) {
        closeLease(idleLeases.remove(i).lease());
        return;
      }
    }
    throw HttpException.createOverloaded(
        "the limit of " + limitDescription + " on this broker is reached");
  }
}
