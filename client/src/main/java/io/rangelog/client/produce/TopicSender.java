package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.ClientNetwork;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.RouteTable.Phase;
import io.rangelog.client.produce.RouteTable.Route;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendClock;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes the records of one topic, and holds those whose interval has no connection. An interval
 * becomes bound only in {@link #resumeWaitingRecords}, which moves its waiting records in the same
 * step, so a new record never overtakes them.
 */
final class TopicSender {
  private static final long ROUTE_FALLBACK_NANOS = 1_000_000_000;

  private static final long TIME_LOOKUP_TIMEOUT_NANOS = 1_000_000_000;
  private static final long TIME_LOOKUP_INTERVAL_NANOS = 30_000_000_000L;

  /** Bounds the extra frames of a producer that flushes often. */
  private static final int MIN_RECORDS_PER_REPORT_FRAME = 4;

  private record EndedProbe(HashInterval interval, boolean acknowledged) {}

  private final EventLoop loop;
  private final ClientNetwork network;
  private final ControlClient control;
  private final ConnectionPool connections;
  private final UnresolvedRecords unresolvedRecords;
  private final String name;
  private final long topicId;
  private final RouteTable routes = new RouteTable();
  private final SendClock clock = new SendClock();
  private final IntervalMap<Long> stateLossIds = new IntervalMap<>();
  private final LeaderSearch leaderSearch;
  private final Backoff refreshBackoff;
  private final CoalescedTask resumeTask;
  private final List<EndedProbe> endedProbes = new ArrayList<>();
  private final WaitingRecords waitingRecords = new WaitingRecords();
  private final OutdatedRouteDetector outdatedRoutes = new OutdatedRouteDetector();
  private boolean routeCheckDue;
  private boolean hasLeaderTime;
  private @Nullable CompletableFuture<StoredSequences> timeLookup;
  private long timeLookupStartNanos;
  private long lossEpoch;
  private int reportEpoch;
  private boolean refreshing;
  private long refreshStartNanos;
  private volatile IntervalSet unavailableKeys = IntervalSet.EMPTY;

  /** Set once the topic is deleted or the client is closed. */
  private @Nullable SendFailure terminalFailure;

  TopicSender(
      LoopContext context,
      ControlClient control,
      ConnectionPool connections,
      UnresolvedRecords unresolvedRecords,
      String name,
      Routes initialRoutes) {
    this.loop = context.loop();
    this.network = context.network();
    this.control = control;
    this.connections = connections;
    this.unresolvedRecords = unresolvedRecords;
    this.name = name;
    this.topicId = initialRoutes.getTopicId();
    this.lossEpoch = initialRoutes.getLossEpoch();
    this.leaderSearch = new LeaderSearch(context, topicId, this::applyLeader);
    this.refreshBackoff = Backoff.createForRequests(loop);
    this.resumeTask = new CoalescedTask(loop, this::resumeWaitingRecords);
    routes.applyRoutes(initialRoutes, loop.getMonotonicNanos());
  }

  long getTopicId() {
    return topicId;
  }

  long getLossEpoch() {
    return lossEpoch;
  }

  /**
   * Changes whenever acknowledged records may have vanished. A named producer reports only the
   * records that were both transmitted and acknowledged since.
   */
  int getReportEpoch() {
    return reportEpoch;
  }

  void addStateLoss(StateLoss loss) {
    stateLossIds.update(
        HashInterval.fromProto(loss.getInterval()),
        loss.getLossId(),
        lossId -> Math.max(lossId, loss.getLossId()));
  }

  boolean hasStateLosses() {
    return !stateLossIds.isEmpty();
  }

  /** Returns the highest ID of a {@link StateLoss} of {@code keyHash} that has arrived, or 0. */
  long getStateLossId(long keyHash) {
    Long lossId = stateLossIds.get(keyHash);
    return lossId == null ? 0 : lossId;
  }

  SendClock getClock() {
    return clock;
  }

  /** Takes the send time with which a leader has answered a sequence query, or 0. */
  void applyLeaderTime(long sendSeconds) {
    hasLeaderTime |= sendSeconds > 0;
    advanceClock(sendSeconds);
  }

  void advanceClock(long sendSeconds) {
    clock.advanceTo(sendSeconds, loop.getMonotonicNanos());
  }

  /**
   * Passes on the send time for a gateway's caller, or 0 if no leader offers one. It asks all
   * leaders, because one that was restarted is behind by its outage. Only the first lookup delays
   * it.
   */
  void lookUpSendSeconds(BarrierRequester barriers, LongConsumer onResult) {
    long nowNanos = loop.getMonotonicNanos();
    if (timeLookup == null || nowNanos - timeLookupStartNanos > TIME_LOOKUP_INTERVAL_NANOS) {
      timeLookup = new CompletableFuture<>();
      timeLookupStartNanos = nowNanos;
      new SequenceLookup(barriers, control, this, SequenceQuery.getDefaultInstance(), timeLookup)
          .startLookup(TIME_LOOKUP_TIMEOUT_NANOS);
    }
    Runnable passResult =
        () -> onResult.accept(hasLeaderTime ? clock.getSeconds(loop.getMonotonicNanos()) : 0);
    if (hasLeaderTime) {
      passResult.run();
    } else {
      var unused = timeLookup.whenComplete((sequences, error) -> passResult.run());
    }
  }

  boolean isTerminated() {
    return terminalFailure != null;
  }

  long getWaitingBytes() {
    return waitingRecords.getSizeBytes();
  }

  void dispatchRecord(PendingRecord record) {
    SendFailure failure = findFailure(record);
    if (failure != null) {
      unresolvedRecords.failRecord(record, failure);
      return;
    }
    Route route = routes.getRoute(record.keyHash);
    if (route.phase() == Phase.BOUND) {
      connections.getOrConnect(route.address()).enqueueRecord(record);
      return;
    }
    addWaitingRecord(record);
    prepareRoute(route);
  }

  /** Returns why {@code record} must not be sent, or null. */
  private @Nullable SendFailure findFailure(PendingRecord record) {
    if (terminalFailure != null) {
      return terminalFailure;
    }
    SendFailure stopFailure = record.producer.stopFailure;
    if (stopFailure != null && record.sendIndex > record.producer.firstFailedSendIndex) {
      return stopFailure;
    }
    return record.followsFailedRecord() ? SendBatch.STOP_FAILURE : null;
  }

  /** Starts the next step toward a connection for a route that has waiting records. */
  private void prepareRoute(Route route) {
    if (route.phase() == Phase.SUSPENDED) {
      if (!route.needsProbe()) {
        // Frequent handoffs of different intervals must not add up to a long backoff.
        refreshBackoff.reset();
      }
      scheduleRefresh();
    } else if (route.phase() == Phase.READY && connections.getOrConnect(route.address()).isOpen()) {
      resumeTask.request();
    }
  }

  int getMinRecordsPerReport() {
    return MIN_RECORDS_PER_REPORT_FRAME * connections.getConnectionCount();
  }

  /** Sends acknowledged spans, without records, to all connected brokers. */
  void sendReport(ProducerSummary summary) {
    if (terminalFailure == null) {
      connections.listConnections().forEach(connection -> connection.sendReport(topicId, summary));
    }
  }

  void requestResume() {
    if (!waitingRecords.isEmpty()) {
      resumeTask.request();
    }
  }

  void onAnswer(PendingRecord record) {
    routes.applyAnswer(record.keyHash);
  }

  void onRejection(ClientProduceConnection connection, IntervalSet intervals, String leaderHint) {
    List<PendingRecord> records = new ArrayList<>();
    connection.removeRecords(
        record -> record.producer.topic == this && intervals.contains(record.keyHash),
        records::add);
    String address = connection.getAddress();
    if (records.isEmpty() && !leaderHint.isEmpty()) {
      routes.applyHandoff(address, intervals, leaderHint, connections.isOpen(leaderHint));
      requestResume();
    } else {
      routes.applyRejection(address, intervals, leaderHint, loop.getMonotonicNanos());
      records.forEach(this::takeBackRecord);
    }
  }

  /**
   * A restore from a backup restarts every broker, so it shows as a connection to a new process. It
   * drops acknowledged records, and may lower the loss epoch.
   */
  void onNewLeaderProcess() {
    reportEpoch++;
    if (lossEpoch > 0 && terminalFailure == null) {
      lossEpoch = 0;
      scheduleRefresh();
    }
    requestResume();
  }

  void onConnectionClose(String address) {
    routes.applyClose(address, loop.getMonotonicNanos());
    requestResume();
  }

  void onPathChange(String address) {
    routes.applyPathChange(address);
    requestResume();
  }

  void takeBackRecord(PendingRecord record) {
    record.inFlight = false;
    if (record.resolved) {
      return;
    }
    if (record.followsFailedRecord()) {
      unresolvedRecords.failRecord(record, SendBatch.STOP_FAILURE);
    } else {
      endProbe(record, /* acknowledged= */ false);
      addWaitingRecord(record);
      resumeTask.request();
    }
  }

  void endProbe(PendingRecord record, boolean acknowledged) {
    if (record.probedInterval != null) {
      endedProbes.add(new EndedProbe(record.probedInterval, acknowledged));
      record.probedInterval = null;
      resumeTask.request();
    }
  }

  void onTick(long nowNanos) {
    routes.expireFailures(nowNanos, waitingRecords.listIntervals());
    // Only a record can show that a route works again, so an idle route must get one.
    unavailableKeys =
        waitingRecords.isEmpty()
            ? IntervalSet.EMPTY
            : findUnavailableIntervals(nowNanos)
                .intersect(IntervalSet.copyOf(waitingRecords.listIntervals()));
    if (waitingRecords.isEmpty()) {
      return;
    }
    if (!refreshing) {
      // Fresh routes move waiting records away from a broker that does not finish its handshake.
      scheduleRefresh();
    } else if (nowNanos - refreshStartNanos
        > ROUTE_FALLBACK_NANOS + network.getMaxUsualHandshakeNanos()) {
      refreshStartNanos = nowNanos;
      routes.retryLastLeaders();
      resumeTask.request();
      if (!unavailableKeys.isEmpty()) {
        leaderSearch.continueSearch(unavailableKeys, nowNanos);
      }
    }
  }

  IntervalSet findUnavailableIntervals(long nowNanos) {
    return routes.findUnavailableIntervals(nowNanos);
  }

  /** Returns the unavailable intervals that had waiting records at the last tick. Thread-safe. */
  IntervalSet getUnavailableKeys() {
    return unavailableKeys;
  }

  /** Returns the addresses of the routes that are not known to be unavailable. */
  List<String> listAvailableLeaders(long nowNanos) {
    return routes.listRoutes(HashInterval.ALL).stream()
        .filter(route -> !route.address().isEmpty() && !route.isUnavailable(nowNanos))
        .map(Route::address)
        .distinct()
        .toList();
  }

  /** Returns the last known leaders of {@code intervals}. */
  Set<String> listLeaders(IntervalSet intervals) {
    Set<String> addresses = new LinkedHashSet<>();
    for (HashInterval interval : intervals) {
      routes.listRoutes(interval).forEach(route -> addresses.add(route.address()));
    }
    addresses.remove("");
    return addresses;
  }

  /**
   * Fails the newest waiting records of unavailable intervals, and returns the bytes freed.
   *
   * @param isThrottled whether a quota delays the probes, so that a key may only look unavailable
   */
  long shedUnavailableRecords(
      long targetBytes, long maxProbeBytes, boolean isThrottled, long nowNanos) {
    if (targetBytes <= 0) {
      return 0;
    }
    SendFailure failure =
        SendFailure.create(
            ErrorCode.KEY_UNAVAILABLE,
            "the key is unavailable in topic '"
                + name
                + "', and other keys need the memory of its waiting records");
    return waitingRecords.shedRecords(
        targetBytes,
        maxProbeBytes,
        record -> {
          Route route = routes.getRoute(record.keyHash);
          return route.isUnavailable(nowNanos) && (!isThrottled || route.keepsFailing(nowNanos));
        },
        record -> unresolvedRecords.failRecord(record, failure));
  }

  /** Must follow the failure of waiting records, before the next loop task. */
  void removeFailedRecords() {
    waitingRecords.removeFailedRecords();
  }

  /** Fails all present and later records. */
  void terminate(SendFailure failure) {
    terminalFailure = failure;
    unavailableKeys = IntervalSet.EMPTY;
    unresolvedRecords.failRecords(record -> record.producer.topic == this, failure);
    removeFailedRecords();
    connections.listConnections().forEach(ClientProduceConnection::removeFailedRecords);
  }

  private void addWaitingRecord(PendingRecord record) {
    waitingRecords.addRecord(routes.getIntervalAt(record.keyHash), record);
  }

  private void resumeWaitingRecords() {
    endedProbes.forEach(probe -> routes.endProbe(probe.interval(), probe.acknowledged()));
    endedProbes.clear();
    routes.bindReadyRoutes(connections::isOpen);
    List<PendingRecord> records =
        waitingRecords.takeRecords(
            interval -> routes.listRoutes(interval).stream().anyMatch(this::acceptsRecord));
    for (HashInterval interval : waitingRecords.listIntervals()) {
      routes.listRoutes(interval).forEach(this::prepareRoute);
    }
    for (PendingRecord record : records) {
      Route route = routes.getRoute(record.keyHash);
      if (acceptsProbe(route) && findFailure(record) == null) {
        record.probedInterval = routes.startProbe(record.keyHash);
        connections.getOrConnect(route.address()).enqueueRecord(record);
      } else {
        dispatchRecord(record);
      }
    }
  }

  private boolean acceptsRecord(Route route) {
    return route.phase() == Phase.BOUND || acceptsProbe(route);
  }

  private boolean acceptsProbe(Route route) {
    return route.phase() == Phase.READY && connections.isOpen(route.address());
  }

  /** Compares the records on all connections with fresh routes. */
  void requestRouteCheck() {
    routeCheckDue = true;
    scheduleRefresh();
  }

  /** Fetches the routes and the brokers' time. */
  void scheduleRefresh() {
    if (refreshing) {
      return;
    }
    refreshing = true;
    refreshStartNanos = loop.getMonotonicNanos();
    ControlRequest.Builder request =
        ControlRequest.newBuilder()
            .setTopicId(topicId)
            .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.PRODUCE));
    loop.schedule(
        refreshBackoff.computeNextDelayNanos(),
        () ->
            control.sendRequest(
                request,
                response -> applyRoutes(response.getRoutes()),
                this::handleRefreshFailure));
  }

  private void applyRoutes(Routes freshRoutes) {
    leaderSearch.endSearch();
    refreshing = false;
    if (freshRoutes.getLossEpoch() > lossEpoch) {
      lossEpoch = freshRoutes.getLossEpoch();
      reportEpoch++;
    }
    if (routeCheckDue) {
      routeCheckDue = false;
      outdatedRoutes.replaceOutdatedConnections(
          this, freshRoutes, connections.listConnections(), loop.getMonotonicNanos());
    }
    routes.applyRoutes(freshRoutes, loop.getMonotonicNanos());
    resumeTask.request();
  }

  private void applyLeader(IntervalSet intervals, String address) {
    routes.applyLeader(intervals, address);
    requestResume();
  }

  private static boolean isAccessRefusal(ErrorCode code) {
    return code == ErrorCode.UNAUTHENTICATED
        || code == ErrorCode.PERMISSION_DENIED
        || code == ErrorCode.TLS_FAILED;
  }

  private void handleRefreshFailure(RangelogException error) {
    refreshing = false;
    if (error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
      terminate(SendFailure.create(ErrorCode.TOPIC_NOT_FOUND, "topic '" + name + "' was deleted"));
    } else if (isAccessRefusal(error.getCode())) {
      // Later records try again, because the brokers' files can change.
      SendFailure failure = SendFailure.create(error.getCode(), error.getDetail());
      waitingRecords
          .takeRecords(interval -> true)
          .forEach(record -> unresolvedRecords.failRecord(record, failure));
    } else {
      routes.retryLastLeaders();
      resumeTask.request();
    }
  }
}
