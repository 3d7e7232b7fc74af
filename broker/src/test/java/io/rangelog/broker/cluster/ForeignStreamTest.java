package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ClusterIds;
import org.junit.jupiter.api.Test;

/** A data directory that has lost its manifest keeps its streams, and not its membership. */
class ForeignStreamTest {
  @Test
  void directoryWithStreamsFoundsNoCluster() {
    TestBroker broker = loseManifest(TestCluster.startFounders(1));

    assertThat(broker.node.getClusterId()).isEqualTo(ClusterIds.NONE);
  }

  @Test
  void directoryWithStreamsRejoinsItsCluster() {
    TestCluster cluster = TestCluster.startFounders(3);

    assertThat(loseManifest(cluster).node.getClusterId())
        .isEqualTo(cluster.getBroker(1).node.getClusterId());
  }

  private static TestBroker loseManifest(TestCluster cluster) {
    TestBroker broker = cluster.getBroker(0);
    broker.storage.putStreamMetadata(1, new byte[] {1});
    cluster.runFor(60_000);
    broker.crash();
    broker.disk.truncateFile("manifest", 0);
    broker.startProcess();
    broker.node.requestFormation();
    cluster.runFor(5_000);
    return broker;
  }
}
