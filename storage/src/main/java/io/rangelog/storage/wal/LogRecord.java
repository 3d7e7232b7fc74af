package io.rangelog.storage.wal;

import java.nio.ByteBuffer;

/**
 * One record of the log. The disk thread copies the body, so it must never change.
 *
 * @param effect for the log's listener to run once the record is durable
 */
public record LogRecord(byte type, ByteBuffer body, Runnable effect) {
  /** On disk, an int32 body size and the type precede the body. */
  static final int HEADER_BYTES = Integer.BYTES + 1;

  int getSizeBytes() {
    return HEADER_BYTES + body.remaining();
  }
}
