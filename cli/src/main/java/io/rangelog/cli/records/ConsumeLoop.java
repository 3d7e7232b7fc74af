package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Prints batches, and saves the cursor of the last batch that was written completely. */
final class ConsumeLoop {
  /** Bounds the records that are repeated after a failed write. */
  private static final int MAX_BATCH_RECORD_COUNT = 1024;

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final long SIGNAL_TIMEOUT_SECONDS = 10;

  private final RecordSource source;
  private final StandardStreams streams;
  private final RecordPrinter printer;

  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean stopRequested;
  private volatile boolean printingEnded;
  private boolean dataLost;
  private volatile @Nullable Exception saveFailure;

  ConsumeLoop(RecordSource source, StandardStreams streams, boolean includeAppendTime) {
    this.source = source;
    this.streams = streams;
    this.printer = new RecordPrinter(streams.output(), includeAppendTime);
  }

  /** Closes the source before a signal may end the process, so that a worker leaves its group. */
  void printRecords(long maxRecordCount) throws IOException {
    try (source) {
      // Fixes the meaning of "latest", and detects an unwritable file before anything is printed.
      saveProgress();
      checkSaveFailure();
      streams.terminatePartialLine();
      // A write to a slow reader may block for much longer than the interval.
      try (ScheduledExecutorService saver = Executors.newSingleThreadScheduledExecutor()) {
        long intervalMillis = SAVE_INTERVAL.toMillis();
        var _ =
            saver.scheduleWithFixedDelay(
                this::saveProgress, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
        try {
          printBatches(maxRecordCount);
        } finally {
          printingEnded = true;
        }
      } finally {
        saveProgress();
        checkSaveFailure();
      }
    } finally {
      finished.countDown();
    }
  }

  /** Returns whether a possible loss of records was reported on stderr. */
  boolean isDataLost() {
    return dataLost;
  }

  /** Lets the current batch finish, unless the reader of stdout blocks it for too long. */
  void stopAfterSignal() {
    stopRequested = true;
    try {
      if (!finished.await(SIGNAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        saveProgress();
        checkSaveFailure();
      }
    } catch (IOException e) {
      streams.error().println("IO_ERROR: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A failure of the output is final. Linux reports a write-back error once and drops the unsynced
   * bytes, so the next sync would succeed, and the cursor would pass records that the output lacks.
   */
  private synchronized void saveProgress() {
    if (saveFailure == null) {
      try {
        source.saveProgress();
      } catch (RangelogException e) {
        // A worker outlasts an outage of its shard, and its next commit covers this one.
        if (e.getCode() != ErrorCode.TIMEOUT || stopRequested || printingEnded) {
          saveFailure = e;
        }
      } catch (IOException | RuntimeException e) {
        saveFailure = e;
      }
    }
  }

  private void checkSaveFailure() throws IOException {
    if (saveFailure instanceof IOException failure) {
      throw failure;
    } else if (saveFailure instanceof RuntimeException failure) {
      throw failure;
    }
  }

  private void printBatches(long maxRecordCount) throws IOException {
    long remainingCount = maxRecordCount;
    while (remainingCount > 0 && !stopRequested && !source.isAtEnd()) {
      int maxBatchCount = (int) Math.min(remainingCount, MAX_BATCH_RECORD_COUNT);
      try {
        remainingCount -= source.printBatch(POLL_TIMEOUT, maxBatchCount, printer::printRecords);
      } catch (DataLostException e) {
        streams.error().println(e.getMessage());
        dataLost = true;
      }
      checkSaveFailure();
    }
  }
}
