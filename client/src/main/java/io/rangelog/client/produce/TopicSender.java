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
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.SendTimeCorrection;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes the records of one topic. Each change of a route attaches the {@link KeyQueue}s of its
 * interval to the route's connection, or detaches them.
 */
final class TopicSender {
  private static final long ROUTE_FALLBACK_NANOS = 1_000_000_000;

  private static final long TIME_LOOKUP_TIMEOUT_NANOS = 1_000_000_000;
  private static final long TIME_LOOKUP_INTERVAL_NANOS = 30_000_000_000L;

  /** The routes of records that are older than this are looked up once per such interval. */
  private static final long ROUTE_CHECK_INTERVAL_NANOS = 3_000_000_000L;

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
  private final Consumer<TopicSender> onActive;
  private final KeyQueues queues = new KeyQueues();
  private final RouteTable routes = new RouteTable(this::attachQueues);
  private final SendClock clock = new SendClock();
  private final IntervalMap<Long> stateLossIds = new IntervalMap<>();
  private final LeaderSearch leaderSearch;
  private final Backoff refreshBackoff;
  private final CoalescedTask resumeTask;
  private final List<EndedProbe> endedProbes = new ArrayList<>();
  private final OutdatedRouteDetector outdatedRoutes = new OutdatedRouteDetector();
  private int unresolvedCount;

  /** Whether the topic receives ticks. */
  private boolean active;

  private long lastRouteCheckNanos;
  private boolean routeCheckDue;
  private boolean hasAutomaticProducer;
  private boolean hasLeaderTime;
  private @Nullable CompletableFuture<StoredSequences> timeLookup;
  private long timeLookupStartNanos;
  private long lossEpoch;

  // The topic's new connections, and those of them that precede the latest answered route lookup.
  private int connectionCount;
  private int checkedConnectionCount;

  private int reportEpoch;
  private boolean refreshing;
  private long refreshStartNanos;
  private volatile IntervalSet unavailableKeys = IntervalSet.EMPTY;

  /** Set once the topic is deleted or the client is closed. */
  private @Nullable SendFailure terminalFailure;

