package io.rangelog.client.common;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/** Adds a client's token and cluster ID to each of its handshakes, and measures their duration. */
public final class ClientNetwork implements Network {
  private final Network network;
  private final String token;
  private final ClusterBinding cluster;
  private final HandshakeTimes handshakeTimes = new HandshakeTimes();

  ClientNetwork(Network network, String token, ClusterBinding cluster) {
    this.network = network;
    this.token = token;
    this.cluster = cluster;
  }

  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    Hello boundHello =
        hello.toBuilder().setToken(token).setClusterId(cluster.getClusterId()).build();
    long startNanos = loop.getMonotonicNanos();
    Runnable addSample =
        () -> handshakeTimes.addSample(address, loop.getMonotonicNanos() - startNanos);
    return network.connect(loop, address, boundHello, new OpenObserver(handler, addSample));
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

  private record OpenObserver(ConnectionHandler handler, Runnable openAction)
      implements ConnectionHandler {
    @Override
    public void onOpen() {
      openAction.run();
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
      handler.onClose(failure);
    }
  }
}
