package io.rangelog.client;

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
}
