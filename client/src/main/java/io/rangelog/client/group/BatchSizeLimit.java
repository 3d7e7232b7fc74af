package io.rangelog.client.group;

/**
 * Limits a poll to the records that the application can process well within its processing timeout,
 * judged by the time that it took for the previous batch. Not thread-safe.
 */
final class BatchSizeLimit {
  /** Also the largest batch whose processing time counts as the fixed cost of a batch. */
  private static final int INITIAL_RECORD_COUNT = 16;

  /** The first records of a backlog may be cheaper than the rest. */
  private static final int MAX_GROWTH_FACTOR = 16;

  private final long processingTimeoutNanos;
  private int maxRecordCount = INITIAL_RECORD_COUNT;

  /** An upper bound of the cost of a batch that does not depend on its size, such as a commit. */
  private long fixedCostNanos;

  /** The size of the batch that the application is processing, or 0. */
  private int batchRecordCount;

  private long batchStartNanos;

  BatchSizeLimit(long processingTimeoutNanos) {
    this.processingTimeoutNanos = processingTimeoutNanos;
  }

  int getMaxRecordCount() {
    return maxRecordCount;
  }

  void startBatch(int recordCount, long nowNanos) {
    batchRecordCount = recordCount;
    batchStartNanos = nowNanos;
  }

  /** Adapts the limit when the application asks for more records. */
  void finishBatch(long nowNanos) {
    if (batchRecordCount == 0) {
      return;
    }
    long elapsedNanos = Math.max(1, nowNanos - batchStartNanos);
    fixedCostNanos =
        batchRecordCount <= INITIAL_RECORD_COUNT
            ? elapsedNanos
            : Math.min(fixedCostNanos, elapsedNanos);
    // A target below the fixed cost would shrink every batch to one record.
    double targetNanos =
        Math.min(
            2.0 * fixedCostNanos + processingTimeoutNanos / 30.0, processingTimeoutNanos / 1.5);
    double recordCount = batchRecordCount * targetNanos / elapsedNanos;
    maxRecordCount =
        (int) Math.max(1, Math.min(recordCount, (double) maxRecordCount * MAX_GROWTH_FACTOR));
    batchRecordCount = 0;
  }
}
