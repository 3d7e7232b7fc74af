package io.rangelog.client.common;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/** Adds a client's token to each of its handshakes. */
final class TokenNetwork implements Network {
  private final Network network;
  private final String token;

  TokenNetwork(Network network, String token) {
    this.network = network;
    this.token = token;
  }

  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    return network.connect(loop, address, hello.toBuilder().setToken(token).build(), handler);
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
