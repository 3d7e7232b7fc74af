package io.rangelog.protocol;

import com.google.protobuf.WireFormat;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.Markers;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable unit of replication: records sorted by key hash, or markers.
 *
 * <pre>
 *  0 int32 size in bytes            25 int64 last position
 *  4 int32 CRC32C of bytes 8..size  33 int64 last record position of the stream so far
 *  8 int8  format version           41 int32 record count, 0 for markers
 *  9 int64 stream ID                45 index: (int64 key hash, int32 end offset) per record
 * 17 int64 previous last position      records, then producer summaries or markers
 * </pre>
 *
 * <p>The records have consecutive positions that end at the last position. A marker block has one
 * position. The first block of a stream has previous position 0.
 *
 * <p>That is a <i>plain</i> block. A <i>compressed</i> one has the same header, key hashes and
 * summaries, and holds its records in {@link BlockPages}. Only {@link #getRecordOffset} needs a
 * plain block.
 */
public final class Block {
  public static final int HEADER_BYTES = 45;
  public static final int MAX_BYTES = 8 << 20;

  /** The padding's tag, and its length as a varint that always has five bytes. */
  private static final int PADDING_HEADER_BYTES = 6;

  public static final int MIN_FILLER_BYTES = HEADER_BYTES + PADDING_HEADER_BYTES;

  /** Version 1 differs only in that it has no automatic producer IDs with send times. */
  public static final int VERSION = 2;

  /** Written from feature version 0.5 on. It decompresses to {@link #VERSION}. */
  public static final int COMPRESSED_VERSION = 3;

  static final int CHECKSUM_OFFSET = 4;
  static final int CONTENT_OFFSET = 8;
  static final int INDEX_ENTRY_BYTES = 12;

  private final byte[] array;
  private final int offset;

  /** The plain form of a compressed block, if it was kept. */
  private volatile @Nullable Block keptPlainBlock;

  private Block(byte[] array, int offset) {
    this.array = array;
    this.offset = offset;
  }

  /** Views bytes that are known to be a valid block, without copying or checking them. */
  public static Block wrap(byte[] array, int offset) {
    return new Block(array, offset);
  }

  /** Views the next block of {@code reader} after checking its checksum and structure. */
  public static Block read(WireReader reader) {
    int offset = reader.getOffset();
    int size = reader.readInt();
    if (size < HEADER_BYTES || size > MAX_BYTES) {
      throw new MalformedDataException("invalid block size " + size);
    }
    reader.skip(size - Integer.BYTES);
    Block block = new Block(reader.getArray(), offset);
    if (block.getInt(CHECKSUM_OFFSET) != computeChecksum(block.array, offset, size)) {
      throw new MalformedDataException("block checksum mismatch at offset " + offset);
    }
    block.checkStructure();
    return block;
  }

  /**
   * Returns a marker block without markers that replaces lost blocks. It has their size and their
   * positions, so the later blocks keep their offsets and their chain.
   */
  public static Block createFiller(
      long streamId,
      long previousPosition,
      long lastPosition,
      long lastRecordPosition,
      int sizeBytes) {
    ByteBuffer block = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    block.putInt(sizeBytes).putInt(0).put((byte) VERSION).putLong(streamId);
    block.putLong(previousPosition).putLong(lastPosition).putLong(lastRecordPosition).putInt(0);
    block.put((byte) (Markers.PADDING_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED));
    int paddingBytes = sizeBytes - MIN_FILLER_BYTES;
    for (int shift = 0; shift < 28; shift += 7) {
      block.put((byte) (paddingBytes >>> shift | 0x80));
    }
    block.putInt(CHECKSUM_OFFSET, computeChecksum(block.array(), 0, sizeBytes));
    return read(new WireReader(block.array()));
  }

  static int computeChecksum(byte[] array, int offset, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset + CONTENT_OFFSET, size - CONTENT_OFFSET);
    return (int) checksum.getValue();
  }

  /** Returns the same block in an array of its own. */
  public Block createCopy() {
    return new Block(Arrays.copyOfRange(array, offset, offset + getSizeBytes()), 0);
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getSizeBytes() {
    return getInt(0);
  }

  /** Returns the size of the result of {@link #decompress}, which is at most {@link #MAX_BYTES}. */
  public int getPlainSizeBytes() {
    return getInt(isCompressed() ? BlockPages.PLAIN_SIZE_OFFSET : 0);
  }

  public boolean isCompressed() {
    return getVersion() == COMPRESSED_VERSION;
  }

  /**
   * Returns the compressed form of this plain block of records, even if that is larger.
   *
   * @param keepsPlainBlock whether the result refers to this block, which spares its decompression
   */
  public Block compress(int pageBytes, boolean keepsPlainBlock) {
    if (getVersion() != VERSION || getRecordCount() == 0) {
      throw new IllegalStateException(
          "a block of version %d with %d records cannot be compressed"
              .formatted(getVersion(), getRecordCount()));
    }
    Block compressed = new Block(BlockPages.compressBlock(this, pageBytes), 0);
    compressed.keptPlainBlock = keepsPlainBlock ? this : null;
    return compressed;
  }

  /**
   * Returns this block if it is plain, and else the exact block that was compressed. That allocates
   * {@link #getPlainSizeBytes}, which the caller must have counted toward its limit.
   *
   * @throws MalformedDataException if a page is damaged
   */
  public Block decompress() {
    Block kept = isCompressed() ? keptPlainBlock : this;
    return kept != null ? kept : new Block(BlockPages.decompressBlock(this), 0);
  }

  /** Like {@link #decompress}, and keeps the result for all threads that share this object. */
  public Block decompressOnce() {
    if (isCompressed() && keptPlainBlock == null) {
      synchronized (this) {
        keptPlainBlock = decompress();
      }
    }
    return decompress();
  }

  /**
   * Returns a reader of the encoded records in [fromIndex, toIndex), of a block of either kind. It
   * decompresses only the pages that hold them.
   *
   * @throws MalformedDataException if one of those pages is damaged
   */
  public WireReader readRecords(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, getRecordCount());
    if (fromIndex == toIndex) {
      return new WireReader(array, offset, 0);
    }
    if (isCompressed()) {
      return BlockPages.readRecords(this, fromIndex, toIndex);
    }
    int startOffset = getRecordOffset(fromIndex);
    return new WireReader(array, startOffset, getRecordOffset(toIndex) - startOffset);
  }

  public int getVersion() {
    return array[offset + CONTENT_OFFSET];
  }

  public long getStreamId() {
    return getLong(9);
  }

  public long getPreviousPosition() {
    return getLong(17);
  }

  public long getLastPosition() {
    return getLong(25);
  }

  /** Returns the position of the stream's last record up to and including this block, or 0. */
  public long getLastRecordPosition() {
    return getLong(33);
  }

  public int getRecordCount() {
    return getInt(41);
  }

  public long getRecordPosition(int recordIndex) {
    return getLastPosition() - (getRecordCount() - 1 - recordIndex);
  }

  /** Returns how many of the block's first bytes {@link #getKeyHash} needs. */
  public int getKeyHashesEndBytes() {
    return isCompressed()
        ? BlockPages.INDEX_OFFSET + getRecordCount() * Long.BYTES
        : HEADER_BYTES + getRecordCount() * INDEX_ENTRY_BYTES;
  }

  public long getKeyHash(int recordIndex) {
    return getLong(
        isCompressed()
            ? BlockPages.INDEX_OFFSET + recordIndex * Long.BYTES
            : HEADER_BYTES + recordIndex * INDEX_ENTRY_BYTES);
  }

  /**
   * Returns the array offset of a record of this plain block; for the record count, the end of the
   * last record.
   */
  public int getRecordOffset(int recordIndex) {
    if (isCompressed()) {
      throw new IllegalStateException("a compressed block has no record offsets");
    }
    return offset
        + (recordIndex == 0
            ? HEADER_BYTES + getRecordCount() * INDEX_ENTRY_BYTES
            : getInt(HEADER_BYTES + recordIndex * INDEX_ENTRY_BYTES - Integer.BYTES));
  }

  /** Returns the count of records whose key hash is below {@code hash}. */
  public int countRecordsBelow(long hash) {
    int low = 0;
    int high = getRecordCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(getKeyHash(middle), hash) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the count of records at or below {@code position}. */
  public int countRecordsThrough(long position) {
    long countAbove = Math.max(0, getLastPosition() - position);
    return (int) Math.max(0, getRecordCount() - countAbove);
  }

  public List<ProducerSummary> readProducerSummaries() {
    List<ProducerSummary> summaries = new ArrayList<>();
    for (WireReader reader = createSummaryReader(); reader.hasRemaining(); ) {
      summaries.add(ProducerSummary.read(reader));
    }
    return summaries;
  }

  /** Returns a reader of the encoded producer summaries, of which a marker block has none. */
  public WireReader createSummaryReader() {
    int end = offset + getSizeBytes();
    int start = getRecordCount() > 0 ? getTrailerOffset() : end;
    return new WireReader(array, start, end - start);
  }

  /** Returns the array offset of the producer summaries or markers. */
  int getTrailerOffset() {
    return isCompressed()
        ? offset + getInt(BlockPages.SUMMARY_OFFSET_OFFSET)
        : getRecordOffset(getRecordCount());
  }

  public List<Marker> readMarkers() {
    if (getRecordCount() > 0) {
      return List.of();
    }
    int length = getSizeBytes() - HEADER_BYTES;
    return Messages.parse(Markers.parser(), array, offset + HEADER_BYTES, length).getMarkersList();
  }

  private void checkStructure() {
    if (getVersion() < 1 || getVersion() > COMPRESSED_VERSION) {
      throw new MalformedDataException("unsupported block version " + getVersion());
    }
    int recordCount = getRecordCount();
    if (recordCount < 0
        || recordCount
            > (getSizeBytes() - HEADER_BYTES) / (isCompressed() ? Long.BYTES : INDEX_ENTRY_BYTES)
        || getPreviousPosition() < 0
        || getLastPosition() < 0
        || getLastPosition() - getPreviousPosition() < Math.max(1, recordCount)) {
      throw new MalformedDataException("block header has invalid positions or record count");
    }
    if (isCompressed()) {
      BlockPages.checkStructure(this);
      return;
    }
    for (int i = 0; i < recordCount; i++) {
      int end = getRecordOffset(i + 1);
      if (end <= getRecordOffset(i) || end > offset + getSizeBytes()) {
        throw new MalformedDataException("block index entry " + i + " is out of bounds");
      }
    }
  }

  int getInt(int fieldOffset) {
    return (int) WireWriter.INT.get(array, offset + fieldOffset);
  }

  private long getLong(int fieldOffset) {
    return (long) WireWriter.LONG.get(array, offset + fieldOffset);
  }
}
