package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.ReplicaSelector;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The shard's open streams per broker, as of one maintenance interval. Every stream needs a replica
 * in a rack that returns, and its first brokers to be seen would otherwise keep all of them.
 */
final class FollowerBalance {
  /** A broker is overloaded with more than one replica above this factor of its rack's mean. */
  private static final double OVERLOAD_FACTOR = 1.25;

  /** A shard with few streams has them on adjacent leaders, which share their followers. */
  private static final int MIN_LIMIT_COUNT = 4;

  private static final class Rack {
    int registeredCount;
    int usableCount;
    int replicaCount;
  }

  private final PlacementView cluster;
  private final Map<Integer, Integer> replicaCountsByBroker = new HashMap<>();
  private final Map<String, Rack> racksByName = new HashMap<>();
  private int streamCount;

  /** A handoff's source and target are both counted, so no count proves an overload meanwhile. */
  private boolean hasHandoffTarget;

  FollowerBalance(PlacementView cluster, Collection<Topic> topics) {
    this.cluster = cluster;
    for (int brokerId : cluster.getBrokerIds()) {
      getRack(brokerId).registeredCount++;
      getRack(brokerId).usableCount += cluster.isUsable(brokerId) ? 1 : 0;
    }
    for (Topic topic : topics) {
      for (OpenStream stream : topic.getOpenStreams()) {
        addReplicas(stream.getBrokerIds(), 1);
        boolean isTarget = stream.getOwnershipStarts().isEmpty();
        hasHandoffTarget |= isTarget;
        streamCount += isTarget ? 0 : 1;
      }
    }
  }

  void addReplicas(List<Integer> brokerIds, int delta) {
    for (int brokerId : brokerIds) {
      replicaCountsByBroker.merge(brokerId, delta, Integer::sum);
      getRack(brokerId).replicaCount += delta;
    }
  }

  /** Returns whether the broker exceeds its share of a rack of which others have yet to return. */
  boolean isAheadOfItsRack(int brokerId) {
    Rack rack = getRack(brokerId);
    return rack.usableCount < rack.registeredCount
        && getReplicaCount(brokerId) > Math.ceilDiv(streamCount, rack.registeredCount);
  }

  /** Returns a replica set without overloaded followers, if it is as good in all other respects. */
  Optional<List<Integer>> findLessLoadedReplicas(
      List<Integer> brokerIds, ReplicaSelector selector) {
    List<Integer> keptIds =
        brokerIds.stream()
            .filter(id -> id.equals(brokerIds.getFirst()) || !exceedsLimit(id, 0))
            .toList();
    if (hasHandoffTarget || keptIds.size() == brokerIds.size()) {
      return Optional.empty();
    }
    Set<Integer> fullIds =
        cluster.getBrokerIds().stream()
            .filter(id -> !keptIds.contains(id) && exceedsLimit(id, 1))
            .collect(Collectors.toSet());
    List<Integer> candidate = selector.selectReplicas(keptIds, List.of(), fullIds);
    boolean isGain =
        candidate.stream().allMatch(id -> cluster.isUsable(id) && !fullIds.contains(id))
            && cluster.countRacks(candidate) >= cluster.countRacks(brokerIds);
    return isGain ? Optional.of(candidate) : Optional.empty();
  }

  private boolean exceedsLimit(int brokerId, int addedCount) {
    Rack rack = getRack(brokerId);
    double meanCount = (double) rack.replicaCount / Math.max(1, rack.usableCount);
    return getReplicaCount(brokerId) + addedCount
        > Math.max(MIN_LIMIT_COUNT, OVERLOAD_FACTOR * meanCount + 1);
  }

  private int getReplicaCount(int brokerId) {
    return replicaCountsByBroker.getOrDefault(brokerId, 0);
  }

  private Rack getRack(int brokerId) {
    return racksByName.computeIfAbsent(cluster.getRack(brokerId), _ -> new Rack());
  }
}
