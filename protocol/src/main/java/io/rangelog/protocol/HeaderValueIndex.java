package io.rangelog.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of one header name in ascending order, each with the indexes of its records.
 * The order serves prefixes.
 */
final class HeaderValueIndex {
  /** The object, its arrays' headers and its entry in a map. */
  private static final int OVERHEAD_BYTES = 200;

  /** Takes the records in ascending order, and allocates only for a new value. */
  static final class Builder {
    /** The keys are comparable, so values that were chosen to collide cost only a tree search. */
    private final Map<Value, RecordList> recordsByValue = new HashMap<>();

    private final Value searchedValue = new Value();
    private int valueBytes;
    private int entryCount;

    void addValue(byte[] array, int start, int end, int recordIndex) {
      RecordList records = recordsByValue.get(searchedValue.setRange(array, start, end));
      if (records == null) {
        records = new RecordList();
        byte[] copy = Arrays.copyOfRange(array, start, end);
        recordsByValue.put(new Value().setRange(copy, 0, copy.length), records);
        valueBytes += copy.length;
      }
      entryCount += records.addIfAbsent(recordIndex) ? 1 : 0;
    }

    HeaderValueIndex build() {
      HeaderValueIndex index = new HeaderValueIndex(recordsByValue.size(), valueBytes, entryCount);
      List<Map.Entry<Value, RecordList>> entries = new ArrayList<>(recordsByValue.entrySet());
      entries.sort(Map.Entry.comparingByKey());
      int row = 0;
      for (Map.Entry<Value, RecordList> entry : entries) {
        byte[] value = entry.getKey().array;
        RecordList records = entry.getValue();
        System.arraycopy(value, 0, index.values, index.valueOffsets[row], value.length);
        System.arraycopy(
            records.indexes, 0, index.recordIndexes, index.recordOffsets[row], records.count);
        index.valueOffsets[row + 1] = index.valueOffsets[row] + value.length;
        index.recordOffsets[row + 1] = index.recordOffsets[row] + records.count;
        row++;
      }
      return index;
    }
  }

  private static final class Value implements Comparable<Value> {
    private byte[] array = {};
    private int start;
    private int end;

    Value setRange(byte[] newArray, int newStart, int newEnd) {
      array = newArray;
      start = newStart;
      end = newEnd;
      return this;
    }

    @Override
    public int compareTo(Value other) {
      return Arrays.compareUnsigned(array, start, end, other.array, other.start, other.end);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Value value
          && Arrays.equals(array, start, end, value.array, value.start, value.end);
    }

    @Override
    public int hashCode() {
      return (int) Hashes.hashKey(array, start, end - start);
    }
  }

  private static final class RecordList {
    private int[] indexes = new int[4];
    private int count;

    boolean addIfAbsent(int recordIndex) {
      if (count > 0 && indexes[count - 1] == recordIndex) {
        return false;
      }
      if (count == indexes.length) {
        indexes = Arrays.copyOf(indexes, 2 * count);
      }
      indexes[count++] = recordIndex;
      return true;
    }
  }

  private final byte[] values;
  private final int[] recordIndexes;

  // Row i is the range between the elements i and i + 1.
  private final int[] valueOffsets;
  private final int[] recordOffsets;

  private HeaderValueIndex(int rowCount, int valueBytes, int entryCount) {
    values = new byte[valueBytes];
    recordIndexes = new int[entryCount];
    valueOffsets = new int[rowCount + 1];
    recordOffsets = new int[rowCount + 1];
  }

  /** Adds the records with a value that equals {@code pattern}, or starts with it if a prefix. */
  void addMatches(byte[] pattern, boolean isPrefix, BitSet matches) {
    int rowCount = valueOffsets.length - 1;
    int low = 0;
    int high = rowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareRow(middle, pattern, isPrefix) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int row = low; row < rowCount && compareRow(row, pattern, isPrefix) == 0; row++) {
      for (int entry = recordOffsets[row]; entry < recordOffsets[row + 1]; entry++) {
        matches.set(recordIndexes[entry]);
      }
    }
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + values.length
        + Integer.BYTES * (recordIndexes.length + 2L * valueOffsets.length);
  }

  private int compareRow(int row, byte[] pattern, boolean isPrefix) {
    int start = valueOffsets[row];
    int length = valueOffsets[row + 1] - start;
    int end = start + (isPrefix ? Math.min(length, pattern.length) : length);
    return Arrays.compareUnsigned(values, start, end, pattern, 0, pattern.length);
  }
}
