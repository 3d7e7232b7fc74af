package io.rangelog.client.produce;

import io.rangelog.client.SendException;
import io.rangelog.client.common.GuardedFuture;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The pending flushes of one producer, and the send failure that each of them throws. A failure
 * goes to every pending flush that was called after its send. If there is none, or if the last one
 * has lost its caller, it goes to the next flush. Calls are ordered by an epoch, which each call of
 * flush ends. The methods that run on application threads are thread-safe.
 */
final class FlushTracker {
  private static final class Flush {
    final long epoch;
    final long endSendIndex;
    final GuardedFuture<Void> future;
    @Nullable SendException failure;
    @Nullable SendException concurrentFailure;

    /** No caller learns the failure from this flush. */
    boolean hidesFailure;

    Flush(long epoch, long endSendIndex, GuardedFuture<Void> future) {
      this.epoch = epoch;
      this.endSendIndex = endSendIndex;
      this.future = future;
    }
  }

  private final ArrayDeque<Flush> flushes = new ArrayDeque<>(0);
  private @Nullable Flush lastFailedFlush;
  private final AtomicLong currentEpoch = new AtomicLong();
  private final TreeMap<Long, SendException> unreportedFailuresByEpoch = new TreeMap<>();

  long getEpoch() {
    return currentEpoch.get();
  }

  /** Returns the epoch of the sends since the previous call. */
  long endEpoch() {
    return currentEpoch.getAndIncrement();
  }

  /**
   * Adds the flush that ended {@code epoch}. It waits for the records below {@code endSendIndex}.
   * Unless {@code reportsFailure}, its failure also goes to the next flush.
   */
  void addFlush(long epoch, long endSendIndex, GuardedFuture<Void> future, boolean reportsFailure) {
    Flush flush = new Flush(epoch, endSendIndex, future);
    flush.hidesFailure = !reportsFailure;
    flush.failure = takeUnreportedFailure(epoch);
    Flush previous = lastFailedFlush;
    lastFailedFlush = null;
    if (previous != null && (previous.hidesFailure || previous.future.isWaitAbandoned())) {
      flush.failure = previous.failure;
    }
    flushes.add(flush);
  }

  /** Returns whether a flush waits only for records below {@code oldestUnresolvedIndex}. */
  boolean canCompleteFlush(long oldestUnresolvedIndex) {
    return !flushes.isEmpty() && flushes.getFirst().endSendIndex <= oldestUnresolvedIndex;
  }

  void completeFirstFlush() {
    Flush flush = flushes.removeFirst();
    SendException ownFailure = flush.failure;
    for (Flush later : flushes) {
      if (later.concurrentFailure == null) {
        later.concurrentFailure = ownFailure;
      }
    }
    SendException failure = flush.concurrentFailure != null ? flush.concurrentFailure : ownFailure;
    if (failure == null) {
      flush.future.complete(null);
    } else {
      flush.failure = failure;
      lastFailedFlush = flush;
      flush.hidesFailure |= !flush.future.completeExceptionally(failure);
    }
  }

  void recordFailure(long epoch, SendException failure) {
    for (Flush flush : flushes) {
      if (epoch <= flush.epoch) {
        if (flush.failure == null) {
          flush.failure = failure;
        }
        return;
      }
    }
    addUnreportedFailure(epoch, failure);
  }

  void recordRefusal(SendException failure) {
    addUnreportedFailure(getEpoch(), failure);
  }

  private synchronized void addUnreportedFailure(long epoch, SendException failure) {
    unreportedFailuresByEpoch.putIfAbsent(epoch, failure);
  }

  private synchronized @Nullable SendException takeUnreportedFailure(long lastEpoch) {
    Collection<SendException> failures =
        unreportedFailuresByEpoch.headMap(lastEpoch, true).values();
    SendException first = failures.stream().findFirst().orElse(null);
    failures.clear();
    return first;
  }
}
