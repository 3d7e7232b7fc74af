package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a client produces to. Each new producer resolves its name with a request that is
 * sent after its creation began, so that it finds a topic that another client has recreated. Only
 * within a burst of creations is an answer reused, for the lease that the coordinator respects.
 */
final class TopicRegistry {
  /** New producers of a known topic must not depend on available metadata for longer than this. */
  private static final long FALLBACK_DELAY_NANOS = 1_000_000_000;

  /** A name that was resolved this often in a row, without a pause, is in a burst. */
  private static final int BURST_LOOKUP_COUNT = 64;

  private static final long BURST_PAUSE_NANOS = 1_000_000_000;

  /** Above this count of topics, each new one starts a search for deleted ones. */
  private static final int MAX_UNCHECKED_TOPIC_COUNT = 64;

  /** More than one, so that the checks outpace the creations. */
  private static final int CHECK_COUNT_PER_NEW_TOPIC = 2;

  private record KnownName(TopicSender topic, long sendNanos, int lookupCount) {}

  private record Waiter(Consumer<TopicSender> onResolved, Consumer<RangelogException> onFailure) {}

  private final LoopContext context;
  private final EventLoop loop;
  private final ControlClient control;
  private final TopicFactory topicFactory;
  private final Map<Long, TopicSender> topicsById = new LinkedHashMap<>();
  private final Map<String, KnownName> knownNames = new HashMap<>();
  private final Map<String, Lookup> lookups = new HashMap<>();

  /** The topics in the order of their next existence checks. */
  private final Queue<TopicSender> checkQueue = new ArrayDeque<>();

  /** The topics that need ticks. */
  private final Set<TopicSender> activeTopics = new LinkedHashSet<>();

  /** Creates the sender of a topic, which calls {@code onActive} when it starts to need ticks. */
  interface TopicFactory {
    TopicSender createTopic(Consumer<TopicSender> onActive, String name, Routes routes);
  }

  TopicRegistry(LoopContext context, ControlClient control, TopicFactory topicFactory) {
    this.context = context;
    this.loop = context.loop();
    this.control = control;
    this.topicFactory = topicFactory;
  }

  void resolveTopic(
      String name, Consumer<TopicSender> onResolved, Consumer<RangelogException> onFailure) {
    KnownName known = findKnownName(name, Limits.NAME_LEASE_NANOS);
    if (known != null && known.lookupCount() >= BURST_LOOKUP_COUNT) {
      onResolved.accept(known.topic());
      return;
    }
    Lookup lookup = lookups.get(name);
    if (lookup == null) {
      lookup = new Lookup(name);
      lookups.put(name, lookup);
      // The creations that are already queued on the loop share the request.
      loop.execute(lookup::start);
    }
    (lookup.sent ? lookup.laterWaiters : lookup.waiters).add(new Waiter(onResolved, onFailure));
    lookup.applyFallback();
  }

  /** Makes later calls resolve {@code name} with a new request, and without a fallback. */
  void invalidateName(String name) {
    knownNames.remove(name);
    lookups.remove(name);
  }

  @Nullable TopicSender findTopic(long topicId) {
    return topicsById.get(topicId);
  }

  Collection<TopicSender> getTopics() {
    return topicsById.values();
  }

  /** Ticks the active topics, and returns them. An idle topic costs nothing. */
  List<TopicSender> tickTopics(long nowNanos) {
    if (activeTopics.removeIf(TopicSender::isTerminated)) {
      topicsById.values().removeIf(TopicSender::isTerminated);
      checkQueue.removeIf(TopicSender::isTerminated);
      knownNames.values().removeIf(known -> known.topic().isTerminated());
    }
    List<TopicSender> topics = List.copyOf(activeTopics);
    topics.forEach(topic -> topic.onTick(nowNanos));
    activeTopics.removeIf(topic -> !topic.isActive());
    return topics;
  }

  private TopicSender createTopic(String name, Routes routes) {
    if (checkQueue.size() >= MAX_UNCHECKED_TOPIC_COUNT) {
      for (int count = 0; count < CHECK_COUNT_PER_NEW_TOPIC; count++) {
        TopicSender checkedTopic = checkQueue.remove();
        checkQueue.add(checkedTopic);
        loop.execute(() -> checkExistence(checkedTopic));
      }
    }
    TopicSender topic = topicFactory.createTopic(activeTopics::add, name, routes);
    checkQueue.add(topic);
    return topic;
  }

  /** Nothing else tells a client that a topic to which it no longer sends was deleted. */
  private void checkExistence(TopicSender topic) {
    control.sendRequest(
        createRoutesRequest().setTopicId(topic.getTopicId()),
        response -> {},
        error -> {
          if (error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
            // The topic terminates itself when its own request gets that answer.
            topic.scheduleRefresh();
          }
        });
  }

