package io.rangelog.kafka;

import org.apache.kafka.common.errors.NotEnoughReplicasException;

/**
 * Decides whether a batch may follow a gap in its producer's sequences.
 *
 * <p>A producer that changes its listener sends new batches while earlier ones are still in flight
 * at the former listener. But it repeats a batch only once all earlier ones have completed. So a
 * batch that follows a gap is refused once, and its repetition is accepted.
 */
final class SequenceCheck {
  private static final int NO_SEQUENCE = -1;

  private int lastRefusedSequence = NO_SEQUENCE;

  static NotEnoughReplicasException createGapError() {
    return new NotEnoughReplicasException(
        "earlier batches of this producer may be in flight on another connection; repeat the batch");
  }

  /** Must follow every refusal, so that the batches behind it count as no repetitions. */
  void recordRefusal(int baseSequence) {
    lastRefusedSequence = baseSequence;
  }

  void recordSend() {
    lastRefusedSequence = NO_SEQUENCE;
  }

  boolean isRepetition(int baseSequence) {
    return lastRefusedSequence != NO_SEQUENCE
        && BatchSpan.computeDistance(lastRefusedSequence, baseSequence) <= 0;
  }

  boolean followsRefusedBatch(int baseSequence) {
    return lastRefusedSequence != NO_SEQUENCE && !isRepetition(baseSequence);
  }
}
