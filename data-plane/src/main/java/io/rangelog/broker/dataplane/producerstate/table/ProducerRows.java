package io.rangelog.broker.dataplane.producerstate.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of fixed-size rows by producer ID, at 96 bytes per row. Rows are elements of a few
 * large arrays, so a lookup misses the CPU cache only for its bucket and its row. The table grows
 * and shrinks by linear hashing, one bucket per row, so no operation rehashes it.
 *
 * <p>Rows are numbered from 1 without gaps. A removal moves the last row into the gap, so a row's
 * number never rises, and a scan in descending order misses no row.
 */
final class ProducerRows {
  /** Row 0 holds no producer. It ends hash chains. */
  static final int NO_ROW = 0;

  /** The first eight columns are those that each block changes or reads. */
  enum LongColumn {
    ID_HIGH,
    ID_LOW,
    FIRST_SEQUENCE,
    LAST_SEQUENCE,
    /** A {@link SequenceBitmap}. It overflows exactly if the row has sparse sequences. */
    LATER_SEQUENCES,
    /** An automatic producer's highest send time, or a named one's two watermark times. */
    TIMES,
    VERSION,
    LAST_ACTIVE_NANOS,
    OLDER_WATERMARK,
    NEWER_WATERMARK
  }

  private enum LinkColumn {
    /** The first row of the bucket with this row's index. It is unrelated to the row's producer. */
    BUCKET_HEAD,
    NEXT_IN_BUCKET
  }

  private static final int CHUNK_SHIFT = 10;
  private static final int CHUNK_ROW_COUNT = 1 << CHUNK_SHIFT;
  private static final int CHUNK_MASK = CHUNK_ROW_COUNT - 1;
  private static final int LONG_COLUMN_COUNT = LongColumn.values().length;
  private static final int LINK_COLUMN_COUNT = LinkColumn.values().length;
  private static final SparseSequences[] NO_SPARSE_SEQUENCES = {};

  private final Hasher64 hasher;

  // Each has one element per chunk. Only a table's sole chunk is smaller than CHUNK_ROW_COUNT.
  private long[][] longs = {{}};
  private int[][] links = {{}};
  private @Nullable SparseSequences[][] sparseSequences = {NO_SPARSE_SEQUENCES};
  // Not a column, because a scan that a seal waits for reads this value of every row.
  private long[][] blockVersions = {{}};
  private int capacity;

  // Also the last row, and the index of the last bucket.
  private int producerCount;

  // Consecutive lookups are mostly for the records of one request section.
  private int lastFoundRow;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the prefetching loads.
  private long prefetchChecksum;

  /** Clients choose their IDs, so {@code hashSeed} must be unknown to them. */
  ProducerRows(long hashSeed) {
    hasher = Hashing.komihash5_0(hashSeed);
    setCapacity(2);
  }

  int getProducerCount() {
    return producerCount;
  }

  /** Returns the producer's row, or {@link #NO_ROW}. */
  int findRow(ProducerId id) {
    if (lastFoundRow != NO_ROW && lastFoundRow <= producerCount && hasId(lastFoundRow, id)) {
      return lastFoundRow;
    }
    int row = getLink(computeBucket(id.high(), id.low()), LinkColumn.BUCKET_HEAD);
    while (row != NO_ROW && !hasId(row, id)) {
      row = getLink(row, LinkColumn.NEXT_IN_BUCKET);
    }
    lastFoundRow = row;
    return row;
  }

  /**
   * Returns the row of each summary's producer, or {@link #NO_ROW}. One lookup is a chain of
   * dependent cache misses, whereas the loads of each loop here are independent and overlap.
   */
  int[] findRows(List<ProducerSummary> summaries) {
    int[] foundRows = new int[summaries.size()];
    // The unfinished lookups: the index of each one's summary, and its bucket or last row.
    int[] indexes = new int[foundRows.length];
    int[] rows = new int[foundRows.length];
    for (int i = 0; i < rows.length; i++) {
      ProducerId id = summaries.get(i).producerId();
      indexes[i] = i;
      rows[i] = computeBucket(id.high(), id.low());
    }
    LinkColumn column = LinkColumn.BUCKET_HEAD;
    for (int lookupCount = rows.length; lookupCount > 0; column = LinkColumn.NEXT_IN_BUCKET) {
      for (int i = 0; i < lookupCount; i++) {
        rows[i] = getLink(rows[i], column);
      }
      prefetchRows(rows, lookupCount);
      int unfinishedCount = 0;
      for (int i = 0; i < lookupCount; i++) {
        if (rows[i] == NO_ROW || hasId(rows[i], summaries.get(indexes[i]).producerId())) {
          foundRows[indexes[i]] = rows[i];
        } else {
          indexes[unfinishedCount] = indexes[i];
          rows[unfinishedCount++] = rows[i];
        }
      }
      lookupCount = unfinishedCount;
    }
    return foundRows;
  }

