package io.rangelog.archive;

import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import java.util.Arrays;

/** Encoded records with their key hashes and positions. The records' bytes are not copied. */
final class Rows {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final long[] hashes;
  private final long[] positions;
  private final byte[][] arrays;
  private final int[] offsets;
  private final int[] lengths;
  private int rowCount;

  @SuppressWarnings("unused") // Keeps the compiler from removing the reads.
  private int prefetchSum;

  Rows(int capacity) {
    hashes = new long[capacity];
    positions = new long[capacity];
    arrays = new byte[capacity][];
    offsets = new int[capacity];
    lengths = new int[capacity];
  }

  void addRow(long hash, long position, byte[] array, int offset, int length) {
    hashes[rowCount] = hash;
    positions[rowCount] = position;
    arrays[rowCount] = array;
    offsets[rowCount] = offset;
    lengths[rowCount++] = length;
  }

  long getHash(int row) {
    return hashes[row];
  }

  long getPosition(int row) {
    return positions[row];
  }

  void readRecord(int row, RecordView record) {
    record.read(new WireReader(arrays[row], offsets[row], lengths[row]));
  }

  void addToBlock(int row, BlockBuilder builder) {
    builder.addRecord(hashes[row], arrays[row], offsets[row], lengths[row]);
  }

  /**
   * Loads the records of some rows into the processor's cache. These reads overlap their cache
   * misses, which copying one record after another does not.
   */
  void prefetchRecords(int[] rows, int firstIndex, int count) {
    int sum = 0;
    for (int index = firstIndex; index < Math.min(rows.length, firstIndex + count); index++) {
      int row = rows[index];
      byte[] array = arrays[row];
      int first = offsets[row];
      int last = first + lengths[row] - 1;
      sum +=
          (int) (hashes[row] + positions[row])
              + array[first]
              + array[Math.min(last, first + 64)]
              + array[Math.min(last, first + 128)]
              + array[Math.min(last, first + 192)]
              + array[last];
    }
    prefetchSum += sum;
  }

  /** Returns the row indexes in hash order. Rows with one hash keep their order. */
  int[] sortByHash() {
    return sortIndexes(hashes);
  }

  int[] sortByPosition() {
    return sortIndexes(positions);
  }

  /** A stable radix sort by unsigned value. The JDK sorts indexes only as boxed objects. */
  private int[] sortIndexes(long[] keys) {
    int[] order = new int[rowCount];
    int[] nextOrder = new int[rowCount];
    long varyingBits = 0;
    for (int row = 0; row < rowCount; row++) {
      order[row] = row;
      varyingBits |= keys[row] ^ keys[0];
    }
    int[] starts = new int[DIGIT_MASK + 2];
    for (int shift = 0; shift < Long.SIZE && varyingBits >>> shift != 0; shift += DIGIT_BITS) {
      Arrays.fill(starts, 0);
      for (int row = 0; row < rowCount; row++) {
        starts[((int) (keys[row] >>> shift) & DIGIT_MASK) + 1]++;
      }
      for (int digit = 0; digit <= DIGIT_MASK; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (int row : order) {
        nextOrder[starts[(int) (keys[row] >>> shift) & DIGIT_MASK]++] = row;
      }
      int[] previousOrder = order;
      order = nextOrder;
      nextOrder = previousOrder;
    }
    return order;
  }
}
