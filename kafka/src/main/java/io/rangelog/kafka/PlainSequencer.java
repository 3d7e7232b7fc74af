package io.rangelog.kafka;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.UnknownProducerIdException;

/**
 * Keeps the Kafka sequences of a producer with a plain ID, so that a listener of release 0.3.0
 * recognizes the same repetitions. It cannot tell which record a stored sequence belongs to.
 */
final class PlainSequencer implements Sequencer {
  /** Kafka's sequences wrap at 2^31, after which new records would count as duplicates. */
  static final int MAX_BASE_SEQUENCE = 1 << 30;

  private final SequenceCheck sequenceCheck = new SequenceCheck();
  private long nextSequence;
  private CompletableFuture<?> lastOutcome = CompletableFuture.allOf();

  @Override
  public boolean continuesRun(Batch batch) {
    return batch.baseSequence() == nextSequence && nextSequence <= MAX_BASE_SEQUENCE;
  }

  @Override
  public void admitRun(
      Batch batch, RecordSender producer, boolean isLastSender, Deadline deadline) {
    int baseSequence = batch.baseSequence();
    if (baseSequence > (lastOutcome.isCompletedExceptionally() ? 0 : nextSequence)
        && !sequenceCheck.isRepetition(baseSequence)) {
      throw SequenceCheck.createGapError();
    }
    if (baseSequence > MAX_BASE_SEQUENCE) {
      throw new UnknownProducerIdException(
          "sequences end at " + MAX_BASE_SEQUENCE + "; start a new producer epoch");
    }
  }

  @Override
  public long assignSequences(Batch batch, CompletableFuture<?> outcome) {
    sequenceCheck.recordSend();
    nextSequence = (long) batch.baseSequence() + batch.recordCount();
    lastOutcome = outcome;
    return batch.baseSequence();
  }

  @Override
  public Runnable createDuplicateCheck(Deadline deadline) {
    return () -> {};
  }

  @Override
  public void recordRefusal(Batch batch) {
    sequenceCheck.recordRefusal(batch.baseSequence());
  }
}
