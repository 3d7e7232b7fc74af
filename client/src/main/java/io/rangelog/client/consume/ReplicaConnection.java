package io.rangelog.client.consume;

import com.google.protobuf.MessageLite;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.ReceiptMonitor;
import io.rangelog.client.common.RelayLink;
import io.rangelog.client.common.SharedConnectionPool;
import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.runtime.ZstdSupport;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One consumer's session with one broker: its credit and its liveness. */
final class ReplicaConnection implements ConnectionHandler {
  /** After this many ticks without a handshake, another replica is likely to answer sooner. */
  private static final int SLOW_HANDSHAKE_TICK_COUNT = 3;

  /** A connection that receives this much of a backlog in a tick may hold seconds of it. */
  private static final int MIN_BACKLOG_BYTES_PER_TICK = 16 << 10;

  interface Listener {
    void onOpen(ReplicaConnection connection);

    void onDelivery(ReplicaConnection connection, Delivery delivery);

    void onRedirect(ReplicaConnection connection, Redirect redirect);

    void onSlowHandshake(ReplicaConnection connection);

    /** Replaces {@link #onClose} if the broker had no resources for the connection. */
    void onResourceExhausted(ReplicaConnection connection, String reason);

    /** Replaces {@link #onClose} if a relay has closed the session, whose source may be healthy. */
    default void onRelayClose(ReplicaConnection connection, String reason) {
      onClose(connection, reason);
    }

    void onClose(ReplicaConnection connection, String reason);
  }

  private final LoopContext context;
  private final String address;
  private final @Nullable RelayLink relay;
  private final Listener listener;

  /** A consumer has a session per broker, which must not each hold a parsed copy. */
  private final io.rangelog.client.HeaderFilter filter;

  private final LagMeter lagMeter;
  private final PathMeter pathMeter;
  private final SharedConnectionPool.Entry poolEntry;
  private final SharedConnection sharedConnection;
  private final Connection connection;
  private final ReceiptMonitor receipts;
  private final long startNanos;
  private final boolean acceptsCompression;

  /** What the broker may still send. Negative after a frame that exceeded it. */
  private long creditBytes;

  /** The latest one, which may be as old as the latest {@link #requestStatus}. */
  private @Nullable DeliveryStatus status;

  private long checkedFrameCount;
  private long checkedPartialReadCount;
  private long checkedBacklogBytes;
  private int silentTickCount;
  private boolean open;
  private boolean hasDelivery;
  private boolean slowHandshakeReported;

