package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_HALF;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.KeyAvailability;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a producer takes keys for unavailable, and how it finds their leaders. */
class KeyAvailabilityTest {
  private static final byte[] VALUE = new byte[1000];

  private final ClientSimulation simulation =
      new ClientSimulation(
          1, builder -> builder.setSendBufferBytes(100_000).setSendTimeout(Duration.ofSeconds(20)));
  private final List<CompletableFuture<SendResult>> acceptedSends = new ArrayList<>();

  @Test
  void frequentHandoffsFailNoSend() {
    Producer producer = simulation.createProducer();
    simulation.cluster.commitDelayNanos = Duration.ofMillis(10).toNanos();
    for (int round = 1; round <= 12; round++) {
      keepBufferFull(producer, 700);
      simulation.topic.moveInterval(LOWER_HALF, round % 3);
      // The route stays without a leader for more than a tick.
      simulation.cluster.metadataAvailable = false;
      keepBufferFull(producer, 200);
      simulation.cluster.metadataAvailable = true;
    }
    assertAllSendsSucceed();
  }

  @Test
  void pauseOfTheClientDuringAHandoffFailsNoSend() {
    Producer producer = simulation.createProducer();
    simulation.cluster.commitDelayNanos = Duration.ofMillis(10).toNanos();
    keepBufferFull(producer, 700);
    simulation.topic.moveInterval(LOWER_HALF, 1);
    simulation.cluster.sendsHints = false;
    simulation.cluster.metadataAvailable = false;
    keepBufferFull(producer, 50);

    simulation.clientProcess.pause();
    simulation.cluster.metadataAvailable = true;
    simulation.runForMillis(4000);
    simulation.clientProcess.resume();

    keepBufferFull(producer, 700);
    assertAllSendsSucceed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleRoutesDoNotHideATotalOutage(boolean hasIdleTopic) {
    Producer producer = simulation.createProducer();
    if (hasIdleTopic) {
      FakeTopic idleTopic = simulation.cluster.createTopic("audit");
      simulation.awaitResult(simulation.client.createProducerAsync("audit"));
      idleTopic.stalledIntervals.put(HashInterval.ALL, true);
    }
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    keepBufferFull(producer, 10_000);
    simulation.topic.stalledIntervals.put(HashInterval.ALL, null);

    assertAllSendsSucceed();
  }

  @Test
  void unavailableTopicLeavesBufferSpaceForAnIdleOne() {
    Producer producer = simulation.createProducer();
    simulation.cluster.createTopic("audit");
    Producer idleProducer = simulation.awaitResult(simulation.client.createProducerAsync("audit"));
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);

    for (int durationMillis : List.of(3200, 5000)) {
      keepBufferFull(producer, durationMillis);
      simulation.runForMillis(10);
      assertThat(simulation.awaitResult(idleProducer.trySend(toBytes(UPPER_KEY), VALUE)))
          .isEqualTo(SendResult.APPENDED);
    }
  }

  @Test
  void findsAMovedLeaderWithoutMetadataOrHint() {
    Producer producer = simulation.createProducer();
    simulation.awaitResult(producer.trySend(toBytes(LOWER_KEY), VALUE));
    simulation.topic.moveInterval(LOWER_HALF, 2);
    simulation.cluster.sendsHints = false;
    simulation.cluster.metadataAvailable = false;

    assertThat(simulation.awaitResult(producer.trySend(toBytes(LOWER_KEY), VALUE)))
        .isEqualTo(SendResult.APPENDED);
  }

  @Test
  void idleRangeThatFailedOverIsAvailableWhileAnotherIsNot() {
    simulation.topic.moveInterval(LOWER_HALF, 1);
    simulation.topic.moveInterval(UPPER_HALF, 2);
    Producer producer = simulation.createProducer();
    simulation.awaitResult(producer.trySend(toBytes(UPPER_KEY), VALUE));
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    simulation.brokers[2].crash();
    simulation.topic.moveInterval(UPPER_HALF, 0);

    var unused = producer.trySend(toBytes(LOWER_KEY), VALUE);
    simulation.runForMillis(5000);

    assertThat(((KeyAvailability) producer).getUnavailableKeys())
        .isEqualTo(IntervalSet.of(LOWER_HALF));
  }

