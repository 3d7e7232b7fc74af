package io.rangelog.protocol;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Finds the records of a fixed list that match a {@link HeaderFilter}. The first condition on a
 * header name reads each record once. Any later one takes time in proportion to its matches.
 */
public final class HeaderIndex {
  private final int recordCount;
  private final Map<String, HeaderValueIndex> indexesByName = new HashMap<>();
  private long heapBytes;

  public HeaderIndex(int recordCount) {
    this.recordCount = recordCount;
  }

  /**
   * Returns the indexes of the records that match {@code filter}.
   *
   * @param records returns the record at an index, which must stay valid until the next call
   */
  public BitSet findMatches(HeaderFilter filter, IntFunction<RecordView> records) {
    BitSet matches = null;
    for (HeaderCondition condition : filter.getConditions()) {
      BitSet conditionMatches = new BitSet(recordCount);
      condition.addMatches(getOrBuildIndex(condition, records), conditionMatches);
      if (matches != null) {
        conditionMatches.and(matches);
      }
      matches = conditionMatches;
      if (matches.isEmpty()) {
        break;
      }
    }
    if (matches == null) {
      matches = new BitSet(recordCount);
      matches.set(0, recordCount);
    }
    return matches;
  }

  /** Returns the size of the indexes that were built so far. */
  public long getHeapBytes() {
    return heapBytes;
  }

  private HeaderValueIndex getOrBuildIndex(
      HeaderCondition condition, IntFunction<RecordView> records) {
    String name = condition.toProto().getName();
    HeaderValueIndex index = indexesByName.get(name);
    if (index == null) {
      HeaderValueIndex.Builder builder = new HeaderValueIndex.Builder();
      for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
        addValues(builder, condition, records.apply(recordIndex), recordIndex);
      }
      index = builder.build();
      indexesByName.put(name, index);
      heapBytes += index.estimateHeapBytes() + 2L * name.length();
    }
    return index;
  }

  /** Covers the headers that {@link HeaderFilter#matchesHeaders} tests. */
  private static void addValues(
      HeaderValueIndex.Builder builder,
      HeaderCondition condition,
      RecordView record,
      int recordIndex) {
    byte[] array = record.getArray();
    int limit = record.getHeadersOffset() + record.getHeadersLength();
    int offset = HeaderCodec.findFirstHeader(array, record.getHeadersOffset(), limit);
    while (true) {
      int nameEnd = HeaderCodec.findFieldEnd(array, offset, limit);
      int valueEnd = nameEnd < 0 ? -1 : HeaderCodec.findFieldEnd(array, nameEnd, limit);
      if (valueEnd < 0) {
        return;
      }
      if (condition.matchesName(array, HeaderCodec.findFieldStart(array, offset), nameEnd)) {
        builder.addValue(array, HeaderCodec.findFieldStart(array, nameEnd), valueEnd, recordIndex);
      }
      offset = valueEnd;
    }
  }
}
