package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.ClientHeartbeat;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Filter;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The broker's end of one consumer's connection: its requests and its flow control. */
final class ConsumeConnection implements ConnectionHandler {
  /** Bounds the broker memory of a consumer that grants credit but does not read. */
  private static final long MAX_QUEUED_BYTES = 512 << 10;

  private static final int MAX_RECENT_STREAM_COUNT = 8;

  /** An interval, and its entry in {@link #subscriptionNumbers}. */
  private static final int HEAP_BYTES_PER_STEP = 72;

  /** A {@link Subscription}, and its entries in the lists and queues. */
  private static final int HEAP_BYTES_PER_SUBSCRIPTION = 184;

  /** A consumer that gets deliveries must also learn that its requests do not arrive. */
  private static final long MAX_RECEIPT_INTERVAL_NANOS = 1_500_000_000;

  /** Bridges the gaps between the pauses of a session that reads at its quota. */
  private static final long QUOTA_REPORT_NANOS = 3_000_000_000L;

  private final DeliveryWorker worker;
  private final ConsumeSocket socket;
  private final Connection connection;
  private final DeliveryCodec codec;
  private final SessionBatch batch;
  private final ClientHeartbeat heartbeat;
  private final Set<Subscription> subscriptionsAwaitingCredit = new LinkedHashSet<>();
  private final IntervalMap<Long> subscriptionNumbers = new IntervalMap<>();

  /** Removed ones stay until the next tick. */
  private final List<Subscription> subscriptions = new ArrayList<>();

  /** The consumer may read these, and they belong to its topic. The last subscribed one is last. */
  private final LinkedHashSet<Long> recentStreamIds = new LinkedHashSet<>();

  private long subscriptionCount;
  private long requestCount;
  private long nanosSinceReceipt;
  private long creditBytes;
  private long quotaPauseNanos;
  private long lastTaskNumber;
  private long nanosSinceQuotaPause = QUOTA_REPORT_NANOS;
  private boolean isLimitedByQuota;
  private boolean skipsHeartbeatTick;

  /** It is answered at a tick, which bounds the responses to a client that does not read. */
  private boolean hasStatusRequest;

  private HeaderFilter filter = HeaderFilter.MATCH_ALL;

  /** Never reset: the token may lack the consume right for any stream that it has subscribed. */
  private boolean positionsOnly;

  ConsumeConnection(
      DeliveryWorker worker,
      ConsumeSocket socket,
      Connection connection,
      DeliveryBatcher batcher,
      DeliveryCodec codec) {
    this.codec = codec;
    this.batch = new SessionBatch(batcher, socket, connection);
    this.worker = worker;
    this.socket = socket;
    this.connection = connection;
    this.heartbeat = new ClientHeartbeat(connection, this::encodeReceipt);
    socket.addSessions(1);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    requestCount += type == FrameType.SUBSCRIBE || type == FrameType.CREDIT ? 1 : 0;
    switch (type) {
      case SUBSCRIBE ->
          onSubscribe(
              Messages.parseRequest(Subscribe.parser(), Subscribe.getDescriptor(), payload));
      case CREDIT -> onCredit(Messages.parse(Credit.parser(), payload).getSizeBytes());
      case DELIVERY_STATUS -> {
        if (payload.length > 0) {
          throw new MalformedDataException("a consumer's DELIVERY_STATUS must have no payload");
        }
        hasStatusRequest = true;
      }
      case HEARTBEAT -> {}
      default -> throw new MalformedDataException("unexpected " + type + " from a consumer");
    }
  }

  /** A receipt without it would make the client close its socket. */
  @Override
  public void onRefusedFrame() {
    requestCount++;
  }

  @Override
  public void onClose(Failure failure) {
    worker.removeConnection(this);
    socket.addSessions(-1);
    batch.discardFrames();
    subscriptions.forEach(Subscription::markRemoved);
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
  }

  ConsumeSocket getSocket() {
    return socket;
  }

  /** Returns whether there is credit. If not, {@code subscription} gets a turn once there is. */
  boolean requestCredit(Subscription subscription) {
    if (getCreditBytes() <= 0) {
      subscriptionsAwaitingCredit.add(subscription);
    }
    return getCreditBytes() > 0;
  }

