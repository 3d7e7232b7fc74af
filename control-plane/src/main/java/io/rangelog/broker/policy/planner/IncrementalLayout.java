package io.rangelog.broker.policy.planner;

import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.policy.Handoff;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Balances a topic's leaders by moving only the load above their share. The handoffs are
 * proportional to the change, not to the leader count, but each may add a run. An instance plans
 * once.
 */
final class IncrementalLayout {
  /** Bounds the search, and the handoffs with which a saturated leader is burdened at once. */
  private static final int MAX_TRANSFERS_PER_LEADER = 4;

  private static final class Leader {
    /** The stream that receives slices for this leader. */
    final Handoff.Target target;

    final double weight;
    final int setId;
    final Set<Integer> receiverIds = new HashSet<>();
    double load;
    int remainingTransferCount;

    /** Its load before the transfers, as that of a leader which is not slow. */
    double initialLoad;

    Leader(Handoff.Target target, PlanningRound round, boolean isUrgent) {
      this.target = target;
      this.weight =
          isUrgent
              ? round.shares.getReliefWeight(target.leaderId())
              : round.shares.getRebalanceWeight(target.leaderId());
      this.setId = round.getSetId(target.leaderId());
    }

    /** Returns the load that a leader which is not slow would have at the same utilization. */
    double normalizeLoad(double addedLoad) {
      return (load + addedLoad) / weight;
    }
  }

  /** The slices at indexes [startIndex, endIndex), and the stream that is planned to hold them. */
  private record Piece(int startIndex, int endIndex, Leader leader, Handoff.Target target) {}

  private final PlanningRound round;
  private final boolean isUrgent;
  private final List<Slice> slices;
  private final double[] cumulativeLoads;
  private final List<Leader> leaders = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final double shareLoad;
  private final double minLoad;
  private final double maxLoad;

  /**
   * Plans the transfers.
   *
   * @param loads of each of {@code slices}
   * @param addedIds new leaders, which receive their share
   * @param overloadedIds unless it is empty, only these leaders give up keys
   * @param tolerance the fraction by which a leader may stay above or below its share
   */
  IncrementalLayout(
      PlanningRound round,
      List<Slice> slices,
      double[] loads,
      List<Integer> addedIds,
      List<Integer> overloadedIds,
      double tolerance) {
    isUrgent = !overloadedIds.isEmpty();
    this.round = round;
    this.slices = slices;
    cumulativeLoads = new double[loads.length + 1];
    for (int index = 0; index < loads.length; index++) {
      cumulativeLoads[index + 1] = cumulativeLoads[index] + loads[index];
    }
    Map<Integer, Leader> leadersById = new LinkedHashMap<>();
    int startIndex = 0;
    for (List<Slice> run : Slice.groupRuns(slices)) {
      Handoff.Target stream = CompactLayout.getStream(run.getFirst());
      Leader leader =
          leadersById.computeIfAbsent(stream.leaderId(), _ -> new Leader(stream, round, isUrgent));
      pieces.add(new Piece(startIndex, startIndex + run.size(), leader, stream));
      leader.load += getLoad(pieces.getLast());
      startIndex += run.size();
    }
    leaders.addAll(leadersById.values());
    addedIds.forEach(
        id -> leaders.add(new Leader(new Handoff.ToBrokers(List.of(id)), round, isUrgent)));
    shareLoad =
        cumulativeLoads[loads.length] / leaders.stream().mapToDouble(leader -> leader.weight).sum();
    minLoad = shareLoad * (1 - tolerance);
    maxLoad = shareLoad * (1 + tolerance);
    for (Leader leader : leaders) {
      leader.initialLoad = leader.normalizeLoad(0);
      if (!isUrgent) {
        leader.remainingTransferCount =
            round.hasReliableLoad(leader.target.leaderId()) ? leaders.size() : 0;
      } else if (overloadedIds.contains(leader.target.leaderId())
          // In a surge, these would saturate next.
          || (!addedIds.isEmpty() && leader.initialLoad > 2 * shareLoad)) {
        leader.remainingTransferCount = MAX_TRANSFERS_PER_LEADER + addedIds.size();
      }
    }
    shedExcess();
  }

