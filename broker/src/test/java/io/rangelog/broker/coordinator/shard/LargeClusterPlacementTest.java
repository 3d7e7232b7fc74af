package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The handoffs after a change are proportional to the change, and not to the broker count. */
class LargeClusterPlacementTest {
  private static final int BROKER_COUNT = 30;
  private static final int RANGES_PER_BROKER = 64;
  private static final int RANGE_COUNT = BROKER_COUNT * RANGES_PER_BROKER;
  private static final double PEAK_RECORDS_PER_SECOND = BROKER_COUNT * 10_000;

  private static final long SLOW_COMMAND_NANOS = 150_000_000;

  private final FakeCluster cluster = new FakeCluster(BROKER_COUNT);

  @Test
  void newTopicGivesEveryBrokerOneLeadershipAndThreeReplicas() {
    Topic topic = createBusyTopic();

    assertThat(topic.getOpenStreams()).extracting(OpenStream::getLeaderId).doesNotHaveDuplicates();
    assertThat(countByBroker(OpenStream::getBrokerIds)).hasSize(BROKER_COUNT).containsOnly(3L);
  }

  @Test
  void burstOfSmallTopicsIsSpreadEvenly() {
    for (int index = 0; index < 4 * BROKER_COUNT; index++) {
      CreateTopic.Builder body = CreateTopic.newBuilder().setRangeCount(1);
      cluster.sendRequest(
          cluster.createRequest().setTopicName("topic-" + index).setCreateTopic(body), _ -> {});
    }
    cluster.runForSeconds(1);

    assertThat(countByBroker(stream -> List.of(stream.getLeaderId())))
        .hasSize(BROKER_COUNT)
        .containsOnly(4L);
  }

  @Test
  void restartOfOneBrokerLeavesMostLeadersAlone() {
    Topic topic = createBusyTopic();
    Map<Long, Integer> initialLeaderIds = getLeaderIdsByRange(topic);

    cluster.brokers.get(7).setAlive(false);
    cluster.runForSeconds(20);
    assertThat(countMovedRanges(initialLeaderIds, topic)).isLessThan(2 * RANGES_PER_BROKER);
    assertBalanced(BROKER_COUNT - 1);

    cluster.brokers.get(7).restart();
    cluster.runForSeconds(30);
    assertThat(countMovedRanges(initialLeaderIds, topic)).isLessThan(3 * RANGES_PER_BROKER);
    assertBalanced(BROKER_COUNT);
  }

  @Test
  void rackLossAndReturnEachMoveLittleMoreThanAThird() {
    Topic topic = createBusyTopic();
    List<FakeBroker> rack = getFirstRack();

    Map<Long, Integer> leaderIds = getLeaderIdsByRange(topic);
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(30);
    assertThat(countMovedRanges(leaderIds, topic)).isLessThan(RANGE_COUNT * 2 / 5);
    assertBalanced(BROKER_COUNT - rack.size());

    leaderIds = getLeaderIdsByRange(topic);
    rack.forEach(FakeBroker::restart);
    cluster.runForSeconds(30);
    assertThat(countMovedRanges(leaderIds, topic)).isLessThan(RANGE_COUNT * 2 / 5);
    assertBalanced(BROKER_COUNT);
  }

  @Test
  void drainedLeadersLoadGoesToBothFollowers() {
    Topic topic = createBusyTopic();
    OpenStream stream = cluster.getStream();
    HashInterval interval = stream.getOwnedIntervals().getFirst();

    cluster.getReplica(stream, 0).draining = true;
    cluster.publishGossip();
    cluster.waitUntilReplaced(stream, 1);

    assertThat(List.of(interval.first(), interval.last()))
        .map(hash -> topic.getOwner(hash).getLeaderId())
        .containsExactlyInAnyOrderElementsOf(stream.getBrokerIds().subList(1, 3));
  }

  @Test
  void firstBrokerOfAReturningRackIsNotOverloaded() {
    createBusyTopic();
    List<FakeBroker> rack = getFirstRack();
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(15);

    for (FakeBroker broker : rack) {
      broker.restart();
      cluster.runForSeconds(2);
      assertThat(countByBroker(OpenStream::getBrokerIds)).allMatch(count -> count <= 12);
    }
    cluster.runForSeconds(5);

    assertThat(countByBroker(OpenStream::getBrokerIds)).allMatch(count -> count <= 7);
    assertAllStreamsSpanThreeRacks();
  }

  @Test
  void soleBrokerOfARackTakesAllStreamsUntilTheOthersReturn() {
    createBusyTopic();
    List<FakeBroker> rack = getFirstRack();
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(15);

    rack.getFirst().restart();
    cluster.runForSeconds(45);
    assertAllStreamsSpanThreeRacks();

    rack.stream().skip(1).forEach(FakeBroker::restart);
    cluster.runForSeconds(20);
    assertThat(countByBroker(OpenStream::getBrokerIds)).allMatch(count -> count <= 8);
    assertAllStreamsSpanThreeRacks();
  }

  @Test
  void runsStayBoundedUnderRestartsAndAreCompactedAtLowLoad() {
    Topic topic = createBusyTopic();
    for (int cycle = 0; cycle < 40; cycle++) {
      FakeBroker broker = cluster.brokers.get(cluster.random.nextInt(BROKER_COUNT));
      broker.setAlive(false);
      cluster.runForSeconds(5);
      broker.restart();
      cluster.runForSeconds(10);
      assertThat(topic.getActiveRuns()).hasSizeLessThanOrEqualTo(4 * BROKER_COUNT);
    }
    cluster.setUniformTraffic(PEAK_RECORDS_PER_SECOND / 10);
    cluster.runForSeconds(60);

    assertThat(topic.getActiveRuns()).hasSizeLessThanOrEqualTo(BROKER_COUNT * 5 / 4);
  }

