package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.StoreSteps.archiveRecord;
import static io.rangelog.simulator.scripted.StoreSteps.closeRecord;
import static io.rangelog.simulator.scripted.StoreSteps.describeTopic;
import static io.rangelog.simulator.scripted.StoreSteps.getPointAgeMillis;
import static io.rangelog.simulator.scripted.StoreSteps.listKeys;
import static io.rangelog.simulator.scripted.StoreSteps.listProblems;
import static io.rangelog.simulator.scripted.StoreSteps.readRecords;
import static io.rangelog.simulator.scripted.StoreSteps.releaseAllStreams;
import static io.rangelog.simulator.scripted.StoreSteps.restoreAndRead;
import static io.rangelog.simulator.scripted.StoreSteps.shortenLocalRetention;
import static io.rangelog.simulator.scripted.StoreSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedArchive;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that are missing or unreadable, and requests that fail or hang, in the right store. */
class ArchiveCheckTest {
  @SeededTest
  void unreadableObjectIsUploadedAgainBeforeTheRelease(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    archiveRecord(cluster, 0).forEach(key -> store.setUnreadable(key, true));

    releaseAllStreams(cluster);

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void unreadableReleasedObjectFailsItsReadsUntilItIsReadable(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> keys = archiveRecord(cluster, 0);
    releaseAllStreams(cluster);
    keys.forEach(key -> store.setUnreadable(key, true));

    assertThatThrownBy(() -> readRecords(cluster))
        .hasMessageContainingAll("ARCHIVE_DAMAGED", ".parquet is unreadable");
    assertThat(listProblems(cluster))
        .anyMatch(row -> row.getKind() == Health.Finding.Kind.HISTORY_UNAVAILABLE);

    keys.forEach(key -> store.setUnreadable(key, false));
    cluster.runForSeconds(15);
    assertThat(readRecords(cluster)).containsExactly("0");
    assertThat(listProblems(cluster)).isEmpty();
  }

  @SeededTest
  void checkThatAlwaysFailsIsReportedAndBlocksNoOtherRelease(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    List<String> keys = new ArrayList<>();
    for (int sequence = 0; sequence < 13; sequence++) {
      keys.addAll(archiveRecord(cluster, sequence));
    }
    long blockedBytes = describeTopic(cluster).getSizeBytes();
    archiveRecord(cluster, 13);
    failCalls(cluster, RoutedObjectStore.Call.GET, keys::contains);

    shortenLocalRetention(cluster);
    cluster.runForSeconds(40);

    TopicState topic = describeTopic(cluster);
    assertThat(topic.getReleasedSizeBytes()).isEqualTo(topic.getSizeBytes() - blockedBytes);
    assertThat(listProblems(cluster)).anyMatch(row -> row.getError().contains("cannot be checked"));
  }

  @SeededTest
  void diskReplacementsDoNotLoseAStreamWhoseObjectIsMissing(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0).forEach(cluster.getArchive().getStore()::deleteObject);

    for (BrokerHost broker : cluster.getBrokers()) {
      broker.wipeDisk();
      broker.start();
      cluster.runForSeconds(30);
      assertThat(listProblems(cluster)).isEmpty();
    }

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void decommissionKeepsTheLastCopyWhileItsBrokerIsDown(long seed) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed)
                .setBrokerCount(6)
                .setRepairDelay(Duration.ofSeconds(5)),
            TopicSettings.getDefaultInstance());
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, List.of(3, 4, 5));
    cluster.handOff(Keys.UPPER, List.of(3, 4, 5));
    cluster.runForSeconds(15);
    assertThat(describeTopic(cluster).getArchivedSizeBytes()).isPositive();
    for (int brokerId : List.of(0, 1)) {
      cluster.await(cluster.getAdmin().decommissionBrokerAsync(brokerId, _ -> {}));
      cluster.getBrokers().get(brokerId).destroy();
    }
    BrokerHost lastHolder = cluster.getBrokers().get(2);
    lastHolder.crash();
    cluster.runForSeconds(2);

    CompletableFuture<Void> decommission = cluster.getAdmin().decommissionBrokerAsync(2, _ -> {});
    cluster.runForSeconds(30);

    assertThat(decommission).isNotCompleted();
    listKeys(cluster, ".parquet").forEach(cluster.getArchive().getStore()::deleteObject);
    lastHolder.start();
    cluster.runForSeconds(5);
    cluster.await(cluster.getAdmin().decommissionBrokerAsync(2, _ -> {}));
    lastHolder.destroy();
    cluster.runForSeconds(5);
    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void copyThatMissedItsReleaseIsNotDeletedWithoutACheck(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    List<String> keys = archiveRecord(cluster, 0);
    BrokerHost lateBroker = cluster.getBrokers().getLast();
    lateBroker.crash();
    releaseAllStreams(cluster);
    keys.forEach(cluster.getArchive().getStore()::deleteObject);

    lateBroker.start();
    cluster.runForSeconds(90);

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  @SeededTest
  void restoredDirectoriesUploadTheStreamsWhoseObjectsAreGone(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    for (int sequence = 0; sequence < 4; sequence++) {
      archiveRecord(cluster, sequence);
    }
    Map<BrokerHost, SimulatedDisk.Snapshot> directories =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    cluster.getBrokers().forEach(BrokerHost::crash);
    listKeys(cluster, "").stream()
        .filter(key -> !key.contains("/brokers/"))
        .forEach(cluster.getArchive().getStore()::deleteObject);

    UncheckedCluster.startOnNewMachines(directories);
    cluster.declareRestore();
    cluster.runForSeconds(30);

    assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    assertThat(restoreAndRead(cluster)).containsExactly("0", "1", "2", "3");
  }

  @SeededTest
  void ageDoesNotCountPointsWhileADamagedStreamIsNotUploadedAgain(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0).forEach(cluster.getArchive().getStore()::deleteObject);
    failCalls(cluster, RoutedObjectStore.Call.PUT, SimulatedArchive::isStreamKey);
    shortenLocalRetention(cluster);
    cluster.runForSeconds(20);

    assertThat(getPointAgeMillis(cluster)).isGreaterThan(30_000);

    cluster.getArchive().endFaults();
    cluster.runForSeconds(30);
    assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    assertThat(restoreAndRead(cluster)).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "damaged", "unreadable"})
  void lostObjectOfTheBackupIsUploadedAgain(String fault) {
    UncheckedCluster cluster = startCluster(1, 3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(10);
    for (String key : listKeys(cluster, "/data/")) {
      switch (fault) {
        case "missing" -> store.deleteObject(key);
        case "damaged" -> store.damageObject(key, 10);
        default -> store.setUnreadable(key, true);
      }
    }
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(20);

    assertThat(getPointAgeMillis(cluster)).isLessThan(5_000);
    assertThat(restoreAndRead(cluster)).containsExactly("0", "1");
  }

  @SeededTest
  void pointNamesNoObjectThatOnlyItsWriterSees(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> leaderIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, leaderIds);
    SimulatedObjectStore shared = cluster.getArchive().getStore();
    SimulatedObjectStore own = shared.createEmptyStore();
    cluster
        .getArchive()
        .setView(
            leaderIds.getFirst(),
            new RoutedObjectStore((_, key) -> key.contains("/data/") ? own : shared));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(20);

    assertThat(getPointAgeMillis(cluster)).isGreaterThan(20_000);

    cluster.getArchive().endFaults();
    cluster.runForSeconds(10);
    assertThat(restoreAndRead(cluster)).containsExactly("0");
  }

  @SeededTest
  void fullStoreDeletesTheRecordsOfADeletedTopic(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    failCalls(cluster, RoutedObjectStore.Call.PUT, _ -> true);
    cluster.runForSeconds(5);

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(25);
    assertThat(listKeys(cluster, ".parquet")).isNotEmpty();
    cluster.runForSeconds(45);

    assertThat(listKeys(cluster, ".parquet")).isEmpty();
    assertThat(listKeys(cluster, "/manifests/")).isNotEmpty();
    cluster.getArchive().endFaults();
    cluster.runForSeconds(15);
    assertThat(cluster.getArchive().listStreamKeys()).isEmpty();
  }

  @SeededTest
  void latestPointOfAFullStoreKeepsItsRecords(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(40);
    failCalls(cluster, RoutedObjectStore.Call.PUT, _ -> true);
    cluster.runForSeconds(120);

    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster.getArchive().endFaults();

    assertThat(restoreAndRead(cluster, request)).containsExactly("0", "1");
  }

  @SeededTest
  void brokerWithAHungStoreIsNamedAndBlocksNoRelease(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    cluster.getArchive().hangRequests(1);
    for (int sequence = 1; sequence < 6; sequence++) {
      closeRecord(cluster, sequence);
    }
    cluster.runForSeconds(20);

    releaseAllStreams(cluster);

    assertThat(listProblems(cluster))
        .anyMatch(
            row ->
                row.getError().contains("has not answered")
                    && row.getMissingBrokerIdsList().equals(List.of(1)));
    cluster.getArchive().endFaults();
    cluster.runForSeconds(60);
    assertThat(listProblems(cluster)).isEmpty();
  }

  @SeededTest
  void deletionsThatAlwaysFailBlockNoOther(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    List<String> lockedKeys = new ArrayList<>();
    for (int sequence = 0; sequence < 5; sequence++) {
      lockedKeys.addAll(archiveRecord(cluster, sequence));
    }
    archiveRecord(cluster, 5);
    failCalls(cluster, RoutedObjectStore.Call.DELETE, lockedKeys::contains);

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(60);

    assertThat(listKeys(cluster, ".parquet")).containsExactlyInAnyOrderElementsOf(lockedKeys);
    assertThat(listProblems(cluster)).anyMatch(row -> row.getError().contains("cannot be deleted"));
  }

  /** Each failed upload stays in the shard's ledger for the retention of the backup. */
  @Test
  void manyFailingUploadsRetryRarelyAndAllResumeAfterOneSuccess() {
    UncheckedCluster cluster = startCluster(/* seed= */ 1, 3);
    Set<String> refusedKeys = new HashSet<>();
    failCalls(
        cluster,
        RoutedObjectStore.Call.PUT,
        key -> {
          if (key.endsWith(".parquet")) {
            refusedKeys.add(key);
          }
          return refusedKeys.contains(key);
        });
    for (int sequence = 0; sequence < 60; sequence++) {
      closeRecord(cluster, sequence);
    }
    cluster.runForSeconds(120);
    int earlierCount = refusedKeys.size();

    cluster.runForSeconds(300);
    assertThat(refusedKeys.size() - earlierCount).isBetween(1, 100);

    failCalls(cluster, RoutedObjectStore.Call.PUT, _ -> false);
    cluster.runForSeconds(150);
    TopicState topic = describeTopic(cluster);
    assertThat(topic.getArchivedSizeBytes()).isEqualTo(topic.getSizeBytes());
  }

  /** The broker keeps answering that its job runs, until the request's own timeout of 40 s. */
  @SeededTest
  void uploadMovesFromABrokerThatHangs(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    SimulatedArchive archive = cluster.getArchive();
    AtomicBoolean hasHung = new AtomicBoolean();
    for (int brokerId : List.of(0, 1, 2)) {
      archive.setView(
          brokerId,
          new RoutedObjectStore(
              (_, key) -> {
                if (key.endsWith(".parquet") && !hasHung.getAndSet(true)) {
                  archive.hangRequests(brokerId);
                }
                return archive.getStore();
              }));
    }

    closeRecord(cluster, 0);
    cluster.runForSeconds(28);

    assertThat(hasHung).isTrue();
    TopicState topic = describeTopic(cluster);
    assertThat(topic.getArchivedSizeBytes()).isEqualTo(topic.getSizeBytes()).isPositive();
  }

  @SeededTest
  void uploadThatTheStoreLosesBetweenTwoRoundsIsRepeated(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> listedKeys = listKeys(cluster, "/manifests/");
    cluster.getArchive().listStreamKeys().forEach(store::deleteObject);
    // The periodic listing of the manifests stays outdated, so only a read can reveal the loss.
    SimulatedObjectStore outdated = store.createEmptyStore();
    listedKeys.forEach(key -> outdated.putObject(key, new byte[1]));
    ObjectStore view =
        new RoutedObjectStore(
            (call, key) ->
                call == RoutedObjectStore.Call.LIST && key.contains("/manifests/")
                    ? outdated
                    : store);
    List.of(0, 1, 2).forEach(id -> cluster.getArchive().setView(id, view));
    cluster.runForSeconds(60);
    cluster.getArchive().endFaults();

    assertThat(restoreAndRead(cluster)).containsExactly("0");
  }

  private static void failCalls(
      UncheckedCluster cluster, RoutedObjectStore.Call failingCall, Predicate<String> keyFilter) {
    ObjectStore view =
        new RoutedObjectStore(
            (call, key) -> {
              if (call == failingCall && keyFilter.test(key)) {
                throw new IOException("injected failure of " + key);
              }
              return cluster.getArchive().getStore();
            });
    cluster
        .getBrokers()
        .forEach(broker -> cluster.getArchive().setView(broker.getBrokerId(), view));
  }
}
