package io.rangelog.bench.driver;

import java.util.function.Consumer;

/** One consumer, used by one thread at a time. Only {@link #close} may block. */
public interface DriverConsumer extends AutoCloseable {
  /** Replaces the current batch with the next one, and returns its record count. */
  int poll(int maxRecordCount);

  /** Passes the first {@code recordCount} records of the current batch to {@code handler}. */
  void readRecords(int recordCount, Consumer<RecordBytes> handler);

  /** Returns the cursor after the first {@code recordCount} records of the current batch. */
  SavedCursor saveCursor(int recordCount);

  /** Runs {@code callback} once, on any thread, when a poll would return records or fail. */
  void notifyWhenReady(Runnable callback);

  @Override
  void close();

  /** A cursor as text, and the size of its binary form. */
  record SavedCursor(String text, int sizeBytes) {}
}
