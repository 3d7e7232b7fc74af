package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.Sectors;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads unaligned ranges of files that are open for direct I/O. One thread uses it at a time. */
final class DirectReader {
  /** A commit waits for the device's queued reads, so each of them is short. */
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  /** Four requests at any offset. */
  static final int MAX_WINDOW_BYTES = 4 * MAX_REQUEST_BYTES - (4 << 10);

  private final Disk disk;
  private final ReadErrorPolicy errorPolicy;
  private final int alignmentBytes;
  private final ByteBuffer buffer;
  private byte[] window = new byte[0];
  private long unreadableOffset = Sectors.NO_OFFSET;

  DirectReader(StorageConfig config, Disk disk, ReadErrorPolicy errorPolicy) {
    this.disk = disk;
    this.errorPolicy = errorPolicy;
    this.alignmentBytes = disk.getAlignmentBytes();
    this.buffer =
        disk.allocateBuffer(config.writeBufferBytes())
            .slice(0, Math.min(config.writeBufferBytes(), MAX_REQUEST_BYTES));
  }

  /** Returns {@code length} bytes from {@code offset}. Those beyond the file's end are zero. */
  byte[] readBytes(DiskFile file, long offset, int length) throws IOException {
    return readInto(new byte[length], file, offset, length);
  }

  /** Like {@link #readBytes}, but the array may be longer, and the next call may overwrite it. */
  byte[] readWindow(DiskFile file, long offset, int length) throws IOException {
    if (length > MAX_WINDOW_BYTES) {
      return readBytes(file, offset, length);
    }
    if (window.length < length) {
      window = new byte[Math.clamp(2L * window.length, length, MAX_WINDOW_BYTES)];
    }
    return readInto(window, file, offset, length);
  }

  /** Returns the lowest offset of a sector that was replaced by zeros since the last reset. */
  long getUnreadableOffset() {
    return unreadableOffset;
  }

  void resetUnreadableOffset() {
    unreadableOffset = Sectors.NO_OFFSET;
  }

  private byte[] readInto(byte[] bytes, DiskFile file, long offset, int length) throws IOException {
    for (int index = 0; index < length; ) {
      int start = (int) ((offset + index) % alignmentBytes);
      int count = Math.min(length - index, buffer.capacity() - start);
      buffer.clear().limit(Math.ceilDiv(start + count, alignmentBytes) * alignmentBytes);
      switch (errorPolicy) {
        case THROW -> file.read(buffer, offset + index - start);
        case ZERO_FILL ->
            Sectors.readOrZero(
                disk,
                file,
                buffer,
                offset + index - start,
                failure -> unreadableOffset = Math.min(unreadableOffset, failure.getOffsetBytes()));
      }
      int readCount = Math.clamp(buffer.position() - start, 0, count);
      buffer.get(start, bytes, index, readCount);
      Arrays.fill(bytes, index + readCount, index + count, (byte) 0);
      index += count;
    }
    return bytes;
  }
}
