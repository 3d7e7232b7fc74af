package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner on 90 {@link NoisyHost}s, with the skewed keys of {@code fleet-steps.json}. */
class NoisyPlacementTest {
  private static final int BROKER_COUNT = 90;
  private static final double PEAK_RECORDS_PER_SECOND = 1_500_000;
  private static final int HOT_KEY_COUNT = 100;
  private static final double HOTTEST_KEY_FRACTION = 0.007;

  private final FakeCluster cluster = new FakeCluster(BROKER_COUNT);
  private double recordsPerSecond = PEAK_RECORDS_PER_SECOND;

  @Test
  void underTwoPercentOfTheKeysMovePerMinuteAndABacklogIsStillRelieved() {
    startTopic(2048, 2_000);
    cluster.runForSeconds(20);
    double initialFraction = sumMovedKeyFractions();

    cluster.runForSeconds(180);

    assertThat(sumMovedKeyFractions() - initialFraction)
        .as("the moves %s", listMoveTotals())
        .isLessThan(3 * 0.02);
    assertThat(cluster.brokers)
        .filteredOn(broker -> broker.ledRecordsPerSecond < recordsPerSecond / BROKER_COUNT / 2)
        .as("the brokers with less than half of a share, whose hosts were slow lately")
        .hasSizeLessThan(3);

    FakeBroker slow = cluster.brokers.get(40);
    slow.reportModifier = _ -> {};
    keepCapacity(slow, 18_750);
    cluster.waitUntil(() -> cluster.computeKeyFraction(slow.brokerId) < 0.5 / BROKER_COUNT, 4);
    assertThat(listMoveTotals()).extracting(Health.MoveTotal::getReason).contains("backlog");
  }

  @Test
  void surgeSpreadsATopicOfOneRangeOverAllBrokersAndMovesEachKeyAboutTwice() {
    recordsPerSecond = 4_000;
    startTopic(1, 1_000);
    cluster.runForSeconds(10);

    for (int second = 1; second <= 30; second++) {
      recordsPerSecond = PEAK_RECORDS_PER_SECOND * second / 30;
      cluster.runForSeconds(1);
    }

    assertThat(cluster.brokers).allMatch(broker -> broker.ledRecordsPerSecond > 0);
    assertThat(cluster.brokers)
        .allMatch(broker -> broker.ledRecordsPerSecond < 2 * recordsPerSecond / BROKER_COUNT);
    assertThat(sumMovedKeyFractions()).isBetween(0.98, 2.25);
  }

  /** Its deliveries fill its network path, as on the fleet's worst hosts. */
  @ParameterizedTest
  @ValueSource(longs = {5, 80})
  void leaderWithSlowCommitsAndAnIdleLoopIsRelievedWithinFiveSeconds(long writeDelayMillis) {
    startTopic(2048, 2_000);
    cluster.runForSeconds(10);
    FakeBroker slow = cluster.brokers.get(40);

    slow.reportModifier =
        report -> report.setDelayNanos(300_000_000).setCommitDelayNanos(300_000_000);

    slow.writeDelayNanos = writeDelayMillis * 1_000_000;

    cluster.waitUntil(() -> cluster.computeKeyFraction(slow.brokerId) < 0.5 / BROKER_COUNT, 5);
  }

  @Test
  void diskThatStallsLosesItsStreamsWithinFiveSeconds() {
    startTopic(2048, 2_000);
    cluster.runForSeconds(10);
    FakeBroker slow = cluster.brokers.get(40);

    slow.reportModifier = _ -> slow.writeDelayNanos += 500_000_000;

    cluster.waitUntil(
        () ->
            cluster.getTopic().getOpenStreams().stream()
                .noneMatch(stream -> stream.getBrokerIds().contains(slow.brokerId)),
        5);
  }

  /** Overrides the changes of the broker's host. */
  private void keepCapacity(FakeBroker broker, double capacity) {
    broker.capacity = capacity;
    cluster.scheduler.schedule(100_000_000, () -> keepCapacity(broker, capacity));
  }

  private void repeatGossip() {
    cluster.publishGossip();
    cluster.scheduler.schedule(500_000_000, this::repeatGossip);
  }

  private void startTopic(int rangeCount, double splitRecordsPerSecond) {
    // No stream then reaches the size at which it rolls.
    cluster.recordBytes = 1;
    cluster.brokers.forEach(broker -> new NoisyHost(cluster, broker));
    repeatGossip();
    NavigableMap<Long, Double> fractionsByHash = new TreeMap<>(Long::compareUnsigned);
    for (int rank = 1; rank <= HOT_KEY_COUNT; rank++) {
      fractionsByHash.put(cluster.random.nextLong(), HOTTEST_KEY_FRACTION / rank);
    }
    cluster.traffic = interval -> recordsPerSecond * interval.getKeyFraction();
    cluster.hotKeyTraffic =
        interval ->
            fractionsByHash.subMap(interval.first(), true, interval.last(), true).values().stream()
                .mapToDouble(fraction -> fraction * recordsPerSecond)
                .sum();
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        rangeCount,
        TopicSettings.newBuilder().setSplitRecordsPerSecond(splitRecordsPerSecond));
  }

  private double sumMovedKeyFractions() {
    return listMoveTotals().stream().mapToDouble(Health.MoveTotal::getKeyFraction).sum();
  }

  private List<Health.MoveTotal> listMoveTotals() {
    return cluster
        .executeRequest(cluster.createRequest().setGetHealth(GetHealth.getDefaultInstance()))
        .getHealth()
        .getShards(0)
        .getMoveTotalsList();
  }
}
