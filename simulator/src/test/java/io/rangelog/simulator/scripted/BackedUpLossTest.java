package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.loseDisks;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.simulator.scripted.RoutedObjectStore.Call;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An accepted loss gives up no record that the continuous backup holds. */
class BackedUpLossTest {
  private UncheckedCluster cluster;
  private List<Integer> memberIds;
  private List<Integer> otherIds;

  @SeededTest
  void openStreamOfEmptiedDisksKeepsItsBackedUpRecords(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);

    loseDisks(cluster, otherIds);

    requireBackedUpRecords();
  }

  @SeededTest
  void openStreamOfDestroyedMachinesKeepsItsBackedUpRecords(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);

    cluster.destroyAndAccept(otherIds);

    requireBackedUpRecords();
  }

  @SeededTest
  void closedStreamWithoutAnArchiveKeepsItsBackedUpRecords(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    // No upload is verified, so the stream is not archived.
    store.setPutListener(key -> store.setUnreadable(key, key.endsWith(".parquet")));
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));

    cluster.destroyAndAccept(otherIds);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsSubsequence("0", "1");
  }

  @SeededTest
  void rebuildKeepsTheBackedUpRecordsOfAStreamThatItKnows(long seed) {
    startCluster(seed);
    backUpRecordsOn(memberIds.subList(0, 3));

    loseDisks(cluster, memberIds.subList(0, 3));

    requireBackedUpRecords();
  }

  @SeededTest
  void rebuildKeepsTheBackedUpRecordsOfAForgottenStream(long seed) {
    startCluster(seed);
    backUpRecordsOn(memberIds.subList(0, 3));

    loseDisks(cluster, memberIds);

    requireBackedUpRecords();
  }

  @SeededTest
  void closedStreamKeepsItsBackedUpRecordsAfterARebuild(long seed) {
    startCluster(seed);
    backUpRecordsOn(memberIds.subList(0, 3));

    requireClosedStreamAfterARebuild();
  }

  /** A drill on machine snapshots has the same branch, a higher series and fewer records. */
  @SeededTest
  void seriesOfADrillDoesNotHideTheBackup(long seed) throws IOException {
    startCluster(seed);
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));
    backUpRecord(cluster, 0);
    int shardCount = cluster.await(cluster.getAdmin().getClusterStatusAsync()).getShardsCount();
    String prefix = "/backup/%02x/".formatted(ShardIds.getShardOfTopic(TOPIC, shardCount));
    String indexKey = BackupSteps.listKeys(cluster, prefix + "series/").getLast();
    String series = indexKey.replaceAll(".*/series/(\\p{XDigit}+)/.*", "$1");
    String pointKey = BackupSteps.listKeys(cluster, prefix + series + "/points/").getLast();
    SimulatedObjectStore store = cluster.getArchive().getStore();
    String drillSeries = "%014x".formatted(Long.parseLong(series, 16) + 1000);
    for (String key : List.of(indexKey, pointKey)) {
      store.putObject(
          key.replace("/" + series + "/", "/" + drillSeries + "/"), store.getObject(key));
    }
    backUpRecord(cluster, 1);

    requireClosedStreamAfterARebuild();
  }

  @SeededTest
  void brokersWithoutTheArchiveSettingDoNotEndTheCopy(long seed) {
    startCluster(seed);
    cluster.handOff(Keys.LOWER, otherIds);
    backUpRecord(cluster, 0);
    BrokerHost survivor = cluster.getBrokers(otherIds).getFirst();
    SimulatedDisk.Snapshot shortCopy = survivor.getDisk().takeSnapshot();
    backUpRecord(cluster, 1);
    cluster.getBrokers(otherIds).forEach(BrokerHost::crash);
    cluster.getArchive().removeSetting();
    survivor.restoreDisk(shortCopy);
    survivor.start();

    cluster.destroyAndAccept(otherIds.subList(1, 3));

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsSubsequence("0", "1");
  }

  @SeededTest
  void coordinatorWithoutTheArchiveSettingWaits(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);
    cluster.getArchive().removeSetting();
    restartOneByOne(memberIds);

    loseDisks(cluster, otherIds);
    cluster.getArchive().addSetting();
    restartOneByOne(memberIds);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsSubsequence("0", "1");
  }

  @SeededTest
  void lossWaitsWhileTheRestorePointsAreUnreadable(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(key -> store.setUnreadable(key, key.contains("/points/")));
    BackupSteps.listKeys(cluster, "/points/").forEach(key -> store.setUnreadable(key, true));

    loseDisks(cluster, otherIds);
    store.setPutListener(_ -> {});
    BackupSteps.listKeys(cluster, "/points/").forEach(key -> store.setUnreadable(key, false));

    requireBackedUpRecords();
  }

  @SeededTest
  void uploadThatFinishedJustBeforeTheLossKeepsItsRecords(long seed) {
    finishUpload(seed);

    cluster.destroyAndAccept(otherIds);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsExactly("0", "1");
  }

  @SeededTest
  void finishedUploadIsKeptOnceTheStoreAcceptsWrites(long seed) {
    finishUpload(seed);
    acceptLossWhileWritesFail();

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsExactly("0", "1");
  }

  @SeededTest
  void unfinishedUploadIsAbandonedOnceTheStoreAcceptsWrites(long seed) {
    finishUpload(seed);
    cluster.getBrokers(otherIds).forEach(BrokerHost::crash);
    cluster.getArchive().listStreamKeys().forEach(cluster.getArchive().getStore()::deleteObject);
    acceptLossWhileWritesFail();

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(readKey()).containsSubsequence(DATA_LOST, "1");
  }

  @SeededTest
  void lossIsAppliedOnceAnEmptyStoreWithMarkersReplacesARemovedSetting(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);
    cluster.getArchive().removeSetting();
    restartOneByOne(memberIds);
    loseDisks(cluster, otherIds);

    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.listKeys("").stream()
        .filter(key -> !key.matches(".*/brokers/\\d+"))
        .forEach(store::deleteObject);
    cluster.getArchive().addSetting();
    restartOneByOne(Stream.concat(memberIds.stream(), otherIds.stream()).toList());

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(readKey()).containsSubsequence(DATA_LOST, "1");
  }

  /** A store without new markers may be a copy, so it decides no pending upload. */
  private void acceptLossWhileWritesFail() {
    cluster.getBrokers(otherIds).forEach(BrokerHost::destroy);
    setFailingCalls((call, key) -> call == Call.PUT || key.contains("/manifests/"));
    cluster.runForSeconds(40);
    setFailingCalls((call, _) -> call == Call.PUT);
    assertThatThrownBy(() -> cluster.destroyAndAccept(otherIds)).hasMessageContaining("TIMEOUT");
    cluster.getArchive().endFaults();
    cluster.destroyAndAccept(otherIds);
  }

  private void setFailingCalls(BiPredicate<Call, String> filter) {
    RoutedObjectStore view =
        new RoutedObjectStore(
            (call, key) -> {
              if (filter.test(call, key)) {
                throw new IOException("injected failure of " + key);
              }
              return cluster.getArchive().getStore();
            });
    cluster
        .getBrokers()
        .forEach(broker -> cluster.getArchive().setView(broker.getBrokerId(), view));
  }

  /** Returns just after the upload of the only stream with records, whose backup is deleted. */
  private void finishUpload(long seed) {
    startCluster(seed);
    backUpRecordsOn(otherIds);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    CompletableFuture<String> manifestKey = new CompletableFuture<>();
    store.setPutListener(
        key -> {
          if (key.contains("/manifests/")) {
            manifestKey.complete(key);
          }
        });
    cluster.startHandoff(Keys.LOWER, memberIds.subList(0, 3));
    cluster.await(manifestKey);
    BackupSteps.listKeys(cluster, "/data/").forEach(store::deleteObject);
  }

  private void restartOneByOne(List<Integer> brokerIds) {
    for (BrokerHost broker : cluster.getBrokers(brokerIds)) {
      broker.crash();
      broker.start();
      cluster.runForSeconds(2);
    }
  }

  private void requireClosedStreamAfterARebuild() {
    List<Integer> replicaIds = memberIds.subList(0, 3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(key -> cluster.getArchive().listStreamKeys().forEach(store::deleteObject));
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.getBrokers(replicaIds).forEach(BrokerHost::crash);
    store.setPutListener(_ -> {});
    cluster.getArchive().listStreamKeys().forEach(store::deleteObject);

    loseDisks(cluster, replicaIds);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(readKey()).containsSubsequence("0", "1");
  }

  @SeededTest
  void rebuildKeepsTheBackedUpGroupsWithTheirCursors(long seed) {
    startCluster(seed);
    int shardCount = cluster.await(cluster.getAdmin().getClusterStatusAsync()).getShardsCount();
    int shard = ShardIds.getShardOfTopic(TOPIC, shardCount);
    String group =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "group" + index)
            .filter(name -> ShardIds.getShardOfGroup(TOPIC, name, shardCount) == shard)
            .findFirst()
            .orElseThrow();
    cluster.handOff(Keys.LOWER, otherIds);
    backUpRecord(cluster, 0);
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.latest());
    GroupConsumer creator =
        cluster.await(cluster.createClient().joinGroupAsync(TOPIC, group, options));
    cluster.await(creator.closeAsync());
    backUpRecord(cluster, 1);

    loseDisks(cluster, memberIds);

    GroupConsumer worker =
        cluster.await(cluster.createClient().joinGroupAsync(TOPIC, group, options));
    cluster.runForSeconds(5);
    assertThat(ResumingConsumer.pollPastLosses(worker))
        .extracting(record -> new String(record.getValue(), StandardCharsets.UTF_8))
        .containsExactly("1");
  }

  @SeededTest
  void damagedPartOfTheBackupEndsItsRecords(long seed) {
    startCluster(seed);
    cluster.handOff(Keys.LOWER, otherIds);
    backUpRecord(cluster, 0);
    List<String> earlierKeys = BackupSteps.listKeys(cluster, "/data/");
    backUpRecord(cluster, 1);
    cluster.getBrokers(otherIds).forEach(BrokerHost::crash);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    BackupSteps.listKeys(cluster, "/data/").stream()
        .filter(key -> !earlierKeys.contains(key))
        .forEach(store::deleteObject);

    cluster.destroyAndAccept(otherIds);

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(readKey()).containsExactly("0", DATA_LOST, "1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/damaged-backup-part-ends-tail.md",
      withExceptions = AssertionError.class)
  void partsBehindADamagedPartOfTheBackupAreKept() {
    startCluster(/* seed= */ 1);
    cluster.handOff(Keys.LOWER, otherIds);
    backUpRecord(cluster, 0);
    List<String> earlierKeys = BackupSteps.listKeys(cluster, "/data/");
    backUpRecord(cluster, 1);
    List<String> damagedKeys = new ArrayList<>(BackupSteps.listKeys(cluster, "/data/"));
    damagedKeys.removeAll(earlierKeys);
    backUpRecord(cluster, 2);
    cluster.getBrokers(otherIds).forEach(BrokerHost::crash);
    damagedKeys.forEach(cluster.getArchive().getStore()::deleteObject);

    cluster.destroyAndAccept(otherIds);

    assertThat(readKey()).containsSubsequence("0", DATA_LOST, "2");
  }

  private void startCluster(long seed) {

    // A short local retention would close and archive the streams.
    cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed)
                .setBrokerCount(8)
                .setRepairDelay(Duration.ofSeconds(5)),
            TopicSettings.getDefaultInstance());
    memberIds = cluster.listShardMemberIds();
    otherIds = cluster.selectNonMemberIds();
  }

  private void backUpRecordsOn(List<Integer> brokerIds) {
    cluster.handOff(Keys.LOWER, brokerIds);
    backUpRecord(cluster, 0);
    backUpRecord(cluster, 1);
  }

  private void requireBackedUpRecords() {
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(2, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    // A rebuild also reports the span of an earlier stream that has no copy, although it was empty.
    assertThat(readKey().stream().dropWhile(DATA_LOST::equals))
        .containsExactly("0", "1", DATA_LOST, "2");
    cluster.runForSeconds(30);
    assertThat(cluster.getHealth().getFindingsList()).isEmpty();
  }

  private List<String> readKey() {
    return new ResumingConsumer(
            cluster.createHost(),
            TOPIC,
            StartPosition.earliest(),
            ConsumerOptions.createDefault().withKey(Keys.LOWER.getBytes(StandardCharsets.UTF_8)))
        .pollValues();
  }
}
