package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.describeTopic;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.loseShardMembers;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard that has lost its log finds the archives of its own history, and no others. */
class RebuildFromArchiveTest {
  @SeededTest
  void rebuildWithoutAnyCopyFindsBothGenerationsButNoAbandonedRecord(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    backUpRecord(cluster, 1);
    releaseStreams(cluster);
    UncheckedCluster.startOnNewMachines(snapshots);
    cluster.declareRestore();
    backUpRecord(cluster, 2);
    moveStreams(cluster, cluster.listShardMemberIds().subList(0, 3));
    List<String> originalKeys = listKeys(cluster, "/00000000/");

    loseShardMembers(cluster);

    assertThat(readRecords(cluster)).containsExactly("0", "2");
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(50);
    assertThat(listKeys(cluster, "/00000000/")).isEqualTo(originalKeys);
  }

  @SeededTest
  void rebuildWithoutAnyCopyFindsTheStreamsOfItsSource(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    restoreCluster(cluster, cluster.replaceCluster(8));
    backUpRecord(cluster, 1);
    moveStreams(cluster, cluster.listShardMemberIds().subList(0, 3));

    loseShardMembers(cluster);

    assertThat(readRecords(cluster)).containsExactly("0", "1");
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }

  /** The drill runs on the original's machines here, which then return to their later images. */
  @SeededTest
  void rebuildDoesNotCutAnOpenStreamToTheUploadOfADrill(long seed) throws IOException {
    checkRebuildAfterDrill(seed, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void rebuildDoesNotAdoptTheNewStreamsOfADrill(long seed) throws IOException {
    checkRebuildAfterDrill(seed, BackupSteps::releaseStreams);
  }

  private static void checkRebuildAfterDrill(long seed, Consumer<UncheckedCluster> duringDrill)
      throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                UncheckedCluster.TOPIC,
                TopicSettings.newBuilder().setLocalRetentionMillis(3_600_000).build()));
    SimulatedObjectStore store = cluster.getArchive().getStore();
    backUpRecord(cluster, 0);
    Runnable startDrill = BackupSteps.takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    Runnable resumeOriginal = BackupSteps.takeMachineImages(cluster);
    List<String> originalKeys = store.listKeys("");
    SimulatedObjectStore originalStore = store.createCopy();
    startDrill.run();
    cluster.runForSeconds(15);
    duringDrill.accept(cluster);
    assertThat(cluster.getArchive().listStreamKeys()).anyMatch(key -> !originalKeys.contains(key));
    cluster.getBrokers().forEach(BrokerHost::losePower);
    listKeys(cluster, "/backup/").stream()
        .filter(key -> originalStore.listKeys(key).isEmpty())
        .forEach(store::deleteObject);
    // The drill has retired the original's series, which a running original would have replaced.
    for (String key : originalKeys) {
      store.putObject(key, originalStore.getObject(key));
    }
    resumeOriginal.run();

    BackupSteps.loseDisks(cluster, List.of(0, 1));

