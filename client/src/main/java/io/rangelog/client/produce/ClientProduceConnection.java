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
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.SendTimeCorrection;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.SilenceDetector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The produce connection to one broker: its send queues, its window and its attempt number. */
final class ClientProduceConnection implements LeaderPath.Handler {
  /**
   * With one more record of the maximum size and one summary of the maximum size, a request stays
   * below {@link io.rangelog.protocol.Limits#MAX_PRODUCE_REQUEST_BYTES}.
   */
  private static final int TARGET_REQUEST_BYTES = 256 << 10;

  private static final int MAX_SEQUENCE_BYTES = 9;

  /** With the default timeout, the failover from an overloaded broker stays below 1.5 s. */
  private static final double MAX_SILENCE_FACTOR = 1.5;

  /** After this, a change of path resends the unanswered records instead of waiting for them. */
  private static final int MAX_DRAIN_TICK_COUNT = 2;

  /** A channel that waits for answers asks for a heartbeat after each such silence. */
  private static final long HEARTBEAT_INTERVAL_NANOS = 2 * Ticker.INTERVAL_NANOS;

  /** The routes of records that are older than this are looked up once per such interval. */
  private static final long ROUTE_CHECK_INTERVAL_NANOS = 3_000_000_000L;

  /**
   * A record that has waited this long for its route is part of a backlog. No failover takes it.
   */
  private static final long MIN_BACKLOG_AGE_NANOS = 3_000_000_000L;

  private static final int TIMEOUT_EXTENSION_FACTOR = 4;
  private static final byte[] EMPTY_PAYLOAD = {};

  /** Receives the events that affect routes or records. */
  interface Listener {
    void onOpen(ClientProduceConnection connection);

    void onOutcome(PendingRecord record, ProduceOutcome outcome);

    /** Follows the outcomes of one frame. */
    void onOutcomesApplied();

    void onRejection(
        ClientProduceConnection connection, long topicId, IntervalSet intervals, String leaderHint);

    void onStateLoss(long topicId, StateLoss loss);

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
  private final WireWriter writer;
  private final LeaderPath path;
  private final Connection connection;

  /** The same as {@link #connection}, or null if that is direct. */
  private final @Nullable ClientChannel channel;

  private final List<BarrierRequest> unsentBarriers = new ArrayList<>();
  private final CoalescedTask flushTask;
  private final InFlightWindow window = new InFlightWindow();
  private final CongestionWindow congestionWindow;
  private final UnsentRecords unsentRecords = new UnsentRecords();
  private final SilenceDetector silence;
  private final ReceiptMonitor receipts;
  private final long startNanos;
  private long checkedProgressCount;
  private long quotaPauseEndNanos;
  private long lastRequestNanos;
  private long lastRouteCheckNanos;
  private boolean pacingTimerScheduled;
  private long attempt;
  private int handshakeTickCount;
  private int drainTickCount;
  private boolean open;
  private boolean hasAcknowledgement;
  private boolean hasAcknowledgementSinceTick;

  /** Whether any record that was queued here had a timeout that excludes its queue time. */
  private boolean restartsTimeouts;

  /** The broker drops every request without a send time, and only then tells the time. */
  private boolean lacksSendTime;

  private boolean draining;
  private boolean closed;
  private boolean pathSuspected;

  /**
   * Starts to connect.
   *
   * @param writer scratch space, which all connections of the loop may share
   */
  ClientProduceConnection(
      LoopContext context,
      String address,
      LeaderPath path,
      Hello hello,
      WireWriter writer,
      Listener listener) {
    this.context = context;
    this.address = address;
    this.writer = writer;
    this.listener = listener;
    this.congestionWindow =
        new CongestionWindow(
            context.config().connectionWindowBytes(), context.loop().getMonotonicNanos());
    this.startNanos = context.loop().getMonotonicNanos();
    this.lastRouteCheckNanos = startNanos;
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
  }

  /** Returns whether the connection ended in a way that another network path might avoid. */
  boolean isPathSuspected() {
    return pathSuspected;
  }

