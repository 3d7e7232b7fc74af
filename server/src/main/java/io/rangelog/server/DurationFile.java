package io.rangelog.server;

import io.rangelog.runtime.Durations;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A file with one duration, which a test changes while the broker runs. */
final class DurationFile {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private DurationFile() {}

  /** Passes the file's duration to {@code listener} repeatedly, until the process ends. */
  static void startPolling(Path file, Consumer<Duration> listener) {
    Thread.ofPlatform().name("duration-file").daemon().start(() -> pollFile(file, listener));
  }

  private static void pollFile(Path file, Consumer<Duration> listener) {
    while (true) {
      try {
        listener.accept(Durations.parseDuration(TextFiles.readText(file, "file " + file).strip()));
      } catch (IOException | IllegalArgumentException _) {
        // The file is absent or partly written, so the previous duration stays.
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