  /** Loads the first {@code rowCount} of {@code rows} into the CPU cache. */
  void prefetchRows(int[] rows, int rowCount) {
    long checksum = 0;
    for (int i = 0; i < rowCount; i++) {
      checksum +=
          getLong(rows[i], LongColumn.ID_HIGH) + getLong(rows[i], LongColumn.LAST_ACTIVE_NANOS);
    }
    prefetchChecksum = checksum;
  }

  /** Adds a row whose other columns are 0. */
  int addRow(ProducerId id) {
    int row = ++producerCount;
    if (row == capacity) {
      setCapacity(capacity + Math.min(capacity, CHUNK_ROW_COUNT));
    }
    rehashBucket(row - Integer.highestOneBit(row));
    setLong(row, LongColumn.ID_HIGH, id.high());
    setLong(row, LongColumn.ID_LOW, id.low());
    insertIntoBucket(row);
    return row;
  }

  /** Removes a row without sparse sequences, and gives its number to the last row. */
  void removeRow(int row) {
    int lastRow = producerCount;
    removeFromBucket(row);
    if (row != lastRow) {
      moveRow(lastRow, row);
    }
    for (LongColumn column : LongColumn.values()) {
      setLong(lastRow, column, 0);
    }
    setBlockVersion(lastRow, 0);
    producerCount--;
    rehashBucket(lastRow);
    int spareCount = Math.min(capacity / 2, CHUNK_ROW_COUNT);
    if (producerCount < capacity - spareCount - spareCount / 2) {
      setCapacity(capacity - spareCount);
    }
  }

  long getLong(int row, LongColumn column) {
    return longs[row >> CHUNK_SHIFT][computeIndex(row, LONG_COLUMN_COUNT, column)];
  }

  void setLong(int row, LongColumn column, long value) {
    longs[row >> CHUNK_SHIFT][computeIndex(row, LONG_COLUMN_COUNT, column)] = value;
  }

  void setBlockVersion(int row, long version) {
    blockVersions[row >> CHUNK_SHIFT][row & CHUNK_MASK] = version;
  }

  /**
   * Returns the highest row up to {@code maxRow} whose version, or with {@code blocksOnly} whose
   * block version, exceeds {@code afterVersion}; or {@link #NO_ROW}.
   */
  int findChangedRow(int maxRow, long afterVersion, boolean blocksOnly) {
    int row = Math.min(maxRow, producerCount);
    while (row > NO_ROW
        && (blocksOnly ? getBlockVersion(row) : getLong(row, LongColumn.VERSION)) <= afterVersion) {
      row--;
    }
    return row;
  }

  @Nullable SparseSequences getSparseSequences(int row) {
    @Nullable SparseSequences[] chunk = sparseSequences[row >> CHUNK_SHIFT];
    return chunk.length == 0 ? null : chunk[row & CHUNK_MASK];
  }

  void setSparseSequences(int row, @Nullable SparseSequences sequences) {
    int chunkIndex = row >> CHUNK_SHIFT;
    if (sparseSequences[chunkIndex].length == 0) {
      sparseSequences[chunkIndex] = new SparseSequences[blockVersions[chunkIndex].length];
    }
    sparseSequences[chunkIndex][row & CHUNK_MASK] = sequences;
  }

  private boolean hasId(int row, ProducerId id) {
    return getLong(row, LongColumn.ID_LOW) == id.low()
        && getLong(row, LongColumn.ID_HIGH) == id.high();
  }

  private long getBlockVersion(int row) {
    return blockVersions[row >> CHUNK_SHIFT][row & CHUNK_MASK];
  }