  /** A caller that withholds the records of unavailable keys must send them to see them fail. */
  @Test
  void deletedTopicHasNoUnavailableKeys() {
    Producer producer = simulation.createProducer();
    KeyAvailability availability = (KeyAvailability) producer;
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    CompletableFuture<SendResult> send = producer.trySend(toBytes(LOWER_KEY), VALUE);
    simulation.runUntil(() -> !availability.getUnavailableKeys().isEmpty());

    simulation.cluster.topics.remove(ClientSimulation.TOPIC);

    assertThat(simulation.awaitFailure(send).getCode()).isEqualTo(ErrorCode.TOPIC_NOT_FOUND);
    simulation.runForMillis(1000);
    assertThat(availability.getUnavailableKeys()).isEqualTo(IntervalSet.EMPTY);
  }

  /** The simulation runs the client's loop on this thread. */
  @Test
  void sendOnTheIoThreadDoesNotBlockBeforeTheFirstDispatch() {
    Producer producer = simulation.createProducer();
    var unused = producer.send(toBytes(LOWER_KEY), new byte[100_000]);

    assertThat(simulation.awaitFailure(producer.send(toBytes(LOWER_KEY), VALUE)).getCode())
        .isEqualTo(ErrorCode.BUFFER_FULL);
  }

  @Test
  void pressureShedsUnavailableRecordsUntilTheOutageHasEnded() {
    GatewayClient client = (GatewayClient) simulation.client;
    Producer producer = simulation.createProducer();
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    keepBufferFull(producer, 4000);
    assertThat(client.hasSheddableRecords()).isTrue();

    client.shedUnavailableRecords();
    for (int second = 0; second < 12; second++) {
      acceptedSends.add(producer.trySend(toBytes(LOWER_KEY), VALUE));
      simulation.runForMillis(1000);
      assertThat(acceptedSends).filteredOn(send -> !send.isDone()).hasSizeLessThan(2);
    }
    simulation.topic.stalledIntervals.put(HashInterval.ALL, null);
    acceptedSends.stream().filter(send -> !send.isDone()).forEach(simulation::awaitResult);
    assertThat(simulation.topic.log).hasSize(1);
    assertThat(simulation.awaitFailure(acceptedSends.get(2)).getCode())
        .isEqualTo(ErrorCode.KEY_UNAVAILABLE);

    simulation.runForMillis(11_000);
    acceptedSends.clear();
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    keepBufferFull(producer, 5000);
    assertThat(acceptedSends).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probeReportsOnlyAnAvailableTopic(boolean isAvailable) {
    CompletableFuture<Void> report = new CompletableFuture<>();
    simulation.topic.stalledIntervals.put(HashInterval.ALL, isAvailable ? null : true);

    ((GatewayClient) simulation.client)
        .probeTopic(ClientSimulation.TOPIC, () -> report.complete(null));
    simulation.runForMillis(3000);

    assertThat(report.isDone()).isEqualTo(isAvailable);
  }

  private void keepBufferFull(Producer producer, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      CompletableFuture<SendResult> send = producer.trySend(toBytes(LOWER_KEY), VALUE);
      while (!send.isDone()) {
        acceptedSends.add(send);
        send = producer.trySend(toBytes(LOWER_KEY), VALUE);
      }
      simulation.runForMillis(5);
    }
  }

  private void assertAllSendsSucceed() {
    acceptedSends.forEach(simulation::awaitResult);
    assertThat(simulation.topic.log).hasSameSizeAs(acceptedSends);
  }
}
