package io.rangelog.client.consume;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.ReplicaRankings;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas of one consumer: its own rack first, then brokers that it is connected to,
 * then by one of the {@link ReplicaRankings}. That is fixed per consumer, which keeps its
 * connections few.
 *
 * <p>Within the rack preference, a narrow slice of a widely spread topic is read from its leaders.
 * A follower's failure then delays none of its keys (journal/overload.md). A replay also reads from
 * each stream's first replica, so that all replays share one cache.
 */
final class ReadReplicaSelector {
  /** A wider slice would need more connections for its leaders than for shared followers. */
  private static final int MAX_LEADER_READ_STREAM_COUNT = 2;

  private static final long MIN_AVOIDANCE_NANOS = 30_000_000_000L;
  private static final long MAX_AVOIDANCE_NANOS = 600_000_000_000L;

  private record Avoidance(long startNanos, long durationNanos) {}

  private final LoopContext context;
  private final LagMeter lagMeter;
  private final Predicate<String> isConnected;
  private final Map<String, Avoidance> avoidancesByAddress = new HashMap<>();
  private double sliceFraction;

  /** Null until the first selection, because the constructor may run on any thread. */
  private ReplicaRankings.@Nullable Ranking ranking;

  ReadReplicaSelector(
      LoopContext context, IntervalSet slice, LagMeter lagMeter, Predicate<String> isConnected) {
    this.lagMeter = lagMeter;
    this.context = context;
    this.isConnected = isConnected;
    setSlice(slice);
  }

  void setSlice(IntervalSet slice) {
    double oldFraction = sliceFraction;
    sliceFraction =
        slice.getIntervals().stream()
            .mapToDouble(
                interval -> Math.scalb((double) ((interval.last() - interval.first()) >>> 1), -63))
            .sum();
    if (ranking != null) {
      ranking.addKeyShare(sliceFraction - oldFraction);
    }
  }

  /** Ranks a broker last for a while, and for twice as long if that is soon needed again. */
  void avoidAddress(String address) {
    long nowNanos = context.loop().getMonotonicNanos();
    avoidancesByAddress
        .values()
        .removeIf(each -> nowNanos - each.startNanos() > 3 * each.durationNanos());
    if (!isAvoided(address)) {
      Avoidance last = avoidancesByAddress.get(address);
      long durationNanos = last == null ? MIN_AVOIDANCE_NANOS : 2 * last.durationNanos();
      avoidancesByAddress.put(
          address, new Avoidance(nowNanos, Math.min(durationNanos, MAX_AVOIDANCE_NANOS)));
    }
  }

  /** Returns the replica to which the consumer should return, if any is worth a move. */
  Optional<String> findPreferredAddress(StreamRoute route) {
    return findAlternativeAddress(route, List.of());
  }

  /** Returns the best replica that is neither excluded, avoided nor suspected. */
  Optional<String> findAlternativeAddress(StreamRoute route, List<String> excludedAddresses) {
    return selectAddress(route, excludedAddresses, address -> false).filter(this::isUsable);
  }

  /** Returns the usable replicas among which only the consumer's ranking would decide. */
  List<String> listSuitableAddresses(StreamRoute route) {
    Comparator<BrokerEndpoint> suitability = createSuitability(route);
    List<BrokerEndpoint> usable =
        route.getReplicasList().stream().filter(each -> isUsable(each.getAddress())).toList();
    return usable.stream()
        .filter(each -> usable.stream().allMatch(other -> suitability.compare(each, other) >= 0))
        .map(BrokerEndpoint::getAddress)
        .toList();
  }

  /**
   * Returns the best replica that was not tried. A suspected one is chosen only if all are
   * suspected: locating the stream's successor is faster than waiting for a silent broker.
   */
  Optional<String> selectAddress(StreamRoute route, List<String> triedAddresses) {
    return selectAddress(route, triedAddresses, isConnected);
  }

  private Optional<String> selectAddress(
      StreamRoute route, List<String> triedAddresses, Predicate<String> isFavored) {
    List<BrokerEndpoint> replicas =
        route.getReplicasList().stream()
            .filter(replica -> !replica.getAddress().isEmpty())
            .toList();
    boolean allSuspected = replicas.stream().allMatch(this::isSuspected);
    return replicas.stream()
        .filter(replica -> !triedAddresses.contains(replica.getAddress()))
        .filter(replica -> allSuspected || !isSuspected(replica))
        .max(createPreference(route, isFavored))
        .map(BrokerEndpoint::getAddress);
  }

  private Comparator<BrokerEndpoint> createPreference(
      StreamRoute route, Predicate<String> isFavored) {
    return createSuitability(route)
        .thenComparing(replica -> isFavored.test(replica.getAddress()))
        .thenComparing(getRanking().createComparator(route.getReplicasList()));
  }

  private Comparator<BrokerEndpoint> createSuitability(StreamRoute route) {
    String rack = context.config().rack();
    int streamCount = route.getSpreadStreamCount();
    boolean prefersLeader =
        lagMeter.isReplaying()
            || (streamCount > 0 && streamCount * sliceFraction <= MAX_LEADER_READ_STREAM_COUNT);
    return Comparator.<BrokerEndpoint, Boolean>comparing(
            replica -> !isAvoided(replica.getAddress()))
        .thenComparing(replica -> !rack.isEmpty() && replica.getRack().equals(rack))
        .thenComparing(replica -> prefersLeader && replica.equals(route.getReplicas(0)));
  }

  private boolean isUsable(String address) {
    return !address.isEmpty() && !isAvoided(address) && !context.brokers().isSuspected(address);
  }

  private boolean isAvoided(String address) {
    Avoidance avoidance = avoidancesByAddress.get(address);
    return avoidance != null
        && context.loop().getMonotonicNanos() - avoidance.startNanos() < avoidance.durationNanos();
  }

  private boolean isSuspected(BrokerEndpoint replica) {
    return context.brokers().isSuspected(replica.getAddress());
  }

  private ReplicaRankings.Ranking getRanking() {
    if (ranking == null) {
      ranking = context.consumeConnections().getRankings().acquireRanking(sliceFraction);
    }
    return ranking;
  }
}
