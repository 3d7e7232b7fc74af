package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** At most one produce connection per broker, for all topics and producers of a client. */
final class ConnectionPool {
  private final LoopContext context;
  private final ProduceConnection.Listener listener;
  private final Map<String, ProduceConnection> connections = new LinkedHashMap<>();
  private final WireWriter requestWriter = new WireWriter();

  /** The brokers whose next connection goes through a relay. */
  private final Set<String> unreachableAddresses = new HashSet<>();

  /** The brokers whose last connection closed, perhaps because they were overloaded. */
  private final Set<String> disconnectedAddresses = new HashSet<>();

  private long clientId;
  private long connectionCount;

  ConnectionPool(LoopContext context, ProduceConnection.Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  ProduceConnection getOrConnect(String address) {
    ProduceConnection connection = connections.get(address);
    if (connection == null) {
      if (connectionCount == 0) {
        // The constructor may run off the loop, which owns the random generator.
        clientId = context.loop().getRandom().nextLong();
      }
      Hello hello =
          Hello.newBuilder()
              .setKind(ConnectionKind.CLIENT_PRODUCE)
              .setClientId(clientId)
              .setConnectionNumber(++connectionCount)
              .build();
      String firstHopAddress =
          unreachableAddresses.remove(address) ? context.brokers().selectAddress(address) : address;
      connection =
          new ProduceConnection(context, address, firstHopAddress, hello, requestWriter, listener);
      if (disconnectedAddresses.remove(address)) {
        connection.restartCongestionWindow();
      }
      connections.put(address, connection);
    }
    return connection;
  }

  boolean isOpen(String address) {
    ProduceConnection connection = connections.get(address);
    return connection != null && connection.isOpen();
  }

  void removeConnection(ProduceConnection connection) {
    connections.remove(connection.getAddress(), connection);
    disconnectedAddresses.add(connection.getAddress());
    if (connection.isPathSuspected()) {
      unreachableAddresses.add(connection.getAddress());
    }
  }

  int getConnectionCount() {
    return connections.size();
  }

  List<ProduceConnection> listConnections() {
    return List.copyOf(connections.values());
  }
}
