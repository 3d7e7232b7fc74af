package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.proto.StreamClosure;

/**
 * The state of a {@link StreamReplica}, with the data that is valid only in it.
 *
 * <pre>
 * Created --> Active --> Fenced --> Closed --> Deleted
 * </pre>
 *
 * <p>States may be skipped but never revisited. A copy that is found on disk starts fenced or
 * closed.
 */
sealed interface ReplicaState {
  /** Empty, and created by this process. It counts as fenced unless it gets a role at once. */
  record Created() implements ReplicaState {}

  /**
   * Leads or follows.
   *
   * @param advancing whether subscribers can expect further commits from this copy
   */
  record Active(ReplicaRole role, CommittedPrefix committed, boolean advancing)
      implements ReplicaState {}

  /** Acknowledges nothing. It still serves the blocks that it knew to be committed. */
  record Fenced(long committedPosition) implements ReplicaState {}

  record Closed(StreamClosure closure) implements ReplicaState {}

  record Deleted() implements ReplicaState {}

  /** A closure changes only with an accepted data loss (I4). */
  default boolean allowsTransition(ReplicaState next) {
    return switch (this) {
      case Created _ -> true;
      case Active active ->
          next instanceof Fenced
              || (next instanceof Active other && other.role().equals(active.role()));
      case Fenced _ -> next instanceof Closed || next instanceof Deleted;
      case Closed(StreamClosure closure) ->
          next instanceof Deleted
              || (next instanceof Closed other
                  && other.closure().getLossEpoch() > closure.getLossEpoch());
      case Deleted _ -> false;
    };
  }
}
