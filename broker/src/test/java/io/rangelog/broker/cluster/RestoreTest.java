package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard whose majority is rolled back continues only after a command. */
class RestoreTest {
  /** What happens to the machine of a restored disk. */
  enum Machine {
    KEPT(_ -> {}),
    REBOOTED(SimulatedDisk::losePower),
    REPLACED(SimulatedDisk::moveToNewMachine);

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<SimulatedDisk> change;

    Machine(Consumer<SimulatedDisk> change) {
      this.change = change;
    }
  }

  private final TestCluster cluster =
      new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
  private final List<TestBroker> voters =
      cluster.getStatus(cluster.getBroker(0)).getShards(0).getMemberBrokerIdsList().stream()
          .map(cluster::getBroker)
          .toList();
  private final Map<TestBroker, SimulatedDisk.Snapshot> backups = new HashMap<>();

  @ParameterizedTest
  @EnumSource
  void completeRestoreNeedsOneCommandWhateverBecameOfOneMachine(Machine machine) {
    takeBackupsAndWriteName();
    for (TestBroker changed : cluster.brokers) {
      restoreBackups(cluster.brokers);
      machine.change.accept(changed.disk);

      assertThat(cluster.restoreAll().readNames(changed)).containsExactly("saved");
      cluster.runFor(2_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreCoversAllBrokersButARebootOfAnEarlierReleaseDoesNot(boolean isRestore) {
    takeBackupsAndWriteName();
    if (isRestore) {
      restoreBackups(cluster.brokers);
    } else {
      cluster.brokers.forEach(TestBroker::crash);
      cluster.brokers.forEach(this::removeAnnouncedDiskGenerations);
    }
    cluster.brokers.forEach(broker -> broker.disk.losePower());

    List<LogEntry> entries = new ArrayList<>();
    cluster.network.setInterceptor(
        frame -> {
          if (frame.type() == FrameType.PEER_CONTROL) {
            var raft = Messages.parse(PeerFrame.parser(), frame.payload()).getRaft();
            if (raft.getGroup() == 0) {
              entries.addAll(
                  Messages.parse(RaftMessage.parser(), raft.getPayload().toByteArray())
                      .getAppendRequest()
                      .getEntriesList());
            }
          }
          return FrameInterceptor.Action.DELIVER;
        });

    (isRestore ? cluster.restoreAll() : cluster.startAll()).runFor(2_000);

    assertThat(entries)
        .filteredOn(entry -> entry.getEpochId() != 0)
        .isNotEmpty()
        .allMatch(entry -> entry.getClusterRestored() == isRestore)
        .allMatch(entry -> entry.getWatermarks().getCoversAllBrokers() == isRestore);
  }

  /** Leaves only the terms in the log of {@code AnnouncedTerms}, as commit ab1abc30 wrote it. */
  private void removeAnnouncedDiskGenerations(TestBroker broker) {
    SimulatedProcess process = cluster.scheduler.createProcess("editor");
    EventLoop loop = process.createLoop("storage");
    StateLog log =
        LogStorage.open(
                StorageConfig.createForSimulation(16),
                broker.disk.mount(loop, Assertions::fail),
                loop)
            .openStateLog("cluster-announced-terms-v1", loop);
    loop.execute(() -> log.replace(log.takeRecoveredEntries().subList(0, 1), () -> {}));
    cluster.runFor(1_000);
    process.crash();
  }

  @ParameterizedTest
  @EnumSource
  void restoreOfAllVotersNeedsAnAcceptance(Machine machine) {
    takeBackupsAndWriteName();

    restoreBackups(voters);
    voters.forEach(voter -> machine.change.accept(voter.disk));

    assertWaitUntilAcceptance(voters.getLast());
    assertThat(cluster.readNames(voters.getFirst())).containsExactly("saved");
  }

  @ParameterizedTest
  @EnumSource
  void snapshotsOfAllRunningVotersNeedAnAcceptance(Machine machine) {
    cluster.writeName(voters.getFirst(), "saved");
    cluster.runFor(1_000);
    voters.forEach(voter -> backups.put(voter, voter.disk.takeSnapshot()));
    cluster.writeName(voters.getFirst(), "lost");
    cluster.runFor(100);

    restoreBackups(voters);
    voters.forEach(voter -> machine.change.accept(voter.disk));

    assertWaitUntilAcceptance(voters.getLast());
  }

  @Test
  void earlierMoveOfTheWholeClusterDoesNotExcuseSnapshotsOfTheVoters() {
    cluster.brokers.forEach(TestBroker::crash);
    cluster.brokers.forEach(broker -> broker.disk.moveToNewMachine());
    cluster.restoreAll();

    snapshotsOfAllRunningVotersNeedAnAcceptance(Machine.REPLACED);
  }

  @Test
  void earlierCompleteRestoreDoesNotExcuseAPartialOne() {
    takeBackupsAndWriteName();
    restoreBackups(cluster.brokers);
    cluster.restoreAll().writeName(voters.getFirst(), "lost");
    cluster.runFor(1_000);

    restoreBackups(voters);

    assertWaitUntilAcceptance(voters.getLast());
  }

  @Test
  void restoredMajorityNeedsAnAcceptanceBesideALaggingVoter() {
    takeBackupsAndWriteName();
    voters.getLast().crash();
    cluster.waitUntilHealthy(3_000);
    cluster.writeName(voters.getFirst(), "unreplicated");
    cluster.getHistory(0).remove("unreplicated");

    restoreBackups(voters.subList(0, 2));
    cluster.getHistory(0).add("lost");

    assertWaitUntilAcceptance(voters.getFirst());
  }

  @Test
  void backupsOnNewMachinesNeedAnAcceptanceBesideAVoterOfTheLastTerm() {
    cluster.writeName(voters.getFirst(), "saved");
    cluster.brokers.forEach(this::stopGracefully);
    cluster.brokers.forEach(broker -> backups.put(broker, broker.disk.takeSnapshot()));
    cluster.startAll().runFor(12_000);
    TestBroker coordinator = cluster.findCoordinator(0);
    List<TestBroker> followers =
        voters.stream().filter(voter -> !voter.equals(coordinator)).toList();
    followers.getLast().crash();
    cluster.writeName(coordinator, "lost");

    List<TestBroker> restored = List.of(coordinator, followers.getFirst());
    restoreBackups(restored);
    restored.forEach(voter -> voter.disk.moveToNewMachine());

    assertWaitUntilAcceptance(coordinator);
  }

  @Test
  void gracefulMoveOfTwoVotersWithoutTheirStateDirectoriesNeedsAnAcceptance() {
    stopGracefully(voters.getFirst());
    cluster.waitUntilHealthy(3_000);
    cluster.writeName(voters.getLast(), "saved");
    stopGracefully(voters.get(1));

    voters.subList(0, 2).forEach(voter -> voter.disk.moveToNewMachine());

    cluster.runFor(3_000);

    assertWaitUntilAcceptance(voters.getFirst());
    assertThat(cluster.readNames(voters.getLast())).containsExactly("saved");
  }

  @ParameterizedTest
  @EnumSource
  void damagedMajorityNeedsAnAcceptance(Machine machine) {
    cluster.runFor(1_000);
    voters.getLast().crash();
    cluster.waitUntilHealthy(3_000);
    cluster.writeName(voters.getFirst(), "lost");
    cluster.getHistory(0).remove("lost");
    cluster.runFor(40_000);
    List<TestBroker> damaged = voters.subList(0, 2);
    for (TestBroker voter : damaged) {
      voter.crash();
      voter.disk.listFiles().stream()
          .filter(name -> name.startsWith("state-raft-shard-0"))
          .forEach(name -> voter.disk.truncateFile(name, 0));
      voter.startProcess();
    }
    cluster.runFor(2_000);
    damaged.forEach(TestBroker::crash);
    damaged.forEach(voter -> machine.change.accept(voter.disk));

    assertWaitUntilAcceptance(damaged.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithoutASurvivingMemberContinuesEmptyOnceEveryLossIsAccepted(boolean returnsEmpty) {
    cluster.writeName(voters.getFirst(), "lost");
    cluster.getHistory(0).clear();
    TestBroker survivor =
        cluster.brokers.stream()
            .filter(broker -> !voters.contains(broker))
            .findFirst()
            .orElseThrow();
    voters.forEach(TestBroker::losePower);
    if (returnsEmpty) {
      voters.forEach(voter -> voter.disk.wipe());
      voters.forEach(TestBroker::startProcess);
    }
    cluster.runFor(10_000);
    voters.subList(0, 2).forEach(voter -> cluster.declareLost(survivor, voter.getBrokerId(), true));
    cluster.runFor(10_000);
    assertThat(cluster.findCoordinator(0)).isNull();

    cluster.declareLost(survivor, voters.getLast().getBrokerId(), true);

    cluster.waitUntil(() -> cluster.findCoordinator(0) != null, 10_000);
    assertThat(cluster.readNames(survivor)).isEmpty();
  }

  private void stopGracefully(TestBroker broker) {
    broker.storage.recordStop(broker::crash);
    cluster.waitUntil(() -> !broker.isRunning(), 1_000);
  }

  private void takeBackupsAndWriteName() {
    cluster.writeName(voters.getFirst(), "saved");
    cluster.brokers.forEach(TestBroker::crash);
    cluster.brokers.forEach(broker -> backups.put(broker, broker.disk.takeSnapshot()));
    cluster.startAll().writeName(voters.getFirst(), "lost");
    cluster.runFor(1_000);
  }

  private void restoreBackups(List<TestBroker> restored) {
    cluster.brokers.stream().filter(TestBroker::isRunning).forEach(TestBroker::crash);
    restored.forEach(broker -> broker.disk.loadSnapshot(backups.get(broker)));
    cluster.getHistory(0).remove("lost");
  }

  private void assertWaitUntilAcceptance(TestBroker accepted) {
    cluster.brokers.stream()
        .filter(broker -> !broker.isRunning())
        .forEach(TestBroker::startProcess);
    assertThat(
            cluster.scheduler.runUntil(
                () -> cluster.findCoordinator(0) != null, TestCluster.toNanos(30_000)))
        .isFalse();

    assertThat(cluster.declareLost(accepted, accepted.getBrokerId(), true).hasBrokerLost())
        .isTrue();

    cluster.waitUntil(() -> cluster.findCoordinator(0) != null, 5_000);
  }
}
