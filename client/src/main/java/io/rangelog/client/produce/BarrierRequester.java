package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds a position map at or above every acknowledged record, by committing barriers through the
 * leaders.
 */
public final class BarrierRequester {
  private static final long MIN_RETRY_DELAY_NANOS = 50_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 400_000_000;

  private final LoopContext context;
  private final ControlClient control;
  private final BarrierConnections connections;
  private final Map<Long, Barrier> barriers = new LinkedHashMap<>();
  private final Map<Long, Runnable> commitCallbacks = new HashMap<>();
  private final Map<Long, Consumer<BarrierResponse>> sequenceCallbacks = new HashMap<>();
  private long nextRequestId = 1;

  BarrierRequester(LoopContext context, ControlClient control, BarrierConnections connections) {
    this.context = context;
    this.control = control;
    this.connections = connections;
  }

  /** Returns the context of the loop on which barriers are requested and answered. */
  public LoopContext getContext() {
    return context;
  }

  /**
   * Resolves the position map for {@code intervals}, starting with the leaders of {@code routes}.
   */
  public void resolveEndPositions(
      Routes routes,
      IntervalSet intervals,
      Consumer<IntervalMap<Long>> onResolved,
      Consumer<RangelogException> onFailure) {
    long timeoutNanos = context.config().requestTimeout().toNanos();
    resolvePartialPositions(
        routes,
        intervals,
        timeoutNanos,
        positionMap -> {
          if (PositionMaps.getKeys(positionMap).equals(intervals)) {
            onResolved.accept(positionMap);
          } else {
            onFailure.accept(createTimeoutError());
          }
        },
        onFailure);
  }

  /**
   * As {@link #resolveEndPositions}, but omits the keys that do not answer within {@code
   * timeoutNanos}.
   */
  public void resolvePartialPositions(
      Routes routes,
      IntervalSet intervals,
      long timeoutNanos,
      Consumer<IntervalMap<Long>> onResolved,
      Consumer<RangelogException> onFailure) {
    createBarrier(
            routes.getTopicId(),
            GetRoutes.Purpose.CONSUME,
            intervals,
            timeoutNanos,
            onResolved,
            onFailure)
        .sendRequests(routes);
  }

  /** As {@link #resolvePartialPositions} for all keys, but the admin right also allows it. */
  public void resolvePartialPositionsForLag(
      long topicId,
      long timeoutNanos,
      Consumer<IntervalMap<Long>> onResolved,
      Consumer<RangelogException> onFailure) {
    createBarrier(
            topicId,
            GetRoutes.Purpose.PURPOSE_UNSPECIFIED,
            IntervalSet.ALL,
            timeoutNanos,
            onResolved,
            onFailure)
        .refreshRoutes();
  }

  private Barrier createBarrier(
      long topicId,
      GetRoutes.Purpose purpose,
      IntervalSet intervals,
      long timeoutNanos,
      Consumer<IntervalMap<Long>> onResolved,
      Consumer<RangelogException> onFailure) {
    BarrierRequest request = createRequest(topicId);
    Barrier barrier = new Barrier(request, purpose, intervals, timeoutNanos, onResolved, onFailure);
    barriers.put(request.getRequestId(), barrier);
    return barrier;
  }

  /**
   * Sends one barrier request to each of {@code leaderAddresses}, without retries, and calls {@code
   * onCommitted} once if any stream of the topic commits it. Returns the action that cancels this.
   */
  public Runnable requestAnyCommit(
      long topicId, Collection<String> leaderAddresses, Runnable onCommitted) {
    BarrierRequest request = createRequest(topicId);
    commitCallbacks.put(request.getRequestId(), onCommitted);
    leaderAddresses.forEach(address -> connections.sendBarrier(address, request));
    return () -> commitCallbacks.remove(request.getRequestId());
  }

  /** As {@link #requestAnyCommit}, but passes each response to {@code query}. */
  Runnable requestSequences(
      long topicId,
      SequenceQuery query,
      Collection<String> leaderAddresses,
      Consumer<BarrierResponse> onResponse) {
    BarrierRequest request = createRequest(topicId).toBuilder().setSequenceQuery(query).build();
    sequenceCallbacks.put(request.getRequestId(), onResponse);
    leaderAddresses.forEach(address -> connections.sendBarrier(address, request));
    return () -> sequenceCallbacks.remove(request.getRequestId());
  }

