package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RelayMode;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Consumers with a filter read two streams, which have no broker in common. */
class DeliveryRelayTest {
  private static final ReadFilter FILTER = ReadFilter.VALUES_AND_PREFIX;
  private static final ConsumerOptions OPTIONS =
      ConsumerOptions.createDefault().withFilter(FILTER.toHeaderFilter());

  private ScriptedRun run;
  private TestProducer producer;

  @SeededTest
  void onlyALiveConsumerWithAFilterAndThatSettingUsesARelay(long seed) {
    startCluster(seed);
    TestConsumer relayed = startConsumer(createClient(RelayMode.ALWAYS), OPTIONS);
    List<TestConsumer> direct =
        List.of(
            startConsumer(createClient(RelayMode.AUTO), OPTIONS),
            startConsumer(createClient(RelayMode.NEVER), OPTIONS),
            startConsumer(createClient(RelayMode.ALWAYS), ConsumerOptions.createDefault()));

    run.runFor(Duration.ofSeconds(5));

    assertRelayed(relayed);
    direct.forEach(this::assertDirect);
    run.handOff(Keys.LOWER, List.of(4, 5, 3));
    run.handOff(Keys.UPPER, List.of(1, 2, 0));
    run.runFor(Duration.ofSeconds(5));
    assertRelayed(relayed);
    finishWithinDelay(relayed, Duration.ofMillis(100));
  }

  @SeededTest
  void consumerLeavesAKilledRelayAndFindsAnother(long seed) {
    TestConsumer consumer = startRelayedConsumer(seed);
    int relayId = getRelayId(consumer);

    run.getBroker(relayId).crash();
    run.runFor(Duration.ofSeconds(12));

    assertThat(getRelayId(consumer)).isNotEqualTo(relayId);
    run.getBroker(relayId).start();
    finishWithinDelay(consumer, Duration.ofMillis(500));
  }

  @SeededTest
  void consumerLeavesAPausedRelay(long seed) {
    TestConsumer consumer = startRelayedConsumer(seed);
    int relayId = getRelayId(consumer);

    run.getProcess(relayId).pause();
    run.runFor(Duration.ofSeconds(12));
    assertThat(getRelayId(consumer)).isNotEqualTo(relayId);
    run.getProcess(relayId).resume();
    run.runFor(Duration.ofSeconds(1));

    finishWithinDelay(consumer, Duration.ofMillis(1200));
  }

  @SeededTest
  void consumerReadsDirectlyWhatItsRelayCannotReach(long seed) {
    TestConsumer consumer = startRelayedConsumer(seed);
    int relayId = getRelayId(consumer);
    List<Integer> otherIds = relayId < 3 ? List.of(3, 4, 5) : List.of(0, 1, 2);

    FrameRules.Rule held =
        run.getFrameRules()
            .hold(
                Frames.isTo(relayId)
                    .and(frame -> hasKind(frame.connection(), ConnectionKind.PEER_DELIVERY_RELAY))
                    .and(frame -> otherIds.contains(Hosts.parseBrokerId(frame.getSourceHost()))));
    run.runFor(Duration.ofSeconds(10));

    assertThat(held.getMatches()).isNotEmpty();
    finishWithinDelay(consumer, Duration.ofMillis(1200));
  }

  @SeededTest
  void relayFollowsTheConsumerBackToItsRack(long seed) {
    startCluster(seed);
    ClientHost host = createClient(RelayMode.ALWAYS);
    List<Integer> rackIds = List.of(2, 5);
    run.getNetwork()
        .partition(List.of(host.getHost()), rackIds.stream().map(Hosts::formatBrokerHost).toList());
    TestConsumer consumer = startConsumer(host, OPTIONS);
    run.runFor(Duration.ofSeconds(6));
    assertThat(getRelayId(consumer)).isNotIn(rackIds);

    run.getNetwork().heal();
    run.runFor(Duration.ofSeconds(36));

    assertThat(getRelayId(consumer)).isIn(rackIds);
  }

  @SeededTest
  void consumerLeavesASlowRelay(long seed) {
    TestConsumer consumer = startRelayedConsumer(seed);
    int relayId = getRelayId(consumer);

    run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(relayId), 90_000_000);
    run.runFor(Duration.ofSeconds(5));

