package io.rangelog.simulator.workload;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/** A simulated network that counts as encrypted, since a client sends its token over no other. */
public record TrustedNetwork(Network network) implements Network {
  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    return network.connect(loop, address, hello, handler);
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    network.listen(address, acceptor);
  }

  @Override
  public boolean usesTls() {
    return true;
  }

  @Override
  public int getMaxWireVersion() {
    return network.getMaxWireVersion();
  }
}
