package io.rangelog.protocol;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The compressed form of a {@link Block} with records. It follows the common header:
 *
 * <pre>
 * 45 int32 size of the plain block    53 int32 offset of the producer summaries
 * 49 int32 CRC32C of the plain block  57 int64 key hash per record
 *    pages, then the producer summaries
 * </pre>
 *
 * <p>A page is three varints (record count, size of the records, size of the frame) and one zstd
 * frame of whole records. The index has no end offsets, because each record states its length.
 */
final class BlockPages {
  static final int PLAIN_SIZE_OFFSET = Block.HEADER_BYTES;
  static final int PLAIN_CHECKSUM_OFFSET = PLAIN_SIZE_OFFSET + Integer.BYTES;
  static final int SUMMARY_OFFSET_OFFSET = PLAIN_CHECKSUM_OFFSET + Integer.BYTES;
  static final int INDEX_OFFSET = SUMMARY_OFFSET_OFFSET + Integer.BYTES;

  private final WireReader reader;

  // The current page.
  private int firstIndex;
  private int recordCount;
  private int recordBytes;
  private int frameOffset;
  private int frameBytes;

  private BlockPages(Block block) {
    int start = block.getOffset() + INDEX_OFFSET + block.getRecordCount() * Long.BYTES;
    this.reader = new WireReader(block.getArray(), start, block.getTrailerOffset() - start);
  }

  /** Divides the records evenly among pages of about {@code pageBytes}. */
  static byte[] compressBlock(Block plain, int pageBytes) {
    int count = plain.getRecordCount();
    int endOffset = plain.getRecordOffset(count);
    int totalBytes = endOffset - plain.getRecordOffset(0);
    WireWriter writer = new WireWriter(plain.getSizeBytes() / 2);
    writer.writeBytes(plain.getArray(), plain.getOffset(), Block.HEADER_BYTES);
    writer.writeInt(plain.getSizeBytes()).writeInt(plain.getInt(Block.CHECKSUM_OFFSET)).writeInt(0);
    for (int index = 0; index < count; index++) {
      writer.writeLong(plain.getKeyHash(index));
    }
    int minPageBytes = totalBytes / Math.max(1, (totalBytes + pageBytes / 2) / pageBytes);
    WireWriter frame = new WireWriter();
    for (int from = 0, to = 1; to <= count; to++) {
      int offset = plain.getRecordOffset(from);
      int length = plain.getRecordOffset(to) - offset;
      if (length >= minPageBytes || to == count) {
        frame.clear();
        ZstdCodec.compressPage(plain.getArray(), offset, length, frame);
        writer.writeVarint(to - from).writeVarint(length).writeVarint(frame.getSize());
        writer.writeBytes(frame.getArray(), 0, frame.getSize());
        from = to;
      }
    }
    writer.setInt(SUMMARY_OFFSET_OFFSET, writer.getSize());
    writer.writeBytes(plain.getArray(), endOffset, getTrailerBytes(plain));
    byte[] array = writer.toByteArray();
    finishBlock(array, Block.COMPRESSED_VERSION);
    return array;
  }

  /** Checks all sizes and counts, so that no later method reads or allocates beyond them. */
  static void checkStructure(Block block) {
    int count = block.getRecordCount();
    if (count == 0
        || block.getSizeBytes() < INDEX_OFFSET
        || block.getInt(SUMMARY_OFFSET_OFFSET) < INDEX_OFFSET + (long) count * Long.BYTES
        || block.getInt(SUMMARY_OFFSET_OFFSET) > block.getSizeBytes()) {
      throw new MalformedDataException("compressed block has an invalid index or summary offset");
    }
    long plainBytes = Block.HEADER_BYTES + (long) count * Block.INDEX_ENTRY_BYTES;
    BlockPages pages = new BlockPages(block);
    while (pages.reader.hasRemaining() && pages.getEndIndex() < count) {
      pages.readPageHeader();
      plainBytes += pages.recordBytes;
    }
    plainBytes += getTrailerBytes(block);
    if (pages.reader.hasRemaining()
        || pages.getEndIndex() != count
        || plainBytes != block.getPlainSizeBytes()
        || plainBytes > Block.MAX_BYTES) {
      throw new MalformedDataException(
          "pages hold %d records in a block of %d bytes, but %d records and %d bytes were declared"
              .formatted(pages.getEndIndex(), plainBytes, count, block.getPlainSizeBytes()));
    }
  }

