package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.simulated.SimulatedDisk;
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

  @Test
  void registryContinuesFromTheCacheOfASurvivorOnALaterDisk() {
    List<TestBroker> voters = cluster.brokers.subList(0, 3);
    TestBroker survivor = cluster.getBroker(3);
    replaceDisks(List.of(survivor), voters.getFirst());
    cluster.waitUntilHealthy(90_000);
    cluster.callBroker(
        survivor,
        ControlRequest.newBuilder()
            .setSetBrokerMode(
                SetBrokerMode.newBuilder().setBrokerId(1).setMode(BrokerMode.DRAINED)));
    cluster.runFor(5_000);

    voters.forEach(TestBroker::losePower);
    cluster.runFor(10_000);
    voters.forEach(voter -> cluster.declareLost(survivor, voter.getBrokerId(), true));
    cluster.runFor(5_000);
    voters.forEach(voter -> voter.disk.wipe());
    voters.forEach(TestBroker::startProcess);

    cluster.waitUntilHealthy(20_000);
    assertThat(cluster.getBroker(1).node.getMemberStatus().mode()).isEqualTo(BrokerMode.DRAINED);
  }

  @Test
  void replacedDiskWithTheLastLogRegistersItself() {
    TestBroker survivor = cluster.getBroker(0);
    survivor.crash();
    SimulatedDisk originalDisk = survivor.disk;
    survivor.disk = new SimulatedDisk(cluster.scheduler.splitRandom());
    cluster.startAll().runFor(5_000);
    List<TestBroker> lost = cluster.brokers.subList(1, 3);
    lost.forEach(TestBroker::losePower);
    survivor.crash();
    survivor.disk = originalDisk;
    survivor.startProcess();
    cluster.runFor(10_000);

    cluster
        .brokers
        .subList(0, 3)
        .forEach(b -> cluster.declareLost(survivor, b.getBrokerId(), true));

    cluster.waitUntilHealthy(20_000);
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
