package io.rangelog.client.consume;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.IntervalSet;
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
 *
 * <p>Within the rack preference, a narrow slice of a widely spread topic is read from its leaders.
 * A follower's failure then delays none of its keys (journal/overload.md).
 */
final class ReadReplicaSelector {
  /** A wider slice would need more connections for its leaders than for shared followers. */
  private static final int MAX_LEADER_READ_STREAM_COUNT = 2;

  private final LoopContext context;
  private final Predicate<String> isConnected;
  private final Map<Integer, Long> ranksByBrokerId = new HashMap<>();
  private double sliceFraction;

  ReadReplicaSelector(LoopContext context, IntervalSet slice, Predicate<String> isConnected) {
    this.context = context;
    this.isConnected = isConnected;
    setSlice(slice);
  }

  void setSlice(IntervalSet slice) {
    sliceFraction =
        slice.getIntervals().stream()
            .mapToDouble(
                interval -> Math.scalb((double) ((interval.last() - interval.first()) >>> 1), -63))
            .sum();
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
        .max(createPreference(route))
        .map(BrokerEndpoint::getAddress);
  }

  private Comparator<BrokerEndpoint> createPreference(StreamRoute route) {
    String rack = context.config().rack();
    int streamCount = route.getSpreadStreamCount();
    boolean prefersLeader =
        streamCount > 0 && streamCount * sliceFraction <= MAX_LEADER_READ_STREAM_COUNT;
    return Comparator.<BrokerEndpoint, Boolean>comparing(
            replica -> !rack.isEmpty() && replica.getRack().equals(rack))
        .thenComparing(replica -> prefersLeader && replica.equals(route.getReplicas(0)))
        .thenComparing(replica -> isConnected.test(replica.getAddress()))
        .thenComparingLong(this::getRank);
  }

  private boolean isSuspected(BrokerEndpoint replica) {
    return context.brokers().isSuspected(replica.getAddress());
  }

  private long getRank(BrokerEndpoint replica) {
    return ranksByBrokerId.computeIfAbsent(
        replica.getBrokerId(), id -> context.loop().getRandom().nextLong());
  }
}
