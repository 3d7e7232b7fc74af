package io.rangelog.broker.policy.planner;

import io.rangelog.broker.policy.Handoff;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each leader exactly one run, with a load in proportion to its weight, and the members of a
 * replica set adjacent runs. The present leaders keep their order as far as that allows, so the
 * layout mostly shifts boundaries, and churn cannot accumulate fragments.
 */
final class CompactLayout {
  /** A leader's stream, with the load and the first slice index of its heaviest run. */
  private record Slot(Handoff.Target target, double load, int sliceIndex) {}

  private CompactLayout() {}

  static Handoff.ToStream getStream(Slice slice) {
    return new Handoff.ToStream(slice.streamId(), slice.getLeaderId());
  }

  /** Returns the stream of each of {@code slices}, whose loads are {@code loads}. */
  static List<Handoff.Target> computeTargets(
      PlanningRound round,
      List<Slice> slices,
      double[] loads,
      int leaderCount,
      List<Integer> addedIds) {
    List<List<Slot>> sets = selectPresentSlots(round, slices, loads, leaderCount);
    addedIds.forEach(leaderId -> addSlot(round, sets, leaderId));
    List<Handoff.Target> streams = sets.stream().flatMap(List::stream).map(Slot::target).toList();
    double[] weights =
        streams.stream().mapToDouble(stream -> round.shares.getWeight(stream.leaderId())).toArray();
    int[] sizes = divideProportionally(loads, weights);
    List<Handoff.Target> targets = new ArrayList<>(slices.size());
    for (int index = 0; index < sizes.length; index++) {
      targets.addAll(Collections.nCopies(sizes[index], streams.get(index)));
    }
    return targets;
  }

  /**
   * Returns up to {@code leaderCount} present leaders by replica set, in hash order. Each stays
   * where its heaviest run is. The lightest sets are dropped.
   */
  private static List<List<Slot>> selectPresentSlots(
      PlanningRound round, List<Slice> slices, double[] loads, int leaderCount) {
    Map<Integer, Slot> slotsByLeaderId = new LinkedHashMap<>();
    int index = 0;
    for (List<Slice> run : Slice.groupRuns(slices)) {
      double load = Arrays.stream(loads, index, index + run.size()).sum();
      slotsByLeaderId.merge(
          run.getFirst().getLeaderId(),
          new Slot(getStream(run.getFirst()), load, index),
          (old, next) -> next.load > old.load ? next : old);
      index += run.size();
    }
    Map<Integer, List<Slot>> slotsBySetId = new LinkedHashMap<>();
    slotsByLeaderId.forEach(
        (leaderId, slot) ->
            slotsBySetId
                .computeIfAbsent(round.getSetId(leaderId), _ -> new ArrayList<>())
                .add(slot));
    List<List<Slot>> sets = new ArrayList<>(slotsBySetId.values());
    sets.sort(Comparator.comparingDouble(set -> -sumLoads(set)));
    int remainingCount = leaderCount;
    for (List<Slot> set : sets) {
      set.sort(Comparator.comparingDouble(slot -> -slot.load));
      set.subList(Math.min(remainingCount, set.size()), set.size()).clear();
      remainingCount -= set.size();
      set.sort(Comparator.comparingInt(Slot::sliceIndex));
    }
    sets.removeIf(List::isEmpty);
    sets.sort(Comparator.comparingInt(set -> set.get(set.size() / 2).sliceIndex));
    return sets;
  }

  /** A new leader takes a part of the heaviest member of its set, or of the heaviest set. */
  private static void addSlot(PlanningRound round, List<List<Slot>> sets, int leaderId) {
    Handoff.Target target = new Handoff.ToBrokers(List.of(leaderId));
    int setId = round.getSetId(leaderId);
    for (List<Slot> set : sets) {
      if (round.getSetId(set.getFirst().target.leaderId()) == setId) {
        int index = set.indexOf(Collections.max(set, Comparator.comparingDouble(Slot::load)));
        Slot heaviest = set.get(index);
        set.set(index, new Slot(heaviest.target, heaviest.load / 2, heaviest.sliceIndex));
        set.add(
            index > 0 && index == set.size() - 1 ? index : index + 1,
            new Slot(target, heaviest.load / 2, heaviest.sliceIndex));
        return;
      }
    }
    List<Slot> heaviest =
        Collections.max(sets, Comparator.comparingDouble(CompactLayout::sumLoads));
    heaviest.replaceAll(slot -> new Slot(slot.target, slot.load / 2, slot.sliceIndex));
    Slot slot = new Slot(target, sumLoads(heaviest), heaviest.getLast().sliceIndex);
    sets.add(sets.indexOf(heaviest) + 1, new ArrayList<>(List.of(slot)));
  }

  private static double sumLoads(List<Slot> slots) {
    return slots.stream().mapToDouble(Slot::load).sum();
  }

  /** Returns the sizes of non-empty consecutive groups whose loads follow {@code weights}. */
  private static int[] divideProportionally(double[] loads, double[] weights) {
    int groupCount = weights.length;
    double remainingWeight = Arrays.stream(weights).sum();
    int[] sizes = new int[groupCount];
    double remainingLoad = Arrays.stream(loads).sum();
    int index = 0;
    for (int group = 0; group < groupCount - 1; group++) {
      double share = remainingLoad * weights[group] / remainingWeight;
      remainingWeight -= weights[group];
      int endIndex = loads.length - (groupCount - group - 1);
      double load = 0;
      do {
        load += loads[index++];
        sizes[group]++;
      } while (index < endIndex && load + loads[index] / 2 < share);
      remainingLoad -= load;
    }
    sizes[groupCount - 1] = loads.length - index;
    return sizes;
  }
}
