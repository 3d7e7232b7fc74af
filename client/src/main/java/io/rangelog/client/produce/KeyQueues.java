package io.rangelog.client.produce;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyQueue}s that tile the hash space of one topic.
 *
 * <p>A new route boundary splits its queue by repeated halving, and queues with unsent records are
 * never merged. A waiting record is therefore moved at most once per bit of the boundaries, however
 * many route changes it outlasts.
 */
final class KeyQueues {
  /** A queue with so few records is split at the boundary itself. */
  private static final int MAX_DIRECT_SPLIT_COUNT = 32;

  private final IntervalMap<KeyQueue> queues = new IntervalMap<>();
  private long waitingBytes;

  KeyQueues() {
    queues.put(HashInterval.ALL, new KeyQueue(this, HashInterval.ALL));
  }

  KeyQueue getQueue(long keyHash) {
    return Objects.requireNonNull(queues.get(keyHash));
  }

  /** Returns the buffer bytes of the records that no connection may transmit. */
  long getWaitingBytes() {
    return waitingBytes;
  }

  void addWaitingBytes(long deltaBytes) {
    waitingBytes += deltaBytes;
  }

  /** Returns the queues that overlap {@code interval}. */
  List<KeyQueue> listQueues(HashInterval interval) {
    return queues.getEntries(interval).stream().map(IntervalMap.Entry::value).toList();
  }

  /** Splits queues so that some tile {@code interval} exactly, and returns those. */
  List<KeyQueue> isolateQueues(HashInterval interval) {
    splitAt(interval.first());
    splitAt(interval.last() + 1);
    return listQueues(interval);
  }

  /** Returns whether a record waits in a queue that overlaps {@code interval}. */
  boolean hasWaitingRecord(HashInterval interval) {
    KeyQueue queue = getQueue(interval.first());
    while (queue.getWaitingBytes() == 0 && !queue.interval.contains(interval.last())) {
      queue = getQueue(queue.interval.last() + 1);
    }
    return queue.getWaitingBytes() > 0;
  }

  /** Returns the oldest record of the queues that overlap {@code interval}. */
  @Nullable PendingRecord findOldestRecord(HashInterval interval) {
    return listQueues(interval).stream()
        .map(KeyQueue::getOldestRecord)
        .filter(Objects::nonNull)
        .min(PendingRecord.SEND_ORDER)
        .orElse(null);
  }

  /** Merges adjacent queues without unsent records. {@code interval} must have a single route. */
  void mergeQueues(HashInterval interval) {
    List<KeyQueue> adjacentQueues = new ArrayList<>();
    for (KeyQueue queue : listQueues(interval)) {
      if (queue.getFirstUnsentRecord() == null) {
        adjacentQueues.add(queue);
      } else {
        replaceWithOneQueue(adjacentQueues);
        adjacentQueues.clear();
      }
    }
    replaceWithOneQueue(adjacentQueues);
  }

  /**
   * Passes the newest waiting records of {@code intervals} to {@code fail} until {@code
   * targetBytes} are freed, and returns the bytes freed. Each interval keeps its oldest record,
   * within a total of {@code maxProbeBytes}: without a record to probe it, a route would count as
   * available again.
   */
  long shedRecords(
      List<HashInterval> intervals,
      long targetBytes,
      long maxProbeBytes,
      Consumer<PendingRecord> fail) {
    PriorityQueue<PendingRecord> candidates =
        new PriorityQueue<>(PendingRecord.SEND_ORDER.reversed());
    List<PendingRecord> keptRecords = new ArrayList<>();
    long probeBytes = 0;
    for (HashInterval interval : intervals) {
      List<KeyQueue> waitingQueues =
          listQueues(interval).stream().filter(queue -> queue.getWaitingBytes() > 0).toList();
      waitingQueues.forEach(queue -> candidates.add(queue.getNewestUnsentRecord()));
      PendingRecord oldest =
          waitingQueues.stream()
              .map(KeyQueue::getFirstUnsentRecord)
              .min(PendingRecord.SEND_ORDER)
              .orElse(null);
      if (oldest != null && probeBytes + oldest.getBufferBytes() <= maxProbeBytes) {
        probeBytes += oldest.getBufferBytes();
        keptRecords.add(oldest);
      }
    }
    long initialBytes = waitingBytes;
    while (initialBytes - waitingBytes < targetBytes && !candidates.isEmpty()) {
      PendingRecord record = candidates.remove();
      KeyQueue queue = Objects.requireNonNull(record.queue);
      if (record != queue.getFirstUnsentRecord() || !keptRecords.contains(record)) {
        fail.accept(record);
        if (queue.getWaitingBytes() > 0) {
          candidates.add(queue.getNewestUnsentRecord());
        }
      }
    }
    return initialBytes - waitingBytes;
  }

  /** Makes {@code boundary} the first hash of a queue. */
  private void splitAt(long boundary) {
    for (KeyQueue queue = getQueue(boundary);
        queue.interval.first() != boundary;
        queue = getQueue(boundary)) {
      long first = queue.interval.first();
      long last = queue.interval.last();
      long upperFirst =
          queue.getRecordCount() <= MAX_DIRECT_SPLIT_COUNT
              ? boundary
              : last & -Long.highestOneBit(first ^ last);
      KeyQueue lower = queue.createSibling(new HashInterval(first, upperFirst - 1));
      KeyQueue upper = queue.createSibling(new HashInterval(upperFirst, last));
      for (PendingRecord record : queue.discard()) {
        (upper.interval.contains(record.keyHash) ? upper : lower).linkRecord(record);
      }
      addQueue(lower);
      addQueue(upper);
    }
  }

  private void replaceWithOneQueue(List<KeyQueue> adjacentQueues) {
    if (adjacentQueues.size() > 1) {
      KeyQueue first = adjacentQueues.get(0);
      KeyQueue last = adjacentQueues.get(adjacentQueues.size() - 1);
      KeyQueue merged =
          first.createSibling(new HashInterval(first.interval.first(), last.interval.last()));
      List<PendingRecord> records = new ArrayList<>();
      adjacentQueues.forEach(queue -> records.addAll(queue.discard()));
      // Within each key, this is the send order. KeyQueue.takeBackRecords relies on it across keys.
      records.sort(Comparator.comparingLong(record -> record.serial));
      records.forEach(merged::linkRecord);
      addQueue(merged);
    }
  }

  private void addQueue(KeyQueue queue) {
    queues.put(queue.interval, queue);
    queue.publishSizes();
  }
}
