package io.rangelog.broker.policy.planner;

import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.proto.ShardReport.Topic.State;
import io.rangelog.protocol.proto.Placement.Reason;
import io.rangelog.protocol.proto.Placement.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Balances the sum of all topics, by giving whole runs to brokers that lead nothing of their topic.
 * It also relieves a saturated broker of keys that no layout divides: pinned ones, or one range.
 */
final class RunBalancer {
  /** Each move pauses its keys, and may copy producer state. */
  private static final int MAX_MOVE_COUNT = 24;

  /** The target must end up so far below the source that noise does not move the run back. */
  private static final double LOAD_MARGIN = 1.5;

  private static final double CAPACITY_MARGIN = 1.25;

  /** A smaller difference, as a fraction of the load per leader, is not worth a handoff. */
  private static final double MIN_GAIN_FRACTION = 0.02;

  /** The leaders of {@code topic}, which all of its runs share, are {@code leaderIds}. */
  private record Run(
      TopicDemand topic, Set<Integer> leaderIds, List<Slice> slices, double load, boolean pinned) {
    List<Integer> getBrokerIds() {
      return slices.getFirst().brokerIds();
    }
  }

  private final PlanningRound round;
  private final List<Integer> candidateIds;
  private final Map<Integer, List<Run>> runsByLeaderId = new HashMap<>();
  private final double meanLevel;
  private int moveCount;

  RunBalancer(PlanningRound round, List<TopicDemand> topics) {
    this.round = round;
    candidateIds = round.cluster.getLeaderCandidateIds();
    meanLevel =
        candidateIds.stream().mapToDouble(round.loads::getLedLoad).sum()
            / candidateIds.stream().mapToDouble(round.shares::getWeight).sum();
    topics.stream()
        .filter(topic -> topic.state() != State.MOVING && !round.hasMoves(topic))
        .forEach(this::addRuns);
  }

  void planMoves() {
    for (int sourceId :
        candidateIds.stream()
            .sorted(Comparator.comparingDouble(round::getLevel).reversed())
            .toList()) {
      boolean isUrgent = round.needsRelief(sourceId);
      if (!hasLastingExcess(sourceId) && !isUrgent) {
        continue;
      }
      List<Run> runs = new ArrayList<>(runsByLeaderId.getOrDefault(sourceId, List.of()));
      runs.sort(Comparator.comparingDouble(Run::load).reversed());
      for (Run run : runs) {
        if (moveCount == MAX_MOVE_COUNT) {
          break;
        }
        if (isUrgent && computeRatio(sourceId, 0) > round.shares.getRatio() && mayRelieve(run)) {
          moveRun(run, Reason.BACKLOG, id -> hasMoreCapacity(run, id));
        } else if (!isUrgent
            && !run.pinned
            && run.topic.state() == State.SETTLED
            && round.getLevel(sourceId) > meanLevel) {
          moveRun(run, Reason.IMBALANCE, id -> hasLowerLevel(run, id));
        }
      }
    }
  }

  private void addRuns(TopicDemand topic) {
    Set<Integer> leaderIds = new HashSet<>();
    topic.slices().forEach(slice -> leaderIds.add(slice.getLeaderId()));
    List<Run> runs = new ArrayList<>();
    for (List<Slice> slices : Slice.groupRuns(topic.slices())) {
      runs.add(new Run(topic, leaderIds, slices, Slice.sumLoads(slices), /* pinned= */ false));
    }
    for (Slice slice : topic.pinnedSlices()) {
      runs.add(new Run(topic, new HashSet<>(), List.of(slice), slice.load(), /* pinned= */ true));
    }
    for (Run run : runs) {
      // A topic with a run on every broker is balanced by its layout.
      if (run.load > 0 && run.leaderIds.size() < candidateIds.size()) {
        runsByLeaderId
            .computeIfAbsent(run.getBrokerIds().getFirst(), _ -> new ArrayList<>())
            .add(run);
      }
    }
  }

  private boolean hasLastingExcess(int brokerId) {
    return round.getLevel(brokerId) > meanLevel * (1 + round.config.imbalanceTolerance() / 2)
        && !round.snapshot.getCondition(brokerId).wasSaturated()
        && round.extendDuration(
                brokerId,
                round.snapshot.memory().excessNanosByBrokerId(),
                round.nextMemory.excessNanosByBrokerId())
            >= round.config.balanceIntervalNanos();
  }

  /** Another leader would write the pinned keys to the same disks. Small runs gain too little. */
  private boolean mayRelieve(Run run) {
    int sourceId = run.getBrokerIds().getFirst();
    return (!run.pinned || round.snapshot.getCondition(sourceId).bottleneck() != Resource.DISK)
        && run.load * (runsByLeaderId.getOrDefault(sourceId, List.of()).size() * 2)
            >= round.loads.getLedLoad(sourceId);
  }

  private boolean hasMoreCapacity(Run run, int targetId) {
    double addedWork =
        run.load * (run.getBrokerIds().contains(targetId) ? 1 - BrokerLoads.FOLLOWER_COST : 1);
    return CAPACITY_MARGIN * computeRatio(targetId, addedWork)
            < computeRatio(run.getBrokerIds().getFirst(), 0)
        && !isUnprovenGain(run.getBrokerIds().getFirst(), targetId, addedWork);
  }

  /**
   * Of equal brokers with equal loads, one saturates first. A target whose capacity is only guessed
   * then saturates next, unless {@code addedWork} is small.
   */
  private boolean isUnprovenGain(int sourceId, int targetId, double addedWork) {
    BrokerCondition target = round.snapshot.getCondition(targetId);
    double sourceLoad = round.snapshot.getCondition(sourceId).ledLoad();
    return !target.isMeasured()
        && addedWork > (CAPACITY_MARGIN - 1) * round.loads.getWork(targetId)
        && Math.max(sourceLoad, target.ledLoad())
            < LOAD_MARGIN * Math.min(sourceLoad, target.ledLoad());
  }

  private boolean hasLowerLevel(Run run, int targetId) {
    double addedLevel = run.load / round.shares.getWeight(targetId);
    double minGain = MIN_GAIN_FRACTION * round.config.recordsPerSecondPerLeader();
    return round.getLevel(targetId) <= meanLevel
        && round.getLevel(targetId) + LOAD_MARGIN * addedLevel + minGain
            <= round.getLevel(run.getBrokerIds().getFirst())
        && (!round.snapshot.getCondition(targetId).isMeasured()
            || computeRatio(targetId, run.load) <= round.shares.getRatio());
  }

  private double computeRatio(int brokerId, double addedWork) {
    return (round.loads.getWork(brokerId) + addedWork) / round.shares.getCapacity(brokerId);
  }

  /** A follower has the producer state already, so it goes first unless it is above the mean. */
  private void moveRun(Run run, Reason reason, IntPredicate isSuitable) {
    List<Integer> brokerIds = run.getBrokerIds();
    candidateIds.stream()
        .filter(id -> !id.equals(brokerIds.getFirst()) && !run.leaderIds.contains(id))
        .filter(id -> round.canTransfer(brokerIds.getFirst(), id) && isSuitable.test(id))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    id -> !brokerIds.contains(id) || round.getLevel(id) > meanLevel)
                .thenComparingDouble(round::getLevel))
        .ifPresent(
            targetId -> {
              run.leaderIds.add(targetId);
              Handoff.Target target = new Handoff.ToBrokers(List.of(targetId));
              run.slices.forEach(
                  slice -> round.addMove(new Move(run.topic.topicId(), slice, target, reason)));
              moveCount++;
            });
  }
}