    assertThat(readRecords(cluster)).containsExactly("0", "1");
  }

  /** The uploads have random IDs, so each seed has an even chance to show a wrong choice. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void rebuildPrefersTheUploadThatThePointNames(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                UncheckedCluster.TOPIC,
                TopicSettings.newBuilder().setLocalRetentionMillis(3_600_000).build()));
    BrokerHost survivor = cluster.getBrokers().getLast();
    survivor.losePower();
    cluster.runForSeconds(5);
    backUpRecord(cluster, 0);
    List<String> earlierKeys = listKeys(cluster, ".parquet");
    cluster.getBrokers(List.of(0, 1)).forEach(StoreSteps::restartBroker);
    cluster.runForSeconds(15);
    assertThat(listKeys(cluster, ".parquet")).hasSizeGreaterThan(earlierKeys.size());
    listKeys(cluster, ".parquet").stream()
        .filter(key -> !earlierKeys.contains(key))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    StoreSteps.shortenLocalRetention(cluster);
    cluster.runForSeconds(18);
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::losePower);
    survivor.start();

    BackupSteps.loseDisks(cluster, List.of(0, 1));

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void lastPointOutlastsABackupThatStallsAfterARebuild(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(
        key -> {
          if (key.contains("/points/")) {
            store.deleteObject(key);
          }
        });
    BackupSteps.loseDisks(cluster, List.of(0, 1));
    cluster.runForSeconds(120);
    store.setPutListener(_ -> {});

    assertThat(StoreSteps.restoreAndRead(cluster)).containsExactly("0");
  }

  @SeededTest
  void rebuildKeepsAStreamThatClosedJustBeforeTheRestorePoint(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, List.of());
    cluster.runForSeconds(5);
    restoreCluster(cluster, cluster.replaceCluster(8));
    moveStreams(cluster, cluster.selectNonMemberIds());

    loseShardMembers(cluster);

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void rebuildBeforeTheFirstOwnPointKeepsTheRestoredTails(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(4);
    RestoreFromArchive.Builder request = cluster.replaceCluster(8);
    restoreCluster(cluster, request);
    moveStreams(cluster, cluster.selectNonMemberIds());
    List<Integer> memberIds = cluster.listShardMemberIds();
    cluster.getBrokers(memberIds).forEach(BrokerHost::crash);
    // What remains of the new cluster's objects is what the restore itself has written.
    String sourceId = ClusterIds.formatId(request.getSourceClusterId());
    listKeys(cluster, "").stream()
        .filter(key -> key.contains("/points/") || key.contains("/manifests/"))
        .filter(key -> !key.startsWith(sourceId) && !key.endsWith("-ffffffff"))
        .forEach(cluster.getArchive().getStore()::deleteObject);

    BackupSteps.loseDisks(cluster, memberIds);

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void rebuildDoesNotAdoptAStreamThatAnEarlierRebuildHasGivenUp(long seed) throws IOException {
    checkGivenUpRecordStaysLost(seed, BackupSteps::loseShardMembers);
  }

  @SeededTest
  void rebuildDoesNotAdoptAnUploadFromBeforeTheTruncationOfItsStream(long seed) throws IOException {
    checkGivenUpRecordStaysLost(
        seed,
        cluster -> {
          assertThatThrownBy(() -> cluster.readToEnd(StartPosition.earliest()))
              .hasMessageContaining("ARCHIVE_DAMAGED");
          cluster.runForSeconds(5);
          int brokerId = cluster.getHealth().getFindings(0).getWait().getBrokerIds(0);
          cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true));
        });
  }

  @SeededTest
  void rebuildBeforeTheNextPointDoesNotAdoptAnUploadThatWasGivenUp(long seed) throws IOException {
    checkGivenUpRecordStaysLost(seed, RebuildFromArchiveTest::loseMembersAndLaterPoints);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/second-loss-adopts-given-up-upload.md",
      withExceptions = AssertionError.class)
  void rebuildWithoutALaterCopyDoesNotAdoptAnUploadThatWasGivenUp() throws IOException {
    checkGivenUpRecordStaysLost(
        /* seed= */ 1,
        RebuildFromArchiveTest::loseMembersAndLaterPoints,
        cluster -> cluster.listShardMemberIds().subList(0, 3));
  }

  private static void loseMembersAndLaterPoints(UncheckedCluster cluster) {
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(
        key -> {
          if (key.contains("/points/")) {
            store.deleteObject(key);
          }
        });
    loseShardMembers(cluster);
  }

  @SeededTest
  void removedSourceBlocksNoRebuildOnceItsRecordsAreGone(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    RestoreFromArchive.Builder request = cluster.replaceCluster(8);
    restoreCluster(cluster, request);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 2, TopicSettings.getDefaultInstance()));
    backUpRecord(cluster, 1);
    moveStreams(cluster, cluster.selectNonMemberIds());
    listKeys(cluster, ClusterIds.formatId(request.getSourceClusterId()))
        .forEach(cluster.getArchive().getStore()::deleteObject);

    loseShardMembers(cluster);
    assertThat(readRecords(cluster)).containsExactly("1");
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();

    assertThat(readRecords(cluster)).containsExactly("1");
  }

  @SeededTest
  void rebuildDoesNotAdoptAnExpiredStreamThatRestorePointsPin(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    backUpRecord(cluster, 0);
    moveStreams(cluster, cluster.selectNonMemberIds());
    List<String> expiredKeys = cluster.getArchive().listStreamKeys();
    for (long retentionMillis : List.of(10_000L, 3_600_000L)) {
      cluster.await(
          cluster
              .getAdmin()
              .alterTopicAsync(
                  TOPIC, TopicSettings.newBuilder().setRetentionMillis(retentionMillis).build()));
      cluster.runForSeconds(4);
    }
    assertThat(readRecords(cluster)).isEmpty();
    backUpRecord(cluster, 1);

    loseShardMembers(cluster);

    assertThat(readRecords(cluster)).containsExactly("1");
    cluster.runForSeconds(50);
    assertThat(cluster.getArchive().listStreamKeys()).doesNotContainAnyElementsOf(expiredKeys);
  }

  @SeededTest
  void adoptedStreamsHaveTheirSizes(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    backUpRecord(cluster, 0);
    moveStreams(cluster, cluster.selectNonMemberIds());
    long sizeBytes = describeTopic(cluster).getReleasedSizeBytes();

    loseShardMembers(cluster);

    assertThat(describeTopic(cluster).getReleasedSizeBytes()).isEqualTo(sizeBytes).isPositive();
  }

  /**
   * Has {@code giveUpRecord} accept the loss of a record whose upload appears later. The lost run
   * that replaces it has no manifest at the next rebuild, as if its upload were outstanding.
   */
  private static void checkGivenUpRecordStaysLost(
      long seed, Consumer<UncheckedCluster> giveUpRecord) throws IOException {
    checkGivenUpRecordStaysLost(seed, giveUpRecord, UncheckedCluster::selectNonMemberIds);
  }

  private static void checkGivenUpRecordStaysLost(
      long seed,
      Consumer<UncheckedCluster> giveUpRecord,
      Function<UncheckedCluster, List<Integer>> selectLastReplicaIds)
      throws IOException {
    UncheckedCluster cluster = startCluster(seed, 8);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    moveStreams(cluster, cluster.selectNonMemberIds());
    List<String> earlierKeys = cluster.getArchive().listStreamKeys();
    backUpRecord(cluster, 0);
    moveStreams(cluster, cluster.selectNonMemberIds().reversed());
    Map<String, byte[]> lateObjectsByKey = new TreeMap<>();
    for (String key : cluster.getArchive().listStreamKeys()) {
      if (!earlierKeys.contains(key)) {
        lateObjectsByKey.put(key, store.getObject(key));
        store.deleteObject(key);
      }
    }
    giveUpRecord.accept(cluster);
    cluster.runForSeconds(10);
    List<String> lostRunKeys = listKeys(cluster, "/manifests/");
    cluster.await(cluster.getAdmin().acknowledgeLossAsync());
    backUpRecord(cluster, 0);
    moveStreams(cluster, selectLastReplicaIds.apply(cluster));
    lostRunKeys.forEach(store::deleteObject);
    lateObjectsByKey.forEach(store::putObject);

    loseShardMembers(cluster);

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  /** Moves all keys, and waits until the earlier streams exist only in the archive. */
  private static void moveStreams(UncheckedCluster cluster, List<Integer> brokerIds) {
    cluster.handOff(Keys.LOWER, brokerIds);
    cluster.handOff(Keys.UPPER, brokerIds);
    cluster.runForSeconds(20);
  }

  private static List<String> readRecords(UncheckedCluster cluster) {
    return cluster.readToEnd(StartPosition.earliest()).stream()
        .filter(value -> !value.equals(DATA_LOST))
        .toList();
  }
}
