package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.startOnNewMachines;
import static io.rangelog.simulator.scripted.UncheckedCluster.startSend;
import static io.rangelog.simulator.scripted.UncheckedCluster.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code cluster restore} on backups of various kinds. */
class ClusterRestoreTest {
  private static final RestoreCluster NAMED_RESTORE =
      RestoreCluster.newBuilder().setName("outage").build();

  @SeededTest
  void restoredClusterServesNothingAndNamesTheCommand(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 4);
    startOnNewMachines(takeBackupBetweenTwoRecords(cluster));
    cluster.runForSeconds(10);

    assertThatThrownBy(() -> cluster.sendRecord(1, Keys.LOWER))
        .hasMessageContainingAll("TIMEOUT", "rangelog cluster restore");
    assertThat(cluster.getHealth().getFindingsList())
        .isNotEmpty()
        .allSatisfy(
            finding ->
                assertThat(Findings.listCommands(finding.getWait(), List.of(finding.getWait())))
                    .containsExactly("rangelog cluster restore"));

    cluster.declareRestore();
    assertOnlySecondRecordIsLost(cluster);
  }

  @SeededTest
  void repeatedCommandChangesNothing(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 4);
    startOnNewMachines(takeBackupBetweenTwoRecords(cluster));
    cluster.declareRestore();
    cluster.runForSeconds(20);

    cluster.declareRestore();

    assertOnlySecondRecordIsLost(cluster);
  }

  /** A hypervisor may advance both clocks of a resumed machine, its wall clock, or neither. */
  @ParameterizedTest
  @ValueSource(strings = {"both", "wall", "client"})
  void secondCommandIsRefusedIfTheBrokersMayHaveResumedFromSnapshots(String advancedClocks) {
    UncheckedCluster cluster = createRestoredCluster();
    Admin admin = advanceClocks(cluster, advancedClocks);

    assertThatThrownBy(() -> cluster.await(admin.restoreClusterAsync()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "--name", "--repeat");
    cluster.sendRecord(1, Keys.LOWER);
    cluster.await(
        admin.restoreClusterAsync(RestoreCluster.newBuilder().setIsRepetition(true).build()));
    cluster.sendRecord(2, Keys.LOWER);

    assertThat(cluster.readToEnd(StartPosition.earliest())).endsWith("0", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"both", "wall", "client", "none"})
  void eachNameIsAppliedOnceWhateverTheClocksShow(String advancedClocks) {
    UncheckedCluster cluster = createRestoredCluster();

    int sequence = 1;
    for (String name : List.of("first", "first", "second", "second", "first")) {
      Admin admin = advanceClocks(cluster, advancedClocks);
      cluster.await(admin.restoreClusterAsync(RestoreCluster.newBuilder().setName(name).build()));
      cluster.sendRecord(sequence++, Keys.LOWER);
    }

    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .endsWith("0", DATA_LOST, "1", "2", DATA_LOST, "3", "4", "5");
  }

  /** The first request to a shard waits for its election, which itself applies the restore. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void firstCommandIsNotRefusedAlthoughItsClockIsAhead(int distantBrokerId) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(4).setShardCount(16),
            TopicSettings.getDefaultInstance());
    startOnNewMachines(takeBackupBetweenTwoRecords(cluster));
    cluster
        .getNetwork()
        .setExtraLatency(
            cluster.getBrokers().get(distantBrokerId).getProcess().getHost(), 20_000_000);
    cluster.runForSeconds(10);

    cluster.await(advanceClocks(cluster, "client").restoreClusterAsync());

    assertOnlySecondRecordIsLost(cluster);
  }

  @Test
  void usedNameChangesNothingInNewProcesses() {
    UncheckedCluster cluster = createRestoredCluster();
    cluster.await(cluster.getAdmin().restoreClusterAsync(NAMED_RESTORE));
    cluster.sendRecord(1, Keys.LOWER);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    cluster.await(cluster.getAdmin().restoreClusterAsync(NAMED_RESTORE));
    cluster.sendRecord(2, Keys.LOWER);

    assertThat(cluster.readToEnd(StartPosition.earliest())).endsWith("0", DATA_LOST, "1", "2");
  }

  @Test
  void newNameIsAppliedIfTheCommandHasWaitedForPausedBrokers() {
    UncheckedCluster cluster = createRestoredCluster();
    List<BrokerHost> brokers = cluster.getBrokers();
    brokers.forEach(broker -> broker.getProcess().pause());
    cluster.runForSeconds(30);
    brokers.getFirst().getProcess().resume();

    CompletableFuture<Void> call = cluster.getAdmin(0).restoreClusterAsync(NAMED_RESTORE);
    cluster.runForSeconds(14);
    brokers.forEach(broker -> broker.getProcess().resume());
    cluster.await(call);
    cluster.sendRecord(1, Keys.LOWER);

    assertThat(cluster.readToEnd(StartPosition.earliest())).endsWith("0", DATA_LOST, "1");
  }

  @Test
  void newNameIsAppliedBeforeTheFinalization() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(3),
            TopicSettings.getDefaultInstance(),
            FeatureVersion.PREVIOUS);
    cluster.declareRestore();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(3);

    cluster.await(cluster.getAdmin().restoreClusterAsync(NAMED_RESTORE));
    cluster.sendRecord(1, Keys.LOWER);

    assertThat(cluster.readToEnd(StartPosition.earliest())).endsWith("0", DATA_LOST, "1");
  }

  @Test
  void repeatedCommandChangesNothingIfAFounderStillLeadsTheShard() {
    assertThat(repeatRestoreWithAddedBrokers(/* drainsFounders= */ false)).endsWith("0", "1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restore-name-edge-cases.md",
      withExceptions = AssertionError.class)
  void repeatedCommandChangesNothingIfAnAddedBrokerLeadsTheShard() {
    assertThat(repeatRestoreWithAddedBrokers(/* drainsFounders= */ true)).endsWith("0", "1");
  }

  /** Adds three brokers between the two commands, and returns the values of a read. */
  private static List<String> repeatRestoreWithAddedBrokers(boolean drainsFounders) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(6).setMaxFounderCount(3),
            TopicSettings.getDefaultInstance());
    cluster.declareRestore();
    IntStream.range(3, 6).forEach(_ -> cluster.addBroker());
    cluster.runForSeconds(10);
    cluster.sendRecord(0, Keys.LOWER);
    Admin admin = cluster.getAdmin();
    if (drainsFounders) {
      IntStream.range(0, 3).forEach(id -> cluster.await(admin.drainBrokerAsync(id, _ -> {})));
    }
    int coordinatorId =
        cluster.await(admin.getClusterStatusAsync()).getShards(0).getCoordinatorBrokerId();
    assertThat(coordinatorId >= 3).as("whether an added broker leads").isEqualTo(drainsFounders);

    cluster.declareRestore();
    cluster.sendRecord(1, Keys.LOWER);
    return cluster.readToEnd(StartPosition.earliest());
  }

  private static UncheckedCluster createRestoredCluster() {
    UncheckedCluster cluster = new UncheckedCluster(1, 4);
    cluster.declareRestore();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(3);
    return cluster;
  }

  /** Imitates a resumption from snapshots that are 30 s old, and returns the operator's client. */
  private static Admin advanceClocks(UncheckedCluster cluster, String advancedClocks) {
    long lostNanos = Duration.ofSeconds(30).toNanos();
    ClientHost operator = cluster.createHost();
    if (advancedClocks.equals("both")) {
      cluster.getBrokers().forEach(broker -> broker.getProcess().pause());
      cluster.runForSeconds(30);
      cluster.getBrokers().forEach(broker -> broker.getProcess().resume());
    } else if (advancedClocks.equals("wall")) {
      cluster.getBrokers().forEach(broker -> broker.stepClock(lostNanos));
    } else if (advancedClocks.equals("client")) {
      operator.getProcess().setWallClockOffsetNanos(lostNanos);
    }
    return operator.getSession().client().getAdmin();
  }

  @SeededTest
  void restoreOfWholeMachinesIsAppliedAlthoughNoBrokerDetectsIt(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 4);
    List<Runnable> stateLosses =
        cluster.getBrokers().stream().map(Rollback::prepareStateDirectoryLoss).toList();
    takeBackupBetweenTwoRecords(cluster).forEach(BrokerHost::restoreDisk);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    stateLosses.forEach(Runnable::run);
    cluster.getBrokers().forEach(BrokerHost::start);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");

    cluster.declareRestore();
    cluster.declareRestore();

    assertOnlySecondRecordIsLost(cluster);
  }

  @SeededTest
  void commandInAClusterThatWasNotRestoredLosesAndRepeatsNoRecord(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 8);
    cluster.handOff(Keys.LOWER, cluster.selectNonMemberIds());
    ResumingConsumer consumer =
        new ResumingConsumer(
            cluster.createHost(),
            UncheckedCluster.TOPIC,
            StartPosition.earliest(),
            ConsumerOptions.createDefault());
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    List<String> expectedValues = new ArrayList<>();

    CompletableFuture<Void> call = cluster.getAdmin().restoreClusterAsync();
    for (int sequence = 0; !call.isDone(); sequence++) {
      cluster.await(startSend(producer, sequence, Keys.LOWER));
      expectedValues.add(Integer.toString(sequence));
    }

    cluster.await(call);
    assertThat(consumer.pollValues())
        .containsOnlyOnce(DATA_LOST)
        .filteredOn(value -> !value.equals(DATA_LOST))
        .isEqualTo(expectedValues);
  }

  @SeededTest
  void commandWaitsForABrokerUntilThatIsDeclaredLost(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 4);
    startOnNewMachines(takeBackupBetweenTwoRecords(cluster));
    cluster.getBrokers().getLast().destroy();

    assertThatThrownBy(cluster::declareRestore)
        .hasMessageContainingAll("TIMEOUT", "nothing is restored", "[3]");

    cluster.await(cluster.getAdmin().declareBrokerLostAsync(3, true));
    cluster.declareRestore();
    assertOnlySecondRecordIsLost(cluster);
  }

  @SeededTest
  void brokerWithoutABackupNeedsNoFurtherCommand(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    startOnNewMachines(takeBackupBetweenTwoRecords(cluster));
    BrokerHost empty = cluster.getBrokers().get((int) (seed % 3));
    empty.crash();
    empty.wipeDisk();
    empty.start();

    cluster.declareRestore();

    assertOnlySecondRecordIsLost(cluster);
  }

  /** The newer snapshots have a block that lists the dropped sequence as acknowledged. */
  @SeededTest
  void droppedRecordIsStoredAgainAfterARestoreOfSnapshotsFromDifferentTimes(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> olderIds = cluster.selectNonMemberIds();
    List<Integer> newerIds = cluster.listShardMemberIds().subList(0, 3);
    cluster.handOff(Keys.LOWER, olderIds);
    cluster.handOff(Keys.UPPER, newerIds);
    ClientHost host = cluster.createHost();
    SequencedProducer producer = cluster.createProducer(host);
    cluster.await(startSend(producer, 0, Keys.LOWER));
    cluster.await(startSend(producer, 1, Keys.UPPER));
    cluster.runForSeconds(3);
    var backups = takeSnapshots(cluster.getBrokers(olderIds));
    cluster.await(startSend(producer, 2, Keys.LOWER));
    cluster.await(startSend(producer, 3, Keys.UPPER));
    takeSnapshots(cluster.getBrokers()).forEach(backups::putIfAbsent);
    host.getProcess().crash();

    startOnNewMachines(backups);
    cluster.declareRestore();
    cluster.handOff(Keys.LOWER, newerIds);

    assertThat(cluster.sendRecord(2, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.sendRecord(3, Keys.UPPER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactlyInAnyOrder("0", "1", "3", DATA_LOST, "2");
  }

  @SeededTest
  void commandAcceptsAClosedStreamThatOlderSnapshotsHoldOnlyInPart(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> olderIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, olderIds);
    var olderBackups = takeBackupBetweenTwoRecords(cluster);
    olderBackups.keySet().retainAll(cluster.getBrokers(olderIds));
    cluster.handOff(Keys.LOWER, cluster.listShardMemberIds().subList(0, 3));
    takeSnapshots(cluster.getBrokers()).forEach(olderBackups::putIfAbsent);

    startOnNewMachines(olderBackups);
    cluster.declareRestore();

    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsSubsequence("0", DATA_LOST, "1")
        .containsOnlyOnce("0", "1");
  }

  @SeededTest
  void newerSnapshotThatStartsLaterDoesNotCountADroppedRecordAsStored(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 12);
    cluster.handOff(Keys.LOWER, List.of(9, 10, 11));
    var backups = takeBackupBetweenTwoRecords(cluster);
    cluster.runForSeconds(40);
    var newerSnapshot = takeSnapshots(cluster.getBrokers(List.of(11)));
    startOnNewMachines(backups);
    cluster.declareRestore();

    startOnNewMachines(newerSnapshot);
    cluster.runForSeconds(10);
    cluster.handOff(Keys.LOWER, List.of(11, 9, 10));

    assertOnlySecondRecordIsLost(cluster);
  }

  private static Map<BrokerHost, SimulatedDisk.Snapshot> takeBackupBetweenTwoRecords(
      UncheckedCluster cluster) {
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(3);
    var backups = takeSnapshots(cluster.getBrokers());
    cluster.sendRecord(1, Keys.LOWER);
    return backups;
  }

  private static void assertOnlySecondRecordIsLost(UncheckedCluster cluster) {
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST, "1");
  }
}
