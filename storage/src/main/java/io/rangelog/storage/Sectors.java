package io.rangelog.storage;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes files that may have unreadable sectors. Such a sector counts as one of zeros, so
 * that checksums locate it, and it is repaired like any other damage.
 *
 * <p>A read error can be transient, so recovery and appends to data files must not use this class:
 * they would discard or overwrite intact bytes for which they have no replacement.
 */
public final class Sectors {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sectors.class);

  private Sectors() {}

  /** Reads like {@link DiskFile#read}. {@code offset} and {@code target} must be aligned. */
  public static void readOrZero(Disk disk, DiskFile file, ByteBuffer target, long offset)
      throws IOException {
    int start = target.position();
    try {
      file.read(target, offset);
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read {} bytes at offset {}: {}", target.limit() - start, offset, e.toString());
      int sectorBytes = disk.getAlignmentBytes();
      int length = Math.clamp(file.getSizeBytes() - offset, 0, target.limit() - start);
      for (int index = 0; index < length; index += sectorBytes) {
        if (!tryRead(file, target.slice(start + index, sectorBytes), offset + index)) {
          target.put(start + index, new byte[sectorBytes]);
        }
      }
      target.position(start + length);
    }
  }

  /**
   * Writes like {@link DiskFile#write}, to a file that is not open for direct I/O. The kernel reads
   * a sector before it changes a part of it, so an unreadable first or last sector is replaced
   * whole, with zeros outside {@code source}. Any other failure is thrown.
   */
  public static void writeBuffered(Disk disk, DiskFile file, ByteBuffer source, long offset)
      throws IOException {
    try {
      file.write(source.slice(), offset);
    } catch (DiskFullException e) {
      throw e;
    } catch (IOException e) {
      int sectorBytes = disk.getAlignmentBytes();
      long endOffset = offset + source.remaining();
      int headBytes = isReadable(file, offset) ? 0 : Math.floorMod(offset, sectorBytes);
      int tailBytes = isReadable(file, endOffset - 1) ? 0 : Math.floorMod(-endOffset, sectorBytes);
      if (headBytes + tailBytes == 0) {
        throw e;
      }
      LOGGER.warn(
          "Replacing an unreadable sector for a write at offset {}: {}", offset, e.toString());
      ByteBuffer padded = ByteBuffer.allocate(headBytes + source.remaining() + tailBytes);
      file.write(padded.position(headBytes).put(source).clear(), offset - headBytes);
    }
  }

  private static boolean isReadable(DiskFile file, long offset) {
    return tryRead(file, ByteBuffer.allocate(1), offset);
  }

  private static boolean tryRead(DiskFile file, ByteBuffer target, long offset) {
    try {
      file.read(target, offset);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
