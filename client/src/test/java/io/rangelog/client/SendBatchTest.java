package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.produce.BatchProducer;
import io.rangelog.client.produce.SendBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.ProduceOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendBatchTest {
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int WINDOW_BYTES = 1000;

  private final ClientSimulation simulation =
      new ClientSimulation(
          1,
          builder ->
              builder
                  .setConnectionWindowBytes(WINDOW_BYTES)
                  .setSendTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
  private final BatchProducer producer = (BatchProducer) simulation.createProducer();
  private final SendBatch batch = new SendBatch();

  @Test
  void timeoutFailsTheLaterRecordsOfItsKeyAndBatchOnly() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    CompletableFuture<SendResult> first = sendRecord(batch, LOWER_KEY, "first");
    simulation.runForMillis(TIMEOUT_MILLIS - 500);
    CompletableFuture<SendResult> waiting = sendRecord(batch, LOWER_KEY, "waiting");
    CompletableFuture<SendResult> other = sendRecord(new SendBatch(), LOWER_KEY, "other batch");

    assertThat(simulation.awaitFailure(first).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);

    assertStopped(waiting, SendException.Outcome.NOT_STORED);
    assertStopped(sendRecord(batch, LOWER_KEY, "later"), SendException.Outcome.NOT_STORED);
    simulation.awaitResult(other);
    simulation.awaitResult(sendRecord(batch, UPPER_KEY, "other key"));
    assertThat(simulation.readToEnd(StartPosition.earliest()))
        .containsExactlyInAnyOrder("other batch", "other key");
  }

  @Test
  void refusalFailsTheQueuedRecordsAndKeepsTheAnswersOfTransmittedOnes() {
    simulation.awaitResult(sendRecord(batch, LOWER_KEY, "stored"));
    simulation.cluster.forcedOutcome = ProduceOutcome.DISK_FULL;
    CompletableFuture<SendResult> first = sendRecord(batch, LOWER_KEY, "first");
    CompletableFuture<SendResult> transmitted =
        sendRecord(batch, LOWER_KEY, "v".repeat(2 * WINDOW_BYTES));
    CompletableFuture<SendResult> queued = sendRecord(batch, LOWER_KEY, "queued");

    for (CompletableFuture<SendResult> send : List.of(first, transmitted)) {
      SendException failure = (SendException) simulation.awaitFailure(send);
      assertThat(failure.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
      assertThat(failure.getOutcome()).isEqualTo(SendException.Outcome.NOT_STORED);
    }
    simulation.cluster.forcedOutcome = null;

    assertStopped(queued, SendException.Outcome.NOT_STORED);
    assertThat(simulation.readToEnd(StartPosition.earliest())).containsExactly("stored");
  }

  @Test
  void transmittedRecordIsNotResentAfterAnEarlierOneHasFailed() {
    simulation.awaitResult(sendRecord(batch, LOWER_KEY, "stored"));
    simulation.cluster.commitDelayNanos = Duration.ofMillis(2 * TIMEOUT_MILLIS).toNanos();
    CompletableFuture<SendResult> first = sendRecord(batch, LOWER_KEY, "first");
    simulation.runForMillis(TIMEOUT_MILLIS - 500);
    int frameCount = simulation.listFrames(FrameType.PRODUCE).size();
    CompletableFuture<SendResult> second = sendRecord(batch, LOWER_KEY, "second");
    assertThat(simulation.awaitFailure(first).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(second).isNotDone();

    simulation.cluster.commitDelayNanos = 0;
    simulation.network.resetConnections(info -> true);

    assertStopped(second, SendException.Outcome.UNKNOWN);
    assertThat(simulation.listFrames(FrameType.PRODUCE)).hasSize(frameCount + 1);
  }

  @Test
  void oversizedRecordFailsOnlyTheLaterRecordsOfItsKey() {
    CompletableFuture<SendResult> earlier = sendRecord(batch, LOWER_KEY, "earlier");
    CompletableFuture<SendResult> oversized =
        sendRecord(batch, LOWER_KEY, "v".repeat(Limits.MAX_RECORD_BYTES));

    assertStopped(sendRecord(batch, LOWER_KEY, "later"), SendException.Outcome.NOT_STORED);
    assertThat(simulation.awaitFailure(oversized).getCode()).isEqualTo(ErrorCode.RECORD_TOO_LARGE);
    simulation.awaitResult(earlier);
    simulation.awaitResult(sendRecord(batch, UPPER_KEY, "other key"));
  }

  private CompletableFuture<SendResult> sendRecord(SendBatch target, String key, String value) {
    return producer.sendInBatch(target, 0, toBytes(key), toBytes(value), List.of());
  }

  private void assertStopped(CompletableFuture<SendResult> send, SendException.Outcome outcome) {
    SendException failure = (SendException) simulation.awaitFailure(send);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.PRODUCER_STOPPED);
    assertThat(failure.getOutcome()).isEqualTo(outcome);
  }
}
