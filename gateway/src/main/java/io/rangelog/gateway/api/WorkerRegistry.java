package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.StateBudget.Reservation;
import io.rangelog.gateway.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** The group workers that this gateway runs for its callers. Thread-safe. */
final class WorkerRegistry {
  /** Longer than a poll takes to notice that its caller has disconnected. */
  private static final long LOCK_TIMEOUT_SECONDS = 3;

  private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofMillis(10);

  /** Several times the interval between two calls of {@link #closeExpiredWorkers}. */
  private static final long MAX_SESSION_CLOCK_STEP_NANOS = 100_000_000;

  /** Longer than an election. Without a lease, a worker gets no records. */
  private static final long MAX_NANOS_WITHOUT_LEASE = 5_000_000_000L;

  /** A worker is found only with the token, topic and group with which it joined. */
  record Key(Session session, String topic, String group, String workerId) {}

  private static final class Entry {
    final GroupConsumer consumer;
    final HttpWorker worker;
    final IntSupplier stepCount;
    final BooleanSupplier hasLease;
    final Reservation reservation;
    final long optionBytes;
    final long processingTimeoutNanos;
    final long sessionTimeoutNanos;
    final Semaphore lock = new Semaphore(1);

    /** The end of the last request that was no heartbeat. */
    volatile long lastUseNanos;

    /**
     * The session clock at the start of the last request. A running poll may have a dead caller.
     */
    volatile long lastRequestNanos;

    /** The session clock at the last check that found a lease. */
    volatile long lastLeaseNanos;

    Entry(
        JoinedWorker joined,
        GroupOptions options,
        Reservation reservation,
        boolean sendsHeartbeats,
        long nowNanos) {
      this.consumer = joined.consumer();
      this.stepCount = joined.stepCount();
      this.hasLease = joined.hasLease();
      this.reservation = reservation;
      this.optionBytes = StateSizes.estimateOptionBytes(options.consumerOptions());
      this.worker = new HttpWorker(consumer, (RemoteCheckpointStore) options.checkpointStore());
      this.processingTimeoutNanos = options.processingTimeout().toNanos();
      this.sessionTimeoutNanos =
          sendsHeartbeats ? options.sessionTimeout().toNanos() : Long.MAX_VALUE;
      this.lastUseNanos = nowNanos;
    }

    /** The cursor arrives with each assignment, so it cannot be reserved at the join. */
    boolean tryReserveState() {
      return reservation.tryResize(
          optionBytes + StateSizes.estimateWorkerCursorBytes(stepCount.getAsInt()));
    }

    long computeIdleNanos(long nowNanos) {
      return lock.availablePermits() == 0 ? 0 : nowNanos - lastUseNanos;
    }
  }

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final HttpConsumerPool consumers;
  private final LongSupplier clock;
  private volatile boolean isDraining;

  /** Stops while the server's thread stalls, because heartbeats then wait in its sockets. */
  private volatile long sessionClockNanos;

  private long lastCheckNanos;

  WorkerRegistry(HttpConsumerPool consumers, LongSupplier clock) {
    this.consumers = consumers;
    this.clock = clock;
    this.lastCheckNanos = clock.getAsLong();
  }

  /** Adds the worker that {@code join} returns for {@code options} with a limited prefetch. */
  GroupMembership joinGroup(
      Key key,
      GroupOptions options,
      boolean sendsHeartbeats,
      Function<GroupOptions, JoinedWorker> join) {
    Session session = key.session();
    if (isDraining) {
      throw HttpException.createStopping();
    }
    consumers.reserveConsumer(session);
    Reservation reservation = null;
    JoinedWorker joined;
    try {
      reservation =
          consumers
              .getStateBudget()
              .reserveBytes(session, StateSizes.estimateOptionBytes(options.consumerOptions()));
      GroupOptions limitedOptions =
          options.withConsumerOptions(consumers.limitPrefetch(options.consumerOptions()));
      joined = join.apply(limitedOptions);
    } catch (RuntimeException e) {
      if (reservation != null) {
        reservation.close();
      }
      consumers.releaseConsumer(session);
      throw e;
    }
    session.retain();
    Entry entry = new Entry(joined, options, reservation, sendsHeartbeats, clock.getAsLong());
    entry.lastRequestNanos = sessionClockNanos;
    entry.lastLeaseNanos = sessionClockNanos;
    entries.put(key, entry);
    return joined.membership();
  }

  /** Restarts the session timeout, also while another request uses the worker. */
  void renewSession(Key key) {
    getEntry(key).lastRequestNanos = sessionClockNanos;
  }

