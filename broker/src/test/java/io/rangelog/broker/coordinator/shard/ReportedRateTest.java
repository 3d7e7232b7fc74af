package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import org.junit.jupiter.api.Test;

/** A new coordinator has seen no load, which says nothing about the topic. */
class ReportedRateTest {
  private final FakeCluster cluster = new FakeCluster(6);

  @Test
  void newCoordinatorReportsASteadyRateOrNone() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 4, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(10_000);
    cluster.runForSeconds(20);

    cluster.replaceCoordinator();

    for (int step = 0; step < 100; step++) {
      TopicState state = describeTopic();
      if (step >= 15 || !state.getRatesPending()) {
        assertThat(state.getRatesPending()).isFalse();
        assertThat(sumRates(state)).isCloseTo(10_000, withinPercentage(5));
      }
      cluster.runForSeconds(0.1);
    }
  }

  @Test
  void rateFollowsAChangeWithinThreeSeconds() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 4, TopicSettings.newBuilder().setAutoscale(false));

    for (int recordsPerSecond : new int[] {10_000, 1000, 20_000, 0}) {
      cluster.setUniformTraffic(recordsPerSecond);
      cluster.runForSeconds(3);

      assertThat(sumRates(describeTopic())).isCloseTo(recordsPerSecond, withinPercentage(5));
    }
  }

  @Test
  void rateOfAnIdleTopicIsZeroSoonAfterACoordinatorChange() {
    cluster.createTopic(4);
    assertThat(describeTopic().getRatesPending()).isFalse();

    cluster.replaceCoordinator();
    cluster.runForSeconds(3.5);

    assertThat(describeTopic().getRatesPending()).isFalse();
    assertThat(sumRates(describeTopic())).isZero();
  }

  @Test
  void newCoordinatorMergesNoRangeUnderSteadyLoad() {
    cluster.createTopic(1);
    cluster.setUniformTraffic(1000);
    cluster.runForSeconds(60);
    TopicState before = describeTopic();
    assertThat(before.getRangeCount()).isGreaterThan(8);

    cluster.replaceCoordinator();
    cluster.runForSeconds(60);

    assertThat(describeTopic().getMergeCount()).isEqualTo(before.getMergeCount());
  }

  private static double sumRates(TopicState state) {
    return state.getRangesList().stream().mapToDouble(TopicState.Range::getRecordsPerSecond).sum();
  }

  private TopicState describeTopic() {
    DescribeTopic.Builder describe = DescribeTopic.newBuilder().setIncludeRanges(true);
    return cluster
        .executeRequest(cluster.createRequest().setDescribeTopic(describe))
        .getTopicState();
  }
}
