package io.rangelog.storage;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes files that may have unreadable sectors. A read error can be transient, so the
 * bytes of such a sector may be intact, and may be the last copy.
 */
public final class Sectors {
  /** Exceeds every offset. */
  public static final long NO_OFFSET = Long.MAX_VALUE;

  private static final Logger LOGGER = LoggerFactory.getLogger(Sectors.class);

  private Sectors() {}

  /**
   * Reads like {@link DiskFile#read}, with zeros for unreadable sectors. {@code offset} and {@code
   * target} must be aligned.
   *
   * @param onUnreadable receives the failure of each such sector
   */
  public static void readOrZero(
      Disk disk,
      DiskFile file,
      ByteBuffer target,
      long offset,
      Consumer<UnreadableFileException> onUnreadable)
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
        try {
          file.read(target.slice(start + index, sectorBytes), offset + index);
        } catch (UnreadableFileException sectorFailure) {
          target.put(start + index, new byte[sectorBytes]);
          onUnreadable.accept(sectorFailure);
        }
      }
      target.position(start + length);
    }
  }

  /**
   * Writes like {@link DiskFile#write}, to a file that is not open for direct I/O. The kernel reads
   * a sector before it changes a part of it, so an unreadable first or last sector is replaced
   * whole, with zeros outside {@code source}. Any other failure is thrown. Only a file whose
   * contents can be computed again may be written in this way.
   */
  public static void writeOrZeroFill(Disk disk, DiskFile file, ByteBuffer source, long offset)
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

  /** Returns whether the byte at {@code offset} can be read through the page cache. */
  public static boolean isReadable(DiskFile file, long offset) {
    return tryRead(file, ByteBuffer.allocate(1), offset);
  }

  public static boolean tryRead(DiskFile file, ByteBuffer target, long offset) {
    try {
      file.read(target, offset);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
