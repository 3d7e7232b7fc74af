package io.rangelog.broker.policy;

import io.rangelog.protocol.proto.BrokerMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Completes replica sets for one topic: one replica per rack where usable racks allow it. A leader
 * draws its followers from a few brokers per rack, at an offset that mirrors its own index in its
 * rack. So it has few replica sets, and different leaders use different followers.
 */
public final class ReplicaSelector {
  /** Another choice wins only with at least two memberships fewer than the preferred one. */
  private static final double PREFERRED_CHOICE_BONUS = 1.5;

  private final PlacementView cluster;
  private final RandomGenerator random;
  private final boolean independent;
  private final int choiceCount;
  private final Map<Integer, Integer> membershipCounts = new HashMap<>();
  private OptionalLong topicId = OptionalLong.empty();

  public ReplicaSelector(PlacementView cluster, PlacementConfig config, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    this.independent = config.followerChoiceCount() == PlacementConfig.INDEPENDENT_CHOICE;
    this.choiceCount = independent ? 1 : config.followerChoiceCount();
  }

  /**
   * Makes all leaders prefer the same one of their choices, which {@code newTopicId} selects. With
   * equal racks, each broker then follows exactly two leaders; the least used choice would leave it
   * with one to three.
   */
  public void preferFollowersOfTopic(long newTopicId) {
    topicId = OptionalLong.of(newTopicId);
  }

  /** Adds {@code delta} to the number of the topic's streams that each broker replicates. */
  public void addMemberships(List<Integer> brokerIds, int delta) {
    brokerIds.forEach(brokerId -> membershipCounts.merge(brokerId, delta, Integer::sum));
  }

  /**
   * Extends {@code requiredIds}, whose first element leads, to the replication factor. If too few
   * brokers are usable, the rest become members anyway, so that the majority does not shrink.
   *
   * @param preferredIds taken first, unless that reduces the rack spread
   * @param avoidedIds taken only if no other broker is usable
   */
  public List<Integer> selectReplicas(
      List<Integer> requiredIds, List<Integer> preferredIds, Collection<Integer> avoidedIds) {
    List<Integer> selected = new ArrayList<>(requiredIds);
    while (selected.size() < cluster.getReplicationFactor()) {
      selected.add(
          selectUsableBroker(selected, preferredIds, avoidedIds)
              .orElseGet(() -> selectRemainingBroker(selected, preferredIds)));
    }
    return List.copyOf(selected);
  }

  /** Returns the best usable broker to add to {@code selectedIds}, which must not be empty. */
  public Optional<Integer> selectUsableBroker(
      List<Integer> selectedIds, List<Integer> preferredIds, Collection<Integer> avoidedIds) {
    Predicate<Integer> isAvailable =
        id -> cluster.isUsable(id) && !selectedIds.contains(id) && !avoidedIds.contains(id);
    List<String> racks = findLeastUsedRacks(selectedIds, isAvailable);
    Optional<Integer> preferred =
        preferredIds.stream()
            .filter(isAvailable)
            .filter(id -> racks.contains(cluster.getRack(id)))
            .findFirst();
    if (preferred.isPresent()) {
      return preferred;
    }
    Map<Integer, Double> scoresById = new LinkedHashMap<>();
    for (String rack : racks.subList(0, Math.min(choiceCount, racks.size()))) {
      List<Integer> choices = getChoices(selectedIds.getFirst(), rack, isAvailable).toList();
      choices.forEach(id -> scoresById.put(id, (double) membershipCounts.getOrDefault(id, 0)));
      if (topicId.isPresent()) {
        int index = Math.floorMod(topicId.getAsLong() >>> (8 * selectedIds.size()), choices.size());
        scoresById.merge(choices.get(index), -PREFERRED_CHOICE_BONUS, Double::sum);
      }
    }
    return scoresById.entrySet().stream()
        .min(
            Map.Entry.<Integer, Double>comparingByValue()
                .thenComparingLong(
                    entry -> cluster.getLoad(entry.getKey()).replicatedBytesPerSecond()))
        .map(Map.Entry::getKey);
  }

  /** Returns the racks with the fewest selected brokers, in cyclic order after the leader's. */
  private List<String> findLeastUsedRacks(
      List<Integer> selectedIds, Predicate<Integer> isAvailable) {
    List<String> selectedRacks = selectedIds.stream().map(cluster::getRack).toList();
    List<String> racks = new ArrayList<>(cluster.getUsableRacks());
    Collections.rotate(racks, -racks.indexOf(selectedRacks.getFirst()) - 1);
    racks.removeIf(rack -> cluster.getUsableBrokerIds(rack).stream().noneMatch(isAvailable));
    int minCount =
        racks.stream().mapToInt(rack -> Collections.frequency(selectedRacks, rack)).min().orElse(0);
    racks.removeIf(rack -> Collections.frequency(selectedRacks, rack) > minCount);
    return racks;
  }

  private Stream<Integer> getChoices(int leaderId, String rack, Predicate<Integer> isAvailable) {
    List<Integer> leaderRack = cluster.getUsableBrokerIds(cluster.getRack(leaderId));
    List<Integer> brokerIds = new ArrayList<>(cluster.getUsableBrokerIds(rack));
    int leaderIndex = Math.max(0, leaderRack.indexOf(leaderId));
    Collections.rotate(brokerIds, -leaderIndex * brokerIds.size() / Math.max(1, leaderRack.size()));
    if (independent) {
      Collections.shuffle(brokerIds, random);
    }
    return brokerIds.stream().filter(isAvailable).limit(choiceCount);
  }

  private int selectRemainingBroker(List<Integer> selectedIds, List<Integer> preferredIds) {
    List<String> selectedRacks = selectedIds.stream().map(cluster::getRack).toList();
    return cluster.getBrokerIds().stream()
        .filter(id -> !selectedIds.contains(id))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    id -> cluster.getMode(id) == BrokerMode.DECOMMISSIONED)
                .thenComparing(id -> !cluster.isAlive(id))
                // The broker that went down last is the most likely to return with its disk.
                .thenComparingLong(cluster::getDownNanos)
                .thenComparing(id -> cluster.isAlive(id) && cluster.isDraining(id))
                .thenComparing(id -> !preferredIds.contains(id))
                .thenComparing(id -> selectedRacks.contains(cluster.getRack(id))))
        .orElseThrow();
  }
}
