package io.rangelog.gateway.api;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.StateBudget.Reservation;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of consumers. One that waits for its caller is idle: the caller's next request
 * continues with its prefetched records, unless a new consumer has replaced it. A caller that stops
 * reading therefore holds nothing that another one needs. Thread-safe.
 */
final class HttpConsumerPool {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A small heap cannot hold what consumers would prefetch before the next {@link PrefetchBudget}
   * check.
   */
  private static final int SMALL_HEAP_PREFETCH_DIVISOR = 16;

  /**
   * A consumer in use. It must be passed to {@link #releaseLease} or {@link #closeLease}.
   *
   * @param optionBytes the part of {@code reservation} that does not depend on the cursor
   */
  record Lease(
      Session session,
      Consumer consumer,
      long generation,
      Reservation reservation,
      long optionBytes) {}

  private record IdleLease(Object key, Lease lease, long releaseNanos) {}

  private final int maxConsumerCount;
  private final long maxPrefetchedBytes;
  private final SharedHeapBudget heapBudget;
  private final LongSupplier clock;
  private final StateBudget stateBudget;

  /** Oldest first. Callers at the same cursor have equal keys. */
  private final List<IdleLease> idleLeases = new ArrayList<>();

  /** Oldest first. */
  private final Set<Lease> activeLeases = new LinkedHashSet<>();

  /** Their consumers are closed, and their requests have not returned them yet. */
  private final Set<Lease> evictedLeases = new HashSet<>();

  private final Map<Session, Integer> countsBySession = new HashMap<>();
  private int consumerCount;

  /** Only a lease that was opened in the current generation is reused. */
  private volatile long generation;

  HttpConsumerPool(ApiLimits limits, LongSupplier clock) {
    this.maxConsumerCount = limits.maxConsumerCount();
    this.maxPrefetchedBytes = limits.maxPrefetchedBytes();
    this.heapBudget = limits.sharedHeap();
    this.clock = clock;
    this.stateBudget =
        new StateBudget(maxPrefetchedBytes / 2, limits.sharedHeap(), this::closeChargedIdleLease);
  }

  /** Returns the budget for which idle consumers are closed. */
  StateBudget getStateBudget() {
    return stateBudget;
  }

