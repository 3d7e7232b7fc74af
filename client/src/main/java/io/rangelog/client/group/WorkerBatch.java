package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.consume.PolledBatch;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Supplier;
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

  /** Null if the batch says nothing about the consumer's progress. */
  private final @Nullable Supplier<IntervalMap<Long>> consumerPositions;

  /** Most batches are never committed themselves, so this is computed on demand. */
  private volatile @Nullable IntervalMap<Long> positionMap;

  WorkerBatch(Origin origin, @Nullable PolledBatch records) {
    this(
        origin,
        records,
        records == null ? 0 : records.getRecordCount(),
        records == null ? null : records.createPositionsSupplier());
  }

  private WorkerBatch(
      Origin origin,
      @Nullable RecordBatch records,
      int recordCount,
      @Nullable Supplier<IntervalMap<Long>> consumerPositions) {
    this.origin = origin;
    this.records = records;
    this.recordCount = recordCount;
    this.consumerPositions = consumerPositions;
  }

  Origin getOrigin() {
    return origin;
  }

  /** Returns the positions after this batch and all earlier ones. They must not be modified. */
  IntervalMap<Long> computePositions() {
    IntervalMap<Long> result = positionMap;
    if (result == null) {
      result =
          consumerPositions == null
              ? origin.startPositions()
              : PositionMaps.mergePositions(origin.startPositions(), consumerPositions.get());
      positionMap = result;
    }
    return result;
  }

  @Override
  public Iterator<ConsumerRecord> iterator() {
    if (records == null) {
      return Collections.emptyIterator();
    }
    return recordCount == records.getRecordCount()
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
    return new WorkerBatch(origin, null, 0, consumerPositions);
  }

  @Override
  public WorkerBatch truncateAfter(ConsumerRecord record) {
    int prefixCount = 0;
    for (ConsumerRecord candidate : this) {
      prefixCount++;
      if (candidate.equals(record)) {
        IntervalMap<Long> prefixPositions =
            GroupId.toPositions(Objects.requireNonNull(records).getCursorAfter(record));
        return prefixCount == recordCount
            ? this
            : new WorkerBatch(origin, records, prefixCount, () -> prefixPositions);
      }
    }
    throw new IllegalArgumentException(
        "the record appended at " + record.getAppendTime() + " is not from this batch");
  }
}
