package io.rangelog.broker.cluster;

/**
 * The replicated state of one shard, on each of its Raft members. Used on the control loop.
 *
 * @param <R> the result of applying a command
 */
public interface ShardStateMachine<R> {
  /** Applies a committed command. The outcome depends only on the state and the command. */
  R apply(byte[] command);

  byte[] createSnapshot();

  /** Replaces the whole state. Never called while a coordinator runs. */
  void restoreSnapshot(byte[] snapshot);

  /** Called when this member has become leader and has applied all commands of earlier terms. */
  ShardCoordinator startCoordinator(ShardContext<R> context);
}
