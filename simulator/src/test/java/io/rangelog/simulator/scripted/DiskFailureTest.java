package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.replica.repair.ReplicaSources;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Damaged, replaced, old, full, hung, slow and failing disks. */
@Execution(ExecutionMode.CONCURRENT)
class DiskFailureTest {
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(1500);

  @SeededTest
  void corruptRepairSourceIsDetectedAndRepairedFromAGoodCopy(long seed) {
    ScriptedRun run =
        new RunBuilder(seed)
            .setRepairDelay(Duration.ofSeconds(2))
            .setScrubInterval(Duration.ofDays(1))
            .start();
    List<Integer> replicaIds = run.selectReplicas(1);
    TestProducer producer = run.startProducer("producer");
    StreamModel stream = writeClosedStream(run, producer, replicaIds);
    List<Integer> sourceIds = Arrays.asList(replicaIds.getLast(), replicaIds.getFirst());
    ReplicaSources.shuffleSources(sourceIds, stream.getStreamId());
    // A repair asks this survivor first. The restart empties its tail cache.
    BrokerHost source = run.getBroker(sourceIds.getFirst());
    byte[] expected = DiskFiles.readDataFile(source, stream);
    source.crash();
    DiskFiles.flipBit(source, DiskFiles.findDataFile(source, stream), expected.length, seed);
    source.start();
    run.runFor(Duration.ofSeconds(2));
    assertThat(DiskFiles.readDataFile(source, stream)).isNotEqualTo(expected);
    FrameRules.Rule fetches = run.getFrameRules().record(Frames.fetchesBlocks(stream));

    run.getBroker(replicaIds.get(1)).losePower();
    run.waitForRepair();
    run.runFor(DiskFiles.CHECKPOINT_DELAY);

    assertThat(fetches.getMatches().getFirst()).matches(Frames.isTo(source.getBrokerId()));
    for (int brokerId : stream.getMetadata().brokerIds()) {
      assertThat(DiskFiles.readDataFile(run.getBroker(brokerId), stream)).isEqualTo(expected);
    }
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void scrubRepairsBitFlipsThatNoReadFinds(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    TestProducer producer = run.startProducer("producer");
    StreamModel stream = writeClosedStream(run, producer, replicaIds);
    List<BrokerHost> damagedBrokers =
        replicaIds.subList(0, 2).stream().map(run::getBroker).toList();
    byte[] expected = DiskFiles.readDataFile(damagedBrokers.getFirst(), stream);

    for (BrokerHost broker : damagedBrokers) {
      // Padding may follow the blocks, and nothing reads or repairs it.
      Storage storage = Objects.requireNonNull(broker.getRunningBroker()).storage();
      DiskFiles.flipBit(
          broker,
          DiskFiles.findDataFile(broker, stream),
          Objects.requireNonNull(storage.findStream(stream.getStreamId())).sizeBytes(),
          3 * seed + broker.getBrokerId());
      assertThat(DiskFiles.readDataFile(broker, stream)).isNotEqualTo(expected);
    }
    run.runFor(Duration.ofSeconds(25));

    for (BrokerHost broker : damagedBrokers) {
      assertThat(DiskFiles.readDataFile(broker, stream)).isEqualTo(expected);
    }
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void memberWithCorruptMetadataSnapshotDeletesNothingAsLeader(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).setSnapshotThresholdBytes(256).start();
    TestProducer producer = run.startProducer("producer");
    for (int offset = 0; offset < 6; offset++) {
      producer.sendBacklog(5);
      run.handOff(Keys.UPPER, run.selectReplicas(offset));
    }
    run.runFor(Duration.ofSeconds(2));
    // This much data causes a checkpoint, which moves the latest snapshot to its own file.
    producer.setValueBytes(4_000);
    producer.sendBacklog(20);
    run.runFor(Duration.ofMillis(100));
    BrokerHost member = run.getBroker(run.getCoordinatorId());
    List<Long> deletedStreamIds = new ArrayList<>();
    run.getModel()
        .addListener(
            new ClusterListener() {
              @Override
              public void onDelete(int brokerId, StreamModel stream) {
                deletedStreamIds.add(stream.getStreamId());
              }
            });

    long oldDiskGenerationId =
        Objects.requireNonNull(member.getRunningBroker()).storage().getDiskGeneration().getId();
    member.crash();
    // A Raft log begins with its snapshot.
    DiskFiles.flipBurst(member, DiskFiles.findFile(member, "state-raft-shard-0-.*"), 128, seed);
    run.waitUntil("another coordinator", () -> run.getCoordinatorId() != member.getBrokerId());
    FrameRules.Rule snapshots =
        run.getFrameRules()
            .record(
                Frames.isTo(member.getBrokerId())
                    .and(frame -> Frames.parseShardMessage(frame).hasSnapshotChunk()));
    FrameRules.Rule raftMessages = recordRaftMessages(run, member);
    member.start();
    waitForLearner(run, member);
    // It keeps its disk ID, and takes part in ballots only as a successor, which no majority
    // counts.
    assertThat(raftMessages.getMatches())
        .map(Frames::parseShardMessage)
        .noneMatch(message -> message.getSender().getDiskGenerationId() == oldDiskGenerationId)
        .noneMatch(
            message -> message.hasVoteRequest() && !message.getVoteRequest().getNeedsUnanimity());
    run.waitUntil("the member's leadership", () -> run.getCoordinatorId() == member.getBrokerId());
    producer.sendBacklog(1);
    // Each replica reports its streams to the new coordinator, which could answer with deletions.
    run.runFor(Duration.ofSeconds(15));

    assertThat(snapshots.hasMatched()).isTrue();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(deletedStreamIds).isEmpty();
  }

  @SeededTest
  void brokerWipedMidSealRejoinsWithoutAVoteAndCatchesUp(long seed) {
    for (Seal seal : List.of(Seal.HANDOFF, Seal.RECOVERY)) {
      ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
      List<Integer> replicaIds = run.selectReplicas((int) (seed % 3));
      BrokerHost wiped = run.getBroker(replicaIds.getLast());
      run.handOff(Keys.UPPER, replicaIds);
      run.forceOperation(ForceOperations.Kind.SPLIT);
      TestProducer producer = run.startProducer("producer");
      producer.sendBacklog(20);
      producer.startTraffic(Keys.ALL, Duration.ofMillis(20));

      run.runAt(
          seal == Seal.HANDOFF ? SealStep.END_MARKER_APPENDED : SealStep.COPY_SENT,
          wiped::wipeDisk);
      BooleanSupplier isSealed = seal.start(run, producer, replicaIds.reversed());
      run.waitForSteps();
      restartAsNewMember(run, wiped);
      run.pollUntil("the seal", isSealed);

      assertQuorumWith(run, wiped, producer);
    }
  }

  @SeededTest
  void oldDiskRejoinsAsANewMemberAndLosesNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas((int) (seed % 3));
    int leaderId = replicaIds.getFirst();
    BrokerHost restored = run.getBroker(replicaIds.get(1));
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    SimulatedDisk.Snapshot backup = restored.getDisk().takeSnapshot();

    // After the restore only the leader holds these records, and the other two are a majority.
    FrameRules.Rule appends =
        run.getFrameRules()
            .hold(
                Frames.hasType(FrameType.STREAM_APPEND)
                    .and(Frames.isFrom(leaderId))
                    .and(Frames.isTo(replicaIds.getLast())));
    producer.sendBacklog(5);
    run.getProcess(leaderId).pause();
    long oldDiskGenerationId =
        Objects.requireNonNull(restored.getRunningBroker()).storage().getDiskGeneration().getId();
    int coordinatorStartCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
    restored.restoreDisk(backup);
    FrameRules.Rule raftMessages = recordRaftMessages(run, restored);
    restored.start();
    run.runFor(Duration.ofSeconds(20));
    assertThat(stream.isClosed()).isFalse();
    assertThat(run.getStepCount(ProtocolStep.COORDINATOR_START)).isEqualTo(coordinatorStartCount);
    assertThat(raftMessages.getMatches())
        .map(Frames::parseShardMessage)
        .noneMatch(message -> message.getSender().getDiskGenerationId() == oldDiskGenerationId);
    run.getProcess(leaderId).resume();
    run.pollUntil(
        "a vote for the new lineage",
        () ->
            Objects.requireNonNull(
                    Objects.requireNonNull(restored.getMemberStatus()).raftStatusesByGroup().get(0))
                .membership()
                .voters()
                .stream()
                .anyMatch(
                    voter ->
                        voter.brokerId() == restored.getBrokerId()
                            && voter.diskGenerationId() != oldDiskGenerationId));
    run.waitUntil("the recovery", stream::isClosed);
    appends.release();

    assertQuorumWith(run, restored, producer);
  }

