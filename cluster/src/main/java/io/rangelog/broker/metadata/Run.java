package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;

/**
 * A sealed run: the stream owned {@code interval} in (startPosition, endPosition]. It spans any
 * number of segments, since splits and merges do not change the owner. It is empty if the stream
 * was recovered before it reached {@code startPosition}.
 *
 * @param lastRecordPosition at or above each record of the run, or 0. A recovery gives that of the
 *     whole stream, until a copy reports a lower one.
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

  public Run limitLastRecord(long maxPosition) {
    return new Run(
        streamId,
        interval,
        startPosition,
        endPosition,
        Math.min(lastRecordPosition, maxPosition),
        lost);
  }

  Run limitEnd(long maxPosition) {
    return new Run(
        streamId,
        interval,
        startPosition,
        Math.min(endPosition, maxPosition),
        lastRecordPosition,
        lost);
  }

  public boolean isEmpty() {
    return startPosition == endPosition;
  }
}
