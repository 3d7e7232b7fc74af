package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Passes one consumer's deliveries, and its final state, from the loop to polls. Thread-safe. */
final class PrefetchQueue {
  /** The approximate size of the objects around a payload. */
  private static final int DELIVERY_OVERHEAD_BYTES = 256;

  /** A parsed interval of a delivery. The overhead includes the first. */
  private static final int BYTES_PER_INTERVAL = 32;

  sealed interface Item {}

  /** {@code crossesEnd} says that some of the records may lie above the consumer's end. */
  record Records(Delivery delivery, int sizeBytes, boolean crossesEnd) implements Item {}

  /** Positions that were reached without a record. Consecutive advances share one item. */
  record Advance(IntervalMap<Long> positions) implements Item {}

  /** The later items belong to the timeline of {@code start}. */
  record Rebase(ResolvedStart start) implements Item {}

  /** The later items were fetched after the next {@link MovableConsumer#tryMoveTo}. */
  record Move() implements Item {}

  private final EventLoop loop;
  private final long limitBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition readinessChanged = lock.newCondition();
  private ArrayDeque<Item> items = new ArrayDeque<>();

  /** Counts deliveries until a poll has returned all of their records. */
  private long bufferedBytes;

  private volatile boolean ended;
  private @Nullable RangelogException failure;
  private @Nullable Runnable readinessCallback;
  private @Nullable Runnable spaceCallback;

  PrefetchQueue(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  void addRecords(Delivery delivery, int payloadBytes, boolean crossesEnd) {
    int intervalBytes = (delivery.getIntervals().getIntervals().size() - 1) * BYTES_PER_INTERVAL;
    Records records =
        new Records(delivery, payloadBytes + DELIVERY_OVERHEAD_BYTES + intervalBytes, crossesEnd);
    runLocked(
        () -> {
          if (failure == null) {
            items.add(records);
            bufferedBytes += records.sizeBytes();
            signalReadiness();
          }
        });
  }

  void addAdvance(IntervalSet intervals, long position) {
    runLocked(
        () -> {
          Advance advance;
          if (items.peekLast() instanceof Advance last) {
            advance = last;
          } else {
            advance = new Advance(new IntervalMap<>());
            items.add(advance);
          }
          CursorHistory.raisePositions(advance.positions(), intervals, position);
        });
  }

  void addRebase(ResolvedStart start) {
    runLocked(() -> items.add(new Rebase(start)));
  }

  void addMove() {
    runLocked(() -> items.add(new Move()));
  }

  /** Says that no item follows, because the end was reached or, if not null, {@code error}. */
  void markEnded(@Nullable RangelogException error) {
    runLocked(
        () -> {
          if (!ended) {
            ended = true;
            failure = error;
            signalReadiness();
          }
        });
  }

  /** Discards the items, and wakes whoever waits for them. */
  void close(RangelogException reason) {
    runLocked(
        () -> {
          items.clear();
          ended = true;
          failure = reason;
          spaceCallback = null;
          signalReadiness();
        });
  }

  /** Returns whether more may be fetched; otherwise runs {@code callback} on the loop when so. */
  boolean checkSpace(Runnable callback) {
    lock.lock();
    try {
      boolean hasSpace = bufferedBytes < limitBytes;
      spaceCallback = hasSpace ? spaceCallback : callback;
      return hasSpace;
    } finally {
      lock.unlock();
    }
  }

  long getBufferedBytes() {
    lock.lock();
    try {
      return bufferedBytes;
    } finally {
      lock.unlock();
    }
  }

  void releaseBytes(long sizeBytes) {
    runLocked(
        () -> {
          bufferedBytes -= sizeBytes;
          if (spaceCallback != null && bufferedBytes < limitBytes) {
            loop.execute(spaceCallback);
            spaceCallback = null;
          }
        });
  }

  /** Returns all items, and keeps {@code emptyItems} for the next ones. */
  ArrayDeque<Item> swapItems(ArrayDeque<Item> emptyItems) {
    lock.lock();
    try {
      ArrayDeque<Item> queued = items;
      items = emptyItems;
      return queued;
    } finally {
      lock.unlock();
    }
  }

  boolean hasEnded() {
    return ended;
  }

  /** Returns whether the end was reached without an error, and all items were taken. */
  boolean isExhausted() {
    lock.lock();
    try {
      return ended && failure == null && items.isEmpty();
    } finally {
      lock.unlock();
    }
  }

  /** Throws the failure, if there is one and all items before it were taken. */
  void checkFailure() {
    lock.lock();
    try {
      if (failure != null && items.isEmpty()) {
        throw failure;
      }
    } finally {
      lock.unlock();
    }
  }

  void notifyWhenReady(Runnable callback) {
    runLocked(
        () -> {
          readinessCallback = callback;
          if (isReady()) {
            signalReadiness();
          }
        });
  }

  /** Waits for records or the final state, and returns what remains of {@code timeoutNanos}. */
  long awaitReadiness(long timeoutNanos) {
    lock.lock();
    try {
      long remainingNanos = timeoutNanos;
      while (!isReady() && remainingNanos > 0) {
        remainingNanos = readinessChanged.awaitNanos(remainingNanos);
      }
      return remainingNanos;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RangelogException(
          ErrorCode.INTERRUPTED, "interrupted while waiting for records", e);
    } finally {
      lock.unlock();
    }
  }

  private boolean isReady() {
    return bufferedBytes > 0 || ended;
  }

  private void signalReadiness() {
    readinessChanged.signalAll();
    if (readinessCallback != null) {
      loop.execute(readinessCallback);
      readinessCallback = null;
    }
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