  void cancelTurn(Subscription subscription) {
    subscriptionsAwaitingCredit.remove(subscription);
    socket.removeSubscription(subscription);
  }

  /** Returns whether a tailing subscription may be sent a frame. */
  boolean hasWindow() {
    return getCreditBytes() > 0
        && (connection.getQueuedBytes() < MAX_QUEUED_BYTES || socket.hasTailWindow());
  }

  /** Returns whether a lagging subscription may be sent a frame. */
  boolean hasCatchUpWindow() {
    return getCreditBytes() > 0 && !socket.isFull();
  }

  Selection createSelection(IntervalSet intervals, TopicCompression topic) {
    return new Selection(intervals, filter, positionsOnly, selectCodec(topic));
  }

  /**
   * A client refuses a compressed frame beyond its credit, which bounds what frames expand into.
   */
  DeliveryCodec selectCodec(TopicCompression topic) {
    return !positionsOnly && creditBytes > 0 && topic.isEnabled() ? codec : DeliveryCodec.NONE;
  }

  boolean hasFilter() {
    return !filter.matchesAll();
  }

  boolean isPositionsOnly() {
    return positionsOnly;
  }

  /** Returns 0 while the quota pauses the session. */
  long getCreditBytes() {
    return quotaPauseNanos > 0 ? 0 : creditBytes;
  }

  /** Returns the count of subscribed intervals, and of the gaps between them. */
  int getStepCount() {
    return subscriptionNumbers.getStepCount();
  }

  /** Returns the current views of the streams to which the consumer has recently subscribed. */
  Map<Long, StreamView> getRecentViews() {
    return worker.getGroup(hasFilter()).getViews(recentStreamIds);
  }

  void clearRecentStreams() {
    recentStreamIds.clear();
  }

  /** Takes over the reference to {@code delivery}, which was just prepared for {@code topic}. */
  void sendDelivery(OutgoingDelivery delivery, TopicCompression topic) {
    DeliveryCodec frameCodec = selectCodec(topic);
    int sizeBytes = delivery.uncompressedBytes();
    creditBytes -= sizeBytes;
    quotaPauseNanos = connection.chargeQuota(sizeBytes);
    if (nanosSinceReceipt < MAX_RECEIPT_INTERVAL_NANOS) {
      heartbeat.onFrameSent();
    }
    lastTaskNumber =
        socket.countDelivery(
            delivery instanceof DeliveryFrame encoded ? encoded.getSizeBytes() : sizeBytes,
            lastTaskNumber);
    if (codec != DeliveryCodec.NONE) {
      topic.addDelivery(sizeBytes);
    }
    if (frameCodec.compressesInBatch(sizeBytes)) {
      batch.addDelivery(delivery, topic, hasFilter());
      return;
    }
    batch.sendFrames();
    DeliveryFrame frame = delivery.toFrame();
    if (frameCodec.compressesAlone(sizeBytes)) {
      topic.addAttempt(sizeBytes, /* isCompressed= */ frame.type() != FrameType.DELIVERY);
    }
    socket.sendFrame(connection, frame);
    frame.release();
  }

  void sendRedirect(IntervalSet intervals, Redirect.Builder redirect) {
    batch.sendFrames();
    subscriptionNumbers.put(intervals, null);
    connection.send(FrameType.REDIRECT, redirect.addAllIntervals(intervals.toProto()).build());
  }

  /** A frame that this tick has sent is not a tick old yet. */
  void skipHeartbeatTick() {
    skipsHeartbeatTick = nanosSinceReceipt < MAX_RECEIPT_INTERVAL_NANOS;
  }

  void onTick() {
    nanosSinceReceipt += DataPlaneConfig.TICK_NANOS;
    nanosSinceQuotaPause += DataPlaneConfig.TICK_NANOS;
    if (quotaPauseNanos > 0) {
      quotaPauseNanos -= DataPlaneConfig.TICK_NANOS;
      nanosSinceQuotaPause = 0;
    }
    boolean isLimited = nanosSinceQuotaPause < QUOTA_REPORT_NANOS;
    if (isLimited != isLimitedByQuota) {
      isLimitedByQuota = isLimited;
      hasStatusRequest |= connection.getWireVersion() >= WireVersion.V0_5;
    }
    if (hasStatusRequest && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      sendStatus();
    }
    // The delivery of a read that was already running can also have ended the pause.
    resumeSubscriptions();
    if (!skipsHeartbeatTick) {
      heartbeat.onTick();
    }
    skipsHeartbeatTick = false;
    subscriptions.removeIf(subscription -> subscription.removed);
    reportStateBytes();
  }

