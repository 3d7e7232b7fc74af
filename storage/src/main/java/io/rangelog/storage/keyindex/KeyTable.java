package io.rangelog.storage.keyindex;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.KeyQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The header of one stored table. A search reads one page, and then the spans that it names. The
 * layout is in docs/reference/disk-format.md. Instances compare by identity.
 */
final class KeyTable {
  /** Leaves 12 bits of an entry to the hash, with which one table in 64 names a wrong span. */
  static final int MAX_SPAN_COUNT = 1 << 12;

  static final int MAX_ENTRY_COUNT = 1 << 20;

  private static final int VERSION = 1;
  private static final int ENTRY_BYTES = 3;
  private static final int ENTRY_MASK = 0xffffff;
  private static final int ENTRIES_PER_BUCKET = 64;
  private static final int PAGE_BITS = 4;
  private static final int BUCKETS_PER_PAGE = 1 << PAGE_BITS;
  private static final int MAX_BUCKET_BITS = computeBucketBits(MAX_ENTRY_COUNT);
  private static final int FIXED_HEADER_BYTES = 42;
  private static final int SPAN_BYTES = 32;
  private static final int MAX_PAGE_BYTES = MAX_ENTRY_COUNT * ENTRY_BYTES + 128;

  private final long fileOffset;
  private final int bucketBits;
  private final int spanCount;
  private final long streamId;
  private final long afterPosition;
  private final BlockBoundary end;

  /** Relative to {@link #fileOffset}. The last element is the size of the table. */
  private final int[] pageOffsets;

  /** Masks each other checksum, so that no part of an earlier table at this offset is valid. */
  private final int headerChecksum;

  /**
   * Parses the header at the start of {@code bytes}.
   *
   * @throws MalformedDataException if it is damaged
   */
  KeyTable(byte[] bytes, long fileOffset) {
    WireReader reader = new WireReader(bytes);
    int version = reader.readByte();
    this.fileOffset = fileOffset;
    this.bucketBits = reader.readByte();
    this.spanCount = reader.readInt();
    this.streamId = reader.readLong();
    this.afterPosition = reader.readLong();
    this.end = new BlockBoundary(reader.readLong(), reader.readLong());
    reader.skip(Integer.BYTES);
    require(version == VERSION && bucketBits >= PAGE_BITS && bucketBits <= MAX_BUCKET_BITS);
    require(spanCount > 0 && spanCount <= MAX_SPAN_COUNT);
    require(afterPosition < end.position() && end.offsetBytes() > 0);
    require(end.offsetBytes() <= SpanSet.MAX_VALUE);
    this.pageOffsets = new int[countPages(bucketBits) + 1];
    pageOffsets[0] = computeHeaderBytes(bucketBits) + spanCount * SPAN_BYTES;
    for (int page = 1; page < pageOffsets.length; page++) {
      pageOffsets[page] = reader.readInt();
      long pageBytes = (long) pageOffsets[page] - pageOffsets[page - 1];
      require(pageBytes > Integer.BYTES && pageBytes <= MAX_PAGE_BYTES);
    }
    this.headerChecksum = computeChecksum(bytes, 0, reader.getOffset());
    require(reader.readInt() == headerChecksum);
  }

  /** Throws {@link MalformedDataException} unless an intact header is at {@code fileOffset}. */
  static KeyTable readHeader(DiskFile file, long fileOffset) throws IOException {
    return new KeyTable(
        readBytes(file, fileOffset, computeHeaderBytes(MAX_BUCKET_BITS)), fileOffset);
  }

  static int computeBucketBits(int entryCount) {
    return Math.max(PAGE_BITS, countBits(Math.ceilDiv(entryCount, ENTRIES_PER_BUCKET)));
  }

