package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.Link;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A producer chooses the path to each leader by progress, and backs off from refusals. */
class ProducerPathTest {
  private static final int VALUE_BYTES = 2000;

  /** Two fifths of the rate of one key. */
  private static final long SLOW_BYTES_PER_SECOND = 40_000;

  @SeededTest
  void producerLeavesASlowDirectPathAndReturnsLater(long seed) {
    ScriptedRun run = startRun(seed);
    TestProducer producer = startTraffic(run, List.of(Keys.LOWER));
    String leaderHost = Hosts.formatBrokerHost(run.getReplicaIds(Keys.LOWER).getFirst());

    run.getNetwork().setPathBandwidth(getHost(producer), leaderHost, SLOW_BYTES_PER_SECOND);
    run.runFor(Duration.ofSeconds(8));
    assertThat(measureMaxDelay(run, producer)).isLessThan(Duration.ofMillis(50));

    run.getNetwork().removePathBandwidth(getHost(producer), leaderHost);
    run.runFor(Duration.ofSeconds(16));
    assertThat(listDirectRequests(run, Duration.ofMillis(200))).isNotEmpty();
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @Test
  void producerLeavesAForwarderWhoseNextHopIsSlow() {
    ForwardedRun test = new ForwardedRun(new RunBuilder(1).useDefaultStorage());
    int forwarderId = test.getFirstHopId(0);
    int leaderId = ForwardedRun.getNextRackMemberId(forwarderId);
    test.producer.setValueBytes(VALUE_BYTES);
    test.producer.startTraffic(List.of(test.keys.get(leaderId)), Duration.ofMillis(20));

    test.run
        .getNetwork()
        .setPathBandwidth(
            Hosts.formatBrokerHost(forwarderId),
            Hosts.formatBrokerHost(leaderId),
            SLOW_BYTES_PER_SECOND);
    test.run.runFor(Duration.ofSeconds(8));

    assertThat(test.isDirect(leaderId)).isTrue();
    assertThat(measureMaxDelay(test.run, test.producer)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void producerStaysIfItsOwnNetworkLimitsAllLeaders() {
    ScriptedRun run = startRun(1);
    TestProducer producer = startTraffic(run, ForwardedRun.createKeyPerBroker(run, 3));

    run.getNetwork().setBandwidth(getHost(producer), SLOW_BYTES_PER_SECOND * 3 / 2);
    run.getNetwork().applyBandwidthsToOpenConnections();

    assertThat(countForwardedBatches(run, Duration.ofSeconds(20))).isZero();
  }

  @Test
  void producerOfOneLeaderRarelyMovesIfAllPathsAreSlow() {
    ScriptedRun run = startRun(1);
    TestProducer producer = startTraffic(run, List.of(Keys.LOWER));
    FrameRules.Rule acknowledgements =
        run.getFrameRules()
            .record(
                frame ->
                    frame.getDestinationHost().equals(getHost(producer))
                        && (frame.type() == FrameType.PRODUCE_ACKNOWLEDGEMENT
                            || frame.type() == FrameType.CHANNEL_BATCH));

    run.getNetwork().setBandwidth(getHost(producer), SLOW_BYTES_PER_SECOND);
    run.getNetwork().applyBandwidthsToOpenConnections();
    int earlierCount = countAcknowledgedRecords(producer);
    run.runFor(Duration.ofSeconds(45));

    assertThat(acknowledgements.getMatches().stream().map(Frame::connection).distinct())
        .hasSizeLessThanOrEqualTo(5);
    assertThat((long) (countAcknowledgedRecords(producer) - earlierCount) * VALUE_BYTES)
        .isGreaterThan(45 * SLOW_BYTES_PER_SECOND * 3 / 4);
  }

  @Test
  void producerStaysIfItsLeaderIsSlow() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    TestProducer producer =
        new TestProducer(
            run, run.createClient(config -> config.setConnectionWindowBytes(16 << 10)), "producer");
    producer.setValueBytes(VALUE_BYTES);
    producer.startTraffic(List.of(Keys.LOWER), Duration.ofMillis(20));

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(Duration.ofMillis(300).toNanos());
    }

    assertThat(countForwardedBatches(run, Duration.ofSeconds(15))).isZero();
    assertThat(producer.getRecords().size() - countAcknowledgedRecords(producer))
        .as("the backlog")
        .isGreaterThan(200);
  }

  @Test
  void clientBacksOffWhileTheClusterIsDown() {
    ScriptedRun run = startRun(1);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofSeconds(1));
    var _ =
        new TestConsumer(
            run, producer.getHost(), StartPosition.earliest(), ConsumerOptions.createDefault());
    run.runFor(Duration.ofSeconds(2));
    run.getBroker(0).crash();
    AtomicInteger attemptCount = new AtomicInteger();
    for (int brokerId = 1; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getNetwork()
          .attach(run.createProcess(Hosts.formatBrokerHost(brokerId)))
          .listen(
              run.getScenario().getSeedAddresses().get(brokerId),
              hello -> {
                attemptCount.addAndGet(WireVersion.isClient(hello.getKind()) ? 1 : 0);
                return new Network.Refuse(Link.createFailure("the broker is starting"));
              });
    }
    // The run's own admin client stays idle for 30 s.
    run.runFor(Duration.ofSeconds(16));
    attemptCount.set(0);
    run.runFor(Duration.ofSeconds(10));
    assertThat(attemptCount).as("attempts at two addresses in 10 s").hasValueBetween(4, 20);

    // One broker has no quorum, so it answers each request with UNAVAILABLE.
    run.getBroker(0).start();
    run.runFor(Duration.ofSeconds(20));
    FrameRules.Rule frames =
        run.getFrameRules().record(frame -> frame.getSourceHost().equals(getHost(producer)));
    run.runFor(Duration.ofSeconds(10));
    assertThat(frames.getMatches().stream().map(Frame::connection).distinct())
        .filteredOn(connection -> connection.involvesHost(Hosts.formatBrokerHost(0)))
        .hasSizeBetween(1, 10);
  }

