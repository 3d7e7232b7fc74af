package io.rangelog.broker.cluster.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaSetUpdaterTest {
  private final ReplicaSetUpdater updater = new ReplicaSetUpdater();

  @Test
  void finalizationStoresTheSetsThatTheBrokersHaveDerived() {
    ClusterState.Builder state = createState(FeatureVersion.V0_4);
    ReplicaSets derivedSets = updateSets(state);
    assertThat(state.getReplicaSetsList()).isEmpty();

    updateSets(state.setFeatureVersion(FeatureVersion.V0_5.getNumber()));

    assertThat(state.getReplicaSetsList()).hasSize(2).isEqualTo(derivedSets.toProtos());
  }

  @Test
  void onlyADecommissionRemovesABroker() {
    ClusterState.Builder state = createState(FeatureVersion.V0_5);
    ReplicaSets initialSets = updateSets(state);

    state.getBrokersBuilder(4).setMode(BrokerMode.DRAINED).setAbsent(true);
    assertThat(updateSets(state)).isEqualTo(initialSets);

    state.getBrokersBuilder(4).setMode(BrokerMode.DECOMMISSIONING);
    assertThat(updateSets(state).listBrokerIdsInOrder()).containsExactly(0, 1, 2, 3, 5);
  }

  @Test
  void brokersOfOneAdvertisedHostShareAMachineUnlessTheyNameTheirOwn() {
    ClusterState.Builder state = createState(FeatureVersion.V0_5);
    state
        .getBrokersBuilderList()
        .forEach(
            broker ->
                broker
                    .getEndpointBuilder()
                    .setRack("rack")
                    .setAddress(
                        "host-%d:%d"
                            .formatted(
                                broker.getEndpoint().getBrokerId() / 2,
                                7400 + broker.getEndpoint().getBrokerId())));
    assertThat(updateSets(state).getSetsOfBroker(0).getFirst().brokerIds())
        .isEqualTo(List.of(0, 2, 4));

    state.getBrokersBuilder(2).setMachineId("host-0");
    state.getBrokersBuilder(1).setMachineId("host-1");

    assertThat(updateSets(state).areInOneSet(0, 2)).isFalse();
  }

  private ReplicaSets updateSets(ClusterState.Builder state) {
    updater.updateSets(state, DeclaredLosses.NONE);
    return new ClusterView(state.build()).getReplicaSets();
  }

  private static ClusterState.Builder createState(FeatureVersion version) {
    ClusterState.Builder state = ClusterState.newBuilder().setFeatureVersion(version.getNumber());
    for (int id = 0; id < 6; id++) {
      state
          .addBrokersBuilder()
          .getEndpointBuilder()
          .setBrokerId(id)
          .setRack("rack-" + id % 3)
          .setAddress("host-" + id + ":7400");
    }
    return state;
  }
}
