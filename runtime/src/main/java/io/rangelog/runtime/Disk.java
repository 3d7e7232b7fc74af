package io.rangelog.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * One flat data directory. File operations block, so after start-up they are called only from work
 * on a {@link DiskQueue}. A power loss may drop, tear or reorder whatever was not synced: file
 * contents are synced by {@link #syncFiles}, and names by {@link #syncDirectory}.
 */
public interface Disk {
  /** How a file is opened. */
  enum OpenMode {
    /** Throws {@link NoSuchFileException} if the file is missing. */
    EXISTING,
    /** Creates the file if it is missing. */
    CREATE,
    /** Like CREATE, and bypasses the page cache. Offsets, lengths and buffers must be aligned. */
    CREATE_DIRECT,
    /** Like EXISTING, and bypasses the page cache as CREATE_DIRECT does. */
    EXISTING_DIRECT
  }

  /** Frees disk space on demand. */
  interface SpaceReleaser {
    /** Returns whether it freed any space, in which case the work runs again at once. */
    boolean releaseSpace() throws IOException;
  }

  /** Opens a file for reading and writing. */
  DiskFile open(String name, OpenMode mode) throws IOException;

  /** Returns the file names, sorted. */
  List<String> listFiles() throws IOException;

  /** Returns the size of each file, or 0 for a missing one. */
  default long[] readFileSizes(List<String> names) throws IOException {
    long[] sizes = new long[names.size()];
    for (int i = 0; i < sizes.length; i++) {
      try (DiskFile file = open(names.get(i), OpenMode.EXISTING)) {
        sizes[i] = file.getSizeBytes();
      } catch (NoSuchFileException e) {
        sizes[i] = 0;
      }
    }
    return sizes;
  }

  /** Atomically renames a file, replacing any file called {@code targetName}. */
  void rename(String sourceName, String targetName) throws IOException;

  /** Deletes the file if it exists. A large file's space may become free a little later. */
  void delete(String name) throws IOException;

  /** Returns whether the file exists and has another hard link, as after {@code cp -al}. */
  boolean isShared(String name) throws IOException;

  /**
   * Makes the contents and sizes of {@code files} durable, with concurrent fsyncs. That includes
   * the writes through descriptors that have been closed since.
   */
  void syncFiles(List<DiskFile> files) throws IOException;

  /** Returns how many of the parts of {@link #runConcurrently} gain from a thread of their own. */
  default int getWriteConcurrency() {
    return 1;
  }

  /**
   * Runs {@code parts}, possibly at the same time, and returns or throws once all have ended. They
   * must not write the same file.
   */
  default void runConcurrently(List<DiskQueue.Work> parts) throws IOException {
    for (DiskQueue.Work part : parts) {
      part.run();
    }
  }

  /** Makes earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns the alignment of direct I/O, a power of two. A write may tear at its multiples. */
  int getAlignmentBytes();

  /** Allocates a zeroed buffer for direct I/O. {@code capacityBytes} must be aligned. */
  ByteBuffer allocateBuffer(int capacityBytes);

  DiskQueue createQueue(String name);

  /** Returns the bytes that this process may still allocate, or {@link Long#MAX_VALUE}. */
  long getFreeBytes() throws IOException;

  /** Sets what runs, on the same thread, each time that queued work has found the disk full. */
  void setSpaceReleaser(SpaceReleaser releaser);

  /** Returns the values for {@code diskId} that a reboot clears. Called once, during start-up. */
  MachineMemory openBootMemory(long diskId);

  /** Returns the values for {@code diskId} that outlast a reboot. Called once, during start-up. */
  MachineMemory openPersistentMemory(long diskId) throws IOException;

  /** Returns a time that never decreases. Any thread may call this. */
  long getMonotonicNanos();
}
