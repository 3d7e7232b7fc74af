package io.rangelog.client;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Keeps the cursor of a consumer group beside the application's output, so that both change in one
 * transaction. It is a table of {@link Checkpoint}s whose key is (topic, group, generation), and it
 * needs no knowledge of key slices.
 *
 * <p>Before a worker reads under a new generation, it <em>claims</em> its keys through {@link
 * #updateCheckpoints}: it cuts them out of the older checkpoints, and stores them under its own
 * generation. A commit is a {@link CheckpointTransaction}, which compares the generation and the
 * cursor. A claim changes or removes every checkpoint that it takes keys from, so their owners can
 * commit neither output nor cursor afterwards. Exactly-once output thus depends only on the
 * atomicity of these two operations, and not on timeouts or on the cluster's view of the group.
 */
@FunctionalInterface
public interface CheckpointStore {
  /**
   * Reads all checkpoints of the group, in any order, and durably replaces them with the result of
   * {@code update}. The call must be serializable with every other such call for the group, even
   * while it has no checkpoints, and with every commit of a checkpoint that it changes or removes.
   *
   * <p>{@code update} has no side effects outside the worker and returns untouched checkpoints
   * unchanged. A store that retries may call it again; the last result must be the stored one. If
   * it throws, nothing may be stored. The call runs on the polling thread and may block. If it
   * throws, its outcome may be unknown, and the next poll repeats it.
   */
  void updateCheckpoints(String topic, String group, UnaryOperator<List<Checkpoint>> update);

  /**
   * Returns a random number that was stored when the store was created, and that its backups
   * include, or 0 if there is none. With an ID, the cluster remembers that the group has used a
   * store, so that an empty one is refused even before the first commit. It is called before each
   * {@link #updateCheckpoints}, and may block and throw in the same way.
   */
  default long readStoreId() {
    return 0;
  }
}
