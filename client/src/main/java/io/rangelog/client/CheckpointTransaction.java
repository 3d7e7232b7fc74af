package io.rangelog.client;

import java.util.function.BooleanSupplier;

/**
 * Writes the application's output for one batch, and its checkpoint, to a {@link CheckpointStore}.
 *
 * @param <E> the exception of the store or the application
 */
@FunctionalInterface
public interface CheckpointTransaction<E extends Exception> {
  /**
   * If the group's stored checkpoints contain {@code expected}, equal in both generation and
   * cursor, then atomically and durably replaces it with {@code next}, writes the output, and
   * returns true. Otherwise writes nothing and returns false. After an exception the outcome may be
   * unknown, and the transaction may even complete later.
   *
   * @param next has the generation of {@code expected}
   */
  boolean commit(String topic, String group, Checkpoint expected, Checkpoint next) throws E;

  /**
   * What a worker calls. No claim fences a replaced worker before another worker has polled, so its
   * output could otherwise enter a table that is being rebuilt after a reset. Override this to ask
   * {@code isOwner} last, while the transaction holds its locks, which also covers a pause in it.
   *
   * @param isOwner returns false if the cluster may have replaced the worker
   */
  default boolean commit(
      String topic, String group, Checkpoint expected, Checkpoint next, BooleanSupplier isOwner)
      throws E {
    return isOwner.getAsBoolean() && commit(topic, group, expected, next);
  }
}
