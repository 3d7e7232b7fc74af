package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.client.Producer;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.BatchProducer;
import io.rangelog.client.produce.SendBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Automatic producer IDs on brokers that have room for few. */
@Execution(ExecutionMode.CONCURRENT)
class ShortLivedProducerTest {
  private static final int MAX_PRODUCER_COUNT = 60;

  private final ScriptedRun run = new RunBuilder(1).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
  private int recordCount;

  @Test
  void producersExceedTheLimitOverTimeAndAnIdleOneContinues() {
    ClientHost host = run.createClient(config -> config);
    host.getProcess().setWallClockOffsetNanos(-Duration.ofDays(1).toNanos());
    WorkloadSender idle = createSender(host);
    sendAndWait(idle);

    runShortLivedProducers(host, 3 * MAX_PRODUCER_COUNT);

    sendAndWait(idle);
    assertThat(run.finish()).hasSize(recordCount);
  }

  @Test
  void retryOfAPausedClientIsRefusedAfterTheRemovalOfItsProducer() {
    ClientHost paused = run.createClient(config -> config.setSendTimeout(Duration.ofHours(1)));
    WorkloadSender sender = createSender(paused);
    SentRecord record = createRecord();
    FrameRules.Rule acknowledgement =
        run.getFrameRules().holdFirst(Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT));
    sender.sendRecord(record);
    run.waitUntil("the held acknowledgement", acknowledgement::hasMatched);
    paused.getProcess().pause();

    runShortLivedProducers(run.createClient(config -> config), MAX_PRODUCER_COUNT);
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    paused.getProcess().resume();
    run.waitUntil("the answer to the retry", () -> sender.getPendingCount() == 0);

    assertThat(record.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
    assertThat(run.getModel().getOccurrences(record)).hasSize(1);
  }

