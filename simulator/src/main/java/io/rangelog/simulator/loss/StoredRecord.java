package io.rangelog.simulator.loss;

import io.rangelog.simulator.history.SentRecord;

/**
 * One appearance of a record in a stream. The retry of a lost record is a second one.
 *
 * @param appendNanos when the first broker appended it
 */
record StoredRecord(SentRecord record, long streamId, long position, long appendNanos) {
  @Override
  public String toString() {
    return "%s at position %d of stream %d, appended at %d ns"
        .formatted(record, position, streamId, appendNanos);
  }
}
