package io.rangelog.broker.cluster.group;

import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.Messages;

/**
 * The state machine of the root group. Each command is the whole next state, so that applying it
 * depends on no policy and on no software version.
 */
final class RootService implements GroupService<ClusterState> {
  private final GroupEnvironment environment;
  private ClusterState state;

  RootService(GroupEnvironment environment) {
    this.environment = environment;
    this.state = environment.store().getInitialView().getState();
  }

  @Override
  public ClusterState apply(byte[] command) {
    long expectedVersion = state.getVersion() + 1;
    restoreSnapshot(command);
    if (state.getVersion() != expectedVersion) {
      throw new IllegalStateException(
          "cluster state version is " + state.getVersion() + ", expected " + expectedVersion);
    }
    return state;
  }

  /** Brokers may have cached the lost versions, so the next one must exceed them. */
  @Override
  public void onEntriesLost(long term) {
    restoreSnapshot(state.toBuilder().setVersion(state.getVersion() + term).build().toByteArray());
  }

  @Override
  public byte[] createSnapshot() {
    return state.toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    state = Messages.parse(ClusterState.parser(), snapshot);
    environment.stateSync().offerState(state);
  }

  @Override
  public Role startLeading(RaftNode<ClusterState> node) {
    return new RegistryLeader(environment, node, state);
  }
}
