package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a client produces to. Each new producer resolves its name again, so that it finds
 * a topic that another client has recreated. Only within a burst of creations is the result reused,
 * for a second.
 */
final class TopicRegistry {
  private static final long NAME_CACHE_NANOS = 1_000_000_000;

  /** A name that was resolved this often in a row, without a pause, is in a burst. */
  private static final int BURST_LOOKUP_COUNT = 64;

  private record CachedName(TopicSender topic, long resolvedNanos, int lookupCount) {}

  private record Waiter(Consumer<TopicSender> onResolved, Consumer<RangelogException> onFailure) {}

  private final EventLoop loop;
  private final ControlClient control;
  private final BiFunction<String, Routes, TopicSender> topicFactory;
  private final Map<Long, TopicSender> topicsById = new LinkedHashMap<>();
  private final Map<String, CachedName> cachedNames = new HashMap<>();
  private final Map<String, Lookup> lookups = new HashMap<>();

  TopicRegistry(
      EventLoop loop, ControlClient control, BiFunction<String, Routes, TopicSender> topicFactory) {
    this.loop = loop;
    this.control = control;
    this.topicFactory = topicFactory;
  }

  void resolveTopic(
      String name, Consumer<TopicSender> onResolved, Consumer<RangelogException> onFailure) {
    CachedName cached = cachedNames.get(name);
    TopicSender previous = cached == null || cached.topic().isTerminated() ? null : cached.topic();
    if (previous != null && getRecentLookupCount(name) >= BURST_LOOKUP_COUNT) {
      onResolved.accept(previous);
      return;
    }
    Lookup lookup = lookups.get(name);
    if (lookup == null) {
      lookup = new Lookup(name);
      lookups.put(name, lookup);
      lookup.start(previous);
    }
    lookup.waiters.add(new Waiter(onResolved, onFailure));
  }

  /** Makes later calls resolve {@code name} with a new request. */
  void invalidateName(String name) {
    cachedNames.remove(name);
    lookups.remove(name);
  }

  @Nullable TopicSender findTopic(long topicId) {
    return topicsById.get(topicId);
  }

  Collection<TopicSender> getTopics() {
    return topicsById.values();
  }

  void removeTerminatedTopics() {
    topicsById.values().removeIf(TopicSender::isTerminated);
  }

  private int getRecentLookupCount(String name) {
    CachedName cached = cachedNames.get(name);
    return cached != null && loop.getMonotonicNanos() - cached.resolvedNanos() < NAME_CACHE_NANOS
        ? cached.lookupCount()
        : 0;
  }

  private final class Lookup {
    private final String name;
    private final List<Waiter> waiters = new ArrayList<>();

    Lookup(String name) {
      this.name = name;
    }

    void start(@Nullable TopicSender previous) {
      control.sendRequest(
          ControlRequest.newBuilder()
              .setTopicName(name)
              .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.PRODUCE)),
          response ->
              completeWaiters(
                  getOrCreateTopic(response.getRoutes()), getRecentLookupCount(name) + 1),
          this::failWaiters);
      if (previous != null) {
        // New producers of a known topic must not depend on available metadata.
        loop.schedule(NAME_CACHE_NANOS, () -> completeWaiters(previous, BURST_LOOKUP_COUNT));
      }
    }

    private TopicSender getOrCreateTopic(Routes routes) {
      return topicsById.computeIfAbsent(
          routes.getTopicId(), id -> topicFactory.apply(name, routes));
    }

    private void completeWaiters(TopicSender topic, int lookupCount) {
      if (lookups.remove(name, this)) {
        cachedNames.put(name, new CachedName(topic, loop.getMonotonicNanos(), lookupCount));
      }
      waiters.forEach(waiter -> waiter.onResolved().accept(topic));
      waiters.clear();
    }

    private void failWaiters(RangelogException error) {
      if (lookups.remove(name, this) && error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
        cachedNames.remove(name);
      }
      waiters.forEach(waiter -> waiter.onFailure().accept(error));
      waiters.clear();
    }
  }
}
