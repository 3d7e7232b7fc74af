package io.rangelog.broker.leader;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts a stream's records per range. Nothing else in the data plane knows of ranges. */
final class RangeLoadMeter {
  private static final int MAX_SEARCH_STEP = 256;
  private static final int SEARCH_STEP_DIVISOR = 16;

  private final NavigableMap<Long, Counter> countersByFirst = new TreeMap<>(Long::compareUnsigned);
  private final List<Counter> activeCounters = new ArrayList<>();
  // The map's content for lookups, with the sign bit flipped for signed comparisons.
  private long[] signedFirsts = {};
  private Counter[] counters = {};
  private boolean rangesChanged;
  private long sizeBytes;

  /** Finds a dominant key by the Boyer-Moore majority vote. */
  private static final class Counter {
    final long rangeFirst;
    long recordCount;
    long candidateHash;
    long candidateVotes;
    long candidateRecordCount;
    boolean replaced;

    Counter(long rangeFirst) {
      this.rangeFirst = rangeFirst;
    }

    void addRecord(long keyHash) {
      recordCount++;
      if (keyHash == candidateHash) {
        candidateVotes++;
        candidateRecordCount++;
      } else if (candidateVotes == 0) {
        candidateHash = keyHash;
        candidateVotes = 1;
        candidateRecordCount = 1;
      } else {
        candidateVotes--;
      }
    }
  }

  /** Replaces the ranges of {@code interval}; an empty list removes them. */
  void setRanges(HashInterval interval, List<Long> rangeFirsts) {
    NavigableMap<Long, Counter> replaced =
        countersByFirst.subMap(interval.first(), true, interval.last(), true);
    replaced.values().forEach(counter -> counter.replaced = true);
    replaced.clear();
    for (long first : rangeFirsts) {
      countersByFirst.put(first, new Counter(first));
    }
    rangesChanged = true;
  }

  void addBlock(Block block) {
    if (rangesChanged) {
      rangesChanged = false;
      counters = countersByFirst.values().toArray(Counter[]::new);
      signedFirsts =
          Arrays.stream(counters).mapToLong(c -> c.rangeFirst ^ Long.MIN_VALUE).toArray();
    }
    sizeBytes += block.getSizeBytes();
    int index = 0;
    for (int i = 0; i < block.getRecordCount(); i++) {
      long keyHash = block.getKeyHash(i);
      index = findCounter(keyHash ^ Long.MIN_VALUE, index);
      Counter counter = counters[index];
      if (counter.recordCount == 0) {
        activeCounters.add(counter);
      }
      counter.addRecord(keyHash);
    }
  }

  boolean hasLoad() {
    return !activeCounters.isEmpty();
  }

  /** Returns the counts since the previous call, and resets them. */
  LeaderStatus.Load takeLoad(long durationNanos) {
    LeaderStatus.Load.Builder load =
        LeaderStatus.Load.newBuilder().setDurationNanos(durationNanos).setSizeBytes(sizeBytes);
    for (Counter counter : activeCounters) {
      if (!counter.replaced) {
        load.addRangesBuilder()
            .setRangeFirst(counter.rangeFirst)
            .setRecordCount(counter.recordCount)
            .setHottestKeyRecordCount(counter.candidateRecordCount);
      }
      counter.recordCount = 0;
      counter.candidateVotes = 0;
      counter.candidateRecordCount = 0;
    }
    activeCounters.clear();
    sizeBytes = 0;
    return load.build();
  }

  /** A block is sorted by key hash, so the search continues from the previous record's range. */
  private int findCounter(long signedHash, int minIndex) {
    int index = minIndex;
    for (int step = MAX_SEARCH_STEP; step > 0; step /= SEARCH_STEP_DIVISOR) {
      while (index + step < signedFirsts.length && signedFirsts[index + step] <= signedHash) {
        index += step;
      }
    }
    return index;
  }
}
