package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The group workers that this gateway runs for its callers. Thread-safe. */
final class WorkerRegistry {
  /** Longer than a poll takes to notice that its caller has disconnected. */
  private static final long LOCK_TIMEOUT_SECONDS = 3;

  /** A worker is found only with the token, topic and group with which it joined. */
  record Key(Session session, String topic, String group, String workerId) {}

  private record IdleWorker(Key key, Entry entry, long idleNanos) {}

  private static final class Entry {
    final GroupConsumer consumer;
    final HttpWorker worker;
    final Duration processingTimeout;
    final Semaphore lock = new Semaphore(1);
    volatile long lastUseNanos;

    Entry(GroupConsumer consumer, Duration processingTimeout, long nowNanos) {
      this.consumer = consumer;
      this.worker = new HttpWorker(consumer);
      this.processingTimeout = processingTimeout;
      this.lastUseNanos = nowNanos;
    }
  }

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final HttpConsumerPool consumers;
  private final long maxPrefetchedBytes;
  private final LongSupplier clock;
  private final SharedHeapBudget.Account heapAccount = SharedHeapBudget.PROCESS.createAccount(1);

  WorkerRegistry(HttpConsumerPool consumers, ApiLimits limits, LongSupplier clock) {
    this.maxPrefetchedBytes = limits.maxPrefetchedBytes();
    this.consumers = consumers;
    this.clock = clock;
  }

  /** Returns the new worker's ID. */
  String joinGroup(Session session, String topic, String group, GroupOptions options) {
    consumers.reserveConsumer(session);
    GroupConsumer consumer;
    try {
      consumer = session.getClient().joinGroup(topic, group, options);
    } catch (RuntimeException e) {
      consumers.releaseConsumer(session);
      throw e;
    }
    String workerId = UUID.randomUUID().toString();
    entries.put(
        new Key(session, topic, group, workerId),
        new Entry(consumer, options.processingTimeout(), clock.getAsLong()));
    return workerId;
  }

  /** Runs {@code action} while no other request uses the worker. */
  <T> T useWorker(Key key, Function<HttpWorker, T> action) throws InterruptedException {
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

  /** Returns when the worker's keys are free. */
  void leaveGroup(Key key) {
    closeEntry(key, getEntry(key)).join();
  }

  /**
   * Closes the workers that have timed out. The longest unused ones above the memory limit lose
   * only their prefetched records, since they may be about to commit.
   */
  void closeIdleWorkers() {
    long nowNanos = clock.getAsLong();
    List<IdleWorker> idleWorkers = new ArrayList<>();
    List<GroupConsumer> runningConsumers = new ArrayList<>();
    entries.forEach(
        (key, entry) -> {
          if (entry.lock.availablePermits() > 0) {
            idleWorkers.add(new IdleWorker(key, entry, nowNanos - entry.lastUseNanos));
          } else {
            runningConsumers.add(entry.consumer);
          }
        });
    long maxBytes = heapAccount.computeLimitBytes(2 * maxPrefetchedBytes) / 2;
    long runningBytes = limitPrefetchedBytes(runningConsumers, maxBytes);
    idleWorkers.sort(Comparator.comparingLong(IdleWorker::idleNanos));
    long keptBytes = 0;
    for (IdleWorker idle : idleWorkers) {
      long sizeBytes = idle.entry().consumer.getPrefetchedBytes();
      if (idle.idleNanos() > idle.entry().processingTimeout.toNanos()) {
        var _ = closeEntry(idle.key(), idle.entry());
      } else if (keptBytes + sizeBytes > maxBytes) {
        idle.entry().consumer.discardPrefetchedRecords();
      } else {
        keptBytes += sizeBytes;
      }
    }
    heapAccount.setUsedBytes(runningBytes + keptBytes);
  }

  /**
   * The polls above {@code maxBytes} fetch their records again, once it is their turn to encode.
   * Returns the bytes of the others.
   */
  private static long limitPrefetchedBytes(List<GroupConsumer> runningConsumers, long maxBytes) {
    long keptBytes = 0;
    for (GroupConsumer consumer : runningConsumers) {
      long sizeBytes = consumer.getPrefetchedBytes();
      if (keptBytes + sizeBytes > maxBytes) {
        consumer.discardPrefetchedRecords();
      } else {
        keptBytes += sizeBytes;
      }
    }
    return keptBytes;
  }

  private CompletableFuture<Void> closeEntry(Key key, Entry entry) {
    boolean isRemoved = entries.remove(key, entry);
    CompletableFuture<Void> closed = entry.consumer.closeAsync();
    if (isRemoved) {
      consumers.releaseConsumer(key.session());
    }
    return closed;
  }

  private Entry getEntry(Key key) {
    Entry entry = entries.get(key);
    if (entry == null) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND,
          "WORKER_NOT_FOUND",
          "the worker has left, has timed out, or belongs to another broker process; join again");
    }
    return entry;
  }
}
