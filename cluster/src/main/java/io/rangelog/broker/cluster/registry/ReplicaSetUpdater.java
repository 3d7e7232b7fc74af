package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.cluster.replicaset.ReplicaSetPlanner;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;

/**
 * Keeps the registry's replica sets in line with its brokers, during one term of the root group's
 * leader. A broker that is down or drained is expected back, so it changes no set.
 */
public final class ReplicaSetUpdater {
  private List<BrokerLocation> plannedMembers = List.of();

  /** Updates the sets of {@code next}, which the caller must propose. */
  public void updateSets(ClusterState.Builder next, DeclaredLosses losses) {
    if (!FeatureVersion.fromNumber(next.getFeatureVersion()).isAtLeast(FeatureVersion.V0_5)) {
      return;
    }
    List<BrokerLocation> members = listMembers(next.getBrokersList(), losses);
    if (!members.equals(plannedMembers)) {
      plannedMembers = members;
      ReplicaSets sets =
          ReplicaSetPlanner.planSets(ReplicaSets.fromProtos(next.getReplicaSetsList()), members);
      next.clearReplicaSets().addAllReplicaSets(sets.toProtos());
    }
  }

  static List<BrokerLocation> listMembers(List<Registration> brokers, DeclaredLosses losses) {
    return brokers.stream()
        .filter(
            broker ->
                !BrokerModes.isLeaving(broker.getMode()) && !losses.isLost(broker.getDiskId()))
        .map(BrokerLocation::fromRegistration)
        .toList();
  }
}
