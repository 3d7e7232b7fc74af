package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk of the cluster's formation is lost, and one broker has rejoined on a later disk. */
class LostRootTest {
  private final TestCluster cluster =
      new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();

  @Test
  void emptyBrokersLeadNoRootGroupWithoutTheSurvivor() {
    List<TestBroker> voters = cluster.brokers.subList(0, 3);
    TestBroker survivor = cluster.getBroker(3);
    replaceDisks(List.of(survivor), voters.getFirst());
    cluster.waitUntilHealthy(90_000);

    replaceDisks(voters, survivor);

    cluster.waitUntilHealthy(90_000);
    assertThat(cluster.brokers).allMatch(TestBroker::isServing);
  }

  private void replaceDisks(List<TestBroker> brokers, TestBroker recipient) {
    for (TestBroker broker : brokers) {
      broker.losePower();
      broker.disk.wipe();
    }
    brokers.forEach(TestBroker::startProcess);
    cluster.runFor(10_000);
    brokers.forEach(broker -> cluster.declareLost(recipient, broker.getBrokerId(), true));
  }
}
