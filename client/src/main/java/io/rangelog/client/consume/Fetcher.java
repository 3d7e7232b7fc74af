package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.TopicState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each interval of one consumer subscribed at one replica. There is no unsubscribe message:
 * an interval leaves an open connection only through a redirect or the connection's close.
 */
final class Fetcher implements Ticker.Listener, ReplicaConnection.Listener, Locator.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

  /** Unused connections are closed this rarely, so that retries during a seal can reuse them. */
  private static final int IDLE_CHECK_TICK_COUNT = 16;

  /** Credit cannot be revoked, so a connection's first grant leaves some for later connections. */
  private static final int MIN_INITIAL_SHARE_COUNT = 3;

  /** Several for each replica, since connections that were just closed may still be counted. */
  private static final int MAX_REFUSAL_COUNT = 9;

  /** Each interval takes two of a broker's steps, and as many are left for the streams' borders. */
  private static final int MAX_KEY_INTERVAL_COUNT = Limits.MAX_SUBSCRIPTION_STEP_COUNT / 4;

  /**
   * Where an interval is read.
   *
   * @param connection null while the interval is being located; {@code route} is then the last one
   * @param triedAddresses the replicas of {@code route} that were used, the current one included
   */
  private record Source(
      @Nullable ReplicaConnection connection, StreamRoute route, List<String> triedAddresses) {}

  private final LoopContext context;
  private final PrefetchQueue queue;
  private final long totalCreditBytes;
  private final boolean compression;
  private final boolean positionsOnly;
  private final FetchProgress progress;
  private final Locator locator;
  private final Function<ResolvedStart, CompletableFuture<IntervalMap<Long>>> endResolver;
  private final Map<String, ReplicaConnection> connections = new LinkedHashMap<>();
  private final ReadReplicaSelector selector;
  private final IntervalMap<Source> sources = new IntervalMap<>();
  private LossTracker losses;
  private long tickCount;
  private int refusalCount;
  private boolean resolvingEnd;
  private boolean hasConnected;
  private boolean stopped;

  Fetcher(
      LoopContext context,
      ControlClient control,
      ResolvedStart start,
      Function<ResolvedStart, CompletableFuture<IntervalMap<Long>>> endResolver,
      PrefetchQueue queue,
      long totalCreditBytes,
      boolean compression) {
    this.context = context;
    this.endResolver = endResolver;
    this.queue = queue;
    this.totalCreditBytes = Math.min(totalCreditBytes, Limits.MAX_CREDIT_BYTES / 2);
    this.compression = compression;
    this.positionsOnly = start.positionsOnly();
    this.progress = new FetchProgress(start, queue);
    this.losses = new LossTracker(start, progress);
    this.selector =
        new ReadReplicaSelector(
            context, progress.getUnfinishedIntervals(), connections::containsKey);
    this.locator = new Locator(context.loop(), control, start, progress, this);
  }

  void start() {
    int intervalCount = progress.getUnfinishedIntervals().getIntervals().size();
    if (intervalCount > MAX_KEY_INTERVAL_COUNT) {
      onFailure(
          new RangelogException(
              ErrorCode.INVALID_ARGUMENT,
              "the cursor covers %d separate key intervals, but a consumer reads at most %d: split it"
                  .formatted(intervalCount, MAX_KEY_INTERVAL_COUNT)));
      return;
    }
    stopIfFinished();
    if (!stopped) {
      context.ticker().addListener(this);
      locator.scheduleLocate();
    }
  }

  void stop() {
    stopped = true;
    locator.stop();
    context.ticker().removeListener(this);
    closeConnections();
  }

  /** Continues {@code keptKeys}, starts the other keys of {@code line}, and drops the rest. */
  void moveTo(IntervalMap<Long> line, IntervalSet keptKeys) {
    if (stopped) {
      return;
    }
    IntervalSet droppedKeys = keptKeys.getComplement();
    progress.moveTo(line, keptKeys);
    losses = new LossTracker(progress.getStart(), progress);
    selector.setSlice(progress.getUnfinishedIntervals());
    unsubscribeIntervals(droppedKeys);
    locator.forgetIntervals(droppedKeys);
    locator.scheduleLocate();
  }

  @Override
  public void onTick() {
    List.copyOf(connections.values()).forEach(ReplicaConnection::checkSilence);
    locator.onTick(context.network().getMaxUsualHandshakeNanos());
    if (++tickCount % IDLE_CHECK_TICK_COUNT == 0) {
      closeUnusedConnections();
    }
  }

  @Override
  public IntervalSet findUnassignedIntervals() {
    return progress
        .getUnfinishedIntervals()
        .subtract(losses.getStoppedIntervals())
        .subtract(sources.findIntervals(source -> source.connection() != null));
  }

  @Override
  public void onLocated(IntervalSet intervals, StreamRoute route) {
    stopIfFinished();
    assignSource(intervals, route, List.of());
  }

  @Override
  public void onLost(IntervalSet intervals, List<TopicState.Run> lostRuns) {
    sources.put(intervals, null);
    losses.stopIntervals(intervals.intersect(progress.getUnfinishedIntervals()), lostRuns);
    stopIfFinished();
  }

  @Override
  public void onTimelineForked(Timeline timeline) {
    if (progress.getStart().stopsAtFork()) {
      onFailure(new TimelineForkedException(timeline));
      return;
    }
    // A subscription could continue from an abandoned position into the new timeline's streams.
    closeConnections();
    sources.put(HashInterval.ALL, null);
    progress.rebaseOnto(timeline);
    losses = new LossTracker(progress.getStart(), progress);
    stopIfFinished();
  }

  @Override
  public void onLocateStalled() {
    // Reading continues without metadata if a replica of the last known stream is back.
    groupSources(IntervalSet.ALL, source -> source.connection() == null)
        .forEach((source, intervals) -> assignSource(intervals, source.route(), List.of()));
  }

  @Override
  public void onFailure(RangelogException error) {
    queue.markEnded(error);
    stop();
  }

  @Override
  public void onOpen(ReplicaConnection connection) {
    hasConnected = true;
    context.brokers().markReachable(connection.getAddress());
    groupSources(IntervalSet.ALL, source -> source.connection() == connection)
        .forEach(
            (source, intervals) ->
                connection.sendSubscription(
                    source.route().getStreamId(), progress.getPositions(intervals), positionsOnly));
    grantCredit(connection, Math.max(MIN_INITIAL_SHARE_COUNT, connections.size()));
  }

  @Override
  public void onDelivery(ReplicaConnection connection, Delivery delivery, int payloadBytes) {
    for (HashInterval interval : delivery.getIntervals()) {
      checkSubscribed(connection, interval);
    }
    progress.addDelivery(delivery, payloadBytes);
    grantCredit(connection);
    stopIfFinished();
  }

  @Override
  public void onRedirect(ReplicaConnection connection, Redirect redirect) {
    groupSources(
            IntervalSet.fromProto(redirect.getIntervalsList()),
            source ->
                source.connection() == connection
                    && source.route().getStreamId() == redirect.getStreamId())
        .forEach(
            (source, intervals) -> {
              if (redirect.hasSuccessor()) {
                assignSource(intervals, redirect.getSuccessor(), List.of());
              } else if (redirect.getOwnershipEnded()) {
                unassignSource(intervals, source.route());
              } else {
                assignSource(intervals, source.route(), source.triedAddresses());
              }
            });
  }

  @Override
  public void onSlowHandshake(ReplicaConnection connection) {
    // No subscription was sent yet, so the intervals can move while the connection keeps trying.
    moveToOtherReplicas(connection);
  }

  @Override
  public void onClose(ReplicaConnection connection, String reason) {
    LOG.debug("Consume connection to {} closed: {}", connection.getAddress(), reason);
    connections.remove(connection.getAddress());
    moveToOtherReplicas(connection);
  }

  @Override
  public void onResourceExhausted(ReplicaConnection connection, String reason) {
    // The broker is not suspected, which would make the client replace its control connection.
    connections.remove(connection.getAddress());
    reassignSources(connection);
    // A consumer that was once admitted waits for a free connection instead.
    if (!hasConnected && ++refusalCount == MAX_REFUSAL_COUNT) {
      onFailure(
          new RangelogException(
              ErrorCode.RESOURCE_EXHAUSTED, connection.getAddress() + ": " + reason));
    }
  }

  /** Replaces each session that has any of {@code intervals} with one for its other intervals. */
  private void unsubscribeIntervals(IntervalSet intervals) {
    List<ReplicaConnection> affected =
        groupSources(intervals, source -> true).keySet().stream()
            .flatMap(source -> Stream.ofNullable(source.connection()))
            .filter(ReplicaConnection::isOpen)
            .distinct()
            .toList();
    sources.put(intervals, null);
    for (ReplicaConnection replaced : affected) {
      connections.remove(replaced.getAddress());
      groupSources(IntervalSet.ALL, source -> source.connection() == replaced)
          .forEach(
              (source, kept) ->
                  sources.put(
                      kept,
                      new Source(
                          getOrConnect(replaced.getAddress()),
                          source.route(),
                          source.triedAddresses())));
      // Closing it last keeps the socket open.
      replaced.close();
    }
  }

  private ReplicaConnection getOrConnect(String address) {
    return connections.computeIfAbsent(
        address, unused -> new ReplicaConnection(context, address, compression, this));
  }

  private void moveToOtherReplicas(ReplicaConnection connection) {
    context.brokers().markSuspected(connection.getAddress());
    reassignSources(connection);
  }

  private void reassignSources(ReplicaConnection connection) {
    groupSources(IntervalSet.ALL, source -> source.connection() == connection)
        .forEach(
            (source, intervals) ->
                assignSource(intervals, source.route(), source.triedAddresses()));
  }

  /** Subscribes at a replica of {@code route} that was not tried, or locates the intervals. */
  private void assignSource(IntervalSet intervals, StreamRoute route, List<String> triedAddresses) {
    sources.put(intervals, null);
    IntervalSet unfinished = intervals.intersect(progress.getUnfinishedIntervals());
    if (stopped || unfinished.isEmpty()) {
      return;
    }
    Optional<String> selected = selector.selectAddress(route, triedAddresses);
    if (selected.isEmpty()) {
      unassignSource(unfinished, route);
      return;
    }
    ReplicaConnection connection = getOrConnect(selected.get());
    List<String> nowTriedAddresses = new ArrayList<>(triedAddresses);
    nowTriedAddresses.add(selected.get());
    sources.put(unfinished, new Source(connection, route, nowTriedAddresses));
    if (connection.isOpen()) {
      connection.sendSubscription(
          route.getStreamId(), progress.getPositions(unfinished), positionsOnly);
    }
  }

  private void unassignSource(IntervalSet intervals, StreamRoute lastRoute) {
    sources.put(intervals, new Source(null, lastRoute, List.of()));
    locator.scheduleLocate();
  }

  private Map<Source, IntervalSet> groupSources(IntervalSet intervals, Predicate<Source> filter) {
    Map<Source, List<HashInterval>> lists = new LinkedHashMap<>();
    for (HashInterval interval : intervals) {
      for (IntervalMap.Entry<Source> entry : sources.getEntries(interval)) {
        if (filter.test(entry.value())) {
          lists.computeIfAbsent(entry.value(), source -> new ArrayList<>()).add(entry.interval());
        }
      }
    }
    Map<Source, IntervalSet> groups = new LinkedHashMap<>();
    lists.forEach((source, list) -> groups.put(source, IntervalSet.copyOf(list)));
    return groups;
  }

  /** Records from a second source would repeat or reorder records. */
  private void checkSubscribed(ReplicaConnection connection, HashInterval interval) {
    long hash = interval.first();
    while (true) {
      Source source = sources.get(hash);
      if (source == null || source.connection() != connection) {
        throw new MalformedDataException("delivery for " + interval + ", which is not subscribed");
      }
      HashInterval sourceInterval = sources.getIntervalAt(hash);
      if (sourceInterval.contains(interval.last())) {
        return;
      }
      hash = sourceInterval.last() + 1;
    }
  }

  private void grantCredit(ReplicaConnection connection) {
    grantCredit(connection, Math.max(1, connections.size()));
  }

  private void grantCredit(ReplicaConnection connection, int shareCount) {
    long targetBytes = Math.max(1, totalCreditBytes / shareCount);
    if (connection.needsCredit(targetBytes)
        && queue.checkSpace(() -> connections.values().forEach(this::grantCredit))) {
      connection.raiseCredit(targetBytes);
    }
  }

  private void closeConnections() {
    connections.values().forEach(ReplicaConnection::close);
    connections.clear();
  }

  private void closeUnusedConnections() {
    Map<String, ReplicaConnection> unused = new LinkedHashMap<>(connections);
    for (Source source : groupSources(progress.getUnfinishedIntervals(), source -> true).keySet()) {
      if (source.connection() != null) {
        unused.remove(source.connection().getAddress());
      }
    }
    for (ReplicaConnection connection : unused.values()) {
      connection.close();
      connections.remove(connection.getAddress());
      sources.put(sources.findIntervals(source -> source.connection() == connection), null);
    }
  }

  private void onEndResolved(
      LossTracker requester, @Nullable IntervalMap<Long> endLine, @Nullable Throwable error) {
    resolvingEnd = false;
    if (stopped) {
      return;
    }
    if (endLine != null) {
      requester.setTopicEndLine(endLine);
    } else if (error instanceof RangelogException failure
        && failure.getCode() != ErrorCode.TIMEOUT) {
      onFailure(failure);
      return;
    }
    stopIfFinished();
  }

  private void stopIfFinished() {
    if (!resolvingEnd && losses.needsTopicEndLine()) {
      resolvingEnd = true;
      LossTracker requester = losses;
      var unused =
          endResolver
              .apply(progress.getStart())
              .whenComplete(
                  (endLine, error) ->
                      context.loop().execute(() -> onEndResolved(requester, endLine, error)));
    }
    losses.findError().ifPresent(this::onFailure);
    if (progress.getUnfinishedIntervals().isEmpty()) {
      queue.markEnded(null);
      stop();
    }
  }
}
