package io.rangelog.storage.wal;

import java.nio.ByteBuffer;

/**
 * One record of the log. The disk thread copies the body, so it must never change.
 *
 * @param prefix a few bytes that recovery returns as the start of the body
 * @param effect for the log's listener to run once the record is durable
 */
public record LogRecord(byte type, ByteBuffer prefix, ByteBuffer body, Runnable effect) {
  private static final ByteBuffer EMPTY_PREFIX = ByteBuffer.allocate(0);

  public LogRecord(byte type, ByteBuffer body, Runnable effect) {
    this(type, EMPTY_PREFIX, body, effect);
  }

  /** Returns the size of the part that is never split: an int32 size, the type and the prefix. */
  int getHeaderBytes() {
    return Integer.BYTES + 1 + prefix.limit();
  }

  int getSizeBytes() {
    return getHeaderBytes() + body.remaining();
  }
}
