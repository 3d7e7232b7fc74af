package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every copy of some records is destroyed, while their metadata shard keeps its majority. The
 * cluster runs without the checkers, because these tests lose acknowledged records.
 */
@Execution(ExecutionMode.CONCURRENT)
class DestroyedCopiesTest {
  private static final String TOPIC_NAME = "topic";
  private static final int BROKER_COUNT = 9;
  private static final int RECORD_COUNT = 20;

  /** Stands for a {@link DataLostException} among the sequences that a consumer has read. */
  private static final int DATA_LOST = -1;

  private Scheduler scheduler;
  private SimulatedNetwork network;
  private ClusterModel model;
  private SimulatedCluster cluster;
  private RangelogClient client;
  private SequencedProducer producer;
  private List<Integer> replicaIds;
  private List<Integer> survivorIds;

  @SeededTest
  void openStreamContinuesOnOtherBrokersWhenNoReplicaCanReply(long seed) {
    startCluster(seed);
    handOffTopic(survivorIds);
    sendRecord(0);
    handOffTopic(replicaIds);
    sendRecord(1);

    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    acceptLosses(replicaIds);

    assertThat(sendRecord(0)).isEqualTo(SendResult.DUPLICATE);
    assertThat(sendRecord(1)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences()).containsExactly(0, DATA_LOST, 1);
  }

  @SeededTest
  void closedStreamLosesOnlyABlockThatIsDamagedInItsLastCopy(long seed) {
    startCluster(seed);
    StreamModel stream = handOffTopic(replicaIds);
    IntStream.range(0, RECORD_COUNT).forEach(this::sendRecord);
    handOffTopic(survivorIds);
    BrokerHost holder = damageLastCopy(stream);
    acceptLosses(replicaIds.subList(0, 2));
    assertThat(readSequences()).doesNotContain(DATA_LOST);

    acceptLosses(List.of(holder.getBrokerId()));

    assertLossOfOneRecord(stream, holder, List.of(DATA_LOST));
  }

  @SeededTest
  void openStreamLosesOnlyABlockThatIsDamagedInItsLastCopy(long seed) {
    startCluster(seed);
    StreamModel stream = handOffTopic(replicaIds);
    IntStream.range(0, RECORD_COUNT).forEach(this::sendRecord);
    BrokerHost holder = damageLastCopy(stream);

    acceptLosses(replicaIds.subList(0, 2));

    assertLossOfOneRecord(stream, holder, List.of(DATA_LOST, DATA_LOST));
  }

