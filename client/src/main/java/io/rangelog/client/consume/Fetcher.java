package io.rangelog.client.consume;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.cursor.PositionLines;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.TopicState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /** The time between two returns to the preferred replicas is up to three times this. */
  private static final long MIN_RETURN_INTERVAL_NANOS = 10_000_000_000L;

  private final LoopContext context;
  private final PrefetchQueue queue;
  private final long totalCreditBytes;
  private final ConsumerOptions options;
  private final boolean positionsOnly;
  private final FetchProgress progress;
  private final LagMeter lagMeter;
  private final Locator locator;
  private final Function<ResolvedStart, CompletableFuture<IntervalMap<Long>>> endResolver;
  private final Map<String, ReplicaConnection> connections = new LinkedHashMap<>();
  private final ReadReplicaSelector selector;
  private final SourceTable sources = new SourceTable();

  private final List<ReplicaProbe> probes = new ArrayList<>();
  private long nextReturnNanos;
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
      ConsumerOptions options) {
    this.context = context;
    this.endResolver = endResolver;
    this.queue = queue;
    this.totalCreditBytes = Math.min(totalCreditBytes, Limits.MAX_CREDIT_BYTES / 2);
    this.options = options;
    this.positionsOnly = start.positionsOnly();
    this.progress = new FetchProgress(start, queue);
    this.losses = new LossTracker(start, progress);
    this.lagMeter = new LagMeter(context.loop(), /* startPosition= */ 0);
    this.selector =
        new ReadReplicaSelector(
            context, progress.getUnfinishedIntervals(), lagMeter, connections::containsKey);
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
      scheduleReturn();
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
    List.copyOf(connections.values()).forEach(ReplicaConnection::onTick);
    connections.values().stream()
        .filter(connection -> !connection.tryKeepSocket())
        .toList()
        .forEach(this::replaceSession);
    boolean wasReplaying = lagMeter.isReplaying();
    lagMeter.onTick();
    if (lagMeter.isReplaying() != wasReplaying
        || context.loop().getMonotonicNanos() - nextReturnNanos >= 0) {
      scheduleReturn();
      probePreferredReplicas();
    }
    probes.forEach(ReplicaProbe::onTick);
    probes.stream().filter(ReplicaProbe::isFinished).toList().forEach(this::finishProbe);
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
    sources.setSource(intervals, null);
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
    sources.setSource(IntervalSet.ALL, null);
    progress.rebaseOnto(timeline);
    losses = new LossTracker(progress.getStart(), progress);
    stopIfFinished();
  }

  @Override
  public void onLocateStalled() {
    // Reading continues without metadata if a replica of the last known stream is back.
    sources
        .groupSources(IntervalSet.ALL, source -> source.connection() == null)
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
    sources
        .groupSources(connection)
        .forEach(
            (source, intervals) ->
                connection.sendSubscription(
                    source.route().getStreamId(), progress.getPositions(intervals), positionsOnly));
    grantCredit(connection, Math.max(MIN_INITIAL_SHARE_COUNT, connections.size()));
  }

  @Override
  public void onDelivery(ReplicaConnection connection, Delivery delivery, int payloadBytes) {
    for (HashInterval interval : delivery.getIntervals()) {
      sources.checkSubscribed(connection, interval);
    }
    lagMeter.addDelivery(delivery);
    progress.addDelivery(delivery, payloadBytes);
    grantCredit(connection);
    stopIfFinished();
  }

  @Override
  public void onRedirect(ReplicaConnection connection, Redirect redirect) {
    sources
        .groupSources(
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
                if (redirect.getSaturated()) {
                  selector.avoidAddress(connection.getAddress());
                }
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

  private void scheduleReturn() {
    nextReturnNanos =
        context.loop().getMonotonicNanos()
            + context
                .loop()
                .getRandom()
                .nextLong(MIN_RETURN_INTERVAL_NANOS, 3 * MIN_RETURN_INTERVAL_NANOS);
  }

  /** Undoes failovers, which would otherwise leave a restarted broker without consumers. */
  private void probePreferredReplicas() {
    Map<String, Map<Source, IntervalSet>> sourcesByTarget = new LinkedHashMap<>();
    sources
        .groupSources(progress.getUnfinishedIntervals(), source -> source.connection() != null)
        .forEach(
            (source, intervals) ->
                selector
                    .findPreferredAddress(source.route())
                    .filter(source::isReadElsewhere)
                    .map(
                        target ->
                            sourcesByTarget.computeIfAbsent(
                                target, unused -> new LinkedHashMap<>()))
                    .ifPresent(moved -> moved.put(source, intervals)));
    sourcesByTarget.forEach(
        (target, moved) ->
            probes.add(
                new ReplicaProbe(
                    progress,
                    moved,
                    /* needsDelivery= */ !lagMeter.isReplaying(),
                    listener ->
                        new ReplicaConnection(
                            context, target, options, lagMeter.copy(), listener))));
  }

  private void finishProbe(ReplicaProbe probe) {
    Map<Source, IntervalSet> moved =
        sources.groupSources(
            progress.getUnfinishedIntervals(),
            source ->
                source.isReadElsewhere(probe.getAddress())
                    && probe.servesStream(source.route().getStreamId()));
    unsubscribeIntervals(moved.values().stream().reduce(IntervalSet.EMPTY, IntervalSet::union));
    moved.forEach(
        (source, intervals) ->
            subscribeAt(probe.getAddress(), intervals, source.route(), List.of()));
    probes.remove(probe);
    probe.close();
  }

  private void unsubscribeIntervals(IntervalSet intervals) {
    List<ReplicaConnection> affected = sources.listConnections(intervals);
    sources.setSource(intervals, null);
    affected.stream().filter(ReplicaConnection::isOpen).forEach(this::replaceSession);
  }

  /** Ends all subscriptions of a session, and repeats those that are still in the table. */
  private void replaceSession(ReplicaConnection replaced) {
    ReplicaConnection successor = openSession(replaced.getAddress(), replaced.getLagMeter());
    connections.put(replaced.getAddress(), successor);
    sources
        .groupSources(replaced)
        .forEach(
            (source, intervals) ->
                sources.setSource(
                    intervals, new Source(successor, source.route(), source.triedAddresses())));
    // Closing it last keeps the socket open.
    replaced.close();
  }

  private ReplicaConnection getOrConnect(String address, IntervalSet intervals) {
    return connections.computeIfAbsent(
        address,
        unused -> {
          long position = PositionLines.findMinPosition(progress.getPositions(intervals));
          return openSession(address, new LagMeter(context.loop(), position));
        });
  }

  private ReplicaConnection openSession(String address, LagMeter lagMeter) {
    return new ReplicaConnection(context, address, options, lagMeter, this);
  }

  private void moveToOtherReplicas(ReplicaConnection connection) {
    context.brokers().markSuspected(connection.getAddress());
    reassignSources(connection);
  }

  private void reassignSources(ReplicaConnection connection) {
    sources
        .groupSources(connection)
        .forEach(
            (source, intervals) ->
                assignSource(intervals, source.route(), source.triedAddresses()));
  }

  /** Subscribes at a replica of {@code route} that was not tried, or locates the intervals. */
  private void assignSource(IntervalSet intervals, StreamRoute route, List<String> triedAddresses) {
    sources.setSource(intervals, null);
    IntervalSet unfinished = intervals.intersect(progress.getUnfinishedIntervals());
    if (!stopped && !unfinished.isEmpty()) {
      selector
          .selectAddress(route, triedAddresses)
          .ifPresentOrElse(
              address -> subscribeAt(address, unfinished, route, triedAddresses),
              () -> unassignSource(unfinished, route));
    }
  }

  private void subscribeAt(
      String address, IntervalSet intervals, StreamRoute route, List<String> triedAddresses) {
    ReplicaConnection connection = getOrConnect(address, intervals);
    List<String> nowTriedAddresses = new ArrayList<>(triedAddresses);
    nowTriedAddresses.add(address);
    sources.setSource(intervals, new Source(connection, route, nowTriedAddresses));
    if (connection.isOpen()) {
      connection.sendSubscription(
          route.getStreamId(), progress.getPositions(intervals), positionsOnly);
    }
  }

  private void unassignSource(IntervalSet intervals, StreamRoute lastRoute) {
    sources.setSource(intervals, new Source(null, lastRoute, List.of()));
    locator.scheduleLocate();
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
    probes.forEach(ReplicaProbe::close);
    probes.clear();
  }

  private void closeUnusedConnections() {
    List<ReplicaConnection> unused = new ArrayList<>(connections.values());
    unused.removeAll(sources.listConnections(progress.getUnfinishedIntervals()));
    for (ReplicaConnection connection : unused) {
      connection.close();
      connections.remove(connection.getAddress());
      sources.setSource(sources.findIntervals(source -> source.connection() == connection), null);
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
