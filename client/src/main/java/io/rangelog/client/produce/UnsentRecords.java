package io.rangelog.client.produce;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The records that wait for the window of one connection, in one queue per topic. */
final class UnsentRecords {
  private static final class TopicQueue {
    final ArrayDeque<PendingRecord> records = new ArrayDeque<>();

    /** Whether a rerouted record follows newer ones. */
    boolean unsorted;
  }

  /** In the order of their next turns. No queue is empty. */
  private final Map<TopicSender, TopicQueue> queuesByTopic = new LinkedHashMap<>();

  private long sizeBytes;

  boolean isEmpty() {
    return queuesByTopic.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the topics that have records, in the order of their turns. */
  Iterable<TopicSender> getTopics() {
    return queuesByTopic.keySet();
  }

  Stream<PendingRecord> streamRecords() {
    return queuesByTopic.values().stream().flatMap(queue -> queue.records.stream());
  }

  void addRecord(PendingRecord record) {
    TopicQueue queue =
        queuesByTopic.computeIfAbsent(record.producer.topic, topic -> new TopicQueue());
    PendingRecord last = queue.records.peekLast();
    queue.unsorted |= last != null && last.sendIndex > record.sendIndex;
    queue.records.add(record);
    sizeBytes += record.encodedLength;
  }

  /**
   * Gives {@code topic} its turn. {@code sendRequest} gets the topic's records in send order, and
   * returns those that it has removed.
   */
  void serveTopic(
      TopicSender topic, Function<ArrayDeque<PendingRecord>, List<PendingRecord>> sendRequest) {
    TopicQueue queue = Objects.requireNonNull(queuesByTopic.remove(topic));
    if (queue.unsorted) {
      queue.unsorted = false;
      List<PendingRecord> sorted = queue.records.stream().sorted(PendingRecord.SEND_ORDER).toList();
      queue.records.clear();
      queue.records.addAll(sorted);
    }
    for (PendingRecord record : sendRequest.apply(queue.records)) {
      sizeBytes -= record.encodedLength;
    }
    if (!queue.records.isEmpty()) {
      queuesByTopic.put(topic, queue);
    }
  }

  void removeRecords(Predicate<PendingRecord> filter, Consumer<PendingRecord> action) {
    for (TopicQueue queue : queuesByTopic.values()) {
      for (int remaining = queue.records.size(); remaining > 0; remaining--) {
        PendingRecord record = queue.records.removeFirst();
        if (filter.test(record)) {
          sizeBytes -= record.encodedLength;
          action.accept(record);
        } else {
          queue.records.add(record);
        }
      }
    }
    queuesByTopic.values().removeIf(queue -> queue.records.isEmpty());
  }
}