  @Test
  void retryOfARecordBehindADamagedBlockIsAcknowledgedOnlyWithASecondCopy() {
    startCluster(1);
    StreamModel stream = handOffTopic(replicaIds);
    List<BrokerHost> others = replicaIds.subList(0, 2).stream().map(cluster::getBroker).toList();
    List<SimulatedDisk.Snapshot> snapshots =
        others.stream().map(broker -> broker.getDisk().takeSnapshot()).toList();
    IntStream.range(0, RECORD_COUNT).forEach(this::sendRecord);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    others.forEach(broker -> broker.restoreDisk(snapshots.get(others.indexOf(broker))));
    BrokerHost holder = restartWithDamagedBlock(stream);
    others.forEach(BrokerHost::start);
    others.forEach(broker -> broker.getDisk().setSyncDelayNanos(Duration.ofMillis(50).toNanos()));
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    SentRecord record = model.getHistory().getRecords().getLast();
    CompletableFuture<Long> copyCount =
        producer
            .trySend(RECORD_COUNT - 1, record.encodeKey(), record.encodeValue())
            .thenApply(_ -> stream.countCompleteReplicas());

    acceptLosses(List.of(holder.getBrokerId()));

    assertThat(awaitResult(copyCount)).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void acceptanceCoversNoLaterTruncationOfTheLastCopy(int remainingPercent) {
    startCluster(1);
    StreamModel stream = handOffTopic(replicaIds);
    IntStream.range(0, RECORD_COUNT).forEach(this::sendRecord);
    handOffTopic(survivorIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    BrokerHost holder = cluster.getBroker(replicaIds.getLast());
    FrameRules.Rule repair =
        new FrameRules(network)
            .hold(
                Frames.hasType(FrameType.TRANSFER_REQUEST).and(Frames.isTo(holder.getBrokerId())));
    replicaIds.subList(0, 2).forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    acceptLosses(replicaIds.subList(0, 2));

    String fileName = DiskFiles.findDataFile(holder, stream);
    holder.crash();
    int sizeBytes = (int) holder.getDisk().getFileSizeBytes(fileName);
    holder.getDisk().truncateFile(fileName, sizeBytes * remainingPercent / 100);
    repair.release();
    holder.start();
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());

    assertThat(readSequences()).doesNotContain(DATA_LOST);
    // The targets of the repair have short copies too.
    assertThat(listAwaitedBrokerIds())
        .contains(holder.getBrokerId())
        .doesNotContainAnyElementsOf(replicaIds.subList(0, 2));
    acceptLosses(List.of(holder.getBrokerId()));
    assertThat(readSequences()).endsWith(DATA_LOST);
    assertThat(listAwaitedBrokerIds()).isEmpty();
  }

  @Test
  void acceptanceCoversALastCopyThatOnlyLagsAndReturnsAfterIt() {
    startCluster(1);
    handOffTopic(replicaIds);
    sendRecord(0);
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
    BrokerHost holder = cluster.getBroker(replicaIds.getLast());
    holder.crash();
    sendRecord(1);
    handOffTopic(survivorIds);
    replicaIds.subList(0, 2).forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    acceptLosses(replicaIds.subList(0, 2));

    holder.start();
    scheduler.runFor(Duration.ofSeconds(10).toNanos());

    assertThat(listAwaitedBrokerIds()).isEmpty();
    assertThat(readSequences()).containsExactly(0, DATA_LOST, DATA_LOST);
  }

  /** Destroys two replicas, and restarts the third with a flipped bit in a middle block. */
  private BrokerHost damageLastCopy(StreamModel stream) {
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    replicaIds.subList(0, 2).forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    return restartWithDamagedBlock(stream);
  }

  private BrokerHost restartWithDamagedBlock(StreamModel stream) {
    BrokerHost holder = cluster.getBroker(replicaIds.getLast());
    String fileName = DiskFiles.findDataFile(holder, stream);
    holder.crash();
    holder.getDisk().flipBit(fileName, holder.getDisk().getFileSizeBytes(fileName) / 2 * Byte.SIZE);
    holder.start();
    // The scrub finds the damage.
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    return holder;
  }

  /** {@code laterLosses} are expected between the stream's last record and the retry. */
  private void assertLossOfOneRecord(
      StreamModel stream, BrokerHost holder, List<Integer> laterLosses) {
    List<Integer> sequences = IntStream.range(0, RECORD_COUNT).boxed().toList();
    List<SendResult> results = sequences.stream().map(this::sendRecord).toList();
    assertThat(results).containsOnlyOnce(SendResult.APPENDED);
    int lostSequence = results.indexOf(SendResult.APPENDED);
    assertThat(lostSequence).isBetween(1, RECORD_COUNT - 2);
    List<Integer> expected = new ArrayList<>(sequences);
    expected.set(lostSequence, DATA_LOST);
    expected.addAll(laterLosses);
    expected.add(lostSequence);
    assertThat(readSequences()).isEqualTo(expected);

    scheduler.runFor(Duration.ofSeconds(10).toNanos());
    assertThat(stream.countCompleteReplicas()).isEqualTo(3);
    holder.destroy();
    assertThat(readSequences()).isEqualTo(expected);
  }

  @SeededTest
  void acceptanceCoversNoDamageThatIsFoundLater(long seed) {
    startCluster(seed);
    StreamModel older = handOffTopic(replicaIds);
    sendRecord(0);
    StreamModel newer = handOffTopic(replicaIds.reversed());
    sendRecord(1);
    handOffTopic(survivorIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    damageCopies(newer, replicaIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    replicaIds.forEach(this::acceptLossIfAwaited);
    assertThat(readSequences()).containsExactly(0, DATA_LOST, 1, DATA_LOST);

    damageCopies(older, replicaIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    damageCopies(older, replicaIds.subList(0, 1));
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());

    assertThat(readSequences()).containsExactly(0, DATA_LOST, 1, DATA_LOST);
  }

  @SeededTest
  void acceptedLossWaitsForAStoppedBrokerWithAnUnlistedCopy(long seed) {
    BrokerHost holder = repairStreamAndDamageListedCopies(seed);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    assertThat(listAwaitedBrokerIds()).contains(holder.getBrokerId());
    List<Integer> listedIds =
        listAwaitedBrokerIds().stream().filter(id -> id != holder.getBrokerId()).toList();
    assertThat(listedIds).hasSize(3);
    for (int brokerId : listedIds.subList(0, 2)) {
      assertThat(runAcceptance(brokerId).join().getAwaitedBrokerIdsList())
          .contains(holder.getBrokerId());
    }
    CompletableFuture<BrokerLost> lastAcceptance = runAcceptance(listedIds.getLast());
    assertThat(lastAcceptance).isCompletedExceptionally();
    assertThat(lastAcceptance.exceptionNow())
        .hasMessageFindingMatch(
            "TIMEOUT.*awaited brokers \\[[\\d, ]*\\b%d\\b".formatted(holder.getBrokerId()));

    holder.start();
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());

    assertThat(readSequences()).containsExactly(0);
  }

  @SeededTest
  void surplusCopyIsKeptIfTheListedOnesHaveDamageThatNoReadHasFound(long seed) {
    repairStreamAndDamageListedCopies(seed).start();
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.multipliedBy(2).toNanos());

    assertThat(readSequences()).containsExactly(0);
  }

  @SeededTest
  void lostRecordIsStoredAlthoughALaterBlockListsItAsAcknowledged(long seed) {
    startCluster(seed);
    handOffTopic(replicaIds);
    sendRecord(3);
    sendRecord(4);
    handOffTopic(survivorIds);
    sendRecord(1);
    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());

    acceptLosses(replicaIds);

    assertThat(sendRecord(1)).isEqualTo(SendResult.DUPLICATE);
    assertThat(sendRecord(3)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences()).containsExactly(DATA_LOST, 1, DATA_LOST, 3);
  }

