package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients with default settings behind a network that is slow, but carries bytes. */
class SlowLinkTest {
  private static final long BYTES_PER_SECOND = 32_000;
  private static final int LARGE_VALUE_BYTES = 400_000;

  /** One transmission of a large record takes 12.5 s, so this leaves no time for a second one. */
  private static final Duration MAX_TRANSFER_DELAY = Duration.ofSeconds(14);

  private static final String KEY = "key";

  @SeededTest
  void consumerReceivesALargeRecordInOneTransmission(long seed) {
    ScriptedRun run = new RunBuilder(seed).useDefaultStorage().start().disableCompression();
    TestConsumer consumer = startConsumer(run, createSlowClient(run));
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(LARGE_VALUE_BYTES);

    SentRecord record = producer.sendAndWait(KEY);
    run.runFor(MAX_TRANSFER_DELAY);

    assertThat(consumer.getRecords()).containsExactly(record);
  }

  @SeededTest
  void directProducerStoresALargeRecordInOneTransmission(long seed) {
    ScriptedRun run = new RunBuilder(seed).useDefaultStorage().start().disableCompression();
    TestProducer producer = run.startProducer(createSlowClient(run), "producer");
    producer.setValueBytes(LARGE_VALUE_BYTES);

    producer.sendAndWait(KEY);

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_TRANSFER_DELAY);
  }

  /** The link carries the records in 38 s, so this leaves no time for a second transmission. */
  @SeededTest
  void newAutomaticProducerSendsItsBacklogOnce(long seed) {
    ScriptedRun run = new RunBuilder(seed).useDefaultStorage().start().disableCompression();
    ClientSession session = createSlowClient(run).getSession();
    WorkloadSender sender =
        WorkloadSender.createAutomatic(
            session, run.await(session.client().createProducerAsync(run.getTopic().name())));
    List<SentRecord> records =
        IntStream.range(0, 300)
            .mapToObj(
                _ -> run.getModel().getHistory().createRecord(run.getTopic(), "new", KEY, 4000))
            .toList();

    records.forEach(sender::sendRecord);
    run.runFor(Duration.ofSeconds(45));

    assertThat(records).allMatch(SentRecord::isAcknowledged);
  }

  @SeededTest
  void forwardedProducerStoresALargeRecordInOneTransmission(long seed) {
    ScriptedRun run = createForwardingCluster(seed);
    List<String> keys = ForwardedRun.createKeyPerBroker(run, ForwardedRun.BROKER_COUNT);
    TestProducer producer = startForwardedProducer(run, createSlowClient(run), keys);

    // At this size, the client also changes to the direct path and back.
    for (int valueBytes : List.of(LARGE_VALUE_BYTES, 1_048_500)) {
      producer.setValueBytes(valueBytes);
      SentRecord large = producer.send(keys.getFirst());
      producer.setValueBytes(32);
      keys.forEach(producer::send);
      producer.waitForSends();

      assertThat(large.isAcknowledged()).isTrue();
      assertThat(producer.getMaxAcknowledgementDelay())
          .isLessThan(MAX_TRANSFER_DELAY.multipliedBy(valueBytes).dividedBy(LARGE_VALUE_BYTES));
    }
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void clientsWorkAtARoundTripAboveTheSilenceTimeout(long seed) {
    ScriptedRun run = createForwardingCluster(seed);
    List<String> keys = ForwardedRun.createKeyPerBroker(run, ForwardedRun.BROKER_COUNT);
    ClientHost host = run.createClient(config -> config);
    run.getNetwork().setExtraLatency(host.getHost(), Duration.ofMillis(700).toNanos());
    TestProducer producer = run.startProducer(host, "producer");
    TestConsumer consumer = startConsumer(run, host);

    producer.startTraffic(keys, Duration.ofMillis(100));
    run.runFor(Duration.ofSeconds(30));
    producer.stopTraffic();
    run.runFor(Duration.ofSeconds(10));

    assertThat(producer.getRecords()).allMatch(SentRecord::isAcknowledged);
    assertThat(consumer.getRecords()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 3000, 4500})
  void clientsWorkAtARoundTripOfSeveralSeconds(int roundTripMillis) {
    ScriptedRun run = new RunBuilder(1).useDefaultStorage().start().disableCompression();
    ClientHost host = run.createClient(config -> config);
    run.getNetwork()
        .setExtraLatency(host.getHost(), Duration.ofMillis(roundTripMillis / 2).toNanos());
    TestProducer producer = run.startProducer(host, "producer");
    TestConsumer consumer = startConsumer(run, host);

    SentRecord record = producer.sendAndWait(KEY);
    run.waitUntil("the record is delivered", () -> consumer.hasReceived(record));

    assertThat(record.isAcknowledged()).isTrue();
    Admin admin = host.getSession().client().getAdmin();
    Throwable failure =
        run.await(admin.describeTopicAsync("absent", false).handle((_, error) -> error));
    assertThat(ClientSession.hasCode(failure, ErrorCode.TOPIC_NOT_FOUND)).isTrue();
  }

  /** The record would take 50 s to reach its first leader, which could reject it only then. */
  @SeededTest
  void producerLeavesASlowLinkOnceItsKeysHaveMoved(long seed) {
    ScriptedRun run = new RunBuilder(seed).useDefaultStorage().start().disableCompression();
    List<Integer> slowReplicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, slowReplicaIds);
    run.getNetwork()
        .setIncomingBandwidth(Hosts.formatBrokerHost(slowReplicaIds.getFirst()), 20_000);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);
    producer.setValueBytes(1_000_000);
    producer.send(Keys.UPPER);
    producer.setValueBytes(32);
    producer.send(Keys.UPPER);
    run.runFor(Duration.ofSeconds(1));

    run.handOff(Keys.UPPER, run.selectReplicas(2));
    producer.waitForSends();

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofSeconds(15));
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @SeededTest
  void largeRecordPassesALinkThatRepeatedlyStallsForLongerThanTheSilenceTimeout(long seed) {
    ScriptedRun run = createForwardingCluster(seed);
    List<String> keys = ForwardedRun.createKeyPerBroker(run, ForwardedRun.BROKER_COUNT);
    ClientHost host = createSlowClient(run);
    TestProducer producer = startForwardedProducer(run, host, keys);
    TestConsumer consumer = startConsumer(run, host);
    List<String> brokerHosts =
        IntStream.range(0, ForwardedRun.BROKER_COUNT).mapToObj(Hosts::formatBrokerHost).toList();
    producer.setValueBytes(150_000);

    SentRecord record = producer.send(keys.getFirst());
    for (int round = 0; round < 25 && !consumer.hasReceived(record); round++) {
      run.runFor(Duration.ofSeconds(2));
      run.getNetwork().partition(List.of(host.getHost()), brokerHosts);
      run.runFor(Duration.ofMillis(1500));
      run.getNetwork().heal();
    }

    assertThat(record.isAcknowledged()).isTrue();
    assertThat(consumer.hasReceived(record)).isTrue();
  }

  private static ScriptedRun createForwardingCluster(long seed) {
    return new RunBuilder(seed)
        .useDefaultStorage()
        .setBrokerCount(ForwardedRun.BROKER_COUNT)
        .start()
        .disableCompression();
  }

  private static ClientHost createSlowClient(ScriptedRun run) {
    ClientHost host = run.createClient(config -> config);
    run.getNetwork().setBandwidth(host.getHost(), BYTES_PER_SECOND);
    run.getNetwork().setIncomingBandwidth(host.getHost(), BYTES_PER_SECOND);
    return host;
  }

  private static TestConsumer startConsumer(ScriptedRun run, ClientHost host) {
    return new TestConsumer(run, host, StartPosition.earliest(), ConsumerOptions.createDefault());
  }

  private static TestProducer startForwardedProducer(
      ScriptedRun run, ClientHost host, List<String> keys) {
    TestProducer producer = run.startProducer(host, "producer");
    producer.startTraffic(keys, Duration.ofMillis(50));
    run.runFor(Duration.ofSeconds(4));
    producer.stopTraffic();
    producer.waitForSends();
    assertThat(run.getNetwork().listConnections())
        .filteredOn(connection -> connection.involvesHost(host.getHost()))
        .map(connection -> connection.hello().getKind())
        .contains(ConnectionKind.CLIENT_FORWARDING)
        .doesNotContain(ConnectionKind.CLIENT_PRODUCE);
    return producer;
  }
}
