package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.ReceiptMonitor;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.forwarding.ClientChannel;
import io.rangelog.client.forwarding.LeaderPath;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Linger;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.RouteHint;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.SilenceDetector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The produce connection to one broker: its send queues, its window and its attempt number. */
final class ClientProduceConnection implements LeaderPath.Handler {
  /**
   * With one more record of the maximum size and one summary of the maximum size, a request stays
   * below {@link io.rangelog.protocol.Limits#MAX_PRODUCE_REQUEST_BYTES}.
   */
  private static final int TARGET_REQUEST_BYTES = 256 << 10;

  /** With the default timeout, the failover from an overloaded broker stays below 1.5 s. */
  private static final double MAX_SILENCE_FACTOR = 1.5;

  /** After this, a change of path resends the unanswered records instead of waiting for them. */
  private static final int MAX_DRAIN_TICK_COUNT = 2;

  /** A channel that waits for answers asks for a heartbeat after each such silence. */
  private static final long HEARTBEAT_INTERVAL_NANOS = 2 * Ticker.INTERVAL_NANOS;

  /**
   * A record that has waited this long for its route is part of a backlog. No failover takes it.
   */
  private static final long MIN_BACKLOG_AGE_NANOS = 3_000_000_000L;

  private static final int TIMEOUT_EXTENSION_FACTOR = 4;
  private static final byte[] EMPTY_PAYLOAD = {};

  /** Receives the events that affect routes or records. */
  interface Listener {
    void onOpen(ClientProduceConnection connection);

    /** Follows {@link #onOpen}. {@code processId} is 0 if the leader does not name its process. */
    void onProcessId(ClientProduceConnection connection, long processId);

    void onOutcome(PendingRecord record, ProduceOutcome outcome);

    /**
     * Follows the outcomes of one frame, the last of which was transmitted at {@code sendNanos}.
     */
    void onOutcomesApplied(ClientProduceConnection connection, long sendNanos);

    void onQuotaPause(long pauseNanos);

    void onLingerRecommended(long lingerNanos, long nowNanos);

    /** Returns the client's current {@link Linger}, or 0. */
    long getLingerNanos();

    void onBarrierResponse(BarrierResponse response);

    void onClose(ClientProduceConnection connection, String reason);

    /** The connection has closed without any sign that its leader has failed. */
    void onPathChange(ClientProduceConnection connection);
  }

  private final LoopContext context;
  private final String address;
  private final Listener listener;
  private final Consumer<ClientProduceConnection> scheduleTick;
  private final RequestEncoder encoder;
  private final LeaderPath path;
  private final Connection connection;

  /** The same as {@link #connection}, or null if that is direct. */
  private final @Nullable ClientChannel channel;

  private final List<BarrierRequest> unsentBarriers = new ArrayList<>();
  private final CoalescedTask flushTask;
  private final InFlightWindow window = new InFlightWindow();
  private final CongestionWindow congestionWindow;
  private final RequestScheduler scheduler = new RequestScheduler();

  /** The topics whose routes use or await this connection. */
  private final Map<Long, LeaderQueue> queuesByTopicId = new LinkedHashMap<>();

  private final SilenceDetector silence;
  private final ReceiptMonitor receipts;
  private final long startNanos;
  private long checkedProgressCount;
  private long quotaPauseEndNanos;
  private long lastRequestNanos;
  private long lastProgressNanos = Long.MIN_VALUE;
  private boolean pacingTimerScheduled;
  private boolean tickScheduled;
  private long attempt;
  private int handshakeTickCount;
  private int drainTickCount;
  private boolean open;
  private boolean verified;
  private boolean hasAcknowledgement;
  private boolean hasAcknowledgementSinceTick;

  /** Whether the window has held back records since the last request. */
  private boolean isWindowFull;

  /** The broker drops every request without a send time, and only then tells the time. */
  private boolean lacksSendTime;

  private boolean draining;
  private boolean closed;
  private boolean pathSuspected;

