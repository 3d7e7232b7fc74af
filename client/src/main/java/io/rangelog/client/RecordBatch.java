package io.rangelog.client;

/** The immutable result of one poll. It stays valid after later polls and after close. */
public interface RecordBatch extends Iterable<ConsumerRecord> {
  int getRecordCount();

  default boolean isEmpty() {
    return getRecordCount() == 0;
  }

  /** Returns the cursor after this batch and all earlier ones. An empty batch may advance it. */
  Cursor getCursor();

  /**
   * Returns the cursor after {@code record} and everything that the consumer returned before it.
   *
   * @throws IllegalArgumentException if the record is not from this batch
   */
  Cursor getCursorAfter(ConsumerRecord record);
}
