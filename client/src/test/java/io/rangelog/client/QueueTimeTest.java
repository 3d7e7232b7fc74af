package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.produce.SendTimeoutControl;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The send timeout of records that wait behind a window which takes 20 s to pass them all. */
class QueueTimeTest {
  private static final int WINDOW_BYTES = 16 << 10;
  private static final int TIMEOUT_MILLIS = 4000;

  private final ClientSimulation simulation =
      new ClientSimulation(
          1,
          builder ->
              builder
                  .setConnectionWindowBytes(WINDOW_BYTES)
                  .setSendTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
  private final Producer producer = simulation.createProducer();

  @Test
  void timeoutIncludesTheQueueTimeByDefault() {
    List<CompletableFuture<SendResult>> sends = sendBacklog();

    simulation.runForMillis(TIMEOUT_MILLIS + 250);

    assertThat(sends.get(sends.size() - 1)).isCompletedExceptionally();
  }

  @Test
  void recordsOfASlowLeaderDoNotTimeOutBehindEachOther() {
    ((SendTimeoutControl) producer).excludeQueueTime();
    List<CompletableFuture<SendResult>> sends = sendBacklog();

    simulation.runForMillis(2 * TIMEOUT_MILLIS);
    assertThat(sends.get(sends.size() - 1)).isNotDone();

    sends.forEach(send -> assertThat(simulation.awaitResult(send)).isEqualTo(SendResult.APPENDED));
  }

  @Test
  void queuedRecordsTimeOutOnceTheAcknowledgementsStop() {
    ((SendTimeoutControl) producer).excludeQueueTime();
    List<CompletableFuture<SendResult>> sends = sendBacklog();
    simulation.runForMillis(2 * TIMEOUT_MILLIS);

    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    simulation.runForMillis(TIMEOUT_MILLIS + 1000);

    assertThat(sends).allMatch(CompletableFuture::isDone);
    assertThat(simulation.awaitFailure(sends.get(sends.size() - 1)).getCode())
        .isEqualTo(ErrorCode.TIMEOUT);
  }

  private List<CompletableFuture<SendResult>> sendBacklog() {
    simulation.cluster.commitDelayNanos = Duration.ofMillis(200).toNanos();
    return Stream.generate(
            () -> producer.trySend(ClientSimulation.toBytes(LOWER_KEY), new byte[WINDOW_BYTES]))
        .limit(100)
        .toList();
  }
}
