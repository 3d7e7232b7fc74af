package io.rangelog.kafka;

import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The topics for which this listener has recently failed to store a batch. It cannot tell whether
 * its own broker is cut off, so it names another broker as their leader. Thread-safe.
 */
final class UnavailableTopics {
  private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_TOPIC_COUNT = 4096;

  private final LinkedHashMap<String, Deadline> deadlinesByTopic = new LinkedHashMap<>();

  synchronized void addTopic(String topic) {
    deadlinesByTopic.putLast(topic, Deadline.createAfter(EXPIRY_TIMEOUT));
    if (deadlinesByTopic.size() > MAX_TOPIC_COUNT) {
      deadlinesByTopic.pollFirstEntry();
    }
  }

  synchronized boolean containsTopic(String topic) {
    Deadline deadline = deadlinesByTopic.get(topic);
    return deadline != null && !deadline.hasPassed();
  }
}
