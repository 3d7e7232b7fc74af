package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Consumer;
import io.rangelog.client.Cursor;
import io.rangelog.client.RecordBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prints batches, and saves the cursor of the last batch that was written completely. */
final class ConsumeLoop {
  /** Bounds the records that are repeated after a failed write. */
  private static final int MAX_BATCH_RECORD_COUNT = 1024;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final long SIGNAL_TIMEOUT_SECONDS = 10;

  private final Consumer consumer;
  private final StandardStreams streams;
  private final RecordPrinter printer;
  private final @Nullable Path cursorFile;
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean stopRequested;
  private volatile Supplier<Cursor> printedCursor;
  private @Nullable Cursor savedCursor;

  ConsumeLoop(
      Consumer consumer,
      StandardStreams streams,
      boolean includeAppendTime,
      @Nullable Path cursorFile) {
    this.consumer = consumer;
    this.streams = streams;
    this.printer = new RecordPrinter(streams.output(), includeAppendTime);
    this.cursorFile = cursorFile;
    Cursor startCursor = consumer.getCursor();
    this.printedCursor = () -> startCursor;
  }

  void printRecords(long maxRecordCount) throws IOException {
    try {
      // Fixes the meaning of "latest", and detects an unwritable file before anything is printed.
      saveCursor();
      try {
        printBatches(maxRecordCount);
      } finally {
        saveCursor();
      }
    } finally {
      finished.countDown();
    }
  }

  /** Lets the current batch finish, unless the reader of stdout blocks it for too long. */
  void stopAfterSignal() {
    stopRequested = true;
    try {
      if (!finished.await(SIGNAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        saveCursor();
      }
    } catch (IOException e) {
      streams.error().println("IO_ERROR: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void printBatches(long maxRecordCount) throws IOException {
    long remainingCount = maxRecordCount;
    long lastSaveNanos = System.nanoTime();
    while (remainingCount > 0 && !stopRequested && !consumer.isAtEnd()) {
      RecordBatch batch =
          consumer.poll(POLL_TIMEOUT, (int) Math.min(remainingCount, MAX_BATCH_RECORD_COUNT));
      printer.printRecords(batch);
      printedCursor = batch::getCursor;
      remainingCount -= batch.getRecordCount();
      if (System.nanoTime() - lastSaveNanos >= SAVE_INTERVAL.toNanos()) {
        saveCursor();
        lastSaveNanos = System.nanoTime();
      }
    }
  }

  private synchronized void saveCursor() throws IOException {
    if (cursorFile == null) {
      return;
    }
    Cursor cursor = printedCursor.get();
    if (!cursor.equals(savedCursor)) {
      // After a power loss, the cursor must not be ahead of an output file.
      streams.syncOutput();
      CursorFiles.writeCursor(cursorFile, cursor);
      savedCursor = cursor;
    }
  }
}
