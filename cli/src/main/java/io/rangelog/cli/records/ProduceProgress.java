package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of input lines, reports failed lines and prints the summary. Thread-safe. */
final class ProduceProgress {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final StandardStreams streams;
  private final AtomicLong appendedCount = new AtomicLong();
  private final AtomicLong duplicateCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private long startedCount;
  private boolean stopped;
  private boolean summaryPrinted;

  ProduceProgress(StandardStreams streams) {
    this.streams = streams;
  }

  /** Counts a line that is about to be handled, or returns false after a signal. */
  synchronized boolean startLine() {
    if (!stopped) {
      startedCount++;
    }
    return !stopped;
  }

  void recordOutcome(long lineNumber, @Nullable SendResult result, @Nullable Throwable failure) {
    if (failure == null) {
      (result == SendResult.APPENDED ? appendedCount : duplicateCount).incrementAndGet();
    } else {
      String code =
          (failure instanceof RangelogException e ? e.getCode() : ErrorCode.INTERNAL).name();
      String detail = String.valueOf(failure.getMessage()).replace(code + ": ", "");
      recordFailure(lineNumber, code, detail);
    }
  }

  /** Reports unsent lines whose numbers are not known. */
  void recordFailures(long lineCount, String code, String detail) {
    streams.error().println(code + ": " + lineCount + " lines were not stored: " + detail);
    failedCount.addAndGet(lineCount);
  }

  void recordFailure(long lineNumber, String code, String detail) {
    streams.error().println(code + ": line " + lineNumber + ": " + detail);
    failedCount.incrementAndGet();
  }

  boolean hasFailures() {
    return failedCount.get() > 0;
  }

  /** Waits for all outcomes, which the send timeout bounds, and prints the summary. */
  void finish() throws IOException {
    waitForOutcomes(Long.MAX_VALUE);
    printSummary();
  }

  /** Stops further lines, and counts those that get no outcome within a short time as failed. */
  void finishAfterSignal() {
    synchronized (this) {
      stopped = true;
    }
    waitForOutcomes(SIGNAL_TIMEOUT.toNanos());
    try {
      printSummary();
    } catch (IOException e) {
      streams.error().println("IO_ERROR: cannot write to stdout: " + e.getMessage());
    }
  }

  private void waitForOutcomes(long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (getPendingCount() > 0 && System.nanoTime() - startNanos < timeoutNanos) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private synchronized long getPendingCount() {
    return startedCount - appendedCount.get() - duplicateCount.get() - failedCount.get();
  }

  private synchronized void printSummary() throws IOException {
    if (summaryPrinted) {
      return;
    }
    summaryPrinted = true;
    long pendingCount = getPendingCount();
    if (pendingCount > 0) {
      streams.error().println("INTERRUPTED: the outcome of " + pendingCount + " lines is unknown");
    }
    long appended = appendedCount.get();
    long duplicates = duplicateCount.get();
    long failed = startedCount - appended - duplicates;
    streams.printLine(
        "{\"appended\": "
            + appended
            + ", \"duplicates\": "
            + duplicates
            + ", \"failed\": "
            + failed
            + "}");
  }
}
