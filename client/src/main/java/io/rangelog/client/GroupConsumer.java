package io.rangelog.client;

import static io.rangelog.client.Futures.awaitResult;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One worker of a consumer group. It reads the key slice that the group has assigned to it.
 * Thread-safe, but concurrent polls give no order between their batches.
 *
 * <p>A key moves to another worker once this one has committed every record that it polled for that
 * key, so a move repeats nothing. A worker that misses one of the timeouts of {@link GroupOptions}
 * is <em>replaced</em>: its keys restart at their last commit, its earlier batches can no longer be
 * committed, and it joins again by itself.
 *
 * <p>The size of a batch adapts to the time that the application took for the previous one, so that
 * a backlog does not exceed the processing timeout. The first batch has at most 16 records.
 *
 * <p>A poll throws {@link RangelogException} for a permanent error, as {@link Consumer} does, and
 * passes on what the {@link CheckpointStore} throws; the latter may be retried. After a {@link
 * DataLostException}, the next poll continues after the loss.
 */
public interface GroupConsumer extends AutoCloseable {
  default GroupBatch poll(Duration timeout) {
    return poll(timeout, Integer.MAX_VALUE);
  }

  /**
   * Returns at most {@code maxRecordCount} records as soon as there are any. Returns an empty batch
   * after {@code timeout}, or at once if the worker {@linkplain #isAtEnd is at its end}.
   */
  GroupBatch poll(Duration timeout, int maxRecordCount);

  default GroupBatch pollNow() {
    return pollNow(Integer.MAX_VALUE);
  }

  /**
   * Returns prefetched records, or none. It blocks only in a {@link CheckpointStore} or an {@link
   * AssignmentListener}.
   */
  GroupBatch pollNow(int maxRecordCount);

  /**
   * As {@link Consumer#notifyWhenReady}, but the next poll may always be empty. Without records,
   * the callback runs after about 5 s, so that the application commits an empty batch.
   */
  void notifyWhenReady(Runnable callback);

  /**
   * Stores in the cluster that {@code batch} and all earlier batches are processed. Commit empty
   * batches too: they may have advanced.
   *
   * @return false if this worker was replaced or rewound since the poll; the records after the last
   *     successful commit may then be delivered again
   * @throws IllegalStateException if the worker has a checkpoint store
   */
  default boolean commit(GroupBatch batch) {
    return awaitResult(commitAsync(batch));
  }

  CompletableFuture<Boolean> commitAsync(GroupBatch batch);

  /**
   * Commits {@code batch}, all earlier batches and {@code outputs} atomically. The outputs are
   * stored exactly once if the commit takes effect, and never otherwise. They reach their topics
   * shortly after it, even if this process ends. Commit each batch once, in the order of the polls.
   *
   * <p>After any result but true, the next poll continues at the group's last commit, and revokes
   * the keys of an {@link AssignmentListener}. Do not repeat the call.
   *
   * @return false if this worker was replaced or rewound since the poll, or the outcome is unknown
   * @throws RangelogException if an output was refused, as with {@link ErrorCode#TOPIC_NOT_FOUND}
   *     or {@link ErrorCode#PERMISSION_DENIED}. Neither the batch nor any output is then committed.
   *     If the worker itself has failed or is closed, the outcome is unknown.
   * @throws IllegalStateException if the worker has a checkpoint store, or an earlier commit has
   *     covered the records of {@code batch}
   */
  default boolean commit(GroupBatch batch, Outputs outputs) {
    return awaitResult(commitAsync(batch, outputs));
  }

  /** Later polls and commits need not wait for the result. Commits take effect in call order. */
  CompletableFuture<Boolean> commitAsync(GroupBatch batch, Outputs outputs);

  /**
   * Commits {@code batch} to the checkpoint store, by running {@code transaction} on this thread.
   * It is not run for an empty batch that has not advanced. If a batch is not committed in full
   * before the next poll, that poll resumes at the stored checkpoint, so the application may simply
   * continue after a false result or an exception.
   *
   * @return false if the transaction was not run or was rolled back, because the batch is outdated
   * @throws E what {@code transaction} throws
   * @throws IllegalStateException if the worker has no checkpoint store
   */
  <E extends Exception> boolean commit(GroupBatch batch, CheckpointTransaction<E> transaction)
      throws E;

  /** Makes the next poll resume at the last commit. Earlier batches can no longer be committed. */
  void rewind();

  /**
   * Returns whether {@link ConsumerOptions#stopAtEnd} is set, polls have returned every record of
   * this worker's keys up to that end, and no key is moving to or from this worker.
   */
  boolean isAtEnd();

  /** As {@link Consumer#getPrefetchedBytes}. */
  long getPrefetchedBytes();

  /**
   * Frees the prefetched records, and fetches none until the next poll. Earlier batches can still
   * be committed. Does nothing while a poll waits.
   */
  void discardPrefetchedRecords();

  /**
   * Sends the pending commits and outputs, and leaves the group, which frees the keys at once.
   * Commits nothing by itself. Completes normally, at the latest after the session timeout.
   */
  CompletableFuture<Void> closeAsync();

  @Override
  default void close() {
    awaitResult(closeAsync());
  }
}
