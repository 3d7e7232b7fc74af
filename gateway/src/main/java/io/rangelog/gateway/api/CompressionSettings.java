package io.rangelog.gateway.api;

import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.ClientPool.SessionHandler;
import io.rangelog.protocol.TopicDefaults;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps responses with records uncompressed, unless their topic's setting allows it. Thread-safe.
 */
final class CompressionSettings {
  private static final long REFRESH_INTERVAL_NANOS = 5_000_000_000L;

  /** Group workers continue without the topic's coordinator, so its silence must cost little. */
  private static final long LOOKUP_TIMEOUT_MILLIS = 500;

  /** The entries of deleted topics stay, so the cache is emptied at this size. */
  private static final int MAX_TOPIC_COUNT = 4096;

  private record Lookup(long startNanos, CompletableFuture<Boolean> isAllowed) {}

  private final Map<String, Lookup> lookupsByTopic = new ConcurrentHashMap<>();

  /** The path of {@code handler} must have the parameter {@code topic}. */
  SessionHandler wrapHandler(SessionHandler handler) {
    return (request, session) -> {
      String topic = request.getPathParameter("topic");
      return handler
          .handleRequest(request, session)
          .withCompressionCheck(() -> isAllowed(session, topic));
    };
  }

  private boolean isAllowed(Session session, String topic) {
    if (lookupsByTopic.size() >= MAX_TOPIC_COUNT) {
      lookupsByTopic.clear();
    }
    long nowNanos = System.nanoTime();
    return lookupsByTopic
        .compute(
            topic,
            (_, last) ->
                last != null && nowNanos - last.startNanos() < REFRESH_INTERVAL_NANOS
                    ? last
                    : new Lookup(nowNanos, startLookup(session, topic)))
        .isAllowed()
        .join();
  }

  private static CompletableFuture<Boolean> startLookup(Session session, String topic) {
    return session
        .getClient()
        .getAdmin()
        .describeTopicAsync(topic, /* includeRanges= */ false)
        .handle((state, _) -> state != null && TopicDefaults.isCompressed(state.getSettings()))
        .completeOnTimeout(false, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
