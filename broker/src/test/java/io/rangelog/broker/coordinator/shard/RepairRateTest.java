package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.Collection;
import org.junit.jupiter.api.Test;

class RepairRateTest {
  @Test
  void repairOfSmallStreamsDoesNotWaitForTheCommitsOfMarks() {
    FakeCluster cluster = new FakeCluster(4);
    cluster.createTopic(1);
    cluster.setUniformTraffic(10);
    for (int index = 0; index < 100; index++) {
      cluster.runForSeconds(1);
      cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1));
    }
    cluster.runForSeconds(3);
    FakeBroker lost = cluster.brokers.get(2);
    assertThat(countCopies(cluster, lost)).isGreaterThan(80);

    lost.setAlive(false);
    lost.declareLost(false);
    cluster.runForSeconds(4);

    assertThat(countCopies(cluster, lost)).isZero();
  }

  private static long countCopies(FakeCluster cluster, FakeBroker broker) {
    return cluster.getTopic().getClosedStreams().stream()
        .map(ClosedStream::replicas)
        .flatMap(Collection::stream)
        .map(ReplicaId::brokerId)
        .filter(id -> id == broker.brokerId)
        .count();
  }
}
