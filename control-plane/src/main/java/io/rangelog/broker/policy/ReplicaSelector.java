package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the followers of one topic's streams: the other members of the leader's replica set. A
 * member that is not usable gets a temporary follower as its substitute, which is the least used of
 * a few random brokers, relative to its leader weight. Replicas are in different racks where usable
 * racks allow it, and on different machines even if that takes a broker which is down.
 */
public final class ReplicaSelector {
  private final PlacementView cluster;
  private final RandomGenerator random;
  private final int choiceCount;
  private final long topicId;
  private final IntUnaryOperator countOpenStreams;
  private final Map<Integer, Integer> plannedCountsByBrokerId = new HashMap<>();

  /** Creates a selector that knows of no topic. */
  public ReplicaSelector(PlacementView cluster, PlacementConfig config, RandomGenerator random) {
    this(cluster, config, random, /* topicId= */ 0, _ -> 0);
  }

  /** {@code countOpenStreams} gives the number of the topic's streams that a broker replicates. */
  public ReplicaSelector(
      PlacementView cluster,
      PlacementConfig config,
      RandomGenerator random,
      long topicId,
      IntUnaryOperator countOpenStreams) {
    this.cluster = cluster;
    this.random = random;
    this.choiceCount = Math.max(1, config.followerChoiceCount());
    this.topicId = topicId;
    this.countOpenStreams = countOpenStreams;
  }

  /** Adds {@code delta} to the number of the topic's streams that each broker replicates. */
  public void addMemberships(List<Integer> brokerIds, int delta) {
    brokerIds.forEach(brokerId -> plannedCountsByBrokerId.merge(brokerId, delta, Integer::sum));
  }

  /**
   * Extends {@code requiredIds}, whose first element leads, to the replication factor. If too few
   * brokers are usable, the rest become members anyway, so that the majority does not shrink.
   *
   * @param preferredIds taken before the members of the set, unless that reduces the rack spread
   * @param avoidedIds taken only if no other broker is usable
   */
  public List<Integer> selectReplicas(
      List<Integer> requiredIds, List<Integer> preferredIds, Collection<Integer> avoidedIds) {
    return completeReplicas(
        requiredIds,
        concatenateIds(preferredIds, selectSetMembers(requiredIds, preferredIds)),
        avoidedIds);
  }

  /**
   * Returns the replicas for a successor of the stream on {@code currentIds}, with the same leader.
   * Each follower outside the stream's set gives way to a member that {@code mayJoin} accepts.
   */
  public List<Integer> restoreSet(List<Integer> currentIds, Predicate<Integer> mayJoin) {
    List<Integer> leader = currentIds.subList(0, 1);
    List<Integer> memberIds =
        selectSetMembers(leader, currentIds).stream()
            .filter(id -> currentIds.contains(id) || mayJoin.test(id))
            .toList();
    return completeReplicas(leader, concatenateIds(memberIds, currentIds), List.of());
  }

  /** Like {@link #restoreSet}, but a leader that is in several sets takes the least used one. */
  public List<Integer> reselectSet(List<Integer> currentIds, Collection<Integer> avoidedIds) {
    List<Integer> leader = currentIds.subList(0, 1);
    return completeReplicas(
        leader, concatenateIds(selectSetMembers(leader, List.of()), currentIds), avoidedIds);
  }

  /** Returns the best usable broker to add to {@code selectedIds}, whatever its replica set. */
  public Optional<Integer> selectUsableBroker(
      List<Integer> selectedIds, List<Integer> preferredIds, Collection<Integer> avoidedIds) {
    Predicate<Integer> isAvailable =
        id ->
            cluster.isUsable(id)
                && !selectedIds.contains(id)
                && !avoidedIds.contains(id)
                && cluster.permitsMachine(selectedIds, id);
    List<String> racks = findLeastUsedRacks(selectedIds, isAvailable);
    return preferredIds.stream()
        .filter(isAvailable)
        .filter(id -> racks.contains(cluster.getRack(id)))
        .findFirst()
        .or(() -> drawLeastUsedBroker(racks, isAvailable));
  }

