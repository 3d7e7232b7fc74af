package io.rangelog.client.consume;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.RecordBatch;
import io.rangelog.protocol.IntervalMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** The records of one poll, and the cursor after them. */
public final class PolledBatch implements RecordBatch {
  private final Object batchToken;
  private final List<ConsumerRecord> records;
  private final CursorHistory cursorAfter;

  PolledBatch(Object batchToken, List<ConsumerRecord> records, CursorHistory cursorAfter) {
    this.batchToken = batchToken;
    this.records = records;
    this.cursorAfter = cursorAfter;
  }

  @Override
  public Iterator<ConsumerRecord> iterator() {
    // An unmodifiable wrapper would add a call site that is megamorphic in most applications.
    Iterator<ConsumerRecord> iterator = records.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return iterator.hasNext();
      }

      @Override
      public ConsumerRecord next() {
        return iterator.next();
      }
    };
  }

  @Override
  public int getRecordCount() {
    return records.size();
  }

  @Override
  public Cursor getCursor() {
    return cursorAfter.computeCursor();
  }

  /** Computes the positions of {@link #getCursor} on demand, and keeps no record alive. */
  public Supplier<IntervalMap<Long>> createPositionsSupplier() {
    CursorHistory history = cursorAfter;
    return () -> history.computeTopicCursor().positions();
  }

  @Override
  public Cursor getCursorAfter(ConsumerRecord record) {
    if (!(record instanceof PolledRecord polled
        && polled.getOrigin().batchToken().equals(batchToken))) {
      throw new IllegalArgumentException(
          "the record appended at " + record.getAppendTime() + " is not from this batch");
    }
    PolledRecord.Origin origin = polled.getOrigin();
    return origin
        .cursorBefore()
        .advanceIntervals(origin.intervals(), polled.getAppendTimeNanos())
        .computeCursor();
  }
}
