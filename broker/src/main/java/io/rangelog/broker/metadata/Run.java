package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;

/**
 * A sealed run: the stream owned {@code interval} in (startPosition, endPosition]. It spans any
 * number of segments, since splits and merges do not change the owner. It is empty if the stream
 * was recovered before it reached {@code startPosition}.
 *
 * @param lastRecordPosition of the whole stream when the run was sealed, or 0
 */
public record Run(
    long streamId,
    HashInterval interval,
    long startPosition,
    long endPosition,
    long lastRecordPosition) {
  public boolean isEmpty() {
    return startPosition == endPosition;
  }
}