  /** Returns the stream of each slice after the transfers. */
  List<Handoff.Target> getTargets() {
    List<Handoff.Target> targets = new ArrayList<>(slices.size());
    pieces.forEach(
        piece ->
            targets.addAll(Collections.nCopies(piece.endIndex - piece.startIndex, piece.target)));
    return targets;
  }

  /**
   * Gives the lightest pieces to their neighbors, until at most {@code maxCount} runs are left or
   * no neighbor has room. Unlike a compact layout, that moves few keys.
   */
  void absorbFragments(int maxCount) {
    coalescePieces();
    while (pieces.size() > maxCount && absorbLightestPiece()) {
      coalescePieces();
    }
  }

  private boolean absorbLightestPiece() {
    Comparator<Integer> byLoad = Comparator.comparingDouble(i -> getLoad(pieces.get(i)));
    for (int index : IntStream.range(0, pieces.size()).boxed().sorted(byLoad).toList()) {
      Piece piece = pieces.get(index);
      double load = getLoad(piece);
      Piece neighbor =
          listNeighbors(index).stream()
              .filter(each -> round.canTransfer(piece.target.leaderId(), each.target.leaderId()))
              .min(Comparator.comparingDouble(each -> each.leader.normalizeLoad(load)))
              .orElse(null);
      if (neighbor != null
          && 2 * load < piece.leader.load
          && neighbor.leader.normalizeLoad(load) <= 2 * maxLoad - shareLoad) {
        piece.leader.load -= load;
        neighbor.leader.load += load;
        pieces.set(
            index, new Piece(piece.startIndex, piece.endIndex, neighbor.leader, neighbor.target));
        return true;
      }
    }
    return false;
  }

  private void coalescePieces() {
    for (int index = pieces.size() - 1; index > 0; index--) {
      Piece lower = pieces.get(index - 1);
      if (lower.target.equals(pieces.get(index).target)) {
        int endIndex = pieces.remove(index).endIndex;
        pieces.set(index - 1, new Piece(lower.startIndex, endIndex, lower.leader, lower.target));
      }
    }
  }

  private List<Piece> listNeighbors(int pieceIndex) {
    return IntStream.of(pieceIndex - 1, pieceIndex + 1)
        .filter(index -> index >= 0 && index < pieces.size())
        .mapToObj(pieces::get)
        .toList();
  }

  private void shedExcess() {
    Comparator<Leader> byLoad = Comparator.comparingDouble(leader -> leader.normalizeLoad(0));
    for (int count = 0; count < MAX_TRANSFERS_PER_LEADER * leaders.size(); count++) {
      Leader donor =
          leaders.stream().filter(each -> each.remainingTransferCount > 0).max(byLoad).orElse(null);
      if (donor == null) {
        return;
      }
      Leader lightest = findLightestReceiver(donor, _ -> true);
      if (lightest == null) {
        donor.remainingTransferCount = 0;
        continue;
      }
      if (donor.normalizeLoad(0) <= maxLoad && lightest.normalizeLoad(0) >= minLoad) {
        return;
      }
      List<Integer> pieceIndexes =
          IntStream.range(0, pieces.size())
              .filter(index -> pieces.get(index).leader.equals(donor))
              .boxed()
              .toList();
      boolean hasMoved =
          moveWholePiece(pieceIndexes, lightest) || movePieceEdge(pieceIndexes, lightest);
      if (!hasMoved) {
        donor.remainingTransferCount = 0;
      }
    }
  }

  private @Nullable Leader findLightestReceiver(Leader donor, Predicate<Leader> filter) {
    return leaders.stream()
        .filter(leader -> canReceive(donor, leader) && filter.test(leader))
        .min(Comparator.comparingDouble(leader -> leader.normalizeLoad(0)))
        .orElse(null);
  }

  private boolean canReceive(Leader donor, Leader receiver) {
    // A move between sets copies producer state, which a small gain does not repay.
    boolean isWorthMoving =
        receiver.setId == donor.setId
            || receiver.normalizeLoad(0) < minLoad
            || donor.normalizeLoad(0) > maxLoad + (maxLoad - shareLoad) / 2;
    // One outlier must not cause small corrections between all other leaders.
    boolean hasOutlier =
        donor.initialLoad > 2 * maxLoad - shareLoad
            || receiver.initialLoad < 2 * minLoad - shareLoad;
    boolean hasRoom =
        receiver.normalizeLoad(0) < shareLoad / 2
            || round.snapshot.getCondition(receiver.target.leaderId()).utilizationPercent()
                < BrokerUtilization.SATURATED_PERCENT;
    return !receiver.equals(donor)
        && (isUrgent
            || (hasOutlier
                && isWorthMoving
                && hasRoom
                && round.hasReliableLoad(receiver.target.leaderId())))
        && round.canTransfer(donor.target.leaderId(), receiver.target.leaderId());
  }

