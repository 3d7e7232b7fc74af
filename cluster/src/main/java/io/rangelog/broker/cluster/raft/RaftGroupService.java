package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.consensus.raft.RaftStateMachine;

/**
 * What a Raft group replicates, and what its leader does.
 *
 * @param <R> the result of applying a command
 */
interface RaftGroupService<R> extends RaftStateMachine<R> {
  /** Called when this member leads and has applied all commands of earlier terms. */
  Role startLeading(RaftNode<R> node);

  /** The leader's activity during one term. */
  interface Role {
    void onMessage(Sender sender, LeaderMessage message);

    void onBrokersChanged();

    void stop();
  }
}
