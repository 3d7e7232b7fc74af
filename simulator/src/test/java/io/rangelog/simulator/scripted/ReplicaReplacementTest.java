package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Lost brokers and racks, graceful stops and clock steps. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicaReplacementTest {
  private static final Duration MAX_UNDISTURBED_DELAY = Duration.ofMillis(100);

  @SeededTest
  void permanentLossIsRepairedAndItsMetadataMemberReplaced(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    int lostId = replicaIds.getFirst();
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(50);
    List<Integer> oldMemberIds = run.getShardMemberIds();
    assertThat(oldMemberIds).contains(lostId);

    run.getBroker(lostId).losePower();
    producer.startTraffic(Keys.ALL, Duration.ofMillis(200));
    run.waitUntil("the recovery", stream::isClosed);
    run.waitForRepair();
    run.pollUntil("the member's replacement", () -> !run.getShardMemberIds().contains(lostId));
    assertThat(run.getShardMemberIds()).hasSameSizeAs(oldMemberIds);
    assertThat(countRacks(run, stream.getMetadata().brokerIds())).isEqualTo(3);

    // The new copy and the new member let the cluster survive the loss of another rack.
    run.listRackMemberIds(replicaIds.get(1))
        .forEach(brokerId -> run.getBroker(brokerId).losePower());
    run.forceOperation(ForceOperations.Kind.SPLIT);
    producer.stopTraffic();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void coordinatorThatReceivesNothingFencesNoStream(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(6).start();
    int coordinatorId = run.getCoordinatorId();
    StreamModel stream = run.handOff(Keys.UPPER, run.selectReplicas(1));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(200));

    FrameRules.Rule cut = run.getFrameRules().hold(Frames.isTo(coordinatorId));
    run.runFor(Duration.ofSeconds(3));
    cut.release();
    run.runFor(Duration.ofSeconds(1));

    assertThat(run.getCoordinatorId()).isNotEqualTo(coordinatorId);
    assertThat(stream.isClosed()).isFalse();
    producer.stopTraffic();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void forcedHandoffWithoutNamedBrokersDoesNotDelayRackSpread(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(6).start();
    StreamModel oldStream = run.getOwner(Keys.UPPER);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(200));
    List<Integer> rackIds = run.listRackMemberIds(oldStream.getInitialBrokerIds().getFirst());
    rackIds.forEach(brokerId -> run.getBroker(brokerId).losePower());
    run.waitUntil("the recovery", oldStream::isClosed);
    run.forceOperation(ForceOperations.Kind.HANDOFF);
    assertThat(countRacks(run, run.getReplicaIds(Keys.UPPER))).isEqualTo(2);

    rackIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(12));

    assertThat(countRacks(run, run.getReplicaIds(Keys.UPPER))).isEqualTo(3);
    producer.stopTraffic();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void rackSpreadReturnsWithTheRack(long seed) {
    checkRackOutage(seed, 9);
  }

  @SeededTest
  void rackSpreadReturnsWithoutSpareMetadataMembers(long seed) {
    checkRackOutage(seed, 6);
  }

  private static void checkRackOutage(long seed, int brokerCount) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(brokerCount).start();
    StreamModel oldStream = run.getOwner(Keys.UPPER);
    TestConsumer consumer = run.startConsumer(0);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(20);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(200));
    int leaderId = oldStream.getInitialBrokerIds().getFirst();
    List<Integer> rackIds = run.listRackMemberIds(leaderId);

    rackIds.forEach(brokerId -> run.getBroker(brokerId).losePower());
    run.waitUntil("the recovery", oldStream::isClosed);
    run.waitForRepair();
    if (brokerCount - rackIds.size() >= run.getShardMemberIds().size()) {
      run.pollUntil(
          "the member's replacement", () -> Collections.disjoint(run.getShardMemberIds(), rackIds));
    }
    assertThat(countRacks(run, run.getReplicaIds(Keys.UPPER))).isEqualTo(2);
    assertThat(countRacks(run, oldStream.getMetadata().brokerIds())).isEqualTo(2);

    rackIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.pollUntil(
        "three racks for the open stream",
        () -> countRacks(run, run.getReplicaIds(Keys.UPPER)) == 3);
    run.pollUntil(
        "three racks for the metadata", () -> countRacks(run, run.getShardMemberIds()) == 3);
    run.pollUntil(
        "three racks for the closed streams",
        () ->
            run.getTopicView().streams().stream()
                .allMatch(stream -> countRacks(run, stream.brokerIds()) == 3));

    run.finish();
    assertThat(consumer.getMaxDelay(producer.getRecords()))
        .isLessThanOrEqualTo(Duration.ofMillis(1500));
  }

  @SeededTest
  void forcedHandoffDoesNotPostponeTheRackSpreadOfOtherStreams(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    List<Integer> rackIds = run.listRackMemberIds(replicaIds.getFirst());
    rackIds.forEach(brokerId -> run.getBroker(brokerId).losePower());
    run.pollUntil("two racks", () -> countRacks(run, run.getReplicaIds(Keys.UPPER)) == 2);

    rackIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(20));

    assertThat(countRacks(run, run.getReplicaIds(Keys.UPPER))).isEqualTo(3);
    run.finish();
  }

  @SeededTest
  void coordinatorChangesDoNotPostponeRepair(long seed) {
    Duration repairDelay = Duration.ofSeconds(10);
    ScriptedRun run = new RunBuilder(seed).setRepairDelay(repairDelay).start();
    List<Integer> memberIds = run.getShardMemberIds();
    int lostId =
        IntStream.range(0, 6).filter(id -> !memberIds.contains(id)).findFirst().orElseThrow();
    StreamModel stream =
        run.handOff(Keys.UPPER, List.of(lostId, (lostId + 1) % 6, (lostId + 2) % 6));
    run.startProducer("producer").sendBacklog(5);
    run.getBroker(lostId).losePower();

    for (int round = 0; round < 4; round++) {
      run.runFor(repairDelay.dividedBy(3));
      SimulatedProcess coordinator = run.getProcess(run.getCoordinatorId());
      int startCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
      coordinator.pause();
      run.waitUntil(
          "the next coordinator",
          () -> run.getStepCount(ProtocolStep.COORDINATOR_START) > startCount);
      coordinator.resume();
    }

    assertThat(stream.getMetadata().brokerIds()).doesNotContain(lostId);
    run.finish();
  }

  @SeededTest
  void coordinatorOnANewProcessNeitherRestartsNorShortensTheRepairDelay(long seed) {
    Duration repairDelay = Duration.ofSeconds(20);
    ScriptedRun run = new RunBuilder(seed).setRepairDelay(repairDelay).start();
    int coordinatorId = run.getCoordinatorId();
    List<Integer> replicaIds = run.selectReplicas(1);
    int lostId = replicaIds.getFirst();
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    run.startProducer("producer").sendBacklog(5);
    run.getBroker(lostId).crash();
    long failureNanos = run.getNowNanos();

    run.runFor(Duration.ofSeconds(5));
    run.getBroker(coordinatorId).wipeDisk();
    run.getBroker(coordinatorId).start();
    int startCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
    run.waitUntil(
        "a coordinator on the new process",
        () ->
            run.getStepCount(ProtocolStep.COORDINATOR_START) > startCount
                && run.getCoordinatorId() == coordinatorId);
    assertThat(stream.getMetadata().brokerIds()).isSubsetOf(replicaIds);
    run.waitUntil("a new replica", () -> !replicaIds.containsAll(stream.getMetadata().brokerIds()));

    assertThat(Duration.ofNanos(run.getNowNanos() - failureNanos))
        .isBetween(repairDelay, repairDelay.plusSeconds(2));
    run.finish();
  }

  @SeededTest
  void silentRackLossDelaysEveryClientBriefly(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    List<TestConsumer> consumers = run.startConsumers();
    // Each client has a control connection to a random broker, so some have one into the rack.
    List<TestProducer> producers =
        IntStream.range(0, 60).mapToObj(index -> run.startProducer("producer" + index)).toList();
    producers.forEach(producer -> producer.startTraffic(Keys.ALL, Duration.ofMillis(200)));

    List<Integer> rackIds = run.listRackMemberIds(replicaIds.getFirst());
    rackIds.forEach(brokerId -> run.getBroker(brokerId).losePower());
    run.runFor(Duration.ofSeconds(3));
    rackIds.forEach(brokerId -> run.getBroker(brokerId).start());

    run.finish();
    producers.forEach(
        producer -> TestConsumer.assertMaxDelay(consumers, producer, Duration.ofMillis(1500)));
  }

  /** The simulated network has no bandwidth limit, so this checks the pace that protects it. */
  @SeededTest
  void repairOfAReturningBrokerIsPacedAndKeepsLatency(long seed) {
    int repairBytesPerSecond = 200_000;
    ScriptedRun run =
        new RunBuilder(seed)
            .setBrokerCount(3)
            .setRepairBytesPerSecond(repairBytesPerSecond)
            .setMaxReadBytes(16 << 10)
            .start();
    int absentId = run.getReplicaIds(Keys.UPPER).getLast();
    List<TestConsumer> consumers = run.startConsumers();
    run.getBroker(absentId).losePower();
    run.runFor(Duration.ofSeconds(2));
    TestProducer backlog = run.startProducer("backlog");
    backlog.setValueBytes(2_500);
    backlog.sendBacklog(100);
    run.runFor(Duration.ofSeconds(70));

    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(2));
    run.runFor(Duration.ofSeconds(1));
    FrameRules.Rule transfers =
        run.getFrameRules()
            .record(Frames.hasType(FrameType.TRANSFER_RESPONSE).and(Frames.isTo(absentId)));
    StreamModel stream = run.getOwner(Keys.UPPER);
    run.getBroker(absentId).start();
    long startNanos = run.getNowNanos();
    run.waitUntil("the closure", stream::isClosed);
    run.waitForRepair();

    long repairBytes =
        transfers.getMatches().stream().mapToLong(frame -> frame.payload().length).sum();
    assertThat(repairBytes).isGreaterThan(1_000_000);
    assertThat(repairBytes * 1e9 / (run.getNowNanos() - startNanos))
        .isLessThan(1.1 * repairBytesPerSecond);
    run.finish();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_UNDISTURBED_DELAY);
  }

  @SeededTest
  void rollingRestartDelaysNoRecordByMoreThan100Millis(long seed) {
    for (int brokerCount : List.of(3, 6)) {
      ScriptedRun run = new RunBuilder(seed).setBrokerCount(brokerCount).start();
      run.forceOperation(ForceOperations.Kind.SPLIT);
      run.handOff(Keys.UPPER, run.selectReplicas(0));
      run.handOff(Keys.LOWER, run.selectReplicas(2));
      List<TestConsumer> consumers = run.startConsumers();
      TestProducer producer = run.startProducer("producer");
      producer.startTraffic(Keys.ALL, Duration.ofMillis(10));

      for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
        BrokerHost broker = run.getBroker(brokerId);
        broker.stopGracefully();
        run.waitUntil("the end of the process", () -> broker.getProcess() == null);
        run.runFor(Duration.ofMillis(500));
        broker.start();
        run.runFor(Duration.ofSeconds(2));
      }

      run.finish();
      TestConsumer.assertMaxDelay(consumers, producer, MAX_UNDISTURBED_DELAY);
    }
  }

  @SeededTest
  void clockStepsOfHoursBreakNoPromiseAndDeleteNothingEarly(long seed) {
    ScriptedRun run =
        new RunBuilder(seed).setBrokerCount(3).setRetention(Duration.ofHours(1)).start();
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));

    for (int hourCount : List.of(6, -12, 6)) {
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        // Each broker, the coordinator included, leads after its step and hands off to one before
        // it.
        run.getBroker(brokerId).stepClock(Duration.ofHours(hourCount).toNanos());
        run.handOff(Keys.UPPER, run.selectReplicas(brokerId - run.getCoordinatorId() + 3));
        run.runFor(Duration.ofMillis(1500));
      }
    }

    assertThat(run.getOwner(Keys.UPPER).computeMajorityPosition())
        .isGreaterThan(run.getProcess(0).getWallClockNanos() + Duration.ofHours(5).toNanos());
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(run.getStepCount(ProtocolStep.STREAM_REMOVED)).isZero();
    TestConsumer.assertMaxDelay(consumers, producer, MAX_UNDISTURBED_DELAY);
  }

  private static long countRacks(ScriptedRun run, List<Integer> brokerIds) {
    return brokerIds.stream().map(brokerId -> run.getBroker(brokerId).getRack()).distinct().count();
  }
}
