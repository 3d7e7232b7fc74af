package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Disks that fill up, by records, by repair or by another program. */
class DiskSpaceTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int VALUE_BYTES = 8_000;

  @SeededTest
  void fullDisksRefuseRecordsUntilRetentionFreesSpace(long seed) {
    ScriptedRun run = startRun(new RunBuilder(seed), 3);
    TestProducer producer = startProducer(run);
    SentRecord refused = sendUntilRefused(run, producer);
    assertThat(producer.getRecords()).hasSizeGreaterThan(CAPACITY_BYTES / VALUE_BYTES * 7 / 10);
    restartBrokers(run, 0, 1, 2);
    run.pollUntil("the finding", () -> listFindingKinds(run).contains(Finding.Kind.DISK_FULL));
    TestConsumer consumer = run.startConsumer(0);
    run.pollUntil(
        "the replay",
        () ->
            producer.getRecords().stream()
                .filter(SentRecord::isAcknowledged)
                .allMatch(consumer::hasReceived));

    setRetention(run, Duration.ofSeconds(5));
    run.pollUntil("the end of the refusals", () -> listFindingKinds(run).isEmpty());
    setRetention(run, Duration.ofDays(1));
    assertThat(producer.resendAndWait(refused)).isEqualTo(SentRecord.Outcome.APPENDED);
  }

  @SeededTest
  void metadataAndRestartsWorkAfterAnotherProgramFillsAllDisks(long seed) {
    ScriptedRun run = startRun(new RunBuilder(seed), 3);
    run.startConsumers();
    TestProducer producer = startProducer(run);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    run.runFor(Duration.ofSeconds(10));
    IntStream.range(0, 3).forEach(brokerId -> fillDisk(run, brokerId));
    run.pollUntil("the finding", () -> listFindingKinds(run).contains(Finding.Kind.DISK_FULL));
    producer.stopTraffic();

    for (int round = 1; round <= 5; round++) {
      restartBrokers(run, 0, 1, 2);
      setRetention(run, Duration.ofDays(round));
      run.runFor(Duration.ofSeconds(40));
      assertRefusedAtOnce(producer);
    }
    assertThat(listFindingKinds(run)).contains(Finding.Kind.DISK_FULL, Finding.Kind.DISK_LOW);
    IntStream.range(0, 3).forEach(id -> getDisk(run, id).setCapacityBytes(CAPACITY_BYTES));
    run.pollUntil("the end of the findings", () -> listFindingKinds(run).isEmpty());
    producer.sendAndWait(Keys.UPPER);
    run.finishWithErrors();
  }

  @SeededTest
  void oneFullDiskOfThreeFailsNoSend(long seed) {
    ScriptedRun run = startRun(new RunBuilder(seed), 3);
    run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    run.runFor(Duration.ofSeconds(5));
    int fullId = run.getReplicaIds(Keys.UPPER).get((int) (seed % 3));
    fillDisk(run, fullId);
    run.runFor(Duration.ofSeconds(30));
    getDisk(run, fullId).setCapacityBytes(CAPACITY_BYTES);
    run.pollUntil("the end of the findings", () -> listFindingKinds(run).isEmpty());

    run.finish();
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofSeconds(4));
  }

  @SeededTest
  void forcedHandoffDoesNotHoldKeysOnFullDisks(long seed) {
    ScriptedRun run = startRun(new RunBuilder(seed), 5);
    TestProducer producer = startProducer(run);
    // The brokers add their reserve files meanwhile.
    run.runFor(Duration.ofSeconds(10));
    run.handOff(Keys.UPPER, List.of(0, 1, 2));
    producer.sendAndWait(Keys.UPPER);

    fillDisk(run, 1);
    fillDisk(run, 2);
    run.runFor(Duration.ofSeconds(15));

    assertThat(run.getReplicaIds(Keys.UPPER)).containsExactlyInAnyOrder(0, 3, 4);
    assertThat(producer.sendAndWait(Keys.UPPER).isAcknowledged()).isTrue();
  }

  @SeededTest
  void repairAfterRackLossLeavesSpaceForRecords(long seed) {
    ScriptedRun run = startRun(new RunBuilder(seed).setRepairDelay(Duration.ofSeconds(5)), 6);
    TestProducer producer = startProducer(run);
    for (int round = 0; getDisk(run, 5).getUsedBytes() < CAPACITY_BYTES * 3 / 4; round++) {
      run.handOff(Keys.UPPER, round % 2 == 0 ? List.of(0, 1, 2) : List.of(3, 4, 5));
      IntStream.range(0, 30).forEach(_ -> producer.sendAndWait(Keys.UPPER));
      run.runFor(Duration.ofSeconds(1));
    }
    List<Integer> rackIds = run.listRackMemberIds(0);
    rackIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    producer.setValueBytes(100);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(500));
    run.runFor(Duration.ofSeconds(90));
    assertThat(listFindingKinds(run))
        .contains(Finding.Kind.DISK_LOW, Finding.Kind.HISTORY_UNDER_REPLICATED)
        .doesNotContain(Finding.Kind.DISK_FULL);

    rackIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.pollUntil("the end of the findings", () -> listFindingKinds(run).isEmpty());
    run.finish();
  }

  private static ScriptedRun startRun(RunBuilder builder, int brokerCount) {
    ScriptedRun run = builder.setBrokerCount(brokerCount).start();
    IntStream.range(0, brokerCount)
        .forEach(id -> getDisk(run, id).setCapacityBytes(CAPACITY_BYTES));
    List<String> hosts =
        IntStream.range(0, brokerCount).mapToObj(id -> run.getBroker(id).getHost()).toList();
    run.getModel()
        .getHistory()
        .addImpairment(
            new Impairment(
                "CLUSTER_FULL_DISK", hosts, List.of(), run.getNowNanos(), History.NEVER));
    return run;
  }

  private static TestProducer startProducer(ScriptedRun run) {
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    return producer;
  }

  private static SentRecord sendUntilRefused(ScriptedRun run, TestProducer producer) {
    SentRecord record;
    do {
      record = producer.send(Keys.UPPER);
      producer.waitForSends();
      run.runFor(Duration.ofMillis(20));
    } while (record.isAcknowledged());
    assertRefusedAtOnce(record);
    return record;
  }

  private static void assertRefusedAtOnce(TestProducer producer) {
    SentRecord record = producer.send(Keys.UPPER);
    producer.waitForSends();
    assertRefusedAtOnce(record);
  }

  private static void assertRefusedAtOnce(SentRecord record) {
    SentRecord.Send send = record.getSends().getLast();
    assertThat(send.outcome().isFailure()).isTrue();
    assertThat(Duration.ofNanos(send.endNanos() - send.startNanos()))
        .isLessThan(Duration.ofSeconds(1));
  }

  private static void restartBrokers(ScriptedRun run, int... brokerIds) {
    IntStream.of(brokerIds).forEach(brokerId -> run.getBroker(brokerId).crash());
    IntStream.of(brokerIds).forEach(brokerId -> run.getBroker(brokerId).start());
  }

  private static void setRetention(ScriptedRun run, Duration retention) {
    TopicSettings settings =
        TopicSettings.newBuilder().setRetentionMillis(retention.toMillis()).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
  }

  private static List<Finding.Kind> listFindingKinds(ScriptedRun run) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
        .map(Finding::getKind)
        .toList();
  }

  private static void fillDisk(ScriptedRun run, int brokerId) {
    getDisk(run, brokerId).setCapacityBytes(getDisk(run, brokerId).getUsedBytes());
  }

  private static SimulatedDisk getDisk(ScriptedRun run, int brokerId) {
    return run.getBroker(brokerId).getDisk();
  }
}
