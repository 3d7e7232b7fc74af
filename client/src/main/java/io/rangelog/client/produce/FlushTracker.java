package io.rangelog.client.produce;

import io.rangelog.client.SendException;
import io.rangelog.client.common.GuardedFuture;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The pending flushes of one producer, and the send failure that each of them throws. A failure
 * goes to every flush that waits for its send. If none does, or if the last one has lost its
 * caller, it goes to the next flush. Only {@link #recordRefusal} is thread-safe.
 */
final class FlushTracker {
  private static final class Flush {
    final long endSendIndex;
    final GuardedFuture<Void> future;
    @Nullable SendException failure;
    @Nullable SendException concurrentFailure;
    boolean cancelled;

    Flush(long endSendIndex, GuardedFuture<Void> future) {
      this.endSendIndex = endSendIndex;
      this.future = future;
    }
  }

  private final ArrayDeque<Flush> flushes = new ArrayDeque<>(0);
  private @Nullable Flush lastFailedFlush;
  private @Nullable SendException unreportedFailure;

  /** Adds a flush of the records below {@code endSendIndex}. */
  void addFlush(long endSendIndex, GuardedFuture<Void> future) {
    Flush flush = new Flush(endSendIndex, future);
    flush.failure = takeUnreportedFailure();
    Flush previous = lastFailedFlush;
    lastFailedFlush = null;
    if (previous != null && (previous.cancelled || previous.future.isWaitAbandoned())) {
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
      flush.cancelled = !flush.future.completeExceptionally(failure);
    }
  }

  void recordFailure(long sendIndex, SendException failure) {
    for (Flush flush : flushes) {
      if (sendIndex < flush.endSendIndex) {
        if (flush.failure == null) {
          flush.failure = failure;
        }
        return;
      }
    }
    recordRefusal(failure);
  }

  /** Keeps a failure that no pending flush covers, unless the next flush has an earlier one. */
  synchronized void recordRefusal(SendException failure) {
    if (unreportedFailure == null) {
      unreportedFailure = failure;
    }
  }

  private synchronized @Nullable SendException takeUnreportedFailure() {
    SendException failure = unreportedFailure;
    unreportedFailure = null;
    return failure;
  }
}
