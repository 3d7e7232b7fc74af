package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cluster has returned to an older backup, and one broker then starts on a newer disk. */
class AbandonedHistoryTest {
  private TestCluster cluster;
  private List<SimulatedDisk.Snapshot> restoredBackups;
  private List<SimulatedDisk.Snapshot> abandonedBackups;

  private void abandonHistory(int brokerCount) {
    cluster = new TestCluster(1, brokerCount, 1, ClusterTimeouts.createDefault()).startAll();
    cluster.writeName(cluster.getBroker(0), "saved");
    restoredBackups = takeBackups();
    // Raises the registry's version above that of the present history.
    for (int count = 0; count < 10; count++) {
      setMode(BrokerMode.ACTIVE);
      setMode(BrokerMode.DRAINED);
    }
    abandonedBackups = takeBackups();
    restoreCluster();
  }

  private void restoreCluster() {
    cluster.brokers.forEach(TestBroker::crash);
    cluster.brokers.forEach(
        broker -> broker.disk.loadSnapshot(restoredBackups.get(broker.getBrokerId())));
    cluster.restoreAll().writeName(cluster.getBroker(0), "present");
    cluster.runFor(2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void memberWithTheAbandonedBackupStopsAlone(int brokerId) {
    abandonHistory(4);

    assertAbandonedBackupStops(cluster.getBroker(brokerId));
  }

  @Test
  void brokerInNoGroupStopsWithTheAbandonedBackup() {
    abandonHistory(12);

    assertAbandonedBackupStops(
        cluster.brokers.stream()
            .filter(
                broker ->
                    broker.node.getMemberStatus().raftStatusesByGroup().values().stream()
                        .allMatch(status -> status.lastIndex() == 0))
            .findFirst()
            .orElseThrow());
  }

  @Test
  void brokerThatJoinedAfterTheBackupStopsAlone() {
    cluster = TestCluster.startFounders(3);
    List<TestBroker> founders = List.copyOf(cluster.brokers);
    cluster.writeName(founders.getFirst(), "saved");
    List<SimulatedDisk.Snapshot> backups = takeBackups();
    TestBroker later = cluster.addBroker(3);
    cluster.startAll().runFor(10_000);
    cluster.brokers.forEach(TestBroker::crash);
    founders.forEach(founder -> founder.disk.loadSnapshot(backups.get(founder.getBrokerId())));
    founders.forEach(TestBroker::startProcess);
    cluster.runFor(5_000);
    cluster.declareRestore();
    cluster.waitUntilHealthy(5_000);
    cluster.writeName(founders.getFirst(), "present");

    assertStartStopsOnlySubject(later);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void originalMachineStopsAloneAfterARestoreOnNewOnes(int brokerId) {
    cluster = TestCluster.startFounders(3);
    cluster.writeName(cluster.getBroker(0), "saved");
    List<SimulatedDisk.Snapshot> backups = takeBackups();
    cluster.runFor(1_000);
    cluster.brokers.forEach(TestBroker::crash);
    TestBroker subject = cluster.getBroker(brokerId);
    SimulatedDisk originalDisk = subject.disk;
    subject.disk = new SimulatedDisk(cluster.scheduler.splitRandom());
    cluster.brokers.forEach(broker -> moveBackupToNewMachine(broker, backups));
    cluster.restoreAll().writeName(subject, "present");
    cluster.runFor(2_000);
    subject.crash();
    subject.disk = originalDisk;

    assertStartStopsOnlySubject(subject);
  }

  @Test
  void abandonedRegistryIsIgnoredWhileTheWholeClusterStarts() {
    abandonHistory(4);

    startClusterWithAbandonedBackup(cluster.getBroker(3));

    assertThat(cluster.getBroker(1).node.getMemberStatus().mode()).isEqualTo(BrokerMode.ACTIVE);
  }

  @Test
  void abandonedDeclarationsAreIgnoredWhileTheWholeClusterStarts() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    restoredBackups = takeBackups();
    TestBroker subject = cluster.getBroker(3);
    TestBroker retired = cluster.getBroker(2);
    retired.crash();
    cluster.runFor(3_000);
    setMode(BrokerMode.DRAINED);
    assertThat(cluster.declareLost(subject, retired.getBrokerId(), false).hasBrokerLost()).isTrue();
    abandonedBackups = takeSnapshots();
    restoreCluster();

    startClusterWithAbandonedBackup(subject);

    assertThat(retired.isServing()).isTrue();
    cluster.waitUntilHealthy(5_000);
  }

  @Test
  void laterSnapshotOfTheSameRootTermStops() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    cluster.writeName(cluster.getBroker(0), "saved");
    cluster.runFor(1_000);
    restoredBackups = takeSnapshots();
    setMode(BrokerMode.DRAINED);
    cluster.runFor(1_000);
    abandonedBackups = takeSnapshots();
    cluster.brokers.forEach(broker -> moveBackupToNewMachine(broker, restoredBackups));
    cluster.restoreAll().writeName(cluster.getBroker(0), "present");
    cluster.runFor(2_000);

    assertAbandonedBackupStops(cluster.getBroker(3));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/abandoned-backup-halts-healthy-brokers.md",
      withExceptions = AssertionError.class)
  void laterSnapshotOfTheSameRootTermAndRegistryStops() {
    cluster = new TestCluster(1, 12, 1, ClusterTimeouts.createDefault()).startAll();
    cluster.runFor(1_000);
    restoredBackups = takeSnapshots();
    cluster.runFor(1_000);
    abandonedBackups = takeSnapshots();
    cluster.brokers.forEach(broker -> moveBackupToNewMachine(broker, restoredBackups));
    cluster.restoreAll().runFor(2_000);
    TestBroker subject = cluster.brokers.getLast();
    moveBackupToNewMachine(subject, abandonedBackups);

    subject.startProcess();

    assertThatThrownBy(() -> cluster.runFor(10_000)).isInstanceOf(MembershipException.class);
  }

  @Test
  void restoredBackupReplacesAnAbandonedRegistryThatItHasCached() {
    abandonHistory(4);
    cluster.brokers.forEach(TestBroker::crash);
    TestBroker subject = cluster.getBroker(3);
    TestBroker restored = cluster.getBroker(1);
    moveBackupToNewMachine(subject, abandonedBackups);
    moveBackupToNewMachine(restored, restoredBackups);
    List.of(subject, restored).forEach(TestBroker::startProcess);
    cluster.runFor(1_000);
    assertThat(restored.node.getMemberStatus().mode()).isEqualTo(BrokerMode.DRAINED);
    subject.crash();

    List.of(cluster.getBroker(0), cluster.getBroker(2)).forEach(TestBroker::startProcess);
    cluster.runFor(5_000);

    assertThat(restored.node.getMemberStatus().mode()).isEqualTo(BrokerMode.ACTIVE);
  }

  private void startClusterWithAbandonedBackup(TestBroker subject) {
    cluster.brokers.forEach(TestBroker::crash);
    moveBackupToNewMachine(subject, abandonedBackups);
    cluster.brokers.forEach(TestBroker::startProcess);
    assertThatThrownBy(() -> cluster.runFor(10_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("abandoned");
    subject.crash();
    cluster.runFor(5_000);
  }

  private void assertAbandonedBackupStops(TestBroker subject) {
    moveBackupToNewMachine(subject, abandonedBackups);
    assertStartStopsOnlySubject(subject);
  }

  private void assertStartStopsOnlySubject(TestBroker subject) {
    int brokerId = subject.getBrokerId();
    // The others replace it in each group, and then restart, so that they forget its disk
    // generation.
    cluster.runFor(70_000);
    List<TestBroker> healthy = cluster.brokers.stream().filter(TestBroker::isRunning).toList();
    healthy.forEach(TestBroker::restartProcess);
    cluster.waitUntilHealthy(10_000);

    for (int startCount = 0; startCount < 2; startCount++) {
      subject.startProcess();
      assertThatThrownBy(() -> cluster.runFor(10_000))
          .hasMessageMatching(
              "(brokers|the data directory of broker) " + brokerId + " .*abandoned.*");
      subject.crash();
      cluster.runFor(5_000);
    }

    assertThat(cluster.readNames(healthy.getFirst())).containsExactly("saved", "present");
    assertThat(healthy)
        .allMatch(broker -> broker.node.getMemberStatus().mode() == BrokerMode.ACTIVE);
  }

  @Test
  void brokerWithTheRestoredBackupRejoins() {
    abandonHistory(4);
    for (TestBroker subject : cluster.brokers) {
      moveBackupToNewMachine(subject, restoredBackups);

      cluster.startAll().runFor(3_000);

      assertThat(cluster.readNames(subject)).containsExactly("saved", "present");
    }
  }

  private void moveBackupToNewMachine(TestBroker broker, List<SimulatedDisk.Snapshot> backups) {
    broker.crash();
    broker.disk.loadSnapshot(backups.get(broker.getBrokerId()));
    broker.disk.moveToNewMachine();
  }

  private List<SimulatedDisk.Snapshot> takeBackups() {
    cluster.runFor(1_000);
    cluster.brokers.forEach(TestBroker::crash);
    List<SimulatedDisk.Snapshot> backups = takeSnapshots();
    cluster.startAll();
    return backups;
  }

  private List<SimulatedDisk.Snapshot> takeSnapshots() {
    return cluster.brokers.stream().map(broker -> broker.disk.takeSnapshot()).toList();
  }

  private void setMode(BrokerMode mode) {
    ControlRequest.Builder request =
        ControlRequest.newBuilder()
            .setSetBrokerMode(SetBrokerMode.newBuilder().setBrokerId(1).setMode(mode));
    assertThat(cluster.callBroker(cluster.getBroker(0), request).getBrokerMode()).isEqualTo(mode);
  }
}
