package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.StoreSteps.archiveRecord;
import static io.rangelog.simulator.scripted.StoreSteps.closeRecord;
import static io.rangelog.simulator.scripted.StoreSteps.describeTopic;
import static io.rangelog.simulator.scripted.StoreSteps.getPointAgeMillis;
import static io.rangelog.simulator.scripted.StoreSteps.listKeys;
import static io.rangelog.simulator.scripted.StoreSteps.listProblems;
import static io.rangelog.simulator.scripted.StoreSteps.readRecords;
import static io.rangelog.simulator.scripted.StoreSteps.releaseAllStreams;
import static io.rangelog.simulator.scripted.StoreSteps.restartBroker;
import static io.rangelog.simulator.scripted.StoreSteps.restoreAndRead;
import static io.rangelog.simulator.scripted.StoreSteps.shortenLocalRetention;
import static io.rangelog.simulator.scripted.StoreSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedArchive;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that see another store than the cluster's: an empty mount point or a copy. */
class SharedStoreTest {
  @SeededTest
  void isolatedBrokerDoesNotTakeItsOwnDiskForTheArchive(long seed) {
    UncheckedCluster cluster = startClusterWithoutArchive(seed);
    closeRecord(cluster, 0);
    shortenLocalRetention(cluster);
    SimulatedArchive archive = cluster.getArchive();
    SimulatedObjectStore mountPoint = archive.getStore().createEmptyStore();
    archive.addSetting();
    archive.setView(0, mountPoint);
    restartBroker(cluster.getBrokers().getFirst());
    cluster.runForSeconds(5);

    cluster.getNetwork().partition(listHosts(cluster, 0), listHosts(cluster, 1, 2));
    cluster.runForSeconds(15);
    cluster.getNetwork().heal();
    cluster.runForSeconds(20);

    assertThat(mountPoint.listKeys("")).allMatch(key -> key.contains("/brokers/"));
    assertThat(describeTopic(cluster).getArchivedSizeBytes()).isZero();
    archive.endFaults();
    cluster.getBrokers(List.of(1, 2)).forEach(StoreSteps::restartBroker);
    releaseAllStreams(cluster);
    assertThat(readRecords(cluster)).containsExactly("0");
    assertThat(listProblems(cluster)).isEmpty();
  }

  @SeededTest
  void newBrokerWritesNothingIntoAnEmptyMountPoint(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(5);
    SimulatedObjectStore mountPoint = cluster.getArchive().getStore().createEmptyStore();
    cluster.getArchive().setView(2, mountPoint);
    cluster.getBrokers().getLast().wipeDisk();
    cluster.getBrokers().getLast().start();
    cluster.runForSeconds(15);
    cluster.handOff(Keys.LOWER, List.of(2, 0, 1));
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(15);

    assertThat(mountPoint.listKeys("")).isEmpty();
    assertThat(getPointAgeMillis(cluster)).isGreaterThan(15_000);
    cluster.getArchive().endFaults();
    cluster.runForSeconds(10);
    assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    assertThat(restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void runningBrokersWriteNothingIntoEmptyMountPoints(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    SimulatedObjectStore mountPoint = cluster.getArchive().getStore().createEmptyStore();

    // The mounts vanish while the first upload runs, so no probe has noticed it.
    cluster
        .getArchive()
        .getStore()
        .setPutListener(
            key -> {
              if (key.endsWith(".parquet")) {
                List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, mountPoint));
              }
            });
    closeRecord(cluster, 1);
    cluster.runForSeconds(10);

    assertThat(mountPoint.listKeys("")).isEmpty();
    assertThat(listProblems(cluster)).anyMatch(row -> row.getError().contains("mount its"));
  }

