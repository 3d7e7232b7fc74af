package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every member of a shard returns with an empty disk, while the root group keeps its majority. */
class LostShardTest {
  private final TestCluster cluster =
      new TestCluster(1, 12, 1, ClusterTimeouts.createDefault()).startAll();

  @Test
  void shardContinuesOnlyAfterAnAcceptance() {
    assertWaitUntilAcceptance(wipeMembers());
  }

  @Test
  void acceptanceCoversNoLaterLossOfAllMembers() {
    acceptLoss(wipeMembers());

    List<TestBroker> members = wipeMembers();
    // The remaining logs have only the first entry, whose voters were all given up before.
    for (TestBroker broker : cluster.brokers) {
      RaftStatus status = broker.node.getMemberStatus().raftStatusesByGroup().get(0);
      if (status != null && status.lastIndex() > 1) {
        broker.crash();
        broker.disk.wipe();
        broker.startProcess();
      }
    }
    cluster.runFor(5_000);
    // A former member campaigns again after a restart.
    cluster.brokers.forEach(TestBroker::restartProcess);
    cluster.runFor(20_000);

    assertWaitUntilAcceptance(members);
  }

  private List<TestBroker> wipeMembers() {
    List<TestBroker> members =
        cluster.getStatus(cluster.getBroker(0)).getShards(0).getMemberBrokerIdsList().stream()
            .map(cluster::getBroker)
            .toList();
    members.forEach(TestBroker::crash);
    members.forEach(member -> member.disk.wipe());
    members.forEach(TestBroker::startProcess);
    cluster.runFor(20_000);
    return members;
  }

  private void assertWaitUntilAcceptance(List<TestBroker> members) {
    assertThat(cluster.findCoordinator(0)).isNull();
    TestBroker recipient = members.getFirst();
    assertThat(
            cluster.declareLost(recipient, recipient.getBrokerId(), false).getFailure().getCode())
        .isEqualTo(StatusCode.DATA_LOSS_NOT_ACCEPTED);

    acceptLoss(members);

    cluster.writeName(recipient, "present");
  }

  private void acceptLoss(List<TestBroker> members) {
    members.forEach(member -> cluster.declareLost(member, member.getBrokerId(), true));
    cluster.waitUntilHealthy(10_000);
    cluster.runFor(20_000);
  }
}
