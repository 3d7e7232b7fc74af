package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class MachineSpreadTest {
  @Test
  void closedStreamsSpreadOverAddedMachines() {
    FakeCluster cluster = startCluster(/* brokerCount= */ 3, _ -> 0);
    cluster.dropsCommand = (brokerId, command) -> brokerId > 2 && command.hasClose();
    for (int machineIndex = 1; machineIndex <= 2; machineIndex++) {
      cluster.addBroker();
      setMachine(cluster.brokers.getLast(), machineIndex);
    }
    cluster.runForSeconds(30);
    assertThat(requestHealth(cluster, GetHealth.newBuilder()).getFindingsList())
        .anyMatch(finding -> finding.getError().contains("share a machine"));

    cluster.dropsCommand = (_, _) -> false;
    cluster.runForSeconds(120);

    assertThat(cluster.getTopic().getClosedStreams()).isNotEmpty();
    for (ClosedStream stream : cluster.getTopic().getClosedStreams()) {
      assertThat(stream.completeReplicas())
          .map(replica -> cluster.brokers.get(replica.brokerId()).machineId)
          .containsExactlyInAnyOrder("machine-0", "machine-1", "machine-2");
    }
    assertThat(requestHealth(cluster, GetHealth.newBuilder()).getFindingsList()).isEmpty();
  }

  @Test
  void followerIsNotMovableIfOnlyTheMachineOfAnotherReplicaHasABroker() {
    FakeCluster cluster = startCluster(/* brokerCount= */ 4, brokerId -> brokerId % 3);
    cluster.brokers.get(1).mode = BrokerMode.DRAINED;
    cluster.publishGossip();
    cluster.runForSeconds(20);

    Health.Roles roles =
        requestHealth(cluster, GetHealth.newBuilder().addBrokerIds(1)).getShards(0).getRoles();

    assertThat(roles.getFollowedStreamCount()).isEqualTo(1);
    assertThat(roles.getMovableFollowerCount()).isZero();
  }

  private static FakeCluster startCluster(int brokerCount, IntUnaryOperator getMachineIndex) {
    FakeCluster cluster = new FakeCluster(brokerCount);
    cluster.brokers.forEach(each -> setMachine(each, getMachineIndex.applyAsInt(each.brokerId)));
    cluster.replaceCoordinator();
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(100);
    cluster.runForSeconds(1);
    return cluster;
  }

  private static void setMachine(FakeBroker broker, int machineIndex) {
    broker.rack = "rack-0";
    broker.machineId = "machine-" + machineIndex;
  }

  private static Health requestHealth(FakeCluster cluster, GetHealth.Builder request) {
    return cluster.executeRequest(cluster.createRequest().setGetHealth(request)).getHealth();
  }
}
