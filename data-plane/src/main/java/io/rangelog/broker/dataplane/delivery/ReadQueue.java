package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the concurrent reads of one delivery loop, which bounds their memory. Each read ends in
 * either its callback or its timeout handler.
 *
 * <p>A cache miss more than triples the cost of a delivery, so readers that are too far apart for
 * the cache might never catch up. A read therefore waits while the loop has older records to send,
 * and the reads of a stream start by ascending position. The reader furthest behind thus reaches
 * the next one, and they continue together (journal/chunk-cache.md).
 */
final class ReadQueue {
  static final int MAX_ACTIVE_READ_COUNT = 8;

  /**
   * After this many cache misses, the read that has waited longest starts, so that none starves.
   */
  private static final int OLDEST_READ_INTERVAL = 4;

  private static final double TIMEOUT_EXTENSION_DECAY = 0.99;

  /** One read may have met a hang, so a higher extension takes a series of slow reads. */
  private static final long MAX_INITIAL_EXTENSION_NANOS = 20_000_000_000L;

  /** Sorts the waiting reads of a stream. */
  private record Order(long position, long number) implements Comparable<Order> {
    @Override
    public int compareTo(Order other) {
      int result = Long.compare(position, other.position);
      return result != 0 ? result : Long.compare(number, other.number);
    }
  }

  static final class PendingRead {
    final long streamId;
    private final Order order;
    final BooleanSupplier isReady;
    final Consumer<PendingRead> starter;
    final Runnable onTimeout;
    long activeNanos;

    /** The highest extension since the start, so the timeout does not shrink during the read. */
    long timeoutExtensionNanos;

    boolean timedOut;

    private PendingRead(
        long streamId,
        Order order,
        BooleanSupplier isReady,
        Consumer<PendingRead> starter,
        Runnable onTimeout) {
      this.order = order;
      this.isReady = isReady;
      this.streamId = streamId;
      this.starter = starter;
      this.onTimeout = onTimeout;
    }
  }

  private final int maxReadCountPerStream;
  private final BooleanSupplier hasCachedWork;

  /** These wait for nothing but {@link #MAX_ACTIVE_READ_COUNT}. */
  private final Queue<PendingRead> readyReads = new ArrayDeque<>();

  /** Oldest first. */
  private final LinkedHashSet<PendingRead> waitingReads = new LinkedHashSet<>();

  /** The streams take turns in this order. */
  private final LinkedHashMap<Long, NavigableMap<Order, PendingRead>> waitingReadsByStreamId =
      new LinkedHashMap<>();

  /** Reads of a stream with an overdue read. They would only pile up, and time out unstarted. */
  private final List<PendingRead> refusedReads = new ArrayList<>();

  /** Oldest first. A read that has timed out keeps its turn until the disk answers. */
  private final List<PendingRead> activeReads = new ArrayList<>();

  /**
   * Twice the longest recent read, so that readers progress if the disks of all replicas are slow.
   */
  private long timeoutExtensionNanos;

  private volatile long readDelayNanos;

  /** The positions of the latest cache hits, which are comparable across streams. */
  private final long[] hitPositions = new long[16];

  private int nextHitIndex;
  private long submittedCount;
  private int missCountSinceOldest;

  private boolean hasMissSinceTick;

  ReadQueue(int maxReadCountPerStream, BooleanSupplier hasCachedWork) {
    this.maxReadCountPerStream = maxReadCountPerStream;
    this.hasCachedWork = hasCachedWork;
  }

  /** Returns whether a read for a reader at {@code position} would start at once. */
  boolean canReadAhead(long streamId, long position) {
    if (hasCachedWork.getAsBoolean()
        || activeReads.size() >= MAX_ACTIVE_READ_COUNT
        || !hasFreeSlot(streamId)) {
      return false;
    }
    NavigableMap<Order, PendingRead> reads = getWaitingReads(streamId);
    return reads.isEmpty() || reads.firstKey().position() >= position;
  }

  /** Tells that a reader at {@code position} was served from the cache. */
  void addHit(long position) {
    hitPositions[nextHitIndex] = position;
    nextHitIndex = (nextHitIndex + 1) % hitPositions.length;
  }

