package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.common.ClientHeartbeat;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.leader.IncomingRecord;
import io.rangelog.broker.dataplane.leader.RecordSender;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.RouteHint;
import io.rangelog.protocol.proto.SequencePage;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's produce connection: its record serial numbers, attempts and acknowledgements. */
final class ProduceConnection implements ConnectionHandler, RecordSender {
  /** A client that leaves this many response bytes unread is disconnected. */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private static final int MAX_REJECTED_TOPIC_COUNT = 1 << 16;

  /** Covers the intervals of one rejected topic or refused producer, and their map entry. */
  private static final int HEAP_BYTES_PER_REJECTION = 256;

  /** Bounds the topics of one connection whose handoffs are announced. */
  private static final int MAX_ANNOUNCED_TOPIC_COUNT = 16;

  /** An idle client gets no announcement once it has left this many rejections unconfirmed. */
  private static final int MAX_UNCONFIRMED_ANNOUNCEMENT_COUNT = 32;

  private final ProduceService service;
  private final Hello hello;
  private final Connection connection;
  private final TopicAccess access;
  private final EventLoop loop;
  private final ProduceQuota quota;
  private final ResidenceTimer residenceTimer = new ResidenceTimer();
  private final ClientHeartbeat heartbeat;
  private final CoalescedTask acknowledgementTask;
  private final Map<ProduceOutcome, SpanSet> unsentSerials = new EnumMap<>(ProduceOutcome.class);

  // Per topic and interval, the attempt that its latest rejection started. The topic need not be
  // known here: it may open between two records of one attempt.
  private final Map<Long, IntervalMap<Long>> minAttemptsByTopicId = new HashMap<>();
  private final UnconfirmedRefusals refusals = new UnconfirmedRefusals();

  // The requests that wait for admission, in arrival order.
  private final SequencedSet<PendingRequest> queuedRequests = new LinkedHashSet<>();
  // The permitted topics of the latest requests, the newest last.
  private final SequencedSet<Long> recentTopicIds = new LinkedHashSet<>(2);
  private final Map<Long, List<StateLoss>> announcedLossesByTopicId = new HashMap<>();
  private long lastTopicId;
  private boolean hasUnsentRefusal;
  private long rejectionCount;
  private long lastAttempt;

  // Per topic, the attempt that its latest send time correction started.
  private final Map<Long, Long> correctedAttemptsByTopicId = new HashMap<>();
  private long nextSerial;
  // No record from this serial number on has been passed to a leader.
  private long appendedEndSerial;
  private long partialReadCount;
  private long quotaPauseNanos;
  private boolean wasReading = true;
  private boolean readEnabled = true;
  private boolean closed;

  ProduceConnection(
      ProduceService service,
      EventLoop loop,
      Hello hello,
      Connection connection,
      TopicAccess access) {
    this.service = service;
    this.loop = loop;
    this.hello = hello;
    this.connection = connection;
    this.access = access;
    this.quota = new ProduceQuota(connection);
    this.heartbeat = new ClientHeartbeat(connection, this::encodeReceipt);
    this.acknowledgementTask = new CoalescedTask(loop, this::sendAcknowledgements);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    switch (type) {
      case PRODUCE -> holdOrAdmitRequest(payload, /* keyHashes= */ null);
      case BARRIER_REQUEST, LEADER_PROBE ->
          onBarrier(type, Messages.parse(BarrierRequest.parser(), payload));
      case HEARTBEAT -> {}
      default -> throw new MalformedDataException("unexpected " + type + " from a producer");
    }
  }

  @Override
  public void onParsedFrame(FrameType type, byte[] payload, Object parsed) {
    holdOrAdmitRequest(payload, (KeyHashes) parsed);
  }

  @Override
  public void onPartialFrame() {
    partialReadCount++;
  }

  @Override
  public void onClose(Failure failure) {
    close();
  }

  @Override
  public void acknowledge(ProduceOutcome outcome, long serial) {
    getUnsentSerials(outcome).add(serial);
  }

  @Override
  public void acknowledge(ProduceOutcome outcome, SpanSet serials) {
    getUnsentSerials(outcome).addAll(serials);
  }

  long getConnectionNumber() {
    return hello.getConnectionNumber();
  }

  void close() {
    closed = true;
    connection.close();
    service.removeConnection(hello.getClientId(), this);
  }

  /** Returns whether the latest request's attempt has ended for {@code keyHash}. */
  boolean isRejected(long topicId, long keyHash) {
    return isRejected(topicId, keyHash, lastAttempt);
  }

