package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.forwarding.LeaderPath;
import io.rangelog.client.forwarding.LeaderPaths;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** At most one produce connection per broker, for all topics and producers of a client. */
final class ConnectionPool {
  private final LoopContext context;
  private final LeaderPaths paths;
  private final ClientProduceConnection.Listener listener;
  private final Map<String, ClientProduceConnection> connections = new LinkedHashMap<>();
  private final RequestEncoder encoder;

  /** The connections that need the next tick. Most channels of a light client are idle. */
  private List<ClientProduceConnection> tickedConnections = new ArrayList<>();

  /** The brokers whose last connection closed, perhaps because they were overloaded. */
  private final Set<String> disconnectedAddresses = new HashSet<>();

  private long pollIntervalNanos;
  private long clientId;
  private long connectionCount;

  ConnectionPool(
      LoopContext context,
      ControlClient control,
      ClientProduceConnection.Listener listener,
      Runnable dispatchTask) {
    this.context = context;
    this.paths = new LeaderPaths(context, control, dispatchTask);
    this.listener = listener;
    this.encoder = new RequestEncoder(context.loop());
  }

  ClientProduceConnection getOrConnect(String address) {
    ClientProduceConnection connection = connections.get(address);
    if (connection == null) {
      if (connectionCount == 0) {
        // The constructor may run off the loop, which owns the random generator.
        clientId = context.loop().getRandom().nextLong();
      }
      Hello hello =
          Hello.newBuilder()
              .setKind(ConnectionKind.CLIENT_PRODUCE)
              .setClientId(clientId)
              .setRequestsProcessId(true)
              .setConnectionNumber(++connectionCount)
              .build();
      LeaderPath path = paths.getOrCreatePath(address);
      connection =
          new ClientProduceConnection(
              context,
              address,
              path,
              hello,
              encoder,
              listener,
              ticked -> tickedConnections.add(ticked));
      if (disconnectedAddresses.remove(address) || path.avoidsSlowPath()) {
        connection.restartCongestionWindow();
      }
      connections.put(address, connection);
    }
    return connection;
  }

  boolean isOpen(String address) {
    ClientProduceConnection connection = connections.get(address);
    return connection != null && connection.isOpen();
  }

  void removeConnection(ClientProduceConnection connection) {
    connections.remove(connection.getAddress(), connection);
  }

  void removeFailedConnection(ClientProduceConnection connection) {
    removeConnection(connection);
    disconnectedAddresses.add(connection.getAddress());
  }

  /** Links come first, so that a forwarder's silence is not attributed to its channels. */
  void onTick(long timeoutClockNanos) {
    paths.onTick();
    pollIntervalNanos = paths.computePollIntervalNanos();
    List<ClientProduceConnection> dueConnections = tickedConnections;
    tickedConnections = new ArrayList<>();
    dueConnections.forEach(connection -> connection.onTick(timeoutClockNanos));
  }

  void close() {
    listConnections().forEach(ClientProduceConnection::close);
    paths.close();
  }

  /** Returns {@link LeaderPaths#computePollIntervalNanos} as of the last tick. */
  long getPollIntervalNanos() {
    return pollIntervalNanos;
  }

  int getConnectionCount() {
    return connections.size();
  }

  List<ClientProduceConnection> listConnections() {
    return List.copyOf(connections.values());
  }
}
