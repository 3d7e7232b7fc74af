package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedDisk;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariant I8 for metadata. */
class OldDiskTest {
  /** Longer than every timeout of the broker. */
  private static final long OUTAGE_MILLIS = 120_000;

  private TestCluster cluster = TestCluster.startFounders(3);
  private final TestBroker subject = cluster.getBroker(0);
  private final TestBroker holder = cluster.getBroker(1);
  private final TestBroker bystander = cluster.getBroker(2);
  private final long diskId = subject.identity.getDiskId();

  private static Optional<RaftStatus> findRootStatus(TestBroker broker) {
    return Optional.ofNullable(broker.node.getMemberStatus())
        .map(status -> status.raftStatusesByGroup().get(ClusterView.ROOT_GROUP));
  }

  /** Commits a name on the subject and the holder only, then restores the subject's older disk. */
  private void restoreSubjectAfterCommitWithHolder() {
    bystander.crash();
    cluster.waitUntilHealthy(3_000);
    SimulatedDisk.Snapshot backup = subject.disk.takeSnapshot();
    cluster.writeName(subject, "acknowledged");
    subject.crash();
    subject.disk.loadSnapshot(backup);
  }

  private void assertNoCoordinatorStarts() {
    cluster.runFor(1_000);
    boolean hasStarted =
        cluster.scheduler.runUntil(
            () ->
                IntStream.range(0, cluster.shardCount)
                    .anyMatch(shard -> cluster.findCoordinator(shard) != null),
            TestCluster.toNanos(OUTAGE_MILLIS));
    assertThat(hasStarted).isFalse();
  }

  private void assertAllGroupsWait(
      TestBroker observer, boolean needsDataLoss, Integer... brokerIds) {
    assertAllGroupsWait(observer, needsDataLoss, /* needsRestore= */ false, brokerIds);
  }

