package io.rangelog.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads one topic, or the key slice of its start cursor. Records of one key arrive in acknowledged
 * order. Thread-safe, but concurrent polls give no order between their batches.
 *
 * <p>Broker failures only delay records. A poll throws {@link RangelogException} for a permanent
 * error ({@link ErrorCode#CURSOR_EXPIRED}, {@link ErrorCode#TOPIC_NOT_FOUND}), after the records
 * that were fetched before it, and every later poll throws it again. A {@link DataLostException}
 * has a cursor from which a new consumer can continue.
 */
public interface Consumer extends AutoCloseable {
  default RecordBatch poll(Duration timeout) {
    return poll(timeout, Integer.MAX_VALUE);
  }

  /**
   * Returns at most {@code maxRecordCount} records as soon as there are any. Returns an empty batch
   * after {@code timeout}, or at once if the consumer {@linkplain #isAtEnd is at its end}.
   */
  RecordBatch poll(Duration timeout, int maxRecordCount);

  default RecordBatch pollNow() {
    return pollNow(Integer.MAX_VALUE);
  }

  /** Returns at most {@code maxRecordCount} prefetched records, or none, without blocking. */
  RecordBatch pollNow(int maxRecordCount);

  /**
   * Runs {@code callback} once, on an I/O thread and never inline, when {@link #pollNow} would
   * return records, throw a permanent error, or leave the consumer at its end. That may already be
   * the case, and near the end the poll may still be empty. It replaces a callback that has not run
   * yet; {@link #close} discards it.
   */
  void notifyWhenReady(Runnable callback);

  /** Returns the cursor after the last polled batch, or the start cursor before the first poll. */
  Cursor getCursor();

  /** Returns the cursor at which this consumer stops, or null if it reads forever. */
  @Nullable Cursor getEnd();

  /**
   * Returns whether {@link ConsumerOptions#stopAtEnd} is set and polls have returned every record
   * up to that end.
   */
  boolean isAtEnd();

  /**
   * Returns the memory of the records that were fetched and not yet polled. It can exceed {@link
   * ConsumerOptions#prefetchBytes} by one frame per broker.
   */
  long getPrefetchedBytes();

  /** Closes the connections and discards prefetched records. Does not block. */
  @Override
  void close();
}
