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
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.TopicState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each interval of one consumer subscribed at one replica. */
final class Fetcher implements Ticker.Listener, ReplicaConnection.Listener, Locator.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

  /** Credit cannot be revoked, so a connection's first grant leaves some for later connections. */
  private static final int MIN_INITIAL_SHARE_COUNT = 3;

  /** Several for each replica, since connections that were just closed may still be counted. */
  private static final int MAX_REFUSAL_COUNT = 9;

  /** Each interval takes two of a broker's steps, and as many are left for the streams' borders. */
  private static final int MAX_KEY_INTERVAL_COUNT = Limits.MAX_SUBSCRIPTION_STEP_COUNT / 4;

  private final LoopContext context;
  private final PrefetchQueue queue;
  private final long totalCreditBytes;
  private final FetchProgress progress;
  private final LagMeter lagMeter;
  private final Locator locator;
  private final Function<ResolvedStart, CompletableFuture<IntervalMap<Long>>> endResolver;
  private final ReadReplicaSelector selector;
  private final SourceTable sources;
  private final ReplicaRebalancer rebalancer;
  private final SlowPathSwitcher slowPaths;
  private final RelayRouter relays;
  private LossTracker losses;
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
    this.progress = new FetchProgress(start, queue);
    this.losses = new LossTracker(start, progress);
    this.lagMeter = new LagMeter(context.loop(), /* startPosition= */ 0);
    this.sources = new SourceTable(context, options, progress, this);
    this.selector =
        new ReadReplicaSelector(
            context, progress.getUnfinishedIntervals(), lagMeter, sources::hasConnection);
    ReplicaProbe.Factory probeFactory =
        (address, relay, probed, scope) ->
            new ReplicaProbe(
                progress,
                probed,
                scope,
                listener ->
                    new ReplicaConnection(
                        context, address, relay, options, lagMeter.copy(), listener));
    this.rebalancer =
        new ReplicaRebalancer(context.loop(), sources, selector, lagMeter, probeFactory);
    this.slowPaths = new SlowPathSwitcher(sources, selector, probeFactory);
    this.relays = new RelayRouter(context, options, sources, probeFactory);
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
      rebalancer.scheduleProbes();
      locator.scheduleLocate();
    }
  }

  void stop() {
    stopped = true;
    locator.stop();
    selector.setSlice(IntervalSet.EMPTY);
    context.ticker().removeListener(this);
    closeConnections();
  }

  /**
   * Continues {@code keptKeys}, starts the other keys of {@code positionMap}, and drops the rest.
   */
  void moveTo(IntervalMap<Long> positionMap, IntervalSet keptKeys) {
    if (stopped) {
      return;
    }
    IntervalSet droppedKeys = keptKeys.getComplement();
    progress.moveTo(positionMap, keptKeys);
    losses = new LossTracker(progress.getStart(), progress);
    selector.setSlice(progress.getUnfinishedIntervals());
    slowPaths.cancelTrial();
    sources.unsubscribeIntervals(droppedKeys);
    locator.forgetIntervals(droppedKeys);
    locator.scheduleLocate();
  }

  @Override
  public void onTick() {
    sources.onTick();
    rebalancer.onTick();
    slowPaths.onTick();
    relays.onTick();
    locator.onTick(context.network().getMaxUsualHandshakeNanos());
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
    sources.sendSubscriptions(connection);
    grantCredit(connection, Math.max(MIN_INITIAL_SHARE_COUNT, sources.getConnections().size()));
  }

  @Override
  public void onDelivery(ReplicaConnection connection, Delivery delivery) {
    for (HashInterval interval : delivery.getIntervals()) {
      sources.checkSubscribed(connection, interval);
    }
    lagMeter.addDelivery(delivery);
    progress.addDelivery(delivery);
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
    sources.removeConnection(connection);
    moveToOtherReplicas(connection);
  }

  @Override
  public void onRelayClose(ReplicaConnection connection, String reason) {
    if (context.brokers().isSuspected(connection.getAddress())) {
      onClose(connection, reason);
    } else {
      LOG.debug("Relayed connection to {} closed: {}", connection.getAddress(), reason);
      relays.onRelayClose(connection);
    }
  }

  @Override
  public void onResourceExhausted(ReplicaConnection connection, String reason) {
    // The broker is not suspected, which would make the client replace its control connection.
    sources.removeConnection(connection);
    reassignSources(connection);
    // A consumer that was once admitted waits for a free connection instead.
    if (!hasConnected && ++refusalCount == MAX_REFUSAL_COUNT) {
      onFailure(
          new RangelogException(
              ErrorCode.RESOURCE_EXHAUSTED, connection.getAddress() + ": " + reason));
    }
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
              address -> sources.subscribeAt(address, unfinished, route, triedAddresses),
              () -> unassignSource(unfinished, route));
    }
  }

  private void unassignSource(IntervalSet intervals, StreamRoute lastRoute) {
    sources.setSource(intervals, new Source(null, lastRoute, List.of()));
    locator.scheduleLocate();
  }

  private void grantCredit(ReplicaConnection connection) {
    grantCredit(connection, Math.max(1, sources.getConnections().size()));
  }

  private void grantCredit(ReplicaConnection connection, int shareCount) {
    long targetBytes = Math.max(1, totalCreditBytes / shareCount);
    if (!connection.needsCredit(targetBytes)) {
      return;
    }
    if (queue.checkSpace(() -> sources.getConnections().forEach(this::grantCredit))) {
      connection.raiseCredit(targetBytes);
    } else {
      slowPaths.onBackpressure();
    }
  }

  private void closeConnections() {
    sources.closeConnections();
    rebalancer.cancelProbes();
    relays.cancelMoves();
    slowPaths.cancelTrial();
  }

  private void onEndResolved(
      LossTracker requester, @Nullable IntervalMap<Long> endPositions, @Nullable Throwable error) {
    resolvingEnd = false;
    if (stopped) {
      return;
    }
    if (endPositions != null) {
      requester.setTopicEndPositions(endPositions);
    } else if (error instanceof RangelogException failure
        && failure.getCode() != ErrorCode.TIMEOUT) {
      onFailure(failure);
      return;
    }
    stopIfFinished();
  }

  private void stopIfFinished() {
    if (!resolvingEnd && losses.needsTopicEndPositions()) {
      resolvingEnd = true;
      LossTracker requester = losses;
      var unused =
          endResolver
              .apply(progress.getStart())
              .whenComplete(
                  (endPositions, error) ->
                      context.loop().execute(() -> onEndResolved(requester, endPositions, error)));
    }
    losses.findError().ifPresent(this::onFailure);
    if (progress.getUnfinishedIntervals().isEmpty()) {
      queue.markEnded(null);
      stop();
    }
  }
}