  Lease openLease(Session session, String topic, StartPosition start, ConsumerOptions options) {
    long optionBytes = StateSizes.estimateOptionBytes(options);
    Cursor cursor = start instanceof StartPosition.AfterCursor after ? after.cursor() : null;
    Reservation reservation =
        stateBudget.reserveBytes(session, optionBytes + StateSizes.estimateCursorBytes(cursor));
    Lease lease;
    try {
      lease =
          createLease(
              session,
              () -> session.getClient().createConsumer(topic, start, limitPrefetch(options)),
              reservation,
              options);
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
    // Only the consumer knows the size of a start or end that the request has not passed as a
    // cursor.
    if (!tryChargeLease(lease, lease.consumer().getCursor())) {
      closeLease(lease);
      throw StateBudget.createOverloadError();
    }
    return lease;
  }

  private static boolean tryChargeLease(Lease lease, Cursor cursor) {
    return lease
        .reservation()
        .tryResize(lease.optionBytes() + StateSizes.estimateCursorBytes(cursor));
  }

  private Lease createLease(
      Session session,
      Supplier<Consumer> consumerFactory,
      Reservation reservation,
      ConsumerOptions options) {
    reserveConsumer(session);
    long openGeneration = generation;
    try {
      Consumer consumer = consumerFactory.get();
      long optionBytes = StateSizes.estimateOptionBytes(options.withEnd(consumer.getEnd()));
      return addActiveLease(new Lease(session, consumer, openGeneration, reservation, optionBytes));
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

  /**
   * Keeps the consumer for its caller only if its state fits at {@code cursor}, its present one.
   */
  void releaseLease(Lease lease, Object key, Cursor cursor) {
    if (tryChargeLease(lease, cursor)) {
      releaseLease(lease, key);
    } else {
      closeLease(lease);
    }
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
    lease.reservation().close();
    releaseConsumer(lease.session());
  }

  synchronized void closeExpiredLeases() {
    while (!idleLeases.isEmpty()
        && clock.getAsLong() - idleLeases.getFirst().releaseNanos() >= IDLE_TIMEOUT.toNanos()) {
      closeLease(idleLeases.removeFirst().lease());
    }
  }

  /** A consumer that loses its records is closed, which fails a poll that uses it. */
  synchronized List<PrefetchBudget.Holder> listHolders() {
    long nowNanos = clock.getAsLong();
    List<PrefetchBudget.Holder> holders = new ArrayList<>();
    activeLeases.forEach(lease -> holders.add(createHolder(lease, /* idleNanos= */ 0)));
    idleLeases
        .reversed()
        .forEach(idle -> holders.add(createHolder(idle.lease(), nowNanos - idle.releaseNanos())));
    return holders;
  }

  /** Returns {@code options} with a prefetch limit that the present consumers could all have. */
  synchronized ConsumerOptions limitPrefetch(ConsumerOptions options) {
    long totalBytes =
        maxPrefetchedBytes / (heapBudget.isSmallHeap() ? SMALL_HEAP_PREFETCH_DIVISOR : 1);
    return options.withPrefetchBytes(
        Math.clamp(totalBytes / Math.max(1, consumerCount), 1, options.prefetchBytes()));
  }

  synchronized boolean hasConsumers() {
    return consumerCount > 0;
  }

  /** Takes room for a consumer until {@link #releaseConsumer}. */
  synchronized void reserveConsumer(Session session) {
    int maxCountPerToken = Math.ceilDiv(3 * maxConsumerCount, 4);
    if (session.hasToken() && countsBySession.getOrDefault(session, 0) >= maxCountPerToken) {
      closeOldestIdleLease(session::equals, maxCountPerToken + " consumers of one token");
    } else if (consumerCount == maxConsumerCount) {
      closeOldestIdleLease(_ -> true, maxConsumerCount + " consumers");
    }
    consumerCount++;
    countsBySession.merge(session, 1, Integer::sum);
  }

  synchronized void releaseConsumer(Session session) {
    consumerCount--;
    countsBySession.computeIfPresent(session, (_, count) -> count == 1 ? null : count - 1);
  }

  private synchronized Lease addActiveLease(Lease lease) {
    activeLeases.add(lease);
    return lease;
  }

  private PrefetchBudget.Holder createHolder(Lease lease, long idleNanos) {
    return new PrefetchBudget.Holder(
        lease.consumer().getPrefetchedBytes(), idleNanos, () -> evictLease(lease));
  }

  private synchronized void evictLease(Lease lease) {
    if (activeLeases.remove(lease)) {
      evictedLeases.add(lease);
      lease.consumer().close();
    } else if (idleLeases.removeIf(idle -> idle.lease().equals(lease))) {
      closeLease(lease);
    }
  }

  private void closeOldestIdleLease(Predicate<Session> filter, String limitDescription) {
    if (!tryCloseOldestIdleLease(lease -> filter.test(lease.session()))) {
      throw HttpException.createOverloaded(
          "the limit of " + limitDescription + " on this broker is reached");
    }
  }

  private synchronized boolean closeChargedIdleLease(Predicate<Session> filter) {
    return tryCloseOldestIdleLease(
        lease -> lease.reservation().isCharged() && filter.test(lease.session()));
  }

  private boolean tryCloseOldestIdleLease(Predicate<Lease> filter) {
    for (int i = 0; i < idleLeases.size(); i++) {
      if (filter.test(idleLeases.get(i).lease())) {
        closeLease(idleLeases.remove(i).lease());
        return true;
      }
    }
    return false;
  }
}
