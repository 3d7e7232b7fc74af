package io.rangelog.broker.dataplane.producerstate.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.protocol.ProducerId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-size rows by producer ID, at about 96 bytes per row. Rows are elements of a few large
 * arrays, so a lookup misses the CPU cache only for its slot in a {@link RowIndex} and for its row.
 * An index of another size is built a few rows at a time, so no operation rehashes the table.
 *
 * <p>Rows are numbered from 1 without gaps. A removal moves the last row into the gap, so a row's
 * number never rises, and a scan in descending order misses no row.
 */
final class ProducerRows {
  /** Row 0 holds no producer, and all its columns are 0. */
  static final int NO_ROW = RowIndex.NO_ROW;

  // The columns are not an enum, because the JIT compiler does not fold an ordinal into an address.
  // The first eight are those that each block changes or reads.
  static final int ID_HIGH = 0;
  static final int ID_LOW = 1;

  // These three are a SequenceBitmap. See RowSequences.
  static final int FIRST_SEQUENCE = 2;
  static final int LAST_SEQUENCE = 3;
  static final int LATER_SEQUENCES = 4;

  /** An automatic producer's highest send time, or a named one's two watermark times. */
  static final int TIMES = 5;

  static final int VERSION = 6;
  static final int LAST_ACTIVE_NANOS = 7;
  static final int OLDER_WATERMARK = 8;
  static final int NEWER_WATERMARK = 9;
  private static final int COLUMN_COUNT = 10;

  private static final int CHUNK_SHIFT = 10;
  private static final int CHUNK_ROW_COUNT = 1 << CHUNK_SHIFT;
  private static final int CHUNK_MASK = CHUNK_ROW_COUNT - 1;
  private static final SparseSequences[] NO_SPARSE_SEQUENCES = {};

  private static final int MIN_SLOT_COUNT = 4;
  private static final double MIN_LOAD_FACTOR = 0.2;
  private static final double MAX_LOAD_FACTOR = 0.625;

  /** Each insertion or removal adds this many rows to the next index. */
  private static final int REINDEXED_ROW_COUNT = 16;

  private final Hasher64 hasher;
  private RowIndex index = new RowIndex(MIN_SLOT_COUNT);

  // Has the rows through reindexedRow, and replaces the index once that is the last row.
  private @Nullable RowIndex nextIndex;
  private int reindexedRow;

  // Each has one element per chunk. Only a table's sole chunk is smaller than CHUNK_ROW_COUNT.
  private long[][] longs = {{}};
  private @Nullable SparseSequences[][] sparseSequences = {NO_SPARSE_SEQUENCES};
  // Not a column, because a scan that a seal waits for reads this value of every row.
  private long[][] blockVersions = {{}};
  private int capacity;

