package io.rangelog.broker.coordinator.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Layouts may follow each other at once, and a broker receives one handoff per interval. */
class SchedulerProgressTest {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  private static final CoordinatorConfig CONFIG =
      new CoordinatorConfig(
          SealConfig.createDefault(),
          new MaintenanceConfig(
              SECOND_NANOS,
              /* rollSizeBytes= */ 1 << 20,
              /* rollAgeNanos= */ 3600 * SECOND_NANOS,
              /* replacementDelayNanos= */ SECOND_NANOS,
              /* maxReplacementsPerInterval= */ 1,
              /* repairDelayNanos= */ 5 * SECOND_NANOS,
              /* maxConcurrentRepairs= */ 1,
              /* clockCommitIntervalNanos= */ SECOND_NANOS),
          ScalingConfig.createDefault(),
          new PlacementConfig(
              /* recordsPerSecondPerLeader= */ 5_000,
              /* createdRangesPerLeader= */ 2,
              /* imbalanceTolerance= */ 0.25,
              /* layoutIntervalNanos= */ SECOND_NANOS,
              /* balanceIntervalNanos= */ 10 * SECOND_NANOS,
              /* followerChoiceCount= */ 2,
              /* slowWriteDelayNanos= */ SECOND_NANOS));

  static IntStream listRangeCounts() {
    return IntStream.rangeClosed(3, 12);
  }

  @ParameterizedTest
  @MethodSource("listRangeCounts")
  void layoutsAndMergesOfAnIdleTopicEnd(int rangeCount) {
    FakeCluster cluster = new FakeCluster(3, 1, CONFIG);
    cluster.createTopic(rangeCount);
    cluster.setUniformTraffic(2_000);
    cluster.runForSeconds(20);
    cluster.setUniformTraffic(0);
    cluster.runForSeconds(300);

    long handoffCount = cluster.getTopic().getSealLog().getHandoffCount();
    cluster.runForSeconds(30);

    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isEqualTo(handoffCount);
    assertThat(cluster.getTopic().getRangeCount()).isEqualTo(rangeCount);
  }

  @Test
  void forcedHandoffDoesNotWaitForTheHealingOfOtherStreams() {
    FakeCluster cluster = new FakeCluster(30);
    cluster.createTopic(480);
    cluster.brokers.forEach(broker -> broker.utilizationPercent = 50);
    cluster.commandDelayNanos = SECOND_NANOS / 3;
    // Its handoffs overlap all others.
    cluster.brokers.get(1).completesPrepares = false;
    IntStream.range(0, 10).forEach(index -> cluster.brokers.get(3 * index).setAlive(false));
    cluster.waitUntil(
        () ->
            cluster.getTopic().getOpenStreams().stream()
                .anyMatch(
                    stream -> stream.getLeaderId() == 1 && stream.getOwnedIntervals().isEmpty()),
        30);

    ControlRequest.Builder request = cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1);
    request.getForceOperationsBuilder().addTargetBrokerIds(2);
    cluster.executeRequest(request);
    cluster.runForSeconds(2);

    assertThat(cluster.executeRequest(request).getForcedProgress().getRemainingCount()).isZero();
    assertThat(cluster.getTopic().getOpenStreams())
        .anyMatch(stream -> stream.getBrokerIds().stream().anyMatch(id -> id % 3 == 0));
  }

  @Test
  void repairRunsBesideEndlessRolls() {
    FakeCluster cluster = new FakeCluster(4, 1, CONFIG);
    cluster.createTopic(1);
    OpenStream stream = cluster.getStream();
    for (int index = 0; index < 20; index++) {
      cluster.createTopic("topic-" + index, 8, TopicSettings.newBuilder().setAutoscale(false));
    }
    cluster.setUniformTraffic(10_000);
    cluster.runForSeconds(30);
    FakeBroker lost = cluster.getReplica(stream, 1);

    lost.setAlive(false);

    cluster.waitUntil(
        () ->
            !cluster.isOpen(stream)
                && cluster.getMetadata().findClosedStream(stream.getStreamId()).replicas().stream()
                    .noneMatch(replica -> replica.brokerId() == lost.brokerId),
        120);
  }
}
