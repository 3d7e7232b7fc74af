package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.SendException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Passes records from application threads to the loop, and bounds the memory of all unresolved
 * ones. Thread-safe. The loop is woken only if it is not already polling this buffer.
 */
final class SendBuffer {
  private final long capacityBytes;
  private final SendTimeoutClock timeoutClock;
  private final Runnable wakeLoop;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition spaceAvailable = lock.newCondition();
  private List<PendingRecord> records = new ArrayList<>();
  private long usedBytes;
  private boolean loopPolling;
  private boolean closed;
  private volatile @Nullable Thread loopThread;

  SendBuffer(long capacityBytes, SendTimeoutClock timeoutClock, Runnable wakeLoop) {
    this.timeoutClock = timeoutClock;
    this.capacityBytes = capacityBytes;
    this.wakeLoop = wakeLoop;
  }

  /** Makes the current thread the one that releases space, and so never waits for it. */
  void bindLoopThread() {
    loopThread = Thread.currentThread();
  }

  /**
   * Adds a record, and waits up to {@code timeoutNanos} for space. Any free space admits a record,
   * so that small records cannot starve a large one.
   *
   * @return the reason why the record was not added, or null
   */
  @Nullable SendException addRecord(PendingRecord record, long timeoutNanos) {
    boolean needsWake;
    lock.lock();
    try {
      SendException failure = usedBytes < capacityBytes ? null : awaitSpace(timeoutNanos);
      if (failure != null) {
        return failure;
      }
      if (closed) {
        return createFailure(ErrorCode.CLOSED, "the client is closed");
      }
      usedBytes += record.getBufferBytes();
      records.add(record);
      needsWake = !loopPolling;
      loopPolling = true;
    } finally {
      lock.unlock();
    }
    if (needsWake) {
      wakeLoop.run();
    }
    return null;
  }

  /** Returns the added records, and keeps {@code emptyList} for the next ones. */
  List<PendingRecord> swapRecords(List<PendingRecord> emptyList) {
    lock.lock();
    try {
      List<PendingRecord> added = records;
      records = emptyList;
      return added;
    } finally {
      lock.unlock();
    }
  }

  /** Returns true if no record is queued, in which case the next one wakes the loop. */
  boolean stopPollingIfEmpty() {
    lock.lock();
    try {
      loopPolling = !records.isEmpty();
      return !loopPolling;
    } finally {
      lock.unlock();
    }
  }

  long getFreeBytes() {
    lock.lock();
    try {
      return capacityBytes - usedBytes;
    } finally {
      lock.unlock();
    }
  }

  void releaseBytes(long sizeBytes) {
    lock.lock();
    try {
      usedBytes -= sizeBytes;
      spaceAvailable.signalAll();
    } finally {
      lock.unlock();
    }
  }

  void close() {
    lock.lock();
    try {
      closed = true;
      spaceAvailable.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private @Nullable SendException awaitSpace(long timeoutNanos) {
    // Only the loop releases space, so it must not wait for it.
    if (!closed && (timeoutNanos == 0 || Thread.currentThread().equals(loopThread))) {
      return createFailure(
          ErrorCode.BUFFER_FULL, "the send buffer of " + capacityBytes + " bytes is full");
    }
    long remainingNanos = timeoutNanos;
    while (usedBytes >= capacityBytes && !closed) {
      if (remainingNanos <= 0) {
        return createFailure(
            ErrorCode.TIMEOUT,
            String.format(
                "the send buffer of %d bytes stayed full for %d ms",
                capacityBytes, TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
      }
      try {
        long excludedNanos = timeoutClock.getExcludedNanos();
        remainingNanos = spaceAvailable.awaitNanos(remainingNanos);
        remainingNanos += timeoutClock.getExcludedNanos() - excludedNanos;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return createFailure(ErrorCode.INTERRUPTED, "interrupted while the send buffer was full");
      }
    }
    return null;
  }

  private static SendException createFailure(ErrorCode code, String detail) {
    return new SendException(code, SendException.Outcome.NOT_STORED, detail);
  }
}