  // Also the last row.
  private int producerCount;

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
    return findRow(id.high(), id.low());
  }

  int findRow(long idHigh, long idLow) {
    int hash = computeHash(idHigh, idLow);
    int slot = index.findSlot(hash);
    int row;
    while ((row = index.getRow(slot)) != NO_ROW && !hasId(row, idHigh, idLow)) {
      slot = index.findNextSlot(hash, slot);
    }
    return row;
  }

  /**
   * Sets the rows of {@code batch}, and loads them into the CPU cache. One lookup is a chain of
   * dependent cache misses, whereas the loads of each loop here are independent and overlap.
   */
  void findRows(RowBatch batch) {
    int[] rows = batch.rows;
    int count = batch.count;
    for (int i = 0; i < count; i++) {
      rows[i] = computeHash(batch.idHighs[i], batch.idLows[i]);
    }
    long checksum = 0;
    for (int i = 0; i < count; i++) {
      checksum += index.loadHomeSlot(rows[i]);
    }
    for (int i = 0; i < count; i++) {
      rows[i] = index.getRow(index.findSlot(rows[i]));
    }
    prefetchRows(rows, count);
    prefetchChecksum += checksum;
    for (int i = 0; i < count; i++) {
      if (rows[i] != NO_ROW && !hasId(rows[i], batch.idHighs[i], batch.idLows[i])) {
        rows[i] = findRow(batch.idHighs[i], batch.idLows[i]);
      }
    }
  }

  /** Loads the first {@code rowCount} of {@code rows} into the CPU cache. */
  void prefetchRows(int[] rows, int rowCount) {
    long checksum = 0;
    for (int i = 0; i < rowCount; i++) {
      checksum += getLong(rows[i], ID_HIGH) + getLong(rows[i], LAST_ACTIVE_NANOS);
    }
    prefetchChecksum = checksum;
  }

  /** Loads what a block changes outside the rows of {@code batch} into the CPU cache. */
  void prefetchForBlock(RowBatch batch) {
    long checksum = 0;
    for (int i = 0; i < batch.count; i++) {
      checksum += getBlockVersion(batch.rows[i]);
    }
    for (int i = 0; i < batch.count; i++) {
      // Only a row that holds the tail of a sparse set has a negative value there.
      if (getLong(batch.rows[i], FIRST_SEQUENCE) < 0) {
        SparseSequences sequences = getSparseSequences(batch.rows[i]);
        checksum += sequences == null ? 0 : sequences.lowestUnresolvedSequence;
      }
    }
    prefetchChecksum = checksum;
  }

  /** Adds a row whose other columns are 0. */
  int addRow(ProducerId id) {
    int row = ++producerCount;
    if (row == capacity) {
      setCapacity(capacity + Math.min(capacity, CHUNK_ROW_COUNT));
    }
    setLong(row, ID_HIGH, id.high());
    setLong(row, ID_LOW, id.low());
    index.addRow(computeRowHash(row), row);
    resizeIndex();
    return row;
  }

  /** Removes a row without sparse sequences, and gives its number to the last row. */
  void removeRow(int row) {
    int lastRow = producerCount;
    index.removeRow(row, this::computeRowHash);
    if (nextIndex != null && row <= reindexedRow) {
      nextIndex.removeRow(row, this::computeRowHash);
      nextIndex.addRow(computeRowHash(lastRow), row);
    }
    if (row != lastRow) {
      index.renumberRow(computeRowHash(lastRow), lastRow, row);
      moveRow(lastRow, row);
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      setLong(lastRow, column, 0);
    }
    setBlockVersion(lastRow, 0);
    producerCount--;
    resizeIndex();
    int spareCount = Math.min(capacity / 2, CHUNK_ROW_COUNT);
    if (producerCount < capacity - spareCount - spareCount / 2) {
      setCapacity(capacity - spareCount);
    }
  }

  long getLong(int row, int column) {
    return longs[row >> CHUNK_SHIFT][(row & CHUNK_MASK) * COLUMN_COUNT + column];
  }

  void setLong(int row, int column, long value) {
    longs[row >> CHUNK_SHIFT][(row & CHUNK_MASK) * COLUMN_COUNT + column] = value;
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
        && (blocksOnly ? getBlockVersion(row) : getLong(row, VERSION)) <= afterVersion) {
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

  private boolean hasId(int row, long idHigh, long idLow) {
    return getLong(row, ID_LOW) == idLow && getLong(row, ID_HIGH) == idHigh;
  }

  private long getBlockVersion(int row) {
    return blockVersions[row >> CHUNK_SHIFT][row & CHUNK_MASK];
  }

  private void moveRow(int sourceRow, int targetRow) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      setLong(targetRow, column, getLong(sourceRow, column));
    }
    setBlockVersion(targetRow, getBlockVersion(sourceRow));
    SparseSequences sequences = getSparseSequences(sourceRow);
    if (sequences != null) {
      setSparseSequences(targetRow, sequences);
      setSparseSequences(sourceRow, null);
    }
  }

  /** Resizes the sole chunk, or adds or drops one whole chunk. */
  private void setCapacity(int rowCount) {
    capacity = rowCount;
    if (rowCount <= CHUNK_ROW_COUNT && longs.length == 1) {
      longs[0] = Arrays.copyOf(longs[0], rowCount * COLUMN_COUNT);
      blockVersions[0] = Arrays.copyOf(blockVersions[0], rowCount);
      if (sparseSequences[0].length > 0) {
        sparseSequences[0] = Arrays.copyOf(sparseSequences[0], rowCount);
      }
      return;
    }
    int addedIndex = longs.length;
    int chunkCount = rowCount >> CHUNK_SHIFT;
    longs = Arrays.copyOf(longs, chunkCount);
    blockVersions = Arrays.copyOf(blockVersions, chunkCount);
    sparseSequences = Arrays.copyOf(sparseSequences, chunkCount);
    if (addedIndex < chunkCount) {
      longs[addedIndex] = new long[CHUNK_ROW_COUNT * COLUMN_COUNT];
      blockVersions[addedIndex] = new long[CHUNK_ROW_COUNT];
      sparseSequences[addedIndex] = NO_SPARSE_SEQUENCES;
    }
  }

  /** Starts or continues building the next index, if the load factor is out of its bounds. */
  private void resizeIndex() {
    if (nextIndex == null) {
      int slotCount = index.getSlotCount();
      if (producerCount > slotCount * MAX_LOAD_FACTOR) {
        nextIndex = new RowIndex(2 * slotCount);
      } else if (producerCount < slotCount * MIN_LOAD_FACTOR && slotCount > MIN_SLOT_COUNT) {
        nextIndex = new RowIndex(slotCount / 2);
      } else {
        return;
      }
      reindexedRow = NO_ROW;
    }
    int endRow = Math.min(producerCount, reindexedRow + REINDEXED_ROW_COUNT);
    while (reindexedRow < endRow) {
      reindexedRow++;
      nextIndex.addRow(computeRowHash(reindexedRow), reindexedRow);
    }
    if (reindexedRow == producerCount) {
      index = nextIndex;
      nextIndex = null;
    }
  }

  private int computeRowHash(int row) {
    return computeHash(getLong(row, ID_HIGH), getLong(row, ID_LOW));
  }

  private int computeHash(long idHigh, long idLow) {
    return (int) hasher.hashLongLongToLong(idHigh, idLow);
  }
}
