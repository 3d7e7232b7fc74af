package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A produce connection through another broker. It opens only once the leader has accepted it, and
 * fails as soon as the leader answers a direct probe, so that the next connection is direct.
 */
final class RelayedConnection implements Connection {
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;
  private static final Hello PROBE_HELLO =
      Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build();

  private final LoopContext context;
  private final String address;
  private final String relayAddress;
  private final ConnectionHandler handler;
  private final Connection connection;
  private EventLoop.Timer probeTimer;
  private @Nullable Connection probe;
  private boolean relayAnswered;
  private boolean open;

  RelayedConnection(
      LoopContext context,
      String address,
      String relayAddress,
      Hello hello,
      ConnectionHandler handler) {
    this.context = context;
    this.address = address;
    this.relayAddress = relayAddress;
    this.handler = handler;
    Hello relayHello =
        hello.toBuilder().setKind(ConnectionKind.CLIENT_RELAY).setRelayedAddress(address).build();
    this.connection =
        context.network().connect(context.loop(), relayAddress, relayHello, new RelayHandler());
    this.probeTimer = context.loop().schedule(0, this::startProbe);
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    connection.send(type, array, offset, length);
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    connection.setReadEnabled(enabled);
  }

  @Override
  public void close() {
    if (!relayAnswered) {
      context.brokers().markSuspected(relayAddress);
    }
    closeConnections();
  }

  private void closeConnections() {
    connection.close();
    probeTimer.cancel();
    closeProbe();
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
    }
  }

  private void startProbe() {
    closeProbe();
    probe = context.network().connect(context.loop(), address, PROBE_HELLO, new ProbeHandler());
    probeTimer = context.loop().schedule(PROBE_INTERVAL_NANOS, this::startProbe);
  }

  private void failConnection(Failure failure) {
    closeConnections();
    handler.onClose(failure);
  }

  private final class RelayHandler implements ConnectionHandler {
    @Override
    public void onOpen() {
      relayAnswered = true;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (open) {
        handler.onFrame(type, payload);
      } else {
        open = true;
        handler.onOpen();
      }
    }

    @Override
    public void onClose(Failure failure) {
      String message = "relay " + relayAddress + ": " + failure.getMessage();
      failConnection(failure.toBuilder().setMessage(message).build());
    }
  }

  private final class ProbeHandler implements ConnectionHandler {
    @Override
    public void onOpen() {
      failConnection(
          Failure.newBuilder()
              .setCode(StatusCode.UNAVAILABLE)
              .setMessage("the relayed connection is replaced by a direct one")
              .build());
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {}

    @Override
    public void onClose(Failure failure) {}
  }
}