  boolean isRejected(long topicId, long keyHash, long attempt) {
    if (closed || attempt == rejectionCount) {
      return closed;
    }
    IntervalMap<Long> minAttempts = minAttemptsByTopicId.get(topicId);
    Long minAttempt = minAttempts == null ? null : minAttempts.get(keyHash);
    return minAttempt != null && attempt < minAttempt;
  }

  /** Tracks the refusal of {@code record}, or returns false if too many are unconfirmed. */
  boolean addRefusal(long topicId, IncomingRecord record, HashInterval interval) {
    hasUnsentRefusal = true;
    return refusals.addRefusal(topicId, record.getProducerId(), interval, rejectionCount + 1);
  }

  /** Returns whether the client may still resend a refused record that precedes {@code record}. */
  boolean followsUnconfirmedRefusal(long topicId, IncomingRecord record) {
    return refusals.hasRefusal(topicId, record.getProducerId(), record.getKeyHash());
  }

  boolean hasUnconfirmedRefusals() {
    return refusals.getProducerCount() > 0;
  }

  /** Must precede each append, so that no rejection reports {@code record} as dropped. */
  void markAppended(IncomingRecord record) {
    appendedEndSerial = Math.max(appendedEndSerial, record.getSerial() + 1);
  }

  /** Ends the current attempt for {@code intervals}. An empty address names no new leader. */
  void reject(long topicId, IntervalSet intervals, String leaderAddress) {
    // The client would otherwise resend records that are about to be acknowledged.
    sendAcknowledgements();
    minAttemptsByTopicId
        .computeIfAbsent(topicId, _ -> new IntervalMap<>())
        .put(intervals, ++rejectionCount);
    ProduceRejection.Builder rejection =
        ProduceRejection.newBuilder()
            .setTopicId(topicId)
            .addAllIntervals(intervals.toProto())
            .setLeaderAddress(leaderAddress);
    TopicRouter router = service.findRouter(topicId);
    if (router == null || !router.hasHeldRecord(this, intervals)) {
      rejection.setFirstDroppedSerial(appendedEndSerial);
    }
    connection.send(FrameType.PRODUCE_REJECTION, rejection.build());
  }

  /** Returns whether the client is told of the topic's handoffs before it sends to their keys. */
  boolean expectsAnnouncements(long topicId) {
    return rejectionCount - lastAttempt < MAX_UNCONFIRMED_ANNOUNCEMENT_COUNT
        && recentTopicIds.contains(topicId);
  }

  /** Tells a client of the topic that this broker has taken over {@code intervals}. */
  void sendRouteHint(long topicId, IntervalSet intervals) {
    if (!intervals.isEmpty()
        && recentTopicIds.contains(topicId)
        && connection.getWireVersion() >= WireVersion.V0_5) {
      connection.send(
          FrameType.ROUTE_HINT,
          RouteHint.newBuilder().setTopicId(topicId).addAllIntervals(intervals.toProto()).build());
    }
  }

  /** Sends the topic's losses of producer state, unless the client has them already. */
  void announceStateLosses(long topicId) {
    TopicRouter router = service.findRouter(topicId);
    List<StateLoss> losses = router == null ? List.of() : router.getStateLosses();
    if (!losses.isEmpty()
        && expectsAnnouncements(topicId)
        && !losses.equals(announcedLossesByTopicId.put(topicId, losses))) {
      // The new attempt confirms all earlier refusals.
      sendAcknowledgements();
      rejectionCount++;
      connection.send(
          FrameType.PRODUCE_REJECTION,
          ProduceRejection.newBuilder().setTopicId(topicId).addAllStateLosses(losses).build());
    }
  }

