package io.rangelog.client.consume;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;

/** One consumer's connection to one broker: its credit and its liveness. */
final class ConsumeConnection implements ConnectionHandler {
  /** After this many ticks without a handshake, another replica is likely to answer sooner. */
  private static final int SLOW_HANDSHAKE_TICK_COUNT = 3;

  interface Listener {
    void onOpen(ConsumeConnection connection);

    void onDelivery(ConsumeConnection connection, Delivery delivery, int payloadBytes);

    void onRedirect(ConsumeConnection connection, Redirect redirect);

    void onSlowHandshake(ConsumeConnection connection);

    /** Replaces {@link #onClose} if the broker had no resources for the connection. */
    void onResourceExhausted(ConsumeConnection connection, String reason);

    void onClose(ConsumeConnection connection, String reason);
  }

  private final LoopContext context;
  private final String address;
  private final Listener listener;
  private final Connection connection;

  /** What the broker may still send. Negative after a frame that exceeded it. */
  private long creditBytes;

  private int silentTickCount;
  private boolean open;

  ConsumeConnection(LoopContext context, String address, boolean compression, Listener listener) {
    this.context = context;
    this.address = address;
    this.listener = listener;
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_CONSUME)
            .setAcceptsCompression(compression)
            .build();
    this.connection = context.network().connect(context.loop(), address, hello, this);
  }

  String getAddress() {
    return address;
  }

  boolean isOpen() {
    return open;
  }

  void sendSubscription(long streamId, IntervalMap<Long> positions) {
    connection.send(
        FrameType.SUBSCRIBE,
        Subscribe.newBuilder()
            .setStreamId(streamId)
            .addAllPositions(FetchProgress.toProto(positions))
            .build());
  }

  boolean needsCredit(long targetBytes) {
    return open && creditBytes <= targetBytes / 2;
  }

  void raiseCredit(long targetBytes) {
    connection.send(
        FrameType.CREDIT, Credit.newBuilder().setSizeBytes(targetBytes - creditBytes).build());
    creditBytes = targetBytes;
  }

  void checkSilence() {
    if (context.exceedsSilenceTimeout(++silentTickCount, open)) {
      close();
      listener.onClose(this, "silent for " + context.config().silenceTimeout().toMillis() + " ms");
    } else if (!open && silentTickCount == SLOW_HANDSHAKE_TICK_COUNT) {
      listener.onSlowHandshake(this);
    }
  }

  void close() {
    open = false;
    connection.close();
  }

  @Override
  public void onOpen() {
    open = true;
    silentTickCount = 0;
    listener.onOpen(this);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    silentTickCount = 0;
    switch (type) {
      case HEARTBEAT -> {}
      case DELIVERY -> onDelivery(payload);
      case COMPRESSED_DELIVERY -> onDelivery(CompressedDelivery.decompressPayload(payload));
      case REDIRECT -> listener.onRedirect(this, Messages.parse(Redirect.parser(), payload));
      default ->
          throw new MalformedDataException("unexpected " + type + " on a consume connection");
    }
  }

  @Override
  public void onClose(Failure failure) {
    open = false;
    if (failure.getCode() == StatusCode.RESOURCE_EXHAUSTED) {
      listener.onResourceExhausted(this, failure.getMessage());
    } else {
      listener.onClose(this, failure.getMessage());
    }
  }

  private void onDelivery(byte[] payload) {
    creditBytes -= payload.length;
    listener.onDelivery(this, new Delivery(payload), payload.length);
  }
}
