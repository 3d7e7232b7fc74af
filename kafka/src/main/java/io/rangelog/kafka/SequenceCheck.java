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
  private static final long NO_SEQUENCE = -1;

  private long nextSequence;
  private long firstRefusedSequence = NO_SEQUENCE;

  boolean acceptBatch(int baseSequence, int recordCount) {
    if (baseSequence > nextSequence && baseSequence > firstRefusedSequence) {
      if (firstRefusedSequence == NO_SEQUENCE) {
        firstRefusedSequence = baseSequence;
      }
      return false;
    }
    firstRefusedSequence = NO_SEQUENCE;
    nextSequence = (long) baseSequence + recordCount;
    return true;
  }
}