  @Test
  void slowHandoffsRestoreRackSpreadAFewStreamsAtATime() {
    createBusyTopic();
    List<FakeBroker> rack = getFirstRack();
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(15);

    cluster.commandDelayNanos = SLOW_COMMAND_NANOS;
    rack.forEach(FakeBroker::restart);

    assertThat(measureMaxHandoffCount(6)).isBetween(1L, 12L);
    assertAllStreamsSpanThreeRacks();
  }

  @Test
  void busyClusterRegainsSpreadAndBalanceThreeHandoffsAtATime() {
    Topic topic = createBusyTopic();
    List<FakeBroker> rack = getFirstRack();
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(15);

    cluster.commandDelayNanos = SLOW_COMMAND_NANOS;
    cluster.brokers.forEach(broker -> broker.utilizationPercent = 50);
    rack.forEach(FakeBroker::restart);

    assertThat(measureMaxHandoffCount(40)).isBetween(1L, 3L);
    assertAllStreamsSpanThreeRacks();
    assertBalanced(BROKER_COUNT);
    assertThat(topic.getOpenStreams()).hasSize(BROKER_COUNT);
    assertThat(topic.getActiveRuns().size()).isLessThanOrEqualTo(BROKER_COUNT * 11 / 10);
  }

  @Test
  void saturatedBrokersJoinOneStreamPerSecond() {
    Topic topic = createBusyTopic();
    List<FakeBroker> rack = getFirstRack();
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(15);

    rack.forEach(broker -> broker.utilizationPercent = 90);
    rack.forEach(FakeBroker::restart);
    LongSupplier joinedCount =
        () ->
            topic.getOpenStreams().stream()
                .filter(stream -> stream.getBrokerIds().stream().anyMatch(id -> id % 3 == 0))
                .count();
    cluster.waitUntil(() -> joinedCount.getAsLong() > 0, 2);
    cluster.runForSeconds(0.9);

    assertThat(joinedCount.getAsLong()).isLessThanOrEqualTo(rack.size());
    cluster.runForSeconds(6);
    assertAllStreamsSpanThreeRacks();
  }

  @Test
  void compactionMovesAFewRunsAtATimeAndKeepsEveryLeader() {
    Topic topic = createBusyTopic();
    for (FakeBroker broker : cluster.brokers.subList(0, 12)) {
      broker.setAlive(false);
      // After a shorter outage, the keys return within their set, and leave no fragments.
      cluster.runForSeconds(15);
      broker.restart();
      cluster.runForSeconds(10);
    }
    assertThat(topic.getActiveRuns()).hasSizeGreaterThan(BROKER_COUNT * 5 / 4);

    cluster.commandDelayNanos = SLOW_COMMAND_NANOS;
    cluster.setUniformTraffic(PEAK_RECORDS_PER_SECOND / 10);

    assertThat(measureMaxHandoffCount(60)).isBetween(1L, 12L);
    assertThat(topic.getActiveRuns()).hasSize(BROKER_COUNT);
    assertBalanced(BROKER_COUNT);
  }

  /** Runs for {@code seconds}, and returns the most streams that were handoff targets at once. */
  private long measureMaxHandoffCount(double seconds) {
    long maxCount = 0;
    for (int step = 0; step < seconds * 20; step++) {
      cluster.runForSeconds(0.05);
      long count =
          cluster.getTopic().getOpenStreams().stream()
              .filter(stream -> stream.getOperations().stream().anyMatch(each -> each.hasPrepare()))
              .count();
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  private Topic createBusyTopic() {
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        RANGE_COUNT,
        TopicSettings.newBuilder().setSplitRecordsPerSecond(PEAK_RECORDS_PER_SECOND));
    cluster.setUniformTraffic(PEAK_RECORDS_PER_SECOND);
    cluster.runForSeconds(15);
    return cluster.getTopic();
  }

  private List<FakeBroker> getFirstRack() {
    return IntStream.range(0, BROKER_COUNT / 3).mapToObj(i -> cluster.brokers.get(3 * i)).toList();
  }

  private void assertAllStreamsSpanThreeRacks() {
    assertThat(cluster.getTopic().getOpenStreams())
        .allMatch(
            stream -> stream.getBrokerIds().stream().map(id -> id % 3).distinct().count() == 3);
  }

  private Collection<Long> countByBroker(Function<OpenStream, List<Integer>> getBrokerIds) {
    return cluster.getMetadata().getTopics().stream()
        .flatMap(topic -> topic.getOpenStreams().stream())
        .flatMap(stream -> getBrokerIds.apply(stream).stream())
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .values();
  }

  private static Map<Long, Integer> getLeaderIdsByRange(Topic topic) {
    return topic.getRanges().stream()
        .map(range -> range.interval().first())
        .collect(Collectors.toMap(first -> first, first -> topic.getOwner(first).getLeaderId()));
  }

  private static long countMovedRanges(Map<Long, Integer> earlierLeaderIds, Topic topic) {
    return earlierLeaderIds.entrySet().stream()
        .filter(entry -> topic.getOwner(entry.getKey()).getLeaderId() != entry.getValue())
        .count();
  }

  private void assertBalanced(int expectedLeaderCount) {
    Topic topic = cluster.getTopic();
    Map<Integer, Double> fractionsByLeader = new HashMap<>();
    for (Range range : topic.getRanges()) {
      fractionsByLeader.merge(
          topic.getOwner(range.interval().first()).getLeaderId(),
          FakeCluster.getWidthFraction(range.interval()),
          Double::sum);
    }
    assertThat(fractionsByLeader.values())
        .hasSize(expectedLeaderCount)
        .allMatch(fraction -> fraction < 1.3 / expectedLeaderCount);
  }
}
