package io.rangelog.client.common;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/**
 * Adds a client's token and cluster ID to each of its handshakes, measures their duration, and
 * applies the {@link ConnectBackoff}.
 */
public final class ClientNetwork implements Network {
  private final Network network;
  private final String token;
  private final ClusterBinding cluster;
  private final HandshakeTimes handshakeTimes = new HandshakeTimes();
  private final ConnectBackoff backoff = new ConnectBackoff();

  ClientNetwork(Network network, String token, ClusterBinding cluster) {
    this.network = network;
    this.token = token;
    this.cluster = cluster;
  }

  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    Failure refusal = backoff.tryStartAttempt(address, loop.getMonotonicNanos());
    if (refusal != null) {
      return new RefusedConnection(loop.schedule(0, () -> handler.onClose(refusal)));
    }
    Hello boundHello =
        hello.toBuilder().setToken(token).setClusterId(cluster.getClusterId()).build();
    return network.connect(loop, address, boundHello, new OpenObserver(loop, address, handler));
  }

  /** Returns the time after which a handshake is slower than the client's network explains. */
  public long getMaxUsualHandshakeNanos() {
    return 2 * handshakeTimes.getEstimateNanos();
  }

  /**
   * Returns a duration that all recent handshakes took. Unlike {@link #getMaxUsualHandshakeNanos},
   * it ignores the few handshakes that a pause or a partition has delayed.
   */
  public long getMinHandshakeNanos() {
    return handshakeTimes.getRecentMinNanos();
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    network.listen(address, acceptor);
  }

  @Override
  public boolean usesTls() {
    return network.usesTls();
  }

  /** Repeats a refusal without a packet. */
  private record RefusedConnection(EventLoop.Timer refusalTimer) implements Connection {
    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {}

    @Override
    public int getWireVersion() {
      return WireVersion.MIN_CLIENT;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {
      refusalTimer.cancel();
    }
  }

  private final class OpenObserver implements ConnectionHandler {
    private final EventLoop loop;
    private final String address;
    private final ConnectionHandler handler;
    private final long startNanos;
    private boolean open;

    OpenObserver(EventLoop loop, String address, ConnectionHandler handler) {
      this.loop = loop;
      this.address = address;
      this.handler = handler;
      this.startNanos = loop.getMonotonicNanos();
    }

    @Override
    public void onOpen() {
      open = true;
      handshakeTimes.addSample(address, loop.getMonotonicNanos() - startNanos);
      backoff.onOpen(address, loop.getMonotonicNanos());
      handler.onOpen();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      handler.onFrame(type, payload);
    }

    @Override
    public void onPartialFrame() {
      handler.onPartialFrame();
    }

    @Override
    public void onClose(Failure failure) {
      // Any other refusal depends on the handshake, or fails its call.
      if (!open && failure.getCode() == StatusCode.UNAVAILABLE) {
        backoff.addRefusal(address, failure, loop.getMonotonicNanos());
      }
      handler.onClose(failure);
    }
  }
}
