package io.rangelog.broker.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Balances a topic's leaders by moving only the load above their share. The handoffs are
 * proportional to the change, not to the leader count, but each may add a run. An instance plans
 * once.
 */
final class LeaderBalancer {
  /** Bounds the search. A leader that joins or fails takes fewer than ten transfers. */
  private static final int MAX_TRANSFERS_PER_LEADER = 4;

  private static final class Leader {
    /** The stream that receives ranges for this leader. */
    final Handoff.Target target;

    final double weight;
    double load;
    boolean exhausted;

    Leader(Handoff.Target target, IntToDoubleFunction getLeaderWeight) {
      this.target = target;
      this.weight = getLeaderWeight.applyAsDouble(target.leaderId());
    }

    /** Returns the load that a leader which is not slow would have at the same utilization. */
    double normalizeLoad(double addedLoad) {
      return (load + addedLoad) / weight;
    }
  }

  /** The ranges at indexes [startIndex, endIndex), and the stream that is planned to hold them. */
  private record Piece(int startIndex, int endIndex, Leader leader, Handoff.Target target) {}

  private final List<RangeLoad> ranges;
  private final double[] cumulativeLoads;
  private final List<Leader> leaders = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final double shareLoad;
  private final double minLoad;
  private final double maxLoad;

  /**
   * Plans the transfers.
   *
   * @param loads of each of {@code ranges}
   * @param addedIds new leaders, which receive their share
   * @param getLeaderWeight returns the leader weight of a broker ID
   * @param tolerance the fraction by which a leader may stay above or below its share
   */
  LeaderBalancer(
      List<RangeLoad> ranges,
      double[] loads,
      List<Integer> addedIds,
      IntToDoubleFunction getLeaderWeight,
      double tolerance) {
    this.ranges = ranges;
    cumulativeLoads = new double[loads.length + 1];
    for (int index = 0; index < loads.length; index++) {
      cumulativeLoads[index + 1] = cumulativeLoads[index] + loads[index];
    }
    Map<Integer, Leader> leadersById = new LinkedHashMap<>();
    int startIndex = 0;
    for (List<RangeLoad> run : LayoutPolicy.groupRuns(ranges)) {
      Handoff.Target stream = Handoff.ToStream.fromRange(run.getFirst());
      Leader leader =
          leadersById.computeIfAbsent(
              run.getFirst().leaderId(), _ -> new Leader(stream, getLeaderWeight));
      pieces.add(new Piece(startIndex, startIndex + run.size(), leader, stream));
      leader.load += getLoad(pieces.getLast());
      startIndex += run.size();
    }
    leaders.addAll(leadersById.values());
    addedIds.forEach(
        id -> leaders.add(new Leader(new Handoff.ToBrokers(List.of(id)), getLeaderWeight)));
    shareLoad =
        cumulativeLoads[loads.length] / leaders.stream().mapToDouble(leader -> leader.weight).sum();
    minLoad = shareLoad * (1 - tolerance);
    maxLoad = shareLoad * (1 + tolerance);
    shedExcess();
  }

  /** Returns the normalized load of each leader after the moves. */
  double[] getLeaderLoads() {
    return leaders.stream().mapToDouble(leader -> leader.normalizeLoad(0)).toArray();
  }

  /** Returns the count of runs after the moves. */
  int countRuns() {
    return 1
        + (int)
            IntStream.range(1, pieces.size())
                .filter(index -> !pieces.get(index).target.equals(pieces.get(index - 1).target))
                .count();
  }

  List<Handoff> getMoves() {
    List<Handoff> moves = new ArrayList<>();
    for (Piece piece : pieces) {
      for (RangeLoad range : ranges.subList(piece.startIndex, piece.endIndex)) {
        if (!piece.target.equals(Handoff.ToStream.fromRange(range))) {
          Handoff.appendCoalesced(moves, range.interval(), piece.target);
        }
      }
    }
    return moves;
  }

  private void shedExcess() {
    Comparator<Leader> byLoad = Comparator.comparingDouble(leader -> leader.normalizeLoad(0));
    for (int count = 0; count < MAX_TRANSFERS_PER_LEADER * leaders.size(); count++) {
      Leader donor = leaders.stream().filter(each -> !each.exhausted).max(byLoad).orElse(null);
      Leader lightest = Collections.min(leaders, byLoad);
      if (donor == null
          || (donor.normalizeLoad(0) <= maxLoad && lightest.normalizeLoad(0) >= minLoad)) {
        return;
      }
      List<Integer> pieceIndexes =
          IntStream.range(0, pieces.size())
              .filter(index -> pieces.get(index).leader.equals(donor))
              .boxed()
              .toList();
      donor.exhausted =
          !moveWholePiece(pieceIndexes, lightest) && !movePieceEdge(pieceIndexes, lightest);
    }
  }

