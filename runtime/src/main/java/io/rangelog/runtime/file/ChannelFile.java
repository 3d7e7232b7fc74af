package io.rangelog.runtime.file;

import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} over a file channel. */
final class ChannelFile implements DiskFile {
  private final Path path;
  private final FileChannel channel;
  private final int alignmentBytes;
  private final IntConsumer beforeWrite;
  private final @Nullable ReadLimiter readLimiter;
  private final CloseHandler onClose;
  private volatile boolean unsynced;
  private volatile boolean deleted;

  /** Takes over a file that its user has closed, and calls {@link #closeChannel} now or later. */
  interface CloseHandler {
    void handleClose(ChannelFile file) throws IOException;
  }

  /** {@code alignmentBytes} divides the offset of every read, and is 1 without direct I/O. */
  ChannelFile(
      Path path,
      FileChannel channel,
      int alignmentBytes,
      IntConsumer beforeWrite,
      @Nullable ReadLimiter readLimiter,
      CloseHandler onClose) {
    this.path = path;
    this.channel = channel;
    this.alignmentBytes = alignmentBytes;
    this.beforeWrite = beforeWrite;
    this.readLimiter = readLimiter;
    this.onClose = onClose;
  }

  static IOException classifyFailure(Path path, IOException failure) {
    return isLackOfSpace(failure)
        ? new DiskFullException("no space for " + path + ": " + failure.getMessage())
        : failure;
  }

  /** The JDK reports ENOSPC and EDQUOT only as text, whose translation a broker turns off. */
  static boolean isLackOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    // The C libraries differ in the first word or letter for EDQUOT.
    return message.endsWith("No space left on device") || message.endsWith("uota exceeded");
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    while (target.hasRemaining()) {
      int count = readOnce(target, offset);
      offset += count;
      // Direct I/O refuses a further read at the unaligned end of a file, which may have grown
      // since.
      if (count < 0 || offset % alignmentBytes != 0) {
        return;
      }
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    beforeWrite.accept(source.remaining());
    unsynced = true;
    try {
      while (source.hasRemaining()) {
        offset += channel.write(source, offset);
      }
    } catch (IOException e) {
      throw classifyFailure(path, e);
    }
  }

  @Override
  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  private int readOnce(ByteBuffer target, long offset) throws IOException {
    try {
      return readLimiter == null
          ? channel.read(target, offset)
          : readLimiter.runRead(target.remaining(), () -> channel.read(target, offset));
    } catch (IOException e) {
      throw new UnreadableFileException(
          path.getFileName().toString(), offset, target.remaining(), e);
    }
  }

  void truncate(long sizeBytes) throws IOException {
    channel.truncate(sizeBytes);
  }

  void syncData() throws IOException {
    unsynced = false;
    channel.force(false);
  }

  Path getPath() {
    return path;
  }

  /** Returns whether a write through this descriptor still needs an fsync. */
  boolean isUnsynced() {
    return unsynced && !deleted;
  }

  boolean isDeleted() {
    return deleted;
  }

  void markDeleted() {
    deleted = true;
  }

  void closeChannel() throws IOException {
    channel.close();
  }

  @Override
  public void close() throws IOException {
    onClose.handleClose(this);
  }
}