  private int getLink(int row, LinkColumn column) {
    return links[row >> CHUNK_SHIFT][computeIndex(row, LINK_COLUMN_COUNT, column)];
  }

  private void setLink(int row, LinkColumn column, int linkedRow) {
    links[row >> CHUNK_SHIFT][computeIndex(row, LINK_COLUMN_COUNT, column)] = linkedRow;
  }

  private void moveRow(int sourceRow, int targetRow) {
    removeFromBucket(sourceRow);
    for (LongColumn column : LongColumn.values()) {
      setLong(targetRow, column, getLong(sourceRow, column));
    }
    setBlockVersion(targetRow, getBlockVersion(sourceRow));
    SparseSequences sequences = getSparseSequences(sourceRow);
    if (sequences != null) {
      setSparseSequences(targetRow, sequences);
      setSparseSequences(sourceRow, null);
    }
    insertIntoBucket(targetRow);
  }

  /** Resizes the sole chunk, or adds or drops one whole chunk. */
  private void setCapacity(int rowCount) {
    capacity = rowCount;
    if (rowCount <= CHUNK_ROW_COUNT && longs.length == 1) {
      longs[0] = Arrays.copyOf(longs[0], rowCount * LONG_COLUMN_COUNT);
      links[0] = Arrays.copyOf(links[0], rowCount * LINK_COLUMN_COUNT);
      blockVersions[0] = Arrays.copyOf(blockVersions[0], rowCount);
      if (sparseSequences[0].length > 0) {
        sparseSequences[0] = Arrays.copyOf(sparseSequences[0], rowCount);
      }
      return;
    }
    int addedIndex = longs.length;
    int chunkCount = rowCount >> CHUNK_SHIFT;
    longs = Arrays.copyOf(longs, chunkCount);
    links = Arrays.copyOf(links, chunkCount);
    blockVersions = Arrays.copyOf(blockVersions, chunkCount);
    sparseSequences = Arrays.copyOf(sparseSequences, chunkCount);
    if (addedIndex < chunkCount) {
      longs[addedIndex] = new long[CHUNK_ROW_COUNT * LONG_COLUMN_COUNT];
      links[addedIndex] = new int[CHUNK_ROW_COUNT * LINK_COLUMN_COUNT];
      blockVersions[addedIndex] = new long[CHUNK_ROW_COUNT];
      sparseSequences[addedIndex] = NO_SPARSE_SEQUENCES;
    }
  }

  /** Distributes a bucket's rows after the bucket count has changed. */
  private void rehashBucket(int bucket) {
    int row = getLink(bucket, LinkColumn.BUCKET_HEAD);
    setLink(bucket, LinkColumn.BUCKET_HEAD, NO_ROW);
    while (row != NO_ROW) {
      int nextRow = getLink(row, LinkColumn.NEXT_IN_BUCKET);
      insertIntoBucket(row);
      row = nextRow;
    }
  }

  private void insertIntoBucket(int row) {
    int bucket = computeBucket(row);
    setLink(row, LinkColumn.NEXT_IN_BUCKET, getLink(bucket, LinkColumn.BUCKET_HEAD));
    setLink(bucket, LinkColumn.BUCKET_HEAD, row);
  }

  private void removeFromBucket(int row) {
    int previousRow = computeBucket(row);
    LinkColumn column = LinkColumn.BUCKET_HEAD;
    while (getLink(previousRow, column) != row) {
      previousRow = getLink(previousRow, column);
      column = LinkColumn.NEXT_IN_BUCKET;
    }
    setLink(previousRow, column, getLink(row, LinkColumn.NEXT_IN_BUCKET));
  }

  private int computeBucket(int row) {
    return computeBucket(getLong(row, LongColumn.ID_HIGH), getLong(row, LongColumn.ID_LOW));
  }

  private int computeBucket(long idHigh, long idLow) {
    int highestBit = Integer.highestOneBit(producerCount + 1);
    int bucket = (int) hasher.hashLongLongToLong(idHigh, idLow) & (2 * highestBit - 1);
    return bucket <= producerCount ? bucket : bucket - highestBit;
  }

  @SuppressWarnings("EnumOrdinal") // The column order exists only in memory.
  private static int computeIndex(int row, int columnCount, Enum<?> column) {
    return (row & CHUNK_MASK) * columnCount + column.ordinal();
  }
}
