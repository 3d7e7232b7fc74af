package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Carries out a plan's moves in steps, each of which doubles the load that has moved. A broker that
 * was idle has no compiled code and no consumer connections, and would stall for hundreds of
 * milliseconds if it took its whole share at once (journal/surge-latency.md).
 */
public final class SlowStart {
  /** The first step moves 1/16 of the load. */
  private static final int STEP_COUNT = 5;

  /** A leader is cold if a plan adds more than this multiple of its present load. */
  private static final double MAX_LOAD_GROWTH = 4;

  /** A cold leader takes this fraction of the load per leader without a stall. */
  private static final double SAFE_LOAD_FRACTION = 0.5;

  private final List<Handoff> moves;
  private final List<Integer> coldLeaderIds;
  private int remainingStepCount;

  /** Takes one step only, unless {@code moves} give a cold leader much of {@code ranges}. */
  public SlowStart(
      List<Handoff> moves, List<RangeLoad> ranges, PlacementConfig config, PlacementView cluster) {
    this.moves = moves;
    this.coldLeaderIds = findColdLeaderIds(indexRanges(ranges), config, cluster);
    this.remainingStepCount = coldLeaderIds.isEmpty() ? 1 : STEP_COUNT;
  }

  public boolean hasNextStep() {
    return remainingStepCount > 0;
  }

  /** Returns whether a target of the plan has failed. */
  public boolean isObsolete(PlacementView cluster) {
    return !moves.stream().allMatch(move -> cluster.isLeaderCandidate(move.target().leaderId()));
  }

  /** Returns the next moves, given the present {@code ranges} in hash order. */
  public List<Handoff> takeStep(List<RangeLoad> ranges) {
    NavigableMap<Long, RangeLoad> rangesByFirst = indexRanges(ranges);
    List<Handoff> stepMoves = new ArrayList<>();
    for (Handoff move : moves) {
      List<RangeLoad> moveRanges = findRanges(rangesByFirst, move.interval());
      double remainingRate = Math.scalb(sumRates(moveRanges), 1 - remainingStepCount);
      for (RangeLoad range : moveRanges) {
        if (!isAtTarget(range, move.target())) {
          Handoff.appendCoalesced(stepMoves, range.interval(), move.target());
        }
        remainingRate -= range.getLoad();
        if (remainingRate <= 0 && remainingStepCount > 1 && !isWarmNewLeader(move.target())) {
          break;
        }
      }
    }
    remainingStepCount--;
    return stepMoves;
  }

  private static boolean isAtTarget(RangeLoad range, Handoff.Target target) {
    return target instanceof Handoff.ToStream stream
        ? range.streamId() == stream.streamId()
        : range.leaderId() == target.leaderId();
  }

  /** Such a leader gives up no ranges in later steps, so its whole share does not overload it. */
  private boolean isWarmNewLeader(Handoff.Target target) {
    return target instanceof Handoff.ToBrokers && !coldLeaderIds.contains(target.leaderId());
  }

  private List<Integer> findColdLeaderIds(
      NavigableMap<Long, RangeLoad> rangesByFirst, PlacementConfig config, PlacementView cluster) {
    Map<Integer, Double> addedRatesByLeader = new HashMap<>();
    for (Handoff move : moves) {
      if (move.target() instanceof Handoff.ToBrokers(List<Integer> brokerIds)) {
        addedRatesByLeader.merge(
            brokerIds.getFirst(),
            sumRates(findRanges(rangesByFirst, move.interval())),
            Double::sum);
      }
    }
    double safeRate = config.recordsPerSecondPerLeader() * SAFE_LOAD_FRACTION;
    return addedRatesByLeader.entrySet().stream()
        .filter(
            entry ->
                entry.getValue()
                    > Math.max(safeRate, MAX_LOAD_GROWTH * cluster.getCost(entry.getKey())))
        .map(Map.Entry::getKey)
        .toList();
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
    return ranges.stream().mapToDouble(RangeLoad::getLoad).sum();
  }
}
