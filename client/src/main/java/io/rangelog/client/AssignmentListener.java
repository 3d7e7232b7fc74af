package io.rangelog.client;

/**
 * Tells a worker for which keys it may keep state. The methods run inside a poll, on its thread.
 * The processing timeout is suspended meanwhile, and the poll passes on what they throw.
 *
 * <p>For each key, the two calls alternate. Between them, the worker's polls return each record of
 * that key once and in order, and no other worker can commit one. A rewind, a replacement of the
 * worker and a restore of the topic therefore revoke all keys, and assign those that the worker
 * still has. Closing the worker calls neither method.
 */
public interface AssignmentListener {
  /**
   * Runs before a poll returns a record of {@code keys}, and after all committed outputs for them
   * are stored. If it throws, the next poll revokes {@code keys} and assigns them again.
   */
  void onAssigned(KeySet keys);

  /**
   * The application must discard its state for {@code keys}. In a planned move, this returns before
   * the next worker gets them. A replaced worker learns of it later, and can commit nothing for
   * them meanwhile. If it throws, the next poll calls it again.
   */
  void onRevoked(KeySet keys);
}
