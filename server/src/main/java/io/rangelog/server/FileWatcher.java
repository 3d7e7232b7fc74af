package io.rangelog.server;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Reloads small files when their contents change. It polls, because file events miss a replaced
 * symbolic link and changes on network file systems.
 */
public final class FileWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_RETRY_POLL_COUNT = 20;

  /** Loads the files, or throws and leaves the previous version in use. */
  public interface Loader {
    void loadFiles() throws IOException;

    /** Runs on the same thread at each poll, before any load. */
    default void onPoll() {}
  }

  private volatile boolean hasRefusedFiles;

  private FileWatcher() {}

  /** The first poll always loads, since the files may have changed after the caller read them. */
  public static FileWatcher startWatching(List<Path> files, Loader loader) {
    FileWatcher watcher = new FileWatcher();
    Thread.ofPlatform().name("file-watcher").daemon().start(() -> watcher.pollFiles(files, loader));
    return watcher;
  }

  /** Returns whether the latest load has failed. */
  public boolean hasRefusedFiles() {
    return hasRefusedFiles;
  }

  private void pollFiles(List<Path> files, Loader loader) {
    List<Optional<ByteBuffer>> loadedContents = List.of();
    List<Optional<ByteBuffer>> previousContents = List.of();
    int failureCount = 0;
    for (long pollCount = 0; ; pollCount++) {
      loader.onPoll();
      List<Optional<ByteBuffer>> contents = files.stream().map(FileWatcher::readFile).toList();
      boolean isChanged = !contents.equals(loadedContents);
      // The same contents may load later, such as a certificate that is not valid yet.
      boolean isRetryDue =
          failureCount > 0 && pollCount % Math.min(failureCount, MAX_RETRY_POLL_COUNT) == 0;
      // Two equal reads in a row keep a partly written file from revoking tokens.
      if (contents.equals(previousContents) && (isChanged || isRetryDue)) {
        loadedContents = contents;
        try {
          loader.loadFiles();
          failureCount = 0;
        } catch (IOException | IllegalArgumentException e) {
          failureCount = isChanged ? 1 : failureCount + 1;
          if (isChanged) {
            LoggerFactory.getLogger(FileWatcher.class)
                .error("The previous contents of {} stay in use: {}", files, e.toString());
          }
        }
        hasRefusedFiles = failureCount > 0;
      }
      previousContents = contents;
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static Optional<ByteBuffer> readFile(Path file) {
    try {
      return Optional.of(ByteBuffer.wrap(Files.readAllBytes(file)));
    } catch (IOException _) {
      // The loader reports the cause.
      return Optional.empty();
    }
  }
}
