package io.rangelog.broker.producerstate;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of fixed-size rows by producer ID, at 96 bytes per row. Rows are array elements, so
 * the garbage collector has no object per producer to trace. The table grows by linear hashing:
 * each new row adds one bucket and splits one, so no insertion rehashes the table.
 */
final class ProducerRows {
  /** Row 0 holds no producer. It ends hash chains. */
  static final int NO_ROW = 0;

  enum LongColumn {
    ID_HIGH,
    ID_LOW,
    FIRST_SEQUENCE,
    LAST_SEQUENCE,
    /** A {@link SequenceBitmap}. It overflows exactly if the row has sparse sequences. */
    LATER_SEQUENCES,

    VERSION,
    /** An automatic producer's highest send time, or a named one's two watermark times. */
    TIMES,
    OLDER_WATERMARK,
    NEWER_WATERMARK,
    LAST_ACTIVE_NANOS
  }

  private enum LinkColumn {
    /** The first row of the bucket with this row's index. It is unrelated to the row's producer. */
    BUCKET_HEAD,
    NEXT_IN_BUCKET
  }

  private static final int PREFETCHED_CHAIN_LENGTH = 3;
  private static final int CHUNK_ROW_COUNT = 32;
  private static final int LONG_COLUMN_COUNT = LongColumn.values().length;
  private static final int LINK_COLUMN_COUNT = LinkColumn.values().length;

  /** A chunk without producers frees its large arrays, so that other topics can use the memory. */
  private static final class Chunk {
    // Never written.
    private static final long[] ZEROS = new long[CHUNK_ROW_COUNT * LONG_COLUMN_COUNT];

    long[] longs = ZEROS;
    // A separate array, because a scan that a seal waits for reads this value of every row.
    long[] blockVersions = ZEROS;
    final int[] links = new int[CHUNK_ROW_COUNT * LINK_COLUMN_COUNT];
    @Nullable SparseSequences @Nullable [] sparseSequences;
    private int usedRowCount;

    void addUsedRow() {
      if (usedRowCount++ == 0) {
        longs = new long[CHUNK_ROW_COUNT * LONG_COLUMN_COUNT];
        blockVersions = new long[CHUNK_ROW_COUNT];
      }
    }

    void removeUsedRow() {
      if (--usedRowCount == 0) {
        longs = ZEROS;
        blockVersions = ZEROS;
        sparseSequences = null;
      }
    }
  }

  private final Hasher64 hasher;
  private final List<Chunk> chunks = new ArrayList<>(List.of(new Chunk()));
  // Also the number of allocated rows.
  private int bucketCount = 1;
  // Removed rows are chained through NEXT_IN_BUCKET.
  private int firstFreeRow = NO_ROW;
  private int producerCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the prefetching loads.
  private long prefetchChecksum;

  /** Clients choose their IDs, so {@code hashSeed} must be unknown to them. */
  ProducerRows(long hashSeed) {
    hasher = Hashing.komihash5_0(hashSeed);
  }

  int getProducerCount() {
    return producerCount;
  }

  /** Returns the producer's row, or {@link #NO_ROW}. */
  int findRow(ProducerId id) {
    int row = getLink(computeBucket(id.high(), id.low()), LinkColumn.BUCKET_HEAD);
    while (row != NO_ROW
        && (getLong(row, LongColumn.ID_LOW) != id.low()
            || getLong(row, LongColumn.ID_HIGH) != id.high())) {
      row = getLink(row, LinkColumn.NEXT_IN_BUCKET);
    }
    return row;
  }

  /**
   * Loads the rows of these producers into the CPU cache. A lookup is a chain of dependent cache
   * misses, whereas the loads of each loop here are independent and overlap.
   */
  void prefetchRows(List<ProducerSummary> summaries) {
    int[] rows = new int[summaries.size()];
    for (int i = 0; i < rows.length; i++) {
      ProducerId id = summaries.get(i).producerId();
      rows[i] = computeBucket(id.high(), id.low());
    }
    for (int i = 0; i < rows.length; i++) {
      rows[i] = getLink(rows[i], LinkColumn.BUCKET_HEAD);
    }
    long checksum = 0;
    for (int depth = 0; depth < PREFETCHED_CHAIN_LENGTH; depth++) {
      for (int i = 0; i < rows.length; i++) {
        checksum +=
            getLong(rows[i], LongColumn.ID_HIGH) + getLong(rows[i], LongColumn.LAST_ACTIVE_NANOS);
        rows[i] = getLink(rows[i], LinkColumn.NEXT_IN_BUCKET);
      }
    }
    prefetchChecksum = checksum;
  }

  /** Adds a row, which the producer keeps until it is removed. The caller sets all but its ID. */
  int addRow(ProducerId id) {
    int row = firstFreeRow;
    if (row == NO_ROW) {
      row = allocateRow();
    } else {
      firstFreeRow = getLink(row, LinkColumn.NEXT_IN_BUCKET);
    }
    getChunk(row).addUsedRow();
    setLong(row, LongColumn.ID_HIGH, id.high());
    setLong(row, LongColumn.ID_LOW, id.low());
    insertIntoBucket(row);
    producerCount++;
    return row;
  }

