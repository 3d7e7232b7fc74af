package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Locates the records of a {@link Chunk}, which are numbered in position order. Finding those of a
 * key slice takes time in proportion to their count, however small the blocks are.
 */
final class ChunkIndex {
  // The columns, each with one long per record.
  private static final int POSITIONS = 0;
  private static final int BYTE_RANGES = 1;
  private static final int HASHES = 2;

  /** The upper bits of each hash followed by its record's index, in ascending order. */
  private static final int SORT_KEYS = 3;

  private static final int COLUMN_COUNT = 4;

  /** Exceeds the record count of a read of the maximum size. */
  private static final long RECORD_INDEX_MASK = (1 << 21) - 1;

  /** Bounds the heap of {@link #coveringIntervals}, which the chunk's weight omits. */
  private static final int MAX_KEPT_INTERVAL_COUNT = 256;

  /** Takes the records in position order. */
  static final class Builder {
    private final int recordCount;
    private final long[] values;
    private int recordIndex;

    Builder(int recordCount) {
      this.recordCount = recordCount;
      this.values = new long[COLUMN_COUNT * recordCount];
    }

    void addRecord(long position, long hash, int startOffset, int endOffset) {
      values[POSITIONS * recordCount + recordIndex] = position;
      values[BYTE_RANGES * recordCount + recordIndex] = (long) startOffset << 32 | endOffset;
      values[HASHES * recordCount + recordIndex] = hash;
      values[SORT_KEYS * recordCount + recordIndex] = computeMinSortKey(hash) | recordIndex;
      recordIndex++;
    }

    ChunkIndex build(EventLoop loop) {
      Arrays.sort(values, SORT_KEYS * recordCount, (SORT_KEYS + 1) * recordCount);
      ChunkIndex index =
          new ChunkIndex(loop.allocateBuffer(values.length * Long.BYTES), recordCount);
      index.values.put(0, values);
      return index;
    }
  }

  private final SharedBuffer buffer;
  private final LongBuffer values;
  private final int recordCount;

  /** Known to hold every record. Most subscribers of a stream have the same such intervals. */
  private volatile IntervalSet coveringIntervals = IntervalSet.ALL;

  private ChunkIndex(SharedBuffer buffer, int recordCount) {
    this.buffer = buffer;
    this.values = buffer.createView().order(ByteOrder.nativeOrder()).asLongBuffer();
    this.recordCount = recordCount;
  }

  SharedBuffer getBuffer() {
    return buffer;
  }

  int getRecordCount() {
    return recordCount;
  }

  long getPosition(int recordIndex) {
    return getValue(POSITIONS, recordIndex);
  }

  int getStartOffset(int recordIndex) {
    return (int) (getValue(BYTE_RANGES, recordIndex) >>> 32);
  }

  int getEndOffset(int recordIndex) {
    return (int) getValue(BYTE_RANGES, recordIndex);
  }

  int countRecordsThrough(long position) {
    return countAtMost(POSITIONS, position);
  }

  /** Returns the indexes of the records whose key hashes lie in {@code intervals}. */
  BitSet findRecords(IntervalSet intervals) {
    if (intervals.equals(coveringIntervals)) {
      BitSet records = new BitSet(recordCount);
      records.set(0, recordCount);
      return records;
    }
    if (countCandidates(intervals) <= recordCount / 2) {
      return collectRecords(intervals);
    }
    BitSet records = collectRecords(intervals.getComplement());
    if (records.isEmpty() && intervals.getIntervals().size() <= MAX_KEPT_INTERVAL_COUNT) {
      coveringIntervals = intervals;
    }
    records.flip(0, recordCount);
    return records;
  }

  /**
   * Returns the indexes of {@code matches} whose key hashes lie in {@code intervals}, in time
   * proportional to the smaller of the two sets. Intervals without records need no matches. The
   * caller must not change the result.
   */
  BitSet findRecords(IntervalSet intervals, Supplier<BitSet> matches) {
    if (intervals.equals(coveringIntervals)) {
      return matches.get();
    }
    long candidateCount = countCandidates(intervals);
    if (candidateCount == 0) {
      return new BitSet();
    }
    if (candidateCount >= recordCount) {
      BitSet records = findRecords(intervals);
      records.and(matches.get());
      return records;
    }
    BitSet records = new BitSet(recordCount);
    records.or(matches.get());
    if (candidateCount <= records.cardinality()) {
      records.and(collectRecords(intervals));
      return records;
    }
    for (int i = records.nextSetBit(0); i >= 0; i = records.nextSetBit(i + 1)) {
      if (!intervals.contains(getValue(HASHES, i))) {
        records.clear(i);
      }
    }
    return records;
  }

  /** Returns an upper bound on the count of records in {@code intervals}. */
  private long countCandidates(IntervalSet intervals) {
    long candidateCount = 0;
    for (HashInterval interval : intervals) {
      candidateCount += findEndRow(interval) - findStartRow(interval);
    }
    return candidateCount;
  }

  private BitSet collectRecords(IntervalSet intervals) {
    BitSet records = new BitSet(recordCount);
    int row = 0;
    for (HashInterval interval : intervals) {
      long firstPrefix = computeMinSortKey(interval.first());
      long lastPrefix = computeMinSortKey(interval.last());
      int endRow = findEndRow(interval);
      for (row = Math.max(row, findStartRow(interval)); row < endRow; row++) {
        long sortKey = getValue(SORT_KEYS, row);
        long prefix = sortKey & ~RECORD_INDEX_MASK;
        int recordIndex = (int) (sortKey & RECORD_INDEX_MASK);
        if ((prefix != firstPrefix && prefix != lastPrefix)
            || intervals.contains(getValue(HASHES, recordIndex))) {
          records.set(recordIndex);
        }
      }
    }
    return records;
  }

  private int findStartRow(HashInterval interval) {
    long minSortKey = computeMinSortKey(interval.first());
    return minSortKey == Long.MIN_VALUE ? 0 : countAtMost(SORT_KEYS, minSortKey - 1);
  }

  private int findEndRow(HashInterval interval) {
    return countAtMost(SORT_KEYS, computeMinSortKey(interval.last()) | RECORD_INDEX_MASK);
  }

  private int countAtMost(int column, long value) {
    // Most searches end at a bound of the chunk, and each step may miss the CPU's caches.
    if (recordCount == 0 || value < getValue(column, 0)) {
      return 0;
    }
    int high = recordCount;
    int low = getValue(column, high - 1) <= value ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getValue(column, middle) <= value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long getValue(int column, int row) {
    return values.get(column * recordCount + row);
  }

  /** Flips the sign bit, so that the signed order of sort keys is the unsigned order of hashes. */
  private static long computeMinSortKey(long hash) {
    return (hash ^ Long.MIN_VALUE) & ~RECORD_INDEX_MASK;
  }
}
