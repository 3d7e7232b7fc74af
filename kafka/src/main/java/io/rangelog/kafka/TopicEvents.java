package io.rangelog.kafka;

import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The time of the last event of one kind, for the topics that had one most recently. Thread-safe.
 */
final class TopicEvents {
  private static final int MAX_TOPIC_COUNT = 4096;

  private final LinkedHashMap<String, Long> eventNanosByTopic = new LinkedHashMap<>();

  synchronized void addEvent(String topic) {
    eventNanosByTopic.putLast(topic, System.nanoTime());
    if (eventNanosByTopic.size() > MAX_TOPIC_COUNT) {
      eventNanosByTopic.pollFirstEntry();
    }
  }

  synchronized boolean hasEventWithin(String topic, Duration period) {
    Long eventNanos = eventNanosByTopic.get(topic);
    return eventNanos != null && System.nanoTime() - eventNanos < period.toNanos();
  }
}
