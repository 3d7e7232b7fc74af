package io.rangelog.client.produce;

import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares the window of one connection among its topics, by fair queueing. Virtual time counts the
 * bytes that a topic with a backlog has sent, and the request that would end first in that time
 * goes next. A quiet topic therefore precedes all backlogs.
 *
 * <p>A topic with a backlog waits until it can send a large request. Many backlogs therefore take
 * turns with the whole window, instead of each sending a few records at a time.
 */
final class RequestScheduler {
  /** This many topics can always have requests in flight together. */
  private static final int MIN_CONCURRENT_TOPIC_COUNT = 4;

  /** A larger request saves the broker little more work per record. */
  private static final long LARGE_REQUEST_BYTES = 16 << 10;

  private static final Comparator<LeaderQueue> END_ORDER =
      Comparator.<LeaderQueue>comparingLong(queue -> queue.virtualEndBytes)
          .thenComparingLong(queue -> queue.topic.getTopicId());

  // The queues with unsent records: those without records in flight, and the others.
  private final TreeSet<LeaderQueue> idleQueues = new TreeSet<>(END_ORDER);
  private final TreeSet<LeaderQueue> busyQueues = new TreeSet<>(END_ORDER);

  /** The queue whose request is being written. It is in neither set. */
  private @Nullable LeaderQueue servedQueue;

  private long virtualBytes;
  private long unsentBytes;
  private long inFlightBytes;
  private int inFlightTopicCount;

  long getUnsentBytes() {
    return unsentBytes;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Returns the queue that may send next within a window of {@code windowBytes}, or null. */
  @Nullable LeaderQueue selectQueue(long windowBytes) {
    LeaderQueue idleQueue =
        idleQueues.isEmpty() || !canSend(idleQueues.first(), windowBytes)
            ? null
            : idleQueues.first();
    // The first few may have used up their shares, for example because their keys are stalled.
    LeaderQueue busyQueue = busyQueues.isEmpty() ? null : busyQueues.first();
    for (int count = 0; busyQueue != null && count < MIN_CONCURRENT_TOPIC_COUNT; count++) {
      if (idleQueue != null && END_ORDER.compare(idleQueue, busyQueue) < 0) {
        break;
      }
      if (canSend(busyQueue, windowBytes)) {
        return busyQueue;
      }
      busyQueue = busyQueues.higher(busyQueue);
    }
    return idleQueue;
  }

  /**
   * Returns what {@code queue} may still send within {@code windowBytes}. It always has an equal
   * share of that limit, so it does not wait for the acknowledgements of another topic's backlog.
   */
  long computeFreeBytes(LeaderQueue queue, long windowBytes) {
    int topicCount = inFlightTopicCount + (queue.getInFlightBytes() == 0 ? 1 : 0);
    return Math.max(
        windowBytes - inFlightBytes, windowBytes / topicCount - queue.getInFlightBytes());
  }

  /** Runs {@code sendRequest}, and charges {@code queue} for the records that it has taken. */
  void serveQueue(LeaderQueue queue, Runnable sendRequest) {
    getQueues(queue.getInFlightBytes()).remove(queue);
    // No request that still waits starts before this time.
    virtualBytes = Math.max(virtualBytes, queue.virtualEndBytes - LARGE_REQUEST_BYTES);
    long previousBytes = queue.getUnsentBytes();
    servedQueue = queue;
    sendRequest.run();
    servedQueue = null;
    queue.virtualStartBytes =
        Math.max(queue.virtualStartBytes, virtualBytes) + previousBytes - queue.getUnsentBytes();
    if (queue.getUnsentBytes() > 0) {
      addQueue(queue);
    }
  }

  void onUnsentChange(LeaderQueue queue, long previousBytes) {
    unsentBytes += queue.getUnsentBytes() - previousBytes;
    if (queue != servedQueue && previousBytes == 0) {
      queue.virtualStartBytes = Math.max(queue.virtualStartBytes, virtualBytes);
      addQueue(queue);
    } else if (queue != servedQueue && queue.getUnsentBytes() == 0) {
      getQueues(queue.getInFlightBytes()).remove(queue);
    }
  }

  void onInFlightChange(LeaderQueue queue, long previousBytes) {
    inFlightBytes += queue.getInFlightBytes() - previousBytes;
    if (previousBytes == 0 || queue.getInFlightBytes() == 0) {
      inFlightTopicCount += previousBytes == 0 ? 1 : -1;
      if (queue != servedQueue && queue.getUnsentBytes() > 0) {
        getQueues(previousBytes).remove(queue);
        getQueues(queue.getInFlightBytes()).add(queue);
      }
    }
  }

  private void addQueue(LeaderQueue queue) {
    queue.virtualEndBytes =
        queue.virtualStartBytes + Math.min(queue.getUnsentBytes(), LARGE_REQUEST_BYTES);
    getQueues(queue.getInFlightBytes()).add(queue);
  }

  private boolean canSend(LeaderQueue queue, long windowBytes) {
    long largeBytes = Math.min(LARGE_REQUEST_BYTES, windowBytes / MIN_CONCURRENT_TOPIC_COUNT);
    return computeFreeBytes(queue, windowBytes)
        >= Math.max(1, Math.min(queue.getUnsentBytes(), largeBytes));
  }

  private Set<LeaderQueue> getQueues(long queueInFlightBytes) {
    return queueInFlightBytes == 0 ? idleQueues : busyQueues;
  }
}
