package io.rangelog.protocol;

import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.Markers;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Encodes the consecutive blocks of one stream, and assigns their positions. */
public final class BlockBuilder {
  private static final int INDEX_BITS = 16;

  /** A block takes at most this many records. */
  public static final int MAX_RECORD_COUNT = 1 << INDEX_BITS;

  private static final long INDEX_MASK = MAX_RECORD_COUNT - 1;

  private static final int MAX_INSERTION_SORT_COUNT = 16;

  private final long streamId;
  private long lastPosition;
  private long lastRecordPosition;

  // The added records, which are not copied until the block is built.
  private long[] hashes = new long[16];
  private long[] sortKeys = new long[16];
  private byte[][] arrays = new byte[16][];
  private int[] offsets = new int[16];
  private int[] lengths = new int[16];
  private int recordCount;
  private int recordBytes;

  public BlockBuilder(long streamId) {
    this.streamId = streamId;
  }

  /** Adds an encoded record. Its bytes must not change until the block is built. */
  public void addRecord(long keyHash, byte[] array, int offset, int length) {
    if (recordCount == hashes.length) {
      if (recordCount == MAX_RECORD_COUNT) {
        throw new IllegalStateException("a block holds at most " + MAX_RECORD_COUNT + " records");
      }
      hashes = Arrays.copyOf(hashes, recordCount * 2);
      sortKeys = new long[recordCount * 2];
      arrays = Arrays.copyOf(arrays, recordCount * 2);
      offsets = Arrays.copyOf(offsets, recordCount * 2);
      lengths = Arrays.copyOf(lengths, recordCount * 2);
    }
    hashes[recordCount] = keyHash;
    arrays[recordCount] = array;
    offsets[recordCount] = offset;
    lengths[recordCount] = length;
    recordCount++;
    recordBytes += length;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getRecordBytes() {
    return recordBytes;
  }

  public long getLastPosition() {
    return lastPosition;
  }

  /**
   * Encodes the added records, of which there must be at least one. Positions are assigned after
   * the sort, so the position of any record is a valid cursor into the block.
   */
  public Block buildRecordBlock(long minFirstPosition, Collection<ProducerSummary> summaries) {
    WireWriter summaryWriter = new WireWriter();
    summaries.forEach(summary -> summary.write(summaryWriter));
    return buildRecordBlock(minFirstPosition, summaryWriter);
  }

  /** Like the other overload, with the encoded summaries in {@code summaryWriter}. */
  public Block buildRecordBlock(long minFirstPosition, WireWriter summaryWriter) {
    lastRecordPosition = Math.max(minFirstPosition, lastPosition + 1) + recordCount - 1;
    return encodeBlock(
        Block.VERSION, lastRecordPosition, summaryWriter.getArray(), summaryWriter.getSize());
  }

  /** Sets two header fields of the block that {@link #restoreBlock} encodes next. */
  public void setPositions(long previousPosition, long newLastRecordPosition) {
    lastPosition = previousPosition;
    lastRecordPosition = newLastRecordPosition;
  }

  /**
   * Encodes the added records, if any, as a block whose positions were assigned before.
   *
   * @param trailer the encoded producer summaries or markers
   */
  public Block restoreBlock(int version, long newLastPosition, byte[] trailer) {
    return encodeBlock(version, newLastPosition, trailer, trailer.length);
  }

  private Block encodeBlock(int version, long newLastPosition, byte[] trailer, int trailerBytes) {
    sortByKeyHash();
    int endOffset = Block.HEADER_BYTES + recordCount * Block.INDEX_ENTRY_BYTES;
    WireWriter writer =
        writeHeader(version, endOffset + recordBytes + trailerBytes, newLastPosition);
    for (int i = 0; i < recordCount; i++) {
      int index = getSortedIndex(i);
      endOffset += lengths[index];
      writer.writeLong(hashes[index]).writeInt(endOffset);
    }
    for (int i = 0; i < recordCount; i++) {
      int index = getSortedIndex(i);
      writer.writeBytes(arrays[index], offsets[index], lengths[index]);
    }
    writer.writeBytes(trailer, 0, trailerBytes);
    Arrays.fill(arrays, 0, recordCount, null);
    recordCount = 0;
    recordBytes = 0;
    return finishBlock(writer);
  }

  /** Encodes {@code markers} at one position. Added records must have been built first. */
  public Block buildMarkerBlock(long minPosition, List<Marker> markers) {
    if (recordCount != 0) {
      throw new IllegalStateException(recordCount + " records would follow the markers");
    }
    byte[] body = Markers.newBuilder().addAllMarkers(markers).build().toByteArray();
    long position = Math.max(minPosition, lastPosition + 1);
    return encodeBlock(Block.VERSION, position, body, body.length);
  }

  /** Sorts stably: a sort key is the top 48 hash bits and the arrival index, in signed order. */
  private void sortByKeyHash() {
    if (recordCount > MAX_INSERTION_SORT_COUNT) {
      sortIntoBuckets();
    } else {
      for (int i = 0; i < recordCount; i++) {
        sortKeys[i] = i;
      }
    }
    // Insertion sort orders the small buckets, and distinct hashes that share their top 48 bits.
    for (int i = 1; i < recordCount; i++) {
      long key = sortKeys[i];
      long hash = hashes[getSortedIndex(i)];
      int j = i;
      for (; j > 0 && Long.compareUnsigned(hashes[getSortedIndex(j - 1)], hash) > 0; j--) {
        sortKeys[j] = sortKeys[j - 1];
      }
      sortKeys[j] = key;
    }
  }

  /** Hashes are uniform, so a counting sort by their top bits leaves few records per bucket. */
  private void sortIntoBuckets() {
    long differentBits = 1;
    for (int i = 1; i < recordCount; i++) {
      differentBits |= hashes[i] ^ hashes[0];
    }
    int prefixBits = Long.numberOfLeadingZeros(differentBits);
    int[] bucketEnds = new int[2 * Integer.highestOneBit(recordCount)];
    int shift = Long.SIZE - Integer.numberOfTrailingZeros(bucketEnds.length);
    for (int i = 0; i < recordCount; i++) {
      bucketEnds[(int) (hashes[i] << prefixBits >>> shift)]++;
    }
    for (int bucket = 0, start = 0; bucket < bucketEnds.length; bucket++) {
      int count = bucketEnds[bucket];
      bucketEnds[bucket] = start;
      start += count;
    }
    for (int i = 0; i < recordCount; i++) {
      int rank = bucketEnds[(int) (hashes[i] << prefixBits >>> shift)]++;
      sortKeys[rank] = ((hashes[i] ^ Long.MIN_VALUE) & ~INDEX_MASK) | i;
    }
    int start = 0;
    for (int end : bucketEnds) {
      if (end - start > MAX_INSERTION_SORT_COUNT) {
        Arrays.sort(sortKeys, start, end);
      }
      start = end;
    }
  }

  private int getSortedIndex(int rank) {
    return (int) (sortKeys[rank] & INDEX_MASK);
  }

  private WireWriter writeHeader(int version, int sizeBytes, long newLastPosition) {
    WireWriter writer = new WireWriter(sizeBytes);
    writer.writeInt(sizeBytes).writeInt(0).writeByte(version).writeLong(streamId);
    writer.writeLong(lastPosition).writeLong(newLastPosition).writeLong(lastRecordPosition);
    lastPosition = newLastPosition;
    return writer.writeInt(recordCount);
  }

  private static Block finishBlock(WireWriter writer) {
    writer.setInt(
        Block.CHECKSUM_OFFSET, Block.computeChecksum(writer.getArray(), 0, writer.getSize()));
    return Block.wrap(writer.getArray(), 0);
  }
}
