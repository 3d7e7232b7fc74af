package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.RecordBatch;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A plain consumer's batch, or a prefix of it, with what is needed to commit it. */
final class WorkerBatch implements GroupBatch {
  /**
   * The state of the worker at a poll.
   *
   * @param epoch identifies the reads between two rewinds of one worker
   * @param startPositions all owned keys, at the positions where the consumer started. It keeps
   *     revoked keys in the commit of a batch that was polled after their revocation.
   * @param timeline of {@code startPositions} and of the batch's cursors
   * @param checkpoint what the checkpoint store is expected to hold
   */
  record Origin(
      Object epoch,
      long workerId,
      long generation,
      IntervalMap<Long> startPositions,
      Timeline timeline,
      @Nullable Checkpoint checkpoint) {}

  private final Origin origin;
  private final @Nullable RecordBatch records;
  private final int recordCount;

  /** Not null if this is a proper prefix of {@code records}. */
  private final @Nullable ConsumerRecord lastRecord;

  WorkerBatch(Origin origin, @Nullable RecordBatch records) {
    this(origin, records, records == null ? 0 : records.getRecordCount(), null);
  }

  private WorkerBatch(
      Origin origin,
      @Nullable RecordBatch records,
      int recordCount,
      @Nullable ConsumerRecord lastRecord) {
    this.origin = origin;
    this.records = records;
    this.recordCount = recordCount;
    this.lastRecord = lastRecord;
  }

  Origin getOrigin() {
    return origin;
  }

  /** Returns the positions after this batch and all earlier ones. */
  IntervalMap<Long> computePositions() {
    if (records == null) {
      return origin.startPositions();
    }
    return PositionMaps.mergePositions(
        origin.startPositions(),
        GroupId.toPositions(
            lastRecord == null ? records.getCursor() : records.getCursorAfter(lastRecord)));
  }

  @Override
  public Iterator<ConsumerRecord> iterator() {
    if (records == null) {
      return Collections.emptyIterator();
    }
    return lastRecord == null
        ? records.iterator()
        : StreamSupport.stream(records.spliterator(), false).limit(recordCount).iterator();
  }

  @Override
  public int getRecordCount() {
    return recordCount;
  }

  @Override
  public long getGeneration() {
    return origin.generation();
  }

  @Override
  public WorkerBatch withoutRecords() {
    return new WorkerBatch(
        new Origin(
            origin.epoch(),
            origin.workerId(),
            origin.generation(),
            computePositions(),
            origin.timeline(),
            origin.checkpoint()),
        null);
  }

  @Override
  public WorkerBatch truncateAfter(ConsumerRecord record) {
    int prefixCount = 0;
    for (ConsumerRecord candidate : this) {
      prefixCount++;
      if (candidate.equals(record)) {
        return prefixCount == recordCount
            ? this
            : new WorkerBatch(origin, records, prefixCount, record);
      }
    }
    throw new IllegalArgumentException(
        "the record appended at " + record.getAppendTime() + " is not from this batch");
  }
}