  /** Sorts the entries by bucket, in two passes over them. */
  static byte[] encodeTable(long streamId, KeyTableBuilder builder) {
    int bucketBits = computeBucketBits(builder.getEntryCount());
    int[] hashes = builder.getHashes();
    // First the count of each bucket, and then the offset of its next entry.
    int[] buckets = new int[1 << bucketBits];
    for (int index = 0; index < builder.getEntryCount(); index++) {
      buckets[hashes[index] & (buckets.length - 1)]++;
    }
    List<BlockSpan> spans = builder.getSpans();
    int headerBytes = computeHeaderBytes(bucketBits);
    int[] pageOffsets = new int[countPages(bucketBits) + 1];
    byte[][] pageHeaders = new byte[countPages(bucketBits)][];
    pageOffsets[0] = headerBytes + spans.size() * SPAN_BYTES;
    for (int page = 0; page < pageHeaders.length; page++) {
      pageHeaders[page] = encodeCounts(buckets, page);
      int offset = pageOffsets[page] + pageHeaders[page].length;
      for (int bucket = page << PAGE_BITS; bucket < (page + 1) << PAGE_BITS; bucket++) {
        int count = buckets[bucket];
        buckets[bucket] = offset;
        offset += count * ENTRY_BYTES;
      }
      pageOffsets[page + 1] = offset + Integer.BYTES;
    }
    ByteBuffer table =
        ByteBuffer.allocate(pageOffsets[pageHeaders.length]).order(ByteOrder.LITTLE_ENDIAN);
    for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
      writeEntries(builder, spanIndex, buckets, table.array());
      BlockSpan span = spans.get(spanIndex);
      table.position(headerBytes + spanIndex * SPAN_BYTES);
      table.putLong(span.afterPosition()).putLong(span.throughPosition());
      table.putLong(span.offsetBytes()).putInt(span.sizeBytes());
    }
    table.position(0).put((byte) VERSION).put((byte) bucketBits).putInt(spans.size());
    table.putLong(streamId).putLong(builder.getStart().position());
    table.putLong(builder.getEnd().offsetBytes()).putLong(builder.getEnd().position());
    table.putInt(computeChecksum(table.array(), headerBytes, spans.size() * SPAN_BYTES));
    Arrays.stream(pageOffsets).skip(1).forEach(table::putInt);
    int headerChecksum = computeChecksum(table.array(), 0, table.position());
    table.putInt(headerChecksum);
    for (int offset = headerBytes; offset < pageOffsets[0]; offset += SPAN_BYTES) {
      sealPart(table.array(), offset, offset + SPAN_BYTES, headerChecksum);
    }
    for (int page = 0; page < pageHeaders.length; page++) {
      table.put(pageOffsets[page], pageHeaders[page]);
      sealPart(table.array(), pageOffsets[page], pageOffsets[page + 1], headerChecksum);
    }
    return table.array();
  }

  long getStreamId() {
    return streamId;
  }

  long getAfterPosition() {
    return afterPosition;
  }

  BlockBoundary getEnd() {
    return end;
  }

  long getEndFileOffset() {
    return fileOffset + pageOffsets[pageOffsets.length - 1];
  }

  long getHeapBytes() {
    return 128L + (long) pageOffsets.length * Integer.BYTES;
  }

  /**
   * Returns the first or last span of the query that may have its hash.
   *
   * @throws MalformedDataException if a part that the search needs is damaged
   */
  @Nullable BlockSpan findSpan(DiskFile file, KeyQuery query) throws IOException {
    IntArrayList spanIndexes = listSpanIndexes(file, (int) query.keyHash());
    BlockSpan found = null;
    int low = 0;
    int high = spanIndexes.size() - 1;
    // The first probe is usually the answer.
    for (int probe = query.isBackward() ? high : low; low <= high; probe = (low + high) >>> 1) {
      BlockSpan span = readSpan(file, spanIndexes.getInt(probe));
      boolean isMatch = query.overlaps(span.afterPosition(), span.throughPosition());
      found = isMatch ? span : found;
      if (isMatch ? query.isBackward() : span.throughPosition() <= query.afterPosition()) {
        low = probe + 1;
      } else {
        high = probe - 1;
      }
    }
    return found;
  }

  /** Returns the ascending indexes of the spans that may have {@code hash}. */
  private IntArrayList listSpanIndexes(DiskFile file, int hash) throws IOException {
    int bucket = hash & ((1 << bucketBits) - 1);
    int page = bucket >>> PAGE_BITS;
    WireReader reader = readPart(file, pageOffsets[page], pageOffsets[page + 1]);
    long skippedCount = 0;
    long entryCount = 0;
    for (int other = page << PAGE_BITS; other < (page + 1) << PAGE_BITS; other++) {
      int count = reader.readCount();
      skippedCount += other < bucket ? count : 0;
      entryCount = other == bucket ? count : entryCount;
    }
    require((skippedCount + entryCount) * ENTRY_BYTES <= reader.getRemaining());
    int spanBits = countBits(spanCount);
    int firstEntry = encodeEntry(hash, bucketBits, spanBits);
    byte[] bytes = reader.getArray();
    IntArrayList spanIndexes = new IntArrayList();
    int offset = reader.getOffset() + (int) skippedCount * ENTRY_BYTES;
    for (int index = 0; index < entryCount; index++, offset += ENTRY_BYTES) {
      int entry =
          (bytes[offset] & 0xff)
              | (bytes[offset + 1] & 0xff) << 8
              | (bytes[offset + 2] & 0xff) << 16;
      if ((entry ^ firstEntry) < spanCount) {
        spanIndexes.addInt(entry ^ firstEntry);
      }
    }
    return spanIndexes;
  }

  private BlockSpan readSpan(DiskFile file, int spanIndex) throws IOException {
    int offset = computeHeaderBytes(bucketBits) + spanIndex * SPAN_BYTES;
    WireReader reader = readPart(file, offset, offset + SPAN_BYTES);
    BlockSpan span =
        new BlockSpan(reader.readLong(), reader.readLong(), reader.readLong(), reader.readInt());
    require(span.afterPosition() >= afterPosition && span.throughPosition() <= end.position());
    require(span.offsetBytes() >= 0 && span.sizeBytes() > 0);
    return span;
  }

  /** Returns a reader of a page or a span, without the checksum at its end. */
  private WireReader readPart(DiskFile file, int offset, int endOffset) throws IOException {
    byte[] bytes = readBytes(file, fileOffset + offset, endOffset - offset);
    int length = bytes.length - Integer.BYTES;
    int checksum = new WireReader(bytes, length, Integer.BYTES).readInt();
    require(checksum == (computeChecksum(bytes, 0, length) ^ headerChecksum ^ offset));
    return new WireReader(bytes, 0, length);
  }

  private static void sealPart(byte[] table, int offset, int endOffset, int headerChecksum) {
    int length = endOffset - offset - Integer.BYTES;
    int checksum = computeChecksum(table, offset, length) ^ headerChecksum ^ offset;
    ByteBuffer.wrap(table).order(ByteOrder.LITTLE_ENDIAN).putInt(offset + length, checksum);
  }

  private static byte[] encodeCounts(int[] countsByBucket, int page) {
    WireWriter writer = new WireWriter(2 * BUCKETS_PER_PAGE);
    for (int bucket = page << PAGE_BITS; bucket < (page + 1) << PAGE_BITS; bucket++) {
      writer.writeVarint(countsByBucket[bucket]);
    }
    return writer.toByteArray();
  }

  private static void writeEntries(
      KeyTableBuilder builder, int spanIndex, int[] offsetsByBucket, byte[] table) {
    int bucketBits = countBits(offsetsByBucket.length);
    int spanBits = countBits(builder.getSpans().size());
    int[] hashes = builder.getHashes();
    int endIndex = builder.getSpanStart(spanIndex + 1);
    for (int index = builder.getSpanStart(spanIndex); index < endIndex; index++) {
      int bucket = hashes[index] & (offsetsByBucket.length - 1);
      int entry = encodeEntry(hashes[index], bucketBits, spanBits) | spanIndex;
      int offset = offsetsByBucket[bucket];
      offsetsByBucket[bucket] = offset + ENTRY_BYTES;
      table[offset] = (byte) entry;
      table[offset + 1] = (byte) (entry >>> 8);
      table[offset + 2] = (byte) (entry >>> 16);
    }
  }

  /** Returns the entry for span 0: the bits of the hash above its bucket, and a span index. */
  private static int encodeEntry(int hash, int bucketBits, int spanBits) {
    return (hash >>> bucketBits << spanBits) & ENTRY_MASK;
  }

  /** Returns how many bits distinguish {@code count} values. */
  private static int countBits(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, count) - 1);
  }

  private static int countPages(int bucketBits) {
    return 1 << (bucketBits - PAGE_BITS);
  }

  private static int computeHeaderBytes(int bucketBits) {
    return FIXED_HEADER_BYTES + (countPages(bucketBits) + 1) * Integer.BYTES;
  }

  /** The bytes beyond the file's end are zero. */
  private static byte[] readBytes(DiskFile file, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    file.read(buffer, offset);
    return buffer.array();
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new MalformedDataException("a key table has a wrong checksum or an invalid field");
    }
  }
}
