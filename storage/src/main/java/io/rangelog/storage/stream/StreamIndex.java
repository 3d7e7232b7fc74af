package io.rangelog.storage.stream;

import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * The sparse index of a data file. Entry i describes the block that contains byte (i + 1) x
 * interval, so a small stream has no index file. Entries are hints: a missing or damaged one only
 * lengthens a scan.
 */
final class StreamIndex {
  private static final int ENTRY_BYTES = 21;
  private static final byte VERSION = 1;
  private static final int CHECKSUM_OFFSET = ENTRY_BYTES - Integer.BYTES;

  /** The entries for consecutive blocks. */
  static final class Entries {
    private final int intervalBytes;
    private final long fileOffset;
    private final WireWriter writer = new WireWriter();
    private long blockOffset;

    Entries(long firstBlockOffset, int intervalBytes) {
      this.intervalBytes = intervalBytes;
      this.fileOffset = countEntries(firstBlockOffset, intervalBytes) * ENTRY_BYTES;
      this.blockOffset = firstBlockOffset;
    }

    void addBlock(long previousPosition, int sizeBytes) {
      long endCount = countEntries(blockOffset + sizeBytes, intervalBytes);
      for (long count = countEntries(blockOffset, intervalBytes); count < endCount; count++) {
        writer.writeBytes(encodeEntry(blockOffset, previousPosition));
      }
      blockOffset += sizeBytes;
    }

    void write(Disk disk, StoredStream stream) throws IOException {
      if (writer.getSize() > 0) {
        try (DiskFile file = disk.open(stream.getIndexFileName(), Disk.OpenMode.CREATE)) {
          Sectors.writeOrZeroFill(disk, file, ByteBuffer.wrap(writer.toByteArray()), fileOffset);
        }
      }
    }

    /** Returns whether the index file already holds these entries. */
    boolean isStored(Disk disk, StoredStream stream) {
      ByteBuffer stored = ByteBuffer.allocate(writer.getSize());
      try (DiskFile file = disk.open(stream.getIndexFileName(), Disk.OpenMode.EXISTING)) {
        file.read(stored, fileOffset);
      } catch (IOException e) {
        return writer.getSize() == 0;
      }
      return stored.flip().equals(ByteBuffer.wrap(writer.toByteArray()));
    }
  }

  private StreamIndex() {}

  private static long countEntries(long dataBytes, int intervalBytes) {
    return Math.max(0, dataBytes - 1) / intervalBytes;
  }

  private static byte[] encodeEntry(long blockOffset, long previousPosition) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    entry.put(VERSION).putLong(blockOffset).putLong(previousPosition);
    return entry.putInt(computeChecksum(entry)).array();
  }

  /** Returns the start of a block at or shortly before the first above {@code afterPosition}. */
  static BlockBoundary findScanStart(
      Disk disk, StoredStream stream, long afterPosition, long dataBytes, int intervalBytes) {
    BlockBoundary start = BlockBoundary.START;
    long high = countEntries(dataBytes, intervalBytes);
    if (high == 0) {
      return start;
    }
    try (DiskFile file = disk.open(stream.getIndexFileName(), Disk.OpenMode.EXISTING)) {
      ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (long low = 0; low < high; ) {
        long middle = (low + high) >>> 1;
        file.read(entry.clear(), middle * ENTRY_BYTES);
        if (isValid(entry) && entry.getLong(9) <= afterPosition && entry.getLong(1) < dataBytes) {
          start = new BlockBoundary(entry.getLong(1), entry.getLong(9));
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return start;
    } catch (IOException e) {
      return start;
    }
  }

  private static boolean isValid(ByteBuffer entry) {
    return !entry.hasRemaining()
        && entry.get(0) == VERSION
        && entry.getLong(1) >= 0
        && entry.getInt(CHECKSUM_OFFSET) == computeChecksum(entry);
  }

  private static int computeChecksum(ByteBuffer entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.slice(0, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