  /** Moves the lightest piece that fits. That adds no run, and removes one if it joins another. */
  private boolean moveWholePiece(List<Integer> pieceIndexes, Leader lightest) {
    Comparator<Integer> byLoad = Comparator.comparingDouble(i -> getLoad(pieces.get(i)));
    for (int index : pieceIndexes.stream().sorted(byLoad).toList()) {
      Piece piece = pieces.get(index);
      for (Piece receiver : listReceivers(index, lightest)) {
        if (piece.leader.normalizeLoad(-getLoad(piece)) >= minLoad
            && receiver.leader.normalizeLoad(getLoad(piece)) <= maxLoad
            && transferRanges(index, piece.startIndex, piece.endIndex, receiver)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Cuts the newest stream first: after a recovery, its keys have been delayed already. */
  private boolean movePieceEdge(List<Integer> pieceIndexes, Leader lightest) {
    Comparator<Integer> byStreamId =
        Comparator.comparingLong(index -> ranges.get(pieces.get(index).startIndex).streamId());
    for (int index : pieceIndexes.stream().sorted(byStreamId.reversed()).toList()) {
      Piece piece = pieces.get(index);
      for (Piece receiver : listReceivers(index, lightest)) {
        double load = computeTransferLoad(piece.leader, receiver.leader);
        // A neighbor with little room would cost a handoff and gain almost nothing.
        if (!receiver.leader.equals(lightest) && load < (maxLoad - shareLoad) / 2) {
          continue;
        }
        int lowerEndIndex = findCutIndex(piece, cumulativeLoads[piece.startIndex] + load);
        int upperStartIndex = findCutIndex(piece, cumulativeLoads[piece.endIndex] - load);
        if ((receiver.startIndex != piece.endIndex
                && transferRanges(index, piece.startIndex, lowerEndIndex, receiver))
            || (receiver.endIndex != piece.startIndex
                && transferRanges(index, upperStartIndex, piece.endIndex, receiver))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the adjacent pieces, then a piece without a position for the lightest leader. */
  private List<Piece> listReceivers(int pieceIndex, Leader lightest) {
    List<Piece> receivers = new ArrayList<>();
    if (pieceIndex > 0) {
      receivers.add(pieces.get(pieceIndex - 1));
    }
    if (pieceIndex + 1 < pieces.size()) {
      receivers.add(pieces.get(pieceIndex + 1));
    }
    receivers.add(new Piece(-1, -1, lightest, lightest.target));
    return receivers;
  }

  /** One side may pass its share, or one failed leader's load would reach all leaders. */
  private double computeTransferLoad(Leader donor, Leader receiver) {
    boolean isOverloaded = donor.normalizeLoad(0) > maxLoad;
    double excessLoad = donor.load - donor.weight * (isOverloaded ? shareLoad : minLoad);
    double limitLoad = isOverloaded && receiver.normalizeLoad(0) >= minLoad ? maxLoad : shareLoad;
    return Math.min(excessLoad, receiver.weight * limitLoad - receiver.load);
  }

  /** Returns the range boundary of {@code piece} that is nearest to {@code cumulativeLoad}. */
  private int findCutIndex(Piece piece, double cumulativeLoad) {
    int index = piece.startIndex;
    while (index < piece.endIndex
        && (cumulativeLoads[index] + cumulativeLoads[index + 1]) / 2 < cumulativeLoad) {
      index++;
    }
    return index;
  }

  /** Transfers a part of a piece, unless that would not lower the heavier of the two leaders. */
  private boolean transferRanges(int pieceIndex, int startIndex, int endIndex, Piece receiver) {
    Piece piece = pieces.get(pieceIndex);
    Piece moved = new Piece(startIndex, endIndex, receiver.leader, receiver.target);
    if (startIndex == endIndex
        || receiver.leader.normalizeLoad(getLoad(moved)) >= piece.leader.normalizeLoad(0)) {
      return false;
    }
    piece.leader.load -= getLoad(moved);
    receiver.leader.load += getLoad(moved);
    pieces.remove(pieceIndex);
    pieces.addAll(
        pieceIndex,
        Stream.of(
                new Piece(piece.startIndex, startIndex, piece.leader, piece.target),
                moved,
                new Piece(endIndex, piece.endIndex, piece.leader, piece.target))
            .filter(part -> part.startIndex < part.endIndex)
            .toList());
    return true;
  }

  private double getLoad(Piece piece) {
    return cumulativeLoads[piece.endIndex] - cumulativeLoads[piece.startIndex];
  }
}
