package io.rangelog.client.group;

import io.rangelog.protocol.IntervalMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the polled records that an application abandons instead of committing them. From the
 * second such failure on, each one halves the batches, so the records before a bad one are
 * committed, and that one is polled alone. Not thread-safe.
 */
final class BatchFailures {
  /** The failures since the last report, and the end of the latest one's records. */
  record Report(int failureCount, IntervalMap<Long> endPositions) {}

  private @Nullable Report report;
  private int maxRecordCount = Integer.MAX_VALUE;

  /** Polled since the last commit or failure. */
  private long polledRecordCount;

  /** What is left of the records of the last failure. */
  private long failedRecordCount;

  int getMaxRecordCount() {
    return maxRecordCount;
  }

  void addPolledRecords(int recordCount) {
    polledRecordCount += recordCount;
  }

  void markCommitted() {
    if (polledRecordCount > 0
        && (maxRecordCount == Integer.MAX_VALUE || polledRecordCount >= failedRecordCount)) {
      failedRecordCount = 0;
      maxRecordCount = Integer.MAX_VALUE;
    } else {
      failedRecordCount -= polledRecordCount;
    }
    polledRecordCount = 0;
  }

  void markFailed(IntervalMap<Long> endPositions) {
    // After the commit of a prefix, a rewind is the regular way to the rest.
    if (polledRecordCount == 0) {
      return;
    }
    if (failedRecordCount > 0) {
      maxRecordCount = (int) Math.min(maxRecordCount, (polledRecordCount + 1) / 2);
    }
    failedRecordCount = polledRecordCount;
    polledRecordCount = 0;
    report = new Report(report == null ? 1 : report.failureCount() + 1, endPositions);
  }

  @Nullable Report takeReport() {
    Report taken = report;
    report = null;
    return taken;
  }
}
