package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProduceOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StopOnFailureTest {
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int BUFFER_BYTES = 64 << 10;

  private final ClientSimulation simulation =
      new ClientSimulation(
          1,
          builder ->
              builder
                  .setSendBufferBytes(BUFFER_BYTES)
                  .setConnectionWindowBytes(1)
                  .setSendTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
  private final Producer producer =
      simulation.awaitResult(
          simulation.client.createProducerAsync(
              ClientSimulation.TOPIC, ProducerOptions.createDefault().withStopOnFailure(true)));

  @Test
  void timeoutFailsTheLaterRecordsOfItsProducerOnly() {
    Producer otherProducer = simulation.createProducer();
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    CompletableFuture<SendResult> first = sendRecord(LOWER_KEY);
    simulation.runForMillis(TIMEOUT_MILLIS - 500);
    CompletableFuture<SendResult> second = sendRecord(LOWER_KEY);
    CompletableFuture<SendResult> other = otherProducer.trySend(toBytes(LOWER_KEY), new byte[1]);

    assertThat(simulation.awaitFailure(first).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);

    assertStopped(List.of(second, sendRecord(UPPER_KEY)));
    simulation.awaitResult(other);
    assertThat(simulation.topic.log).hasSize(1);
    assertThat(simulation.awaitFailure(producer.flushAsync()).getCode())
        .isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void refusalByTheLeaderFailsTheQueuedRecords() {
    simulation.cluster.forcedOutcome = ProduceOutcome.DISK_FULL;
    CompletableFuture<SendResult> first = sendRecord(LOWER_KEY);
    CompletableFuture<SendResult> second = sendRecord(LOWER_KEY);

    assertThat(simulation.awaitFailure(first).getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    simulation.cluster.forcedOutcome = null;

    assertStopped(List.of(second));
    simulation.runForMillis(1000);
    assertThat(simulation.topic.log).isEmpty();
  }

  /** Failing an earlier record could leave a gap before a later one of its key that is sent. */
  @Test
  void earlierWaitingRecordsOutlastTheFailureOfAnotherKey() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    List<CompletableFuture<SendResult>> earlier =
        List.of(sendRecord(LOWER_KEY), sendRecord(LOWER_KEY), sendRecord(LOWER_KEY));
    simulation.runForMillis(200);
    simulation.cluster.forcedOutcome = ProduceOutcome.DISK_FULL;
    assertThat(simulation.awaitFailure(sendRecord(UPPER_KEY))).isNotNull();
    simulation.cluster.forcedOutcome = null;
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);

    earlier.forEach(simulation::awaitResult);

    assertStopped(List.of(sendRecord(LOWER_KEY)));
    assertThat(simulation.topic.log).hasSize(3);
  }

  @Test
  void oversizedRecordFailsOnlyTheSendsAfterIt() {
    CompletableFuture<SendResult> earlier = sendRecord(LOWER_KEY);
    CompletableFuture<SendResult> oversized = sendRecord("k".repeat(2000));

    assertStopped(List.of(sendRecord(LOWER_KEY)));
    assertThat(simulation.awaitFailure(oversized).getCode()).isEqualTo(ErrorCode.RECORD_TOO_LARGE);
    assertThat(simulation.awaitResult(earlier)).isEqualTo(SendResult.APPENDED);
  }

  @Test
  void fullBufferInTrySendDoesNotStopTheProducer() {
    CompletableFuture<SendResult> large =
        producer.trySend(toBytes(LOWER_KEY), new byte[BUFFER_BYTES]);
    assertThat(simulation.awaitFailure(sendRecord(LOWER_KEY)).getCode())
        .isEqualTo(ErrorCode.BUFFER_FULL);
    simulation.awaitResult(large);
    simulation.runForMillis(1);

    assertThat(simulation.awaitResult(sendRecord(LOWER_KEY))).isEqualTo(SendResult.APPENDED);
  }

  private CompletableFuture<SendResult> sendRecord(String key) {
    return producer.trySend(toBytes(key), new byte[1]);
  }

  private void assertStopped(List<CompletableFuture<SendResult>> sends) {
    for (CompletableFuture<SendResult> send : sends) {
      SendException failure = (SendException) simulation.awaitFailure(send);
      assertThat(failure.getCode()).isEqualTo(ErrorCode.PRODUCER_STOPPED);
      assertThat(failure.getOutcome()).isEqualTo(SendException.Outcome.NOT_STORED);
    }
  }
}
