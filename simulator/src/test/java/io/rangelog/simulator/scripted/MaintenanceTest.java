package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Drain, decommission and the health report. */
class MaintenanceTest {
  private static final Duration TRAFFIC_INTERVAL = Duration.ofMillis(100);

  @SeededTest
  void decommissionSurvivesCoordinatorChangesAndLeavesNoDependency(long seed) {
    ScriptedRun run = new RunBuilder(seed).setRepairBytesPerSecond(20_000).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    int leavingId = replicaIds.getFirst();
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(1000);
    run.handOff(Keys.UPPER, replicaIds);
    producer.sendBacklog(20);
    run.handOff(Keys.UPPER, replicaIds.reversed());
    producer.sendBacklog(5);
    run.handOff(Keys.UPPER, replicaIds);
    producer.setValueBytes(32);
    producer.startTraffic(Keys.ALL, TRAFFIC_INTERVAL);
    run.startConsumer(leavingId);

    CompletableFuture<Void> decommission =
        run.getAdmin().decommissionBrokerAsync(leavingId, _ -> {});
    run.waitUntil("another coordinator", () -> run.getCoordinatorId() != leavingId);
    restartBroker(run, run.getCoordinatorId());
    restartBroker(run, leavingId);
    assertThat(decommission).isNotDone();
    run.await(decommission);

    assertNoDependency(run, leavingId);
    run.getBroker(leavingId).destroy();
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList())
        .noneMatch(finding -> finding.getMissingBrokerIdsList().contains(leavingId));
    // Three copies without it tolerate the loss of another broker at once.
    int lostId = run.getReplicaIds(Keys.UPPER).getFirst();
    run.getBroker(lostId).losePower();
    assertThat(producer.resendAndWait(producer.getRecords().getFirst()))
        .isEqualTo(SentRecord.Outcome.DUPLICATE);
    run.getBroker(lostId).start();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertNoDependency(run, leavingId);
  }

  @SeededTest
  void decommissionAmidRandomRestartsAndModeChangesLeavesNoDependency(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int brokerCount = random.nextInt(4, 8);
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(brokerCount).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.UPPER, List.of(0, 1, 2));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, TRAFFIC_INTERVAL);
    run.startConsumer(0);
    run.runFor(Duration.ofSeconds(1));

    CompletableFuture<Void> decommission = run.getAdmin().decommissionBrokerAsync(0, _ -> {});
    run.runFor(Duration.ofMillis(random.nextInt(50, 1500)));
    if (random.nextBoolean()) {
      run.await(run.getAdmin().activateBrokerAsync(0));
      run.waitUntil("the end of the first call", decommission::isDone);
      decommission = run.getAdmin().decommissionBrokerAsync(0, _ -> {});
      run.runFor(Duration.ofMillis(100));
    }
    CompletableFuture<Void> check = decommission.thenRun(() -> assertNoStreamLists(run, 0));
    for (int count = 0; count < 4 && !decommission.isDone(); count++) {
      restartBroker(run, random.nextInt(brokerCount));
      run.runFor(Duration.ofMillis(random.nextInt(500)));
    }
    run.await(check);

    run.getBroker(0).destroy();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertNoDependency(run, 0);
  }

  @SeededTest
  void stoppedDecommissionedBrokerIsNotDialledUntilItStartsAgain(long seed) {
    ScriptedRun run = new RunBuilder(seed).setMaxFounderCount(3).start();
    int leavingId = 5;
    String address = Hosts.formatBrokerAddress(leavingId);
    run.await(run.getAdmin().decommissionBrokerAsync(leavingId, _ -> {}));
    run.getBroker(leavingId).crash();
    run.runFor(Duration.ofSeconds(20));

    long dialCount = run.getNetwork().getDialCount(address);
    run.runFor(Duration.ofSeconds(70));
    assertThat(run.getNetwork().getDialCount(address)).isEqualTo(dialCount);

    run.getBroker(leavingId).start();
    run.await(run.getAdmin().activateBrokerAsync(leavingId));
    run.runFor(Duration.ofSeconds(2));
    run.handOff(Keys.UPPER, List.of(leavingId, 0, 1));
    run.finish();
  }

  @SeededTest
  void decommissionOfADeadBrokerContinuesWithoutItsCallerAndWithoutTheRepairDelay(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(4).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(10);
    int deadId = run.getReplicaIds(Keys.UPPER).getFirst();
    run.getBroker(deadId).destroy();
    producer.sendBacklog(1);

    List<Health> reports = new ArrayList<>();
    CompletableFuture<Void> abandoned =
        run.getAdmin().decommissionBrokerAsync(deadId, reports::add);
    run.waitUntil("the first report", () -> !reports.isEmpty());
    abandoned.cancel(false);
    run.runFor(Duration.ofSeconds(10));
    assertNoDependency(run, deadId);

    run.await(run.getAdmin().decommissionBrokerAsync(deadId, _ -> {}));
    run.pollUntil(
        "a status without the broker",
        () -> run.await(run.getAdmin().getClusterStatusAsync()).getBrokersCount() == 3);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void decommissionIsRefusedIfRedundancyCannotBeRestored(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(4).start();
    assertRefused(run, 1, "has no other broker that is alive and active");

    run.await(run.getAdmin().drainBrokerAsync(3, _ -> {}));
    assertRefused(run, 0, "but these are [1, 2]");
    assertThat(run.await(run.getAdmin().getClusterStatusAsync()).getBrokers(0).getMode())
        .isEqualTo(BrokerMode.ACTIVE);
  }

  @SeededTest
  void lastBrokerOfARackIsKeptAlsoWhileItIsDown(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(4).start();
    run.getBroker(1).crash();
    run.runFor(Duration.ofSeconds(10));

    assertRefused(run, 1, "has no other broker that is alive and active");
  }

  @SeededTest
  void drainOutlastsARestartDelaysNoRecordAndCanBeUndone(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    int drainedId = run.getCoordinatorId();
    List<Integer> replicaIds = run.selectReplicas(0);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));

    run.await(run.getAdmin().drainBrokerAsync(drainedId, _ -> {}));
    assertThat(run.getReplicaIds(Keys.UPPER)).doesNotContain(drainedId);
    assertThat(run.getCoordinatorId()).isNotEqualTo(drainedId);
    restartBroker(run, drainedId);
    producer.stopTraffic();
    producer.waitForSends();
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(100));

    run.runFor(Duration.ofSeconds(8));
    assertThat(run.getCoordinatorId()).isNotEqualTo(drainedId);
    assertThat(run.getBroker(drainedId).getMemberStatus().mode()).isEqualTo(BrokerMode.DRAINED);
    run.await(run.getAdmin().activateBrokerAsync(drainedId));
    run.waitUntil("the return of its leadership", () -> run.getCoordinatorId() == drainedId);
    run.handOff(Keys.UPPER, replicaIds);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void healthNamesWhatIsUnderReplicatedUnavailableOrUnsafeToStop(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    TestProducer producer = run.startProducer("producer");
    run.forceOperation(ForceOperations.Kind.SPLIT);
    List<Integer> ids = run.selectReplicas(3);
    run.handOff(Keys.LOWER, run.selectReplicas(0));
    run.handOff(Keys.UPPER, ids);
    producer.sendBacklog(5);
    run.handOff(Keys.UPPER, ids.reversed());
    run.waitForRepair();
    assertThat(listFindings(run)).isEmpty();
    assertThat(listFindings(run, ids.get(0))).isNotEmpty().noneMatch(Findings::isUnavailable);
    assertThat(listFindings(run, ids.get(0), ids.get(1), ids.get(2)))
        .map(Finding::getKind)
        .contains(Finding.Kind.KEYS_UNAVAILABLE, Finding.Kind.HISTORY_UNAVAILABLE);

    run.getBroker(ids.get(0)).crash();
    run.runFor(Duration.ofSeconds(1));
    assertThat(listFindings(run))
        .allMatch(finding -> finding.getMissingBrokerIdsList().equals(List.of(ids.get(0))))
        .noneMatch(Findings::isUnavailable)
        .map(Finding::getKind)
        .contains(Finding.Kind.KEYS_UNDER_REPLICATED, Finding.Kind.HISTORY_UNDER_REPLICATED);
    assertThat(listFindings(run, ids.get(1)))
        .map(Finding::getKind)
        .contains(Finding.Kind.KEYS_UNAVAILABLE);

    run.getBroker(ids.get(1)).crash();
    run.runFor(Duration.ofSeconds(3));
    assertThat(listFindings(run))
        .filteredOn(Findings::isUnavailable)
        .singleElement()
        .returns(Finding.Kind.KEYS_UNAVAILABLE, Finding::getKind)
        .returns(run.getTopic().name(), Finding::getTopicName)
        .returns(List.of(HashInterval.ALL.getUpperHalf().toProto()), Finding::getIntervalsList);
    assertRefused(run, ids.get(0), "KEYS_UNAVAILABLE");

    run.getBroker(ids.get(0)).start();
    run.getBroker(ids.get(1)).start();
    run.pollUntil("a report without findings", () -> listFindings(run).isEmpty());
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void shardWithoutAMajorityIsAFindingInsteadOfATimeout(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.getBroker(0).crash();
    run.runFor(Duration.ofSeconds(2));
    assertThat(listFindings(run, 1))
        .map(Finding::getKind)
        .contains(Finding.Kind.METADATA_UNAVAILABLE);

    run.getBroker(1).crash();
    run.runFor(Duration.ofSeconds(2));
    assertThat(listFindings(run))
        .allMatch(Findings::isUnavailable)
        .map(Finding::getShard)
        .containsExactly(-1, 0);
  }

  private static List<Finding> listFindings(ScriptedRun run, Integer... stoppedIds) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of(stoppedIds))).getFindingsList();
  }

  private static void restartBroker(ScriptedRun run, int brokerId) {
    run.getBroker(brokerId).crash();
    run.runFor(Duration.ofMillis(300));
    run.getBroker(brokerId).start();
    run.waitUntil(
        "the disk's confirmation", () -> run.getBroker(brokerId).getMemberStatus() != null);
  }

  private static void assertRefused(ScriptedRun run, int brokerId, String expectedDetail) {
    assertThatThrownBy(() -> run.await(run.getAdmin().decommissionBrokerAsync(brokerId, _ -> {})))
        .hasMessageContainingAll("INSUFFICIENT_REDUNDANCY", expectedDetail);
  }

  private static void assertNoStreamLists(ScriptedRun run, int brokerId) {
    for (StreamModel stream : run.getModel().getStreams()) {
      if (!stream.isRemoved()) {
        assertThat(stream.getMetadata().brokerIds())
            .hasSizeGreaterThanOrEqualTo(3)
            .doesNotContain(brokerId);
      }
    }
  }

  /** Reads the model and the Raft leaders, not the report that the decommission relies on. */
  private static void assertNoDependency(ScriptedRun run, int brokerId) {
    assertNoStreamLists(run, brokerId);
    List<RaftStatus> leaderStatuses = new ArrayList<>();
    for (ClusterStatus.Broker broker :
        run.await(run.getAdmin().getClusterStatusAsync()).getBrokersList()) {
      int id = broker.getEndpoint().getBrokerId();
      MemberStatus member = run.getBroker(id).getMemberStatus();
      if (member != null) {
        member.raftStatusesByGroup().values().stream()
            .filter(status -> status.leader() != null && status.leader().brokerId() == id)
            .forEach(leaderStatuses::add);
      }
    }
    assertThat(leaderStatuses)
        .hasSize(2)
        .allSatisfy(
            status ->
                assertThat(status.membership().getMembers())
                    .hasSizeGreaterThanOrEqualTo(3)
                    .noneMatch(member -> member.brokerId() == brokerId));
  }
}
