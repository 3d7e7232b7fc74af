package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.broker.cluster.liveness.DuplicateDiskCheck;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large cluster, most pairs of brokers exchange no frame for seconds. */
class DuplicateDiskCheckTest implements ControlLinks.Listener {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void senderOfRareFramesIsAdmittedOnlyIfTheOriginalIgnoresTheProbe(boolean isProbeAnswered) {
    TestCluster cluster = TestCluster.startFounders(1);
    TestBroker broker = cluster.getBroker(0);
    LocalBroker local =
        new LocalBroker(
            broker.config,
            broker.process.createLoop("guard"),
            broker.storage,
            new PeerTrafficMeter(),
            new ClusterClock(),
            new FeatureGate(FeatureVersion.NEWEST));
    DuplicateDiskCheck guard =
        new DuplicateDiskCheck(
            local, new ControlLinks(local, cluster.network.attach(broker.process), this));
    Sender original = createSender(1);
    Sender copy = createSender(2);
    ClusterState.Builder state = ClusterState.newBuilder();
    state
        .addBrokersBuilder()
        .setDiskId(original.getIdentity().getDiskId())
        .getEndpointBuilder()
        .setBrokerId(1)
        .setAddress(original.getAddress());
    ClusterView view = new ClusterView(state.build());

    assertThat(guard.admitSender(original, view)).isTrue();
    local.advanceUptime();
    assertThat(guard.admitSender(copy, view)).isFalse();
    local.advanceUptime();
    if (isProbeAnswered) {
      assertThat(guard.admitSender(original, view)).isTrue();
    }
    while (local.getUptimeNanos() < TestCluster.toNanos(3_000)) {
      local.advanceUptime();
    }

    assertThat(guard.admitSender(copy, view)).isEqualTo(!isProbeAnswered);
  }

  private static Sender createSender(int hostIndex) {
    Sender.Builder sender = Sender.newBuilder().setAddress(TestCluster.getAddress(hostIndex));
    sender.getIdentityBuilder().setBrokerId(1).setDiskId(7).setIncarnation(hostIndex);
    return sender.build();
  }

  @Override
  public void onFrame(Sender sender, PeerFrame frame) {}

  @Override
  public void onLinkChanged(String address, boolean down) {}

  @Override
  public void onForeignCluster(String address, long clusterId) {}
}
