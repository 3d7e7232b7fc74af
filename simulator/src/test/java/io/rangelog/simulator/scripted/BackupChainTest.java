package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.listOfferedBranches;
import static io.rangelog.simulator.scripted.BackupSteps.loseDisks;
import static io.rangelog.simulator.scripted.BackupSteps.loseShardMembers;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.BackupSteps.takeMachineImages;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which series a restore from the archive follows. */
class BackupChainTest {
  @SeededTest
  void drillFromMachineImagesDoesNotHideTheLaterPointsOfItsOriginal(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    Runnable startDrill = takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    startDrill.run();
    cluster.runForSeconds(8);
    cluster.declareRestore();
    backUpRecord(cluster, 2);

    restoreCluster(cluster, cluster.replaceCluster(3).setBranch(0));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void operatorSelectsAmongCopiesThatNeverDeclaredARestore(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    Runnable startDrill = takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    cluster.runForSeconds(8);
    startDrill.run();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);

    List<Long> branches =
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request)));

    assertThat(branches).hasSize(2);
    restoreCluster(cluster, request.setBranch(branches.getFirst()));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
    cluster.replaceCluster(3);
    restoreCluster(cluster, request.setBranch(branches.getLast()));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "2", DATA_LOST);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void faultyHeaderDoesNotLetADrillPassForItsOriginal(boolean isOfDrill, boolean isUnreadable)
      throws IOException {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    Runnable startDrill = takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    cluster.runForSeconds(8);
    List<String> originalKeys = listKeys(cluster, "/series/");
    startDrill.run();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    SimulatedObjectStore intactStore = store.createCopy();
    List<String> faultyKeys =
        listKeys(cluster, "/series/").stream()
            .filter(key -> originalKeys.contains(key) != isOfDrill)
            .toList();
    faultyKeys.forEach(
        isUnreadable ? key -> store.setUnreadable(key, true) : key -> store.damageObject(key, 10));

    assertThatThrownBy(() -> restoreCluster(cluster, request))
        .hasMessageContainingAll("/series/", "damaged or unreadable");

    for (String key : faultyKeys) {
      store.setUnreadable(key, false);
      store.putObject(key, intactStore.getObject(key));
    }
    List<Long> branches =
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request)));
    restoreCluster(cluster, request.setBranch(branches.getFirst()));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void branchOfTheOriginalNamesAFaultyHeaderOfItsDrill(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    Runnable startDrill = takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    cluster.runForSeconds(8);
    List<String> originalKeys = listKeys(cluster, "/series/");
    startDrill.run();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    request.setBranch(
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request))).getFirst());
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> drillKeys =
        listKeys(cluster, "/series/").stream().filter(key -> !originalKeys.contains(key)).toList();
    drillKeys.forEach(key -> store.damageObject(key, 10));

    String message = catchThrowable(() -> restoreCluster(cluster, request)).getMessage();
    assertThat(drillKeys).anyMatch(message::contains);

    drillKeys.forEach(store::deleteObject);
    restoreCluster(cluster, request);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void offeredBranchRestoresAClusterWhoseLatestHeaderIsUnreadable(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    listKeys(cluster, "/series/")
        .forEach(key -> cluster.getArchive().getStore().setUnreadable(key, true));

    List<Long> branches =
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request)));
    restoreCluster(cluster, request.setBranch(branches.getFirst()));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  /** A needless restore keeps the disk generations, as a drill on snapshots with memory does. */
  @SeededTest
  void seriesThatContinuesAfterTheRestoreOfADrillIsNotSuperseded(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    List<String> earlierKeys = listKeys(cluster, "/points/");
    backUpRecord(cluster, 1);
    List<String> laterKeys =
        listKeys(cluster, "/points/").stream().filter(key -> !earlierKeys.contains(key)).toList();
    cluster.declareRestore();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    // The original has written these points while the drill ran.
    for (String key : laterKeys) {
      long timeNanos = HexFormat.fromHexDigitsToLong(key, key.length() - 16, key.length());
      store.putObject(
          key.substring(0, key.length() - 16) + "%016x".formatted(timeNanos + 12_000_000_000L),
          store.getObject(key));
      store.deleteObject(key);
    }

    assertThat(listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request))))
        .hasSize(2)
        .contains(0L);
    restoreCluster(cluster, request.setBranch(0));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void seriesWithoutHeadersKeepTheirOrderAfterACorrectedClockStep(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().forEach(broker -> broker.stepClock(3_600_000_000_000L));
    cluster.runForSeconds(8);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(broker -> broker.stepClock(-3_600_000_000_000L));
    cluster.getBrokers().forEach(BrokerHost::start);
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    removeHeadersExcept(cluster, List.of());

    restoreCluster(cluster, request);

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void rebootOfAllMachinesLeavesOneChainAlthoughTheClocksGoBack(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    cluster.getBrokers().forEach(broker -> broker.stepClock(-60_000_000_000L));
    cluster.getBrokers().forEach(BrokerHost::start);
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void needlessDeclarationOfARestoreKeepsTheEarlierPointsForATime(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    long beforeDeletionNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(1);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.declareRestore();
    cluster.runForSeconds(8);

    restoreCluster(
        cluster, cluster.replaceCluster(3).setBranch(0).setMaxTimeNanos(beforeDeletionNanos));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void pointsAfterTheLossOfARestoredShardAreUsed(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(8);
    restoreCluster(cluster, cluster.replaceCluster(8));
    cluster.runForSeconds(8);
    loseShardMembers(cluster);
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    backUpRecord(cluster, 0);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void pointFromBeforeTheOwnRestoreOfAClusterIsRefused(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder first = cluster.replaceCluster(3);
    cluster.runForSeconds(5);
    restoreCluster(cluster, first);
    RestoreFromArchive.Builder second = cluster.replaceCluster(3);

    assertThatThrownBy(() -> restoreCluster(cluster, second))
        .hasMessageContainingAll(
            "no usable restore point", ClusterIds.formatId(first.getSourceClusterId()));

    restoreCluster(cluster, first);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void unreadableObjectsOfEarlierSeriesStopNeitherTheBackupNorARestore(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    for (String part : List.of("/series/", "/points/")) {
      listKeys(cluster, part)
          .forEach(key -> cluster.getArchive().getStore().setUnreadable(key, true));
    }
    cluster.getBrokers().forEach(BrokerHost::start);
    backUpRecord(cluster, 1);
    cluster.runForSeconds(8);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void seriesWithoutAHeaderDoesNotSplitTheChain(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.runForSeconds(8);
    List<String> retiredKeys = listKeys(cluster, "/series/");
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    cluster.runForSeconds(12);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    removeHeadersExcept(cluster, retiredKeys);
    cluster.getBrokers().forEach(BrokerHost::start);
    backUpRecord(cluster, 0);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void acceptedLossWithAnOutdatedLogLeavesOneChain(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.runForSeconds(8);
    BrokerHost survivor = cluster.getBrokers().getLast();
    survivor.losePower();
    cluster.runForSeconds(45);
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::losePower);
    survivor.start();
    loseDisks(cluster, List.of(0, 1));
    backUpRecord(cluster, 0);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsOnlyOnce("0");
  }

  @SeededTest
  void timeSelectsAPointOfASeriesWithoutAHeaderBetweenTwoOthers(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.runForSeconds(8);
    List<String> earlierKeys = listKeys(cluster, "/series/");
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    backUpRecord(cluster, 0);
    long maxTimeNanos = cluster.getWallClockNanos();
    removeHeadersExcept(cluster, earlierKeys);
    cluster.getBrokers().forEach(StoreSteps::restartBroker);
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3).setMaxTimeNanos(maxTimeNanos));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void timeSkipsThePointsOfALaterBackwardClockStep(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    long maxTimeNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(8);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    for (long stepNanos : List.of(-3_600_000_000_000L, 3_600_000_000_000L)) {
      cluster.getBrokers().forEach(broker -> broker.stepClock(stepNanos));
      cluster.runForSeconds(8);
    }

    restoreCluster(cluster, cluster.replaceCluster(3).setMaxTimeNanos(maxTimeNanos));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @ParameterizedTest
  @CsvSource({"FIRST, 0", "LAST, 0 1"})
  void operatorSelectsTheOccurrenceOfATimeThatTheClocksReachedTwice(
      RestoreFromArchive.Occurrence occurrence, String expectedValues) {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    long maxTimeNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(7);
    cluster.getBrokers().forEach(broker -> broker.stepClock(-80_000_000_000L));
    backUpRecord(cluster, 1);
    // This saves the wait, during which the first occurrence would leave the backup's retention.
    cluster.getBrokers().forEach(broker -> broker.stepClock(58_000_000_000L));
    cluster.runForSeconds(8);
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setMaxTimeNanos(maxTimeNanos);

    assertThatThrownBy(() -> restoreCluster(cluster, request))
        .hasMessageContainingAll("--occurrence FIRST", "--occurrence LAST");

    assertThat(StoreSteps.restoreAndRead(cluster, request.setOccurrence(occurrence)))
        .containsExactly(expectedValues.split(" "));
  }

  @SeededTest
  void drillThatReachesTheStoreLateIsNoContinuationOfItsOriginal(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    Runnable startDrill = takeMachineImages(cluster);
    backUpRecord(cluster, 1);
    cluster.getArchive().getStore().setFailureProbability(1);
    startDrill.run();
    cluster.runForSeconds(30);
    cluster.getArchive().endFaults();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);

    List<Long> branches =
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request)));
    restoreCluster(cluster, request.setBranch(branches.getFirst()));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  /** A drill on snapshots with memory keeps the disk generations, as this declaration does. */
  @SeededTest
  void branchSelectsAnOriginalThatHadStoppedBeforeTheRestoreOfItsDrill(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.declareRestore();
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3).setBranch(0));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  /** The second copy of a rolling move brings back what was deleted since the first. */
  @SeededTest
  void deletedSeriesThatReturnsIsNoBranch(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    SimulatedObjectStore oldStore = store.createCopy();
    List<String> oldKeys = listKeys(cluster, "/backup/");
    releaseStreams(cluster);
    cluster.runForSeconds(140);
    assertThat(listKeys(cluster, "/backup/")).doesNotContainAnyElementsOf(oldKeys);
    for (String key : oldKeys) {
      store.putObject(key, oldStore.getObject(key));
    }
    cluster.runForSeconds(40);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    cluster.getBrokers().forEach(BrokerHost::start);
    backUpRecord(cluster, 1);

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  @SeededTest
  void timeSelectsARetainedPointBeforeAForwardClockStep(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    long maxTimeNanos = cluster.getWallClockNanos();
    cluster.runForSeconds(4);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.getBrokers().forEach(broker -> broker.stepClock(3_600_000_000_000L));
    cluster.runForSeconds(8);

    restoreCluster(cluster, cluster.replaceCluster(3).setMaxTimeNanos(maxTimeNanos));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  /** The store answers as if the listing had arrived after the restored shard's first series. */
  @SeededTest
  void lateListingOfARestoreWithdrawsNoLaterSeries(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();

    String sourceId = ClusterIds.formatId(request.getSourceClusterId());
    String ownId =
        ClusterIds.formatId(
            cluster.await(cluster.getAdmin().getClusterStatusAsync()).getClusterId());
    long lastStreamNumber =
        BackupSteps.readPoint(
                cluster,
                listKeys(cluster, sourceId + "/backup/00/").stream()
                    .filter(key -> key.contains("/points/"))
                    .findFirst()
                    .orElseThrow())
            .getShard()
            .getLastStreamNumber();
    List<String> laterKeys =
        LongStream.range(0, 16)
            .mapToObj(
                offset ->
                    "%s/backup/00/series/%014x/%016x-%08x"
                        .formatted(ownId, lastStreamNumber + (1L << 40) + offset, 0, 0))
            .toList();
    laterKeys.forEach(key -> store.putObject(key, new byte[1]));
    store.setPutListener(
        key -> {
          if (key.endsWith("-ffffffff")) {
            laterKeys.forEach(store::deleteObject);
            store.setPutListener(_ -> {});
          }
        });
    restoreCluster(cluster, request);
    backUpRecord(cluster, 1);

    assertThat(StoreSteps.restoreAndRead(cluster)).containsExactly("0", "1");
  }

  /** Both have written the same point number at once, so neither has noticed the other. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/restore-misjudges-copies-of-cluster.md",
      withExceptions = AssertionError.class)
  void drillWithMemoryInStepWithItsOriginalIsNotTakenForIt() throws IOException {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    String snapshotKey = listKeys(cluster, "/points/").getFirst();
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    String prefix = snapshotKey.substring(0, snapshotKey.lastIndexOf('/') + 1);
    int snapshotNumber = HexFormat.fromHexDigits(snapshotKey, prefix.length(), prefix.length() + 8);
    for (int count = 1; count < 10; count++) {
      store.putObject(
          "%s%08x-%016x"
              .formatted(prefix, snapshotNumber + count, cluster.getWallClockNanos() + count),
          store.getObject(snapshotKey));
    }

    Throwable refusal = catchThrowable(() -> restoreCluster(cluster, request));
    if (refusal != null) {
      restoreCluster(cluster, request.setBranch(listOfferedBranches(refusal).getFirst()));
    }

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1", DATA_LOST);
  }

  /** Writes what release 0.3.0 writes in place of a header. */
  private static void removeHeadersExcept(UncheckedCluster cluster, List<String> retainedKeys) {
    listKeys(cluster, "/series/").stream()
        .filter(key -> !retainedKeys.contains(key))
        .forEach(key -> cluster.getArchive().getStore().putObject(key, new byte[1]));
  }
}