  /** Runs {@code action} while no other request uses the worker. */
  <T> T useWorker(Key key, Function<HttpWorker, T> action) throws InterruptedException {
    renewSession(key);
    Entry entry = getEntry(key);
    if (!entry.lock.tryAcquire(LOCK_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT, "WORKER_BUSY", "another request of this worker is running");
    }
    try {
      return action.apply(entry.worker);
    } catch (RangelogException e) {
      // A worker that was closed during this request is reported as one that was closed before it.
      getEntry(key);
      throw e;
    } finally {
      entry.lastUseNanos = clock.getAsLong();
      entry.lock.release();
    }
  }

  /** Like {@link #useWorker}. A draining gateway returns no batch, since it may miss its commit. */
  <T> T pollWorker(Key key, Function<HttpWorker, T> poll) throws InterruptedException {
    Entry entry = getEntry(key);
    if (!entry.tryReserveState()) {
      var _ = closeEntry(key, entry);
      throw StateBudget.createOverloadError();
    }
    T result;
    try {
      result = useWorker(key, poll);
    } catch (RangelogException e) {
      // A stopped worker repeats its error, and callers retry these codes.
      if (e.getCode() == ErrorCode.RESOURCE_EXHAUSTED || e.getCode() == ErrorCode.INTERNAL) {
        var _ = closeEntry(key, entry);
      }
      throw e;
    }
    if (sessionClockNanos - entry.lastLeaseNanos > MAX_NANOS_WITHOUT_LEASE) {
      // This broker may be cut from its cluster, and another one may not be.
      var _ = closeEntry(key, entry);
      throw createNotFoundError();
    }
    if (isDraining) {
      leaveGroup(key);
      throw createNotFoundError();
    }
    return result;
  }

  /** Returns when the worker's keys are free. */
  void leaveGroup(Key key) {
    closeEntry(key, getEntry(key)).join();
  }

  /**
   * Also closes the workers whose cursors do not fit. Must run on the thread that reads the
   * requests.
   */
  synchronized void closeExpiredWorkers() {
    long nowNanos = clock.getAsLong();
    sessionClockNanos += Math.min(nowNanos - lastCheckNanos, MAX_SESSION_CLOCK_STEP_NANOS);
    lastCheckNanos = nowNanos;
    entries.forEach(
        (key, entry) -> {
          if (entry.hasLease.getAsBoolean()) {
            entry.lastLeaseNanos = sessionClockNanos;
          }
          if (entry.computeIdleNanos(nowNanos) > entry.processingTimeoutNanos
              || sessionClockNanos - entry.lastRequestNanos > entry.sessionTimeoutNanos
              || !entry.tryReserveState()) {
            var _ = closeEntry(key, entry);
          }
        });
  }

  List<PrefetchBudget.Holder> listHolders() {
    long nowNanos = clock.getAsLong();
    return entries.values().stream()
        .map(
            entry ->
                new PrefetchBudget.Holder(
                    entry.worker.getHeldBytes(),
                    entry.computeIdleNanos(nowNanos),
                    entry.worker::discardRecords))
        .toList();
  }

  /**
   * Makes each worker leave once its caller has committed its open batch, so that a restart repeats
   * no record. After {@code commitTimeout}, the others leave too. The result completes when the
   * groups know.
   */
  CompletableFuture<Void> drainWorkers(Duration commitTimeout) throws InterruptedException {
    isDraining = true;
    long startNanos = clock.getAsLong();
    List<CompletableFuture<Void>> leaves = new ArrayList<>();
    while (!entries.isEmpty()) {
      boolean hasTimedOut = clock.getAsLong() - startNanos >= commitTimeout.toNanos();
      entries.forEach(
          (key, entry) -> {
            if (hasTimedOut || !entry.worker.hasUncommittedRecords()) {
              leaves.add(closeEntry(key, entry));
            }
          });
      Thread.sleep(DRAIN_CHECK_INTERVAL);
    }
    return CompletableFuture.allOf(leaves.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> closeEntry(Key key, Entry entry) {
    boolean isRemoved = entries.remove(key, entry);
    CompletableFuture<Void> closed = entry.consumer.closeAsync();
    if (isRemoved) {
      entry.reservation.close();
      consumers.releaseConsumer(key.session());
      key.session().release();
    }
    return closed;
  }

  private Entry getEntry(Key key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      throw createNotFoundError();
    }
    return entry;
  }

  private static HttpException createNotFoundError() {
    return new HttpException(
        HttpResponseStatus.NOT_FOUND,
        "WORKER_NOT_FOUND",
        "the worker has left, has timed out, exceeded a memory limit, lost contact with its coordinator, or belongs to another broker process; join again");
  }
}
