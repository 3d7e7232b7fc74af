package io.rangelog.client.lookup;

import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.NameResolver;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.KeyLocations;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LocateKey;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches and caches the routes and the sealed runs that lookups need. */
final class LookupMetadata {
  private static final int MAX_TOPIC_COUNT = 256;

  /** Bounds how long a lookup may still ask a replica for a run that retention has deleted. */
  private static final long PAGE_TIMEOUT_NANOS = 1_000_000_000;

  /** Bounds the requests of a client whose many lookups wait for a failover or a slow broker. */
  private static final long MIN_REFRESH_INTERVAL_NANOS = 20_000_000;

  record TopicRoutes(long topicId, IntervalMap<String> leaderAddresses, Routes message) {}

  /**
   * Names the runs at or below a position. They are the same for as long as {@code activeRun}
   * commits barriers, because an accepted loss ends the active runs of its keys.
   *
   * @param activeRun without its end, or empty if {@code throughPosition} follows from a barrier
   */
  record PageKey(long topicId, KeyRun activeRun, long throughPosition) {}

  /** The runs that precede an active run. */
  record FirstPage(PageKey key, KeyLocations page) {}

  private record Waiter<T>(Consumer<T> onResult, Consumer<RangelogException> onFailure) {}

  private final EventLoop loop;
  private final ControlClient control;

  /** The least recently fetched comes first. */
  private final Map<String, TopicRoutes> routesByName = new LinkedHashMap<>();

  private final Map<PageKey, IntervalMap<KeyLocations>> pagesByKey = new HashMap<>();
  private final Map<Long, IntervalMap<FirstPage>> firstPagesByTopicId = new HashMap<>();
  private final Map<String, List<Waiter<TopicRoutes>>> routeWaitersByName = new HashMap<>();
  private final Map<PageKey, List<Waiter<KeyLocations>>> pageWaitersByKey = new HashMap<>();
  private long pagesClearedNanos;
  private long refreshNanos;

  LookupMetadata(EventLoop loop, ControlClient control) {
    this.loop = loop;
    this.control = control;
    this.pagesClearedNanos = loop.getMonotonicNanos();
    this.refreshNanos = pagesClearedNanos - MIN_REFRESH_INTERVAL_NANOS;
  }

  /** Passes the cached routes inline, unless they are {@code outdated}. */
  void getRoutes(
      String topicName,
      @Nullable TopicRoutes outdated,
      Consumer<TopicRoutes> onResult,
      Consumer<RangelogException> onFailure) {
    TopicRoutes cached = routesByName.get(topicName);
    if (cached != null && !Objects.equals(cached, outdated)) {
      onResult.accept(cached);
      return;
    }
    shareRequest(
        routeWaitersByName,
        topicName,
        /* isRefresh= */ cached != null,
        new Waiter<>(onResult, onFailure),
        shared ->
            control.sendRequest(
                NameResolver.createRequest(topicName),
                response -> shared.onResult().accept(storeRoutes(topicName, response.getRoutes())),
                shared.onFailure()));
  }

  /** Passes the cached page inline, unless it is {@code outdated}. */
  void getPage(
      PageKey key,
      long keyHash,
      @Nullable KeyLocations outdated,
      Consumer<KeyLocations> onResult,
      Consumer<RangelogException> onFailure) {
    removeExpiredPages();
    IntervalMap<KeyLocations> pages = pagesByKey.get(key);
    KeyLocations cached = pages == null ? null : pages.get(keyHash);
    if (cached != null && !Objects.equals(cached, outdated)) {
      onResult.accept(cached);
      return;
    }
    Consumer<KeyLocations> onSharedPage =
        page -> {
          if (HashInterval.fromProto(page.getInterval()).contains(keyHash)) {
            onResult.accept(page);
          } else {
            fetchPage(key, keyHash, new Waiter<>(onResult, onFailure));
          }
        };
    shareRequest(
        pageWaitersByKey,
        key,
        /* isRefresh= */ cached != null,
        new Waiter<>(onSharedPage, onFailure),
        shared -> fetchPage(key, keyHash, shared));
  }

  /** Returns a page that is right only if the key still has its active run. */
  @Nullable FirstPage findFirstPage(long topicId, long keyHash) {
    removeExpiredPages();
    IntervalMap<FirstPage> pages = firstPagesByTopicId.get(topicId);
    return pages == null ? null : pages.get(keyHash);
  }

  void removeExpiredPages() {
    if (loop.getMonotonicNanos() - pagesClearedNanos >= PAGE_TIMEOUT_NANOS) {
      pagesClearedNanos = loop.getMonotonicNanos();
      pagesByKey.clear();
      firstPagesByTopicId.clear();
    }
  }

  private void fetchPage(PageKey key, long keyHash, Waiter<KeyLocations> waiter) {
    control.sendRequest(
        ControlRequest.newBuilder()
            .setTopicId(key.topicId())
            .setLocateKey(
                LocateKey.newBuilder()
                    .setKeyHash(keyHash)
                    .setThroughPosition(key.throughPosition())),
        response -> {
          KeyLocations page = response.getKeyLocations();
          pagesByKey
              .computeIfAbsent(key, unused -> new IntervalMap<>())
              .put(HashInterval.fromProto(page.getInterval()), page);
          if (key.throughPosition() == key.activeRun().getAfterPosition()) {
            firstPagesByTopicId
                .computeIfAbsent(key.topicId(), unused -> new IntervalMap<>())
                .put(HashInterval.fromProto(page.getInterval()), new FirstPage(key, page));
          }
          waiter.onResult().accept(page);
        },
        waiter.onFailure());
  }

  private TopicRoutes storeRoutes(String topicName, Routes routes) {
    IntervalMap<String> leaderAddresses = new IntervalMap<>();
    for (Routes.Run run : routes.getRunsList()) {
      leaderAddresses.put(HashInterval.fromProto(run.getInterval()), run.getLeaderAddress());
    }
    TopicRoutes stored = new TopicRoutes(routes.getTopicId(), leaderAddresses, routes);
    routesByName.remove(topicName);
    routesByName.put(topicName, stored);
    if (routesByName.size() > MAX_TOPIC_COUNT) {
      routesByName.remove(routesByName.keySet().iterator().next());
    }
    return stored;
  }

  /** Calls {@code startRequest} unless a request for {@code key} is pending already. */
  private <K, T> void shareRequest(
      Map<K, List<Waiter<T>>> waitersByKey,
      K key,
      boolean isRefresh,
      Waiter<T> waiter,
      Consumer<Waiter<T>> startRequest) {
    List<Waiter<T>> waiters = waitersByKey.computeIfAbsent(key, unused -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() > 1) {
      return;
    }
    Waiter<T> shared =
        new Waiter<>(
            result -> {
              waitersByKey.remove(key);
              waiters.forEach(each -> each.onResult().accept(result));
            },
            error -> {
              waitersByKey.remove(key);
              waiters.forEach(each -> each.onFailure().accept(error));
            });
    loop.schedule(isRefresh ? claimRefreshDelayNanos() : 0, () -> startRequest.accept(shared));
  }

  private long claimRefreshDelayNanos() {
    long nowNanos = loop.getMonotonicNanos();
    if (refreshNanos - nowNanos <= 0) {
      refreshNanos = nowNanos + Math.max(0, refreshNanos + MIN_REFRESH_INTERVAL_NANOS - nowNanos);
    }
    return refreshNanos - nowNanos;
  }
}