  private void sendStatus() {
    hasStatusRequest = false;
    connection.send(
        FrameType.DELIVERY_STATUS,
        worker.createStatus().setIsLimitedByQuota(isLimitedByQuota).build());
  }

  private byte[] encodeReceipt() {
    nanosSinceReceipt = 0;
    return new WireWriter(Long.BYTES).writeVarint(requestCount).toByteArray();
  }

  private void onSubscribe(Subscribe request) {
    if (subscriptionCount == 0) {
      // A new session waits for the bytes that its token already owes.
      quotaPauseNanos = connection.chargeQuota(0);
    }
    positionsOnly |= request.getPositionsOnly();
    setFilter(request.getFilter());
    Map<Long, List<HashInterval>> intervalsByPosition = new TreeMap<>();
    for (IntervalPosition entry : request.getPositionsList()) {
      if (entry.getPosition() < 0 || entry.getPosition() > SpanSet.MAX_VALUE) {
        throw new MalformedDataException("invalid subscription position " + entry.getPosition());
      }
      intervalsByPosition
          .computeIfAbsent(entry.getPosition(), _ -> new ArrayList<>())
          .add(HashInterval.fromProto(entry.getInterval()));
    }
    recentStreamIds.addLast(request.getStreamId());
    if (recentStreamIds.size() > MAX_RECENT_STREAM_COUNT) {
      recentStreamIds.removeFirst();
    }
    intervalsByPosition.forEach(
        (position, intervalList) -> {
          IntervalSet intervals = IntervalSet.copyOf(intervalList);
          intervals.forEach(this::registerInterval);
          worker.subscribe(this, request, intervals, position);
        });
    reportStateBytes();
  }

  /** The access check sees one request at a time, so no request may inherit another's filter. */
  private void setFilter(Filter requested) {
    if (requested.equals(filter.toProto())) {
      return;
    }
    HeaderFilter newFilter = HeaderFilter.fromProto(requested);
    if (subscriptionCount > 0 && !newFilter.equals(filter)) {
      throw new MalformedDataException("the subscriptions of a session have different filters");
    }
    filter = newFilter;
  }

  private void reportStateBytes() {
    connection.setStateBytes(
        (long) subscriptionNumbers.getStepCount() * HEAP_BYTES_PER_STEP
            + (long) subscriptions.size() * HEAP_BYTES_PER_SUBSCRIPTION
            + Selection.estimateHeapBytes(filter));
  }

  private void registerInterval(HashInterval interval) {
    if (!subscriptionNumbers.getEntries(interval).isEmpty()) {
      throw new MalformedDataException("interval " + interval + " is already subscribed");
    }
    // Distinct numbers keep adjacent subscriptions from counting as one step.
    subscriptionNumbers.put(interval, ++subscriptionCount);
    if (subscriptionNumbers.getStepCount() > Limits.MAX_SUBSCRIPTION_STEP_COUNT) {
      throw new MalformedDataException(
          "subscriptions cut the hash space into more than %d intervals"
              .formatted(Limits.MAX_SUBSCRIPTION_STEP_COUNT));
    }
  }

  private void onCredit(long sizeBytes) {
    if (sizeBytes < 0 || sizeBytes > Limits.MAX_CREDIT_BYTES - creditBytes) {
      throw new MalformedDataException("invalid credit of " + sizeBytes + " bytes");
    }
    creditBytes += sizeBytes;
    resumeSubscriptions();
  }

  private void resumeSubscriptions() {
    if (getCreditBytes() > 0) {
      // None is urgent, so that they take turns at the credit.
      subscriptionsAwaitingCredit.forEach(
          subscription -> socket.addSubscription(subscription, /* isUrgent= */ false));
      subscriptionsAwaitingCredit.clear();
    }
  }
}
