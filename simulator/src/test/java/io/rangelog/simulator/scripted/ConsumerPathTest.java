package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.Link;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A consumer chooses its replica by progress and by load. The topic has one stream. */
class ConsumerPathTest {
  private static final ConsumerOptions DEFAULTS = ConsumerOptions.createDefault();

  @SeededTest
  void consumerLeavesAReplicaThatIsTooSlowForItsRate(long seed) {
    ScriptedRun run = startRun(seed);
    int followerId = run.getReplicaIds(Keys.LOWER).getLast();
    TestConsumer consumer = run.startConsumer(followerId);
    TestProducer producer = startTraffic(run, 2000, Duration.ofMillis(20));

    run.getNetwork().setBandwidth(Hosts.formatBrokerHost(followerId), 40_000);
    run.getNetwork().applyBandwidthsToOpenConnections();
    run.runFor(Duration.ofSeconds(5));

    assertThat(measureMaxDelay(run, producer, consumer)).isLessThan(Duration.ofMillis(50));
  }

  @SeededTest
  void consumerLeavesALateReplicaAndReturnsToItsRack(long seed) {
    ScriptedRun run = startRun(seed);
    int followerId = run.getReplicaIds(Keys.LOWER).getLast();
    TestConsumer consumer = run.startConsumer(followerId);
    TestProducer producer = startTraffic(run, 100, Duration.ofMillis(50));

    run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(followerId), 100_000_000);
    run.runFor(Duration.ofSeconds(4));
    assertThat(measureMaxDelay(run, producer, consumer)).isLessThan(Duration.ofMillis(50));

    run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(followerId), 0);
    run.runFor(Duration.ofSeconds(60));
    assertThat(countConsumersByBroker(run)).containsOnlyKeys(followerId);
    run.finish();
  }

  @SeededTest
  void consumerStaysIfItsOwnNetworkIsTheLimit(long seed) {
    ScriptedRun run = startRun(seed);
    ClientHost host = run.createClient(config -> config);
    run.getNetwork().setIncomingBandwidth(host.getHost(), 60_000);
    var _ = new TestConsumer(run, host, StartPosition.earliest(), DEFAULTS);
    FrameRules.Rule subscriptions = run.getFrameRules().record(Frames.hasType(FrameType.SUBSCRIBE));
    startTraffic(run, 2000, Duration.ofMillis(20));

    // Later, the backlog would count as a replay, which moves to the first replica.
    run.runFor(Duration.ofSeconds(35));

    Map<Boolean, List<Frame>> framesByIsTrial =
        subscriptions.getMatches().stream()
            .collect(Collectors.partitioningBy(Frames::isProbeSubscription));
    assertThat(framesByIsTrial.get(true)).hasSizeBetween(1, 7);
    assertThat(framesByIsTrial.get(false).stream().map(Frame::getDestinationHost).distinct())
        .hasSize(1);
  }

  @SeededTest
  void heavyConsumersSpreadEvenlyAndReturnToARestartedBroker(long seed) {
    ScriptedRun run = startRun(seed);
    int followerId = run.getReplicaIds(Keys.LOWER).getLast();
    run.getBroker(followerId).crash();
    var _ =
        Stream.generate(() -> run.createClient(config -> config))
            .limit(6)
            .map(host -> new TestConsumer(run, host, StartPosition.earliest(), DEFAULTS))
            .toList();
    startTraffic(run, 30_000, Duration.ofMillis(100));
    run.runFor(Duration.ofSeconds(3));

    run.getBroker(followerId).start();
    run.runFor(Duration.ofSeconds(45));

    assertThat(countConsumersByBroker(run).values()).containsExactly(2L, 2L, 2L);
  }

  @SeededTest
  void consumerOfAnIdleTopicReturnsToItsRack(long seed) {
    ScriptedRun run = startRun(seed);
    int followerId = run.getReplicaIds(Keys.LOWER).getLast();
    TestConsumer consumer = run.startConsumer(followerId);
    TestProducer producer = run.startProducer("producer");
    run.getNetwork().blockLink(Hosts.formatBrokerHost(followerId), consumer.getHostName());
    run.runFor(Duration.ofSeconds(5));
    producer.sendAndWait(Keys.LOWER);

    run.getNetwork().heal();
    run.runFor(Duration.ofSeconds(34));

    producer.startTraffic(Keys.ALL, Duration.ofMillis(50));
    assertThat(countConsumersByBroker(run)).containsOnlyKeys(followerId);
    run.finish();
  }

  @SeededTest
  void consumerBacksOffWhileTheClusterIsDown(long seed) {
    ScriptedRun run = startRun(seed);
    TestConsumer consumer = run.startConsumer(0);
    run.runFor(Duration.ofSeconds(1));
    AtomicInteger attemptCount = new AtomicInteger();
    List<SimulatedProcess> refusingProcesses = new ArrayList<>();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      SimulatedProcess process = run.createProcess(Hosts.formatBrokerHost(brokerId));
      refusingProcesses.add(process);
      run.getNetwork()
          .attach(process)
          .listen(
              run.getScenario().getSeedAddresses().get(brokerId),
              hello -> {
                attemptCount.addAndGet(hello.getKind() == ConnectionKind.CLIENT_CONSUME ? 1 : 0);
                return new Network.Refuse(Link.createFailure("the broker is starting"));
              });
    }
    run.runFor(Duration.ofSeconds(20));
    assertThat(attemptCount.getAndSet(0)).isPositive();

    run.runFor(Duration.ofSeconds(30));

    // At most one attempt per broker in two seconds.
    assertThat(attemptCount).hasValueLessThanOrEqualTo(45);

    refusingProcesses.forEach(SimulatedProcess::crash);
    IntStream.range(0, 3).forEach(brokerId -> run.getBroker(brokerId).start());
    SentRecord record = run.startProducer("producer").sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(3));
    assertThat(consumer.hasReceived(record)).isTrue();
  }

  private static ScriptedRun startRun(long seed) {
    return new RunBuilder(seed).setBrokerCount(3).useDefaultStorage().start().disableCompression();
  }

  private static TestProducer startTraffic(ScriptedRun run, int valueBytes, Duration interval) {
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(valueBytes);
    producer.startTraffic(List.of(Keys.LOWER), interval);
    run.runFor(Duration.ofSeconds(1));
    return producer;
  }

  /** Covers the records of the next second. */
  private static Duration measureMaxDelay(
      ScriptedRun run, TestProducer producer, TestConsumer consumer) {
    int earlierCount = producer.getRecords().size();
    run.runFor(Duration.ofSeconds(1));
    List<SentRecord> records = producer.getRecords().stream().skip(earlierCount).toList();
    run.pollUntil("the records", () -> consumer.hasReceived(records.getLast()));
    return consumer.getMaxDelay(records);
  }

  /** A consumer counts at the broker from which it has got the most records. */
  private static Map<Integer, Long> countConsumersByBroker(ScriptedRun run) {
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());
    run.runFor(Duration.ofSeconds(1));
    deliveries.release();
    return deliveries.getMatches().stream()
        .collect(
            Collectors.groupingBy(
                Frame::getDestinationHost,
                Collectors.groupingBy(
                    frame -> Hosts.parseBrokerId(frame.getSourceHost()),
                    Collectors.summingInt(Frames::countDeliveredRecords))))
        .values()
        .stream()
        .map(counts -> Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey())
        .collect(Collectors.groupingBy(brokerId -> brokerId, Collectors.counting()));
  }
}
