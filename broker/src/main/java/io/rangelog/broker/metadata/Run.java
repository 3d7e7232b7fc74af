package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;

/**
 * A sealed run: the stream owned {@code interval} in (startPosition, endPosition]. It spans any
 * number of segments, since splits and merges do not change the owner. It is empty if the stream
 * was recovered before it reached {@code startPosition}.
 *
 * @param lastRecordPosition of the whole stream when the run was sealed, or 0
 * @param lost whether an operator has given up its records, if it had any
 */
public record Run(
    long streamId,
    HashInterval interval,
    long startPosition,
    long endPosition,
    long lastRecordPosition,
    boolean lost) {
  public Run(
      long streamId,
      HashInterval interval,
      long startPosition,
      long endPosition,
      long lastRecordPosition) {
    this(streamId, interval, startPosition, endPosition, lastRecordPosition, /* lost= */ false);
  }

  public boolean isEmpty() {
    return startPosition == endPosition;
  }
}
