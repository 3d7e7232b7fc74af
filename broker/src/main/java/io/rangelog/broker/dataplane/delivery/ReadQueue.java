package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Limits the concurrent reads of one delivery loop, which bounds their memory. Each read ends in
 * either its callback or its timeout handler.
 *
 * <p>A cache miss more than doubles the cost of a delivery, so readers that are too far apart for
 * the cache might never catch up. Waiting reads therefore start by ascending position: the reader
 * furthest behind reaches the next one, and they continue together (journal/chunk-cache.md).
 */
final class ReadQueue {
  private static final int MAX_ACTIVE_READ_COUNT = 8;

  /** One in this many reads is the one that has waited longest, so that none starves. */
  private static final int OLDEST_READ_INTERVAL = 4;

  private static final double TIMEOUT_EXTENSION_DECAY = 0.99;

  /** One read may have met a hang, so a higher extension takes a series of slow reads. */
  private static final long MAX_INITIAL_EXTENSION_NANOS = 20_000_000_000L;

  static final class PendingRead {
    final long streamId;
    final long position;
    final long number;
    final Consumer<PendingRead> starter;
    final Runnable onTimeout;
    long activeNanos;

    /** The highest extension since the start, so the timeout does not shrink during the read. */
    long timeoutExtensionNanos;

    boolean timedOut;

    PendingRead(
        long streamId,
        long position,
        long number,
        Consumer<PendingRead> starter,
        Runnable onTimeout) {
      this.position = position;
      this.number = number;
      this.streamId = streamId;
      this.starter = starter;
      this.onTimeout = onTimeout;
    }
  }

  private final BooleanSupplier hasCachedWork;
  private final LinkedHashSet<PendingRead> waitingReads = new LinkedHashSet<>();
  private final TreeSet<PendingRead> waitingReadsByPosition =
      new TreeSet<>(
          Comparator.<PendingRead>comparingLong(read -> read.position)
              .thenComparingLong(read -> read.number));

  /** Reads of a stream with an overdue read. They would only pile up, and time out unstarted. */
  private final List<PendingRead> refusedReads = new ArrayList<>();

  /** Oldest first. A read that has timed out keeps its turn until the disk answers. */
  private final List<PendingRead> activeReads = new ArrayList<>();

  /**
   * Twice the longest recent read, so that readers progress if the disks of all replicas are slow.
   */
  private long timeoutExtensionNanos;

  private volatile long readDelayNanos;

  private long submittedCount;
  private int missCountSinceOldest;

  /** While {@code hasCachedWork} is true, further reads would only take CPU time from the loop. */
  ReadQueue(BooleanSupplier hasCachedWork) {
    this.hasCachedWork = hasCachedWork;
  }

  boolean hasFreeSlot() {
    return activeReads.isEmpty()
        || (activeReads.size() < MAX_ACTIVE_READ_COUNT
            && (!hasCachedWork.getAsBoolean() || activeReads.getLast().activeNanos > 0));
  }

  /** Tells that a started read has to go to the source. */
  void countMiss() {
    missCountSinceOldest++;
  }

  /** Returns how long the oldest unfinished read has run. Any thread may call this. */
  long getReadDelayNanos() {
    return readDelayNanos;
  }

  /** Times out the overdue reads, and the waiting ones if overdue reads have all turns. */
  void onTick(long minTimeoutNanos) {
    timeoutExtensionNanos = (long) (timeoutExtensionNanos * TIMEOUT_EXTENSION_DECAY);
    List<PendingRead> overdueReads = new ArrayList<>(refusedReads);
    refusedReads.clear();
    for (PendingRead read : activeReads) {
      read.activeNanos += DataPlaneConfig.TICK_NANOS;
      read.timeoutExtensionNanos = Math.max(read.timeoutExtensionNanos, timeoutExtensionNanos);
      if (!read.timedOut && read.activeNanos > minTimeoutNanos + read.timeoutExtensionNanos) {
        read.timedOut = true;
        overdueReads.add(read);
      }
    }
    if (activeReads.stream().allMatch(read -> read.timedOut)) {
      overdueReads.addAll(waitingReads);
      waitingReads.clear();
      waitingReadsByPosition.clear();
    }
    startReads();
    readDelayNanos = activeReads.isEmpty() ? 0 : activeReads.getFirst().activeNanos;
    overdueReads.forEach(read -> read.onTimeout.run());
  }

  /** {@code starter} must cause a call of {@link #finishRead} in a later task. */
  void submitRead(long streamId, long position, Consumer<PendingRead> starter, Runnable onTimeout) {
    PendingRead read = new PendingRead(streamId, position, submittedCount++, starter, onTimeout);
    if (activeReads.stream().anyMatch(active -> active.timedOut && active.streamId == streamId)) {
      refusedReads.add(read);
    } else {
      waitingReads.add(read);
      waitingReadsByPosition.add(read);
      startReads();
    }
  }

  void finishRead(PendingRead read, Runnable callback) {
    activeReads.remove(read);
    long maxExtensionNanos = Math.max(MAX_INITIAL_EXTENSION_NANOS, 2 * read.timeoutExtensionNanos);
    timeoutExtensionNanos =
        Math.max(Math.min(2 * read.activeNanos, maxExtensionNanos), timeoutExtensionNanos);
    if (!read.timedOut) {
      callback.run();
    }
    startReads();
  }

  private void startReads() {
    while (hasFreeSlot() && !waitingReads.isEmpty()) {
      PendingRead read = waitingReadsByPosition.getFirst();
      if (missCountSinceOldest >= OLDEST_READ_INTERVAL) {
        missCountSinceOldest = 0;
        read = waitingReads.getFirst();
      }
      waitingReads.remove(read);
      waitingReadsByPosition.remove(read);
      activeReads.add(read);
      read.starter.accept(read);
    }
  }
}
