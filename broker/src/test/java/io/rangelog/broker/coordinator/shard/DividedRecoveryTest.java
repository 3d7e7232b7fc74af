package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.TopicSettings;
import org.junit.jupiter.api.Test;

class DividedRecoveryTest {
  private static final int BROKER_COUNT = 30;

  private final FakeCluster cluster = new FakeCluster(BROKER_COUNT);

  @Test
  void rackLossLeavesTheLeadersBalancedWithoutAHandoff() {
    loseRack(10_000);

    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isZero();
    assertThat(cluster.brokers)
        .filteredOn(broker -> broker.running)
        .allMatch(broker -> Math.abs(broker.ledRecordsPerSecond - 15_000) < 1_500);
  }

  @Test
  void quietStreamHasOneSuccessor() {
    loseRack(100);

    assertThat(cluster.getTopic().getOpenStreams()).hasSizeLessThanOrEqualTo(BROKER_COUNT);
  }

  private void loseRack(double recordsPerSecondPerBroker) {
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        64 * BROKER_COUNT,
        TopicSettings.newBuilder().setSplitRecordsPerSecond(1e6));
    cluster.setUniformTraffic(BROKER_COUNT * recordsPerSecondPerBroker);
    cluster.runForSeconds(15);
    cluster.brokers.stream()
        .filter(broker -> broker.brokerId % 3 == 0)
        .forEach(broker -> broker.setAlive(false));
    // Lost followers are replaced only after 5 s.
    cluster.runForSeconds(4.5);
  }
}
