package io.rangelog.runtime.netty;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Reloads a client's CA file on the timers of its event loops. It has no thread of its own, so it
 * needs no closing. Thread-safe.
 */
final class CaFileWatcher {
  private static final long POLL_INTERVAL_NANOS = 2_000_000_000L;
  private static final long MAX_FILE_BYTES = 16 << 20;

  private final Path file;
  private final Executor threadStarter;
  private CompletableFuture<?> lastPoll = CompletableFuture.allOf();
  private long nextPollNanos = System.nanoTime() + POLL_INTERVAL_NANOS;

  // Only one poll at a time uses these.
  private byte[] loadedBytes;
  private byte[] previousBytes;
  private byte[] refusedBytes = {};

  /** Must precede the first load of {@code file}, so that it misses no change. */
  CaFileWatcher(Path file) {
    this(file, CaFileWatcher::startThread);
  }

  CaFileWatcher(Path file, Executor threadStarter) {
    this.file = file;
    this.threadStarter = threadStarter;
    loadedBytes = readFile();
    previousBytes = loadedBytes;
  }

  void watchOnLoop(ScheduledExecutorService loop, Consumer<CaFile> installer) {
    Future<?> unused =
        loop.scheduleWithFixedDelay(
            () -> startPollIfDue(installer), 0, POLL_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
  }

  /** A slow file system must not block an event loop. */
  private synchronized void startPollIfDue(Consumer<CaFile> installer) {
    if (lastPoll.isDone() && System.nanoTime() - nextPollNanos >= 0) {
      nextPollNanos = System.nanoTime() + POLL_INTERVAL_NANOS / 2;
      lastPoll = CompletableFuture.runAsync(() -> pollFile(installer), this::startPoll);
    }
  }

  private void startPoll(Runnable poll) {
    try {
      threadStarter.execute(poll);
    } catch (OutOfMemoryError threadLimit) {
      // An error would cancel the timer, and the process may stay at its limit.
      poll.run();
    }
  }

  /** The application's own tasks may fill the common pool. */
  private static void startThread(Runnable poll) {
    Thread thread = new Thread(poll, "rangelog-ca-file");
    thread.setDaemon(true);
    thread.start();
  }

  private void pollFile(Consumer<CaFile> installer) {
    byte[] bytes = readFile();
    // Two equal reads in a row keep a partly written file from dropping a revocation list.
    if (bytes.length > 0
        && Arrays.equals(bytes, previousBytes)
        && !Arrays.equals(bytes, loadedBytes)) {
      try {
        installer.accept(new CaFile(file, new String(bytes, StandardCharsets.UTF_8)));
        loadedBytes = bytes;
      } catch (IllegalArgumentException e) {
        if (!Arrays.equals(bytes, refusedBytes)) {
          LoggerFactory.getLogger(CaFileWatcher.class)
              .warn("The previous contents of {} stay in use: {}", file, e.getMessage());
        }
        refusedBytes = bytes;
      }
    }
    previousBytes = bytes;
  }

  /** Returns no bytes if the file is unreadable. An application may delete it after the start. */
  private byte[] readFile() {
    try {
      return Files.isRegularFile(file) && Files.size(file) <= MAX_FILE_BYTES
          ? Files.readAllBytes(file)
          : new byte[0];
    } catch (IOException e) {
      return new byte[0];
    }
  }
}
