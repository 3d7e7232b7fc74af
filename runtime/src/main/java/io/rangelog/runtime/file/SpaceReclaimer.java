package io.rangelog.runtime.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangelog.runtime.DiskQueue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files. A large one is renamed and then truncated in steps, because with online discard,
 * freeing 1 GiB at once stalls every commit. Thread-safe.
 */
final class SpaceReclaimer {
  static final String DELETED_SUFFIX = ".deleted";
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final int STEP_BYTES = 8 << 20;

  /** After each step, divided by the count of waiting files, so that the rate follows demand. */
  private static final long PAUSE_NANOS = 16_000_000;

  private final Path directory;
  private final DiskQueue queue;
  private final BooleanSupplier isStopped;
  private final FileDeleter deleter;
  private final AtomicInteger waitingFileCount = new AtomicInteger();

  /** Deletes a file if it exists. */
  interface FileDeleter {
    void deleteFile(Path path) throws IOException;
  }

  SpaceReclaimer(Path directory, DiskQueue queue, BooleanSupplier isStopped, FileDeleter deleter) {
    this.deleter = deleter;
    this.directory = directory;
    this.queue = queue;
    this.isStopped = isStopped;
  }

  static boolean hasOtherLinks(Path path) throws IOException {
    try {
      return (Integer) Files.getAttribute(path, "unix:nlink") > 1;
    } catch (NoSuchFileException | UnsupportedOperationException e) {
      return false;
    }
  }

  /** Deletes the files that an earlier process had renamed. */
  void deleteLeftoverFiles() throws IOException {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, path -> path.toString().endsWith(DELETED_SUFFIX))) {
      for (Path path : paths) {
        unlinkFile(path);
      }
    }
  }

  void deleteFile(Path path) throws IOException {
    Path renamedPath = path.resolveSibling(path.getFileName() + DELETED_SUFFIX);
    if (path.toFile().length() > STEP_BYTES && tryRename(path, renamedPath)) {
      waitingFileCount.incrementAndGet();
      queue.submit(() -> reclaimSpace(renamedPath), waitingFileCount::decrementAndGet);
    } else {
      unlinkFile(path);
    }
  }

  /** A new name may need space that a full disk lacks. */
  private static boolean tryRename(Path source, Path target) {
    try {
      Files.move(source, target, ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void reclaimSpace(Path path) throws IOException {
    // Truncation would empty a copy that shares the file. Since the rename, none can be added.
    if (Files.isRegularFile(path, NOFOLLOW_LINKS) && !hasOtherLinks(path)) {
      // A power loss must not bring the name back with part of the contents.
      FileDisk.forceDirectory(directory);
      try (FileChannel channel = FileChannel.open(path, WRITE)) {
        while (channel.size() > 0 && !isStopped.getAsBoolean()) {
          channel.truncate(Math.max(0, channel.size() - STEP_BYTES));
          LockSupport.parkNanos(PAUSE_NANOS / waitingFileCount.get());
        }
      } catch (IOException e) {
        // The unlink below frees the rest at once.
        if (!ChannelFile.isLackOfSpace(e)) {
          throw e;
        }
      }
    }
    unlinkFile(path);
  }

  /**
   * Waits while a copy-on-write file system has no space for the unlink. It repeats only that call,
   * because a caller may already have forgotten the file.
   */
  private void unlinkFile(Path path) throws IOException {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        deleter.deleteFile(path);
        return;
      } catch (IOException e) {
        if (!ChannelFile.isLackOfSpace(e) || isStopped.getAsBoolean()) {
          throw e;
        }
        if (isFirstAttempt) {
          LOGGER.warn("Waiting for free disk space to delete {}", path);
        }
        FileDisk.sleepNanos(DiskQueue.DISK_FULL_RETRY_NANOS);
      }
    }
  }
}
