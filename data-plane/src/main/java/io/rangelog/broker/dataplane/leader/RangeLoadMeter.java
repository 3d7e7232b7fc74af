package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import java.util.Arrays;
import java.util.List;

/**
 * Counts a stream's records per range. Nothing else in the data plane knows of ranges. The counters
 * are arrays in hash order, so neither a report nor a split follows a pointer per range.
 */
final class RangeLoadMeter {
  private static final int MAX_SEARCH_STEP = 256;
  private static final int SEARCH_STEP_DIVISOR = 16;

  // The elements of one counter, which finds a dominant key by the Boyer-Moore majority vote.
  private static final int RECORD_COUNT = 0;
  private static final int CANDIDATE_HASH = 1;
  private static final int CANDIDATE_VOTES = 2;
  private static final int CANDIDATE_RECORD_COUNT = 3;
  private static final int COUNTER_LENGTH = 4;

  // Each range's first hash, with the sign bit flipped for signed comparisons.
  private long[] signedFirsts = {};
  private long[] counters = {};
  private int rangeCount;
  private long sizeBytes;

  /** Replaces the ranges of {@code interval} by {@code rangeFirsts}, which are in hash order. */
  void setRanges(HashInterval interval, List<Long> rangeFirsts) {
    int fromIndex = countRangesBelow(interval.first());
    int toIndex = interval.last() == -1 ? rangeCount : countRangesBelow(interval.last() + 1);
    int newToIndex = fromIndex + rangeFirsts.size();
    int laterCount = rangeCount - toIndex;
    rangeCount = newToIndex + laterCount;
    if (rangeCount > signedFirsts.length) {
      signedFirsts = Arrays.copyOf(signedFirsts, rangeCount + rangeCount / 4);
      counters = Arrays.copyOf(counters, signedFirsts.length * COUNTER_LENGTH);
    }
    System.arraycopy(signedFirsts, toIndex, signedFirsts, newToIndex, laterCount);
    System.arraycopy(
        counters,
        toIndex * COUNTER_LENGTH,
        counters,
        newToIndex * COUNTER_LENGTH,
        laterCount * COUNTER_LENGTH);
    Arrays.fill(counters, fromIndex * COUNTER_LENGTH, newToIndex * COUNTER_LENGTH, 0);
    for (int i = 0; i < rangeFirsts.size(); i++) {
      signedFirsts[fromIndex + i] = rangeFirsts.get(i) ^ Long.MIN_VALUE;
    }
  }

  void addBlock(Block block) {
    sizeBytes += block.getSizeBytes();
    int index = 0;
    for (int i = 0; i < block.getRecordCount(); i++) {
      long keyHash = block.getKeyHash(i);
      index = findRange(keyHash ^ Long.MIN_VALUE, index);
      addRecord(index * COUNTER_LENGTH, keyHash);
    }
  }

  boolean hasLoad() {
    return sizeBytes > 0;
  }

  /** Returns the counts since the previous call, and resets them. */
  LeaderStatus.Load.Builder takeLoad(long durationNanos) {
    LeaderStatus.Load.Builder load =
        LeaderStatus.Load.newBuilder().setDurationNanos(durationNanos).setSizeBytes(sizeBytes);
    for (int index = 0; index < rangeCount; index++) {
      int offset = index * COUNTER_LENGTH;
      if (counters[offset + RECORD_COUNT] > 0) {
        load.addRangeFirsts(signedFirsts[index] ^ Long.MIN_VALUE)
            .addRecordCounts(counters[offset + RECORD_COUNT])
            .addHottestKeyRecordCounts(counters[offset + CANDIDATE_RECORD_COUNT]);
      }
    }
    Arrays.fill(counters, 0, rangeCount * COUNTER_LENGTH, 0);
    sizeBytes = 0;
    return load;
  }

  private void addRecord(int offset, long keyHash) {
    counters[offset + RECORD_COUNT]++;
    if (keyHash == counters[offset + CANDIDATE_HASH]) {
      counters[offset + CANDIDATE_VOTES]++;
      counters[offset + CANDIDATE_RECORD_COUNT]++;
    } else if (counters[offset + CANDIDATE_VOTES] == 0) {
      counters[offset + CANDIDATE_HASH] = keyHash;
      counters[offset + CANDIDATE_VOTES] = 1;
      counters[offset + CANDIDATE_RECORD_COUNT] = 1;
    } else {
      counters[offset + CANDIDATE_VOTES]--;
    }
  }

  private int countRangesBelow(long hash) {
    int index = Arrays.binarySearch(signedFirsts, 0, rangeCount, hash ^ Long.MIN_VALUE);
    return index < 0 ? -index - 1 : index;
  }

  /** A block is sorted by key hash, so the search continues from the previous record's range. */
  private int findRange(long signedHash, int minIndex) {
    int index = minIndex;
    for (int step = MAX_SEARCH_STEP; step > 0; step /= SEARCH_STEP_DIVISOR) {
      while (index + step < rangeCount && signedFirsts[index + step] <= signedHash) {
        index += step;
      }
    }
    return index;
  }
}