  /** Tells that a started read has to go to the source. */
  void countMiss() {
    missCountSinceOldest++;
    hasMissSinceTick = true;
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
        for (PendingRead waiting : List.copyOf(getWaitingReads(read.streamId).values())) {
          overdueReads.add(removeWaitingRead(waiting));
        }
      }
    }
    if (activeReads.stream().filter(read -> read.timedOut).count() == MAX_ACTIVE_READ_COUNT) {
      overdueReads.addAll(readyReads);
      overdueReads.addAll(waitingReads);
      readyReads.clear();
      waitingReads.clear();
      waitingReadsByStreamId.clear();
    }
    if (!hasMissSinceTick && !waitingReads.isEmpty()) {
      missCountSinceOldest = OLDEST_READ_INTERVAL;
    }
    hasMissSinceTick = false;
    startReads();
    readDelayNanos = activeReads.isEmpty() ? 0 : activeReads.getFirst().activeNanos;
    overdueReads.forEach(read -> read.onTimeout.run());
  }

  /**
   * Queues a read after {@code position}.
   *
   * @param isReady returns true if the read need not wait for its turn, as when it hits the cache
   * @param starter must cause a call of {@link #finishRead} in a later task
   */
  void submitRead(
      long streamId,
      long position,
      BooleanSupplier isReady,
      Consumer<PendingRead> starter,
      Runnable onTimeout) {
    PendingRead read =
        new PendingRead(
            streamId, new Order(position, submittedCount++), isReady, starter, onTimeout);
    if (activeReads.stream().anyMatch(active -> active.timedOut && active.streamId == streamId)) {
      refusedReads.add(read);
    } else if (isReady.getAsBoolean()) {
      readyReads.add(read);
    } else {
      waitingReads.add(read);
      waitingReadsByStreamId.computeIfAbsent(streamId, _ -> new TreeMap<>()).put(read.order, read);
    }
    startReads();
  }

  void finishRead(PendingRead read, Runnable callback) {
    activeReads.remove(read);
    long maxExtensionNanos = Math.max(MAX_INITIAL_EXTENSION_NANOS, 2 * read.timeoutExtensionNanos);
    timeoutExtensionNanos =
        Math.max(Math.min(2 * read.activeNanos, maxExtensionNanos), timeoutExtensionNanos);
    promoteReadyReads(read);
    if (!read.timedOut) {
      callback.run();
    }
    startReads();
  }

  void startReads() {
    while (activeReads.size() < MAX_ACTIVE_READ_COUNT) {
      PendingRead read = readyReads.isEmpty() ? pollWaitingRead() : readyReads.remove();
      if (read == null) {
        return;
      }
      activeReads.add(read);
      read.starter.accept(read);
    }
  }

  /** Finds the waiting reads whose chunks {@code finishedRead} has cached. */
  private void promoteReadyReads(PendingRead finishedRead) {
    Order start = new Order(finishedRead.order.position(), 0);
    Map.Entry<Order, PendingRead> next;
    while ((next = getWaitingReads(finishedRead.streamId).ceilingEntry(start)) != null
        && next.getValue().isReady.getAsBoolean()) {
      readyReads.add(removeWaitingRead(next.getValue()));
    }
  }

  private @Nullable PendingRead pollWaitingRead() {
    if (waitingReads.isEmpty()) {
      return null;
    }
    if (missCountSinceOldest >= OLDEST_READ_INTERVAL) {
      missCountSinceOldest = 0;
      return removeWaitingRead(waitingReads.getFirst());
    }
    long maxPosition =
        hasCachedWork.getAsBoolean()
            ? Arrays.stream(hitPositions).min().orElseThrow()
            : Long.MAX_VALUE;
    for (NavigableMap<Order, PendingRead> reads : waitingReadsByStreamId.values()) {
      PendingRead read = reads.firstEntry().getValue();
      if (read.order.position() < maxPosition && hasFreeSlot(read.streamId)) {
        return removeWaitingRead(read);
      }
    }
    return null;
  }

  /** A read that has outlasted a whole tick may hang, so it does not count. */
  private boolean hasFreeSlot(long streamId) {
    int count = 0;
    for (PendingRead read : activeReads) {
      count += read.streamId == streamId && read.activeNanos <= DataPlaneConfig.TICK_NANOS ? 1 : 0;
    }
    return count < maxReadCountPerStream;
  }

  private NavigableMap<Order, PendingRead> getWaitingReads(long streamId) {
    return waitingReadsByStreamId.getOrDefault(streamId, Collections.emptyNavigableMap());
  }

  /** Also ends the turn of the read's stream. Returns {@code read}. */
  private PendingRead removeWaitingRead(PendingRead read) {
    waitingReads.remove(read);
    NavigableMap<Order, PendingRead> reads =
        Objects.requireNonNull(waitingReadsByStreamId.remove(read.streamId));
    reads.remove(read.order);
    if (!reads.isEmpty()) {
      waitingReadsByStreamId.put(read.streamId, reads);
    }
    return read;
  }
}
