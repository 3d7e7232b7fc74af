package io.rangelog.bench.driver;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.RecordBatch;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a Rangelog consumer's records in its own frames, without copying them. */
final class RangelogConsumer implements DriverConsumer {
  private final Consumer consumer;
  private final RecordBytes view = new RecordBytes();
  private @Nullable RecordBatch batch;

  RangelogConsumer(Consumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public int poll(int maxRecordCount) {
    batch = consumer.pollNow(maxRecordCount);
    return batch.getRecordCount();
  }

  @Override
  public void readRecords(int recordCount, java.util.function.Consumer<RecordBytes> handler) {
    passRecords(Objects.requireNonNull(batch), recordCount, view, handler);
  }

  /** Passes the first {@code recordCount} records to {@code handler}, and returns the last one. */
  static @Nullable ConsumerRecord passRecords(
      Iterable<ConsumerRecord> batch,
      int recordCount,
      RecordBytes view,
      java.util.function.Consumer<RecordBytes> handler) {
    Iterator<ConsumerRecord> records = batch.iterator();
    ConsumerRecord record = null;
    for (int i = 0; i < recordCount; i++) {
      record = records.next();
      view.setKey(record.getArray(), record.getKeyOffset(), record.getKeyLength());
      view.setValue(record.getArray(), record.getValueOffset(), record.getValueLength());
      handler.accept(view);
    }
    return record;
  }

  @Override
  public SavedCursor saveCursor(int recordCount) {
    Cursor cursor = getCursorAfter(Objects.requireNonNull(batch), recordCount);
    return new SavedCursor(cursor.encode(), cursor.toBytes().length);
  }

  @Override
  public void notifyWhenReady(Runnable callback) {
    consumer.notifyWhenReady(callback);
  }

  @Override
  public void close() {
    consumer.close();
  }

  private static Cursor getCursorAfter(RecordBatch batch, int recordCount) {
    if (recordCount == batch.getRecordCount()) {
      return batch.getCursor();
    }
    Iterator<ConsumerRecord> records = batch.iterator();
    for (int i = 1; i < recordCount; i++) {
      records.next();
    }
    return batch.getCursorAfter(records.next());
  }
}