  @SeededTest
  void fullDiskShedsLoadAndRecoversAfterRestartAndFreedSpace(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas((int) (seed % 2));
    BrokerHost full = run.getBroker(replicaIds.getFirst());
    run.handOff(Keys.UPPER, replicaIds);
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(2_000);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    run.runFor(Duration.ofSeconds(1));

    full.getDisk().setCapacityBytes(full.getDisk().getUsedBytes());
    waitUntilUnused(run, full);
    full.crash();
    full.start();
    run.runFor(Duration.ofSeconds(10));
    assertThat(run.getReplicaIds(Keys.UPPER)).doesNotContain(full.getBrokerId());
    full.getDisk().setCapacityBytes(Long.MAX_VALUE);
    run.waitForRepair();
    run.handOff(Keys.UPPER, replicaIds);

    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void hungDiskLosesTheLeadershipOfIdleRanges(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    BrokerHost hung = run.getBroker(run.getCoordinatorId());
    run.handOff(Keys.UPPER, run.selectReplicas(0));
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");

    hung.getDisk().setHung(true);
    run.runFor(Duration.ofSeconds(5));
    FrameRules.Rule heartbeats = run.getFrameRules().record(Frames.isFrom(hung.getBrokerId()));
    producer.sendBacklog(5);
    run.runFor(Duration.ofSeconds(1));

    assertThat(heartbeats.hasMatched()).isTrue();
    assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isNotEqualTo(hung.getBrokerId());
    assertThat(run.getCoordinatorId()).isNotEqualTo(hung.getBrokerId());
    hung.getDisk().setHung(false);
    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, Duration.ofMillis(100));
  }

