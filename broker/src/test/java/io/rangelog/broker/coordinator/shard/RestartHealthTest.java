package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.GetHealth;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartHealthTest {
  private final FakeCluster cluster = new FakeCluster(3);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rebootedReplicaIsMissingBeforeAnyReportArrives(int replicaIndex) {
    cluster.createTopic(1);
    cluster.runForSeconds(5);
    assertThat(listMissingBrokerIds()).isEmpty();
    FakeBroker rebooted = cluster.getReplica(cluster.getStream(), replicaIndex);

    cluster.lossProbability = 1;
    rebooted.restart();

    assertThat(listMissingBrokerIds()).containsExactly(rebooted.brokerId);
  }

  private List<Integer> listMissingBrokerIds() {
    return cluster
        .executeRequest(cluster.createRequest().setGetHealth(GetHealth.getDefaultInstance()))
        .getHealth()
        .getFindingsList()
        .stream()
        .flatMap(finding -> finding.getMissingBrokerIdsList().stream())
        .toList();
  }
}
