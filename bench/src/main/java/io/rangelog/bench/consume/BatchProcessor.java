package io.rangelog.bench.consume;

import io.rangelog.bench.check.DeliveryChecker;
import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.measure.BoundaryLatency;
import io.rangelog.bench.measure.LatencySeries;
import io.rangelog.bench.measure.ReplayMeter;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.ConsumerClass;
import java.util.IdentityHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks and times the batches of one worker. */
final class BatchProcessor {
  /** Bounds how long ago the clock was read when a record is timed. */
  static final int MAX_RECORD_COUNT = 1024;

  /** The buffers and recorders of one thread. */
  static final class ThreadState {
    private final long[] scheduledNanos = new long[MAX_RECORD_COUNT];
    private final int[] keyHashPrefixes = new int[MAX_RECORD_COUNT];
    private final BoundaryLatency.Log boundaryLog;
    private final LatencySeries.Recorder ownLatencies;
    private final Timeline timeline;
    private final IdentityHashMap<ConsumerClass, LatencySeries.Recorder> recorders =
        new IdentityHashMap<>();

    ThreadState(BoundaryLatency.Log boundaryLog, Timeline timeline) {
      this.timeline = timeline;
      this.ownLatencies = timeline.getOwnDelivery().createRecorder();
      this.boundaryLog = boundaryLog;
    }

    private LatencySeries.Recorder getOrCreateRecorder(ConsumerClass spec) {
      return recorders.computeIfAbsent(spec, _ -> timeline.getDelivery(spec).createRecorder());
    }
  }

  private final int topicIndex;
  private final boolean isHeadline;
  private final Stamp stamp;
  private final DeliveryChecker checker;
  private final ConsumerClass spec;
  private final ReplayMeter replay;
  private final IntPredicate isOwnLane;
  private final Supplier<ThreadState> threadStates;

  /** Null outside a group. */
  private final @Nullable ProcessedStamps processed;

  private long pollNanos;
  private long lastScheduledNanos;
  private int intactCount;
  private int backlogCount;
  private long backlogBytes;

  BatchProcessor(
      WorkerPlan plan,
      Stamp stamp,
      DeliveryChecker checker,
      ReplayMeter replay,
      IntPredicate isOwnLane,
      Supplier<ThreadState> threadStates,
      @Nullable ProcessedStamps processed) {
    this.processed = processed;
    this.topicIndex = plan.topicIndex();
    this.isHeadline = plan.consumerClass().isHeadline();
    this.stamp = stamp;
    this.checker = checker;
    this.spec = plan.consumerClass();
    this.replay = replay;
    this.isOwnLane = isOwnLane;
    this.threadStates = threadStates;
  }

  /** Processes the first {@code recordCount} records of a batch polled at {@code nowNanos}. */
  void processBatch(DriverConsumer consumer, int recordCount, long nowNanos) {
    ThreadState thread = threadStates.get();
    pollNanos = nowNanos;
    intactCount = 0;
    synchronized (checker) {
      consumer.readRecords(recordCount, record -> processRecord(record, thread));
    }
    lastScheduledNanos = intactCount == 0 ? 0 : thread.scheduledNanos[intactCount - 1];
    thread.getOrCreateRecorder(spec).recordLatencies(nowNanos, thread.scheduledNanos, intactCount);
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
    return lastScheduledNanos;
  }

  void noteResume(boolean isMidBatch, String cursor) {
    checker.noteResume(isMidBatch, cursor);
  }

  private void processRecord(RecordBytes record, ThreadState thread) {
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