  private void assertAllGroupsWait(
      TestBroker observer, boolean needsDataLoss, boolean needsRestore, Integer[] brokerIds) {
    Health health =
        cluster
            .callBroker(
                observer, ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()))
            .getHealth();
    assertThat(health.getFindingsList())
        .hasSize(cluster.shardCount + 1)
        .extracting(Health.Finding::getWait)
        .allSatisfy(
            wait ->
                assertThat(wait.getDisksList())
                    .map(DiskWait.Disk::getBrokerId)
                    .containsOnly(brokerIds))
        .map(wait -> wait.toBuilder().clearDisks().clearMinority().build())
        .containsOnly(
            DiskWait.newBuilder()
                .addAllBrokerIds(List.of(brokerIds))
                .addAllUnprovenBrokerIds(needsDataLoss ? List.of(brokerIds) : List.of())
                .setNeedsDataLoss(needsDataLoss)
                .setNeedsRestore(needsRestore)
                .build());
  }

  @Test
  void restartKeepsDiskIdAndNeedsNoPeer() {
    long incarnation = subject.identity.getIncarnation();
    cluster.brokers.forEach(TestBroker::crash);
    subject.startProcess();
    cluster.waitUntil(subject::isServing, 100);
    assertThat(subject.identity.getDiskId()).isEqualTo(diskId);
    assertThat(subject.identity.getIncarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void intactFounderThatHasKnownNoLeaderExcludesARestore() {
    cluster = new TestCluster(/* seed= */ 1, 3, 4, ClusterTimeouts.createDefault());
    TestBroker intact = cluster.getBroker(0);
    TestBroker rolledBack = cluster.getBroker(1);
    cluster.network.setInterceptor(
        frame ->
            frame.type() == FrameType.PEER_CONTROL
                    && Messages.parse(PeerFrame.parser(), frame.payload()).hasRaft()
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.requestFormation();
    cluster.waitUntil(() -> cluster.brokers.stream().allMatch(TestBroker::isServing), 5_000);
    cluster.isolate(intact);
    cluster.network.setInterceptor(null);
    cluster.network.resetConnections(_ -> true);
    SimulatedDisk.Snapshot backup = rolledBack.disk.takeSnapshot();
    cluster.runFor(5_000);
    cluster.brokers.subList(1, 3).forEach(TestBroker::crash);
    rolledBack.disk.loadSnapshot(backup);
    rolledBack.startProcess();
    cluster.network.heal();
    cluster.runFor(10_000);

    assertAllGroupsWait(intact, /* needsDataLoss= */ true, 2);
    assertThat(cluster.declareLost(intact, 2, true).hasBrokerLost()).isTrue();

    cluster.waitUntilHealthy(5_000);
    cluster.writeName(intact, "acknowledged");
  }

  @Test
  void twoOfThreeKilledBrokersServeAtOnce() {
    cluster.writeName(subject, "acknowledged");
    cluster.brokers.forEach(TestBroker::crash);
    subject.startProcess();
    holder.startProcess();
    cluster.waitUntilHealthy(1_500);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void killedMemberRejoinsTheRootMajorityAfterHalfOfTheBrokersAreDestroyed() {
    cluster = TestCluster.startFounders(4);
    List<TestBroker> survivors =
        cluster.brokers.stream()
            .filter(broker -> findRootStatus(broker).isPresent())
            .limit(2)
            .toList();
    cluster.brokers.stream()
        .filter(broker -> !survivors.contains(broker))
        .forEach(TestBroker::losePower);
    TestBroker restarted = survivors.getFirst();
    long restartedDiskId = restarted.identity.getDiskId();

    restarted.restartProcess();

    cluster.waitUntil(restarted::isServing, 100);
    cluster.waitUntil(() -> findRootStatus(restarted).map(RaftStatus::leader).isPresent(), 3_000);
    assertThat(restarted.identity.getDiskId()).isEqualTo(restartedDiskId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredMemberElectsNobodyUntilTheHolderReturns(boolean reboots) {
    restoreSubjectAfterCommitWithHolder();
    holder.crash();
    if (reboots) {
      subject.disk.losePower();
    }
    subject.startProcess();
    bystander.startProcess();
    cluster.runFor(3_000);
    subject.restartProcess();

    assertNoCoordinatorStarts();
    assertAllGroupsWait(bystander, /* needsDataLoss= */ true, holder.getBrokerId());

    cluster.startAll();
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void restoredMemberVotesOnceItHasCaughtUp() {
    restoreSubjectAfterCommitWithHolder();
    cluster.startAll();
    cluster.runFor(2_000);

    subject.crash();
    cluster.startAll();
    holder.crash();
    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void onlySurvivingCopyWinsAfterAPowerLossOfAllBrokers() {
    restoreSubjectAfterCommitWithHolder();
    holder.crash();
    cluster.brokers.forEach(broker -> broker.disk.losePower());
    cluster.startAll();
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void backupFromBeforeFormationDoesNotVote() {
    cluster.brokers.forEach(TestBroker::crash);
    cluster = new TestCluster(1, 3, 4, ClusterTimeouts.createDefault());
    TestBroker restored = cluster.getBroker(2);
    restored.startProcess();
    cluster.runFor(100);
    SimulatedDisk.Snapshot backup = restored.disk.takeSnapshot();
    cluster.startAll();

    cluster.getBroker(1).crash();
    restored.crash();
    restored.disk.loadSnapshot(backup);
    restored.startProcess();

    assertNoCoordinatorStarts();
    cluster.startAll();
  }

  /** Adds three brokers, commits a name, and restores the founders to backups from before that. */
  private List<TestBroker> restoreFoundersAfterGrowth(boolean reboots) {
    List<TestBroker> founders = List.copyOf(cluster.brokers);
    List<SimulatedDisk.Snapshot> backups =
        founders.stream().map(broker -> broker.disk.takeSnapshot()).toList();
    IntStream.range(0, 3).forEach(index -> cluster.addBroker(founders.size() + index));
    cluster.startAll().runFor(10_000);
    cluster.writeName(founders.getFirst(), "acknowledged");

    cluster.brokers.forEach(reboots ? TestBroker::losePower : TestBroker::crash);
    founders.forEach(broker -> broker.disk.loadSnapshot(backups.get(broker.getBrokerId())));
    founders.forEach(TestBroker::startProcess);
    return founders;
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, 0",
    "1, true, 0",
    "3, false, 0",
    "3, true, 0",
    "3, false, 5000",
    "3, true, 5000"
  })
  void backupsFromBeforeTheClusterGrewDoNotLeadAlone(
      int founderCount, boolean reboots, int commandIntervalMillis) {
    cluster = TestCluster.startFounders(founderCount);
    restoreFoundersAfterGrowth(reboots);
    assertNoCoordinatorStarts();

    if (founderCount == 3) {
      // Three of five voters are known to have lost writes.
      cluster.brokers.subList(3, 6).forEach(TestBroker::startProcess);
      cluster.runFor(5_000);
      assertThat(cluster.declareLost(cluster.getBroker(0), 0, false).getFailure().getCode())
          .isEqualTo(StatusCode.DATA_LOSS_NOT_ACCEPTED);
      // The first command can end the wait, and the others must then succeed too.
      for (TestBroker founder : cluster.brokers.subList(0, 3)) {
        assertThat(cluster.declareLost(founder, founder.getBrokerId(), true).hasBrokerLost())
            .isTrue();
        cluster.runFor(commandIntervalMillis);
      }
    }
    cluster.startAll();
    for (TestBroker broker : cluster.brokers) {
      assertThat(cluster.readNames(broker)).containsExactly("acknowledged");
    }
  }

  @Test
  void backupsFromBeforeTheClusterGrewDoNotLeadAloneOnNewMachines() {
    List<TestBroker> founders = restoreFoundersAfterGrowth(true);
    founders.forEach(TestBroker::crash);
    founders.forEach(founder -> founder.disk.moveToNewMachine());
    founders.forEach(TestBroker::startProcess);

    assertNoCoordinatorStarts();
  }

  @Test
  void acceptedRestoreOfASmallerClusterNeedsNoCommandAfterTheNextReboot() {
    cluster.writeName(subject, "saved");
    List<TestBroker> founders = restoreFoundersAfterGrowth(true);
    assertNoCoordinatorStarts();
    assertAllGroupsWait(
        subject, /* needsDataLoss= */ true, /* needsRestore= */ true, new Integer[] {0, 1, 2});
    IntStream.range(0, cluster.shardCount)
        .forEach(shard -> cluster.getHistory(shard).remove("acknowledged"));

    cluster.declareRestore();
    cluster.runFor(3_000);
    assertThat(cluster.readNames(subject)).containsExactly("saved");

    founders.forEach(TestBroker::losePower);
    founders.forEach(TestBroker::startProcess);
    cluster.runFor(3_000);
    assertThat(cluster.readNames(subject)).containsExactly("saved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedMemberAndRestoredMembersWaitForTheReplacement(boolean usesNewMachines) {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    List<TestBroker> voters =
        cluster.getStatus(cluster.getBroker(0)).getShards(0).getMemberBrokerIdsList().stream()
            .map(cluster::getBroker)
            .toList();
    List<SimulatedDisk.Snapshot> backups =
        cluster.brokers.stream().map(broker -> broker.disk.takeSnapshot()).toList();
    voters.getFirst().losePower();
    cluster.runFor(OUTAGE_MILLIS);
    cluster.writeName(voters.getLast(), "acknowledged");
    // The two disks that are restored below can acknowledge it before the replacement has synced.
    cluster.runFor(100);

    cluster.brokers.stream().filter(TestBroker::isRunning).forEach(TestBroker::losePower);
    for (TestBroker restored : voters.subList(1, 3)) {
      restored.disk.loadSnapshot(backups.get(restored.getBrokerId()));
      if (usesNewMachines) {
        restored.disk.moveToNewMachine();
      }
    }
    voters.forEach(TestBroker::startProcess);
    assertNoCoordinatorStarts();

    // The two restored disks are a majority, and their machines know or suspect lost writes.
    TestBroker restored = voters.getLast();
    assertThat(cluster.declareLost(restored, restored.getBrokerId(), false).getFailure().getCode())
        .isEqualTo(StatusCode.DATA_LOSS_NOT_ACCEPTED);
    assertThat(cluster.declareLost(restored, restored.getBrokerId(), true).hasBrokerLost())
        .isTrue();
    assertNoCoordinatorStarts();
    assertThat(cluster.startAll().readNames(voters.getFirst())).containsExactly("acknowledged");
  }

  @Test
  void backupFromBeforeTwoDisksWereReplacedDoesNotLeadAlone() {
    List<TestBroker> replaced = List.of(holder, bystander);
    replaced.forEach(TestBroker::losePower);
    replaced.forEach(broker -> broker.disk.wipe());
    cluster.runFor(3_000);
    replaced.forEach(broker -> cluster.declareLost(subject, broker.getBrokerId(), true));
    SimulatedDisk.Snapshot backup = subject.disk.takeSnapshot();
    cluster.startAll().runFor(10_000);
    cluster.writeName(subject, "acknowledged");
    cluster.brokers.forEach(TestBroker::losePower);

    subject.disk.loadSnapshot(backup);
    subject.startProcess();

    assertNoCoordinatorStarts();
    assertThat(cluster.startAll().readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void removedMemberLeadsOnceAllVotersAreAcceptedAsLost() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    TestBroker removed =
        findBroker(broker -> broker.getBrokerId() % 3 == 0 && hasShardMember(broker));
    cluster.writeName(removed, "acknowledged");
    cluster.runFor(1_000);
    removed.crash();
    cluster.runFor(OUTAGE_MILLIS);
    removed.startProcess();
    cluster.runFor(10_000);
    assertThat(removed.node.getMemberStatus().raftStatusesByGroup().get(0).removed()).isTrue();
    List<TestBroker> voters =
        cluster.brokers.stream().filter(each -> !each.equals(removed)).toList();
    voters.forEach(TestBroker::losePower);
    cluster.runFor(10_000);

    voters.forEach(voter -> cluster.declareLost(removed, voter.getBrokerId(), true));

    cluster.waitUntil(() -> cluster.findCoordinator(0) != null, 10_000);
    assertThat(cluster.readNames(removed)).containsExactly("acknowledged");
  }

  @Test
  void ballotAfterAnAcceptedLossWaitsForBrokersOutsideThePlacement() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    TestBroker nonMember = findBroker(broker -> !hasShardMember(broker));
    List<TestBroker> voters = cluster.brokers.stream().filter(OldDiskTest::hasShardMember).toList();
    TestBroker survivor = voters.getFirst();
    cluster.writeName(survivor, "acknowledged");
    cluster.runFor(1_000);
    nonMember.losePower();
    voters.subList(1, 3).forEach(TestBroker::losePower);
    cluster.runFor(10_000);

    voters.subList(1, 3).forEach(voter -> cluster.declareLost(survivor, voter.getBrokerId(), true));

    assertNoCoordinatorStarts();
    nonMember.startProcess();
    cluster.waitUntil(() -> cluster.findCoordinator(0) != null, 5_000);
    assertThat(cluster.readNames(survivor)).containsExactly("acknowledged");
  }

  @Test
  void ballotLeavesNoSoleVoterWhileASecondDiskResponds() {
    ToIntFunction<TestBroker> countVoters =
        broker -> findRootStatus(broker).orElseThrow().membership().voters().size();
    bystander.losePower();
    bystander.startProcess();
    cluster.waitUntil(() -> countVoters.applyAsInt(subject) == 2, 3_000);
    holder.losePower();
    cluster.runFor(3_000);
    bystander.disk.setSyncDelayNanos(TestCluster.toNanos(300));
    long waitingTerm = findRootStatus(subject).orElseThrow().term();

    cluster.declareLost(subject, holder.getBrokerId(), false);

    assertThat(
            cluster.scheduler.runUntil(
                () -> countVoters.applyAsInt(subject) < 2, TestCluster.toNanos(10_000)))
        .isFalse();
    assertThat(findRootStatus(subject).orElseThrow().term()).isGreaterThan(waitingTerm);
    assertThat(findRootStatus(subject).orElseThrow().leader()).isNotNull();
  }

  @Test
  void learnerIsAddedOnlyOnceAMajorityHoldsItsPlacementDurably() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    cluster.runFor(10_000);
    TestBroker replaced = findBroker(broker -> findRootStatus(broker).isEmpty());
    TestBroker replacement = findBroker(broker -> !hasShardMember(broker));
    replaced.crash();
    cluster.runFor(10_000);
    TestBroker follower =
        findBroker(
            broker -> !List.of(replaced, replacement, cluster.findCoordinator(0)).contains(broker));

    follower.disk.setHung(true);
    cluster.runFor(OUTAGE_MILLIS);
    assertThat(hasShardMember(replacement)).isFalse();

    follower.disk.setHung(false);
    cluster.waitUntil(() -> hasShardMember(replacement), 10_000);
  }

  private TestBroker findBroker(Predicate<TestBroker> condition) {
    return cluster.brokers.stream().filter(condition).findFirst().orElseThrow();
  }

  private static boolean hasShardMember(TestBroker broker) {
    return broker.node.getMemberStatus().raftStatusesByGroup().containsKey(0);
  }

  @Test
  void wholeClusterContinuesFromItsBackups() {
    cluster.writeName(subject, "saved");
    cluster.brokers.forEach(TestBroker::crash);
    List<SimulatedDisk.Snapshot> backups =
        cluster.brokers.stream().map(broker -> broker.disk.takeSnapshot()).toList();
    cluster.startAll().brokers.forEach(TestBroker::crash);

    cluster.brokers.forEach(broker -> broker.disk.loadSnapshot(backups.get(broker.getBrokerId())));

    assertThat(cluster.restoreAll().readNames(subject)).containsExactly("saved");
  }

  @Test
  void groupWhoseVotersAreAllRestoredNeedsAcceptedDataLoss() {
    cluster = new TestCluster(1, 4, 1, ClusterTimeouts.createDefault()).startAll();
    cluster.writeName(cluster.getBroker(0), "saved");
    List<TestBroker> voters =
        cluster.getStatus(cluster.getBroker(0)).getShards(0).getMemberBrokerIdsList().stream()
            .map(cluster::getBroker)
            .toList();
    List<SimulatedDisk.Snapshot> backups =
        cluster.brokers.stream().map(broker -> broker.disk.takeSnapshot()).toList();
    cluster.runFor(3_000);
    voters.forEach(TestBroker::crash);
    voters.forEach(broker -> broker.disk.loadSnapshot(backups.get(broker.getBrokerId())));
    voters.forEach(TestBroker::startProcess);
    assertNoCoordinatorStarts();

    cluster.declareLost(voters.getFirst(), voters.getLast().getBrokerId(), true);

    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(voters.getFirst())).containsExactly("saved");
  }

  @Test
  void replacedDiskThatReturnsRejoins() {
    subject.crash();
    SimulatedDisk.Snapshot original = subject.disk.takeSnapshot();
    subject.disk.wipe();
    cluster.startAll().writeName(holder, "acknowledged");
    subject.crash();
    subject.disk.loadSnapshot(original);
    cluster.startAll().runFor(2_000);

    holder.crash();
    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.getBrokerInfo(0).diskId()).isEqualTo(diskId);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void powerLossWithoutOneBrokerWaitsUntilItIsDeclaredLost() {
    cluster.writeName(subject, "acknowledged");
    cluster.brokers.forEach(TestBroker::losePower);
    subject.startProcess();
    holder.startProcess();
    assertNoCoordinatorStarts();

    assertThat(cluster.declareLost(subject, 2, false).getBrokerLost().getDiskIdsCount()).isOne();
    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");

    for (TestBroker broker : List.of(subject, holder)) {
      broker.losePower();
      broker.startProcess();
    }
    cluster.waitUntilHealthy(3_000);
    bystander.startProcess();
    assertThatThrownBy(() -> cluster.runFor(1_000)).hasStackTraceContaining("was declared lost");
  }

  @Test
  void answeredDeclarationOutlastsTheBrokerThatAnsweredIt() {
    subject.crash();
    cluster.runFor(3_000);
    bystander.disk.setSyncDelayNanos(TestCluster.toNanos(200));

    assertThat(cluster.declareLost(holder, subject.getBrokerId(), false).hasBrokerLost()).isTrue();
    holder.losePower();
    bystander.disk.setHung(true);
    bystander.losePower();
    bystander.disk.setHung(false);
    bystander.startProcess();
    subject.startProcess();

    assertThatThrownBy(() -> cluster.runFor(3_000)).hasMessageContaining("was declared lost");
  }

  @Test
  void lostMajorityContinuesOnlyWithAcceptedDataLoss() {
    cluster.writeName(subject, "replicated");
    cluster.runFor(1_000);
    holder.crash();
    bystander.crash();
    cluster.runFor(5_000);
    assertAllGroupsWait(subject, true, 1, 2);

    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      assertThat(cluster.declareLost(subject, brokerId, false).getFailure().getCode())
          .isEqualTo(StatusCode.DATA_LOSS_NOT_ACCEPTED);
    }
    cluster.declareLost(subject, 1, true);
    assertNoCoordinatorStarts();

    cluster.declareLost(subject, 2, true);
    cluster.waitUntilHealthy(3_000);
    holder.disk.wipe();
    bystander.disk.wipe();
    cluster.startAll().runFor(5_000);
    subject.crash();
    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(holder)).containsExactly("replicated");
  }

  @Test
  void declarationAboutAWipedBrokerSparesItsNewDisk() {
    cluster.writeName(subject, "acknowledged");
    cluster.brokers.forEach(TestBroker::losePower);
    bystander.disk.wipe();
    cluster.brokers.forEach(TestBroker::startProcess);
    assertNoCoordinatorStarts();
    assertAllGroupsWait(bystander, false, 2);

    cluster.declareLost(bystander, 2, false);
    cluster.waitUntilHealthy(3_000);
    cluster.declareLost(subject, 2, false);

    cluster.runFor(1_000);
    assertThat(cluster.readNames(bystander)).containsExactly("acknowledged");
  }

  @Test
  void declarationAboutAPausedBrokerRetiresOnlyItsEarlierDisk() {
    subject.crash();
    subject.disk.wipe();
    cluster.startAll().runFor(2_000);
    subject.process.pause();
    cluster.runFor(5_000);

    assertThat(cluster.declareLost(holder, 0, false).getBrokerLost().getDiskIdsList())
        .containsExactly(diskId);
    assertThat(cluster.declareLost(holder, 0, false).getBrokerLost().getDiskIdsList())
        .containsExactly(diskId, subject.identity.getDiskId());
  }

  @Test
  void damagedMembershipIsReadFromItsCopy() {
    cluster = TestCluster.startFounders(1);
    TestBroker broker = cluster.getBroker(0);
    cluster.writeName(broker, "acknowledged");
    cluster.runFor(40_000);
    broker.crash();
    broker.disk.listFiles().stream()
        .filter(name -> name.startsWith("state-cluster-membership"))
        .forEach(name -> broker.disk.truncateFile(name, 0));
    broker.startProcess();
    cluster.runFor(5_000);

    cluster.declareLost(broker, 0, true);

    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(broker)).containsExactly("acknowledged");
  }

  @Test
  void runningOrUnknownBrokerCannotBeDeclaredLost() {
    assertThat(cluster.declareLost(subject, 1, true).getFailure().getMessage())
        .contains("is running");
    assertThat(cluster.declareLost(subject, 9, true).getFailure().getMessage())
        .contains("not registered");
  }

  @Test
  void deadBrokerOfALargerClusterDelaysNoReboot() {
    cluster = TestCluster.startFounders(6);
    cluster.getBroker(5).losePower();
    for (TestBroker broker : cluster.brokers.subList(0, 5)) {
      broker.losePower();
      broker.startProcess();
      cluster.waitUntilHealthy(3_000);
      cluster.runFor(2_000);
    }

    // Once it is replaced in every group, not even a power loss of all others waits for it.
    cluster.runFor(OUTAGE_MILLIS);
    cluster.brokers.subList(0, 5).forEach(TestBroker::losePower);
    cluster.brokers.subList(0, 5).forEach(TestBroker::startProcess);
    cluster.waitUntilHealthy(3_000);
  }
}
