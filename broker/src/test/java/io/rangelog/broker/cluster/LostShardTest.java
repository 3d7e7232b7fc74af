package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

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
  void acceptanceCoversNoLaterLossOfTheSameBrokers() {
    acceptLoss(wipeMembers());

    assertWaitUntilAcceptance(wipeMembers());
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
    assertThat(cluster.declareLost(recipient, recipient.getBrokerId(), false).getFailure().getCode())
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
