package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.Messages;

/**
 * The state machine of the root group. Each command is the whole next state, so that applying it
 * depends on no policy and on no software version.
 */
final class RootService implements RaftGroupService<ClusterState> {
  private final GroupEnvironment environment;
  private final LeaderTable leaders;
  private ClusterState state;

  // Each is set until the next command, in which the leader reacts to it.
  private boolean entriesLost;
  private boolean clusterRestored;

  RootService(GroupEnvironment environment, LeaderTable leaders) {
    this.environment = environment;
    this.leaders = leaders;
    this.state = environment.store().getInitialView().getState();
  }

  @Override
  public ClusterState apply(byte[] command) {
    long previousVersion = state.getVersion();
    loadSnapshot(command);
    if (state.getVersion() <= previousVersion) {
      throw new IllegalStateException(
          "cluster state version is "
              + state.getVersion()
              + ", expected more than "
              + previousVersion);
    }
    return state;
  }

  @Override
  public void onEntriesLost(long term) {
    entriesLost = true;
  }

  @Override
  public void onClusterRestored(Watermarks watermarks) {
    clusterRestored = true;
  }

  @Override
  public byte[] createSnapshot() {
    return state.toByteArray();
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    state = Messages.parse(ClusterState.parser(), snapshot);
    entriesLost = false;
    clusterRestored = false;
    environment.stateSync().offerState(state);
  }

  @Override
  public Role startLeading(RaftNode<ClusterState> node) {
    return new RegistryLeader(
        environment, leaders, node, state, createNextState(node.getStatus().term()));
  }

  /**
   * Returns the state that a new leader must commit first, or the present one. The cache holds a
   * committed state too, which is newer if the log has lost entries.
   */
  private ClusterState createNextState(long term) {
    ClusterView cached = environment.store().getView();
    boolean isCacheNewer =
        cached.getVersion() > state.getVersion()
            && (entriesLost || cached.containsPosition(new ClusterView(state).getPosition()));
    if (!isCacheNewer && !entriesLost && !clusterRestored) {
      return state;
    }
    ClusterState base = isCacheNewer ? cached.getState() : state;
    // A silent broker may have cached further lost versions, so the next one must exceed them.
    ClusterState.Builder next =
        base.toBuilder().setVersion(base.getVersion() + (entriesLost ? term : 1));
    if (clusterRestored) {
      next.addRestoresBuilder().setId(term).setBaseVersion(base.getVersion());
    }
    return next.build();
  }
}
