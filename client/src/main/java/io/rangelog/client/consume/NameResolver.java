package io.rangelog.client.consume;

import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the present topic of a name for readers. Used on the loop.
 *
 * <p>A name is reused only after all streams of its earlier topic are fenced. A barrier that one of
 * them commits therefore proves, without the coordinator, that the name still had that topic when
 * the barrier was requested.
 */
public final class NameResolver {
  /** A barrier is a write, so it is requested only if the coordinator is this late. */
  private static final long BARRIER_DELAY_NANOS = 200_000_000;

  private static final long BARRIER_RETRY_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_TOPIC_COUNT = 256;

  private record KnownTopic(long topicId, List<String> leaderAddresses) {}

  private final EventLoop loop;
  private final ControlClient control;
  private final BarrierRequester barriers;

  /** The least recently resolved comes first. */
  private final Map<String, KnownTopic> topicsByName = new LinkedHashMap<>();

  private boolean closed;

  public NameResolver(ControlClient control, BarrierRequester barriers) {
    this.loop = barriers.getContext().loop();
    this.control = control;
    this.barriers = barriers;
  }

  public void close() {
    closed = true;
  }

  public static ControlRequest.Builder createRequest(String topicName) {
    return ControlRequest.newBuilder()
        .setTopicName(topicName)
        .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.CONSUME));
  }

  void resolveName(
      String topicName, Consumer<Routes> onResolved, Consumer<RangelogException> onFailure) {
    sendLookup(createRequest(topicName), onResolved, onFailure);
  }

  /**
   * As {@link #resolveName}, but the last known leaders of {@code expectedTopicId} may answer in
   * place of the coordinator. The routes then have only that ID.
   */
  void confirmName(
      String topicName,
      long expectedTopicId,
      Consumer<Routes> onResolved,
      Consumer<RangelogException> onFailure) {
    KnownTopic topic = topicsByName.get(topicName);
    if (topic == null || topic.topicId() != expectedTopicId) {
      resolveName(topicName, onResolved, onFailure);
    } else {
      new Confirmation(createRequest(topicName), topic, onResolved).sendRequests(onFailure);
    }
  }

  private void sendLookup(
      ControlRequest.Builder request,
      Consumer<Routes> onResolved,
      Consumer<RangelogException> onFailure) {
    control.sendRequest(
        request,
        response -> {
          storeTopic(request.getTopicName(), response.getRoutes());
          onResolved.accept(response.getRoutes());
        },
        onFailure);
  }

  private void storeTopic(String topicName, Routes routes) {
    List<String> leaderAddresses =
        routes.getRunsList().stream()
            .map(Routes.Run::getLeaderAddress)
            .filter(address -> !address.isEmpty())
            .distinct()
            .toList();
    topicsByName.remove(topicName);
    topicsByName.put(topicName, new KnownTopic(routes.getTopicId(), leaderAddresses));
    if (topicsByName.size() > MAX_TOPIC_COUNT) {
      topicsByName.remove(topicsByName.keySet().iterator().next());
    }
  }

  /** Ends with the first answer, of the coordinator or of any stream. */
  private final class Confirmation {
    private final ControlRequest.Builder lookup;
    private final KnownTopic topic;
    private final Consumer<Routes> onResolved;
    private final List<Runnable> cancelActions = new ArrayList<>();

    Confirmation(ControlRequest.Builder lookup, KnownTopic topic, Consumer<Routes> onResolved) {
      this.lookup = lookup;
      this.topic = topic;
      this.onResolved = onResolved;
    }

    void sendRequests(Consumer<RangelogException> onFailure) {
      cancelActions.add(loop.schedule(BARRIER_DELAY_NANOS, this::requestBarriers)::cancel);
      sendLookup(
          lookup,
          this::returnRoutes,
          error -> {
            cancelRequests();
            onFailure.accept(error);
          });
    }

    private void requestBarriers() {
      if (closed) {
        return;
      }
      cancelActions.add(loop.schedule(BARRIER_RETRY_INTERVAL_NANOS, this::requestBarriers)::cancel);
      cancelActions.add(
          barriers.requestAnyCommit(
              topic.topicId(),
              topic.leaderAddresses(),
              () -> returnRoutes(Routes.newBuilder().setTopicId(topic.topicId()).build())));
    }

    private void returnRoutes(Routes routes) {
      cancelRequests();
      onResolved.accept(routes);
    }

    private void cancelRequests() {
      control.cancelLookup(lookup);
      cancelActions.forEach(Runnable::run);
    }
  }
}