  @Test
  void temporaryProducersExceedTheLimitAndALateCopyIsRefused() {
    ClientHost host = run.createClient(config -> config);
    ClientHost otherHost = run.createClient(config -> config);
    long sendSeconds = lookUpSendSeconds(host);
    SentRecord record = createRecord();
    sendThroughGateway(host, "first", sendSeconds, record);
    sendThroughGateway(otherHost, "first", sendSeconds, record);
    assertThat(record.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.DUPLICATE);

    for (int index = 0; index < 3 * MAX_PRODUCER_COUNT; index++) {
      SentRecord other = createRecord();
      sendThroughGateway(host, "job" + index, lookUpSendSeconds(otherHost), other);
      assertThat(other.isAcknowledged()).isTrue();
      run.runFor(Duration.ofSeconds(3));
    }
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    sendThroughGateway(run.createClient(config -> config), "first", sendSeconds, record);

    assertThat(record.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
    assertThat(run.getModel().getOccurrences(record)).hasSize(1);
  }

  @Test
  void establishedTemporaryProducerContinuesWhileNewOnesAreRefused() {
    ClientHost host = run.createClient(config -> config);
    long sendSeconds = lookUpSendSeconds(host);
    SentRecord record;
    do {
      record = createRecord();
      sendThroughGateway(host, "job" + recordCount, sendSeconds, record);
    } while (record.isAcknowledged());

    SentRecord later = createRecord();
    SendBatch batch = new SendBatch(sendSeconds, /* firstSequence= */ 0, /* isEstablished= */ true);
    sendThroughGateway(host, "forgotten", batch, later);

    assertThat(later.isAcknowledged()).isTrue();
  }

  @Test
  void restartsDoNotPostponeTheRemovalOfIdleProducers() {
    ClientHost host = run.createClient(config -> config);
    for (int index = 0; index < MAX_PRODUCER_COUNT; index++) {
      sendAndWait(createSender(host));
    }
    for (int round = 0; round < 3; round++) {
      run.runFor(Duration.ofSeconds(50));
      List<Integer> replicaIds = run.getReplicaIds(Keys.LOWER);
      replicaIds.forEach(id -> run.getBroker(id).crash());
      replicaIds.forEach(id -> run.getBroker(id).start());
    }
    run.runFor(Duration.ofSeconds(30));

    sendAndWait(createSender(host));

    assertThat(run.finish()).hasSize(recordCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {-6, 6})
  void wrongClockOfTheCoordinatorFailsNoSend(int offsetHours) {
    ClientHost host = run.createClient(config -> config);
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    runShortLivedProducers(host, MAX_PRODUCER_COUNT);
    run.getProcess(run.getCoordinatorId())
        .setWallClockOffsetNanos(Duration.ofHours(offsetHours).toNanos());

    runShortLivedProducers(run.createClient(config -> config), 2 * MAX_PRODUCER_COUNT);

    assertThat(run.finish()).hasSize(recordCount);
  }

  @Test
  void fullTopicIsReportedAndBlocksNoOtherTopic() {
    run.await(run.getAdmin().createTopicAsync("full", 1, TopicSettings.getDefaultInstance()));
    ClientHost host = run.createClient(config -> config);
    HistoryTopic fullTopic = new HistoryTopic("full", run.getTopic().retentionNanos());
    List<SentRecord> records = new ArrayList<>();
    for (int index = 0; index < 3 * MAX_PRODUCER_COUNT; index++) {
      SequencedProducer producer =
          run.await(host.getSession().client().createProducerAsync("full", "job" + index));
      SentRecord record =
          run.getModel().getHistory().createRecord(fullTopic, "job" + index, Keys.LOWER, 16);
      new WorkloadSender(
              host.getSession(), sent -> producer.trySend(0, sent.encodeKey(), sent.encodeValue()))
          .sendRecord(record);
      records.add(record);
      run.runFor(Duration.ofMillis(100));
    }

    runShortLivedProducers(host, MAX_PRODUCER_COUNT / 4);

    assertThat(records).filteredOn(SentRecord::isAcknowledged).hasSize(MAX_PRODUCER_COUNT);
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList())
        .extracting(Finding::getKind, Finding::getTopicName)
        .containsExactly(tuple(Finding.Kind.PRODUCER_IDS_EXHAUSTED, "full"));
  }

  private BatchProducer createTemporaryProducer(ClientHost host, String name) {
    GatewayClient client = (GatewayClient) host.getSession().client();
    return (BatchProducer)
        run.await(client.createTemporaryProducerAsync(run.getTopic().name(), name));
  }

  private long lookUpSendSeconds(ClientHost host) {
    return run.await(createTemporaryProducer(host, "any").lookUpSendSeconds());
  }

  private void sendThroughGateway(
      ClientHost host, String name, long sendSeconds, SentRecord record) {
    SendBatch batch =
        new SendBatch(sendSeconds, /* firstSequence= */ 0, /* isEstablished= */ false);
    sendThroughGateway(host, name, batch, record);
  }

  private void sendThroughGateway(
      ClientHost host, String name, SendBatch batch, SentRecord record) {
    BatchProducer producer = createTemporaryProducer(host, name);
    WorkloadSender sender =
        new WorkloadSender(
            host.getSession(),
            sent ->
                producer.sendInBatch(batch, 0, sent.encodeKey(), sent.encodeValue(), List.of()));
    sender.sendRecord(record);
    run.waitUntil("the outcome of " + record, () -> sender.getPendingCount() == 0);
  }

  private void runShortLivedProducers(ClientHost host, int producerCount) {
    for (int index = 0; index < producerCount; index++) {
      sendAndWait(createSender(host));
      run.runFor(Duration.ofSeconds(3));
    }
  }

  private WorkloadSender createSender(ClientHost host) {
    Producer producer =
        run.await(host.getSession().client().createProducerAsync(run.getTopic().name()));
    return WorkloadSender.createAutomatic(host.getSession(), producer);
  }

  private void sendAndWait(WorkloadSender sender) {
    SentRecord record = createRecord();
    sender.sendRecord(record);
    run.waitUntil("the acknowledgement of " + record, record::isAcknowledged);
  }

  private SentRecord createRecord() {
    return run.getModel()
        .getHistory()
        .createRecord(run.getTopic(), "producer" + recordCount++, Keys.LOWER, 16);
  }
}
