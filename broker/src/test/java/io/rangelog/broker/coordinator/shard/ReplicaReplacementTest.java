package io.rangelog.broker.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open streams heal and roll even if autoscaling is off. */
class ReplicaReplacementTest {
  @Test
  void drainingBrokerLosesItsRolesAtOnceByHandoff() {
    FakeCluster cluster = createCluster(6, 96);

    cluster.brokers.get(0).draining = true;
    cluster.publishGossip();
    cluster.runForSeconds(0.03);

    assertThat(cluster.getTopic().getOpenStreams())
        .noneMatch(stream -> stream.getBrokerIds().contains(0));
    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  @Test
  void drainingLeaderIsRecoveredIfItsHandoffStalls() {
    FakeCluster cluster = createCluster(3, 1);
    OpenStream stream = cluster.getStream();
    cluster.brokers.forEach(broker -> broker.completesPrepares = false);

    cluster.getReplica(stream, 0).draining = true;
    cluster.publishGossip();
    cluster.waitUntilReplaced(stream, 3);

    assertThat(cluster.getStream().getLeaderId()).isNotEqualTo(stream.getLeaderId());
  }

  @Test
  void leaderThatAnOperatorDrainsIsNotFenced() {
    FakeCluster cluster = createCluster(3, 1);
    OpenStream stream = cluster.getStream();
    cluster.brokers.forEach(broker -> broker.completesPrepares = false);
    cluster.getReplica(stream, 0).mode = BrokerMode.DRAINED;
    cluster.runForSeconds(15);
    cluster.brokers.forEach(broker -> broker.completesPrepares = true);
    cluster.waitUntilReplaced(stream, 3);

    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  @Test
  void slowDiskLosesItsRolesUnlessAllDisksAreSlow() {
    FakeCluster cluster = createCluster(6, 1);
    OpenStream stream = cluster.getStream();
    cluster.brokers.forEach(broker -> broker.writeDelayNanos = MILLISECONDS.toNanos(50));
    cluster.runForSeconds(20);
    assertThat(cluster.isOpen(stream)).isTrue();

    cluster.getReplica(stream, 0).writeDelayNanos = MILLISECONDS.toNanos(400);
    cluster.waitUntilReplaced(stream, 10);

    assertThat(cluster.getStream().getBrokerIds()).doesNotContain(stream.getLeaderId());
  }

  @Test
  void deadBrokerStaysMemberOfThreeBrokerCluster() {
    FakeCluster cluster = createCluster(3, 1);
    cluster.getReplica(cluster.getStream(), 0).setAlive(false);

    cluster.runForSeconds(120);

    assertThat(cluster.getStream().getBrokerIds()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(cluster.getTopic().getClosedStreams()).hasSize(1);
  }

  @Test
  void streamGainsReplicasWhenClusterGrows() {
    FakeCluster cluster = createCluster(1, 1);
    cluster.addBroker();
    cluster.addBroker();

    cluster.runForSeconds(20);

    assertThat(cluster.getStream().getBrokerIds()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(cluster.getTopic().getClosedStreams())
        .allMatch(stream -> stream.completeReplicas().size() == 3);
  }

  @Test
  void rackLossIsHealedOnSurvivingRacksAndSpreadReturns() {
    FakeCluster cluster = createCluster(30, 480);
    Topic topic = cluster.getTopic();

    cluster.brokers.stream()
        .filter(broker -> broker.brokerId % 3 == 0)
        .forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(0.1);
    assertThat(topic.getOpenStreams()).noneMatch(stream -> stream.getLeaderId() % 3 == 0);
    assertThat(topic.getSealLog().getHandoffCount()).isZero();

    cluster.runForSeconds(15);
    assertThat(topic.getOpenStreams())
        .allMatch(stream -> stream.getBrokerIds().stream().noneMatch(id -> id % 3 == 0));

    cluster.brokers.stream().filter(broker -> !broker.running).forEach(FakeBroker::restart);
    cluster.runForSeconds(15);
    assertThat(topic.getOpenStreams())
        .hasSize(30)
        .allMatch(
            stream -> stream.getBrokerIds().stream().map(id -> id % 3).distinct().count() == 3);
  }

  @Test
  void streamRollsAtSizeLimit() {
    FakeCluster cluster = createCluster(3, 1);
    OpenStream stream = cluster.getStream();
    cluster.runForSeconds(60);
    cluster.setUniformTraffic(500_000);

    cluster.waitUntilReplaced(stream, 12);

    assertThat(cluster.getReplica(stream, 0).getCopy(stream).sizeBytes).isGreaterThan(1 << 30);
    assertThat(cluster.getStream().getLeaderId()).isEqualTo(stream.getLeaderId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyStreamRollsWholeOntoOneSuccessor(boolean autoscale) {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        96,
        TopicSettings.newBuilder().setAutoscale(autoscale).setSplitRecordsPerSecond(100_000));
    cluster.setUniformTraffic(1_500_000);
    OpenStream stream = cluster.getStream();
    List<HashInterval> intervals = stream.getOwnedIntervals();

    cluster.runForSeconds(15);

    assertThat(cluster.isOpen(stream)).isFalse();
    assertThat(cluster.getStream().getOwnedIntervals()).isEqualTo(intervals);
    assertThat(cluster.getTopic().getOpenStreams()).hasSize(3);
    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isEqualTo(96);
  }

  @Test
  void streamRollsByAgeOnlyIfItHoldsRecordsEvenIfTheirReportWasLost() {
    FakeCluster cluster = createCluster(3, 1);
    OpenStream stream = cluster.getStream();
    cluster.runForSeconds(3700);
    assertThat(cluster.isOpen(stream)).isTrue();

    cluster.lossProbability = 1;
    cluster.setUniformTraffic(100);
    cluster.runForSeconds(1);
    cluster.setUniformTraffic(0);
    cluster.lossProbability = 0;

    cluster.waitUntilReplaced(stream, 3700);
  }

  private static FakeCluster createCluster(int brokerCount, int rangeCount) {
    FakeCluster cluster = new FakeCluster(brokerCount);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME, rangeCount, TopicSettings.newBuilder().setAutoscale(false));
    return cluster;
  }
}