  /** {@code onActive} must tick the topic for as long as {@link #isActive} holds. */
  TopicSender(
      LoopContext context,
      ControlClient control,
      ConnectionPool connections,
      UnresolvedRecords unresolvedRecords,
      Consumer<TopicSender> onActive,
      String name,
      Routes initialRoutes) {
    this.onActive = onActive;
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

  /** Returns 0, for which leaders ignore reported spans, while the loss epoch may be outdated. */
  long getConfirmedLossEpoch() {
    return connectionCount == checkedConnectionCount ? lossEpoch : 0;
  }

  /** Brokers that resume from snapshots keep their process IDs, but may lower the loss epoch. */
  void onNewConnection() {
    if (lossEpoch > 0 && terminalFailure == null) {
      connectionCount++;
      scheduleRefresh();
    }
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

  /** Returns whether the topic has records or recent route changes, and so needs ticks. */
  boolean isActive() {
    return active;
  }

  /** Returns whether a broker would drop a request of this topic, and only then tell its time. */
  boolean lacksSendTime(long nowNanos) {
    return hasAutomaticProducer && clock.getSeconds(nowNanos) == 0;
  }

  /** Returns the buffer bytes of the records whose routes accept none. */
  long getWaitingBytes() {
    return queues.getWaitingBytes();
  }

  void dispatchRecord(PendingRecord record) {
    unresolvedCount++;
    SendFailure failure = terminalFailure != null ? terminalFailure : record.findStopFailure();
    if (failure != null) {
      unresolvedRecords.failRecord(record, failure);
      return;
    }
    activate();
    hasAutomaticProducer |= record.producer.automatic;
    KeyQueue queue = queues.getQueue(record.keyHash);
    queue.addRecord(record);
    if (!queue.isBound()) {
      prepareRoute(routes.getRoute(record.keyHash));
    }
  }

  private void activate() {
    if (!active) {
      active = true;
      lastRouteCheckNanos = loop.getMonotonicNanos();
      onActive.accept(this);
    }
  }

  private void attachQueues(HashInterval interval, Route route) {
    if (isTerminated()) {
      return;
    }
    activate();
    LeaderQueue leaderQueue = route.usesConnection() ? getLeaderQueue(route) : null;
    for (KeyQueue queue : queues.isolateQueues(interval)) {
      boolean wasBound = queue.isBound();
      queue.setLeaderQueue(leaderQueue, /* isProbing= */ route.phase() == Phase.PROBING);
      PendingRecord first = queue.getFirstUnsentRecord();
      if (first != null && leaderQueue == null) {
        endProbe(first, /* acknowledged= */ false);
      } else if (first != null && leaderQueue != null && queue.isBound() && !wasBound) {
        leaderQueue.connection.onBacklogAdded(first.sendNanos);
      }
    }
  }

  /** Connects if necessary. The connection then reports its open and its close to this topic. */
  private LeaderQueue getLeaderQueue(Route route) {
    return connections.getOrConnect(route.address()).getOrCreateQueue(this);
  }

  /** Starts the next step toward a connection for a route that has waiting records. */
  private void prepareRoute(Route route) {
    if (route.phase() == Phase.SUSPENDED) {
      if (!route.needsProbe()) {
        // Frequent handoffs of different intervals must not add up to a long backoff.
        refreshBackoff.reset();
      }
      scheduleRefresh();
    } else if (route.phase() == Phase.READY && getLeaderQueue(route).connection.isOpen()) {
      resumeTask.request();
    }
  }

  int getMinRecordsPerReport() {
    return MIN_RECORDS_PER_REPORT_FRAME * connections.getConnectionCount();
  }

  /** Sends acknowledged spans, without records, to all connected brokers. */
  void sendReport(ProducerSummary summary) {
    if (terminalFailure == null) {
      connections.listConnections().forEach(connection -> connection.sendReport(this, summary));
    }
  }

  void requestResume() {
    if (getWaitingBytes() > 0) {
      resumeTask.request();
    }
  }

  void onAnswer(PendingRecord record) {
    Objects.requireNonNull(record.queue).removeRecord(record);
    record.inFlight = false;
    routes.applyAnswer(record.keyHash);
  }

  /** A record that has failed in flight stays in its queue until it is answered or taken back. */
  void onResolved(PendingRecord record, boolean acknowledged) {
    unresolvedCount--;
    if (record.queue != null && !record.inFlight) {
      record.queue.removeRecord(record);
    }
    endProbe(record, acknowledged);
  }

  void onRejection(
      ClientProduceConnection connection, IntervalSet intervals, ProduceRejection rejection) {
    List<PendingRecord> records = takeBackRecords(connection, intervals, /* firstSerial= */ 0);
    for (PendingRecord record : records) {
      if (rejection.hasFirstDroppedSerial() && record.serial >= rejection.getFirstDroppedSerial()) {
        record.undoSendTime();
      }
    }
    String address = connection.getAddress();
    String leaderHint = rejection.getLeaderAddress();
    if (records.isEmpty() && !leaderHint.isEmpty()) {
      routes.applyHandoff(address, intervals, leaderHint, connections.isOpen(leaderHint));
    } else {
      routes.applyRejection(address, intervals, leaderHint, loop.getMonotonicNanos());
    }
    prepareResend(records);
  }

  /** The previous leaders of {@code intervals} have failed, and may never reject their records. */
  void onRouteHint(String address, IntervalSet intervals) {
    intervals.getIntervals().stream()
        .flatMap(interval -> routes.listEntries(interval).stream())
        .map(IntervalMap.Entry::value)
        .filter(route -> route.usesConnection() && !route.address().equals(address))
        .map(Route::address)
        .distinct()
        .toList()
        .forEach(previous -> connections.getOrConnect(previous).changePath());
    applyLeader(intervals, address);
  }

  /** The broker has dropped the latest requests, and the same connection resends their records. */
  void onSendTimeCorrection(ClientProduceConnection connection, SendTimeCorrection correction) {
    advanceClock(correction.getSendSeconds());
    List<PendingRecord> records =
        takeBackRecords(connection, IntervalSet.ALL, correction.getFirstDroppedSerial());
    records.forEach(PendingRecord::undoTransmission);
    prepareResend(records);
  }

  /** A restore from a backup drops acknowledged records, and may lower the loss epoch. */
  void onPossibleRestore() {
    reportEpoch++;
    if (lossEpoch > 0 && terminalFailure == null) {
      lossEpoch = 0;
      scheduleRefresh();
    }
  }

  void onConnectionClose(ClientProduceConnection connection) {
    List<PendingRecord> records = takeBackRecords(connection, IntervalSet.ALL, 0);
    routes.applyClose(connection.getAddress(), loop.getMonotonicNanos());
    prepareResend(records);
  }

  void onPathChange(ClientProduceConnection connection) {
    List<PendingRecord> records = takeBackRecords(connection, IntervalSet.ALL, 0);
    routes.applyPathChange(connection.getAddress());
    prepareResend(records);
  }

  /** Returns the records of {@code intervals} that were in flight on {@code connection}. */
  private List<PendingRecord> takeBackRecords(
      ClientProduceConnection connection, IntervalSet intervals, long firstSerial) {
    List<PendingRecord> records = new ArrayList<>();
    for (HashInterval interval : intervals) {
      for (IntervalMap.Entry<Route> entry : routes.listEntries(interval)) {
        if (queues.getQueue(entry.interval().first()).usesConnection(connection)) {
          queues
              .isolateQueues(entry.interval())
              .forEach(queue -> queue.takeBackRecords(firstSerial, records));
        }
      }
    }
    return records;
  }

  private void prepareResend(List<PendingRecord> records) {
    records.removeIf(record -> !record.followsFailedRecord());
    unresolvedRecords.failRecords(records, SendBatch.STOP_FAILURE);
    requestResume();
  }

  private void endProbe(PendingRecord record, boolean acknowledged) {
    if (record.probedInterval != null) {
      endedProbes.add(new EndedProbe(record.probedInterval, acknowledged));
      record.probedInterval = null;
      resumeTask.request();
    }
  }

  void onTick(long nowNanos) {
    List<HashInterval> waitingIntervals = listWaitingIntervals(route -> true);
    routes.excludePause(nowNanos);
    routes.expireFailures(nowNanos, waitingIntervals);
    // Only a record can show that a route works again, so an idle route must get one.
    unavailableKeys =
        waitingIntervals.isEmpty()
            ? IntervalSet.EMPTY
            : findUnavailableIntervals(nowNanos).intersect(IntervalSet.copyOf(waitingIntervals));
    if (nowNanos - lastRouteCheckNanos >= ROUTE_CHECK_INTERVAL_NANOS) {
      lastRouteCheckNanos = nowNanos;
      checkRoutesOfLateRecords(nowNanos);
      routes.listEntries(HashInterval.ALL).forEach(entry -> queues.mergeQueues(entry.interval()));
      active = unresolvedCount > 0 || routes.hasFailures();
    }
    if (waitingIntervals.isEmpty()) {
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

  private void checkRoutesOfLateRecords(long nowNanos) {
    for (KeyQueue queue : queues.listQueues(HashInterval.ALL)) {
      PendingRecord oldest = queue.getOldestRecord();
      while (oldest != null && oldest.resolved) {
        oldest = oldest.nextInQueue;
      }
      if (oldest != null
          && (queue.isBound() || oldest.inFlight)
          && nowNanos - oldest.sendNanos >= ROUTE_CHECK_INTERVAL_NANOS) {
        routeCheckDue = true;
        scheduleRefresh();
        return;
      }
    }
  }

  /** Returns the interval of each route that has waiting records and passes {@code filter}. */
  private List<HashInterval> listWaitingIntervals(Predicate<Route> filter) {
    if (getWaitingBytes() == 0) {
      return List.of();
    }
    return routes.listEntries(HashInterval.ALL).stream()
        .filter(entry -> entry.value().phase() != Phase.BOUND && filter.test(entry.value()))
        .map(IntervalMap.Entry::interval)
        .filter(queues::hasWaitingRecord)
        .toList();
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
    return routes.listEntries(HashInterval.ALL).stream()
        .map(IntervalMap.Entry::value)
        .filter(route -> !route.address().isEmpty() && !route.isUnavailable(nowNanos))
        .map(Route::address)
        .distinct()
        .toList();
  }

  /** Returns the last known leaders of {@code intervals}. */
  Set<String> listLeaders(IntervalSet intervals) {
    Set<String> addresses = new LinkedHashSet<>();
    for (HashInterval interval : intervals) {
      routes.listEntries(interval).forEach(entry -> addresses.add(entry.value().address()));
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
    return queues.shedRecords(
        listWaitingIntervals(
            route ->
                route.isUnavailable(nowNanos) && (!isThrottled || route.keepsFailing(nowNanos))),
        targetBytes,
        maxProbeBytes,
        record -> unresolvedRecords.failRecord(record, failure));
  }

  /** Fails all present and later records. */
  void terminate(SendFailure failure) {
    terminalFailure = failure;
    unavailableKeys = IntervalSet.EMPTY;
    List<PendingRecord> records = new ArrayList<>();
    for (KeyQueue queue : queues.listQueues(HashInterval.ALL)) {
      queue.takeBackRecords(/* firstSerial= */ 0, new ArrayList<>());
      queue.setLeaderQueue(null, /* isProbing= */ false);
      records.addAll(queue.listRecords());
    }
    connections.listConnections().forEach(connection -> connection.removeQueue(this));
    unresolvedRecords.failRecords(records, failure);
    activate();
  }

  private void resumeWaitingRecords() {
    if (isTerminated()) {
      return;
    }
    endedProbes.forEach(probe -> routes.endProbe(probe.interval(), probe.acknowledged()));
    endedProbes.clear();
    routes.bindReadyRoutes(connections::isOpen);
    for (HashInterval interval : listWaitingIntervals(route -> !route.usesConnection())) {
      Route route = routes.getRoute(interval.first());
      if (route.phase() == Phase.READY && connections.isOpen(route.address())) {
        Objects.requireNonNull(queues.findOldestRecord(interval)).probedInterval = interval;
        routes.startProbe(interval);
      } else {
        prepareRoute(route);
      }
    }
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
        () -> {
          int precedingCount = connectionCount;
          control.sendRequest(
              request,
              response -> applyRoutes(response.getRoutes(), precedingCount),
              this::handleRefreshFailure);
        });
  }

  private void applyRoutes(Routes freshRoutes, int precedingConnectionCount) {
    leaderSearch.endSearch();
    refreshing = false;
    boolean mayBeLower = precedingConnectionCount != checkedConnectionCount;
    if (freshRoutes.getLossEpoch() > lossEpoch
        || (mayBeLower && freshRoutes.getLossEpoch() != lossEpoch)) {
      lossEpoch = freshRoutes.getLossEpoch();
      reportEpoch++;
    }
    checkedConnectionCount = precedingConnectionCount;
    if (connectionCount != checkedConnectionCount) {
      scheduleRefresh();
    }
    if (routeCheckDue) {
      routeCheckDue = false;
      outdatedRoutes
          .findOutdatedAddresses(freshRoutes, routes, queues, loop.getMonotonicNanos())
          .forEach(address -> connections.getOrConnect(address).changePath());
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
      List<PendingRecord> records = new ArrayList<>();
      for (KeyQueue queue : queues.listQueues(HashInterval.ALL)) {
        if (queue.getWaitingBytes() > 0) {
          records.addAll(queue.listRecords());
        }
      }
      records.removeIf(record -> record.inFlight);
      unresolvedRecords.failRecords(records, failure);
    } else {
      routes.retryLastLeaders();
      resumeTask.request();
    }
  }
}
