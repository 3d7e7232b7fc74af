package io.rangelog.gateway.http;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** The resources that the connections of one server share. Used only on its event loop. */
final class ConnectionBudgets {
  /** The mean over all connections. One connection may use several times as much. */
  private static final long HEAD_BYTES_PER_CONNECTION = 8 << 10;

  private static final int EXCESS_CONNECTION_DIVISOR = 4;

  final EvictingBudget connections;

  /** The connections above the limit, which are refused unless their request is a probe. */
  final EvictingBudget excessConnections;

  final EvictingBudget headBytes;
  final EvictingBudget requestBytes;
  final EvictingBudget responseBytes;
  private final Map<InetAddress, Integer> connectionCounts = new HashMap<>();

  ConnectionBudgets(HttpLimits limits) {
    connections = new EvictingBudget(limits.maxConnectionCount(), /* heapAccount= */ null);
    excessConnections =
        new EvictingBudget(
            Math.ceilDiv(limits.maxConnectionCount(), EXCESS_CONNECTION_DIVISOR),
            /* heapAccount= */ null);
    headBytes =
        new EvictingBudget(
            limits.maxConnectionCount() * HEAD_BYTES_PER_CONNECTION,
            limits.sharedHeap().createAccount(1));
    requestBytes =
        new EvictingBudget(limits.maxBufferedBytes(), limits.sharedHeap().createAccount(1));
    responseBytes =
        new EvictingBudget(limits.maxBufferedBytes(), limits.sharedHeap().createAccount(1));
  }

  /** Returns the count of connections from {@code address}, including the new one. */
  int addConnection(InetAddress address) {
    return connectionCounts.merge(address, 1, Integer::sum);
  }

  void removeConnection(InetAddress address) {
    connectionCounts.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
  }
}
