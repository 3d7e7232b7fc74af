package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderWeightPlacementTest {
  private static final long RECORDS_PER_SECOND_PER_BROKER = 10_000;
  private static final BrokerUtilization SATURATED = new BrokerUtilization(100, 0);

  @ParameterizedTest
  @ValueSource(ints = {6, 30})
  void slowBrokerLeadsItsWeightsShareAndIsThenLeftAlone(int brokerCount) {
    FakeCluster cluster = startLoadedCluster(brokerCount);
    FakeBroker slow = cluster.brokers.get(1);

    slow.utilization = new BrokerUtilization(60, 50);
    cluster.runForSeconds(4);

    assertThat(slow.ledRecordsPerSecond).isBetween(4_500L, 6_000L);
    assertThat(cluster.brokers).allMatch(broker -> broker.ledRecordsPerSecond < 12_000);
    long handoffCount = cluster.getTopic().getSealLog().getHandoffCount();
    cluster.runForSeconds(60);
    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isEqualTo(handoffCount);
  }

  @Test
  void saturatedBrokerLosesAllRolesWithoutARecovery() {
    FakeCluster cluster = startLoadedCluster(9);

    cluster.brokers.get(1).utilization = SATURATED;
    cluster.runForSeconds(2);

    assertThat(cluster.getTopic().getOpenStreams())
        .noneMatch(stream -> stream.getBrokerIds().contains(1));
    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  @Test
  void saturatedBrokerStillFollowsIfItsRackHasNoOther() {
    FakeCluster cluster = startLoadedCluster(4);

    cluster.brokers.get(1).utilization = SATURATED;
    cluster.runForSeconds(10);

    assertThat(cluster.getTopic().getOpenStreams())
        .allMatch(stream -> stream.getBrokerIds().indexOf(1) > 0);
  }

  @Test
  void nothingMovesWhileAllBrokersAreSaturated() {
    FakeCluster cluster = startLoadedCluster(9);

    cluster.brokers.forEach(broker -> broker.utilization = new BrokerUtilization(85, 100));
    cluster.brokers.get(1).utilization = SATURATED;
    cluster.runForSeconds(10);

    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isZero();
  }

  @Test
  void saturatedLeaderWithFarFewerKeysThanItsPeersReceivesMore() {
    FakeCluster cluster = startLoadedCluster(30);
    FakeBroker receiver = cluster.brokers.get(1);
    receiver.utilization = new BrokerUtilization(60, 25);
    IntStream.range(2, 15)
        .forEach(id -> cluster.brokers.get(id).utilization = receiver.utilization);
    cluster.runForSeconds(15);
    assertThat(receiver.ledRecordsPerSecond).isLessThan(5_000);

    cluster.brokers.forEach(broker -> broker.utilization = new BrokerUtilization(85, 100));
    cluster.runForSeconds(20);

    assertThat(cluster.brokers).allMatch(broker -> broker.ledRecordsPerSecond < 13_000);
  }

  @Test
  void continuousForcedSplitsDoNotPreventALayout() {
    FakeCluster cluster = startLoadedCluster(30);
    cluster.commandDelayNanos = 300_000_000;
    FakeBroker slow = cluster.brokers.get(1);

    for (int step = 0; step < 60; step++) {
      cluster.executeRequest(cluster.createForceRequest(ForceOperations.Kind.SPLIT, 1));
      cluster.runForSeconds(0.2);
      slow.utilization = new BrokerUtilization(60, 50);
    }

    assertThat(slow.ledRecordsPerSecond).isBetween(4_500L, 6_000L);
  }

  @Test
  void slowReplacementsOfFollowersDoNotPreventALayout() {
    FakeCluster cluster = startLoadedCluster(60);
    cluster.brokers.forEach(broker -> broker.utilization = new BrokerUtilization(60, 100));
    cluster.commandDelayNanos = 400_000_000;
    IntStream.range(0, 20).forEach(index -> cluster.brokers.get(3 * index).setAlive(false));
    cluster.runForSeconds(10);
    FakeBroker slow = cluster.brokers.get(1);

    slow.utilization = new BrokerUtilization(60, 50);
    cluster.runForSeconds(12);

    assertThat(slow.ledRecordsPerSecond).isBetween(6_000L, 9_500L);
    assertThat(cluster.getTopic().getOpenStreams())
        .anyMatch(stream -> stream.getBrokerIds().stream().anyMatch(id -> id % 3 == 0));
  }

  @Test
  void producerStateIsNotCopiedFromTheSlowLeaderFirst() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.sentCommands.clear();

    cluster.brokers.get(1).utilization = SATURATED;
    cluster.runForSeconds(2);

    assertThat(cluster.sentCommands)
        .flatMap(sent -> sent.command().getAssign().getOperationsList())
        .filteredOn(operation -> operation.hasPrepare())
        .isNotEmpty()
        .noneMatch(operation -> operation.getPrepare().getSources(0).getBrokerId() == 1);
  }

  @Test
  void drainDoesNotWaitForAnEarlierHandoffToASlowTarget() {
    FakeCluster cluster = startLoadedCluster(6);
    cluster.addBroker();
    cluster.brokers.get(6).completesPrepares = false;
    cluster.waitUntil(() -> !cluster.getTopic().getPendingOperations().isEmpty(), 5);
    cluster.runForSeconds(0.5);
    OpenStream source =
        cluster
            .getMetadata()
            .findOpenStream(
                cluster
                    .getTopic()
                    .getPendingOperations()
                    .iterator()
                    .next()
                    .getPrepare()
                    .getSourceStreamId());

    cluster.getReplica(source, 0).draining = true;
    cluster.publishGossip();

    cluster.waitUntil(() -> !cluster.isOpen(source), 2);
    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  private static FakeCluster startLoadedCluster(int brokerCount) {
    FakeCluster cluster = new FakeCluster(brokerCount);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        64 * brokerCount,
        TopicSettings.newBuilder().setSplitRecordsPerSecond(1e6));
    cluster.setUniformTraffic((double) brokerCount * RECORDS_PER_SECOND_PER_BROKER);
    cluster.runForSeconds(15);
    return cluster;
  }
}
