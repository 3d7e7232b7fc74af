package io.rangelog.client.common;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/** Adds a client's token and cluster ID to each of its handshakes. */
final class ClientNetwork implements Network {
  private final Network network;
  private final String token;
  private final ClusterBinding cluster;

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
    return network.connect(loop, address, boundHello, handler);
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    network.listen(address, acceptor);
  }

  @Override
  public boolean usesTls() {
    return network.usesTls();
  }
}
