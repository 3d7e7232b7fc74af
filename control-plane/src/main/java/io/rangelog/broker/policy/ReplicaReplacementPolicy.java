package io.rangelog.broker.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Decides whether an open stream should move to better replicas. */
public final class ReplicaReplacementPolicy {
  private record Quality(
      boolean leaderUsable,
      int workingCount,
      boolean machinesDistinct,
      int rackCount,
      int replicaCount) {}

  private static final Comparator<Quality> QUALITY_ORDER =
      Comparator.comparing(Quality::leaderUsable)
          .thenComparingInt(Quality::workingCount)
          .thenComparing(Quality::machinesDistinct)
          .thenComparingInt(Quality::rackCount)
          .thenComparingInt(Quality::replicaCount);

  private final PlacementView cluster;
  private final ReplicaSelector selector;
  private final RandomGenerator random;

  public ReplicaReplacementPolicy(
      PlacementView cluster, ReplicaSelector selector, RandomGenerator random) {
    this.cluster = cluster;
    this.selector = selector;
    this.random = random;
  }

  /**
   * Returns strictly better replicas, the leader first, with as many present ones as possible.
   *
   * @param failedIds followers that do not take part in the stream
   * @param mayRetryFailed whether those count as working in a new stream, if their broker is usable
   */
  public Optional<List<Integer>> findBetterReplicas(
      List<Integer> brokerIds, List<Integer> failedIds, boolean mayRetryFailed) {
    Quality current = computeQuality(brokerIds, failedIds);
    int replicationFactor = cluster.getReplicationFactor();
    if (current.leaderUsable
        && current.workingCount >= replicationFactor
        && current.machinesDistinct
        && current.rackCount >= Math.min(replicationFactor, cluster.getUsableRacks().size())) {
      return Optional.empty();
    }
    List<Integer> candidate =
        selector.selectReplicas(List.of(selectLeader(brokerIds, failedIds)), brokerIds, failedIds);
    Quality improved = computeQuality(candidate, mayRetryFailed ? List.of() : failedIds);
    return QUALITY_ORDER.compare(improved, current) > 0 ? Optional.of(candidate) : Optional.empty();
  }

  /** A follower is the best new leader, since it has the producer state. A temporary one is not. */
  private int selectLeader(List<Integer> brokerIds, List<Integer> failedIds) {
    int leaderId = brokerIds.getFirst();
    if (cluster.isUsable(leaderId)) {
      return leaderId;
    }
    List<Integer> followerIds =
        brokerIds.stream()
            .filter(id -> cluster.isLeaderCandidate(id) && !failedIds.contains(id))
            .toList();
    List<Integer> memberIds =
        followerIds.stream()
            .filter(id -> cluster.getReplicaSets().areInOneSet(leaderId, id))
            .toList();
    followerIds = memberIds.isEmpty() ? followerIds : memberIds;
    if (!followerIds.isEmpty()) {
      return followerIds.get(random.nextInt(followerIds.size()));
    }
    return cluster.selectLeaders(1, failedIds, random).stream().findFirst().orElse(leaderId);
  }

  private Quality computeQuality(List<Integer> brokerIds, List<Integer> failedIds) {
    List<Integer> workingIds =
        brokerIds.stream().filter(id -> cluster.isUsable(id) && !failedIds.contains(id)).toList();
    return new Quality(
        cluster.isUsable(brokerIds.getFirst()),
        workingIds.size(),
        !cluster.hasCrowdedMachine(brokerIds),
        cluster.countRacks(workingIds),
        brokerIds.size());
  }
}
