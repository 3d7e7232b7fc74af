package io.rangelog.kafka;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory, the duration and the offsets of Produce requests. */
@Execution(ExecutionMode.CONCURRENT)
class ProduceHandlerTest extends ProduceFixture {
  private static final String[] LARGE_BATCH =
      Collections.nCopies(15, "large" + " ".repeat(1_000_000)).toArray(String[]::new);

  private final ListenerContext listener = createListener();

  @Test
  void requestThatExpandsBeyondTheBudgetWaitsForItsEarlierBatches() throws InterruptedException {
    timeoutMillis = 60_000;
    TopicProduceData[] batches =
        IntStream.range(0, 12)
            .mapToObj(index -> createBatch("topic-" + index, 0, LARGE_BATCH))
            .toArray(TopicProduceData[]::new);
    cluster.holdSends("large");
    ProduceHandler connection = openConnection(listener);
    CompletableFuture<Object> errors = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .start(() -> errors.complete(listErrors(startRequest(connection, batches))));
    while (Stream.of(thread.getStackTrace())
        .noneMatch(frame -> frame.getMethodName().equals("waitForBytes"))) {
      assertThat(thread.join(Duration.ofMillis(10))).as("the request has ended").isFalse();
    }
    assertThat(getChargedBytes()).isLessThan(listener.config().memory().getKafkaRequestBytes());

    cluster.releaseSends();

    assertThat(errors.join()).isEqualTo(Collections.nCopies(batches.length, NONE));
    connection.close();
    assertThat(getChargedBytes()).isZero();
  }

  @Test
  void newProducerEvictsThoseOfIdleConnections() {
    ProduceHandler idle = openConnection(listener);
    // Long names fill the pool with fewer producers.
    String prefix = "x".repeat(30_000);
    for (int index = 0; index < 3000; index++) {
      assertThat(listErrors(startRequest(idle, createBatch(prefix + index, 0, "a"))))
          .containsExactly(NONE);
    }

    assertThat(
            listErrors(
                startRequest(openConnection(listener), createBatch(prefix + "other", 0, "b"))))
        .containsExactly(NONE);
    assertThat(listErrors(startRequest(idle, createBatch(prefix + 0, 1, "c"))))
        .containsExactly(NONE);
  }

  @Test
  void stalledTopicsOfOneTokenLeaveMemoryForAnother() {
    MemoryPool pool = listener.memory().payloads;
    for (int index = 0; index < 10_000; index++) {
      var _ = pool.tryReserveBytes(new MemoryPool.TopicOwner("stalled", "t" + index), 64 << 10);
    }

    assertThat(pool.tryReserveBytes(new MemoryPool.TopicOwner("other", TOPIC), 1 << 20))
        .isNotNull();
  }

  @Test
  void requestWithoutBatchesGetsARetriableError() {
    assertThat(listErrors(startRequest(openConnection()))).containsExactly(NOT_ENOUGH_REPLICAS);
  }

  @Test
  void requestEndsWithinItsTimeout() {
    cluster.holdSends("slow");

    assertThat(sendBatch(openConnection(listener), 0, "slow")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void batchOutlastsItsTimeoutWhileItsTopicStoresOthers() {
    timeoutMillis = 5000;
    cluster.holdSends("queued");
    var response = startRequest(openConnection(listener), createBatch(TOPIC, 0, "queued"));
    var stalled = startRequest(openConnection(listener), createBatch("stalled", 0, "queued"));
    producerId++;
    ProduceHandler other = openConnection(listener);
    for (int sequence = 0; !stalled.isDone(); sequence++) {
      sendBatch(other, sequence, "stored");
      Deadline.createAfter(Duration.ofMillis(100)).awaitCompletion(stalled);
    }
    cluster.releaseSends();

    assertThat(listErrors(stalled)).containsExactly(NOT_LEADER_OR_FOLLOWER);
    assertThat(listErrors(response)).containsExactly(NONE);
  }

  @Test
  void unavailableKeysEndARequestEarlyAndMoveItsTopic() {
    timeoutMillis = Integer.MAX_VALUE;
    cluster.holdSends("unavailable");
    cluster.hasAllLeaders = false;
    ProduceHandler connection = openConnection(listener);

    assertThat(
            listErrors(
                startRequest(
                        connection,
                        createBatch(TOPIC, 0, "unavailable"),
                        createBatch("other", 0, "available"))
                    .orTimeout(30, TimeUnit.SECONDS)))
        .containsExactly(NOT_LEADER_OR_FOLLOWER, NONE);
    assertThat(listener.unavailableBatches().hasEventWithin(TOPIC, Duration.ofHours(1))).isTrue();
    assertThat(listener.unavailableBatches().hasEventWithin("other", Duration.ofHours(1)))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java,-1", "librdkafka,-3", "confluent-kafka-python,-3", "sarama,-1"})
  void noRecordGetsAValidOffset(String softwareName, long expectedBaseOffset) {
    ClientSoftware software =
        ClientSoftware.fromRequest(
            new ApiVersionsRequestData().setClientSoftwareName(softwareName));

    var response =
        openConnection()
            .handleRequest(createRequest(createBatch(TOPIC, 0, "a", "b", "c")), software);

    assertThat(
            response
                .join()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .baseOffset())
        .isEqualTo(expectedBaseOffset);
  }

  private long getChargedBytes() {
    return listener.config().memory().sharedHeap().getChargedBytes();
  }
}