  /** Frees a row. A free row has both versions 0. */
  void removeRow(int row) {
    int previousRow = computeBucket(row);
    LinkColumn column = LinkColumn.BUCKET_HEAD;
    while (getLink(previousRow, column) != row) {
      previousRow = getLink(previousRow, column);
      column = LinkColumn.NEXT_IN_BUCKET;
    }
    setLink(previousRow, column, getLink(row, LinkColumn.NEXT_IN_BUCKET));
    setLink(row, LinkColumn.NEXT_IN_BUCKET, firstFreeRow);
    setLong(row, LongColumn.VERSION, 0);
    setBlockVersion(row, 0);
    getChunk(row).removeUsedRow();
    firstFreeRow = row;
    producerCount--;
  }

  long getLong(int row, LongColumn column) {
    return getChunk(row).longs[computeIndex(row, LONG_COLUMN_COUNT, column)];
  }

  void setLong(int row, LongColumn column, long value) {
    getChunk(row).longs[computeIndex(row, LONG_COLUMN_COUNT, column)] = value;
  }

  void setBlockVersion(int row, long version) {
    getChunk(row).blockVersions[row % CHUNK_ROW_COUNT] = version;
  }

  /**
   * Returns the first row from {@code firstRow} on whose version, or with {@code blocksOnly} whose
   * block version, exceeds {@code afterVersion}; or {@link #NO_ROW}.
   */
  int findChangedRow(int firstRow, long afterVersion, boolean blocksOnly) {
    int row = firstRow;
    while (row < bucketCount) {
      Chunk chunk = getChunk(row);
      for (int index = row % CHUNK_ROW_COUNT; index < CHUNK_ROW_COUNT; index++, row++) {
        long version =
            blocksOnly
                ? chunk.blockVersions[index]
                : chunk.longs[computeIndex(index, LONG_COLUMN_COUNT, LongColumn.VERSION)];
        if (version > afterVersion) {
          return row;
        }
      }
    }
    return NO_ROW;
  }

  private int getLink(int row, LinkColumn column) {
    return getChunk(row).links[computeIndex(row, LINK_COLUMN_COUNT, column)];
  }

  private void setLink(int row, LinkColumn column, int linkedRow) {
    getChunk(row).links[computeIndex(row, LINK_COLUMN_COUNT, column)] = linkedRow;
  }

  @Nullable SparseSequences getSparseSequences(int row) {
    Chunk chunk = getChunk(row);
    return chunk.sparseSequences == null ? null : chunk.sparseSequences[row % CHUNK_ROW_COUNT];
  }

  void setSparseSequences(int row, @Nullable SparseSequences sequences) {
    Chunk chunk = getChunk(row);
    if (chunk.sparseSequences == null) {
      chunk.sparseSequences = new SparseSequences[CHUNK_ROW_COUNT];
    }
    chunk.sparseSequences[row % CHUNK_ROW_COUNT] = sequences;
  }

  private int allocateRow() {
    int newRow = bucketCount++;
    if (newRow % CHUNK_ROW_COUNT == 0) {
      chunks.add(new Chunk());
    }
    int splitBucket = newRow - Integer.highestOneBit(newRow);
    int row = getLink(splitBucket, LinkColumn.BUCKET_HEAD);
    setLink(splitBucket, LinkColumn.BUCKET_HEAD, NO_ROW);
    while (row != NO_ROW) {
      int nextRow = getLink(row, LinkColumn.NEXT_IN_BUCKET);
      insertIntoBucket(row);
      row = nextRow;
    }
    return newRow;
  }

  private void insertIntoBucket(int row) {
    int bucket = computeBucket(row);
    setLink(row, LinkColumn.NEXT_IN_BUCKET, getLink(bucket, LinkColumn.BUCKET_HEAD));
    setLink(bucket, LinkColumn.BUCKET_HEAD, row);
  }

  private int computeBucket(int row) {
    return computeBucket(getLong(row, LongColumn.ID_HIGH), getLong(row, LongColumn.ID_LOW));
  }

  private int computeBucket(long idHigh, long idLow) {
    int highestBit = Integer.highestOneBit(bucketCount);
    int bucket = (int) hasher.hashLongLongToLong(idHigh, idLow) & (2 * highestBit - 1);
    return bucket < bucketCount ? bucket : bucket - highestBit;
  }

  private Chunk getChunk(int row) {
    return chunks.get(row / CHUNK_ROW_COUNT);
  }

  @SuppressWarnings("EnumOrdinal") // The column order exists only in memory.
  private static int computeIndex(int row, int columnCount, Enum<?> column) {
    return (row % CHUNK_ROW_COUNT) * columnCount + column.ordinal();
  }
}