    assertThat(listConnections(consumer))
        .noneMatch(
            connection ->
                hasKind(connection, ConnectionKind.CLIENT_DELIVERY_RELAY)
                    && Hosts.parseBrokerId(connection.serverHost()) == relayId);
    run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(relayId), 0);
    finishWithinDelay(consumer, Duration.ofSeconds(1));
  }

  @Test
  void relayDisconnectsAPausedClientAndDelaysNoOther() {
    startCluster(1);
    ClientHost pausedHost = createClient(RelayMode.ALWAYS);
    TestConsumer paused =
        startConsumer(pausedHost, OPTIONS.withCompression(false).withPrefetchBytes(1 << 30));
    List<TestConsumer> others = startConsumers(4);
    run.runFor(Duration.ofSeconds(5));
    assertRelayed(paused);
    FrameRules.Rule closures =
        run.getFrameRules().record(Frames.hasChannelFrame(FrameType.CHANNEL_CLOSE));

    pausedHost.getProcess().pause();
    producer.setValueBytes(100_000);
    run.runFor(Duration.ofSeconds(4));
    producer.setValueBytes(100);
    assertThat(closures.getMatches()).isNotEmpty();
    pausedHost.getProcess().resume();

    finishWithinDelay(paused, Duration.ofSeconds(6));
    others.forEach(other -> assertReceivedWithin(other, Duration.ofMillis(100)));
  }

  @Test
  void workersSpreadOverTheirSourcesAndShareTheLinksBetweenThem() {
    startCluster(1);
    List<TestConsumer> consumers = startConsumers(30);

    run.runFor(Duration.ofSeconds(5));

    assertThat(
            consumers.stream()
                .collect(Collectors.groupingBy(this::getRelayId, Collectors.counting()))
                .values())
        .hasSize(2)
        .allMatch(count -> count >= 12 && count <= 18);
    assertThat(run.getNetwork().listConnections())
        .filteredOn(connection -> hasKind(connection, ConnectionKind.PEER_DELIVERY_RELAY))
        .hasSize(4);
  }

  @Test
  void consumerOfEightReplicaSetsUsesARelayInAutomaticModeButNotByDefault() {
    run = new RunBuilder(1).setBrokerCount(24).useDefaultStorage().start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, 8);
    for (int set = 0; set < keys.size(); set++) {
      run.handOff(keys.get(set), List.of(3 * set, 3 * set + 1, 3 * set + 2));
    }
    producer = run.startProducer("producer");
    producer.enableHeaders();
    producer.startTraffic(keys, Duration.ofMillis(50));
    TestConsumer consumer =
        startConsumer(run.createClient(config -> config.setRelayMode(RelayMode.AUTO)), OPTIONS);
    TestConsumer direct = startConsumer(run.createClient(config -> config), OPTIONS);

    run.runFor(Duration.ofSeconds(5));

    assertRelayed(consumer);
    assertDirect(direct);
    finishWithinDelay(consumer, Duration.ofMillis(100));
  }

  private void startCluster(long seed) {
    run = new RunBuilder(seed).setBrokerCount(6).useDefaultStorage().start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.LOWER, List.of(0, 1, 2));
    run.handOff(Keys.UPPER, List.of(3, 4, 5));
    producer = run.startProducer("producer");
    producer.enableHeaders();
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
  }

  private TestConsumer startRelayedConsumer(long seed) {
    startCluster(seed);
    TestConsumer consumer = startConsumers(1).getFirst();
    run.runFor(Duration.ofSeconds(5));
    assertRelayed(consumer);
    return consumer;
  }

  private List<TestConsumer> startConsumers(int count) {
    return Stream.generate(() -> startConsumer(createClient(RelayMode.ALWAYS), OPTIONS))
        .limit(count)
        .toList();
  }

  private TestConsumer startConsumer(ClientHost host, ConsumerOptions options) {
    return new TestConsumer(run, host, StartPosition.earliest(), options);
  }

  /** Its rack has a follower of each stream. */
  private ClientHost createClient(RelayMode mode) {
    return run.createClient(
        config -> config.setRelayMode(mode).setRack(run.getScenario().getRack(2)));
  }

  private int getRelayId(TestConsumer consumer) {
    List<ConnectionInfo> connections = listConnections(consumer);
    assertThat(connections)
        .extracting(connection -> connection.hello().getKind())
        .containsExactly(ConnectionKind.CLIENT_DELIVERY_RELAY);
    return Hosts.parseBrokerId(connections.getFirst().serverHost());
  }

  private void assertRelayed(TestConsumer consumer) {
    assertThat(getRelayId(consumer)).isNotNegative();
  }

  private void assertDirect(TestConsumer consumer) {
    assertThat(listConnections(consumer))
        .extracting(connection -> connection.hello().getKind())
        .containsOnly(ConnectionKind.CLIENT_CONSUME);
  }

  /** Returns the connections on which the consumer gets deliveries in the next 200 ms. */
  private List<ConnectionInfo> listConnections(TestConsumer consumer) {
    FrameRules.Rule frames =
        run.getFrameRules()
            .record(
                Frames.isDelivery()
                    .or(Frames.hasType(FrameType.CHANNEL_BATCH))
                    .and(frame -> frame.getDestinationHost().equals(consumer.getHostName())));
    run.runFor(Duration.ofMillis(200));
    frames.release();
    return frames.getMatches().stream().map(Frame::connection).distinct().toList();
  }

  private void finishWithinDelay(TestConsumer consumer, Duration maxDelay) {
    producer.stopTraffic();
    producer.waitForSends();
    run.runFor(Duration.ofSeconds(1));
    assertReceivedWithin(consumer, maxDelay);
    run.finish();
  }

  private void assertReceivedWithin(TestConsumer consumer, Duration maxDelay) {
    List<SentRecord> expected =
        producer.getRecords().stream().filter(FILTER::matchesRecord).toList();
    assertThat(consumer.getRecords()).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(consumer.getMaxDelay(expected)).isLessThan(maxDelay);
  }

  private static boolean hasKind(ConnectionInfo connection, ConnectionKind kind) {
    return connection.hello().getKind() == kind;
  }
}
