package io.rangelog.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryWaitTest {
  private final FakeCluster cluster = new FakeCluster(3);

  @Test
  void copyBetweenRunningReplicasAwaitsNoDisk() {
    cluster.createTopic(1);
    cluster.runForSeconds(2);
    OpenStream stream = cluster.getStream();
    FakeBroker source = cluster.getReplica(stream, 1);
    source.getCopy(stream).lastPosition++;
    cluster.dropsCommand = (_, command) -> command.hasCopy();

    cluster.getReplica(stream, 0).setAlive(false);
    cluster.runForSeconds(5);
    assertThat(cluster.isOpen(stream)).isTrue();
    assertThat(listAwaitedBrokerIds()).isEmpty();

    source.setAlive(false);
    cluster.runForSeconds(1);
    assertThat(listAwaitedBrokerIds()).contains(source.brokerId);
  }

  private List<Integer> listAwaitedBrokerIds() {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance());
    return cluster.executeRequest(request).getHealth().getFindingsList().stream()
        .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
        .toList();
  }
}
