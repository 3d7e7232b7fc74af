package io.rangelog.broker.consumergroup;

import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Routes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides the key hash space among workers, so that each reads from few replica sets, and within
 * those from few leaders. Slices consist of 2^16 equal units, which keeps their boundaries short in
 * cursors. Immutable.
 */
final class SliceLayout {
  private static final int UNIT_SHIFT = 48;
  private static final int UNIT_COUNT = 1 << (Long.SIZE - UNIT_SHIFT);

  /** A slice boundary moves by at most this fraction of a slice to meet a broker's boundary. */
  private static final int ALIGNMENT_DIVISOR = 16;

  /** Exactly equal shares would make each join or leave cut every slice. */
  private static final double MAX_IMBALANCE = 2.0 / ALIGNMENT_DIVISOR;

  static final SliceLayout WITHOUT_ROUTES = new SliceLayout(Routes.getDefaultInstance());

  /** A worker reads all streams of a replica set from one member, unless it reads from leaders. */
  private record Source(int replicaSetId, String leaderAddress) implements Comparable<Source> {
    private static final Comparator<Source> ORDER =
        Comparator.comparingInt(Source::replicaSetId).thenComparing(Source::leaderAddress);

    /** Returns a value that the leaders of one replica set share. */
    Source getSet() {
      return replicaSetId == ReplicaSet.NO_ID ? this : new Source(replicaSetId, "");
    }

    @Override
    public int compareTo(Source other) {
      return ORDER.compare(this, other);
    }
  }

  private final IntervalMap<Source> leaders = new IntervalMap<>();
  private final IntervalMap<Source> sets = new IntervalMap<>();

  SliceLayout(Routes routes) {
    leaders.put(HashInterval.ALL, new Source(ReplicaSet.NO_ID, ""));
    for (Routes.Run run : routes.getRunsList()) {
      long firstUnit = run.getInterval().getFirst() >>> UNIT_SHIFT;
      long lastUnit = run.getInterval().getLast() >>> UNIT_SHIFT;
      leaders.put(
          new HashInterval(firstUnit << UNIT_SHIFT, ((lastUnit + 1) << UNIT_SHIFT) - 1),
          new Source(run.getReplicaSetId(), run.getLeaderAddress()));
    }
    leaders.getEntries().forEach(entry -> sets.put(entry.interval(), entry.value().getSet()));
  }

  static double computeKeyShare(IntervalSet keys) {
    return (double) countUnits(keys) / UNIT_COUNT;
  }

  static IntervalSet uniteSlices(Collection<IntervalSet> slices) {
    return IntervalSet.copyOf(
        slices.stream().flatMap(slice -> slice.getIntervals().stream()).toList());
  }

  /**
   * Returns slices that cover {@code keys}, each within an eighth of the equal share. Only keys
   * outside the disjoint {@code slices}, and the excess of a few large ones, change their index.
   */
  List<IntervalSet> rebalanceSlices(List<IntervalSet> slices, IntervalSet keys) {
    int[] quotas = computeQuotas(slices, countUnits(keys));
    List<IntervalSet> balanced = new ArrayList<>();
    for (IntervalSet slice : slices) {
      // A worker keeps the sources of which it has most, and so drops whole connections.
      balanced.add(takeUnits(rankKeys(slice, IntervalSet.EMPTY), quotas[balanced.size()]));
    }
    IntervalSet freeKeys = keys.subtract(uniteSlices(balanced));
    for (int i = 0; i < balanced.size(); i++) {
      int missingCount = quotas[i] - countUnits(balanced.get(i));
      if (missingCount > 0) {
        IntervalSet added = takeUnits(rankKeys(freeKeys, balanced.get(i)), missingCount);
        freeKeys = freeKeys.subtract(added);
        balanced.set(i, balanced.get(i).union(added));
      }
    }
    return balanced;
  }

  /**
   * Returns {@code slices}, or aligned ones if they are so fragmented that the cursor would grow
   * without bound.
   *
   * @param toleratedIntervalCount a count of intervals up to which nothing moves in any case
   */
  List<IntervalSet> defragmentSlices(List<IntervalSet> slices, int toleratedIntervalCount) {
    int maxIntervalCount = 4 * (leaders.getStepCount() + slices.size());
    return countIntervals(slices) > Math.max(maxIntervalCount, toleratedIntervalCount)
        ? matchSlices(createAlignedSlices(slices.size()), slices)
        : slices;
  }

