package io.rangelog.broker.policy.planner;

import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.proto.Placement.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The working state of one {@link PlacementPlanner#computeAssignment} call. */
final class PlanningRound {
  /** A handoff takes up to a second, and the reports that show it another 1.5 s. */
  static final long SETTLE_NANOS = 2_500_000_000L;

  private static final long MAX_SETTLE_NANOS = 8_000_000_000L;

  /** A backlog is clearly shorter than another at this fraction of it. */
  private static final double SHORTER_BACKLOG_FRACTION = 0.5;

  /** A shorter delay is no backlog. */
  private static final long MIN_BACKLOG_NANOS = 250_000_000;

  final PlacementSnapshot snapshot;
  final PlacementConfig config;
  final PlacementView cluster;
  final BrokerLoads loads;
  final LeaderShares shares;
  final List<Move> moves = new ArrayList<>();
  final PlannerMemory nextMemory;

  private final Set<Long> movedTopicIds = new HashSet<>();
  private final Set<Integer> settlingIds = new HashSet<>();

  PlanningRound(PlacementSnapshot snapshot, BrokerLoads loads, LeaderShares shares) {
    this.snapshot = snapshot;
    this.config = snapshot.config();
    this.cluster = snapshot.cluster();
    this.loads = loads;
    this.shares = shares;
    nextMemory =
        new PlannerMemory(
            shares.getPeakLoad(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>());
    snapshot
        .memory()
        .settledNanosByBrokerId()
        .forEach(
            (brokerId, settledNanos) -> {
              if (settledNanos - snapshot.nowNanos() > 0) {
                settlingIds.add(brokerId);
                nextMemory.settledNanosByBrokerId().put(brokerId, settledNanos);
              }
            });
  }

  void addMove(Move move) {
    moves.add(move);
    loads.addMove(move);
    movedTopicIds.add(move.topicId());
    if (move.reason() == Reason.BACKLOG) {
      Map<Integer, Long> settledNanos = nextMemory.settledNanosByBrokerId();
      // A long backlog moves with the keys, and shows only slowly what the move has gained.
      long delayNanos = snapshot.getCondition(move.slice().getLeaderId()).delayNanos();
      long endNanos =
          snapshot.nowNanos() + Math.min(MAX_SETTLE_NANOS, SETTLE_NANOS + delayNanos / 8);
      settledNanos.merge(move.slice().getLeaderId(), endNanos, Math::max);
      settledNanos.merge(move.target().leaderId(), endNanos, Math::max);
    }
  }

  boolean hasMoves(TopicDemand topic) {
    return movedTopicIds.contains(topic.topicId());
  }

  /** Returns whether the broker's reports may predate an urgent move of an earlier round. */
  boolean isSettling(int brokerId) {
    return settlingIds.contains(brokerId);
  }

  /** Returns whether the loads of the broker's keys are their demands. */
  boolean hasReliableLoad(int brokerId) {
    BrokerCondition condition = snapshot.getCondition(brokerId);
    return !isSettling(brokerId) && !condition.wasSaturated() && !condition.isWaiting();
  }

  boolean needsRelief(int brokerId) {
    return snapshot.getCondition(brokerId).isOverloaded() && !isSettling(brokerId);
  }

  /** In a general overload, keys move only toward a clearly shorter backlog. */
  boolean canTransfer(int sourceId, int targetId) {
    BrokerCondition target = snapshot.getCondition(targetId);
    return cluster.isLeaderCandidate(targetId)
        && !isSettling(sourceId)
        && !isSettling(targetId)
        && ((!target.isSaturated()
                && !target.isWaiting()
                && target.delayNanos() < MIN_BACKLOG_NANOS)
            || target.delayNanos()
                < SHORTER_BACKLOG_FRACTION * snapshot.getCondition(sourceId).delayNanos());
  }

  /** Returns the load of all topics that the broker leads, divided by its weight. */
  double getLevel(int brokerId) {
    return loads.getLedLoad(brokerId) / shares.getWeight(brokerId);
  }

  /** Returns the ID of the broker's first replica set. */
  int getSetId(int brokerId) {
    List<ReplicaSet> sets = cluster.getReplicaSets().getSetsOfBroker(brokerId);
    return sets.isEmpty() ? ReplicaSet.NO_ID : sets.getFirst().id();
  }

  /** Carries the start of a condition over to the next round, and returns how long it has held. */
  <K> long extendDuration(K key, Map<K, Long> previousStarts, Map<K, Long> nextStarts) {
    long startNanos = previousStarts.getOrDefault(key, snapshot.nowNanos());
    nextStarts.put(key, startNanos);
    return snapshot.nowNanos() - startNanos;
  }
}
