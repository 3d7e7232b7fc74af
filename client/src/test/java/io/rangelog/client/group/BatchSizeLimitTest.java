package io.rangelog.client.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSizeLimitTest {
  private static final int TIMEOUT_SECONDS = 60;
  private static final int PREFETCHED_RECORD_COUNT = 70_000;

  private final BatchSizeLimit limit = new BatchSizeLimit(TIMEOUT_SECONDS * 1_000_000_000L);

  @ParameterizedTest
  @ValueSource(doubles = {0.002, 0.1, 1, 3})
  void noBatchExceedsTheTimeout(double secondsPerRecord) {
    for (int i = 0; i < 20; i++) {
      assertThat(processBatches(1, 0.02, secondsPerRecord)).isLessThan(TIMEOUT_SECONDS);
    }
  }

  @Test
  void fastApplicationGetsAllPrefetchedRecordsFromItsFifthPoll() {
    processBatches(4, 0.02, 1e-6);

    assertThat(limit.getMaxRecordCount()).isGreaterThan(PREFETCHED_RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 20})
  void slowdownExceedsTheTimeoutOnlyOnce(double secondsPerRecord) {
    processBatches(10, 0.02, 1e-6);
    processBatches(1, 0.02, secondsPerRecord);

    noBatchExceedsTheTimeout(secondsPerRecord);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 15})
  void highFixedCostDoesNotKeepBatchesSmall(double fixedSeconds) {
    processBatches(10, 0.02, 1e-6);
    processBatches(50, fixedSeconds, 1e-6);

    assertThat(limit.getMaxRecordCount()).isGreaterThan(PREFETCHED_RECORD_COUNT);
  }

  @Test
  void slowRecordsBehindCheapOnesExceedTheTimeoutOnlyOnce() {
    int cheapCount = 20_000;
    int totalCount = cheapCount + 800;
    int timeoutCount = 0;
    for (int committedCount = 0; committedCount < totalCount; ) {
      int endCount = Math.min(totalCount, committedCount + limit.getMaxRecordCount());
      double seconds = 0.02 + 0.15 * Math.max(0, endCount - Math.max(cheapCount, committedCount));
      limit.startBatch(endCount - committedCount, 0);
      if (seconds > TIMEOUT_SECONDS) {
        timeoutCount++;
        limit.startReplay(createPositions(endCount));
      } else {
        limit.markCommitted(createPositions(endCount));
        committedCount = endCount;
      }
      limit.finishBatch((long) (seconds * 1e9));
    }

    assertThat(timeoutCount).isEqualTo(1);
  }

  private static IntervalMap<Long> createPositions(long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, position);
    return positions;
  }

  /** Returns the processing time of the last batch, in seconds. */
  private double processBatches(int batchCount, double fixedSeconds, double secondsPerRecord) {
    double seconds = 0;
    for (int i = 0; i < batchCount; i++) {
      int recordCount = Math.min(PREFETCHED_RECORD_COUNT, limit.getMaxRecordCount());
      seconds = fixedSeconds + recordCount * secondsPerRecord;
      limit.startBatch(recordCount, 0);
      limit.finishBatch((long) (seconds * 1e9));
    }
    return seconds;
  }
}
