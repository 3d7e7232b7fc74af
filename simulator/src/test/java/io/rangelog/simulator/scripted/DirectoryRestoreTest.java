package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.describeTopic;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore of data directories returns to the time of its backup, whatever the archive has. */
class DirectoryRestoreTest {
  @SeededTest
  void snapshotsOfRunningBrokersWaitForTheRestoreCommand(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots = replaceTopicAfterSnapshots(cluster);
    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    requireWaitForRestore(cluster);

    acceptLoss(cluster, 0);

    requireWaitForRestore(cluster);
    cluster.declareRestore();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void brokerWithoutASnapshotIsOnlyRetired(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots = replaceTopicAfterSnapshots(cluster);
    snapshots.forEach(BrokerHost::restoreDisk);
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    acceptLoss(cluster, 2);

    requireWaitForRestore(cluster);
    cluster.declareRestore();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void brokerThatWasStoppedSinceTheBackupCountsAsRestored(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    stopBrokers(cluster);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    replaceTopic(cluster);
    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    requireWaitForRestore(cluster);

    acceptLoss(cluster, 0);

    requireWaitForRestore(cluster);
    cluster.declareRestore();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void acceptanceDeletesNoRestoredTopicIfTheLastBrokerToStopHasNotRunSince(long seed) {
    UncheckedCluster cluster = restoreWithLastStoppedBroker(seed);

    acceptLossOnAllBrokers(cluster);

    requireRestoreAdvice(cluster);
    cluster.declareRestore();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void acceptanceDeletesNoRestoredTopicIfABrokerHadCrashedBeforeTheBackup(long seed) {
    UncheckedCluster cluster = restoreWithCrashedBroker(seed, DirectoryRestoreTest::replaceTopic);

    acceptLossOnAllBrokers(cluster);

    requireRestoreAdvice(cluster);
    cluster.declareRestore();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  /** The disks equal those of a restore in which only broker 2 has a backup. */
  @SeededTest
  void acceptanceNamesTheChoiceIfTheSurvivorHasMissedTheRecreationOfATopic(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().get(2).crash();
    cluster.runForSeconds(10);
    replaceTopic(cluster);
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::wipeDisk);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::configureClusterId);
    cluster.runForSeconds(10);
    acceptLoss(cluster, 0);

    assertThatThrownBy(() -> cluster.await(cluster.getAdmin().declareBrokerLostAsync(1, true)))
        .hasMessageContainingAll(TOPIC, Findings.RESTORE_COMMAND, "restore it into a new cluster");

    BackupSteps.restoreCluster(cluster, cluster.replaceCluster(3));
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("1", DATA_LOST);
  }

  /** Broker 2 is its own backup, so the disks equal those of an accidental rollback of two. */
  @SeededTest
  void acceptanceInPlaceOfAnUndetectedRestoreKeepsTheLaterRecords(long seed) {
    UncheckedCluster cluster = restoreWithCrashedBroker(seed, running -> backUpRecord(running, 1));

    acceptLossOnAllBrokers(cluster);

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsSubsequence("0", "1")
        .contains(DATA_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60, 150, 400})
  void restoreSucceedsIfABrokerRestartsDuringTheCommand(int delayMillis) {
    UncheckedCluster cluster = startCluster(/* seed= */ 1, 3);
    backUpRecord(cluster, 0);
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.runForSeconds(5);
    ClientHost operator = cluster.createHost(List.of(Hosts.formatBrokerAddress(2)));

    CompletableFuture<Void> call = operator.getSession().client().getAdmin().restoreClusterAsync();
    operator.getSession().scheduler().runFor(Duration.ofMillis(delayMillis).toNanos());
    cluster.getBrokers().getFirst().crash();
    cluster.getBrokers().getFirst().start();

    cluster.await(call);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 105, 120, 140, 200, 300})
  void interruptedRestoreTakesNoLaterRecordIfABrokerHadCrashedBeforeTheBackup(int delayMillis) {
    UncheckedCluster cluster =
        restoreWithCrashedBroker(
            /* seed= */ 1,
            running -> {
              backUpRecord(running, 1);
              releaseStreams(running);
            });
    ClientHost operator = cluster.createHost(List.of(Hosts.formatBrokerAddress(2)));
    assertThat(operator.getSession().client().getAdmin().restoreClusterAsync()).isNotDone();
    // After some of the delays, the brokers have the declaration, and no shard has a leader yet.
    operator.getSession().scheduler().runFor(Duration.ofMillis(delayMillis).toNanos());
    operator.getProcess().crash();
    cluster.getBrokers().get(2).crash();
    cluster.getBrokers().get(2).start();
    cluster.runForSeconds(20);

    cluster.declareRestore();

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void stoppedBrokerThatRanAfterTheBackupExcludesARestore(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    stopBrokers(cluster);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers(List.of(0, 1)));
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    stopBrokers(cluster);

    snapshots.forEach(BrokerHost::restoreDisk);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    assertThat(cluster.getHealth().getFindingsList())
        .anyMatch(finding -> finding.getWait().getNeedsDataLoss())
        .noneMatch(finding -> finding.getWait().getNeedsRestore());
  }

  @SeededTest
  void restoreTakesNoLaterSettingOrRecordFromTheArchive(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    TopicSettings settings = describeTopic(cluster).getSettings();
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                TOPIC, TopicSettings.newBuilder().setRetentionMillis(600_000).build()));
    backUpRecord(cluster, 1);
    releaseStreams(cluster);
    // A start tells each machine its disk's highest position.
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(5);

    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(BrokerHost::start);
    cluster.declareRestore();

    assertThat(describeTopic(cluster).getSettings()).isEqualTo(settings);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }

  @SeededTest
  void streamsThatLaterSnapshotsHaveReleasedComeFromTheArchive(long seed) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> otherIds = cluster.selectNonMemberIds();
    List<Integer> memberIds = cluster.listShardMemberIds();
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.sendRecord(0, Keys.LOWER);
    Map<BrokerHost, SimulatedDisk.Snapshot> metadataSnapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers(memberIds));
    cluster.handOff(Keys.LOWER, otherIds.reversed());
    cluster.runForSeconds(20);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    snapshots.putAll(metadataSnapshots);

    UncheckedCluster.startOnNewMachines(snapshots);
    cluster.declareRestore();

    assertThat(cluster.readToEnd(StartPosition.earliest())).startsWith("0", DATA_LOST);
  }

  @SeededTest
  void streamThatNoRestoredDiskHasStartedDoesNotComeFromTheArchive(long seed) {
    requireNoRecordOfNewStream(seed, _ -> {});
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/directory-restore-adopts-new-stream.md",
      withExceptions = AssertionError.class)
  void newStreamDoesNotComeFromTheArchiveIfALaterOneWasDeleted() {
    requireNoRecordOfNewStream(
        /* seed= */ 1,
        cluster -> {
          // These handoffs leave streams without records, which are deleted.
          List<Integer> memberIds = cluster.listShardMemberIds();
          cluster.handOff(Keys.UPPER, memberIds.subList(1, 4));
          cluster.handOff(Keys.UPPER, memberIds.subList(2, 5));
          cluster.handOff(Keys.UPPER, memberIds.subList(0, 3));
          cluster.runForSeconds(20);
        });
  }

  private static void requireNoRecordOfNewStream(
      long seed, Consumer<UncheckedCluster> beforeBackup) {
    UncheckedCluster cluster = startCluster(seed, 8);
    List<Integer> otherIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, cluster.listShardMemberIds().subList(0, 3));
    cluster.sendRecord(0, Keys.LOWER);
    Map<BrokerHost, SimulatedDisk.Snapshot> earlySnapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers(otherIds));
    cluster.handOff(Keys.LOWER, otherIds);
    beforeBackup.accept(cluster);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    snapshots.putAll(earlySnapshots);
    backUpRecord(cluster, 1);
    releaseStreams(cluster);

    UncheckedCluster.startOnNewMachines(snapshots);
    cluster.declareRestore();

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  @SeededTest
  void restoreKeepsTheSizesOfReleasedStreams(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    long sizeBytes = describeTopic(cluster).getReleasedSizeBytes();

    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();

    assertThat(describeTopic(cluster).getReleasedSizeBytes()).isEqualTo(sizeBytes).isPositive();
  }

  @SeededTest
  void undetectedRestoreKeepsTheSizesOfReleasedStreams(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    long sizeBytes = describeTopic(cluster).getReleasedSizeBytes();

    cluster.declareRestore();

    assertThat(describeTopic(cluster).getReleasedSizeBytes()).isEqualTo(sizeBytes).isPositive();
  }

  /** Returns snapshots that have record 0, of a topic whose name an archived topic has taken. */
  private static Map<BrokerHost, SimulatedDisk.Snapshot> replaceTopicAfterSnapshots(
      UncheckedCluster cluster) {
    backUpRecord(cluster, 0);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    replaceTopic(cluster);
    return snapshots;
  }

  /** Broker 2 has later log entries than the other backups, and detects no restore. */
  private static UncheckedCluster restoreWithLastStoppedBroker(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().get(0).stopAndRecordStop();
    cluster.runForSeconds(30);
    cluster.getBrokers().get(1).crash();
    cluster.getBrokers().get(1).start();
    cluster.runForSeconds(10);
    cluster.getBrokers(List.of(1, 2)).forEach(BrokerHost::stopAndRecordStop);
    cluster.runForSeconds(30);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers(List.of(0, 2)));
    cluster.getBrokers(List.of(0, 1)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    replaceTopic(cluster);
    cluster.getBrokers().get(1).destroy();
    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    return cluster;
  }

  /** Broker 2 has not run since its crash, so it detects no restore. */
  private static UncheckedCluster restoreWithCrashedBroker(
      long seed, Consumer<UncheckedCluster> afterBackup) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    cluster.getBrokers().get(2).crash();
    cluster.runForSeconds(10);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    afterBackup.accept(cluster);
    snapshots.forEach(BrokerHost::restoreDisk);
    snapshots.keySet().forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    return cluster;
  }

  private static void acceptLossOnAllBrokers(UncheckedCluster cluster) {
    cluster.getBrokers().forEach(broker -> acceptLoss(cluster, broker.getBrokerId()));
  }

  private static void requireRestoreAdvice(UncheckedCluster cluster) {
    List<DiskWait> waits =
        cluster.getHealth().getFindingsList().stream().map(Health.Finding::getWait).toList();
    assertThat(waits.stream().flatMap(wait -> Findings.listCommands(wait, waits).stream()))
        .containsOnly(Findings.RESTORE_COMMAND);
  }

  private static void replaceTopic(UncheckedCluster cluster) {
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 2, TopicSettings.getDefaultInstance()));
    backUpRecord(cluster, 1);
    releaseStreams(cluster);
  }

  private static void stopBrokers(UncheckedCluster cluster) {
    cluster.getBrokers().forEach(BrokerHost::stopAndRecordStop);
    cluster.runForSeconds(30);
    assertThat(cluster.getBrokers()).allMatch(broker -> broker.getProcess() == null);
  }

  /** The command cannot end the wait, so it may fail. */
  private static void acceptLoss(UncheckedCluster cluster, int brokerId) {
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, true).handle((_, _) -> true));
    cluster.runForSeconds(10);
  }

  private static void requireWaitForRestore(UncheckedCluster cluster) {
    assertThat(cluster.getHealth().getFindingsList())
        .filteredOn(finding -> finding.getKind() == Health.Finding.Kind.METADATA_UNAVAILABLE)
        .isNotEmpty()
        .allMatch(finding -> finding.getWait().getNeedsRestore());
  }
}