  /** Starts to connect. {@code scheduleTick} must arrange one call of {@link #onTick}. */
  ClientProduceConnection(
      LoopContext context,
      String address,
      LeaderPath path,
      Hello hello,
      RequestEncoder encoder,
      Listener listener,
      Consumer<ClientProduceConnection> scheduleTick) {
    this.scheduleTick = scheduleTick;
    this.context = context;
    this.address = address;
    this.encoder = encoder;
    this.listener = listener;
    this.congestionWindow =
        new CongestionWindow(
            context.config().connectionWindowBytes(), context.loop().getMonotonicNanos());
    this.startNanos = context.loop().getMonotonicNanos();
    this.quotaPauseEndNanos = startNanos;
    long timeoutNanos = context.config().silenceTimeout().toNanos();
    this.silence = new SilenceDetector(timeoutNanos, (long) (timeoutNanos * MAX_SILENCE_FACTOR));
    // Heartbeats reveal the start and the end of this time up to one interval late each.
    this.receipts =
        new ReceiptMonitor(
            () ->
                Math.max(timeoutNanos / 2, context.network().getMaxUsualHandshakeNanos())
                    + path.getBackoff().computeExtensionNanos(timeoutNanos)
                    + TIMEOUT_EXTENSION_FACTOR * congestionWindow.getSmoothedDelayNanos());
    this.flushTask = new CoalescedTask(context.loop(), this::sendRequests);
    this.path = path;
    this.connection = path.connect(hello, this);
    this.channel = connection instanceof ClientChannel clientChannel ? clientChannel : null;
    requestTick();
  }

  /** Returns whether the connection ended in a way that another network path might avoid. */
  boolean isPathSuspected() {
    return pathSuspected;
  }

  void restartCongestionWindow() {
    congestionWindow.restart();
  }

  /** See {@link LeaderProcesses}. */
  boolean isVerified() {
    return verified;
  }

  void markVerified() {
    verified = true;
  }

  int getWireVersion() {
    return connection.getWireVersion();
  }

  long getAttempt() {
    return attempt;
  }

