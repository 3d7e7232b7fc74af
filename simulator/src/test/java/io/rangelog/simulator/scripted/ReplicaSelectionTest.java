package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which broker and which socket serve a consumer. The topic has one stream. */
class ReplicaSelectionTest {
  private static final ConsumerOptions DEFAULTS = ConsumerOptions.createDefault();

  private final ScriptedRun run =
      new RunBuilder(1)
          .setBrokerCount(3)
          .useDefaultStorage()
          .setMaxReadBytes(8 << 10)
          .start()
          .disableCompression();
  private final TestProducer producer = run.startProducer("producer");

  @Test
  void consumersReturnToTheirBrokersAfterARollingRestart() {
    List<TestConsumer> consumers = startConsumers(12, DEFAULTS);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(100));
    Map<String, Integer> expected = sampleBrokerIdsByClient();
    assertThat(expected.values()).contains(0, 1, 2);

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.runFor(Duration.ofSeconds(2));
      run.getBroker(brokerId).start();
      run.runFor(Duration.ofSeconds(5));
    }
    int earlierCount = producer.getRecords().size();
    run.runFor(Duration.ofSeconds(54));

    assertThat(sampleBrokerIdsByClient()).isEqualTo(expected);
    for (TestConsumer consumer : consumers) {
      assertThat(
              consumer.getMaxDelay(producer.getRecords().subList(earlierCount, earlierCount + 500)))
          .isLessThan(Duration.ofMillis(50));
    }
    run.finish();
  }

  @Test
  void narrowSlicesOfAClientShareASocket() {
    FrameRules.Rule subscriptions = run.getFrameRules().record(Frames.hasType(FrameType.SUBSCRIBE));
    ClientHost host = run.createClient(config -> config);
    Cursor start =
        run.await(
            host.getSession()
                .client()
                .resolveCursorAsync(run.getTopic().name(), StartPosition.earliest()));
    for (Cursor slice : start.split(16).subList(0, 12)) {
      var _ = new TestConsumer(run, host, StartPosition.after(slice), DEFAULTS);
    }
    run.runFor(Duration.ofSeconds(1));

    assertThat(subscriptions.getMatches().stream().map(Frame::connection).distinct()).hasSize(1);
  }

  @Test
  void consumersOfAClientSpreadEvenly() {
    FrameRules.Rule subscriptions = run.getFrameRules().record(Frames.hasType(FrameType.SUBSCRIBE));
    ClientHost host = run.createClient(config -> config);
    for (int index = 0; index < 60; index++) {
      var _ = new TestConsumer(run, host, StartPosition.earliest(), DEFAULTS);
    }
    run.runFor(Duration.ofSeconds(1));

    assertThat(
            subscriptions.getMatches().stream()
                .collect(Collectors.groupingBy(Frame::getDestinationHost, Collectors.counting()))
                .values())
        .containsExactly(20L, 20L, 20L);
  }

  @Test
  void replaysShareOneReplicaUntilTheyHaveCaughtUp() {
    producer.setValueBytes(4 << 10);
    producer.sendBacklog(25);
    run.runFor(Duration.ofSeconds(40));
    List<TestConsumer> consumers = startConsumers(12, DEFAULTS.withPrefetchBytes(1));
    run.runFor(Duration.ofSeconds(1));

    consumers.forEach(consumer -> consumer.setMaxRecordCount(Integer.MAX_VALUE));
    assertThat(sampleBrokerIdsByClient().values())
        .hasSize(12)
        .containsOnly(run.getReplicaIds(Keys.LOWER).getFirst());

    producer.startTraffic(Keys.ALL, Duration.ofMillis(100));
    run.runFor(Duration.ofSeconds(2));
    assertThat(sampleBrokerIdsByClient().values()).contains(0, 1, 2);
    run.finish();
  }

  @Test
  void laggingConsumerSharesNoSocketWithALiveOneUntilItHasCaughtUp() {
    ClientHost host = run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
    var _ = new TestConsumer(run, host, StartPosition.earliest(), DEFAULTS);
    TestConsumer slow =
        new TestConsumer(run, host, StartPosition.earliest(), DEFAULTS.withPrefetchBytes(1));
    producer.setValueBytes(4 << 10);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(100));
    run.runFor(Duration.ofSeconds(1));
    assertThat(countDeliverySockets()).isEqualTo(1);

    slow.setMaxRecordCount(20);
    run.runFor(Duration.ofSeconds(10));
    slow.setMaxRecordCount(30);
    run.runFor(Duration.ofSeconds(1));
    slow.setMaxRecordCount(40);
    assertThat(countDeliverySockets()).isEqualTo(2);

    slow.setMaxRecordCount(Integer.MAX_VALUE);
    run.runFor(Duration.ofSeconds(2));
    assertThat(countDeliverySockets()).isEqualTo(1);
    run.finish();
  }

  @Test
  void heartbeatsThatWaitBehindABacklogDoNotCloseTheSocket() {
    producer.setValueBytes(4 << 10);
    producer.sendBacklog(60);
    run.runFor(Duration.ofSeconds(5));
    ClientHost host = run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
    run.getNetwork().setIncomingBandwidth(host.getHost(), 160 << 10);
    FrameRules.Rule subscriptions = run.getFrameRules().record(Frames.hasType(FrameType.SUBSCRIBE));

    List<TestConsumer> consumers =
        Stream.of(1L, 160_000L, 160_000L, 160_000L)
            .map(
                bytes ->
                    new TestConsumer(
                        run, host, StartPosition.earliest(), DEFAULTS.withPrefetchBytes(bytes)))
            .toList();
    run.waitUntil(
        "the backlog", () -> consumers.getLast().hasReceived(producer.getRecords().getLast()));

    assertThat(subscriptions.getMatches())
        .filteredOn(frame -> !Frames.isProbeSubscription(frame))
        .hasSameSizeAs(consumers);
  }

  /** Each has its own client. One with a minimal prefetch stops after its first record. */
  private List<TestConsumer> startConsumers(int consumerCount, ConsumerOptions options) {
    return Stream.generate(
            () -> {
              TestConsumer consumer =
                  new TestConsumer(
                      run, run.createClient(config -> config), StartPosition.earliest(), options);
              consumer.setMaxRecordCount(options.prefetchBytes() == 1 ? 1 : Integer.MAX_VALUE);
              return consumer;
            })
        .limit(consumerCount)
        .toList();
  }

  private Map<String, Integer> sampleBrokerIdsByClient() {
    return sampleDeliveries().stream()
        .collect(
            Collectors.toMap(
                Frame::getDestinationHost,
                frame -> Hosts.parseBrokerId(frame.getSourceHost()),
                (first, _) -> first));
  }

  private long countDeliverySockets() {
    return sampleDeliveries().stream().map(frame -> frame.connection().id()).distinct().count();
  }

  private List<Frame> sampleDeliveries() {
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());
    run.runFor(Duration.ofSeconds(1));
    deliveries.release();
    return List.copyOf(deliveries.getMatches());
  }
}