  /** Returns slices that follow the brokers, or {@code slices} if those are nearly as good. */
  List<IntervalSet> alignSlices(List<IntervalSet> slices) {
    List<IntervalSet> aligned = createAlignedSlices(slices.size());
    boolean isWorthMoving =
        4 * countConnections(slices) > 5 * countConnections(aligned)
            || 4 * countSources(leaders, slices) > 5 * countSources(leaders, aligned)
            || countIntervals(slices) > 2 * countIntervals(aligned);
    return isWorthMoving ? matchSlices(aligned, slices) : slices;
  }

  /** Returns the count of (slice, replica set) pairs. */
  int countConnections(List<IntervalSet> slices) {
    return countSources(sets, slices);
  }

  private static int countSources(IntervalMap<Source> sources, List<IntervalSet> slices) {
    return slices.stream().mapToInt(slice -> groupByValue(sources, slice).size()).sum();
  }

  /**
   * Lines up the keys set by set and leader by leader, and cuts that line into nearly equal parts.
   */
  private List<IntervalSet> createAlignedSlices(int sliceCount) {
    List<IntervalSet> brokerKeys = List.copyOf(groupByValue(leaders, IntervalSet.ALL).values());
    List<Integer> brokerEnds = new ArrayList<>(List.of(0));
    brokerKeys.forEach(keys -> brokerEnds.add(brokerEnds.getLast() + countUnits(keys)));
    int tolerance = UNIT_COUNT / sliceCount / ALIGNMENT_DIVISOR;
    List<IntervalSet> slices = new ArrayList<>();
    int start = 0;
    for (int i = 1; i <= sliceCount; i++) {
      int exactEnd = (int) ((long) UNIT_COUNT * i / sliceCount);
      int end =
          brokerEnds.stream()
              .filter(brokerEnd -> Math.abs(brokerEnd - exactEnd) <= tolerance)
              .min(Comparator.comparingInt(brokerEnd -> Math.abs(brokerEnd - exactEnd)))
              .orElse(exactEnd);
      slices.add(selectUnits(brokerKeys, start, end));
      start = end;
    }
    return slices;
  }

  /** Orders {@code slices} so that many keys keep the index that they have in {@code oldSlices}. */
  private static List<IntervalSet> matchSlices(
      List<IntervalSet> slices, List<IntervalSet> oldSlices) {
    record Overlap(int index, int oldIndex, int unitCount) {}
    IntervalMap<Integer> oldIndexes = new IntervalMap<>();
    for (int i = 0; i < oldSlices.size(); i++) {
      oldIndexes.put(oldSlices.get(i), i);
    }
    List<Overlap> overlaps = new ArrayList<>();
    TreeMap<Integer, IntervalSet> unmatched = new TreeMap<>();
    for (IntervalSet slice : slices) {
      int index = unmatched.size();
      unmatched.put(index, slice);
      groupByValue(oldIndexes, slice)
          .forEach(
              (oldIndex, keys) -> overlaps.add(new Overlap(index, oldIndex, countUnits(keys))));
    }
    overlaps.sort(Comparator.comparingInt(Overlap::unitCount).reversed());
    TreeMap<Integer, IntervalSet> matched = new TreeMap<>();
    for (Overlap overlap : overlaps) {
      if (!matched.containsKey(overlap.oldIndex()) && unmatched.remove(overlap.index()) != null) {
        matched.put(overlap.oldIndex(), slices.get(overlap.index()));
      }
    }
    for (int i = 0; i < slices.size(); i++) {
      matched.computeIfAbsent(i, _ -> unmatched.pollFirstEntry().getValue());
    }
    return List.copyOf(matched.values());
  }

  /** Returns {@code keys} per leader, set by set, first those of the sources of {@code slice}. */
  private List<IntervalSet> rankKeys(IntervalSet keys, IntervalSet slice) {
    Set<Source> connectedLeaders = groupByValue(leaders, slice).keySet();
    return rankGroups(groupByValue(sets, keys), groupByValue(sets, slice).keySet())
        .flatMap(setKeys -> rankGroups(groupByValue(leaders, setKeys), connectedLeaders))
        .toList();
  }

