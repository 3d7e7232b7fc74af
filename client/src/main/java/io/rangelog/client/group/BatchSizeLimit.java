package io.rangelog.client.group;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;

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

  // The end of the records that are read again after a timeout, and the time that is left for them.
  private IntervalMap<Long> replayEnd = new IntervalMap<>();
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
  }

  /** Keeps batches small until {@code endPositions} are committed, unless that map is empty. */
  void startReplay(IntervalMap<Long> endPositions) {
    if (!endPositions.isEmpty()) {
      replayEnd = PositionMaps.mergePositions(replayEnd, endPositions);
      replayNanos = (double) MAX_REPLAY_TIMEOUT_COUNT * processingTimeoutNanos;
      limitReplay(/* elapsedNanos= */ 0);
    }
  }

  void markCommitted(IntervalMap<Long> committedPositions) {
    if (!replayEnd.isEmpty()
        && !committedPositions.isEmpty()
        && PositionMaps.raisePositions(committedPositions, replayEnd).equals(committedPositions)) {
      replayEnd = new IntervalMap<>();
    }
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
    if (elapsedNanos <= processingTimeoutNanos) {
      replayNanos -= elapsedNanos;
    }
    if (!replayEnd.isEmpty() && replayNanos > 0) {
      maxRecordCount = Math.min(maxRecordCount, INITIAL_RECORD_COUNT);
    }
  }
}
