package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.protocol.Placements;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner, with brokers of a limited capacity. */
class CapacityPlacementTest {
  private static final long RECORDS_PER_SECOND_PER_BROKER = 10_000;

  /** A broker of full speed is at 60% of its capacity, of which following takes a third. */
  private static final double CAPACITY = 25_000;

  @ParameterizedTest
  @ValueSource(ints = {6, 30})
  void halfSpeedBrokerGetsAboutHalfTheWorkAndIsThenLeftAlone(int brokerCount) {
    FakeCluster cluster = startLoadedCluster(brokerCount);
    FakeBroker slow = cluster.brokers.get(1);

    slow.capacity = CAPACITY / 2;
    cluster.runForSeconds(6);

    assertThat(slow.backlogCount).isZero();
    assertThat(slow.utilizationPercent).isBetween(55, 80);
    assertThat(cluster.brokers).allMatch(broker -> broker.utilizationPercent <= 80);
    assertThat(slow.share.getWeightReductionPercent()).isBetween(40, 85);
    long handoffCount = getHandoffCount(cluster);
    cluster.runForSeconds(300);
    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void keysOfASlowBrokerStayInItsSetIfTheOtherMembersHaveRoom() {
    FakeCluster cluster = startLoadedCluster(30);
    cluster.brokers.forEach(broker -> broker.capacity = 2 * CAPACITY);
    cluster.runForSeconds(10);
    List<Set<Integer>> replicaSets = listReplicaSetsByRange(cluster);
    FakeBroker slow = cluster.brokers.get(1);

    slow.capacity = CAPACITY / 2;
    cluster.runForSeconds(30);
    assertThat(slow.ledRecordsPerSecond).isLessThan(5_000);
    slow.capacity = 2 * CAPACITY;
    cluster.runForSeconds(90);

    assertThat(slow.ledRecordsPerSecond).isGreaterThan(7_500);
    assertThat(listReplicaSetsByRange(cluster)).isEqualTo(replicaSets);
  }

  @Test
  void brokerThatIsSlowOnceAMinuteSaturatesLessAndLessOften() {
    FakeCluster cluster = startLoadedCluster(9);
    FakeBroker slow = cluster.brokers.get(1);
    List<Integer> saturatedMinutes = new ArrayList<>();

    for (int minute = 0; minute < 12; minute++) {
      slow.capacity = CAPACITY / 2;
      cluster.runForSeconds(2);
      if (slow.backlogCount > 0) {
        saturatedMinutes.add(minute);
      }
      cluster.runForSeconds(3);
      slow.capacity = CAPACITY;
      cluster.runForSeconds(55);
    }

    assertThat(saturatedMinutes).startsWith(0).filteredOn(minute -> minute >= 6).hasSizeLessThan(3);
  }

  @Test
  void dipOfTheLoadReturnsNoKeysToASlowBroker() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.brokers.get(1).capacity = CAPACITY / 2;
    cluster.runForSeconds(90);
    long handoffCount = getHandoffCount(cluster);

    cluster.setUniformTraffic(9 * RECORDS_PER_SECOND_PER_BROKER / 2.0);
    cluster.runForSeconds(20);
    cluster.setUniformTraffic(9 * RECORDS_PER_SECOND_PER_BROKER);
    cluster.runForSeconds(20);

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void verySlowBrokerKeepsSomeKeysAndIsNotRecovered() {
    FakeCluster cluster = startLoadedCluster(9);
    FakeBroker slow = cluster.brokers.get(1);

    slow.capacity = CAPACITY / 4;
    // The verdict may take 2 s, and the move another 2 s.
    cluster.runForSeconds(4);

    assertThat(cluster.computeKeyFraction(slow.brokerId)).isLessThan(0.1 / 9);
    cluster.runForSeconds(26);

    assertThat(slow.ledRecordsPerSecond).isBetween(300L, 2_000L);
    assertThat(cluster.brokers).allMatch(broker -> broker.backlogCount == 0);
    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  @Test
  void recoveredBrokerRegainsItsShare() {
    FakeCluster cluster = startLoadedCluster(9);
    FakeBroker slow = cluster.brokers.get(1);
    slow.capacity = CAPACITY / 3;
    cluster.runForSeconds(15);
    assertThat(slow.ledRecordsPerSecond).isLessThan(4_000);

    slow.capacity = CAPACITY;
    cluster.runForSeconds(90);

    assertThat(slow.ledRecordsPerSecond).isGreaterThan(7_500);
  }

  @Test
  void nothingMovesWhileEqualBrokersAreAllOverloaded() {
    FakeCluster cluster = startLoadedCluster(9);
    long handoffCount = getHandoffCount(cluster);

    cluster.setUniformTraffic(9 * 3.3 * RECORDS_PER_SECOND_PER_BROKER);
    cluster.runForSeconds(20);

    assertThat(cluster.brokers).allMatch(broker -> broker.backlogCount > 0);
    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void pinnedRunStaysWhileItsLeaderCarriesAsMuchAsTheOthers() {
    FakeCluster cluster = startClusterWithPinnedRuns();
    long handoffCount = getHandoffCount(cluster);

    // The other brokers report a low utilization, as they do if their loops are not the limit.
    cluster.brokers.get(1).capacity = 0.55 * CAPACITY;
    cluster.runForSeconds(10);

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
    assertThat(cluster.brokers.get(1).backlogCount).isPositive();
  }

  @Test
  void pinnedRunLeavesALeaderThatCarriesClearlyLess() {
    FakeCluster cluster = startClusterWithPinnedRuns();

    cluster.brokers.get(1).capacity = 0.4 * CAPACITY;
    cluster.runForSeconds(15);

    assertThat(cluster.getTopic().getOpenStreams()).noneMatch(stream -> stream.getLeaderId() == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void unequalBrokersNearTheirCapacitySettleWithLoadOnEach(long seed) {
    FakeCluster cluster = startLoadedCluster(30, seed);

    cluster.brokers.forEach(broker -> broker.capacity *= cluster.random.nextDouble(0.5, 1));
    cluster.runForSeconds(120);
    long handoffCount = getHandoffCount(cluster);
    cluster.runForSeconds(180);

    assertThat(cluster.brokers)
        .allMatch(broker -> broker.backlogCount == 0 && broker.ledRecordsPerSecond > 1_000);
    assertThat(getHandoffCount(cluster) - handoffCount)
        .as("the ranges that have moved in three minutes")
        .isLessThan(3 * cluster.getTopic().getRangeCount() / 50);
  }

  @Test
  void newPlannerContinuesFromTheBrokersShares() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.brokers.get(1).capacity = CAPACITY / 2;
    cluster.runForSeconds(30);
    long handoffCount = getHandoffCount(cluster);

    cluster.replaceCoordinator();
    cluster.runForSeconds(60);

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
    assertThat(cluster.brokers.get(1).share.getWeightReductionPercent()).isGreaterThan(40);
  }

  @Test
  void burstOfASecondMovesNothing() {
    FakeCluster cluster = startLoadedCluster(9);
    long handoffCount = getHandoffCount(cluster);

    cluster.brokers.get(1).capacity = CAPACITY / 2;
    cluster.runForSeconds(1);
    cluster.brokers.get(1).capacity = CAPACITY;
    cluster.runForSeconds(30);

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void backlogsOfRepeatedPausesOfTwoSecondsMoveNothing() {
    FakeCluster cluster = startLoadedCluster(9);
    FakeBroker paused = cluster.brokers.get(1);
    long handoffCount = getHandoffCount(cluster);

    for (int pause = 0; pause < 10; pause++) {
      cluster.runForSeconds(2);
      paused.backlogCount = 2 * RECORDS_PER_SECOND_PER_BROKER;
      cluster.runForSeconds(10);
    }

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  /** The broker's throughput stays, as while it compiles code or copies producer state. */
  @ParameterizedTest
  @CsvSource({"2, 10, 100, 40", "5, 25, 85, 10", "2, 60, 100, 80"})
  void repeatedBurstsOfCpuWorkMoveNothing(
      int burstSeconds, int quietSeconds, int utilizationPercent, long delayMillis) {
    FakeCluster cluster = startLoadedCluster(9);
    long handoffCount = getHandoffCount(cluster);

    for (int burst = 0; burst < 10; burst++) {
      cluster.brokers.get(1).reportModifier = createDelayModifier(utilizationPercent, delayMillis);
      cluster.runForSeconds(burstSeconds);
      cluster.brokers.get(1).reportModifier = _ -> {};
      cluster.runForSeconds(quietSeconds);
    }

    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void brokerThatInheritsABacklogKeepsItsKeys() {
    FakeCluster cluster = startLoadedCluster(9);
    long handoffCount = getHandoffCount(cluster);

    cluster.brokers.get(1).backlogCount = 4 * RECORDS_PER_SECOND_PER_BROKER;
    cluster.runForSeconds(60);

    assertThat(cluster.brokers.get(1).backlogCount).isZero();
    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void leadersOfAFollowerThatCannotKeepUpGiveUpKeys() {
    FakeCluster cluster = startLoadedCluster(30);

    cluster.brokers.get(1).capacity = CAPACITY / 6;
    cluster.runForSeconds(5);

    assertThat(List.of(0, 2)).allMatch(id -> cluster.computeKeyFraction(id) < 0.9 / 30);
  }

  @Test
  void noKeysAreCompactedWhileARackIsDown() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.brokers.forEach(broker -> broker.capacity = 2 * CAPACITY);

    List.of(0, 3, 6).forEach(id -> cluster.brokers.get(id).setAlive(false));
    cluster.runForSeconds(60);

    assertThat(getPlacement(cluster).getMovesList()).isEmpty();
  }

  /** Their loops have spare time, but deliveries take the rest of their machines. */
  @Test
  void membersWhoseTasksWaitForACoreTakeNoExtraShareOfASlowBroker() {
    FakeCluster cluster = startLoadedCluster(30);
    cluster.brokers.forEach(broker -> broker.capacity = 2 * CAPACITY);
    cluster.brokers.get(0).reportModifier = report -> report.setUtilizationPercent(70);
    cluster.runForSeconds(20);

    cluster.brokers.get(1).capacity = CAPACITY / 2;
    cluster.runForSeconds(30);

    assertThat(cluster.brokers.get(0).ledRecordsPerSecond).isLessThan(12_000);
  }

  @Test
  void noRangeMergesWhileItsRecordsWait() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.createTopic(1);
    cluster.setUniformTraffic(20_000);
    cluster.runForSeconds(40);
    long mergeCount = cluster.getTopic().getSealLog().getMergeCount();

    cluster.brokers.forEach(broker -> broker.capacity = 1_000);
    cluster.runForSeconds(90);

    assertThat(cluster.getTopic().getSealLog().getMergeCount()).isEqualTo(mergeCount);
  }

  @Test
  void topicThatSaturatesItsOnlyLeaderSpreadsAndStaysSpread() {
    FakeCluster cluster = new FakeCluster(9);
    cluster.brokers.forEach(broker -> broker.capacity = 1_000);
    cluster.createTopic(16);

    cluster.setUniformTraffic(2_500);
    cluster.runForSeconds(15);

    assertThat(cluster.brokers).allMatch(broker -> broker.backlogCount == 0);
    cluster.runForSeconds(120);
    long handoffCount = getHandoffCount(cluster);
    cluster.runForSeconds(600);
    assertThat(getHandoffCount(cluster)).isEqualTo(handoffCount);
  }

  @Test
  void fewLargeRecordsSplitAndSpread() {
    FakeCluster cluster = new FakeCluster(9);
    cluster.recordBytes = 500_000;
    cluster.createTopic(1);

    cluster.setUniformTraffic(60);
    cluster.runForSeconds(20);

    assertThat(cluster.getTopic().getOpenStreams()).hasSize(9);
  }

  @Test
  void membersOfASetLeadAdjacentKeys() {
    FakeCluster cluster = new FakeCluster(12);
    cluster.createTopic(1);

    for (int rate = 4_000; rate < 100_000; rate *= 2) {
      cluster.setUniformTraffic(rate);
      cluster.runForSeconds(15);
    }

    Topic topic = cluster.getTopic();
    List<Set<Integer>> replicaSets =
        topic.getActiveRuns().stream()
            .map(run -> Set.copyOf(topic.getOwner(run.interval().first()).getBrokerIds()))
            .toList();
    assertThat(replicaSets).hasSize(12);
    assertThat(IntStream.range(0, 12))
        .allMatch(index -> replicaSets.get(index).equals(replicaSets.get(index / 3 * 3)));
  }

  @Test
  void forcedHandoffPinsOnlyItsOwnKeys() {
    FakeCluster cluster = startLoadedCluster(6);
    int targetId = cluster.getTopic().getOwner(-1).getLeaderId();
    ControlRequest.Builder request = cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1);
    request.getForceOperationsBuilder().setKeyHash(0).addTargetBrokerIds(targetId);
    cluster.awaitForcedRequest(request);

    IntStream.range(0, 3).forEach(_ -> cluster.addBroker());
    cluster.runForSeconds(30);

    assertThat(cluster.brokers).allMatch(broker -> broker.ledRecordsPerSecond > 5_000);
    assertThat(cluster.getStream().getLeaderId()).isEqualTo(targetId);
  }

  @Test
  void continuousForcedSplitsDoNotPreventRelief() {
    FakeCluster cluster = startLoadedCluster(30);
    cluster.commandDelayNanos = 300_000_000;
    FakeBroker slow = cluster.brokers.get(1);

    slow.capacity = CAPACITY / 2;
    for (int step = 0; step < 60; step++) {
      cluster.executeRequest(cluster.createForceRequest(ForceOperations.Kind.SPLIT, 1));
      cluster.runForSeconds(0.2);
    }

    assertThat(slow.backlogCount).isZero();
    assertThat(slow.ledRecordsPerSecond).isBetween(3_000L, 4_500L);
  }

  @Test
  void slowReplacementsOfFollowersDoNotPreventRelief() {
    FakeCluster cluster = startLoadedCluster(60);
    cluster.brokers.forEach(broker -> broker.capacity = 1.5 * CAPACITY);
    cluster.commandDelayNanos = 400_000_000;
    IntStream.range(0, 20).forEach(index -> cluster.brokers.get(3 * index).setAlive(false));
    cluster.runForSeconds(10);
    FakeBroker slow = cluster.brokers.get(1);

    slow.capacity /= 2;
    cluster.runForSeconds(12);

    assertThat(slow.backlogCount).isZero();
    assertThat(slow.ledRecordsPerSecond).isBetween(3_000L, 6_500L);
    assertThat(cluster.getTopic().getOpenStreams())
        .anyMatch(stream -> stream.getBrokerIds().stream().anyMatch(id -> id % 3 == 0));
  }

  @Test
  void producerStateIsNotCopiedFromTheSlowLeaderFirst() {
    FakeCluster cluster = startLoadedCluster(9);
    cluster.sentCommands.clear();

    cluster.brokers.get(1).capacity = CAPACITY / 4;
    cluster.runForSeconds(4);

    assertThat(cluster.sentCommands)
        .flatMap(sent -> sent.command().getAssign().getOperationsList())
        .filteredOn(operation -> operation.hasPrepare())
        .isNotEmpty()
        .noneMatch(operation -> operation.getPrepare().getSources(0).getBrokerId() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterHealsButDoesNotBalanceWithoutAPlanner(boolean isFinalized) {
    FakeCluster cluster = new FakeCluster(3);
    cluster.plannerLink = isFinalized ? _ -> {} : cluster::sendReports;
    cluster.featureVersion = isFinalized ? FeatureVersion.NEWEST : FeatureVersion.V0_4;
    cluster.createTopic(48);
    cluster.setUniformTraffic(60_000);
    IntStream.range(0, 3).forEach(_ -> cluster.addBroker());
    cluster.runForSeconds(30);
    assertThat(cluster.brokers.subList(3, 6)).allMatch(broker -> broker.ledRecordsPerSecond == 0);

    cluster.brokers.get(0).setAlive(false);
    cluster.runForSeconds(10);
    assertThat(cluster.getTopic().getOpenStreams())
        .noneMatch(stream -> stream.getBrokerIds().contains(0));

    cluster.plannerLink = cluster::sendReports;
    cluster.featureVersion = FeatureVersion.NEWEST;
    cluster.runForSeconds(15);
    assertThat(cluster.brokers.subList(1, 6))
        .allMatch(broker -> broker.ledRecordsPerSecond > 9_000);
  }

  @Test
  void healthExplainsTheSlowBrokerTheMoveAndTheLackOfSpareCapacity() {
    FakeCluster cluster = startLoadedCluster(6);
    assertThat(Placements.listWarnings(getPlacement(cluster))).isEmpty();

    cluster.setUniformTraffic(6.5 * RECORDS_PER_SECOND_PER_BROKER);
    cluster.brokers.get(1).capacity = CAPACITY / 2;
    cluster.runForSeconds(20);

    Placement placement = getPlacement(cluster);
    assertThat(Placements.listWarnings(placement))
        .satisfiesExactly(
            warning ->
                assertThat(warning).startsWith("broker 1 has a leader weight").endsWith("its CPU"),
            warning -> assertThat(warning).startsWith("without the largest rack"));
    assertThat(Placements.describeMove(placement.getMoves(0)))
        .contains("of topic parcels from broker 1 to", "waited for a saturated leader");
  }

  @Test
  void keyThatSaturatesAnyBrokerMovesOnceAndIsReported() {
    FakeCluster cluster = new FakeCluster(6);
    cluster.brokers.forEach(broker -> broker.capacity = CAPACITY);
    cluster.createTopic(1);

    cluster.hotKeyTraffic = interval -> interval.contains(12345) ? 1.2 * CAPACITY : 0;
    cluster.runForSeconds(20);

    assertThat(getHandoffCount(cluster)).isEqualTo(1);
    assertThat(getPlacement(cluster).getHotKeysList())
        .extracting(Placement.HotKey::getTopicName, Placement.HotKey::getBrokerId)
        .containsExactly(tuple(FakeCluster.TOPIC_NAME, cluster.getStream().getLeaderId()));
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

  private static Consumer<BrokerReport.Builder> createDelayModifier(
      int utilizationPercent, long delayMillis) {
    return report ->
        report
            .setUtilizationPercent(utilizationPercent)
            .setBusyPercent(utilizationPercent)
            .setBottleneck(Placement.Resource.CPU)
            .setDelayNanos(delayMillis * 1_000_000);
  }

  private static long getHandoffCount(FakeCluster cluster) {
    return cluster.getTopic().getSealLog().getHandoffCount();
  }

  private static List<Set<Integer>> listReplicaSetsByRange(FakeCluster cluster) {
    Topic topic = cluster.getTopic();
    return topic.getRanges().stream()
        .map(range -> Set.copyOf(topic.getOwner(range.interval().first()).getBrokerIds()))
        .toList();
  }

  private static Placement getPlacement(FakeCluster cluster) {
    return cluster
        .executeRequest(cluster.createRequest().setGetHealth(GetHealth.getDefaultInstance()))
        .getHealth()
        .getPlacement();
  }

  private static FakeCluster startClusterWithPinnedRuns() {
    FakeCluster cluster = new FakeCluster(3);
    cluster.recordBytes = 20;
    cluster.brokers.forEach(broker -> broker.capacity = 2 * CAPACITY);
    cluster.createTopic(FakeCluster.TOPIC_NAME, 48, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(3.0 * RECORDS_PER_SECOND_PER_BROKER);
    cluster.runForSeconds(15);
    return cluster;
  }

  private static FakeCluster startLoadedCluster(int brokerCount) {
    return startLoadedCluster(brokerCount, 1);
  }

  private static FakeCluster startLoadedCluster(int brokerCount, long seed) {
    FakeCluster cluster = new FakeCluster(brokerCount, seed);
    // No stream then reaches the size at which it rolls, which would count as a handoff.
    cluster.recordBytes = 20;
    cluster.brokers.forEach(broker -> broker.capacity = CAPACITY);
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        64 * brokerCount,
        TopicSettings.newBuilder().setSplitRecordsPerSecond(1e6));
    cluster.setUniformTraffic((double) brokerCount * RECORDS_PER_SECOND_PER_BROKER);
    cluster.runForSeconds(15);
    return cluster;
  }
}
