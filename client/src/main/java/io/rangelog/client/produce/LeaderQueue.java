package io.rangelog.client.produce;

import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sendable records of one topic on one connection. It yields the records of its {@link
 * KeyQueue}s in send order, so a rerouted record precedes the newer backlog of its new leader.
 */
final class LeaderQueue {
  final TopicSender topic;
  final ClientProduceConnection connection;

  // The virtual times of the next request, which the scheduler maintains.
  long virtualStartBytes;
  long virtualEndBytes;

  private final RequestScheduler scheduler;

  /** The sendable queue that has yielded last. With one queue, the set is never touched. */
  private @Nullable KeyQueue currentQueue;

  /** The other sendable queues. A sort index is at most that of its queue's first unsent record. */
  private final TreeSet<KeyQueue> otherQueues =
      new TreeSet<>(Comparator.comparingLong(queue -> queue.sortIndex));

  private long unsentBytes;
  private long inFlightBytes;

  LeaderQueue(TopicSender topic, ClientProduceConnection connection, RequestScheduler scheduler) {
    this.topic = topic;
    this.connection = connection;
    this.scheduler = scheduler;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  void addInFlightBytes(long deltaBytes) {
    long previousBytes = inFlightBytes;
    inFlightBytes += deltaBytes;
    scheduler.onInFlightChange(this, previousBytes);
  }

  /** Returns the oldest sendable record, or null. */
  @Nullable PendingRecord peekRecord() {
    while (!otherQueues.isEmpty()
        && (currentQueue == null || otherQueues.first().sortIndex < getSendIndex(currentQueue))) {
      KeyQueue previous = currentQueue;
      currentQueue = otherQueues.pollFirst();
      if (previous != null) {
        addOtherQueue(previous);
      }
    }
    return currentQueue == null ? null : currentQueue.getFirstUnsentRecord();
  }

  /** Takes the change of the bytes that {@code queue} may send. */
  void updateKeyQueue(KeyQueue queue, long previousBytes, long sendableBytes) {
    if (queue == currentQueue) {
      currentQueue = sendableBytes == 0 ? null : queue;
    } else if (previousBytes == 0 && currentQueue == null) {
      currentQueue = queue;
    } else if (previousBytes == 0) {
      addOtherQueue(queue);
    } else if (sendableBytes == 0) {
      otherQueues.remove(queue);
    } else if (getSendIndex(queue) < queue.sortIndex) {
      otherQueues.remove(queue);
      addOtherQueue(queue);
    }
    long previousUnsentBytes = unsentBytes;
    unsentBytes += sendableBytes - previousBytes;
    scheduler.onUnsentChange(this, previousUnsentBytes);
    if (sendableBytes > previousBytes) {
      connection.onRecordsAdded(topic, sendableBytes - previousBytes);
    }
  }

  private void addOtherQueue(KeyQueue queue) {
    queue.sortIndex = getSendIndex(queue);
    otherQueues.add(queue);
  }

  private static long getSendIndex(KeyQueue queue) {
    return Objects.requireNonNull(queue.getFirstUnsentRecord()).sendIndex;
  }
}
