package io.rangelog.bench.kafka.compare;

import com.sun.management.OperatingSystemMXBean;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.LongStream;

/**
 * Fills free memory with the pages of a sparse file. On a virtual machine, the first write to a
 * free page can be ten times slower than to a reclaimed one, which would penalize buffered I/O. The
 * file stays open, because deleting it would free the pages again.
 */
final class PageCacheFiller implements Closeable {
  private static final int READ_BYTES = 1 << 20;
  private static final long CHUNK_BYTES = 256 << 20;

  private final FileChannel file;

  PageCacheFiller(Path path) throws IOException {
    file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Reads new pages in the amount of the free memory, but at most {@code maxBytes}. */
  void fillFreeMemory(long maxBytes) throws IOException {
    long freeBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getFreeMemorySize();
    long chunkCount = Math.min(freeBytes, maxBytes) / CHUNK_BYTES;
    if (chunkCount == 0) {
      return;
    }
    long startOffset = file.size();
    file.write(ByteBuffer.allocate(1), startOffset + chunkCount * CHUNK_BYTES - 1);
    LongStream.range(0, chunkCount)
        .parallel()
        .forEach(index -> readChunk(startOffset + index * CHUNK_BYTES));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void readChunk(long startOffset) {
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try {
      for (long offset = 0; offset < CHUNK_BYTES; offset += READ_BYTES) {
        file.read(buffer.clear(), startOffset + offset);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