  @SeededTest
  void briefUnmountIsNoLossOfTheBackup(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    cluster.runForSeconds(30);
    SimulatedObjectStore mountPoint = cluster.getArchive().getStore().createEmptyStore();

    for (int outageIndex = 0; outageIndex < 4; outageIndex++) {
      List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, mountPoint));
      cluster.runForSeconds(6);
      assertThat(getPointAgeMillis(cluster)).isLessThan(12_000);
      cluster.getArchive().endFaults();
      cluster.runForSeconds(7);
      assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    }
  }

  @SeededTest
  void brokerOnACopyIsReportedAndPausesReleases(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    SimulatedObjectStore copy = cluster.getArchive().getStore().createCopy();
    List<String> copiedKeys = copy.listKeys("");
    cluster.getArchive().setView(0, copy);
    restartBroker(cluster.getBrokers().getFirst());
    cluster.runForSeconds(5);
    closeRecord(cluster, 1);
    shortenLocalRetention(cluster);
    cluster.runForSeconds(30);

    assertThat(listProblems(cluster))
        .anyMatch(
            row ->
                row.getError().contains("may be a copy")
                    && row.getMissingBrokerIdsList().equals(List.of(0)));
    assertThat(describeTopic(cluster).getReleasedSizeBytes()).isZero();
    assertThat(copy.listKeys("")).allMatch(key -> copiedKeys.contains(key) || isMarker(key));

    for (BrokerHost broker : cluster.getBrokers(List.of(1, 2))) {
      cluster.getArchive().setView(broker.getBrokerId(), copy);
      restartBroker(broker);
      cluster.runForSeconds(10);
    }
    releaseAllStreams(cluster);
    assertThat(readRecords(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void uploadCountsOnlyOnceAnotherBrokerHasReadIt(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    SimulatedObjectStore shared = cluster.getArchive().getStore();
    // The markers are shared, so every probe passes.
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      SimulatedObjectStore own = shared.createEmptyStore();
      cluster
          .getArchive()
          .setView(
              brokerId,
              new RoutedObjectStore((_, key) -> SimulatedArchive.isStreamKey(key) ? own : shared));
    }
    closeRecord(cluster, 0);
    shortenLocalRetention(cluster);
    cluster.runForSeconds(40);

    TopicState topic = describeTopic(cluster);
    assertThat(topic.getArchivedSizeBytes()).isZero();
    assertThat(topic.getReleasedSizeBytes()).isZero();
    assertThat(listProblems(cluster)).anyMatch(row -> row.getError().contains("cannot read it"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void objectThatOnlyOneBrokerMissesIsNotDamaged(int brokerId) {
    UncheckedCluster cluster = startCluster(1, 3);
    archiveRecord(cluster, 0);
    releaseAllStreams(cluster);
    SimulatedObjectStore shared = cluster.getArchive().getStore();
    SimulatedObjectStore empty = shared.createEmptyStore();

    // Its probe passes, as on a copy until the next round of markers.
    cluster
        .getArchive()
        .setView(
            brokerId,
            new RoutedObjectStore((_, key) -> SimulatedArchive.isStreamKey(key) ? empty : shared));

    for (int readIndex = 0; readIndex < 10; readIndex++) {
      assertThat(readRecords(cluster)).containsExactly("0");
      assertThat(cluster.getHealth().getFindingsList())
          .noneMatch(finding -> finding.getWait().getNeedsDataLoss());
    }
  }

  @SeededTest
  void restoreWaitsWhileTheNewClusterLacksItsMount(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(10);
    RestoreFromArchive request = cluster.replaceCluster(3).build();
    cluster.runForSeconds(5);
    SimulatedObjectStore mountPoint = cluster.getArchive().getStore().createEmptyStore();
    List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, mountPoint));

    CompletableFuture<?> restore = cluster.getAdmin().restoreFromArchiveAsync(request);
    cluster.runForSeconds(5);
    assertThat(mountPoint.listKeys("")).isEmpty();
    cluster.getArchive().endFaults();

    cluster.await(restore);
    assertThat(readRecords(cluster)).containsExactly("0", ResumingConsumer.DATA_LOST);
  }

  @SeededTest
  void markersOfEarlierRoundsAreDeleted(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    restartBroker(cluster.getBrokers().getFirst());
    cluster.runForSeconds(120);

    assertThat(listKeys(cluster, "/brokers/")).hasSizeBetween(6, 12);
  }

  @SeededTest
  void healthIsOkOnceTheOnlyArchiveSettingIsRemoved(long seed) {
    UncheckedCluster cluster = startClusterWithoutArchive(seed);
    ClusterStatus status = cluster.await(cluster.getAdmin().getClusterStatusAsync());
    BrokerHost follower =
        cluster.getBrokers().get((status.getShards(0).getCoordinatorBrokerId() + 1) % 3);
    cluster.getArchive().addSetting();
    restartBroker(follower);
    cluster.runForSeconds(10);
    assertThat(listProblems(cluster)).isNotEmpty();

    cluster.getArchive().removeSetting();
    restartBroker(follower);
    cluster.runForSeconds(70);

    assertThat(listProblems(cluster)).isEmpty();
  }

  @SeededTest
  void stopOfTheLastBrokerThatReadsTheArchiveIsUnsafe(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    releaseAllStreams(cluster);
    assertThat(listStopFindingKinds(cluster, 2))
        .doesNotContain(Health.Finding.Kind.HISTORY_UNAVAILABLE);

    for (int brokerId : List.of(0, 1)) {
      cluster.getArchive().setView(brokerId, cluster.getArchive().getStore().createEmptyStore());
    }
    cluster.runForSeconds(30);

    assertThat(readRecords(cluster)).containsExactly("0");
    assertThat(listStopFindingKinds(cluster, 2)).contains(Health.Finding.Kind.HISTORY_UNAVAILABLE);
    assertThat(listStopFindingKinds(cluster, 0))
        .doesNotContain(Health.Finding.Kind.HISTORY_UNAVAILABLE);
    // The finding must not keep a drain waiting.
    cluster.await(cluster.getAdmin().drainBrokerAsync(2, _ -> {}));
  }

  @SeededTest
  void backupContinuesWhileTheRackWithHalfOfTheBrokersIsDown(long seed) {
    UncheckedCluster cluster = startCluster(seed, 4);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(5);
    listBrokersOfFirstRack(cluster).forEach(BrokerHost::crash);
    cluster.runForSeconds(30);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(10);

    assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    assertThat(restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void backupContinuesAfterARestartWhileHalfOfTheBrokersAreDown(long seed) {
    UncheckedCluster cluster = startCluster(seed, 4);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(5);
    List<BrokerHost> stoppedBrokers = listBrokersOfFirstRack(cluster);
    stoppedBrokers.forEach(BrokerHost::crash);
    for (BrokerHost broker : cluster.getBrokers()) {
      if (!stoppedBrokers.contains(broker)) {
        cluster.runForSeconds(20);
        restartBroker(broker);
      }
    }
    cluster.runForSeconds(20);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(10);

    assertThat(restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void minorityContinuesTheBackupAndReleasesNothing(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> memberIds = cluster.listShardMemberIds().subList(0, 3);
    cluster.handOff(Keys.LOWER, memberIds);
    cluster.handOff(Keys.UPPER, memberIds);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(10);
    cluster.getBrokers().stream()
        .filter(broker -> !memberIds.contains(broker.getBrokerId()))
        .forEach(BrokerHost::crash);
    cluster.runForSeconds(30);
    shortenLocalRetention(cluster);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(30);

    assertThat(describeTopic(cluster).getReleasedSizeBytes()).isZero();
    assertThat(restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void halfOfTheBrokersDoNotProveAnOlderCopy(long seed) {
    UncheckedCluster cluster = startCluster(seed, 4);
    cluster.runForSeconds(5);
    SimulatedObjectStore copy = cluster.getArchive().getStore().createCopy();
    List<String> copiedKeys = copy.listKeys("");
    cluster.runForSeconds(15);
    listBrokersOfFirstRack(cluster).forEach(BrokerHost::crash);
    List.of(0, 1, 2, 3).forEach(id -> cluster.getArchive().setView(id, copy));
    cluster.runForSeconds(30);

    assertThat(copy.listKeys("")).allMatch(key -> copiedKeys.contains(key) || isMarker(key));
  }

  private static List<BrokerHost> listBrokersOfFirstRack(UncheckedCluster cluster) {
    String rack = cluster.getBrokers().getFirst().getRack();
    List<BrokerHost> brokers =
        cluster.getBrokers().stream().filter(broker -> broker.getRack().equals(rack)).toList();
    assertThat(brokers).hasSize(2);
    return brokers;
  }

  private static List<Health.Finding.Kind> listStopFindingKinds(
      UncheckedCluster cluster, int brokerId) {
    return cluster
        .await(cluster.getAdmin().getHealthWithoutAsync(List.of(brokerId)))
        .getFindingsList()
        .stream()
        .map(Health.Finding::getKind)
        .toList();
  }

  private static UncheckedCluster startClusterWithoutArchive(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.getArchive().removeSetting();
    cluster.replaceCluster(3);
    listKeys(cluster, "").forEach(cluster.getArchive().getStore()::deleteObject);
    cluster.await(
        cluster
            .getAdmin()
            .createTopicAsync(TOPIC, 2, TopicSettings.newBuilder().setAutoscale(false).build()));
    return cluster;
  }

  private static List<String> listHosts(UncheckedCluster cluster, Integer... brokerIds) {
    return cluster.getBrokers(List.of(brokerIds)).stream().map(BrokerHost::getHost).toList();
  }

  private static boolean isMarker(String key) {
    return key.contains("/brokers/");
  }
}