  @SeededTest
  void slowOrHungDiskLosesItsLeadershipsAndKeepsTheTailLatency(long seed) {
    for (boolean isHung : List.of(false, true)) {
      ScriptedRun run = new RunBuilder(seed).start();
      BrokerHost slow = run.getBroker(run.getCoordinatorId());
      run.handOff(Keys.UPPER, run.selectReplicas(0));
      TestConsumer consumer = run.startConsumer(slow.getBrokerId());
      TestProducer normal = run.startProducer("normal");
      normal.startTraffic(Keys.ALL, Duration.ofMillis(5));
      run.runFor(Duration.ofSeconds(5));
      normal.stopTraffic();

      slow.getDisk().setSyncDelayNanos(Duration.ofMillis(200).toNanos());
      slow.getDisk().setHung(isHung);
      TestProducer impaired = run.startProducer("impaired");
      impaired.startTraffic(Keys.ALL, Duration.ofMillis(5));
      run.runFor(Duration.ofSeconds(15));
      impaired.stopTraffic();

      assertThat(run.getReplicaIds(Keys.UPPER)).doesNotContain(slow.getBrokerId());
      assertThat(run.getCoordinatorId()).isNotEqualTo(slow.getBrokerId());
      // The disk is idle now, which must not make it look healthy.
      int coordinatorStartCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
      run.runFor(Duration.ofSeconds(15));
      assertThat(run.getStepCount(ProtocolStep.COORDINATOR_START)).isEqualTo(coordinatorStartCount);
      slow.getDisk().setHung(false);
      run.finish();
      Duration normalDelay = consumer.getDelayQuantile(normal.getRecords(), 0.99);
      assertThat(consumer.getDelayQuantile(impaired.getRecords(), 0.99))
          .isLessThanOrEqualTo(normalDelay.multipliedBy(3).dividedBy(2));
    }
  }

