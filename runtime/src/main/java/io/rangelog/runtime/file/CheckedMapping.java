package io.rangelog.runtime.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.Pipe;

/**
 * A mapped file whose stores report a failed page fault. Not thread-safe.
 *
 * <p>On a copy-on-write file system, the first store after each write-back allocates space. Without
 * space, a plain store gets SIGBUS, which the JVM throws at an arbitrary later point. So the kernel
 * makes the store, as a read from a pipe into the mapping, which fails with EFAULT instead. Unlike
 * a write to the file, that does not enter the file system while the page is dirty.
 */
final class CheckedMapping implements Closeable {
  private final ByteBuffer mapping;
  private final ByteBuffer transferBuffer;
  private final Pipe pipe;

  CheckedMapping(FileChannel channel, int sizeBytes) throws IOException {
    mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes);
    transferBuffer = ByteBuffer.allocateDirect(sizeBytes);
    pipe = Pipe.open();
    // An interrupt of the calling thread would close a blocking channel.
    pipe.source().configureBlocking(false);
    pipe.sink().configureBlocking(false);
  }

  /** Returns false if the page could not be made writable. */
  boolean tryPut(int offset, ByteBuffer source) throws IOException {
    int sizeBytes = source.remaining();
    pipe.sink().write(transferBuffer.clear().put(source).flip());
    try {
      return pipe.source().read(mapping.limit(offset + sizeBytes).position(offset)) == sizeBytes;
    } catch (IOException e) {
      // A failed read leaves its bytes in the pipe.
      pipe.source().read(transferBuffer.clear());
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    pipe.sink().close();
    pipe.source().close();
  }
}
