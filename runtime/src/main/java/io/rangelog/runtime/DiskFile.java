package io.rangelog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. All methods block. */
public interface DiskFile extends Closeable {
  /**
   * Reads from {@code offset} until {@code target} is full or the file ends.
   *
   * @throws UnreadableFileException if the device fails
   */
  void read(ByteBuffer target, long offset) throws IOException;

  /**
   * Writes all remaining bytes of {@code source} at {@code offset}.
   *
   * @throws DiskFullException if space ran out, possibly after a partial write
   */
  void write(ByteBuffer source, long offset) throws IOException;

  long getSizeBytes() throws IOException;
}
