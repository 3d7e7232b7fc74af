package io.rangelog.broker.dataplane.replica;

/** The leader or follower of an active {@link StreamReplica}. */
public interface ReplicaRole {
  /** The replica's durable position has advanced. Never called after {@link #onStopped}. */
  void onDurable(long durablePosition);

  /** The replica was fenced, closed or deleted. */
  void onStopped();

  void onTick();
}
