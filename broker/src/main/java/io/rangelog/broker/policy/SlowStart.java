package io.rangelog.broker.policy;

import static java.util.Objects.requireNonNull;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Carries out a plan's moves in steps, each of which doubles the load that has moved. A broker that
 * was idle has no compiled code and no consumer connections, and would stall for hundreds of
 * milliseconds if it took its whole share at once (journal/surge-latency.md). A deferrable plan is
 * carried out in hash order, a few targets at a time.
 */
public final class SlowStart {
  /** The first step moves 1/16 of the load. */
  private static final int STEP_COUNT = 5;

  /** A leader is cold if a plan adds more than this multiple of its present load. */
  private static final double MAX_LOAD_GROWTH = 4;

  /** A cold leader takes this fraction of the load per leader without a stall. */
  private static final double SAFE_LOAD_FRACTION = 0.5;

  private final List<Move> moves;
  private final boolean deferrable;
  private final List<Integer> leaderCandidateIds;
  private final Map<Long, Integer> plannedLeaderIdsByStreamId = new HashMap<>();
  private int remainingStepCount;

  /** The first move that the present step has not yet started. */
  private int nextMoveIndex;

  /** Takes one step only, unless {@code plan} gives a cold leader much of {@code ranges}. */
  public SlowStart(Plan plan, List<RangeLoad> ranges, PlacementConfig config, ClusterView cluster) {
    this.moves = plan.moves();
    this.deferrable = plan.deferrable();
    this.leaderCandidateIds = cluster.getLeaderCandidateIds();
    this.remainingStepCount = hasColdLeader(indexRanges(ranges), config, cluster) ? STEP_COUNT : 1;
    ranges.forEach(range -> plannedLeaderIdsByStreamId.put(range.streamId(), range.leaderId()));
  }

  /** Returns false after the last step, and once a broker that the plan relied on has failed. */
  public boolean hasNextStep(ClusterView cluster) {
    return remainingStepCount > 0
        && leaderCandidateIds.stream().allMatch(cluster::isLeaderCandidate);
  }

  /**
   * Returns the next moves, given the present {@code ranges} in hash order. Those of a deferrable
   * plan have at most {@code maxTargetCount} targets.
   */
  public Plan takeStep(List<RangeLoad> ranges, int maxTargetCount) {
    NavigableMap<Long, RangeLoad> rangesByFirst = indexRanges(ranges);
    Map<Integer, Long> streamIdsByLeader = new HashMap<>();
    ranges.forEach(range -> streamIdsByLeader.put(range.leaderId(), range.streamId()));
    Set<Long> streamIds = ranges.stream().map(RangeLoad::streamId).collect(Collectors.toSet());
    Set<Move.Target> targets = new HashSet<>();
    List<Move> stepMoves = new ArrayList<>();
    for (; nextMoveIndex < moves.size(); nextMoveIndex++) {
      Move move = moves.get(nextMoveIndex);
      Move.Target target = resolveTarget(move.target(), streamIds, streamIdsByLeader);
      if (deferrable && targets.add(target) && targets.size() > maxTargetCount) {
        return Plan.ofDeferrableMoves(stepMoves);
      }
      List<RangeLoad> moveRanges = findRanges(rangesByFirst, move.interval());
      double remainingRate = Math.scalb(sumRates(moveRanges), 1 - remainingStepCount);
      for (RangeLoad range : moveRanges) {
        if (!target.equals(new Move.ToStream(range.streamId()))) {
          Move.appendCoalesced(stepMoves, range.interval(), target);
        }
        remainingRate -= range.recordsPerSecond();
        if (remainingRate <= 0 && remainingStepCount > 1) {
          break;
        }
      }
    }
    remainingStepCount--;
    nextMoveIndex = 0;
    return new Plan(stepMoves, List.of(), deferrable);
  }

  private boolean hasColdLeader(
      NavigableMap<Long, RangeLoad> rangesByFirst, PlacementConfig config, ClusterView cluster) {
    Map<Integer, Double> addedRatesByLeader = new HashMap<>();
    for (Move move : moves) {
      if (move.target() instanceof Move.ToBrokers(List<Integer> brokerIds)) {
        addedRatesByLeader.merge(
            brokerIds.getFirst(),
            sumRates(findRanges(rangesByFirst, move.interval())),
            Double::sum);
      }
    }
    double safeRate = config.recordsPerSecondPerLeader() * SAFE_LOAD_FRACTION;
    return addedRatesByLeader.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue()
                    > Math.max(safeRate, MAX_LOAD_GROWTH * cluster.getCost(entry.getKey())));
  }

  /**
   * A later step joins the stream that the first one has created. A stream that has closed since
   * the plan was made, perhaps because earlier moves emptied it, stands for its leader.
   */
  private Move.Target resolveTarget(
      Move.Target target, Set<Long> streamIds, Map<Integer, Long> streamIdsByLeader) {
    Move.Target resolved = target;
    if (target instanceof Move.ToStream(long streamId) && !streamIds.contains(streamId)) {
      resolved =
          new Move.ToBrokers(List.of(requireNonNull(plannedLeaderIdsByStreamId.get(streamId))));
    }
    Long streamId =
        resolved instanceof Move.ToBrokers(List<Integer> brokerIds)
            ? streamIdsByLeader.get(brokerIds.getFirst())
            : null;
    return streamId == null ? resolved : new Move.ToStream(streamId);
  }

  private static NavigableMap<Long, RangeLoad> indexRanges(List<RangeLoad> ranges) {
    NavigableMap<Long, RangeLoad> rangesByFirst = new TreeMap<>(Long::compareUnsigned);
    ranges.forEach(range -> rangesByFirst.put(range.interval().first(), range));
    return rangesByFirst;
  }

  private static List<RangeLoad> findRanges(
      NavigableMap<Long, RangeLoad> rangesByFirst, HashInterval interval) {
    return List.copyOf(
        rangesByFirst.subMap(interval.first(), true, interval.last(), true).values());
  }

  private static double sumRates(List<RangeLoad> ranges) {
    return ranges.stream().mapToDouble(RangeLoad::recordsPerSecond).sum();
  }
}
