package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;

/**
 * The sparse index of a data file. Entry i describes the block that contains byte (i + 1) x
 * interval, so a small stream has no index file. Entries are hints: a missing or damaged one only
 * lengthens a scan.
 */
final class StreamIndex {
  static final int ENTRY_BYTES = 21;
  private static final byte VERSION = 1;
  private static final int CHECKSUM_OFFSET = ENTRY_BYTES - Integer.BYTES;

  private StreamIndex() {}

  static long countEntries(long dataBytes, int intervalBytes) {
    return Math.max(0, dataBytes - 1) / intervalBytes;
  }

  static byte[] encodeEntry(long blockOffset, long previousPosition) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    entry.put(VERSION).putLong(blockOffset).putLong(previousPosition);
    return entry.putInt(computeChecksum(entry)).array();
  }

  /** Returns the offset of a block at or shortly before the first above {@code afterPosition}. */
  static long findScanOffset(
      Disk disk, StoredStream stream, long afterPosition, long dataBytes, int intervalBytes)
      throws IOException {
    long scanOffset = 0;
    long high = countEntries(dataBytes, intervalBytes);
    if (high == 0) {
      return 0;
    }
    try (DiskFile file = disk.open(stream.getIndexFileName(), Disk.OpenMode.EXISTING)) {
      ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (long low = 0; low < high; ) {
        long middle = (low + high) >>> 1;
        file.read(entry.clear(), middle * ENTRY_BYTES);
        if (isValid(entry) && entry.getLong(9) <= afterPosition && entry.getLong(1) < dataBytes) {
          scanOffset = entry.getLong(1);
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return scanOffset;
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  private static boolean isValid(ByteBuffer entry) {
    return !entry.hasRemaining()
        && entry.get(0) == VERSION
        && entry.getInt(CHECKSUM_OFFSET) == computeChecksum(entry);
  }

  private static int computeChecksum(ByteBuffer entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.slice(0, CHECKSUM_OFFSET));
    return (int) checksum.getValue();
  }
}
