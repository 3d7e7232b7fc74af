package io.rangelog.bench.check;

import io.rangelog.bench.scenario.KeyHeader;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;

/** The producer side's record of one topic: its lanes. Thread-safe. */
public final class TopicLedger {
  private final int firstLaneId;
  private final int generatorCount;
  private final KeyHeader header;
  private final IntervalMap<Integer> firstLaneIndexes = new IntervalMap<>();
  private final List<Lane> lanes = new ArrayList<>();

  /**
   * Cuts the hash space into cells at every boundary of {@code slices}.
   *
   * @param firstLaneId the first of consecutive lane IDs that no other topic uses
   */
  public TopicLedger(
      int firstLaneId, int generatorCount, KeyHeader header, Collection<IntervalSet> slices) {
    this.firstLaneId = firstLaneId;
    this.generatorCount = generatorCount;
    this.header = header;
    TreeSet<Long> firstHashes = new TreeSet<>(Long::compareUnsigned);
    firstHashes.add(0L);
    for (IntervalSet slice : slices) {
      for (HashInterval interval : slice) {
        firstHashes.add(interval.first());
        firstHashes.add(interval.last() + 1);
      }
    }
    for (long first : firstHashes) {
      Long next = firstHashes.higher(first);
      HashInterval cell = new HashInterval(first, next == null ? -1 : next - 1);
      firstLaneIndexes.put(cell, lanes.size());
      for (int i = 0; i < generatorCount * Math.max(1, header.getValueCount()); i++) {
        lanes.add(new Lane(firstLaneId + lanes.size(), cell, i / generatorCount));
      }
    }
  }

  public Lane findLane(int generatorIndex, long keyHash) {
    int firstIndex = Objects.requireNonNull(firstLaneIndexes.get(keyHash));
    return lanes.get(firstIndex + header.findValueIndex(keyHash) * generatorCount + generatorIndex);
  }

  /** Returns the index of the generator thread, among all processes, that writes a lane. */
  public int findGeneratorIndex(int laneId) {
    return (laneId - firstLaneId) % generatorCount;
  }

  public int getLaneCount() {
    return lanes.size();
  }

  /** Returns, per lane, the sequence from which every record is sent after this call. */
  public long[] copySentCounts() {
    return lanes.stream().mapToLong(Lane::getSentCount).toArray();
  }

  /** Returns, per lane, the sequence below which every send completed before this call. */
  public long[] copyResolvedPrefixLengths() {
    return lanes.stream().mapToLong(Lane::getResolvedPrefixLength).toArray();
  }

  int getFirstLaneId() {
    return firstLaneId;
  }

  List<Lane> getLanes() {
    return lanes;
  }
}
