package io.rangelog.kafka;

import java.util.concurrent.CompletableFuture;

/**
 * Gives the batches of one {@link PartitionProducer} their native sequences, and refuses those that
 * could be stored twice or out of order.
 *
 * <p>A <i>run</i> is a series of consecutive batches on one connection, none of which has failed.
 * One native producer sends them, which keeps each key's stored records a prefix.
 */
interface Sequencer {
  /** Returns whether {@code batch} follows the last batch that was sent. */
  boolean continuesRun(Batch batch);

  /**
   * Blocks until {@code batch} may be the first of a run of {@code producer}, or throws.
   *
   * @param isLastSender whether no other connection of the listener has sent a later batch
   */
  void admitRun(Batch batch, RecordSender producer, boolean isLastSender, Deadline deadline);

  /** Returns the native sequence of the first record of an admitted or continuing batch. */
  long assignSequences(Batch batch, CompletableFuture<?> outcome);

  /**
   * Returns the check that must pass if a record of the batch that was last assigned is a
   * duplicate. It may block, and may run on any thread.
   */
  Runnable createDuplicateCheck(Deadline deadline);

  /** Follows each batch that was not sent. */
  void recordRefusal(Batch batch);
}
