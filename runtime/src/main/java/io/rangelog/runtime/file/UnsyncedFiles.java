package io.rangelog.runtime.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One descriptor of each file that was written and closed, kept open until the file's next fsync.
 * Linux records a write-back error in the cached inode, and may evict an inode that is not open. An
 * fsync through a new descriptor would then succeed although the data is lost. Thread-safe.
 */
final class UnsyncedFiles {
  private static final int MAX_OVERFLOW_BATCH_SIZE = 32;

  private final int maxFileCount;
  private final Map<Path, ChannelFile> filesByPath = new LinkedHashMap<>();

  UnsyncedFiles(int maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  /** Returns false if an earlier descriptor of the same file is kept already. */
  synchronized boolean addFile(ChannelFile file) {
    return filesByPath.putIfAbsent(file.getPath(), file) == null;
  }

  synchronized @Nullable ChannelFile removeFile(Path path) {
    return filesByPath.remove(path);
  }

  synchronized void closeFiles() throws IOException {
    while (!filesByPath.isEmpty()) {
      removeOldestFile().closeChannel();
    }
  }

  /** Returns the oldest files if there are too many. The caller must sync and close them. */
  synchronized List<ChannelFile> removeOverflow() {
    List<ChannelFile> files = new ArrayList<>();
    if (filesByPath.size() > maxFileCount) {
      while (files.size() < MAX_OVERFLOW_BATCH_SIZE && !filesByPath.isEmpty()) {
        files.add(removeOldestFile());
      }
    }
    return files;
  }

  private ChannelFile removeOldestFile() {
    ChannelFile file = filesByPath.values().iterator().next();
    filesByPath.remove(file.getPath());
    return file;
  }
}
