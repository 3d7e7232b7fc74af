package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads unaligned ranges of files that are open for direct I/O. One thread uses it at a time. */
final class DirectReader {
  /** A commit waits for the device's queued reads, so each of them is short. */
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  private final int alignmentBytes;
  private final ByteBuffer buffer;

  DirectReader(StorageConfig config, Disk disk) {
    this.alignmentBytes = disk.getAlignmentBytes();
    this.buffer =
        disk.allocateBuffer(config.writeBufferBytes())
            .slice(0, Math.min(config.writeBufferBytes(), MAX_REQUEST_BYTES));
  }

  /** Returns {@code length} bytes from {@code offset}. Those beyond the file's end are zero. */
  byte[] readBytes(DiskFile file, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; ) {
      int start = (int) ((offset + index) % alignmentBytes);
      int count = Math.min(length - index, buffer.capacity() - start);
      buffer.clear().limit(Math.ceilDiv(start + count, alignmentBytes) * alignmentBytes);
      file.read(buffer, offset + index - start);
      buffer.get(start, bytes, index, Math.clamp(buffer.position() - start, 0, count));
      index += count;
    }
    return bytes;
  }
}
