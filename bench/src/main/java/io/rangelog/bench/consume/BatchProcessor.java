package io.rangelog.bench.consume;

import io.rangelog.bench.check.DeliveryChecker;
import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.measure.BoundaryLatency;
import io.rangelog.bench.measure.LatencySeries;
import io.rangelog.bench.measure.ReplayMeter;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Checks and times the batches of one worker, without allocating. */
final class BatchProcessor {
  /** Bounds how long ago the clock was read when a record is timed. */
  static final int MAX_RECORD_COUNT = 1024;

  /** The buffers that the workers of one thread share. */
  static final class ThreadState {
    private final long[] scheduledNanos = new long[MAX_RECORD_COUNT];
    private final int[] keyHashPrefixes = new int[MAX_RECORD_COUNT];
    private final BoundaryLatency.Log boundaryLog;
    private final LatencySeries.Recorder ownLatencies;

    ThreadState(BoundaryLatency.Log boundaryLog, LatencySeries.Recorder ownLatencies) {
      this.ownLatencies = ownLatencies;
      this.boundaryLog = boundaryLog;
    }
  }

  private final int topicIndex;
  private final boolean isHeadline;
  private final Stamp stamp;
  private final DeliveryChecker checker;
  private final LatencySeries.Recorder latencies;
  private final ReplayMeter replay;
  private final IntPredicate isOwnLane;
  private final ThreadState thread;

  /** Null outside a group. */
  private final @Nullable ProcessedStamps processed;

  private final Consumer<RecordBytes> recordHandler = this::processRecord;
  private long pollNanos;
  private int intactCount;
  private int backlogCount;
  private long backlogBytes;

  BatchProcessor(
      WorkerPlan plan,
      Stamp stamp,
      DeliveryChecker checker,
      LatencySeries.Recorder latencies,
      ReplayMeter replay,
      IntPredicate isOwnLane,
      ThreadState thread,
      @Nullable ProcessedStamps processed) {
    this.processed = processed;
    this.topicIndex = plan.topicIndex();
    this.isHeadline = plan.consumerClass().isHeadline();
    this.stamp = stamp;
    this.checker = checker;
    this.latencies = latencies;
    this.replay = replay;
    this.isOwnLane = isOwnLane;
    this.thread = thread;
  }

  /** Processes the first {@code recordCount} records of a batch polled at {@code nowNanos}. */
  void processBatch(DriverConsumer consumer, int recordCount, long nowNanos) {
    pollNanos = nowNanos;
    intactCount = 0;
    synchronized (checker) {
      consumer.readRecords(recordCount, recordHandler);
    }
    latencies.recordLatencies(nowNanos, thread.scheduledNanos, intactCount);
    if (backlogCount > 0) {
      replay.addBatch(nowNanos, backlogCount, backlogBytes);
      backlogCount = 0;
      backlogBytes = 0;
    }
    if (isHeadline && intactCount > 0) {
      thread.boundaryLog.appendBatch(
          topicIndex, nowNanos, thread.scheduledNanos, thread.keyHashPrefixes, intactCount);
    }
  }

  /** Returns the scheduled time of the last record of the batch just processed, or 0. */
  long getLastScheduledNanos() {
    return intactCount == 0 ? 0 : thread.scheduledNanos[intactCount - 1];
  }

  void noteResume(boolean isMidBatch, String cursor) {
    checker.noteResume(isMidBatch, cursor);
  }

  private void processRecord(RecordBytes record) {
    if (!stamp.read(record)) {
      checker.reportCorruption(record);
      return;
    }
    checker.checkDelivery(stamp, record);
    if (processed != null) {
      processed.addStamp(stamp);
    }
    if (replay.isBacklog(stamp.getScheduledNanos(), pollNanos)) {
      backlogCount++;
      backlogBytes += record.getKeyLength() + record.getValueLength();
    }
    if (isHeadline && isOwnLane.test(stamp.getLaneId())) {
      thread.ownLatencies.recordLatency(pollNanos, stamp.getScheduledNanos());
    }
    thread.scheduledNanos[intactCount] = stamp.getScheduledNanos();
    thread.keyHashPrefixes[intactCount++] = stamp.getKeyHashPrefix();
  }
}