  @SeededTest
  void lostRecordIsStoredAlthoughItsRangeHasMerged(long seed) {
    startCluster(seed);
    handOffTopic(survivorIds);
    awaitResult(client.getAdmin().forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.SPLIT, 1));
    handOffTopic(replicaIds);
    sendRecord(0);
    handOffTopic(survivorIds);
    awaitResult(client.getAdmin().forceOperationsAsync(TOPIC_NAME, ForceOperations.Kind.MERGE, 1));

    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    acceptLosses(replicaIds);

    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences()).containsExactly(DATA_LOST, DATA_LOST, 0);
  }

  @SeededTest
  void retryIsStoredAsSoonAsTheLastAcceptanceHasReturned(long seed) {
    destroyClosedStream(seed);

    declareLosses(replicaIds);

    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences()).containsExactly(DATA_LOST, 1, DATA_LOST, 0);
  }

  @SeededTest
  void leaderThatMissedTheAcceptanceDoesNotAnswerDuplicateForALostRecord(long seed) {
    startCluster(seed);
    int coordinatorId =
        awaitResult(client.getAdmin().getClusterStatusAsync())
            .getShards(0)
            .getCoordinatorBrokerId();
    List<Integer> ownerIds =
        survivorIds.getFirst() == coordinatorId ? survivorIds.reversed() : survivorIds;
    handOffTopic(replicaIds);
    sendRecord(0);
    handOffTopic(ownerIds);
    sendRecord(1);
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    FrameRules rules = new FrameRules(network);
    Predicate<Frame> isToLeader = Frames.isTo(ownerIds.getFirst());
    FrameRules.Rule fences = rules.hold(isToLeader.and(Frames.hasCommand(StreamCommand::hasFence)));
    // From its first fence on, the leader receives only the client's frames.
    rules.hold(
        isToLeader.and(frame -> fences.hasMatched() && !frame.getSourceHost().equals("client")));

    declareLosses(replicaIds);
    FrameRules.Rule retries = rules.record(isToLeader.and(Frames.hasType(FrameType.PRODUCE)));

    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
    assertThat(fences.hasMatched()).as("the leader has missed its fence").isTrue();
    assertThat(retries.hasMatched()).as("the retry has reached that leader").isTrue();
    assertThat(readSequences()).containsExactly(DATA_LOST, 1, DATA_LOST, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 9, 17})
  void intactRecordsAfterMebibytesOfDamageSurviveTheAcceptance(int damagedMebibytes) {
    int lastSequence = acceptLossOfDamagedBytes(damagedMebibytes << 20);

    assertThat(readSequences()).startsWith(0, DATA_LOST).endsWith(lastSequence, DATA_LOST);
  }

  /**
   * Damages each block in {@code damagedBytes} of a closed stream's last copy. Returns the sequence
   * of the stream's last record, which is intact.
   */
  private int acceptLossOfDamagedBytes(int damagedBytes) {
    int valueBytes = 256 << 10;
    startCluster(1);
    StreamModel stream = handOffTopic(replicaIds);
    sendRecord(0);
    HistoryTopic topic = cluster.getScenario().topics().getFirst().topic();
    for (int index = 0; index < damagedBytes / valueBytes; index++) {
      sendRecord(
          model.getHistory().createRecord(topic, "producer", Keys.UPPER, valueBytes).getId());
    }
    int lastSequence = RECORD_COUNT - 1;
    sendRecord(lastSequence);
    handOffTopic(survivorIds);
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    replicaIds.subList(0, 2).forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    BrokerHost holder = cluster.getBroker(replicaIds.getLast());
    String fileName = DiskFiles.findDataFile(holder, stream);
    holder.crash();
    for (long offset = valueBytes / 2; offset < damagedBytes; offset += valueBytes) {
      holder.getDisk().flipBurst(fileName, offset * Byte.SIZE);
    }
    holder.start();
    scheduler.runFor(DiskFiles.CHECKPOINT_DELAY.toNanos());
    acceptLosses(replicaIds);
    return lastSequence;
  }

  @Test
  void lastAcceptanceFailsWhileAnUnrelatedBrokerIsDown() {
    BrokerHost unrelated = destroyClosedStreamAndStopUnrelatedBroker();
    String expectedBrokers = "brokers [%d]".formatted(unrelated.getBrokerId());
    assertThat(getHealth().getFindingsList())
        .anyMatch(finding -> finding.getError().contains(expectedBrokers));
    declareLosses(replicaIds.subList(0, 2));

    // A repeated command must not succeed either.
    for (int attempt = 0; attempt < 2; attempt++) {
      CompletableFuture<BrokerLost> acceptance = runAcceptance(replicaIds.getLast());
      assertThat(acceptance).isCompletedExceptionally();
      assertThat(acceptance.exceptionNow()).hasMessageContainingAll("TIMEOUT", expectedBrokers);
    }
    assertThat(listAwaitedBrokerIds()).containsOnly(unrelated.getBrokerId());

    unrelated.start();
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    assertThat(runAcceptance(replicaIds.getLast()).join().getAwaitedBrokerIdsList()).isEmpty();
    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
    assertThat(readSequences()).containsExactly(DATA_LOST, 1, DATA_LOST, 0);
  }

  @Test
  void retryIsADuplicateOnlyUntilTheAcceptanceHasSucceeded() {
    BrokerHost unrelated = destroyClosedStreamAndStopUnrelatedBroker();
    declareLosses(replicaIds.subList(0, 2));
    assertThat(runAcceptance(replicaIds.getLast())).isCompletedExceptionally();
    assertThat(sendRecord(0)).isEqualTo(SendResult.DUPLICATE);

    unrelated.start();
    awaitResult(runAcceptance(replicaIds.getLast()));

    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryIsStoredAsSoonAsTheLossIsReported(boolean isReportedByDescription) {
    destroyClosedStream(1);
    var shard = awaitResult(client.getAdmin().getClusterStatusAsync()).getShards(0);
    List<Integer> memberIds = shard.getMemberBrokerIdsList();
    // The shard must keep its coordinator and its majority while the owners get no fence.
    List<Integer> ownerIds =
        IntStream.range(0, BROKER_COUNT)
            .boxed()
            .filter(id -> id != shard.getCoordinatorBrokerId() && !replicaIds.contains(id))
            .sorted(Comparator.comparing(memberIds::contains))
            .limit(3)
            .toList();
    handOffTopic(ownerIds);
    sendRecord(2);
    ClientConfig.Builder config =
        ClientConfig.createBuilder(Hosts.formatBrokerAddress(shard.getCoordinatorBrokerId()));
    FrameRules rules = new FrameRules(network);
    FrameRules.Rule fences = rules.hold(Frames.hasCommand(StreamCommand::hasFence));
    FrameRules.Rule relayedFences =
        rules.hold(
            Frames.hasType(FrameType.PEER_CONTROL)
                .and(ownerIds.stream().map(Frames::isTo).reduce(Predicate::or).orElseThrow())
                .and(_ -> fences.hasMatched()));
    declareLosses(replicaIds.subList(0, 2));
    var _ =
        client.getAdmin().declareBrokerLostAsync(replicaIds.getLast(), /* acceptDataLoss= */ true);
    assertThat(scheduler.runUntil(fences::hasMatched, Duration.ofSeconds(10).toNanos())).isTrue();
    scheduler.schedule(Duration.ofSeconds(2).toNanos(), fences::release);
    scheduler.schedule(Duration.ofSeconds(2).toNanos(), relayedFences::release);
    client = new ClientHost(scheduler, network, "observer", config).getSession().client();

    if (isReportedByDescription) {
      assertThat(IntStream.range(0, 100_000).anyMatch(_ -> countLostRuns() > 0)).isTrue();
    } else {
      Consumer consumer = createConsumer(StartPosition.earliest());
      CompletableFuture<Boolean> ready = new CompletableFuture<>();
      consumer.notifyWhenReady(() -> ready.complete(true));
      awaitResult(ready);
      assertThatThrownBy(consumer::pollNow).isInstanceOf(DataLostException.class);
    }

    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
  }

  private int countLostRuns() {
    return awaitResult(client.getAdmin().describeTopicAsync(TOPIC_NAME, false)).getLostRunsCount();
  }

  @Test
  void earlierAcceptancesNameTheReplicasThatAreStillAwaited() {
    destroyClosedStream(1);

    for (int index = 0; index < replicaIds.size(); index++) {
      assertThat(runAcceptance(replicaIds.get(index)).join().getAwaitedBrokerIdsList())
          .isEqualTo(replicaIds.subList(index + 1, replicaIds.size()));
    }
  }

  /** The simulated applications tolerate a refusal of this start after any accepted loss. */
  @Test
  void newGroupStartsAtLatestAfterALossThatSparedTheMetadata() {
    destroyClosedStream(1);
    declareLosses(replicaIds);
    GroupOptions options = GroupOptions.createDefault().withStart(StartPosition.latest());

    awaitResult(client.joinGroupAsync(TOPIC_NAME, "group", options));

    assertThat(awaitResult(client.getGroupAdmin().listGroupsAsync(TOPIC_NAME))).hasSize(1);
  }

  /** The failed coordinator becomes a broker that the search for copies awaits. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void acceptanceOutlastsAChangeOfCoordinator(int crashDelayMillis) {
    destroyClosedStream(1);
    declareLosses(replicaIds.subList(0, 2));
    BrokerHost coordinator =
        cluster.getBroker(
            awaitResult(client.getAdmin().getClusterStatusAsync())
                .getShards(0)
                .getCoordinatorBrokerId());
    // Another broker must receive the call, which does not outlast the crash of its receiver.
    network.blockLink("client", coordinator.getHost());
    awaitResult(client.getAdmin().getClusterStatusAsync());
    network.unblockLink("client", coordinator.getHost());
    CompletableFuture<BrokerLost> acceptance =
        client.getAdmin().declareBrokerLostAsync(replicaIds.getLast(), /* acceptDataLoss= */ true);

    scheduler.runFor(Duration.ofMillis(crashDelayMillis).toNanos());
    coordinator.crash();
    scheduler.runFor(Duration.ofSeconds(6).toNanos());
    assertThat(acceptance).isNotDone();
    coordinator.start();

    assertThat(awaitResult(acceptance).getAwaitedBrokerIdsList()).isEmpty();
    assertThat(sendRecord(0)).isEqualTo(SendResult.APPENDED);
  }

  /** Destroys every copy of record 0, whose keys serve on a later stream that holds record 1. */
  private void destroyClosedStream(long seed) {
    startCluster(seed);
    handOffTopic(replicaIds);
    sendRecord(0);
    handOffTopic(survivorIds);
    sendRecord(1);
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
  }

  /** Returns the stopped broker, without which the registry and the topic await no further disk. */
  private BrokerHost destroyClosedStreamAndStopUnrelatedBroker() {
    destroyClosedStream(1);
    BrokerHost unrelated =
        cluster.getBrokers().stream()
            .filter(broker -> !broker.isDestroyed() && broker.getBrokerId() > survivorIds.getLast())
            .findFirst()
            .orElseThrow();
    unrelated.crash();
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    assertThat(listAwaitedBrokerIds()).hasSameElementsAs(replicaIds);
    return unrelated;
  }

  /** Returns the call once it has succeeded or failed. */
  private CompletableFuture<BrokerLost> runAcceptance(int brokerId) {
    CompletableFuture<BrokerLost> call =
        client.getAdmin().declareBrokerLostAsync(brokerId, /* acceptDataLoss= */ true);
    assertThat(scheduler.runUntil(call::isDone, Duration.ofSeconds(30).toNanos())).isTrue();
    return call;
  }

  private void startCluster(long seed) {
    SimulationScenario scenario =
        new RunBuilder(seed).setBrokerCount(BROKER_COUNT).createScenario();
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler, scenario.network());
    model = new ClusterModel(new History(), scheduler::getNowNanos);
    model.allowFillerBlocks();
    cluster = new SimulatedCluster(scheduler, network, model, scenario);
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    scheduler.runFor(Duration.ofSeconds(2).toNanos());

    ClientConfig.Builder config = ClientConfig.createBuilder(scenario.getSeedAddresses());
    client = new ClientHost(scheduler, network, "client", config).getSession().client();
    Admin admin = client.getAdmin();
    awaitResult(
        admin.createTopicAsync(TOPIC_NAME, 1, scenario.topics().getFirst().createSettings()));
    producer = awaitResult(client.createProducerAsync(TOPIC_NAME, "producer"));
    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      model
          .getHistory()
          .createRecord(
              scenario.topics().getFirst().topic(), "producer", Keys.UPPER, /* valueBytes= */ 32);
    }

    List<Integer> memberIds =
        awaitResult(admin.getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList();
    survivorIds = memberIds.subList(0, 3);
    replicaIds =
        IntStream.range(0, BROKER_COUNT)
            .boxed()
            .filter(brokerId -> !memberIds.contains(brokerId))
            .limit(3)
            .toList();
  }

  private StreamModel handOffTopic(List<Integer> brokerIds) {
    ForceOperations handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .setKeyHash(Keys.hashKey(Keys.UPPER))
            .addAllTargetBrokerIds(brokerIds)
            .build();
    awaitResult(client.getAdmin().forceOperationsAsync(TOPIC_NAME, handoff));
    return model.getStreams().stream()
        .filter(stream -> stream.owns(Keys.hashKey(Keys.UPPER), Tile.OPEN_END))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a stopped broker that has the only intact copy of a closed stream. */
  private BrokerHost repairStreamAndDamageListedCopies(long seed) {
    startCluster(seed);
    StreamModel stream = handOffTopic(replicaIds);
    sendRecord(0);
    handOffTopic(survivorIds);
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    BrokerHost holder = cluster.getBroker(replicaIds.getFirst());
    holder.crash();
    scheduler.runFor(Duration.ofMinutes(2).toNanos());
    assertThat(stream.getMetadata().brokerIds()).hasSize(3).doesNotContain(holder.getBrokerId());
    damageCopies(stream, stream.getMetadata().brokerIds());
    return holder;
  }

  /** Flips the same bits of the first block in each copy. A second call undoes that. */
  private void damageCopies(StreamModel stream, List<Integer> brokerIds) {
    for (int brokerId : brokerIds) {
      BrokerHost broker = cluster.getBroker(brokerId);
      broker.getDisk().flipBurst(DiskFiles.findDataFile(broker, stream), 20 * Byte.SIZE);
    }
  }

  private Health getHealth() {
    return awaitResult(client.getAdmin().getHealthWithoutAsync(List.of()));
  }

  private List<Integer> listAwaitedBrokerIds() {
    return getHealth().getFindingsList().stream()
        .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
        .toList();
  }

  private void acceptLossIfAwaited(int brokerId) {
    if (listAwaitedBrokerIds().contains(brokerId)) {
      acceptLosses(List.of(brokerId));
    }
  }

  private void acceptLosses(List<Integer> brokerIds) {
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
    declareLosses(brokerIds);
    scheduler.runFor(Duration.ofSeconds(5).toNanos());
  }

  private void declareLosses(List<Integer> brokerIds) {
    for (int brokerId : brokerIds) {
      awaitResult(client.getAdmin().declareBrokerLostAsync(brokerId, /* acceptDataLoss= */ true));
    }
  }

  private SendResult sendRecord(int sequence) {
    return awaitResult(startSend(sequence));
  }

  private CompletableFuture<SendResult> startSend(int sequence) {
    SentRecord record = model.getHistory().getRecords().get(sequence);
    return producer.trySend(sequence, record.encodeKey(), record.encodeValue());
  }

  private List<Integer> readSequences() {
    List<Integer> sequences = new ArrayList<>();
    Consumer consumer = createConsumer(StartPosition.earliest());
    for (int pollCount = 0; pollCount < 100 && !consumer.isAtEnd(); pollCount++) {
      scheduler.runFor(Duration.ofMillis(100).toNanos());
      try {
        for (ConsumerRecord record : consumer.pollNow()) {
          sequences.add(SentRecord.parseId(record.getValue(), 0, record.getValue().length));
        }
      } catch (DataLostException e) {
        sequences.add(DATA_LOST);
        consumer.close();
        consumer = createConsumer(StartPosition.after(e.getResumeCursor()));
      }
    }
    return sequences;
  }

  private Consumer createConsumer(StartPosition start) {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    return awaitResult(client.createConsumerAsync(TOPIC_NAME, start, options));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(15).toNanos()))
        .as("the client call completes within 15 s")
        .isTrue();
    return future.join();
  }
}
