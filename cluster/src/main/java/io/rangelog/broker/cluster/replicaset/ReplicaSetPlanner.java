package io.rangelog.broker.cluster.replicaset;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Computes the replica sets of a cluster, with few changes to the previous ones. Most brokers are
 * in one of the disjoint sets. Each remaining broker joins one of those in a <i>pool</i>, whose
 * brokers take turns in several sets of a lower weight (journal/stored-replica-sets.md).
 */
public final class ReplicaSetPlanner {
  private final ReplicaSets previous;
  private final SpreadLimits limits;
  private final Map<Integer, BrokerLocation> brokersById = new HashMap<>();

  private ReplicaSetPlanner(ReplicaSets previous, List<BrokerLocation> brokers) {
    this.previous = previous;
    this.limits = SpreadLimits.fromBrokers(brokers);
    brokers.forEach(broker -> brokersById.put(broker.brokerId(), broker));
  }

  /** Returns sets that cover exactly {@code brokers}, which must be in ID order. */
  public static ReplicaSets planSets(ReplicaSets previous, List<BrokerLocation> brokers) {
    if (brokers.isEmpty()) {
      return ReplicaSets.NONE;
    }
    ReplicaSetPlanner planner = new ReplicaSetPlanner(previous, brokers);
    if (planner.arePreviousSetsValid()) {
      return previous;
    }
    List<ReplicaSet> sets = new ArrayList<>();
    planner.createPools(brokers).forEach(pool -> sets.addAll(planner.coverPool(pool)));
    return planner.assignIds(sets);
  }

  private boolean arePreviousSetsValid() {
    return brokersById.keySet().equals(new HashSet<>(previous.listBrokerIdsInOrder()))
        && previous.getSets().stream().map(this::listRemainingMembers).allMatch(limits::permitsSet);
  }

  private List<BrokerLocation> listRemainingMembers(ReplicaSet set) {
    return set.brokerIds().stream().map(brokersById::get).filter(Objects::nonNull).toList();
  }

  /** Each pool starts with the members of its disjoint set. */
  private List<List<BrokerLocation>> createPools(List<BrokerLocation> brokers) {
    DisjointSetBuilder builder = new DisjointSetBuilder(brokers, limits);
    for (int maxReplacedCount = 0; maxReplacedCount <= 1; maxReplacedCount++) {
      for (ReplicaSet set : previous.getSets()) {
        builder.keepSet(listRemainingMembers(set), maxReplacedCount);
      }
    }
    builder.formSets();
    if (builder.getSets().isEmpty()) {
      // The machines span racks in such a way that no set is within both limits.
      return List.of(brokers);
    }
    List<List<BrokerLocation>> pools = new ArrayList<>();
    builder.getSets().forEach(set -> pools.add(new ArrayList<>(set)));
    // The spares that keep their pool choose before the new ones.
    builder.listSpares().stream()
        .sorted(Comparator.comparing(spare -> previous.getSetsOfBroker(spare.brokerId()).isEmpty()))
        .forEach(spare -> selectPool(pools, spare).add(spare));
    return pools;
  }

  /** Spares of different racks share a pool, so that few brokers are in several sets. */
  private List<BrokerLocation> selectPool(List<List<BrokerLocation>> pools, BrokerLocation spare) {
    Set<Integer> partnerIds = new HashSet<>();
    previous.getSetsOfBroker(spare.brokerId()).forEach(set -> partnerIds.addAll(set.brokerIds()));
    return pools.stream()
        .min(
            Comparator.<List<BrokerLocation>>comparingLong(
                    pool ->
                        pool.stream()
                            .skip(limits.replicaCount())
                            .filter(each -> each.rack().equals(spare.rack()))
                            .count())
                .thenComparingLong(
                    pool ->
                        -pool.stream().filter(each -> partnerIds.contains(each.brokerId())).count())
                .thenComparingInt(pool -> -pool.size()))
        .orElseThrow();
  }

  /**
   * Forms one set after the other of the least recently used brokers, and keeps the shortest such
   * sequence that covers the pool and has the highest total weight. The sets have no IDs yet.
   */
  private List<ReplicaSet> coverPool(List<BrokerLocation> pool) {
    List<BrokerLocation> queue = new ArrayList<>(pool);
    Set<List<Integer>> sets = new LinkedHashSet<>();
    Map<Integer, Integer> setCountsByBrokerId = new HashMap<>();
    int maxSetCount = 0;
    List<ReplicaSet> bestSets = List.of();
    for (int round = 0; round < pool.size(); round++) {
      List<Integer> brokerIds = takeMembers(queue);
      if (!sets.add(brokerIds)) {
        continue;
      }
      for (int brokerId : brokerIds) {
        maxSetCount = Math.max(maxSetCount, setCountsByBrokerId.merge(brokerId, 1, Integer::sum));
      }
      double weight = 1.0 / maxSetCount;
      if (setCountsByBrokerId.size() == pool.size()
          && (bestSets.isEmpty()
              || sets.size() * weight > bestSets.size() * bestSets.getFirst().weight() + 1e-9)) {
        bestSets = sets.stream().map(ids -> new ReplicaSet(ReplicaSet.NO_ID, ids, weight)).toList();
      }
    }
    return bestSets;
  }

  /**
   * Moves the first brokers that are within the limits to the end, and returns their sorted IDs.
   */
  private List<Integer> takeMembers(List<BrokerLocation> queue) {
    List<BrokerLocation> members = new ArrayList<>();
    while (members.size() < limits.replicaCount()) {
      BrokerLocation member =
          queue.stream()
              .min(
                  Comparator.<BrokerLocation, Boolean>comparing(
                          each -> !limits.permitsMachine(members, each))
                      .thenComparing(each -> !limits.permitsRack(members, each)))
              .orElseThrow();
      queue.remove(member);
      members.add(member);
    }
    queue.addAll(members);
    return members.stream().map(BrokerLocation::brokerId).sorted().toList();
  }

  /** A set takes the ID of the previous set with which it shares the most members. */
  private ReplicaSets assignIds(List<ReplicaSet> sets) {
    Map<Integer, ReplicaSet> setsById = new TreeMap<>();
    List<ReplicaSet> remainingSets = new ArrayList<>(sets);
    for (int count = limits.replicaCount(); count > 0; count--) {
      int minSharedCount = count;
      remainingSets.removeIf(set -> inheritId(set, minSharedCount, setsById));
    }
    int lastId = previous.isEmpty() ? ReplicaSet.NO_ID : previous.getSets().getLast().id();
    for (ReplicaSet set : remainingSets) {
      setsById.put(++lastId, set);
    }
    List<ReplicaSet> numberedSets = new ArrayList<>();
    setsById.forEach(
        (id, set) -> numberedSets.add(new ReplicaSet(id, set.brokerIds(), set.weight())));
    return new ReplicaSets(numberedSets);
  }

  private boolean inheritId(ReplicaSet set, int minSharedCount, Map<Integer, ReplicaSet> setsById) {
    for (int brokerId : set.brokerIds()) {
      for (ReplicaSet old : previous.getSetsOfBroker(brokerId)) {
        if (old.countMembers(set.brokerIds()) >= minSharedCount
            && setsById.putIfAbsent(old.id(), set) == null) {
          return true;
        }
      }
    }
    return false;
  }
}
