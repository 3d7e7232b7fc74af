package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Every replica of an open stream loses writes, and all of their disks return. */
@Execution(ExecutionMode.CONCURRENT)
class RolledBackReplicasTest {
  @SeededTest
  void restoredReplicasOfAStreamThatTheShardKnowsWaitForAnAcceptance(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();
    List<Integer> memberIds = run.getShardMemberIds();
    List<Integer> replicaIds =
        IntStream.range(0, 8).filter(id -> !memberIds.contains(id)).limit(3).boxed().toList();
    List<BrokerHost> replicas = replicaIds.stream().map(run::getBroker).toList();
    replicas.forEach(BrokerHost::crash);
    List<SimulatedDisk.Snapshot> backups =
        replicas.stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    replicas.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(5));
    run.handOff(Keys.UPPER, replicaIds);
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    run.getModel().removeListeners();

    replicas.forEach(broker -> broker.restoreDisk(backups.get(replicas.indexOf(broker))));
    if (seed % 2 == 0) {
      replicas.forEach(broker -> broker.getDisk().moveToNewMachine());
    }
    replicas.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds()).isEqualTo(replicaIds);
    run.declareLost(replicaIds.getFirst(), /* acceptDataLoss= */ true);
    assertThat(readTopic(run).getLossNoticeCount()).isOne();
  }

  @SeededTest
  void completeRestoreServesItsRecordsWithOneLossAndRepeatsNoStreamId(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(4).start();
    List<BrokerHost> brokers = IntStream.range(0, 4).mapToObj(run::getBroker).toList();
    SentRecord saved = run.startProducer("producer").sendAndWait(Keys.UPPER);
    brokers.forEach(BrokerHost::crash);
    List<SimulatedDisk.Snapshot> backups =
        brokers.stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    // The brokers restart one at a time, so that the shard commits nothing that the model records.
    for (BrokerHost broker : brokers) {
      broker.start();
      run.runFor(Duration.ofSeconds(2));
      broker.restoreDisk(backups.get(broker.getBrokerId()));
    }
    long savedStreamId = run.getOwner(Keys.UPPER).getStreamId();

    brokers.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(10));
    run.declareRestore();

    TestConsumer consumer = readTopic(run);
    assertThat(consumer.getRecords()).containsExactly(saved);
    assertThat(consumer.getLossNoticeCount()).isOne();
    assertThat(run.getOwner(Keys.UPPER).getStreamId() - savedStreamId).isGreaterThan(1L << 30);
  }

  @SeededTest
  void snapshotsOfRunningReplicasOnNewMachinesWaitForAnAcceptance(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();
    List<BrokerHost> replicas = handOffToNonMembers(run);
    Runnable restore = takeSnapshots(replicas);
    run.startProducer("producer").sendAndWait(Keys.UPPER);

    restore.run();
    replicas.forEach(broker -> broker.getDisk().moveToNewMachine());

    assertWaitUntilAcceptance(run, replicas);
  }

  @SeededTest
  void lastWritesThatAreLostTogetherWithARebootWaitForAnAcceptance(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();
    List<BrokerHost> replicas = handOffToNonMembers(run);
    Runnable restore = takeSnapshots(replicas);
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofMillis(20));

    restore.run();
    replicas.forEach(BrokerHost::losePower);

    assertWaitUntilAcceptance(run, replicas);
  }

  /** Neither the state directories nor the disks reveal the loss. */
  @SeededTest
  void committedSplitRevealsMachinesThatWereRolledBackAsAWhole(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();
    List<BrokerHost> replicas = handOffToNonMembers(run);
    Runnable restore = takeSnapshots(replicas);
    List<Runnable> stateLosses =
        replicas.stream().map(Rollback::prepareStateDirectoryLoss).toList();
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    run.forceOperation(ForceOperations.Kind.SPLIT);

    restore.run();
    replicas.forEach(BrokerHost::losePower);
    stateLosses.forEach(Runnable::run);

    assertWaitUntilAcceptance(run, replicas);
  }

  @SeededTest
  void leaderReportRevealsMachinesThatWereRolledBackAsAWhole(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();

    assertWaitUntilAcceptance(run, rollBackMachinesAfterLeaderReport(run));
  }

  @Test
  void ignoredSyncsGoUnnoticedAfterAChangeOfCoordinator() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(8).start();
    List<BrokerHost> replicas = rollBackMachinesAfterLeaderReport(run);
    BrokerHost coordinator = run.getBroker(run.getCoordinatorId());

    coordinator.crash();
    coordinator.start();

    assertUnnoticedLoss(run, replicas);
  }

  /** Returns the stopped replicas, which lack a record that the coordinator knows as committed. */
  private static List<BrokerHost> rollBackMachinesAfterLeaderReport(ScriptedRun run) {
    List<BrokerHost> replicas = handOffToNonMembers(run);
    Runnable restore = takeSnapshots(replicas);
    List<Runnable> stateLosses =
        replicas.stream().map(Rollback::prepareStateDirectoryLoss).toList();
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofMillis(1_500));

    restore.run();
    replicas.forEach(BrokerHost::losePower);
    stateLosses.forEach(Runnable::run);
    return replicas;
  }

  @Test
  void syncsThatTheStateDirectoriesIgnoreTooGoUnnoticed() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(8).start();
    List<BrokerHost> replicas = handOffToNonMembers(run);
    Runnable restore = takeSnapshots(replicas);
    List<Runnable> stateLosses =
        replicas.stream().map(Rollback::prepareStateDirectoryLoss).toList();
    run.startProducer("producer").sendAndWait(Keys.UPPER);

    restore.run();
    replicas.forEach(BrokerHost::losePower);
    stateLosses.forEach(Runnable::run);

    assertUnnoticedLoss(run, replicas);
  }

  @SeededTest
  void killedClusterOnNewMachinesServesAllRecordsAfterARestore(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(8).start();
    handOffToNonMembers(run);
    SentRecord saved = run.startProducer("producer").sendAndWait(Keys.UPPER);
    List<BrokerHost> brokers = IntStream.range(0, 8).mapToObj(run::getBroker).toList();

    brokers.forEach(BrokerHost::losePower);
    brokers.forEach(broker -> broker.getDisk().moveToNewMachine());
    brokers.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(10));
    run.declareRestore();

    TestConsumer consumer = readTopic(run);
    assertThat(consumer.getRecords()).containsExactly(saved);
    assertThat(consumer.getLossNoticeCount()).isOne();
  }

  /** Moves the topic to three brokers outside its shard, and returns them. */
  private static List<BrokerHost> handOffToNonMembers(ScriptedRun run) {
    List<Integer> memberIds = run.getShardMemberIds();
    List<Integer> replicaIds =
        IntStream.range(0, 8).filter(id -> !memberIds.contains(id)).limit(3).boxed().toList();
    run.handOff(Keys.UPPER, replicaIds);
    run.runFor(Duration.ofSeconds(1));
    return replicaIds.stream().map(run::getBroker).toList();
  }

  /** Returns the action that kills the brokers and restores the snapshots. */
  private static Runnable takeSnapshots(List<BrokerHost> brokers) {
    List<SimulatedDisk.Snapshot> snapshots =
        brokers.stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    return () ->
        brokers.forEach(
            broker -> {
              broker.crash();
              broker.getDisk().loadSnapshot(snapshots.get(brokers.indexOf(broker)));
            });
  }

  private static void assertWaitUntilAcceptance(ScriptedRun run, List<BrokerHost> replicas) {
    // The checkers assume that a copy of each acknowledged record survives.
    run.getModel().removeListeners();
    replicas.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds())
        .isEqualTo(replicas.stream().map(BrokerHost::getBrokerId).toList());
    run.declareLost(replicas.getFirst().getBrokerId(), /* acceptDataLoss= */ true);
    assertThat(readTopic(run).getLossNoticeCount()).isOne();
  }

  /** The fault model excludes these disks, which look as if the power had failed earlier. */
  private static void assertUnnoticedLoss(ScriptedRun run, List<BrokerHost> replicas) {
    run.getModel().removeListeners();
    replicas.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds()).isEmpty();
    assertThat(readTopic(run).getLossNoticeCount()).isZero();
  }

  private static TestConsumer readTopic(ScriptedRun run) {
    TestConsumer consumer =
        run.startConsumer(
            0, StartPosition.earliest(), ConsumerOptions.createDefault().withStopAtEnd(true));
    run.waitUntil("a read to the end", consumer::isAtEnd);
    return consumer;
  }
}
