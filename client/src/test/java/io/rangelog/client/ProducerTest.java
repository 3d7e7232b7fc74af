package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendException.Outcome;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.FrameInterceptor.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProducerTest {
  private ClientSimulation simulation = new ClientSimulation();

  @Test
  void resendsOutstandingRecordsInOrderAfterRejection() {
    Producer producer = simulation.createProducer();
    List<String> values = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      values.add("v" + i);
      var unused = send(producer, LOWER_KEY, "v" + i);
      simulation.scheduler.runFor(100_000);
      if (i % 40 == 20) {
        simulation.topic.moveInterval(LOWER_HALF, (1 + i / 40) % 3);
      }
    }
    simulation.awaitResult(producer.flushAsync());
    assertThat(simulation.topic.listValues()).isEqualTo(values);
  }

  @Test
  void followsFirstHintWithoutControlRequest() {
    Producer producer = simulation.createProducer();
    simulation.topic.moveInterval(LOWER_HALF, 2);
    simulation.cluster.controlRequests.clear();
    assertThat(simulation.awaitResult(send(producer, LOWER_KEY, "a")))
        .isEqualTo(SendResult.APPENDED);
    assertThat(simulation.cluster.controlRequests).isEmpty();
  }

  @Test
  void reportsOwnRetryAsAppendedAndUsesHigherConnectionNumber() {
    Producer producer = simulation.createProducer();
    AtomicInteger acknowledgementCount = new AtomicInteger();
    simulation.network.setInterceptor(
        frame ->
            frame.type() == FrameType.PRODUCE_ACKNOWLEDGEMENT
                    && acknowledgementCount.getAndIncrement() == 0
                ? Action.RESET
                : Action.DELIVER);
    assertThat(simulation.awaitResult(send(producer, LOWER_KEY, "a")))
        .isEqualTo(SendResult.APPENDED);
    assertThat(simulation.topic.listValues()).containsExactly("a");
    List<FakeProduceConnection> connections = simulation.cluster.produceConnections;
    assertThat(connections)
        .extracting(connection -> connection.hello.getConnectionNumber())
        .containsExactly(1L, 2L);
    assertThat(connections.get(1).hello.getClientId())
        .isEqualTo(connections.get(0).hello.getClientId());
  }

  @Test
  void acceptsGapsRepeatsAndLowerSequences() {
    SequencedProducer producer =
        simulation.awaitResult(simulation.client.createProducerAsync(TOPIC, "gateway"));
    List<CompletableFuture<SendResult>> results = new ArrayList<>();
    for (long sequence : new long[] {100, 7, 100, Long.MAX_VALUE - 1, 0}) {
      results.add(producer.send(sequence, toBytes(LOWER_KEY), toBytes("v" + sequence)));
    }
    simulation.awaitResult(producer.flushAsync());
    assertThat(results)
        .extracting(result -> result.join() == SendResult.DUPLICATE)
        .containsExactly(false, false, true, false, false);
    SequencedProducer restarted =
        simulation.awaitResult(simulation.client.createProducerAsync(TOPIC, "gateway"));
    assertThat(simulation.awaitResult(restarted.send(7, toBytes(LOWER_KEY), toBytes("v7"))))
        .isEqualTo(SendResult.DUPLICATE);
    assertThatThrownBy(() -> restarted.send(-1, new byte[0], new byte[0]))
        .hasMessageContaining("but is -1");
  }

  @Test
  void leavesSilentLeaderOnceRoutesNameAnother() {
    Producer producer = simulation.createProducer();
    simulation.awaitResult(send(producer, LOWER_KEY, "a"));
    simulation.brokers[0].pause();
    CompletableFuture<SendResult> result = send(producer, LOWER_KEY, "b");
    simulation.runForMillis(2000);
    simulation.topic.moveInterval(LOWER_HALF, 2);
    simulation.runForMillis(300);
    assertThat(result).isCompletedWithValue(SendResult.APPENDED);
    simulation.brokers[0].resume();
    simulation.runForMillis(100);
    assertThat(simulation.topic.listValues()).containsExactly("a", "b");
  }

  @Test
  void ignoresSilenceDuringOwnPause() {
    Producer producer = simulation.createProducer();
    simulation.awaitResult(send(producer, LOWER_KEY, "a"));
    simulation.clientProcess.pause();
    simulation.runForMillis(20_000);
    simulation.clientProcess.resume();
    simulation.awaitResult(send(producer, LOWER_KEY, "b"));
    assertThat(simulation.cluster.produceConnections).hasSize(1);
  }

  @Test
  void continuesWithoutMetadata() {
    Producer producer = simulation.createProducer();
    simulation.awaitResult(send(producer, LOWER_KEY, "a"));
    simulation.cluster.metadataAvailable = false;
    simulation.network.resetConnections(connection -> true);
    simulation.runForMillis(2000);
    CompletableFuture<SendResult> result = send(simulation.createProducer(), LOWER_KEY, "b");
    simulation.runForMillis(1500);
    assertThat(result).isCompleted();
  }

  @Test
  void neverTransmitsTimedOutRecordAgain() {
    simulation = new ClientSimulation(1, builder -> builder.setSendTimeout(Duration.ofSeconds(1)));
    Producer producer = simulation.createProducer();
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    CompletableFuture<SendResult> transmitted = send(producer, LOWER_KEY, "a");
    simulation.runForMillis(800);
    CompletableFuture<SendResult> later = send(producer, LOWER_KEY, "b");
    assertFailure(transmitted, ErrorCode.TIMEOUT, Outcome.UNKNOWN);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);
    simulation.awaitResult(later);
    assertThat(simulation.topic.listValues()).containsExactly("b");
    assertThat(simulation.awaitFailure(producer.flushAsync()).getCode())
        .isEqualTo(ErrorCode.TIMEOUT);
    simulation.awaitResult(producer.flushAsync());
  }

  @Test
  void reportsNotStoredIfLeaderNeverAnswered() {
    simulation = new ClientSimulation(1, builder -> builder.setSendTimeout(Duration.ofSeconds(2)));
    Producer producer = simulation.createProducer();
    simulation.brokers[0].pause();
    assertFailure(send(producer, LOWER_KEY, "a"), ErrorCode.TIMEOUT, Outcome.NOT_STORED);
    simulation.brokers[0].resume();
    simulation.runForMillis(2000);
    assertThat(simulation.topic.log).isEmpty();
  }

  @Test
  void keepsBufferAvailableForOtherKeysWhileIntervalIsUnavailable() {
    simulation = new ClientSimulation(1, builder -> builder.setSendBufferBytes(100_000));
    Producer producer = simulation.createProducer();
    HashInterval stalled = LOWER_HALF.getLowerHalf();
    String stalledKey = ClientSimulation.findKey(stalled);
    simulation.topic.stalledIntervals.put(stalled, true);
    CompletableFuture<SendResult> first = send(producer, stalledKey, "first");
    simulation.runForMillis(500);
    for (int i = 0; i < 1000; i++) {
      var unused = send(producer, stalledKey, "x".repeat(100));
    }
    assertFailure(send(producer, UPPER_KEY, "full"), ErrorCode.BUFFER_FULL, Outcome.NOT_STORED);
    simulation.runForMillis(3000);
    for (int i = 0; i < 100; i++) {
      assertFailure(
          send(producer, stalledKey, "x".repeat(400)),
          ErrorCode.KEY_UNAVAILABLE,
          Outcome.NOT_STORED);
      simulation.awaitResult(
          send(producer, ClientSimulation.findKey(stalled.getBuddy()), "sibling"));
    }
    assertThat(simulation.cluster.produceConnections.get(0).receivedBytes)
        .as("bytes of probes and sibling records")
        .isLessThan(20_000);
    simulation.topic.stalledIntervals.put(stalled, null);
    assertThat(simulation.awaitResult(first)).isEqualTo(SendResult.APPENDED);
  }

  @Test
  void failsNoSendWhileAllKeysAreUnavailable() {
    simulation = new ClientSimulation(1, builder -> builder.setSendBufferBytes(100_000));
    Producer producer = simulation.createProducer();
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    for (int i = 0; i < 350; i++) {
      var unused = send(producer, "key-" + i, "x".repeat(100));
    }
    simulation.runForMillis(10_000);
    simulation.topic.stalledIntervals.put(HashInterval.ALL, null);
    simulation.awaitResult(producer.flushAsync());
    assertThat(simulation.topic.log).hasSize(350);
  }

  @Test
  void limitsUnacknowledgedBytesAndRequestSize() {
    SequencedProducer producer =
        simulation.awaitResult(
            simulation.client.createProducerAsync(ClientSimulation.TOPIC, "depot"));
    simulation.network.setInterceptor(
        frame -> frame.type() == FrameType.PRODUCE_ACKNOWLEDGEMENT ? Action.HOLD : Action.DELIVER);
    for (int i = 0; i < 12; i++) {
      byte[] value = new byte[i % 2 == 0 ? 200_000 : Limits.MAX_RECORD_BYTES - 20];
      var unused = producer.trySend(i, toBytes(LOWER_KEY), value);
    }
    simulation.runForMillis(500);
    assertThat(simulation.topic.log).hasSize(8);
    simulation.network.setInterceptor(null);
    simulation.awaitResult(producer.flushAsync());
    assertThat(simulation.topic.log).hasSize(12);
  }

  @Test
  void limitsUnacknowledgedBytesOfAnAutomaticProducerAfterItsWindowHasGrown() {
    Producer producer = simulation.createProducer();
    String largeValue = "x".repeat(Limits.MAX_RECORD_BYTES - 20);
    for (int i = 0; i < 12; i++) {
      simulation.awaitResult(send(producer, LOWER_KEY, largeValue));
    }
    simulation.network.setInterceptor(
        frame -> frame.type() == FrameType.PRODUCE_ACKNOWLEDGEMENT ? Action.HOLD : Action.DELIVER);
    for (int i = 0; i < 12; i++) {
      var unused = send(producer, LOWER_KEY, i % 2 == 0 ? "x".repeat(200_000) : largeValue);
    }
    simulation.runForMillis(500);
    assertThat(simulation.topic.log).hasSize(12 + 8);
    simulation.network.setInterceptor(null);
    simulation.awaitResult(producer.flushAsync());
    assertThat(simulation.topic.log).hasSize(12 + 12);
  }

  @Test
  void quietClientDoesNotPollAfterItsRecord() {
    Producer producer = simulation.createProducer();
    simulation.awaitResult(send(producer, LOWER_KEY, "connect"));
    simulation.runForMillis(100);

    // A scheduled poll would hold the second record for the rest of the flush interval.
    for (int i = 0; i < 2; i++) {
      var unused = send(producer, LOWER_KEY, "v");
      simulation.scheduler.runFor(200_000);
    }

    assertThat(simulation.listFrames(FrameType.PRODUCE)).hasSize(3);
  }

  @Test
  void batchesUnderLoadAndKeepsBrokerSetsSmall() {
    Producer producer = simulation.createProducer();
    for (int i = 0; i < 10_000; i++) {
      var unused = send(producer, "key-" + i, "v");
      simulation.scheduler.runFor(20_000);
    }
    simulation.awaitResult(producer.flushAsync());
    simulation.awaitResult(send(producer, LOWER_KEY, "last"));
    for (FakeProduceConnection connection : simulation.cluster.produceConnections) {
      assertThat(connection.requestCount).isLessThan(450);
      assertThat(connection.maxSpanCount).isLessThan(200);
      assertThat(connection.summaries).allMatch(summary -> summary.sequences().getSpanCount() <= 1);
    }
  }

  @Test
  void keepsBrokerSetsProportionalToUnresolvedRecordsDuringStall() {
    Producer producer = simulation.createProducer();
    HashInterval stalled = new HashInterval(0, 1L << 52);
    simulation.topic.stalledIntervals.put(stalled, true);
    var unusedFirst = send(producer, ClientSimulation.findKey(stalled), "stalled");
    for (int i = 0; i < 10_000; i++) {
      var unused = send(producer, "other-" + i, "v");
      simulation.runForMillis(1);
    }
    assertThat(simulation.cluster.produceConnections)
        .allMatch(connection -> connection.maxSpanCount < 150);
  }

  @Test
  void sharesConnectionsAndLookupsAmongProducerIds() {
    List<CompletableFuture<SendResult>> results = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      byte[] key = toBytes("key-" + i);
      results.add(
          simulation
              .client
              .createProducerAsync(TOPIC, "id-" + i)
              .thenCompose(producer -> producer.trySend(1, key, key)));
    }
    results.forEach(simulation::awaitResult);
    assertThat(simulation.topic.log).hasSize(5000);
    assertThat(simulation.cluster.produceConnections).hasSize(2);
    assertThat(simulation.cluster.controlRequests).hasSize(1);
  }

  @Test
  void reportsBrokerOutcomesAsErrors() {
    Producer producer = simulation.createProducer();
    simulation.cluster.forcedOutcome = ProduceOutcome.STALE_SEQUENCE;
    assertFailure(send(producer, LOWER_KEY, "a"), ErrorCode.STALE_SEQUENCE, Outcome.UNKNOWN);
    simulation.cluster.forcedOutcome = ProduceOutcome.TOO_MANY_PRODUCERS;
    assertFailure(send(producer, LOWER_KEY, "b"), ErrorCode.TOO_MANY_PRODUCERS, Outcome.NOT_STORED);
  }

  @Test
  void refusesOversizedKeysAndRecordsAtOnce() {
    Producer producer = simulation.createProducer();
    assertThatThrownBy(() -> send(producer, "k".repeat(1025), "").getNow(null))
        .hasMessageContaining("RECORD_TOO_LARGE: key of 1025 bytes exceeds the limit of 1024");
    assertThatThrownBy(() -> send(producer, "k", "x".repeat(1 << 20)).getNow(null))
        .hasMessageContaining(
            "RECORD_TOO_LARGE: record of 1048577 bytes exceeds the limit of 1048576");
  }

  @Test
  void failsSendsToDeletedTopicAndResolvesItsSuccessor() {
    Producer producer = simulation.createProducer();
    Admin admin = simulation.client.getAdmin();
    simulation.awaitResult(admin.deleteTopicAsync(TOPIC));
    assertThat(simulation.awaitFailure(simulation.client.createProducerAsync(TOPIC)).getCode())
        .isEqualTo(ErrorCode.TOPIC_NOT_FOUND);
    simulation.awaitResult(admin.createTopicAsync(TOPIC, 0, TopicSettings.getDefaultInstance()));
    simulation.awaitResult(send(simulation.createProducer(), LOWER_KEY, "new"));
    assertFailure(send(producer, LOWER_KEY, "a"), ErrorCode.TOPIC_NOT_FOUND, Outcome.UNKNOWN);
    assertFailure(send(producer, LOWER_KEY, "b"), ErrorCode.TOPIC_NOT_FOUND, Outcome.NOT_STORED);
    assertThat(simulation.cluster.topics.get(TOPIC).listValues()).containsExactly("new");
  }

  @Test
  void flushAndCloseWaitForStalledRecords() {
    Producer producer = simulation.createProducer();
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    var unusedStalled = send(producer, LOWER_KEY, "a");
    var unusedFlowing = send(producer, UPPER_KEY, "b");
    CompletableFuture<Void> flush = producer.flushAsync();
    CompletableFuture<Void> close = simulation.client.closeAsync();
    simulation.runForMillis(2000);
    assertThat(List.of(flush, close)).noneMatch(CompletableFuture::isDone);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);
    simulation.awaitResult(close);
    assertThat(flush).isCompleted();
    assertThat(simulation.topic.listValues()).containsExactly("b", "a");
    assertFailure(send(producer, UPPER_KEY, "c"), ErrorCode.CLOSED, Outcome.NOT_STORED);
    simulation.runForMillis(1000);
    assertThat(simulation.network.listConnections()).isEmpty();
  }

  private void assertFailure(
      CompletableFuture<SendResult> result, ErrorCode code, Outcome outcome) {
    SendException failure = (SendException) simulation.awaitFailure(result);
    assertThat(failure.getCode()).isEqualTo(code);
    assertThat(failure.getOutcome()).isEqualTo(outcome);
  }

  private static CompletableFuture<SendResult> send(Producer producer, String key, String value) {
    return producer.trySend(toBytes(key), toBytes(value));
  }
}
