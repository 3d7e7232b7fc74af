package io.rangelog.broker.cluster.replicaset;

import io.rangelog.broker.cluster.proto.StoredReplicaSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The replica sets of a cluster. They cover every broker that is neither being decommissioned nor
 * declared lost, also while it is down or drained. Immutable.
 */
public final class ReplicaSets {
  public static final ReplicaSets NONE = new ReplicaSets(List.of());

  private final List<ReplicaSet> sets;
  private final Map<Integer, List<ReplicaSet>> setsByBrokerId = new HashMap<>();

  public ReplicaSets(List<ReplicaSet> sets) {
    this.sets = sets.stream().sorted(Comparator.comparingInt(ReplicaSet::id)).toList();
    for (ReplicaSet set : this.sets) {
      for (int brokerId : set.brokerIds()) {
        setsByBrokerId.computeIfAbsent(brokerId, _ -> new ArrayList<>(1)).add(set);
      }
    }
  }

  public static ReplicaSets fromProtos(List<StoredReplicaSet> protos) {
    return new ReplicaSets(
        protos.stream()
            .map(set -> new ReplicaSet(set.getId(), set.getBrokerIdsList(), set.getWeight()))
            .toList());
  }

  public List<StoredReplicaSet> toProtos() {
    return sets.stream()
        .map(
            set ->
                StoredReplicaSet.newBuilder()
                    .setId(set.id())
                    .addAllBrokerIds(set.brokerIds())
                    .setWeight(set.weight())
                    .build())
        .toList();
  }

  public boolean isEmpty() {
    return sets.isEmpty();
  }

  /** Returns the sets in ID order. */
  public List<ReplicaSet> getSets() {
    return sets;
  }

  /** Returns the sets of which {@code brokerId} is a member, in ID order. */
  public List<ReplicaSet> getSetsOfBroker(int brokerId) {
    return Collections.unmodifiableList(setsByBrokerId.getOrDefault(brokerId, List.of()));
  }

  public boolean areInOneSet(int brokerId, int otherId) {
    return getSetsOfBroker(brokerId).stream().anyMatch(set -> set.containsBroker(otherId));
  }

  /**
   * Returns the set of a stream on {@code replicaIds}, the leader first: the leader's set that has
   * most of them. A temporary follower therefore does not change it.
   */
  public Optional<ReplicaSet> findSetOfStream(List<Integer> replicaIds) {
    return getSetsOfBroker(replicaIds.getFirst()).stream()
        .min(Comparator.comparingInt(set -> -set.countMembers(replicaIds)));
  }

  /**
   * Returns each covered broker once, so that the members of a set are adjacent, and so are sets
   * that share a member. A change of one set leaves the order of all unrelated brokers unchanged.
   */
  public List<Integer> listBrokerIdsInOrder() {
    Set<Integer> brokerIds = new LinkedHashSet<>();
    sets.forEach(set -> addConnectedBrokers(set, brokerIds));
    return List.copyOf(brokerIds);
  }

  private void addConnectedBrokers(ReplicaSet set, Set<Integer> brokerIds) {
    List<Integer> addedIds =
        set.brokerIds().stream().filter(id -> !brokerIds.contains(id)).toList();
    brokerIds.addAll(addedIds);
    for (int brokerId : addedIds) {
      getSetsOfBroker(brokerId).forEach(other -> addConnectedBrokers(other, brokerIds));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ReplicaSets that && sets.equals(that.sets);
  }

  @Override
  public int hashCode() {
    return sets.hashCode();
  }

  @Override
  public String toString() {
    return sets.toString();
  }
}
