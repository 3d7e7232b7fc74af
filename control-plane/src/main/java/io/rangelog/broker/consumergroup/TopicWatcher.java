package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Polls the topics that have groups on this shard: once per topic, however many groups it has. */
final class TopicWatcher {
  private static final long POLL_INTERVAL_NANOS = 5_000_000_000L;

  /** What is known about one topic. */
  static final class Topic {
    private SliceLayout layout = SliceLayout.WITHOUT_ROUTES;
    private @Nullable String name;
    private boolean deleted;
    private long nextPollNanos;

    SliceLayout getLayout() {
      return layout;
    }

    boolean hasRoutes() {
      return !layout.equals(SliceLayout.WITHOUT_ROUTES);
    }

    /**
     * Returns whether no topic has both this ID and {@code topicName}. True is final: a name never
     * changes, and the topic's coordinator confirms its leadership before it reports a deletion.
     */
    boolean isMissing(String topicName) {
      return deleted || (name != null && !name.equals(topicName));
    }
  }

  private final EventLoop loop;
  private final RequestSender sender;
  private final Map<Long, Topic> topicsById = new HashMap<>();

  TopicWatcher(EventLoop loop, RequestSender sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Returns the latest knowledge, and starts to refresh it if it is old. */
  Topic watchTopic(long topicId) {
    long nowNanos = loop.getMonotonicNanos();
    boolean isNew = !topicsById.containsKey(topicId);
    Topic topic = topicsById.computeIfAbsent(topicId, _ -> new Topic());
    if (isNew || nowNanos - topic.nextPollNanos >= 0) {
      topic.nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
      sender.sendRequest(
          ControlRequest.newBuilder()
              .setTopicId(topicId)
              .setGetRoutes(GetRoutes.getDefaultInstance())
              .build(),
          response -> updateTopic(topic, response));
    }
    return topic;
  }

  /** Forgets the topics that {@link #watchTopic} is no longer called for. */
  void removeUnwatchedTopics() {
    long nowNanos = loop.getMonotonicNanos();
    topicsById.values().removeIf(topic -> nowNanos - topic.nextPollNanos > POLL_INTERVAL_NANOS);
  }

  private static void updateTopic(Topic topic, ControlResponse response) {
    if (response.hasRoutes()) {
      topic.name = response.getRoutes().getTopicName();
      topic.layout = new SliceLayout(response.getRoutes());
    } else if (response.getFailure().getCode() == StatusCode.TOPIC_NOT_FOUND) {
      topic.deleted = true;
    }
  }
}
