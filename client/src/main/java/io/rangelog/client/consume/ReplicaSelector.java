package io.rangelog.client.consume;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Chooses the replicas of one consumer: its own rack first, then brokers that it is connected to,
 * then by a random ranking. The ranking is fixed per consumer, which keeps its connections few, and
 * differs between consumers, which spreads them over the replicas.
 */
final class ReplicaSelector {
  private final LoopContext context;
  private final Map<Integer, Long> ranksByBrokerId = new HashMap<>();
  private final Comparator<BrokerEndpoint> preference;

  ReplicaSelector(LoopContext context, Predicate<String> isConnected) {
    this.context = context;
    String rack = context.config().rack();
    this.preference =
        Comparator.<BrokerEndpoint, Boolean>comparing(
                replica -> !rack.isEmpty() && replica.getRack().equals(rack))
            .thenComparing(replica -> isConnected.test(replica.getAddress()))
            .thenComparingLong(this::getRank);
  }

  /**
   * Returns the best replica that was not tried. A suspected one is chosen only if all are
   * suspected: locating the stream's successor is faster than waiting for a silent broker.
   */
  Optional<String> selectAddress(StreamRoute route, List<String> triedAddresses) {
    List<BrokerEndpoint> replicas =
        route.getReplicasList().stream()
            .filter(replica -> !replica.getAddress().isEmpty())
            .toList();
    boolean allSuspected = replicas.stream().allMatch(this::isSuspected);
    return replicas.stream()
        .filter(replica -> !triedAddresses.contains(replica.getAddress()))
        .filter(replica -> allSuspected || !isSuspected(replica))
        .max(preference)
        .map(BrokerEndpoint::getAddress);
  }

  private boolean isSuspected(BrokerEndpoint replica) {
    return context.brokers().isSuspected(replica.getAddress());
  }

  private long getRank(BrokerEndpoint replica) {
    return ranksByBrokerId.computeIfAbsent(
        replica.getBrokerId(), id -> context.loop().getRandom().nextLong());
  }
}
