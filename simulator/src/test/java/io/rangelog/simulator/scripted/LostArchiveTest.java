package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.startSend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store loses more released streams than the health lists at once. */
class LostArchiveTest {
  private static final int TOPIC_COUNT = 15;
  private static final int EARLY_TOPIC_COUNT = 5;
  private static final int STREAMS_PER_TOPIC = 20;
  private static final int MAX_ACCEPTANCE_COUNT = 5;

  private final UncheckedCluster cluster = BackupSteps.startCluster(/* seed= */ 1, 3);
  private final Admin admin = cluster.getAdmin();

  @Test
  void everyResendIsStoredOnceAnAcceptanceAwaitsNoBroker() {
    int shardCount = cluster.await(admin.getClusterStatusAsync()).getShardsCount();
    List<String> topics =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "parcels" + index)
            .filter(name -> ShardIds.getShardOfTopic(name, shardCount) == 0)
            .limit(TOPIC_COUNT)
            .toList();
    topics.forEach(this::createClosedStreams);
    // A coordinator looks for each of its recent uploads again.
    cluster.runForSeconds(90);
    assertThat(BackupSteps.listKeys(cluster, "/manifests/"))
        .hasSize(TOPIC_COUNT * STREAMS_PER_TOPIC);
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    cluster.runForSeconds(20);
    failListingsOfManifests();

    assertThat(IntStream.range(0, MAX_ACCEPTANCE_COUNT).anyMatch(_ -> acceptLoss())).isTrue();

    assertThat(topics)
        .map(topic -> cluster.await(startSend(createProducer(topic), 0, Keys.LOWER)))
        .containsOnly(SendResult.APPENDED);
  }

  @Test
  void acceptanceDuringTheChecksCoversAllStreams() {
    assertThat(resendAfterEarlyAcceptance(/* restartsCoordinator= */ false))
        .hasSize(EARLY_TOPIC_COUNT)
        .containsOnly(SendResult.APPENDED);
  }

  @Test
  void acceptanceCoversTheStreamsThatAnEarlierCoordinatorLeftUnchecked() {
    assertThat(resendAfterEarlyAcceptance(/* restartsCoordinator= */ true))
        .doesNotContain(SendResult.DUPLICATE);

    List.of(0, 1, 2)
        .forEach(id -> cluster.getArchive().setView(id, cluster.getArchive().getStore()));

    assertResendsAreStoredAfterAnAcceptance();
  }

  /** The other shards have made their last audit before the loss. */
  @Test
  void acceptanceOfWhatAReadHasFoundCoversTheOtherShards() {
    StoreSteps.closeRecord(cluster, 0);
    listEarlyTopics().forEach(topic -> createClosedStreams(topic, /* streamCount= */ 1));
    cluster.runForSeconds(90);
    waitForAudits();
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);
    assertThatThrownBy(() -> StoreSteps.readRecords(cluster))
        .hasMessageContaining("ARCHIVE_DAMAGED");

    assertResendsAreStoredAfterAnAcceptance();
  }

  private void assertResendsAreStoredAfterAnAcceptance() {
    assertThat(IntStream.range(0, MAX_ACCEPTANCE_COUNT).anyMatch(_ -> acceptLoss())).isTrue();
    assertThat(listEarlyTopics())
        .map(topic -> cluster.await(startSend(createProducer(topic), 0, Keys.LOWER)))
        .containsOnly(SendResult.APPENDED);
  }

  private static List<String> listEarlyTopics() {
    return IntStream.range(0, EARLY_TOPIC_COUNT).mapToObj(index -> "parcels" + index).toList();
  }

  /**
   * Accepts the loss once the health names its first stream, and resends one record per topic.
   * Returns the results that arrive within 10 s, or none if no acceptance has exited with 0.
   */
  private List<SendResult> resendAfterEarlyAcceptance(boolean restartsCoordinator) {
    List<String> topics = listEarlyTopics();
    topics.forEach(this::createClosedStreams);
    cluster.runForSeconds(90);
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    long deadlineNanos = cluster.getWallClockNanos() + Duration.ofSeconds(20).toNanos();
    while (cluster.await(admin.getHealthWithoutAsync(List.of())).getFindingsList().stream()
        .noneMatch(finding -> finding.getWait().getNeedsDataLoss())) {
      assertThat(cluster.getWallClockNanos()).isLessThan(deadlineNanos);
    }
    failListingsOfManifests();
    if (restartsCoordinator) {
      int coordinatorId =
          cluster.await(admin.getClusterStatusAsync()).getShards(0).getCoordinatorBrokerId();
      StoreSteps.restartBroker(cluster.getBrokers().get(coordinatorId));
      cluster.runForSeconds(5);
    }
    if (IntStream.range(0, MAX_ACCEPTANCE_COUNT).noneMatch(_ -> acceptLoss())) {
      return List.of();
    }
    List<CompletableFuture<SendResult>> sends =
        topics.stream().map(topic -> startSend(createProducer(topic), 0, Keys.LOWER)).toList();
    cluster.runForSeconds(10);
    return sends.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join).toList();
  }

  /** A real coordinator lists them once an hour, and a simulated one every 30 s. */
  private void failListingsOfManifests() {
    RoutedObjectStore view =
        new RoutedObjectStore(
            (call, key) -> {
              if (call == RoutedObjectStore.Call.LIST && key.contains("/manifests/")) {
                throw new IOException("injected failure of " + key);
              }
              return cluster.getArchive().getStore();
            });
    List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, view));
  }

  /** The shards have started together, so their audits are within seconds of each other. */
  private void waitForAudits() {
    AtomicBoolean isListed = new AtomicBoolean();
    RoutedObjectStore view =
        new RoutedObjectStore(
            (call, key) -> {
              if (call == RoutedObjectStore.Call.LIST && key.contains("/manifests/")) {
                isListed.set(true);
              }
              return cluster.getArchive().getStore();
            });
    List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, view));
    while (!isListed.get()) {
      cluster.runForSeconds(1);
    }
    cluster.runForSeconds(5);
  }

  private void createClosedStreams(String topic) {
    createClosedStreams(topic, STREAMS_PER_TOPIC);
  }

  private void createClosedStreams(String topic, int streamCount) {
    TopicSettings settings =
        TopicSettings.newBuilder().setAutoscale(false).setLocalRetentionMillis(2_000).build();
    cluster.await(admin.createTopicAsync(topic, 1, settings));
    SequencedProducer producer = createProducer(topic);
    for (int sequence = 0; sequence < streamCount; sequence++) {
      cluster.await(startSend(producer, sequence, Keys.LOWER));
      cluster.await(admin.forceOperationsAsync(topic, ForceOperations.Kind.HANDOFF, 1));
    }
  }

  private SequencedProducer createProducer(String topic) {
    return cluster.await(cluster.createClient().createProducerAsync(topic, "producer"));
  }

  /** Returns whether the command would exit with 0. */
  private boolean acceptLoss() {
    CompletableFuture<BrokerLost> call = admin.declareBrokerLostAsync(0, true);
    return cluster.await(
        call.handle((result, error) -> error == null && result.getAwaitedBrokerIdsCount() == 0));
  }
}