  ReplicaConnection(
      LoopContext context,
      String address,
      @Nullable RelayLink relay,
      ConsumerOptions options,
      LagMeter lagMeter,
      Listener listener) {
    this.lagMeter = lagMeter;
    this.filter = options.filter();
    this.context = context;
    this.address = address;
    this.relay = relay;
    this.listener = listener;
    this.startNanos = context.loop().getMonotonicNanos();
    this.receipts = new ReceiptMonitor(this::computeReceiptTimeoutNanos);
    this.acceptsCompression = options.compression() && ZstdSupport.isAvailable();
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_CONSUME)
            .setAcceptsCompression(acceptsCompression)
            .build();
    this.poolEntry =
        context
            .consumeConnections()
            .getOrConnect(address, hello, relay == null && lagMeter.isLagging(), relay);
    this.pathMeter = new PathMeter(context.loop(), poolEntry::getDeliveredBytes);
    this.sharedConnection = poolEntry.getConnection();
    this.connection = poolEntry.openSession(this);
  }

  LagMeter getLagMeter() {
    return lagMeter;
  }

  PathMeter getPathMeter() {
    return pathMeter;
  }

  Optional<DeliveryStatus> getStatus() {
    return Optional.ofNullable(status);
  }

  boolean supportsStatus() {
    return open && connection.getWireVersion() >= WireVersion.V0_5;
  }

  void requestStatus() {
    if (supportsStatus()) {
      connection.send(FrameType.DELIVERY_STATUS, DeliveryStatus.getDefaultInstance());
    }
  }

  /** Returns false if the session's lag now differs from that of the others on its socket. */
  boolean tryKeepSocket() {
    return poolEntry.tryKeepSession(lagMeter.isLagging());
  }

  String getAddress() {
    return address;
  }

  /** Returns null for a direct connection. */
  @Nullable RelayLink getRelay() {
    return relay;
  }

  boolean isOpen() {
    return open;
  }

  void sendSubscription(
      long streamId,
      IntervalMap<Long> positions,
      boolean positionsOnly,
      boolean requestsConfirmation) {
    Subscribe.Builder request =
        Subscribe.newBuilder()
            .setStreamId(streamId)
            .addAllPositions(FetchProgress.toProto(positions))
            .setPositionsOnly(positionsOnly)
            .setRequestsConfirmation(
                requestsConfirmation && connection.getWireVersion() >= WireVersion.V0_5);
    if (!filter.matchesAll()) {
      request.setFilter(HeaderFilter.parseConditions(filter.formatConditions()).toProto());
    }
    sendRequest(FrameType.SUBSCRIBE, request.build());
  }

  boolean needsCredit(long targetBytes) {
    return open && creditBytes <= targetBytes / 2;
  }

  void raiseCredit(long targetBytes) {
    sendRequest(
        FrameType.CREDIT, Credit.newBuilder().setSizeBytes(targetBytes - creditBytes).build());
    creditBytes = targetBytes;
  }

  void onTick() {
    lagMeter.onTick();
    pathMeter.onTick();
    // Heartbeats wait behind a backlog, which ends with the credit if requests are really lost.
    if (poolEntry.getBacklogBytes() - checkedBacklogBytes >= MIN_BACKLOG_BYTES_PER_TICK) {
      receipts.cancelTimeout();
    }
    checkedBacklogBytes = poolEntry.getBacklogBytes();
    checkSilence();
  }

  private void checkSilence() {
    if (checkedFrameCount != sharedConnection.getReceivedFrameCount()) {
      silentTickCount = 0;
    } else if (checkedPartialReadCount != sharedConnection.getPartialReadCount()) {
      silentTickCount = 0;
      // The heartbeats behind this frame are older than their arrival suggests.
      receipts.restartTimeout();
      context.consumeConnections().onSlowTransfer();
    }
    checkedFrameCount = sharedConnection.getReceivedFrameCount();
    checkedPartialReadCount = sharedConnection.getPartialReadCount();
    int extensionTickCount = (int) (computeTimeoutExtensionNanos() / Ticker.INTERVAL_NANOS);
    if (context.exceedsSilenceTimeout(++silentTickCount - extensionTickCount, open)
        || receipts.isTimedOut()) {
      if (open && (!hasDelivery || sharedConnection.hasPartialFrame())) {
        context.consumeConnections().onTransferTimeout(startNanos);
      }
      String reason = "silent for " + context.config().silenceTimeout().toMillis() + " ms";
      sharedConnection.failSessions(reason);
      close();
      listener.onClose(this, reason);
    } else if (!open && !slowHandshakeReported && isHandshakeSlow()) {
      slowHandshakeReported = true;
      listener.onSlowHandshake(this);
    }
  }

  private boolean isHandshakeSlow() {
    return silentTickCount >= SLOW_HANDSHAKE_TICK_COUNT
        && silentTickCount * Ticker.INTERVAL_NANOS > context.network().getMaxUsualHandshakeNanos();
  }

  /** A receipt takes a round trip, which is no longer than a handshake. */
  private long computeReceiptTimeoutNanos() {
    return Math.max(
            context.config().silenceTimeout().toNanos(),
            context.network().getMaxUsualHandshakeNanos())
        + context.loop().getTimeoutExtensionNanos()
        + computeTimeoutExtensionNanos();
  }

  private long computeTimeoutExtensionNanos() {
    return context
        .consumeConnections()
        .getBackoff()
        .computeExtensionNanos(context.config().silenceTimeout().toNanos());
  }

  void close() {
    open = false;
    poolEntry.closeSession(connection);
  }

  @Override
  public void onOpen() {
    open = true;
    silentTickCount = 0;
    listener.onOpen(this);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    switch (type) {
      case HEARTBEAT -> receipts.onHeartbeat(payload, context.loop().getMonotonicNanos());
      case DELIVERY, COMPRESSED_DELIVERY, DELIVERY_BATCH -> onDeliveryFrame(type, payload);
      case DELIVERY_STATUS -> status = Messages.parse(DeliveryStatus.parser(), payload);
      case REDIRECT -> listener.onRedirect(this, Messages.parse(Redirect.parser(), payload));
      default ->
          throw new MalformedDataException("unexpected " + type + " on a consume connection");
    }
  }

  @Override
  public void onClose(Failure failure) {
    open = false;
    if (relay != null) {
      listener.onRelayClose(this, failure.getMessage());
    } else if (failure.getCode() == StatusCode.RESOURCE_EXHAUSTED) {
      listener.onResourceExhausted(this, failure.getMessage());
    } else {
      listener.onClose(this, failure.getMessage());
    }
  }

  private void sendRequest(FrameType type, MessageLite request) {
    receipts.onRequestSent(/* itemCount= */ 1, request.getSerializedSize());
    connection.send(type, request);
  }

  private void onDeliveryFrame(FrameType type, byte[] payload) {
    if (type == FrameType.DELIVERY_BATCH && (!acceptsCompression || creditBytes <= 0)) {
      throw new MalformedDataException(
          "unexpected DELIVERY_BATCH with acceptsCompression %b and a credit of %d bytes"
              .formatted(acceptsCompression, creditBytes));
    }
    hasDelivery = true;
    for (Delivery delivery : Delivery.readFrame(type, payload)) {
      // An earlier delivery of the frame may have finished the consumer.
      if (open) {
        creditBytes -= delivery.getSizeBytes();
        pathMeter.addDelivery(delivery);
        poolEntry.addDelivery(
            delivery.getSizeBytes(), /* isBacklog= */ lagMeter.addDelivery(delivery));
        listener.onDelivery(this, delivery);
      }
    }
  }
}