  String getAddress() {
    return address;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public long getBacklogBytes() {
    return scheduler.getUnsentBytes() + scheduler.getInFlightBytes();
  }

  @Override
  public long getAcknowledgementDelayNanos() {
    return congestionWindow.getSmoothedDelayNanos();
  }

  @Override
  public boolean hasUnsentRecords() {
    return scheduler.getUnsentBytes() > 0;
  }

  /** Returns the {@link SendTimeoutClock} at the last tick that followed an acknowledgement. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  LeaderQueue getOrCreateQueue(TopicSender topic) {
    LeaderQueue queue = queuesByTopicId.get(topic.getTopicId());
    if (queue == null) {
      queue = new LeaderQueue(topic, this, scheduler);
      queuesByTopicId.put(topic.getTopicId(), queue);
      if (open) {
        topic.onNewConnection();
      }
    }
    return queue;
  }

  /** Forgets a terminated topic, which has taken back its records. */
  void removeQueue(TopicSender topic) {
    queuesByTopicId.remove(topic.getTopicId());
  }

  List<TopicSender> listTopics() {
    return queuesByTopicId.values().stream().map(queue -> queue.topic).toList();
  }

  void onRecordsAdded(TopicSender topic, long sizeBytes) {
    lacksSendTime |= !hasAcknowledgement && topic.lacksSendTime(context.loop().getMonotonicNanos());
    path.addOfferedBytes(sizeBytes);
    requestTick();
    flushTask.request();
  }

  /**
   * A leader admits whole requests in turn. If each client sent its whole backlog, the oldest
   * records of the last client would wait for the newest records of all others. A window that is
   * already full has adapted to its leader, so it keeps its size.
   *
   * @param oldestSendNanos the send time of the oldest record that a route has just brought here
   */
  void onBacklogAdded(long oldestSendNanos) {
    if (!isWindowFull
        && context.loop().getMonotonicNanos() - oldestSendNanos >= MIN_BACKLOG_AGE_NANOS) {
      congestionWindow.restart();
    }
  }

  /** Stops waiting for the answer to {@code record}. */
  void removeFromWindow(PendingRecord record) {
    window.removeRecord(record);
    flushTask.request();
  }

  void sendBarrier(BarrierRequest request) {
    if (open) {
      connection.send(
          request.hasSequenceQuery() ? FrameType.LEADER_PROBE : FrameType.BARRIER_REQUEST, request);
    } else {
      unsentBarriers.add(request);
    }
  }

  /** Sends a section without records, which is not answered and may be dropped. */
  void sendReport(TopicSender topic, ProducerSummary summary) {
    if (open && getCreditBytes() > 0) {
      // The broker may now announce changes of this topic.
      encoder.encodeReport(
          getOrCreateQueue(topic),
          verified
              ? summary
              : new ProducerSummary(
                  summary.producerId(), summary.lowestUnresolvedSequence(), new SpanSet()));
      connection.send(FrameType.PRODUCE, encoder.getPayload());
    }
  }

  private void requestTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      scheduleTick.accept(this);
    }
  }

  void onTick(long timeoutClockNanos) {
    tickScheduled = false;
    if (closed) {
      return;
    }
    if (channel == null || !open || draining || getBacklogBytes() > 0) {
      requestTick();
    }
    checkLinkProgress();
    if (hasAcknowledgementSinceTick) {
      hasAcknowledgementSinceTick = false;
      lastProgressNanos = timeoutClockNanos;
    }
    if (open ? checkSilence() || receipts.isTimedOut() : checkHandshake()) {
      pathSuspected = true;
      countTransferFailure();
      close(/* avoidsPath= */ true);
      listener.onClose(this, "silent for " + context.config().silenceTimeout().toMillis() + " ms");
    } else if (draining) {
      drainTickCount++;
      changePathIfDrained();
    }
  }

  /** Waits briefly for the outstanding answers, since a resent record is reported as DUPLICATE. */
  @Override
  public void requestPathChange() {
    draining = true;
    requestTick();
    changePathIfDrained();
  }

  void close() {
    close(/* avoidsPath= */ false);
  }

  private void close(boolean avoidsPath) {
    open = false;
    closed = true;
    connection.close();
    path.onClose(avoidsPath);
  }

  @Override
  public void onOpen() {
    open = true;
    unsentBarriers.forEach(this::sendBarrier);
    unsentBarriers.clear();
    listener.onOpen(this);
    if (channel != null) {
      listener.onProcessId(this, channel.getLeaderProcessId());
    } else if (getWireVersion() < WireVersion.V0_5) {
      listener.onProcessId(this, 0);
    }
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    silence.onFrame();
    switch (type) {
      case HEARTBEAT -> handleHeartbeat(payload);
      case CREDIT -> handleCredit(Messages.parse(Credit.parser(), payload));
      case PRODUCE_ACKNOWLEDGEMENT -> handleAcknowledgement(new WireReader(payload));
      case PRODUCE_REJECTION -> handleRejection(Messages.parse(ProduceRejection.parser(), payload));
      case ROUTE_HINT -> handleRouteHint(Messages.parse(RouteHint.parser(), payload));
      case BARRIER_RESPONSE ->
          listener.onBarrierResponse(Messages.parse(BarrierResponse.parser(), payload));
      default ->
          throw new MalformedDataException("unexpected " + type + " on a produce connection");
    }
    changePathIfDrained();
  }

  @Override
  public void onPartialFrame() {
    silence.onFrame();
  }

  @Override
  public void onClose(Failure failure) {
    if (channel != null && channel.getLink().isClosed()) {
      countTransferFailure();
    }
    if (channel != null && channel.hasReplacement()) {
      changePath();
      return;
    }
    pathSuspected = channel == null && !open;
    // A channel also closes when only the hop from its forwarder to the leader has failed.
    // If the leader is overloaded, though, direct connections would multiply its packets.
    close(/* avoidsPath= */ pathSuspected || (channel != null && !congestionWindow.isCongested()));
    listener.onClose(this, failure.getMessage());
  }

  /** A request that waited in the socket for the end of a pause would have an old send time. */
  private void handleCredit(Credit credit) {
    if (credit.getProcessId() != 0) {
      listener.onProcessId(this, credit.getProcessId());
    }
    long pauseNanos = TimeUnit.MILLISECONDS.toNanos(credit.getQuotaPauseMillis());
    if (pauseNanos > 0) {
      quotaPauseEndNanos = context.loop().getMonotonicNanos() + pauseNanos;
      congestionWindow.onQuotaPause(pauseNanos);
      listener.onQuotaPause(pauseNanos);
    }
    flushTask.request();
  }

  private void handleHeartbeat(byte[] payload) {
    if (receipts.onHeartbeat(payload, context.loop().getMonotonicNanos())) {
      extendDrain();
    }
  }

  /** The frames of a channel wait behind the batch that its link is transmitting. */
  private void checkLinkProgress() {
    if (channel != null && checkedProgressCount != channel.getLink().getProgressCount()) {
      checkedProgressCount = channel.getLink().getProgressCount();
      silence.onFrame();
      handshakeTickCount = 0;
      extendDrain();
    }
  }

  /** A change of path would discard the part of a request that has arrived. */
  private void extendDrain() {
    // The next report of progress may take a heartbeat interval and a tick.
    drainTickCount = -MAX_DRAIN_TICK_COUNT;
  }

  /** A failed handshake does not count, since that would slow the search for a forwarder. */
  private void countTransferFailure() {
    if (open && !hasAcknowledgement) {
      path.getBackoff().addFailure(startNanos, context.loop().getMonotonicNanos());
    }
  }

  /**
   * Counts one tick, and returns whether the leader has timed out. An idle channel sends nothing,
   * so its silence counts only while records wait for an answer or for credit.
   */
  private boolean checkSilence() {
    if (channel != null && getBacklogBytes() == 0) {
      return false;
    }
    silence.onTick(Ticker.INTERVAL_NANOS);
    if (channel != null && silence.getSilentNanos() % HEARTBEAT_INTERVAL_NANOS == 0) {
      connection.send(FrameType.HEARTBEAT, EMPTY_PAYLOAD);
    }
    return silence.getSilentNanos()
        > silence.getTimeoutNanos()
            + computeTimeoutExtensionNanos()
            + context.loop().getTimeoutExtensionNanos();
  }

  /** Counts one tick, and returns whether the handshake has timed out or is superseded. */
  private boolean checkHandshake() {
    // With TLS, a direct handshake times out only after several seconds.
    if (channel == null && path.hasFoundForwarder()) {
      return true;
    }
    int extensionTickCount = (int) (computeTimeoutExtensionNanos() / Ticker.INTERVAL_NANOS);
    boolean isFirstHopOpen = channel != null && channel.getLink().isOpen();
    return context.exceedsSilenceTimeout(++handshakeTickCount - extensionTickCount, isFirstHopOpen);
  }

  /** A slow channel gets more time, since its links detect a failed broker by themselves. */
  private long computeTimeoutExtensionNanos() {
    if (channel == null) {
      return path.getBackoff().computeExtensionNanos(context.config().silenceTimeout().toNanos());
    }
    long delayNanos =
        Math.max(channel.estimateLinkDelayNanos(), congestionWindow.getSmoothedDelayNanos());
    return TIMEOUT_EXTENSION_FACTOR * Math.min(delayNanos, silence.getTimeoutNanos());
  }

  private void changePathIfDrained() {
    if (draining
        && open
        && (scheduler.getInFlightBytes() == 0 || drainTickCount >= MAX_DRAIN_TICK_COUNT)) {
      if (scheduler.getInFlightBytes() > 0) {
        countTransferFailure();
      }
      changePath();
    }
  }

  /** Closes the connection, and returns its records to their topics. */
  void changePath() {
    close();
    listener.onPathChange(this);
  }

  private void handleRouteHint(RouteHint hint) {
    LeaderQueue queue = queuesByTopicId.get(hint.getTopicId());
    if (queue != null) {
      queue.topic.onRouteHint(address, IntervalSet.fromProto(hint.getIntervalsList()));
    }
  }

  private void handleRejection(ProduceRejection rejection) {
    IntervalSet intervals = IntervalSet.fromProto(rejection.getIntervalsList());
    attempt++;
    if (rejection.hasSendTimeCorrection() && lacksSendTime) {
      lacksSendTime = false;
      congestionWindow.limitToLinkRate(
          scheduler.getInFlightBytes(), context.loop().getMonotonicNanos() - lastRequestNanos);
    }
    LeaderQueue queue = queuesByTopicId.get(rejection.getTopicId());
    if (queue == null) {
      return;
    }
    if (rejection.hasSendTimeCorrection()) {
      queue.topic.onSendTimeCorrection(this, rejection.getSendTimeCorrection());
    }
    rejection.getStateLossesList().forEach(queue.topic::addStateLoss);
    if (!intervals.isEmpty()) {
      long inFlightBytes = scheduler.getInFlightBytes();
      queue.topic.onRejection(this, intervals, rejection);
      if (rejection.getLeaderAddress().isEmpty()) {
        congestionWindow.onDropped(inFlightBytes - scheduler.getInFlightBytes());
      }
    }
  }

  private void handleAcknowledgement(WireReader reader) {
    hasAcknowledgement = true;
    hasAcknowledgementSinceTick = true;
    lacksSendTime = false;
    path.getBackoff().reset();
    ProduceOutcome outcome = ProduceOutcome.read(reader);
    long inFlightBytes = scheduler.getInFlightBytes();
    window.removeSerials(SpanSet.read(reader), record -> listener.onOutcome(record, outcome));
    listener.onOutcomesApplied(this, window.getLastAnsweredSendNanos());
    long nowNanos = context.loop().getMonotonicNanos();
    long lingerNanos = reader.hasRemaining() ? Linger.limitNanos(reader.readVarint()) : 0;
    if (channel == null) {
      // A channel's link has its own interval.
      listener.onLingerRecommended(lingerNanos, nowNanos);
    }
    if (scheduler.getInFlightBytes() < inFlightBytes) {
      long delayNanos = nowNanos - window.getLastAnsweredSendNanos();
      path.addDelaySample(delayNanos, reader.hasRemaining() ? reader.readVarint() : delayNanos);
      congestionWindow.onAcknowledged(
          inFlightBytes - scheduler.getInFlightBytes(),
          inFlightBytes,
          window.getLastAnsweredSendNanos(),
          nowNanos);
    }
    if (scheduler.getUnsentBytes() > 0) {
      flushTask.request();
    }
  }

  private void sendRequests() {
    long nowNanos = context.loop().getMonotonicNanos();
    LeaderQueue queue = selectQueue();
    if (queue == null || deferRequests(nowNanos)) {
      return;
    }
    lastRequestNanos = nowNanos;
    for (; queue != null; queue = selectQueue()) {
      LeaderQueue selected = queue;
      scheduler.serveQueue(selected, () -> sendRequest(selected, nowNanos));
    }
  }

  private @Nullable LeaderQueue selectQueue() {
    if (!open || draining || getCreditBytes() <= 0) {
      return null;
    }
    LeaderQueue queue = scheduler.selectQueue(getWindowBytes());
    isWindowFull = queue == null && scheduler.getUnsentBytes() > 0;
    return queue;
  }

  /** Returns whether the queued records must wait for the pacing timer. */
  private boolean deferRequests(long nowNanos) {
    // A channel shares its packets, which its link paces.
    long intervalNanos =
        channel != null
            ? 0
            : congestionWindow.getPacingIntervalNanos(
                scheduler.getUnsentBytes(), scheduler.getInFlightBytes());
    long remainingNanos =
        Math.max(
            quotaPauseEndNanos - nowNanos,
            intervalNanos == 0 ? 0 : intervalNanos - (nowNanos - lastRequestNanos));
    if (remainingNanos <= 0) {
      return false;
    }
    if (!pacingTimerScheduled) {
      pacingTimerScheduled = true;
      context
          .loop()
          .schedule(
              remainingNanos,
              () -> {
                pacingTimerScheduled = false;
                flushTask.request();
              });
    }
    return true;
  }

  private void sendRequest(LeaderQueue queue, long nowNanos) {
    long freeBytes =
        Math.min(getCreditBytes(), scheduler.computeFreeBytes(queue, getWindowBytes()));
    List<PendingRecord> records =
        encoder.encodeRecords(
            queue,
            channel == null ? listener.getLingerNanos() : 0,
            Math.min(TARGET_REQUEST_BYTES, freeBytes),
            nowNanos);
    window.addRequest(queue, records, nowNanos);
    receipts.onRequestSent(records.size(), encoder.getPayload().getSize());
    if (channel == null) {
      long queuedNanos = nowNanos - records.get(0).sendNanos;
      context.loop().recordLatency(LatencyStage.CLIENT_QUEUE, queuedNanos, 1);
    }
    connection.send(FrameType.PRODUCE, encoder.getPayload());
  }

  private long getWindowBytes() {
    return Math.min(
        congestionWindow.getSizeBytes(),
        lacksSendTime ? CongestionWindow.MIN_SIZE_BYTES : Long.MAX_VALUE);
  }

  private long getCreditBytes() {
    return channel == null ? Long.MAX_VALUE : channel.getCreditBytes();
  }
}
