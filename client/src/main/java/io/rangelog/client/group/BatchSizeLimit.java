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

  /** Bounds the time in small batches after a timeout, in processing timeouts. */
  private static final int MAX_REPLAY_TIMEOUT_COUNT = 10;

  private final long processingTimeoutNanos;
  private int maxRecordCount = INITIAL_RECORD_COUNT;

  /** An upper bound of the cost of a batch that does not depend on its size, such as a commit. */
  private long fixedCostNanos;

  /** The size of the batch that the application is processing, or 0. */
  private int batchRecordCount;

  private long batchStartNanos;
  private long uncommittedRecordCount;

  // What is left of the records that are read again after a timeout, and of the time for them.
  private long replayRecordCount;
  private double replayNanos;

  BatchSizeLimit(long processingTimeoutNanos) {
    this.processingTimeoutNanos = processingTimeoutNanos;
  }

  int getMaxRecordCount() {
    return maxRecordCount;
  }

  void startBatch(int recordCount, long nowNanos) {
    batchRecordCount = recordCount;
    batchStartNanos = nowNanos;
    uncommittedRecordCount += recordCount;
  }

  void markCommitted() {
    uncommittedRecordCount = 0;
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
    limitReplay(elapsedNanos);
    batchRecordCount = 0;
  }

  /** The slow records may follow many cheap ones, whose batches must not raise the limit again. */
  private void limitReplay(long elapsedNanos) {
    if (elapsedNanos > processingTimeoutNanos) {
      replayRecordCount = Math.max(replayRecordCount, uncommittedRecordCount);
      replayNanos = (double) MAX_REPLAY_TIMEOUT_COUNT * processingTimeoutNanos;
      uncommittedRecordCount = 0;
    } else {
      replayRecordCount -= batchRecordCount;
      replayNanos -= elapsedNanos;
    }
    if (replayRecordCount > 0 && replayNanos > 0) {
      maxRecordCount = Math.min(maxRecordCount, INITIAL_RECORD_COUNT);
    }
  }
}