  private static ScriptedRun startRun(long seed) {
    return new RunBuilder(seed).setBrokerCount(3).useDefaultStorage().start();
  }

  private static TestProducer startTraffic(ScriptedRun run, List<String> keys) {
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    producer.startTraffic(keys, Duration.ofMillis(20));
    run.runFor(Duration.ofSeconds(1));
    return producer;
  }

  private static String getHost(TestProducer producer) {
    return producer.getHost().getHost();
  }

  private static int countAcknowledgedRecords(TestProducer producer) {
    return (int) producer.getRecords().stream().filter(SentRecord::isAcknowledged).count();
  }

  private static int countForwardedBatches(ScriptedRun run, Duration duration) {
    FrameRules.Rule batches = run.getFrameRules().record(Frames.hasType(FrameType.CHANNEL_BATCH));
    run.runFor(duration);
    return batches.getMatches().size();
  }

  private static List<Frame> listDirectRequests(ScriptedRun run, Duration duration) {
    FrameRules.Rule requests = run.getFrameRules().record(Frames.hasType(FrameType.PRODUCE));
    run.runFor(duration);
    return List.copyOf(requests.getMatches());
  }

  /** Covers the records of the next second. */
  private static Duration measureMaxDelay(ScriptedRun run, TestProducer producer) {
    int earlierCount = producer.getRecords().size();
    run.runFor(Duration.ofSeconds(1));
    List<SentRecord> records = producer.getRecords().stream().skip(earlierCount).toList();
    run.waitUntil("the acknowledgements", records.getLast()::isAcknowledged);
    return Duration.ofNanos(
        records.stream()
            .mapToLong(record -> record.getAcknowledgedNanos() - record.getFirstSendNanos())
            .max()
            .orElseThrow());
  }
}