  private static Stream<IntervalSet> rankGroups(
      Map<Source, IntervalSet> keysBySource, Set<Source> connectedSources) {
    return keysBySource.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<Source, IntervalSet>, Boolean>comparing(
                    entry -> !connectedSources.contains(entry.getKey()))
                .thenComparingInt(entry -> -countUnits(entry.getValue())))
        .map(Map.Entry::getValue);
  }

  private static <V extends Comparable<V>> Map<V, IntervalSet> groupByValue(
      IntervalMap<V> values, IntervalSet keys) {
    Map<V, List<HashInterval>> intervalsByValue = new TreeMap<>();
    for (HashInterval interval : keys) {
      for (IntervalMap.Entry<V> entry : values.getEntries(interval)) {
        intervalsByValue
            .computeIfAbsent(entry.value(), _ -> new ArrayList<>())
            .add(entry.interval());
      }
    }
    TreeMap<V, IntervalSet> groups = new TreeMap<>();
    intervalsByValue.forEach((value, list) -> groups.put(value, IntervalSet.copyOf(list)));
    return groups;
  }

  private static IntervalSet takeUnits(List<IntervalSet> sequence, int unitCount) {
    return selectUnits(sequence, 0, unitCount);
  }

  /** Returns the units whose index in the concatenated {@code sequence} is in [start, end). */
  private static IntervalSet selectUnits(List<IntervalSet> sequence, int start, int end) {
    List<HashInterval> selected = new ArrayList<>();
    long index = 0;
    for (IntervalSet keys : sequence) {
      for (HashInterval interval : keys) {
        long from = Math.max(start - index, 0);
        long to = Math.min(end - index, countUnits(interval));
        if (from < to) {
          selected.add(
              new HashInterval(
                  interval.first() + (from << UNIT_SHIFT),
                  interval.first() + (to << UNIT_SHIFT) - 1));
        }
        index += countUnits(interval);
      }
    }
    return IntervalSet.copyOf(selected);
  }

  /**
   * Returns the new size of each slice. The slices that are out of bounds share their units and the
   * free ones equally, with as few of the largest or smallest others as brings them within bounds.
   */
  private static int[] computeQuotas(List<IntervalSet> slices, int totalUnitCount) {
    int[] quotas = slices.stream().mapToInt(SliceLayout::countUnits).toArray();
    double equalCount = (double) totalUnitCount / quotas.length;
    long minCount = (long) Math.floor(equalCount * (1 - MAX_IMBALANCE));
    long maxCount = (long) Math.ceil(equalCount * (1 + MAX_IMBALANCE));
    List<Integer> changedIndexes = new ArrayList<>();
    List<Integer> keptIndexes = new ArrayList<>();
    for (int i = 0; i < quotas.length; i++) {
      (quotas[i] < minCount || quotas[i] > maxCount ? changedIndexes : keptIndexes).add(i);
    }
    keptIndexes.sort(Comparator.comparingInt(index -> quotas[index]));
    int sharedCount = totalUnitCount - keptIndexes.stream().mapToInt(index -> quotas[index]).sum();
    while (sharedCount < minCount * changedIndexes.size()
        || sharedCount > maxCount * changedIndexes.size()) {
      int index =
          sharedCount < minCount * changedIndexes.size()
              ? keptIndexes.removeLast()
              : keptIndexes.removeFirst();
      sharedCount += quotas[index];
      changedIndexes.add(index);
    }
    // The larger slices get the remainder, so that a join gives no unit to an existing worker.
    changedIndexes.sort(Comparator.comparingInt(index -> -quotas[index]));
    int changedCount = changedIndexes.size();
    for (int i = 0; i < changedCount; i++) {
      quotas[changedIndexes.get(i)] =
          sharedCount / changedCount + (i < sharedCount % changedCount ? 1 : 0);
    }
    return quotas;
  }

  private static int countIntervals(List<IntervalSet> slices) {
    return slices.stream().mapToInt(slice -> slice.getIntervals().size()).sum();
  }

  private static int countUnits(IntervalSet keys) {
    return keys.getIntervals().stream().mapToInt(SliceLayout::countUnits).sum();
  }

  private static int countUnits(HashInterval interval) {
    return (int) ((interval.last() - interval.first()) >>> UNIT_SHIFT) + 1;
  }
}
