package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What stalls a backup, and what a restore gets from a stalled one. */
class StalledBackupTest {
  @SeededTest
  void lostResponsesDoNotStallTheBackupForTheirTimeout(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    IntStream.range(0, 3).forEach(cluster.getArchive()::hangRequests);
    cluster.runForSeconds(4);
    cluster.getArchive().endFaults();
    cluster.runForSeconds(14);
    backUpRecord(cluster, 1);

    assertThat(StoreSteps.restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void streamThatExpiresDuringAStallIsRestoredAsExpired(long seed) {
    UncheckedCluster cluster = StoreSteps.startCluster(seed, 3);
    List<String> expiredKeys = StoreSteps.archiveRecord(cluster, 0);
    backUpRecord(cluster, 1);
    discardNewPoints(cluster, () -> {});
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(TOPIC, TopicSettings.newBuilder().setRetentionMillis(20_000).build()));
    cluster.runForSeconds(100);
    assertThat(listKeys(cluster, ".parquet")).doesNotContainAnyElementsOf(expiredKeys);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.getArchive().getStore().setPutListener(_ -> {});

    RestoreProgress result =
        cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build()));

    assertThat(result.getHasDamagedRecords()).isFalse();
    assertThat(StoreSteps.readRecords(cluster)).containsExactly("1", DATA_LOST);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(2, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  /** A store that refuses writes has no tombstone, so the restore cannot rule out damage. */
  @Test
  void streamThatMayHaveExpiredBySizeTakesNoTopicBack() {
    UncheckedCluster cluster = startCluster(1, 3);
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                TOPIC, TopicSettings.newBuilder().setRetentionBytes(1L << 30).build()));
    backUpRecord(cluster, 0);
    cluster.await(cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
    cluster.runForSeconds(8);
    backUpRecord(cluster, 1);
    RestoreFromArchive request = cluster.replaceCluster(3).build();
    cluster.runForSeconds(40);
    listKeys(cluster, ".parquet").forEach(cluster.getArchive().getStore()::deleteObject);

    RestoreProgress result = cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request));

    assertThat(result.getEarlierTopicsList()).isEmpty();
    assertThat(result.getHasDamagedRecords()).isTrue();
  }

  /** The lost objects of the later rounds clear the time of the latest counted point. */
  @SeededTest
  void lastPointOutlastsAStallAfterARebuildAndLostObjects(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> earlierKeys = listKeys(cluster, "/data/");
    discardNewPoints(
        cluster,
        () ->
            listKeys(cluster, "/data/").stream()
                .filter(key -> !earlierKeys.contains(key))
                .forEach(store::deleteObject));
    BackupSteps.loseDisks(cluster, List.of(0, 1));
    cluster.runForSeconds(120);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    store.setPutListener(_ -> {});

    assertThat(StoreSteps.restoreAndRead(cluster, request)).containsExactly("0");
  }

  @Test
  void lastPointOutlastsAStallAfterOneRebuild() {
    assertLastPointOutlastsStall(/* rebuildCount= */ 1);
  }

  @Test
  void lastPointOutlastsAStallAfterTwoRebuildsAndLostObjects() {
    assertLastPointOutlastsStall(/* rebuildCount= */ 2);
  }

  private static void assertLastPointOutlastsStall(int rebuildCount) {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> earlierKeys = listKeys(cluster, "/data/");
    discardNewPoints(
        cluster,
        () ->
            listKeys(cluster, "/data/").stream()
                .filter(key -> !earlierKeys.contains(key))
                .forEach(store::deleteObject));
    for (int index = 0; index < rebuildCount; index++) {
      BackupSteps.loseDisks(cluster, List.of(0, 1));
      cluster.runForSeconds(20);
    }
    cluster.runForSeconds(120);

    assertThat(listKeys(cluster, "/points/")).as("restore points").isNotEmpty();
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    store.setPutListener(_ -> {});
    assertThat(StoreSteps.restoreAndRead(cluster, request)).containsExactly("0");
  }

  private static void discardNewPoints(UncheckedCluster cluster, Runnable onDiscarded) {
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(
        key -> {
          if (key.contains("/points/")) {
            store.deleteObject(key);
            onDiscarded.run();
          }
        });
  }

  /** Each broker gets a copy of its own, so the coordinator's has all that it writes. */
  @SeededTest
  void pointInACopyOfTheStoreDoesNotCount(long seed) {
    UncheckedCluster cluster = StoreSteps.startCluster(seed, 3);
    cluster.runForSeconds(8);
    long copyNanos = cluster.getWallClockNanos();
    IntStream.range(0, 3)
        .forEach(
            id -> cluster.getArchive().setView(id, cluster.getArchive().getStore().createCopy()));
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                TOPIC, TopicSettings.newBuilder().setRetentionMillis(3_600_000).build()));

    for (int second = 0; second < 15; second++) {
      cluster.runForSeconds(1);
      long minAgeMillis = (cluster.getWallClockNanos() - copyNanos) / 1_000_000;
      assertThat(StoreSteps.getPointAgeMillis(cluster)).isGreaterThan(minAgeMillis - 500);
    }
  }

  /** The streams take records while their shard has no coordinator to measure that time. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/backup-age-omits-outage.md",
      withExceptions = AssertionError.class)
  void ageIncludesAnOutageOfTheShardDuringWhichTheClocksGoBack() {
    UncheckedCluster cluster = StoreSteps.startCluster(1, 8);
    List<BrokerHost> members = cluster.getBrokers(cluster.listShardMemberIds());
    cluster.handOff(Keys.LOWER, cluster.selectNonMemberIds());
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    cluster.await(UncheckedCluster.startSend(producer, 0, Keys.LOWER));
    cluster.runForSeconds(8);
    cluster.getArchive().getStore().setFailureProbability(1);
    members.forEach(BrokerHost::crash);
    cluster.await(UncheckedCluster.startSend(producer, 1, Keys.LOWER));
    cluster.runForSeconds(40);
    cluster.getBrokers().forEach(broker -> broker.stepClock(-3_600_000_000_000L));
    members.forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    assertThat(StoreSteps.getPointAgeMillis(cluster)).isGreaterThan(50_000);
  }

  /**
   * In some runs, the broker is also the coordinator, and the copy lasts for a round without a
   * marker.
   */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 1", "1, 2", "2, 0", "2, 1", "2, 2"})
  void objectInACopyOfTheStoreIsMissedOnceTheMountReturns(int brokerId, int delaySeconds) {
    UncheckedCluster cluster = StoreSteps.startCluster(1, 3);
    cluster.handOff(Keys.LOWER, List.of(brokerId, (brokerId + 1) % 3, (brokerId + 2) % 3));
    // The background check then needs several rounds for all objects.
    for (int sequence = 0; sequence < 16; sequence++) {
      cluster.sendRecord(sequence, Keys.LOWER);
      cluster.runForSeconds(3);
    }
    SimulatedObjectStore store = cluster.getArchive().getStore();
    cluster.runForSeconds(delaySeconds);
    cluster.sendRecord(16, Keys.LOWER);
    cluster.getArchive().setView(brokerId, store.createCopy());
    cluster.runForSeconds(1);
    cluster.getArchive().endFaults();
    List<BackupExtent> missingExtents = new ArrayList<>();
    store.setPutListener(
        key -> {
          if (key.contains("/points/")) {
            BackupSteps.readPoint(cluster, key).getChangedIndex().getTailsList().stream()
                .flatMap(tail -> tail.getPartsList().stream())
                .map(part -> part.getExtent())
                .filter(
                    extent ->
                        listKeys(cluster, "/data/%016x".formatted(extent.getObjectId())).isEmpty())
                .forEach(missingExtents::add);
          }
        });
    cluster.runForSeconds(20);

    assertThat(missingExtents).isEmpty();
    assertThat(StoreSteps.restoreAndRead(cluster)).hasSize(17);
  }
}