  static byte[] decompressBlock(Block block) {
    byte[] array = new byte[block.getPlainSizeBytes()];
    System.arraycopy(block.getArray(), block.getOffset(), array, 0, Block.HEADER_BYTES);
    int offset = Block.HEADER_BYTES + block.getRecordCount() * Block.INDEX_ENTRY_BYTES;
    RecordView record = new RecordView();
    for (BlockPages pages = new BlockPages(block); pages.reader.hasRemaining(); ) {
      pages.readPageHeader();
      WireReader records = pages.decompressPage(array, offset);
      for (int index = pages.firstIndex; index < pages.getEndIndex(); index++) {
        record.read(records);
        int entryOffset = Block.HEADER_BYTES + index * Block.INDEX_ENTRY_BYTES;
        WireWriter.LONG.set(array, entryOffset, block.getKeyHash(index));
        WireWriter.INT.set(array, entryOffset + Long.BYTES, records.getOffset());
      }
      if (records.hasRemaining()) {
        throw new MalformedDataException(
            records.getRemaining() + " bytes follow the last record of a page");
      }
      offset += pages.recordBytes;
    }
    System.arraycopy(
        block.getArray(), block.getTrailerOffset(), array, offset, getTrailerBytes(block));
    if (finishBlock(array, Block.VERSION) != block.getInt(PLAIN_CHECKSUM_OFFSET)) {
      throw new MalformedDataException(
          "block at position %d does not decompress to its checksum"
              .formatted(block.getLastPosition()));
    }
    return array;
  }

  /** Implements {@link Block#readRecords} for at least one record. */
  static WireReader readRecords(Block block, int fromIndex, int toIndex) {
    WireWriter plain = new WireWriter(0);
    int skippedCount = fromIndex;
    for (BlockPages pages = new BlockPages(block); pages.getEndIndex() < toIndex; ) {
      pages.readPageHeader();
      if (pages.getEndIndex() <= fromIndex) {
        skippedCount -= pages.recordCount;
      } else {
        plain.ensureCapacity(pages.recordBytes);
        pages.decompressPage(plain.getArray(), plain.getSize());
        plain.advance(pages.recordBytes);
      }
    }
    WireReader records = new WireReader(plain.getArray(), 0, plain.getSize());
    skipRecords(records, skippedCount);
    int offset = records.getOffset();
    skipRecords(records, toIndex - fromIndex);
    return new WireReader(plain.getArray(), offset, records.getOffset() - offset);
  }

  /** Adds a view of each page's zstd frame. */
  static void addFrames(Block block, List<ByteBuffer> frames) {
    for (BlockPages pages = new BlockPages(block); pages.reader.hasRemaining(); ) {
      pages.readPageHeader();
      frames.add(ByteBuffer.wrap(block.getArray(), pages.frameOffset, pages.frameBytes));
    }
  }

  private static void skipRecords(WireReader records, int count) {
    RecordView record = new RecordView();
    for (int index = 0; index < count; index++) {
      record.read(records);
    }
  }

  private static int getTrailerBytes(Block block) {
    return block.getOffset() + block.getSizeBytes() - block.getTrailerOffset();
  }

  /** Sets the size, version and checksum of the block that fills {@code array}. */
  private static int finishBlock(byte[] array, int version) {
    WireWriter.INT.set(array, 0, array.length);
    array[Block.CONTENT_OFFSET] = (byte) version;
    int checksum = Block.computeChecksum(array, 0, array.length);
    WireWriter.INT.set(array, Block.CHECKSUM_OFFSET, checksum);
    return checksum;
  }

  private int getEndIndex() {
    return firstIndex + recordCount;
  }

  private void readPageHeader() {
    long count = reader.readVarint();
    long sizeBytes = reader.readVarint();
    if (count == 0 || count > sizeBytes || sizeBytes > Block.MAX_BYTES) {
      throw new MalformedDataException(
          "page has an invalid size: %d records in %d bytes".formatted(count, sizeBytes));
    }
    firstIndex += recordCount;
    recordCount = (int) count;
    recordBytes = (int) sizeBytes;
    frameBytes = reader.readCount();
    frameOffset = reader.skip(frameBytes);
  }

  private WireReader decompressPage(byte[] target, int offset) {
    ZstdCodec.decompress(reader.getArray(), frameOffset, frameBytes, target, offset, recordBytes);
    return new WireReader(target, offset, recordBytes);
  }
}