  static Set<String> listLeaders(Routes routes, IntervalSet intervals) {
    Set<String> leaderAddresses = new LinkedHashSet<>();
    for (Routes.Run run : routes.getRunsList()) {
      IntervalSet runIntervals = IntervalSet.of(HashInterval.fromProto(run.getInterval()));
      if (!run.getLeaderAddress().isEmpty() && !intervals.intersect(runIntervals).isEmpty()) {
        leaderAddresses.add(run.getLeaderAddress());
      }
    }
    return leaderAddresses;
  }

  void handleResponse(BarrierResponse response) {
    if (response.getPosition() < 0) {
      throw new MalformedDataException(
          "barrier position " + response.getPosition() + " is negative");
    }
    Barrier barrier = barriers.get(response.getRequestId());
    if (barrier != null) {
      barrier.addAnswer(IntervalSet.fromProto(response.getIntervalsList()), response.getPosition());
    }
    sequenceCallbacks.getOrDefault(response.getRequestId(), unused -> {}).accept(response);
    Runnable onCommitted = commitCallbacks.remove(response.getRequestId());
    if (onCommitted != null) {
      onCommitted.run();
    }
  }

  void close() {
    List.copyOf(barriers.values()).forEach(Barrier::finish);
  }

  private BarrierRequest createRequest(long topicId) {
    return BarrierRequest.newBuilder().setRequestId(nextRequestId++).setTopicId(topicId).build();
  }

  private RangelogException createTimeoutError() {
    return new RangelogException(
        ErrorCode.TIMEOUT,
        "the end of the topic was not determined within "
            + context.config().requestTimeout().toMillis()
            + " ms, because some keys are unavailable");
  }

  /** All retries share one request ID: each was sent after the call, so any answer is valid. */
  private final class Barrier {
    private final BarrierRequest request;
    private final GetRoutes.Purpose purpose;
    private final Consumer<IntervalMap<Long>> onResolved;
    private final Consumer<RangelogException> onFailure;
    private final IntervalMap<Long> positionMap = new IntervalMap<>();
    private final EventLoop.Timer deadlineTimer;
    private EventLoop.Timer retryTimer = () -> {};
    private IntervalSet unanswered;
    private final Backoff backoff =
        new Backoff(context.loop(), MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    private boolean finished;

    Barrier(
        BarrierRequest request,
        GetRoutes.Purpose purpose,
        IntervalSet intervals,
        long timeoutNanos,
        Consumer<IntervalMap<Long>> onResolved,
        Consumer<RangelogException> onFailure) {
      this.request = request;
      this.purpose = purpose;
      this.unanswered = intervals;
      this.onResolved = onResolved;
      this.onFailure = onFailure;
      this.deadlineTimer = context.loop().schedule(timeoutNanos, this::returnPositions);
    }

    void sendRequests(Routes routes) {
      if (finished) {
        return;
      }
      listLeaders(routes, unanswered).forEach(address -> connections.sendBarrier(address, request));
      retryTimer = context.loop().schedule(backoff.computeNextDelayNanos(), this::refreshRoutes);
    }

    void addAnswer(IntervalSet intervals, long position) {
      positionMap.put(unanswered.intersect(intervals), position);
      unanswered = unanswered.subtract(intervals);
      if (unanswered.isEmpty()) {
        returnPositions();
      }
    }

    void finish() {
      finished = true;
      barriers.remove(request.getRequestId());
      retryTimer.cancel();
      deadlineTimer.cancel();
    }

    void refreshRoutes() {
      control.sendRequest(
          ControlRequest.newBuilder()
              .setTopicId(request.getTopicId())
              .setGetRoutes(GetRoutes.newBuilder().setPurpose(purpose)),
          response -> sendRequests(response.getRoutes()),
          this::failBarrier);
    }

    private void returnPositions() {
      finish();
      onResolved.accept(positionMap);
    }

    private void failBarrier(RangelogException error) {
      if (!finished) {
        finish();
        onFailure.accept(error);
      }
    }
  }
}