  private List<Integer> completeReplicas(
      List<Integer> requiredIds, List<Integer> preferredIds, Collection<Integer> avoidedIds) {
    List<Integer> selected = new ArrayList<>(requiredIds);
    while (selected.size() < cluster.getReplicationFactor()) {
      selected.add(
          selectUsableBroker(selected, preferredIds, avoidedIds)
              .orElseGet(() -> selectRemainingBroker(selected, preferredIds)));
    }
    return List.copyOf(selected);
  }

  /** Returns the members of one of the leader's sets, in cyclic order after the leader. */
  private List<Integer> selectSetMembers(List<Integer> requiredIds, List<Integer> currentIds) {
    int leaderId = requiredIds.getFirst();
    List<Integer> memberIds = new ArrayList<>();
    cluster.getReplicaSets().getSetsOfBroker(leaderId).stream()
        .min(
            Comparator.<ReplicaSet>comparingInt(set -> -set.countMembers(requiredIds))
                .thenComparingLong(
                    set -> -set.brokerIds().stream().filter(cluster::isUsable).count())
                .thenComparingInt(set -> -set.countMembers(currentIds))
                .thenComparingInt(
                    set -> set.brokerIds().stream().mapToInt(this::countMemberships).sum())
                // Different topics take different sets, and each takes the same one again.
                .thenComparingLong(set -> new SplittableRandom(31 * topicId + set.id()).nextLong()))
        .ifPresent(set -> memberIds.addAll(set.brokerIds()));
    Collections.rotate(memberIds, -memberIds.indexOf(leaderId));
    return memberIds;
  }

  /** A sample keeps concurrent recoveries, which see the same counts, from choosing one broker. */
  private Optional<Integer> drawLeastUsedBroker(
      List<String> racks, Predicate<Integer> isAvailable) {
    List<Integer> candidateIds = new ArrayList<>();
    racks.forEach(rack -> candidateIds.addAll(cluster.getUsableBrokerIds(rack)));
    List<Integer> sampleIds = new ArrayList<>();
    while (sampleIds.size() < choiceCount && !candidateIds.isEmpty()) {
      Collections.swap(candidateIds, random.nextInt(candidateIds.size()), candidateIds.size() - 1);
      Optional.of(candidateIds.removeLast()).filter(isAvailable).ifPresent(sampleIds::add);
    }
    return sampleIds.stream()
        .min(
            Comparator.comparingDouble(
                id -> (countMemberships(id) + 1) / cluster.getLeaderWeight(id)));
  }

  private int countMemberships(int brokerId) {
    return countOpenStreams.applyAsInt(brokerId)
        + plannedCountsByBrokerId.getOrDefault(brokerId, 0);
  }

  /** Returns those racks with an available broker that have the fewest selected ones. */
  private List<String> findLeastUsedRacks(
      List<Integer> selectedIds, Predicate<Integer> isAvailable) {
    List<String> selectedRacks = selectedIds.stream().map(cluster::getRack).toList();
    List<String> racks = new ArrayList<>(cluster.getUsableRacks());
    racks.removeIf(rack -> cluster.getUsableBrokerIds(rack).stream().noneMatch(isAvailable));
    int minCount =
        racks.stream().mapToInt(rack -> Collections.frequency(selectedRacks, rack)).min().orElse(0);
    racks.removeIf(rack -> Collections.frequency(selectedRacks, rack) > minCount);
    return racks;
  }

  private int selectRemainingBroker(List<Integer> selectedIds, List<Integer> preferredIds) {
    List<String> selectedRacks = selectedIds.stream().map(cluster::getRack).toList();
    return cluster.getBrokerIds().stream()
        .filter(id -> !selectedIds.contains(id))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    id -> cluster.getMode(id) == BrokerMode.DECOMMISSIONED)
                .thenComparing(id -> !cluster.permitsMachine(selectedIds, id))
                .thenComparing(id -> !cluster.isAlive(id))
                // The broker that went down last is the most likely to return with its disk.
                .thenComparingLong(cluster::getDownNanos)
                .thenComparing(id -> cluster.isAlive(id) && cluster.isDraining(id))
                .thenComparing(id -> !preferredIds.contains(id))
                .thenComparing(id -> selectedRacks.contains(cluster.getRack(id))))
        .orElseThrow();
  }

  private static List<Integer> concatenateIds(List<Integer> firstIds, List<Integer> secondIds) {
    return Stream.concat(firstIds.stream(), secondIds.stream()).toList();
  }
}
