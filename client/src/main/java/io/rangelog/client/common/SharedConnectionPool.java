package io.rangelog.client.common;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import java.util.ArrayList;
import java.util.List;

/** The connections that the consumers of one loop share. Each closes with its last session. */
public final class SharedConnectionPool {
  private record Entry(String address, Hello hello, SharedConnection connection) {}

  private final EventLoop loop;
  private final Network network;
  private final List<Entry> entries = new ArrayList<>();

  SharedConnectionPool(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Returns a connection on which the caller must open a session at once. */
  public SharedConnection getOrConnect(String address, Hello hello) {
    entries.removeIf(entry -> entry.connection().isClosed());
    for (Entry entry : entries) {
      if (entry.address().equals(address)
          && entry.hello().equals(hello)
          && entry.connection().canOpenSession()) {
        return entry.connection();
      }
    }
    SharedConnection connection = new SharedConnection(loop, network, address, hello);
    entries.add(new Entry(address, hello, connection));
    return connection;
  }
}
