package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class AutoscalingTest {
  @Test
  void surgeSplitsAndSpreadsThenMergesBack() {
    FakeCluster cluster = new FakeCluster(6);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setSplitRecordsPerSecond(50));
    Topic topic = cluster.getTopic();
    cluster.setUniformTraffic(15_000);
    cluster.runForSeconds(30);
    long baseSplitCount = topic.getSealLog().getSplitCount();

    cluster.setUniformTraffic(150_000);
    cluster.runForSeconds(20);
    assertThat(topic.getSealLog().getSplitCount() - baseSplitCount).isBetween(3_000L, 5_000L);
    for (int i = 0; i < 3; i++) {
      cluster.addBroker();
    }
    cluster.runForSeconds(10);
    assertOneRunPerLeader(topic, 9);
    assertBalanced(cluster);

    long mergeCount = topic.getSealLog().getMergeCount();
    cluster.runForSeconds(30);
    assertThat(topic.getSealLog().getMergeCount()).isEqualTo(mergeCount);

    int peakRangeCount = topic.getRangeCount();
    cluster.setUniformTraffic(15_000);
    cluster.runForSeconds(30);
    assertThat(topic.getRangeCount()).isLessThan(peakRangeCount / 3);

    cluster.setUniformTraffic(0);
    cluster.runForSeconds(150);
    assertThat(topic.getRangeCount()).isEqualTo(1);
    assertOneRunPerLeader(topic, 1);
  }

  @Test
  void backlogAfterARecoverySplitsNothingButLastingLoadDoes() {
    FakeCluster cluster = new FakeCluster(6);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME, 1024, TopicSettings.newBuilder().setSplitRecordsPerSecond(50));
    cluster.setUniformTraffic(20_000);
    cluster.runForSeconds(10);
    OpenStream stream = cluster.getTopic().getOwner(0);

    cluster.brokers.get(stream.getLeaderId()).setAlive(false);
    cluster.waitUntilReplaced(stream, 2);
    cluster.setUniformTraffic(150_000);
    cluster.runForSeconds(3);
    cluster.setUniformTraffic(20_000);
    cluster.runForSeconds(20);

    assertThat(cluster.getTopic().getSealLog().getSplitCount()).isZero();

    cluster.setUniformTraffic(150_000);
    cluster.runForSeconds(5);

    assertThat(cluster.getTopic().getSealLog().getSplitCount()).isPositive();
  }

  @Test
  void joiningBrokerTakesItsShareInSteps() {
    FakeCluster cluster = startLoadedCluster();
    cluster.addBroker();
    List<Double> fractions = new ArrayList<>();

    for (int second = 0; second < 10; second++) {
      cluster.runForSeconds(1);
      fractions.add(getLedFraction(cluster.getTopic(), 3));
    }

    List<Double> steps = fractions.stream().filter(fraction -> fraction > 0).distinct().toList();
    assertThat(steps).hasSize(5).isSorted();
    assertThat(steps.getFirst()).isLessThan(0.25 / 8);
    assertThat(steps.getLast()).isBetween(0.24, 0.26);
    assertOneRunPerLeader(cluster.getTopic(), 4);
  }

  @Test
  void brokersThatJoinASecondApartShareOneLayout() {
    FakeCluster cluster = startLoadedCluster();
    cluster.addBroker();
    cluster.runForSeconds(1);
    cluster.addBroker();

    cluster.runForSeconds(7);

    assertOneRunPerLeader(cluster.getTopic(), 5);
    assertThat(getLedFraction(cluster.getTopic(), 4)).isBetween(0.19, 0.21);
  }

  @Test
  void brokerFailureDuringTheStepsLeavesNoFragments() {
    FakeCluster cluster = startLoadedCluster();
    cluster.addBroker();
    cluster.runForSeconds(4.5);
    assertThat(getLedFraction(cluster.getTopic(), 3)).isStrictlyBetween(0.0, 0.2);

    cluster.brokers.get(3).setAlive(false);
    cluster.runForSeconds(30);

    assertOneRunPerLeader(cluster.getTopic(), 3);
  }

  @Test
  void singleHotKeyIsNotChased() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(1);
    cluster.setUniformTraffic(50);
    cluster.hotKeyTraffic = interval -> interval.contains(12345) ? 20_000 : 0;

    cluster.runForSeconds(60);

    assertThat(cluster.getTopic().getRangeCount()).isEqualTo(1);
    assertThat(cluster.getTopic().getClosedStreams()).isEmpty();
  }

  @Test
  void skewedLoadIsBalancedAndThenLeftAlone() {
    FakeCluster cluster = new FakeCluster(9);
    cluster.createTopic(1);
    HashInterval busyInterval = new HashInterval(5L << 60, (6L << 60) - 1);
    cluster.traffic =
        interval ->
            10_000 * FakeCluster.getWidthFraction(interval)
                + (interval.overlaps(busyInterval)
                    ? 40_000 * 16 * FakeCluster.getWidthFraction(interval.intersect(busyInterval))
                    : 0);
    cluster.runForSeconds(90);
    long handoffCount = cluster.getTopic().getSealLog().getHandoffCount();

    cluster.runForSeconds(60);

    assertBalanced(cluster);
    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isEqualTo(handoffCount);
  }

  @Test
  void mergesStopAtCreatedRangeCountAndIdleTopicIsSilent() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(48);
    cluster.setUniformTraffic(30_000);
    cluster.runForSeconds(20);
    cluster.setUniformTraffic(0);
    cluster.runForSeconds(300);
    cluster.sentCommands.clear();

    cluster.runForSeconds(300);

    assertThat(cluster.getTopic().getRangeCount()).isEqualTo(48);
    assertOneRunPerLeader(cluster.getTopic(), 3);
    assertThat(cluster.sentCommands).isEmpty();
  }

  @Test
  void newCoordinatorDoesNotMistakeMissingReportsForIdleness() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(1);
    cluster.setUniformTraffic(18_000);
    cluster.runForSeconds(40);
    long mergeCount = cluster.getTopic().getSealLog().getMergeCount();

    cluster.replaceCoordinator();
    cluster.runForSeconds(30);

    assertThat(cluster.getTopic().getSealLog().getMergeCount()).isEqualTo(mergeCount);
    assertOneRunPerLeader(cluster.getTopic(), 3);
  }

  @Test
  void noAutoscaleLeavesLoadAlone() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(FakeCluster.TOPIC_NAME, 4, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(50_000);

    cluster.runForSeconds(60);

    assertThat(cluster.getTopic().getSealLog().getSealsAfter(0)).isEmpty();
  }

  @Test
  void joiningBrokersTakeWholeQuietTopics() {
    FakeCluster cluster = new FakeCluster(3);
    for (int i = 0; i < 60; i++) {
      cluster.createTopic(
          "topic-" + i, 1, TopicSettings.newBuilder().setSplitRecordsPerSecond(2_000));
    }
    cluster.setUniformTraffic(1_000);
    for (int i = 0; i < 3; i++) {
      cluster.addBroker();
    }

    cluster.runForSeconds(180);

    assertBalanced(cluster);
    cluster.getMetadata().getTopics().forEach(topic -> assertOneRunPerLeader(topic, 1));
  }

  @Test
  void swingsAndRestartsDoNotFragmentTopic() {
    FakeCluster cluster = new FakeCluster(9);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setSplitRecordsPerSecond(500));
    for (int cycle = 0; cycle < 60; cycle++) {
      cluster.setUniformTraffic(cluster.random.nextDouble(1_000, 60_000));
      FakeBroker broker = cluster.brokers.get(cluster.random.nextInt(9));
      broker.setAlive(false);
      cluster.runForSeconds(cluster.random.nextDouble(20));
      broker.restart();
      cluster.runForSeconds(40);

      assertThat(cluster.getTopic().getActiveRuns()).hasSizeLessThanOrEqualTo(9);
    }
  }

  private static FakeCluster startLoadedCluster() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(48);
    cluster.setUniformTraffic(60_000);
    cluster.runForSeconds(30);
    return cluster;
  }

  private static double getLedFraction(Topic topic, int brokerId) {
    return topic.getActiveRuns().stream()
        .filter(run -> topic.getOwner(run.interval().first()).getLeaderId() == brokerId)
        .mapToDouble(run -> FakeCluster.getWidthFraction(run.interval()))
        .sum();
  }

  private static void assertOneRunPerLeader(Topic topic, int expectedCount) {
    assertThat(topic.getActiveRuns()).hasSize(expectedCount);
    assertThat(topic.getOpenStreams()).extracting(OpenStream::getLeaderId).doesNotHaveDuplicates();
  }

  private static void assertBalanced(FakeCluster cluster) {
    LongSummaryStatistics rates =
        cluster.brokers.stream()
            .mapToLong(broker -> broker.ledRecordsPerSecond)
            .summaryStatistics();
    assertThat((double) rates.getMax()).isLessThan(1.35 * rates.getAverage());
  }
}