  /** Moves the lightest piece that fits. That adds no run, and removes one if it joins another. */
  private boolean moveWholePiece(List<Integer> pieceIndexes, Leader lightest) {
    Comparator<Integer> byLoad = Comparator.comparingDouble(i -> getLoad(pieces.get(i)));
    for (int index : pieceIndexes.stream().sorted(byLoad).toList()) {
      Piece piece = pieces.get(index);
      for (Piece receiver : listReceivers(index, lightest)) {
        if (piece.leader.normalizeLoad(-getLoad(piece)) >= minLoad
            && receiver.leader.normalizeLoad(getLoad(piece)) <= maxLoad
            && transferSlices(index, piece.startIndex, piece.endIndex, receiver)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Cuts the newest stream first: after a recovery, its keys have been delayed already. */
  private boolean movePieceEdge(List<Integer> pieceIndexes, Leader lightest) {
    Comparator<Integer> byStreamId =
        Comparator.comparingLong(index -> slices.get(pieces.get(index).startIndex).streamId());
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
                && transferSlices(index, piece.startIndex, lowerEndIndex, receiver))
            || (receiver.endIndex != piece.startIndex
                && transferSlices(index, upperStartIndex, piece.endIndex, receiver))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the adjacent pieces, then pieces without a position for the lightest member of the
   * donor's set and for {@code lightest}. The donor's set goes first, as it copies no state.
   */
  private List<Piece> listReceivers(int pieceIndex, Leader lightest) {
    Leader donor = pieces.get(pieceIndex).leader;
    List<Piece> receivers = new ArrayList<>(listNeighbors(pieceIndex));
    receivers.removeIf(receiver -> !canReceive(donor, receiver.leader));
    Leader member = findLightestReceiver(donor, leader -> leader.setId == donor.setId);
    if (member != null && member.normalizeLoad(0) < minLoad) {
      receivers.add(new Piece(-1, -1, member, member.target));
    }
    receivers.add(new Piece(-1, -1, lightest, lightest.target));
    receivers.sort(Comparator.comparing(receiver -> receiver.leader.setId != donor.setId));
    return receivers;
  }

  /** One side may pass its share, or one failed leader's load would reach all leaders. */
  private double computeTransferLoad(Leader donor, Leader receiver) {
    boolean isOverloaded = donor.normalizeLoad(0) > maxLoad;
    double excessLoad = donor.load - donor.weight * (isOverloaded ? shareLoad : minLoad);
    double limitLoad = isOverloaded && receiver.normalizeLoad(0) >= minLoad ? maxLoad : shareLoad;
    return Math.min(excessLoad, receiver.weight * limitLoad - receiver.load);
  }

  /** Returns the slice boundary of {@code piece} that is nearest to {@code cumulativeLoad}. */
  private int findCutIndex(Piece piece, double cumulativeLoad) {
    int index = piece.startIndex;
    while (index < piece.endIndex
        && (cumulativeLoads[index] + cumulativeLoads[index + 1]) / 2 < cumulativeLoad) {
      index++;
    }
    return index;
  }

  /** Transfers a part of a piece, unless that would not lower the heavier of the two leaders. */
  private boolean transferSlices(int pieceIndex, int startIndex, int endIndex, Piece receiver) {
    Piece piece = pieces.get(pieceIndex);
    Piece moved = new Piece(startIndex, endIndex, receiver.leader, receiver.target);
    if (startIndex == endIndex
        || receiver.leader.normalizeLoad(getLoad(moved)) >= piece.leader.normalizeLoad(0)) {
      return false;
    }
    // All keys for one receiver move in one handoff.
    if (piece.leader.receiverIds.add(receiver.target.leaderId())) {
      piece.leader.remainingTransferCount--;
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