  @SeededTest
  void failedFsyncStopsTheBrokerAndLosesNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(10));

    for (int replicaIndex = 0; replicaIndex < 3; replicaIndex++) {
      BrokerHost broker = run.getBroker(run.getReplicaIds(Keys.UPPER).get(replicaIndex));
      broker.getDisk().failSyncAfter(seed % 10);
      run.waitUntil("the end of the process", () -> broker.getProcess() == null);
      run.runFor(Duration.ofSeconds(1));
      broker.start();
      run.runFor(Duration.ofSeconds(2));
    }

    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_FAILOVER_DELAY);
  }

  /** Returns a closed stream whose blocks are only in the data files of {@code replicaIds}. */
  private static StreamModel writeClosedStream(
      ScriptedRun run, TestProducer producer, List<Integer> replicaIds) {
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    producer.sendBacklog(50);
    run.handOff(Keys.UPPER, replicaIds.reversed());
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    assertThat(stream.isClosed()).isTrue();
    return stream;
  }

  private static void waitUntilUnused(ScriptedRun run, BrokerHost broker) {
    run.pollUntil(
        "the load to leave broker " + broker.getBrokerId(),
        () ->
            !run.getReplicaIds(Keys.UPPER).contains(broker.getBrokerId())
                && run.getCoordinatorId() != broker.getBrokerId());
  }

  private static void restartAsNewMember(ScriptedRun run, BrokerHost broker) {
    FrameRules.Rule raftMessages = recordRaftMessages(run, broker);
    broker.start();
    waitForLearner(run, broker);
    assertThat(raftMessages.getMatches())
        .map(Frames::parseShardMessage)
        .noneMatch(message -> message.hasVoteRequest() || message.getVoteResponse().getGranted());
  }

  /** Records what the broker sends to the topic's shard on connections that do not exist yet. */
  private static FrameRules.Rule recordRaftMessages(ScriptedRun run, BrokerHost broker) {
    long lastConnectionId =
        run.getNetwork().listConnections().stream()
            .mapToLong(ConnectionInfo::id)
            .max()
            .orElseThrow();
    return run.getFrameRules()
        .record(
            Frames.isFrom(broker.getBrokerId())
                .and(frame -> frame.connection().id() > lastConnectionId)
                .and(frame -> Frames.parseShardMessage(frame).hasSender()));
  }

  /** Waits until the shard adds the broker as a learner. */
  private static void waitForLearner(ScriptedRun run, BrokerHost broker) {
    FrameRules.Rule additions =
        run.getFrameRules()
            .record(
                frame ->
                    Frames.listMemberships(frame).stream()
                        .flatMap(membership -> membership.getLearnersList().stream())
                        .anyMatch(learner -> learner.getBrokerId() == broker.getBrokerId()));
    run.waitUntil("the addition of a learner", additions::hasMatched);
  }

  /** Finishes the run after showing that {@code broker} and one other of three are a quorum. */
  private static void assertQuorumWith(ScriptedRun run, BrokerHost broker, TestProducer producer) {
    run.waitForRepair();
    run.runFor(Duration.ofSeconds(3));
    BrokerHost other = run.getBroker((broker.getBrokerId() + 1) % 3);
    other.crash();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    producer.sendAndWait(Keys.UPPER);
    other.start();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }
}