  void onTick() {
    if (closed) {
      service.stopTicks(this);
      return;
    }
    if (quotaPauseNanos > 0) {
      setQuotaPause(quotaPauseNanos - DataPlaneConfig.TICK_NANOS);
    }
    if (quotaPauseNanos <= 0 && !admitHeldRequests()) {
      return;
    }
    if (connection.isChannel()) {
      if (quotaPauseNanos <= 0 && !quota.hasHeldRequests()) {
        service.stopTicks(this);
      }
      return;
    }
    heartbeat.onTick();
    connection.setStateBytes(
        (long) (minAttemptsByTopicId.size() + refusals.getProducerCount())
            * HEAP_BYTES_PER_REJECTION);
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      close();
    }
  }

  void onDequeued(PendingRequest request) {
    queuedRequests.remove(request);
    confirmAttempt();
  }

  private void holdOrAdmitRequest(byte[] payload, @Nullable KeyHashes keyHashes) {
    if (!quota.mustHoldRequest()) {
      onProduce(payload, keyHashes);
      return;
    }
    service.startTicks(this);
    long pauseNanos = quota.holdRequest(payload);
    if (pauseNanos > 0) {
      startQuotaPause(pauseNanos);
    }
  }

  /** Returns whether the connection is still open. */
  private boolean admitHeldRequests() {
    try {
      for (byte[] payload : quota.takeHeldRequests()) {
        if (!closed) {
          onProduce(payload, /* keyHashes= */ null);
        }
      }
    } catch (MalformedDataException e) {
      // In a timer task, unlike in onFrame, the exception would stop the broker.
      close();
    }
    return !closed;
  }

  private void onProduce(byte[] payload, @Nullable KeyHashes keyHashes) {
    PendingRequest request = new PendingRequest(this, payload, keyHashes, nextSerial);
    startRequest(request.getAttempt());
    addRecentTopic(request.getTopicId());
    announceStateLosses(request.getTopicId());
    service.getAdmissionQueue().admitRecords(request);
    // A pause for a dropped request would outdate the send times of those behind it too.
    boolean isDropped =
        request.isFinished()
            && appendedEndSerial <= nextSerial
            && precedesCorrection(request.getTopicId(), request.getAttempt());
    long pauseNanos = isDropped ? 0 : quota.chargeRequest(payload.length);
    if (pauseNanos > 0) {
      startQuotaPause(pauseNanos);
    }
    long firstSerial = nextSerial;
    nextSerial = request.computeEndSerial();
    if (request.getBacklogBytes() > 0) {
      residenceTimer.addRequest(firstSerial, nextSerial, loop.getMonotonicNanos());
    }
    if (!request.isFinished() && service.canQueueRequest(request.getTopicId())) {
      queuedRequests.add(request);
      service.getAdmissionQueue().addRequest(request);
    } else if (!request.isFinished()) {
      dropRequest(request);
    }
    service.applyBackpressure(this, request.getTopicId());
  }

  private void addRecentTopic(long topicId) {
    TopicRouter router = topicId == lastTopicId ? null : findRouter(FrameType.PRODUCE, topicId);
    if (router != null) {
      lastTopicId = topicId;
      // A client with more topics than the set holds would get the hint with each request.
      boolean isNew =
          recentTopicIds.size() < MAX_ANNOUNCED_TOPIC_COUNT && !recentTopicIds.contains(topicId);
      recentTopicIds.addLast(topicId);
      if (isNew) {
        sendRouteHint(topicId, router.findRecoveredIntervals());
      }
      if (recentTopicIds.size() > MAX_ANNOUNCED_TOPIC_COUNT) {
        recentTopicIds.removeFirst();
      }
    }
  }

  /** The client resends the remaining records, so the backlog stays in its memory. */
  private void dropRequest(PendingRequest request) {
    IntervalMap<Long> minAttempts = minAttemptsByTopicId.get(request.getTopicId());
    if (minAttempts == null
        || !minAttempts
            .findIntervals(minAttempt -> request.getAttempt() < minAttempt)
            .equals(IntervalSet.ALL)) {
      reject(request.getTopicId(), IntervalSet.ALL, "");
    }
  }

  void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    updateReading();
  }

  /** The notice precedes the request's acknowledgement, which would release further requests. */
  private void startQuotaPause(long pauseNanos) {
    service.startTicks(this);
    setQuotaPause(pauseNanos);

    int pauseMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(pauseNanos), 1, Integer.MAX_VALUE);
    connection.send(FrameType.CREDIT, Credit.newBuilder().setQuotaPauseMillis(pauseMillis).build());
  }

  private void setQuotaPause(long pauseNanos) {
    quotaPauseNanos = pauseNanos;
    updateReading();
  }

  private void updateReading() {
    if (isReading() && !wasReading) {
      residenceTimer.onReadsResumed(loop.getMonotonicNanos());
    }
    wasReading = isReading();
    connection.setReadEnabled(isReading());
  }

  private boolean isReading() {
    return readEnabled && quotaPauseNanos <= 0;
  }

  /** Plain heartbeats would keep a client on a connection that delivers none of its requests. */
  private byte[] encodeReceipt() {
    return isReading()
        ? new WireWriter(2 * Long.BYTES)
            .writeVarint(nextSerial)
            .writeVarint(partialReadCount)
            .toByteArray()
        : new byte[0];
  }

  boolean precedesCorrection(long topicId, long attempt) {
    return attempt < rejectionCount
        && attempt < correctedAttemptsByTopicId.getOrDefault(topicId, 0L);
  }

  void correctSendTimes(long topicId, long firstDroppedSerial, long sendSeconds) {
    if (sendSeconds == 0) {
      return;
    }
    // The new attempt confirms all earlier refusals.
    sendAcknowledgements();
    correctedAttemptsByTopicId.put(topicId, ++rejectionCount);
    ProduceRejection.Builder rejection = ProduceRejection.newBuilder().setTopicId(topicId);
    rejection
        .getSendTimeCorrectionBuilder()
        .setFirstDroppedSerial(firstDroppedSerial)
        .setSendSeconds(sendSeconds);
    connection.send(FrameType.PRODUCE_REJECTION, rejection.build());
  }

  private void startRequest(long attempt) {
    if (attempt < lastAttempt || attempt > rejectionCount) {
      throw new MalformedDataException(
          "attempt %d is not between %d and %d".formatted(attempt, lastAttempt, rejectionCount));
    }
    lastAttempt = attempt;
    confirmAttempt();
    if (minAttemptsByTopicId.size() > MAX_REJECTED_TOPIC_COUNT) {
      throw new MalformedDataException("client ignores " + rejectionCount + " rejections");
    }
  }

  /** Forgets the rejections and refusals that no request, queued or future, was sent before. */
  private void confirmAttempt() {
    long attempt = queuedRequests.isEmpty() ? lastAttempt : queuedRequests.getFirst().getAttempt();
    refusals.confirmRefusals(attempt);
    if (attempt == rejectionCount) {
      minAttemptsByTopicId.clear();
      correctedAttemptsByTopicId.clear();
    }
  }

  private void onBarrier(FrameType type, BarrierRequest request) {
    TopicRouter router = findRouter(type, request.getTopicId());
    if (router != null) {
      router.appendBarriers(
          leader ->
              (intervals, position) -> {
                BarrierResponse.Builder response =
                    BarrierResponse.newBuilder()
                        .setRequestId(request.getRequestId())
                        .addAllIntervals(intervals.toProto());
                if (type == FrameType.BARRIER_REQUEST) {
                  response.setPosition(position);
                } else if (request.hasSequenceQuery()) {
                  response.setSequencePage(
                      readSequences(leader, request.getSequenceQuery(), intervals));
                  response.setSendSeconds(leader.getProducerState().getSendSeconds());
                }
                connection.send(FrameType.BARRIER_RESPONSE, response.build());
              });
      service.applyBackpressure(this, request.getTopicId());
    }
  }

  /** A client sees only the producers of its own namespace. */
  private SequencePage readSequences(
      StreamLeader leader, SequenceQuery query, IntervalSet intervals) {
    ProducerId producerId =
        ProducerId.fromHash(query.getProducerIdHigh(), query.getProducerIdLow());
    return leader.readSequences(applyNamespace(producerId), query.getEndSequence(), intervals);
  }

  /** A forbidden topic looks absent. The client then asks for routes, and learns the cause. */
  @Nullable TopicRouter findRouter(FrameType type, long topicId) {
    TopicRouter router = service.findRouter(topicId);
    return router != null && access.allowsFrame(type, topicId) ? router : null;
  }

  long getOwnerId() {
    return access.getOwnerId();
  }

  ProducerId applyNamespace(ProducerId producerId) {
    return access.applyNamespace(producerId);
  }

  private SpanSet getUnsentSerials(ProduceOutcome outcome) {
    acknowledgementTask.request();
    return unsentSerials.computeIfAbsent(outcome, _ -> new SpanSet());
  }

  private void sendAcknowledgements() {
    unsentSerials.forEach(
        (outcome, serials) -> {
          if (!serials.isEmpty()) {
            WireWriter payload = new WireWriter();
            outcome.write(payload);
            serials.write(payload);
            long residenceNanos =
                residenceTimer.takeResidenceNanos(
                    serials.getLast(serials.getSpanCount() - 1), loop.getMonotonicNanos());
            serials.clear();
            long lingerNanos = service.getCommitCycle().getLingerNanos();
            if (residenceNanos != ResidenceTimer.UNKNOWN) {
              payload.writeVarint(lingerNanos).writeVarint(residenceNanos);
            } else if (lingerNanos > 0) {
              payload.writeVarint(lingerNanos);
            }
            heartbeat.onFrameSent();
            connection.send(FrameType.PRODUCE_ACKNOWLEDGEMENT, payload);
          }
        });
    if (hasUnsentRefusal) {
      // This rejection has no intervals. The client counts it, which confirms the refusals.
      hasUnsentRefusal = false;
      rejectionCount++;
      connection.send(FrameType.PRODUCE_REJECTION, ProduceRejection.getDefaultInstance());
    }
  }
}
