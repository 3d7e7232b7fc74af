package io.rangelog.runtime.file;

import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.MachineMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link MachineMemory} in a file of the {@link StateDirectory}. Thread-safe.
 *
 * <p>Each value goes to the page cache at once. If the file system has no space for that, the file
 * is <i>stale</i>: it keeps a prefix of the values, as after a power loss, until a background
 * thread has rewritten it. No value is reported as durable meanwhile.
 */
final class PersistentMemory implements MachineMemory, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersistentMemory.class);

  private final Path path;
  private final FileChannel channel;
  private final StateReserve reserve;
  private final ByteBuffer values = ByteBuffer.allocate(MemoryFiles.SIZE_BYTES);
  private final CheckedMapping mapping;
  private final AtomicBoolean isRefillingReserve = new AtomicBoolean();

  /** Serializes the fsyncs, because only one of several concurrent ones reports an error. */
  private final Object syncLock = new Object();

  private boolean isStale;

  private PersistentMemory(Path path, FileChannel channel, StateReserve reserve)
      throws IOException {
    this.path = path;
    this.channel = channel;
    this.reserve = reserve;
    channel.read(values, 0);
    // Shows now whether the start has the space for its durable write.
    channel.write(values.flip(), 0);
    this.mapping = new CheckedMapping(channel, MemoryFiles.SIZE_BYTES);
  }

  /**
   * Opens or creates the file of {@code diskId}.
   *
   * @throws DiskFullException if the file cannot be written even with the space of the reserve
   * @throws IOException if the file is unusable, since restored brokers could then fork the cluster
   */
  static PersistentMemory openMemory(Path stateHome, long diskId) throws IOException {
    Path directory = StateDirectory.getDirectory(stateHome);
    StateReserve reserve = new StateReserve(directory);
    PersistentMemory memory;
    try {
      memory = openFile(directory, diskId, reserve);
    } catch (DiskFullException e) {
      reserve.releaseFile();
      memory = openFile(directory, diskId, reserve);
    }
    memory.refillReserve();
    return memory;
  }

  @Override
  public synchronized long getValue(int slotIndex) {
    return values.getLong(slotIndex * Long.BYTES);
  }

  @Override
  public synchronized void setValue(int slotIndex, long value) {
    int offset = slotIndex * Long.BYTES;
    values.putLong(offset, value);
    try {
      if (!isStale
          && channel.isOpen()
          && !mapping.tryPut(offset, values.slice(offset, Long.BYTES))) {
        isStale = true;
        sync(() -> {});
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path, e);
    }
  }

  /** Waits while the file system has no space. */
  @Override
  public void forceValues() {
    synchronized (syncLock) {
      try {
        for (boolean isFirstAttempt = true; !trySyncFile(); isFirstAttempt = false) {
          if (isFirstAttempt) {
            LOGGER.warn("Waiting for free space for {}", path);
          }
          if (!reserve.releaseFile()) {
            waitBeforeRetry();
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot sync " + path, e);
      }
    }
    refillReserve();
  }

  @Override
  public void sync(Runnable onDurable) {
    startThread(
        "machine-memory-sync",
        () -> {
          forceValues();
          onDurable.run();
        });
  }

  @Override
  public synchronized void close() throws IOException {
    channel.close();
    mapping.close();
  }

  private static PersistentMemory openFile(Path directory, long diskId, StateReserve reserve)
      throws IOException {
    Path path = directory.resolve("disk-%016x".formatted(diskId));
    try {
      Files.createDirectories(directory);
      FileChannel channel = MemoryFiles.openFile(path);
      try {
        FileDisk.forceDirectory(directory);
        return new PersistentMemory(path, channel, reserve);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    } catch (IOException | OverlappingFileLockException e) {
      String message =
          ("the state directory %s is unusable, and a broker needs it to detect a restored backup;"
                  + " set XDG_STATE_HOME to a writable, persistent directory (%s)")
              .formatted(directory, e);
      throw e instanceof IOException failure && ChannelFile.isLackOfSpace(failure)
          ? new DiskFullException(message)
          : new IOException(message, e);
    }
  }

  /**
   * Returns false if space is lacking. A failed fsync may have marked the page as clean, so the
   * next attempt writes all values again.
   */
  private boolean trySyncFile() throws IOException {
    try {
      if (isFileStale() && !tryRewriteFile()) {
        return false;
      }
      channel.force(false);
      return true;
    } catch (IOException e) {
      synchronized (this) {
        isStale = true;
      }
      if (!ChannelFile.isLackOfSpace(e)) {
        throw e;
      }
      return false;
    }
  }

  private synchronized boolean isFileStale() {
    return isStale;
  }

  /** The write may block for long, so {@link #setValue} continues meanwhile. */
  private boolean tryRewriteFile() throws IOException {
    ByteBuffer writtenValues;
    synchronized (this) {
      writtenValues = ByteBuffer.wrap(values.array().clone());
    }
    // Unlike a store, a write names the reason for a failure.
    channel.write(writtenValues, 0);
    synchronized (this) {
      isStale = !mapping.tryPut(0, values.duplicate().clear());
      return !isStale;
    }
  }

  private void refillReserve() {
    if (!reserve.tryAllocateFile() && !isRefillingReserve.getAndSet(true)) {
      startThread(
          "state-reserve",
          () -> {
            while (channel.isOpen() && !reserve.tryAllocateFile()) {
              waitBeforeRetry();
            }
            isRefillingReserve.set(false);
          });
    }
  }

  private static void waitBeforeRetry() {
    FileDisk.sleepNanos(DiskQueue.DISK_FULL_RETRY_NANOS);
  }

  /** A failure of {@code task} halts the broker, unless {@link #close} has caused it. */
  private void startThread(String name, Runnable task) {
    Runnable checkedTask =
        () -> {
          try {
            task.run();
          } catch (UncheckedIOException e) {
            if (channel.isOpen()) {
              throw e;
            }
          }
        };
    Thread thread = new Thread(checkedTask, name);
    thread.setDaemon(true);
    thread.start();
  }
}
