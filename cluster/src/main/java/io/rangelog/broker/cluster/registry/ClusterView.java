package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.RegistryPosition;
import io.rangelog.broker.cluster.replicaset.ReplicaSetPlanner;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One immutable version of the cluster state, indexed by broker ID. */
public final class ClusterView {
  /** The group number of the root group. Topic shards are numbered from 0. */
  public static final int ROOT_GROUP = -1;

  /** The view of a broker that has no cluster yet. */
  public static final ClusterView EMPTY = new ClusterView(ClusterState.getDefaultInstance());

  private final ClusterState state;
  private final Map<Integer, Registration> brokersById = new TreeMap<>();
  private @Nullable ReplicaSets replicaSets;

  public ClusterView(ClusterState state) {
    this.state = state;
    for (Registration broker : state.getBrokersList()) {
      brokersById.put(broker.getEndpoint().getBrokerId(), broker);
    }
  }

  public ClusterState getState() {
    return state;
  }

  public long getClusterId() {
    return state.getClusterId();
  }

  public long getVersion() {
    return state.getVersion();
  }

  public FeatureVersion getFeatureVersion() {
    return FeatureVersion.fromNumber(state.getFeatureVersion());
  }

  /** Returns whether the next version may finalize the upgrade. */
  public boolean isUpgradePrepared() {
    return state.getPreparedFeatureVersion() != 0;
  }

  /** Returns the ID of the last restore of the whole cluster, or 0. */
  public long getRestoreId() {
    return state.getRestoresCount() == 0 ? 0 : state.getRestoresList().getLast().getId();
  }

  public RegistryPosition getPosition() {
    return RegistryPosition.newBuilder()
        .setRestoreId(getRestoreId())
        .setVersion(getVersion())
        .build();
  }

  /** Returns false if a restore separates this history from the state at {@code position}. */
  public boolean containsPosition(RegistryPosition position) {
    long restoreId = 0;
    for (ClusterState.Restore restore : state.getRestoresList()) {
      if (restoreId == position.getRestoreId()) {
        return position.getVersion() <= restore.getBaseVersion();
      }
      restoreId = restore.getId();
    }
    return restoreId == position.getRestoreId();
  }

  /** Returns the registered brokers in ID order. */
  public List<Registration> getBrokers() {
    return state.getBrokersList();
  }

  /** Until the registry stores replica sets, every broker derives the same ones from it. */
  public ReplicaSets getReplicaSets() {
    if (replicaSets == null) {
      replicaSets =
          state.getReplicaSetsCount() > 0
              ? ReplicaSets.fromProtos(state.getReplicaSetsList())
              : ReplicaSetPlanner.planSets(
                  ReplicaSets.NONE,
                  ReplicaSetUpdater.listMembers(getBrokers(), DeclaredLosses.NONE));
    }
    return replicaSets;
  }

  public @Nullable Registration findBroker(int brokerId) {
    return brokersById.get(brokerId);
  }

  /** Returns the registered disk of {@code brokerId}, or 0. */
  public long getDiskId(int brokerId) {
    Registration broker = findBroker(brokerId);
    return broker == null ? 0 : broker.getDiskId();
  }

  /** Returns ACTIVE also for a broker that is not registered. */
  public BrokerMode getMode(int brokerId) {
    Registration broker = findBroker(brokerId);
    return broker == null ? BrokerMode.ACTIVE : broker.getMode();
  }

  public boolean isRetired(int brokerId, long diskId) {
    Registration broker = findBroker(brokerId);
    return broker != null && broker.getRetiredDiskIdsList().contains(diskId);
  }

  public int getShardCount() {
    return Math.max(0, state.getGroupsCount() - 1);
  }

  public boolean hasGroup(int group) {
    return group >= ROOT_GROUP && group < state.getGroupsCount() + ROOT_GROUP;
  }

  /** Returns the brokers that should be the group's members, the preferred leader first. */
  public List<Integer> getPlacement(int group) {
    return state.getGroups(group - ROOT_GROUP).getBrokerIdsList();
  }

  /** Returns the voters of a shard that may not have followed its placement, or else none. */
  public List<Integer> getPreviousVoterIds(int group) {
    return state.getGroups(group - ROOT_GROUP).getPreviousVoterIdsList();
  }
}
