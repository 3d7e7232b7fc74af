package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;

/**
 * The precautions after a restore last until {@code cluster acknowledge-loss}, whatever the clocks
 * say.
 */
class LossAcknowledgementTest {
  @SeededTest
  void retentionAndNewGroupsAtTheEndWaitForTheAcknowledgement(long seed) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(seed).setBrokerCount(3),
            TopicSettings.newBuilder().setRetentionMillis(20_000).build());
    cluster.sendRecord(0, Keys.LOWER);
    assertThat(Findings.isLossUnacknowledged(cluster.getHealth())).isFalse();
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(broker -> broker.stepClock(Duration.ofDays(8).toNanos()));
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(60);

    assertThat(Findings.isLossUnacknowledged(cluster.getHealth())).isTrue();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThatThrownBy(() -> joinAtLatest(cluster)).hasMessageContaining("may have erased");

    cluster.await(cluster.getAdmin().acknowledgeLossAsync());

    assertThat(Findings.isLossUnacknowledged(cluster.getHealth())).isFalse();
    assertThat(joinAtLatest(cluster).pollNow()).isEmpty();
    cluster.runForSeconds(5);
    assertThat(cluster.readToEnd(StartPosition.earliest())).isEmpty();
  }

  private static GroupConsumer joinAtLatest(UncheckedCluster cluster) {
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.latest());
    return cluster.await(
        cluster.createClient().joinGroupAsync(UncheckedCluster.TOPIC, "group", options));
  }
}