  private static ControlRequest.Builder createRoutesRequest() {
    return ControlRequest.newBuilder()
        .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.PRODUCE));
  }

  private @Nullable KnownName findKnownName(String name, long maxAgeNanos) {
    KnownName known = knownNames.get(name);
    return known != null
            && !known.topic().isTerminated()
            && loop.getMonotonicNanos() - known.sendNanos() < maxAgeNanos
        ? known
        : null;
  }

  /** {@code sendNanos} is the time of the request whose answer has confirmed the name. */
  private void storeName(String name, TopicSender topic, long sendNanos) {
    KnownName previous = findKnownName(name, BURST_PAUSE_NANOS);
    int lookupCount = previous == null ? 1 : previous.lookupCount() + 1;
    knownNames.put(name, new KnownName(topic, sendNanos, lookupCount));
  }

  private static List<Waiter> takeWaiters(List<Waiter> waiters) {
    List<Waiter> taken = List.copyOf(waiters);
    waiters.clear();
    return taken;
  }

  private final class Lookup {
    private final String name;
    private final List<Waiter> waiters = new ArrayList<>();

    /** The answer may be older than these calls, so they share the next request. */
    private final List<Waiter> laterWaiters = new ArrayList<>();

    /** Rises when the probes that were sent so far can no longer complete a waiter. */
    private int probeGeneration;

    private boolean probing;
    private EventLoop.Timer fallbackTimer = () -> {};
    private long sendNanos;
    private boolean sent;
    private boolean overdue;

    Lookup(String name) {
      this.name = name;
    }

    void start() {
      sent = true;
      sendNanos = loop.getMonotonicNanos();
      control.sendRequest(
          createRoutesRequest().setTopicName(name),
          response -> completeWaiters(response.getRoutes()),
          this::failWaiters);
      fallbackTimer =
          loop.schedule(
              FALLBACK_DELAY_NANOS,
              () -> {
                overdue = true;
                applyFallback();
              });
    }

    void applyFallback() {
      if (overdue && !probing && !(waiters.isEmpty() && laterWaiters.isEmpty())) {
        probing = true;
        sendProbes(/* isRetry= */ false);
      }
    }

    /**
     * A name is reused only after all streams of its topic are fenced. A committed probe thus shows
     * that the known topic had the name when the present waiters were added.
     */
    private void sendProbes(boolean isRetry) {
      KnownName known = findKnownName(name, Long.MAX_VALUE);
      if (known == null) {
        return;
      }
      // A retry asks any broker, because the topic's streams may have moved.
      List<String> addresses =
          new ArrayList<>(
              isRetry
                  ? context.brokers().listAddresses()
                  : known.topic().listAvailableLeaders(loop.getMonotonicNanos()));
      int generation = probeGeneration;
      int laterCount = laterWaiters.size();
      long probeNanos = loop.getMonotonicNanos();
      int probeCount = Math.min(addresses.size(), isRetry ? LeaderProbe.MAX_BATCH_COUNT : 1);
      for (int index = 0; index < probeCount; index++) {
        LeaderProbe.sendProbe(
            context,
            addresses.remove(loop.getRandom().nextInt(addresses.size())),
            known.topic().getTopicId(),
            intervals -> {
              if (generation == probeGeneration) {
                completeFallback(known.topic(), laterCount, probeNanos);
              }
            });
      }
      fallbackTimer = loop.schedule(FALLBACK_DELAY_NANOS, () -> sendProbes(/* isRetry= */ true));
    }

    private void completeFallback(TopicSender topic, int laterCount, long probeNanos) {
      stopFallback();
      if (equals(lookups.get(name))) {
        // A burst of creations must not open a connection for each.
        storeName(name, topic, probeNanos);
      }
      waiters.addAll(takeWaiters(laterWaiters.subList(0, laterCount)));
      takeWaiters(waiters).forEach(waiter -> waiter.onResolved().accept(topic));
      applyFallback();
    }

    private void stopFallback() {
      fallbackTimer.cancel();
      probeGeneration++;
      probing = false;
    }

    private void completeWaiters(Routes routes) {
      TopicSender topic =
          topicsById.computeIfAbsent(routes.getTopicId(), id -> createTopic(name, routes));
      if (finish()) {
        storeName(name, topic, sendNanos);
      }
      resubmitLaterWaiters();
      waiters.forEach(waiter -> waiter.onResolved().accept(topic));
    }

    private void failWaiters(RangelogException error) {
      if (finish() && error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
        knownNames.remove(name);
      }
      if (error.getCode() == ErrorCode.TIMEOUT) {
        waiters.addAll(takeWaiters(laterWaiters));
      }
      resubmitLaterWaiters();
      waiters.forEach(waiter -> waiter.onFailure().accept(error));
    }

    /** Returns false if the name was invalidated meanwhile. */
    private boolean finish() {
      stopFallback();
      return lookups.remove(name, this);
    }

    private void resubmitLaterWaiters() {
      laterWaiters.forEach(waiter -> resolveTopic(name, waiter.onResolved(), waiter.onFailure()));
    }
  }
}