  void restartCongestionWindow() {
    congestionWindow.restart();
  }

  /** Returns 0 if the leader has not named its process, as on any direct connection. */
  long getLeaderProcessId() {
    return channel == null ? 0 : channel.getLeaderProcessId();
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
    return unsentRecords.getSizeBytes() + window.getSizeBytes();
  }

  void enqueueRecord(PendingRecord record) {
    if (!hasAcknowledgement
        && record.producer.automatic
        && record.producer.topic.getClock().getSeconds(context.loop().getMonotonicNanos()) == 0) {
      lacksSendTime = true;
    }
    if (record.probedInterval == null
        && context.loop().getMonotonicNanos() - record.sendNanos >= MIN_BACKLOG_AGE_NANOS) {
      // A leader admits whole requests in turn. If each client sent its whole backlog, the oldest
      // records of the last client would wait for the newest records of all others. A probe is old
      // too, but comes alone, and would shrink the window of the leader's healthy keys repeatedly.
      congestionWindow.restart();
    }
    unsentRecords.addRecord(record);
    restartsTimeouts |= record.producer.excludesQueueTime;
    path.addOfferedBytes(record.encodedLength);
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
  void sendReport(long topicId, ProducerSummary summary) {
    if (open && getCreditBytes() > 0) {
      writer.clear();
      ProduceRequest.writeHeader(writer, topicId, attempt);
      ProduceRequest.writeSection(writer, summary, 0);
      connection.send(FrameType.PRODUCE, writer);
    }
  }

  /** Removes the matching records, both transmitted and queued. */
  void removeRecords(Predicate<PendingRecord> filter, Consumer<PendingRecord> action) {
    window.removeRecords(filter, action);
    unsentRecords.removeRecords(filter, action);
    flushTask.request();
  }

  /** Returns the transmitted records, and then the queued ones. */
  Stream<PendingRecord> streamRecords() {
    return Stream.concat(window.streamRecords(), unsentRecords.streamRecords());
  }

  /** Must follow the failure of queued records, before the next loop task. */
  void removeFailedRecords() {
    unsentRecords.removeRecords(record -> record.resolved, record -> {});
  }

  void onTick(long timeoutClockNanos) {
    if (closed) {
      return;
    }
    checkLinkProgress();
    restartQueuedTimeouts(timeoutClockNanos);
    checkRoutesOfLateRecords();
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
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    silence.onFrame();
    switch (type) {
      case HEARTBEAT -> handleHeartbeat(payload);
      case CREDIT -> handleCredit(Messages.parse(Credit.parser(), payload));
      case PRODUCE_ACKNOWLEDGEMENT -> handleAcknowledgement(new WireReader(payload));
      case PRODUCE_REJECTION -> handleRejection(Messages.parse(ProduceRejection.parser(), payload));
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
    if (channel != null && channel.isForwarderReplaced()) {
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

  /** A transmitted record is left out, so that it times out if only its own key is unavailable. */
  private void restartQueuedTimeouts(long timeoutClockNanos) {
    if (restartsTimeouts && hasAcknowledgementSinceTick) {
      unsentRecords
          .streamRecords()
          .filter(record -> record.producer.excludesQueueTime && record.transmissionCount == 0)
          .forEach(record -> record.timeoutStartNanos = timeoutClockNanos);
    }
    hasAcknowledgementSinceTick = false;
  }

  private void checkRoutesOfLateRecords() {
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos - lastRouteCheckNanos >= ROUTE_CHECK_INTERVAL_NANOS) {
      lastRouteCheckNanos = nowNanos;
      streamRecords()
          .filter(
              record ->
                  !record.resolved && nowNanos - record.sendNanos >= ROUTE_CHECK_INTERVAL_NANOS)
          .forEach(record -> record.producer.topic.requestRouteCheck());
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
    if (channel != null && window.getSizeBytes() == 0 && unsentRecords.isEmpty()) {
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
        && (window.getSizeBytes() == 0 || drainTickCount >= MAX_DRAIN_TICK_COUNT)) {
      if (window.getSizeBytes() > 0) {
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

  private void handleRejection(ProduceRejection rejection) {
    IntervalSet intervals = IntervalSet.fromProto(rejection.getIntervalsList());
    attempt++;
    if (rejection.hasSendTimeCorrection()) {
      resendDroppedRecords(rejection.getTopicId(), rejection.getSendTimeCorrection());
    }
    rejection
        .getStateLossesList()
        .forEach(loss -> listener.onStateLoss(rejection.getTopicId(), loss));
    if (intervals.isEmpty()) {
      return;
    }
    if (rejection.hasFirstDroppedSerial()) {
      window
          .streamRecords(rejection.getFirstDroppedSerial())
          .filter(record -> record.producer.topic.getTopicId() == rejection.getTopicId())
          .filter(record -> intervals.contains(record.keyHash))
          .forEach(PendingRecord::undoSendTime);
    }
    long inFlightBytes = window.getSizeBytes();
    listener.onRejection(this, rejection.getTopicId(), intervals, rejection.getLeaderAddress());
    if (rejection.getLeaderAddress().isEmpty()) {
      congestionWindow.onDropped(inFlightBytes - window.getSizeBytes());
    }
  }

  private void resendDroppedRecords(long topicId, SendTimeCorrection correction) {
    if (lacksSendTime) {
      lacksSendTime = false;
      congestionWindow.limitToLinkRate(
          window.getSizeBytes(), context.loop().getMonotonicNanos() - lastRequestNanos);
    }
    List<PendingRecord> records = new ArrayList<>();
    window.removeRecords(
        correction.getFirstDroppedSerial(),
        record -> record.producer.topic.getTopicId() == topicId,
        records::add);
    for (PendingRecord record : records) {
      TopicSender topic = record.producer.topic;
      topic.getClock().advanceTo(correction.getSendSeconds(), context.loop().getMonotonicNanos());
      if (!record.resolved) {
        record.undoTransmission();
        if (record.followsFailedRecord()) {
          topic.takeBackRecord(record);
        } else {
          unsentRecords.addRecord(record);
        }
      }
    }
    flushTask.request();
  }

  private void handleAcknowledgement(WireReader reader) {
    hasAcknowledgement = true;
    hasAcknowledgementSinceTick = true;
    lacksSendTime = false;
    path.getBackoff().reset();
    ProduceOutcome outcome = ProduceOutcome.read(reader);
    long inFlightBytes = window.getSizeBytes();
    window.removeSerials(SpanSet.read(reader), record -> listener.onOutcome(record, outcome));
    listener.onOutcomesApplied();
    if (channel == null) {
      // A channel's link has its own interval.
      listener.onLingerRecommended(
          reader.hasRemaining() ? Linger.limitNanos(reader.readVarint()) : 0,
          context.loop().getMonotonicNanos());
    }
    if (window.getSizeBytes() < inFlightBytes) {
      congestionWindow.onAcknowledged(
          inFlightBytes - window.getSizeBytes(),
          inFlightBytes,
          window.getLastAnsweredSendNanos(),
          context.loop().getMonotonicNanos());
    }
    if (!unsentRecords.isEmpty()) {
      flushTask.request();
    }
  }

  /** Topics take turns, so that a busy one cannot keep the window to itself. */
  private void sendRequests() {
    long nowNanos = context.loop().getMonotonicNanos();
    TopicSender topic = findSendableTopic();
    if (topic == null || deferRequests(nowNanos)) {
      return;
    }
    lastRequestNanos = nowNanos;
    for (; topic != null; topic = findSendableTopic()) {
      unsentRecords.serveTopic(topic, queue -> sendRequest(queue, nowNanos));
    }
  }

  private @Nullable TopicSender findSendableTopic() {
    if (open && !draining && getCreditBytes() > 0) {
      for (TopicSender topic : unsentRecords.getTopics()) {
        if (getFreeWindowBytes(topic) > 0) {
          return topic;
        }
      }
    }
    return null;
  }

  /** Returns whether the queued records must wait for the pacing timer. */
  private boolean deferRequests(long nowNanos) {
    // A channel shares its packets, which its link paces.
    long intervalNanos =
        channel != null
            ? 0
            : congestionWindow.getPacingIntervalNanos(
                unsentRecords.getSizeBytes(), window.getSizeBytes());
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

  /** Returns the records that it has removed from {@code queue}. */
  private List<PendingRecord> sendRequest(ArrayDeque<PendingRecord> queue, long nowNanos) {
    TopicSender topic = queue.getFirst().producer.topic;
    writer.clear();
    ProduceRequest.writeHeader(writer, topic.getTopicId(), attempt);
    ProduceRequest.writeLossEpoch(writer, topic.getLossEpoch());
    ProduceRequest.writeAge(writer, nowNanos - queue.getFirst().sendNanos);
    ProduceRequest.writeLinger(writer, channel == null ? listener.getLingerNanos() : 0);
    long limitBytes = writer.getSize() + Math.min(TARGET_REQUEST_BYTES, getFreeWindowBytes(topic));
    List<PendingRecord> records = new ArrayList<>();
    while (!queue.isEmpty() && writer.getSize() < limitBytes) {
      ProducerSendState producer = queue.getFirst().producer;
      // A leader judges each record of a section by the section's earliest send time, so a retry
      // that is too old must not share its section with later records.
      long sendSeconds = queue.getFirst().sendSeconds;
      long precedingLossId = getPrecedingLossId(queue.getFirst());
      int sectionStart = records.size();
      long requestBytes = writer.getSize();
      while (!queue.isEmpty()
          && queue.getFirst().producer == producer
          && queue.getFirst().sendSeconds == sendSeconds
          && getPrecedingLossId(queue.getFirst()) == precedingLossId
          && requestBytes < limitBytes) {
        PendingRecord record = queue.removeFirst();
        records.add(record);
        requestBytes += MAX_SEQUENCE_BYTES + record.encodedLength;
      }
      List<PendingRecord> section = records.subList(sectionStart, records.size());
      if (sendSeconds == 0 && topic.hasStateLosses()) {
        section.forEach(record -> record.precedingLossId = topic.getStateLossId(record.keyHash));
      }
      ProducerSummary summary = producer.createSummary(section, nowNanos, context.loop());
      ProduceRequest.writePrecedingLoss(writer, precedingLossId);
      ProduceRequest.writeFirstUse(writer, producer.firstUseSeconds);
      if (producer.isEstablished() && summary.sequences().isEmpty()) {
        ProduceRequest.writeEstablishedMarker(writer);
      }
      ProduceRequest.writeSection(writer, summary, section.size());
      section.forEach(this::writeRecord);
    }
    window.addRequest(records, nowNanos);
    receipts.onRequestSent(records.size(), writer.getSize());
    if (channel == null) {
      long queuedNanos = nowNanos - records.get(0).sendNanos;
      context.loop().recordLatency(LatencyStage.CLIENT_QUEUE, queuedNanos, 1);
    }
    connection.send(FrameType.PRODUCE, writer);
    return records;
  }

  /** Only a record with a send time is a retry, and only a retry can be refused for a loss. */
  private static long getPrecedingLossId(PendingRecord record) {
    return record.sendSeconds == 0 ? 0 : record.precedingLossId;
  }

  private void writeRecord(PendingRecord record) {
    if (record.resolved) {
      throw new IllegalStateException("resolved record " + record.sendIndex + " is still queued");
    }
    record.transmissionCount++;
    record.inFlight = true;
    ProduceRequest.writeRecord(writer, record.sequence, record.encoded, 0, record.encodedLength);
  }

  private long getFreeWindowBytes(TopicSender topic) {
    long sizeBytes =
        Math.min(
            congestionWindow.getSizeBytes(),
            lacksSendTime ? CongestionWindow.MIN_SIZE_BYTES : Long.MAX_VALUE);
    return Math.min(getCreditBytes(), window.computeFreeBytes(topic, sizeBytes));
  }

  private long getCreditBytes() {
    return channel == null ? Long.MAX_VALUE : channel.getCreditBytes();
  }
}
