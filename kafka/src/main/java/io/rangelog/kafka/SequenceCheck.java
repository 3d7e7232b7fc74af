package io.rangelog.kafka;

/**
 * Decides whether the batch of an idempotent producer can be sent without overtaking an earlier
 * one.
 *
 * <p>A producer that changes its listener sends new batches while earlier ones are still in flight
 * at the former listener. Kafka detects that from its log, which this listener does not have. But a
 * producer repeats a batch only once all earlier ones have completed. So a batch that follows a gap
 * on this connection is refused once, and its repetition is accepted.
 */
final class SequenceCheck {
  private long nextSequence;
  private long lastRefusedSequence;

  boolean acceptBatch(int baseSequence, int recordCount) {
    if (baseSequence > nextSequence && baseSequence > lastRefusedSequence) {
      lastRefusedSequence = baseSequence;
      return false;
    }
    nextSequence = (long) baseSequence + recordCount;
    return true;
  }
}
