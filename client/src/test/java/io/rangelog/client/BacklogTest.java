package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that wait in the client for a quota or a slow leader. */
class BacklogTest {
  private static final int VALUE_BYTES = 16 << 10;
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int TOPIC_COUNT = 64;
  private static final int RECORDS_PER_TOPIC = 200;

  private final ClientSimulation simulation =
      new ClientSimulation(
          1,
          builder ->
              builder
                  .setConnectionWindowBytes(VALUE_BYTES)
                  .setSendTimeout(Duration.ofMillis(TIMEOUT_MILLIS)));
  private final Producer producer = simulation.createProducer();

  @ParameterizedTest
  @ValueSource(ints = {200, 2 * TIMEOUT_MILLIS})
  void quotaPausesFailNoSend(int pauseMillis) {
    simulation.cluster.quotaPauseMillis = pauseMillis;
    simulation.cluster.commitDelayNanos = Duration.ofMillis(200).toNanos();
    List<CompletableFuture<SendResult>> sends = sendRecords(LOWER_KEY, 50);

    simulation.runForMillis(48L * pauseMillis);
    assertThat(sends.get(sends.size() - 1)).isNotDone();

    sends.forEach(send -> assertThat(simulation.awaitResult(send)).isEqualTo(SendResult.APPENDED));
  }

  @Test
  void timeoutContinuesAfterTheLastQuotaPause() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    CompletableFuture<SendResult> stalledSend = sendRecords(LOWER_KEY, 1).get(0);
    simulation.runForMillis(TIMEOUT_MILLIS / 2);
    simulation.cluster.quotaPauseMillis = 10_000;
    sendRecords(UPPER_KEY, 1);
    simulation.runForMillis(1000);
    simulation.cluster.quotaPauseMillis = 0;

    simulation.runForMillis(10_000);
    assertThat(stalledSend).isNotDone();

    simulation.runForMillis(TIMEOUT_MILLIS / 2 + 500);
    assertThat(stalledSend).isCompletedExceptionally();
  }

  @Test
  void reroutedRecordPrecedesTheNewerBacklogOfItsNewLeader() {
    simulation.topic.moveInterval(LOWER_HALF, 1);
    simulation.topic.moveInterval(ClientSimulation.UPPER_HALF, 2);
    simulation.awaitResult(sendRecords(LOWER_KEY, 1).get(0));
    simulation.awaitResult(sendRecords(UPPER_KEY, 1).get(0));
    simulation.cluster.commitDelayNanos = Duration.ofMillis(100).toNanos();

    CompletableFuture<SendResult> oldestSend = sendRecords(LOWER_KEY, 1).get(0);
    simulation.runForMillis(10);
    List<CompletableFuture<SendResult>> backlog = sendRecords(UPPER_KEY, 30);
    simulation.topic.moveInterval(LOWER_HALF, 2);

    simulation.awaitResult(oldestSend);
    assertThat(backlog.get(5)).isNotDone();
  }

  @Test
  void backlogsOfManyTopicsTakeTurnsWithLargeRequests() {
    simulation.cluster.commitDelayNanos = Duration.ofMillis(20).toNanos();

    sendToManyTopics().forEach(simulation::awaitResult);

    // Equal shares of the window would hold two records each.
    assertThat(simulation.listFrames(FrameType.PRODUCE))
        .hasSizeLessThan(TOPIC_COUNT * RECORDS_PER_TOPIC / 20);
  }

  @Test
  void quietTopicPrecedesTheBacklogsOfManyTopics() {
    simulation.cluster.commitDelayNanos = Duration.ofMillis(20).toNanos();
    List<CompletableFuture<SendResult>> backlog = sendToManyTopics();
    simulation.runForMillis(500);

    for (int count = 0; count < 5; count++) {
      CompletableFuture<SendResult> send = producer.trySend(toBytes(LOWER_KEY), new byte[100]);
      simulation.runForMillis(45);
      assertThat(send).isCompleted();
    }
    assertThat(backlog).anyMatch(send -> !send.isDone());
  }

  private List<CompletableFuture<SendResult>> sendToManyTopics() {
    List<Producer> producers = new ArrayList<>();
    for (int index = 0; index < TOPIC_COUNT; index++) {
      simulation.cluster.createTopic("topic-" + index);
      producers.add(
          simulation.awaitResult(simulation.client.createProducerAsync("topic-" + index)));
    }
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int count = 0; count < RECORDS_PER_TOPIC; count++) {
      producers.forEach(other -> sends.add(other.trySend(toBytes(LOWER_KEY), new byte[100])));
    }
    return sends;
  }

  private List<CompletableFuture<SendResult>> sendRecords(String key, int recordCount) {
    return Stream.generate(() -> producer.trySend(toBytes(key), new byte[VALUE_BYTES]))
        .limit(recordCount)
        .toList();
  }
}
