package io.rangelog.broker.security;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rights name topics, but frames name topic IDs and stream IDs. An ID is never reused, so a cached
 * answer never becomes wrong. A name is fetched when the topic's first stream arrives, so that
 * produce and consume continue without metadata. Thread-safe, except where stated.
 */
final class TopicNames {
  private static final long RETRY_DELAY_NANOS = 200_000_000;

  /** Deleted topics stay cached, so the cache is emptied at this size. */
  private static final int MAX_NAME_COUNT = 1 << 16;

  private final EventLoop controlLoop;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> router;
  private final Map<Long, Long> topicIdsByStreamId = new ConcurrentHashMap<>();
  private final Map<Long, String> namesByTopicId = new ConcurrentHashMap<>();
  private final Set<Long> fetchingTopicIds = ConcurrentHashMap.newKeySet();

  TopicNames(EventLoop controlLoop, BiConsumer<ControlRequest, Consumer<ControlResponse>> router) {
    this.controlLoop = controlLoop;
    this.router = router;
  }

  void addStream(long streamId, long topicId) {
    topicIdsByStreamId.put(streamId, topicId);
    findOrFetchName(topicId);
  }

  void removeStream(long streamId) {
    topicIdsByStreamId.remove(streamId);
  }

  /** Returns null if the stream has no copy on this broker. */
  @Nullable Long findTopicId(long streamId) {
    return topicIdsByStreamId.get(streamId);
  }

  @Nullable String findCachedName(long topicId) {
    return namesByTopicId.get(topicId);
  }

  /** The fetch retries, so {@code topicId} must be that of a local stream and not client input. */
  @Nullable String findOrFetchName(long topicId) {
    String name = namesByTopicId.get(topicId);
    if (name == null && fetchingTopicIds.add(topicId)) {
      controlLoop.execute(() -> fetchName(topicId));
    }
    return name;
  }

  /** Runs one of the callbacks, possibly inline. Only the control loop may call this. */
  void resolveName(long topicId, Consumer<String> onName, Consumer<ControlResponse> onFailure) {
    String cachedName = namesByTopicId.get(topicId);
    if (cachedName != null) {
      onName.accept(cachedName);
      return;
    }
    router.accept(
        ControlRequest.newBuilder()
            .setTopicId(topicId)
            .setDescribeTopic(DescribeTopic.getDefaultInstance())
            .build(),
        response -> {
          if (!response.hasTopicState()) {
            onFailure.accept(response);
            return;
          }
          if (namesByTopicId.size() >= MAX_NAME_COUNT) {
            namesByTopicId.clear();
          }
          namesByTopicId.put(topicId, response.getTopicState().getName());
          onName.accept(response.getTopicState().getName());
        });
  }

  private void fetchName(long topicId) {
    resolveName(
        topicId,
        _ -> fetchingTopicIds.remove(topicId),
        response -> {
          if (response.getFailure().getCode() == StatusCode.TOPIC_NOT_FOUND) {
            fetchingTopicIds.remove(topicId);
          } else {
            controlLoop.schedule(RETRY_DELAY_NANOS, () -> fetchName(topicId));
          }
        });
  }
}
