package io.rangelog.broker.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The brokers {@code 3 * i} to {@code 3 * i + 2} are the replica set {@code i + 1}. */
class ReplicaSetPlacementTest {
  private final FakeCluster cluster = new FakeCluster(30);

  @Test
  void newTopicHasAdjacentKeysOnEachSet() {
    cluster.createTopic(30 * 16);

    assertThat(getRuns())
        .extracting(Routes.Run::getReplicaSetId)
        .isEqualTo(IntStream.range(0, 30).mapToObj(index -> 1 + index / 3).toList());
    assertThat(areStreamsOnTheirSets()).isTrue();
  }

  @Test
  void smallerTopicFillsFewSets() {
    cluster.createTopic(6 * 16);

    assertThat(getRuns()).hasSize(6);
    assertThat(getRuns().stream().map(Routes.Run::getReplicaSetId).distinct()).hasSize(2);
  }

  @Test
  void streamsTakeDifferentTemporaryFollowersAndReturn() {
    cluster.createTopic(30 * 16);

    cluster.brokers.get(4).setAlive(false);
    cluster.runForSeconds(8);
    List<Integer> temporaryIds =
        cluster.getTopic().getOpenStreamsOfBroker(3).stream()
            .flatMap(stream -> stream.getBrokerIds().stream())
            .filter(id -> id / 3 != 1)
            .toList();
    assertThat(temporaryIds)
        .hasSizeGreaterThan(1)
        .doesNotHaveDuplicates()
        .allMatch(id -> id % 3 == 1);

    cluster.brokers.get(4).restart();
    cluster.waitUntil(this::areStreamsOnTheirSets, 5);
  }

  @Test
  void recoveriesTakeNoFollowerFromARackThatIsFailing() {
    cluster.createTopic(30 * 16);
    cluster.runForSeconds(10);

    // The gossip has not found the last four brokers of the rack yet.
    IntStream.range(6, 10).forEach(set -> cluster.brokers.get(3 * set).running = false);
    IntStream.range(0, 6).forEach(set -> cluster.brokers.get(3 * set).setAlive(false));
    cluster.runForSeconds(3);

    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isGreaterThanOrEqualTo(6);
    assertThat(cluster.getTopic().getOpenStreams())
        .filteredOn(stream -> stream.getBrokerIds().stream().allMatch(id -> id % 3 != 0))
        .hasSizeGreaterThanOrEqualTo(6);
  }

  @Test
  void recoveryKeepsThreeRacksWhileOtherBrokersHaveBeenDownForLong() {
    cluster.createTopic(30 * 16);
    IntStream.range(0, 4).forEach(set -> cluster.brokers.get(3 * set).setAlive(false));
    cluster.runForSeconds(60);

    cluster.brokers.get(12).setAlive(false);
    cluster.runForSeconds(3);

    assertThat(cluster.getTopic().getOpenStreams())
        .allMatch(stream -> stream.getBrokerIds().stream().anyMatch(id -> id % 3 == 0));
  }

  @Test
  void streamsMigrateToTheirSetsOnlyAfterTheFinalizationAndAFewAtATime() {
    cluster.featureVersion = FeatureVersion.V0_4;
    cluster.createTopic(30 * 16);
    List<FakeBroker> stoppedBrokers =
        IntStream.range(0, 9)
            .mapToObj(index -> cluster.brokers.get(3 * index + index % 3))
            .toList();
    stoppedBrokers.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(10);
    stoppedBrokers.forEach(FakeBroker::restart);
    cluster.runForSeconds(60);
    assertThat(countMisplacedStreams()).isGreaterThan(12);

    cluster.featureVersion = FeatureVersion.V0_5;
    cluster.commandDelayNanos = MILLISECONDS.toNanos(150);
    cluster.waitUntil(() -> !cluster.getTopic().getPendingOperations().isEmpty(), 2);
    cluster.runForSeconds(0.1);

    assertThat(cluster.getTopic().getPendingOperations())
        .filteredOn(PendingOperation::hasPrepare)
        .hasSizeBetween(1, 12);
    cluster.waitUntil(this::areStreamsOnTheirSets, 30);
  }

  @Test
  void topicWithoutAutoscalingKeepsItsTemporaryFollower() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    FakeBroker follower = cluster.getReplica(cluster.getStream(), 1);
    follower.setAlive(false);
    cluster.runForSeconds(8);

    follower.restart();
    cluster.runForSeconds(60);

    assertThat(cluster.getStream().getBrokerIds()).doesNotContain(follower.brokerId);
  }

  @Test
  void diskThatIsSlowOnlyWithStreamsGetsThemEverMoreRarely() {
    cluster.createTopic(1);
    FakeBroker follower = cluster.getReplica(cluster.getStream(), 1);

    for (int second = 0; second < 600; second++) {
      boolean hasStream = !cluster.getTopic().getOpenStreamsOfBroker(follower.brokerId).isEmpty();
      follower.writeDelayNanos = MILLISECONDS.toNanos(hasStream ? 400 : 1);
      cluster.runForSeconds(1);
    }

    // It returns after 10, 20, 40, 80 and 160 s, and leaves once more than that.
    assertThat(cluster.getTopic().getSealLog().getHandoffCount()).isEqualTo(11);
  }

  private List<Routes.Run> getRuns() {
    return cluster
        .executeRequest(cluster.createRequest().setGetRoutes(GetRoutes.getDefaultInstance()))
        .getRoutes()
        .getRunsList();
  }

  private boolean areStreamsOnTheirSets() {
    return countMisplacedStreams() == 0;
  }

  private long countMisplacedStreams() {
    return cluster.getTopic().getOpenStreams().stream()
        .map(OpenStream::getBrokerIds)
        .filter(ids -> ids.stream().anyMatch(id -> id / 3 != ids.getFirst() / 3))
        .count();
  }
}
