package io.rangelog.storage.engine;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Files of zeros that hold disk space for the writes that must succeed after something else has
 * filled the file system. One thread adds files; any disk thread releases them.
 */
final class ReserveFiles {
  private static final String NAME_PREFIX = "reserve-";
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private record ReserveFile(String name, long sizeBytes) {}

  private final StorageConfig config;
  private final Disk disk;
  private final Deque<ReserveFile> files = new ConcurrentLinkedDeque<>();
  private @Nullable ByteBuffer zeros;
  private long nextNumber;

  /** Finds the existing files, blocking the calling thread. */
  ReserveFiles(StorageConfig config, Disk disk, List<String> existingNames) throws IOException {
    this.config = config;
    this.disk = disk;
    for (String name : existingNames) {
      if (name.startsWith(NAME_PREFIX) && name.matches(NAME_PREFIX + "\\d{1,18}")) {
        nextNumber = Math.max(nextNumber, Long.parseLong(name.substring(NAME_PREFIX.length())) + 1);
        try (DiskFile file = disk.open(name, Disk.OpenMode.EXISTING)) {
          files.add(new ReserveFile(name, file.getSizeBytes()));
        }
      }
    }
  }

  long getSizeBytes() {
    return files.stream().mapToLong(ReserveFile::sizeBytes).sum();
  }

  /** Adds a file of one log segment's size. Returns false if the disk has no space for it. */
  boolean addFile() throws IOException {
    if (zeros == null) {
      zeros = disk.allocateBuffer(Math.min(config.writeBufferBytes(), MAX_WRITE_BYTES));
    }
    String name = NAME_PREFIX + nextNumber++;
    try (DiskFile file = disk.open(name, Disk.OpenMode.CREATE_DIRECT)) {
      for (int offset = 0; offset < config.logSegmentBytes(); offset += zeros.capacity()) {
        file.write(zeros.clear(), offset);
      }
      disk.syncFiles(List.of(file));
      disk.syncDirectory();
    } catch (DiskFullException e) {
      disk.delete(name);
      return false;
    }
    files.add(new ReserveFile(name, config.logSegmentBytes()));
    return true;
  }

  /** Deletes one file that has another hard link, since releasing it would free nothing. */
  void deleteSharedFile() throws IOException {
    for (ReserveFile file : List.copyOf(files)) {
      if (disk.isShared(file.name()) && files.remove(file)) {
        disk.delete(file.name());
        return;
      }
    }
  }

  /** Returns false if there was no file. */
  boolean releaseAllFiles() throws IOException {
    boolean released = false;
    while (releaseFile()) {
      released = true;
    }
    return released;
  }

  /** Deletes one file. Returns false if none is left. */
  boolean releaseFile() throws IOException {
    ReserveFile file = files.pollLast();
    if (file != null) {
      disk.delete(file.name());
    }
    return file != null;
  }
}
