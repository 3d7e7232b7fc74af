package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health.Finding;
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

  @Test
  void lateFenceReplyIsNoReasonToAcceptALoss() {
    OpenStream stream = createStream();
    FakeBroker leader = cluster.getReplica(stream, 0);
    FakeBroker late = cluster.getReplica(stream, 1);
    cluster.dropsCommand = (brokerId, _) -> brokerId == late.brokerId;

    leader.setAlive(false);
    cluster.runForSeconds(5);

    assertThat(listFindings())
        .extracting(Finding::getWait)
        .containsExactly(
            DiskWait.newBuilder()
                .addBrokerIds(leader.brokerId)
                .addLosslessBrokerIds(leader.brokerId)
                .addDisks(
                    DiskWait.Disk.newBuilder()
                        .setBrokerId(leader.brokerId)
                        .setDiskId(leader.diskId))
                .build());
  }

  @Test
  void lateClosureReportsNameNoRunningBroker() {
    OpenStream stream = createStream();
    cluster.dropsCommand = (_, command) -> command.hasClose();

    cluster.getReplica(stream, 0).restartProcess();
    cluster.runForSeconds(5);

    assertThat(listFindings())
        .extracting(Finding::getKind)
        .contains(Finding.Kind.HISTORY_UNAVAILABLE);
    assertThat(listAwaitedBrokerIds()).isEmpty();
  }

  @Test
  void reconciliationNamesNoRunningBroker() {
    createStream();
    cluster.dropsCommand = (_, _) -> true;

    cluster.loseEntriesAfter(SnapshotEncoder.encode(cluster.getMetadata()));
    cluster.runForSeconds(5);

    assertThat(listFindings())
        .extracting(Finding::getKind)
        .containsExactly(Finding.Kind.METADATA_UNAVAILABLE);
    assertThat(listAwaitedBrokerIds()).isEmpty();
  }

  private OpenStream createStream() {
    cluster.createTopic(1);
    cluster.setUniformTraffic(100);
    cluster.runForSeconds(2);
    return cluster.getStream();
  }

  private List<Finding> listFindings() {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance());
    return cluster.executeRequest(request).getHealth().getFindingsList();
  }

  private List<Integer> listAwaitedBrokerIds() {
    return listFindings().stream()
        .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
        .toList();
  }
}
