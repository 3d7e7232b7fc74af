package io.rangelog.kafka;

import io.rangelog.runtime.ProduceBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/** A {@link ProduceBudget} for which each owner's requests wait in arrival order. Thread-safe. */
final class MemoryPool {
  /** The budget's limit also rises without a release, when the heap has more room. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final ProduceBudget budget;
  private final ReentrantLock lock = new ReentrantLock();
  private final Map<Object, Queue<Condition>> waitersByOwner = new HashMap<>();

  MemoryPool(ProduceBudget budget) {
    this.budget = budget;
  }

  /** An unavailable topic takes only its own share, and many take only that of their token. */
  record TopicOwner(String token, String topic) {}

  /** Closing it twice has no further effect. */
  final class Reservation implements AutoCloseable {
    private final ProduceBudget.Reservation bytes;

    private Reservation(ProduceBudget.Reservation bytes) {
      this.bytes = bytes;
    }

    @Override
    public void close() {
      bytes.close();
      lock.lock();
      try {
        waitersByOwner.values().forEach(waiters -> waiters.element().signal());
      } finally {
        lock.unlock();
      }
    }
  }

  /** Returns null instead of waiting. */
  @Nullable Reservation tryReserveBytes(Object owner, long sizeBytes) {
    lock.lock();
    try {
      return waitersByOwner.containsKey(owner)
          ? null
          : new Reservation(reserveInBudget(owner, sizeBytes));
    } catch (ProduceBudget.ExhaustedException e) {
      return null;
    } finally {
      lock.unlock();
    }
  }

  /** Throws {@link ProduceBudget.ExhaustedException} if {@code deadline} passes first. */
  Reservation reserveBytes(Object owner, long sizeBytes, Deadline deadline) {
    Reservation reservation = tryReserveBytes(owner, sizeBytes);
    return reservation != null ? reservation : waitForBytes(owner, sizeBytes, deadline);
  }

  private ProduceBudget.Reservation reserveInBudget(Object owner, long sizeBytes) {
    return budget.reserveBytes(
        owner, owner instanceof TopicOwner topic ? topic.token() : owner, sizeBytes);
  }

  private Reservation waitForBytes(Object owner, long sizeBytes, Deadline deadline) {
    Condition waiter = lock.newCondition();
    lock.lock();
    Queue<Condition> waiters = waitersByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>());
    waiters.add(waiter);
    try {
      while (!deadline.hasPassed()) {
        boolean isFirst = waiter.equals(waiters.element());
        try {
          if (isFirst) {
            return new Reservation(reserveInBudget(owner, sizeBytes));
          }
        } catch (ProduceBudget.ExhaustedException e) {
          // The next release or the retry interval ends the wait.
        }
        waiter.awaitNanos(
            (isFirst ? deadline.limitTo(RETRY_INTERVAL) : deadline).getRemainingNanos());
      }
      return new Reservation(reserveInBudget(owner, sizeBytes));
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } finally {
      waiters.remove(waiter);
      if (waiters.isEmpty()) {
        waitersByOwner.remove(owner);
      } else {
        waiters.element().signal();
      }
      lock.unlock();
    }
  }
}
