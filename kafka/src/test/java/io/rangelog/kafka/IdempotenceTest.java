package io.rangelog.kafka;

import static org.apache.kafka.common.protocol.Errors.MESSAGE_TOO_LARGE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_PRODUCER_ID;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_SERVER_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.SpanSet;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledgement means that this record is stored, once and in order. */
@Execution(ExecutionMode.CONCURRENT)
class IdempotenceTest extends ProduceFixture {

  @Test
  void newConnectionsContinueWithoutAnError() {
    producerId = RENUMBERING_ID;
    for (int sequence = 0; sequence < 20; sequence += 2) {
      assertThat(sendBatch(openConnection(), sequence, "a", "b")).isEqualTo(NONE);
    }
    assertThat(cluster.listValues()).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherBatchWithAStoredSequenceIsRefused(boolean reconnects) {
    producerId = RENUMBERING_ID;
    ProduceHandler first = openConnection();
    sendBatch(first, 0, "picked-up");
    ProduceHandler second = reconnects ? openConnection() : first;

    assertThat(sendBatch(second, 0, "sorted")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(sendBatch(second, 0, "sorted", "loaded")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    timestamp++;
    assertThat(sendBatch(second, 0, "picked-up")).isEqualTo(NONE);
    assertThat(sendBatch(second, 1, "sorted")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("picked-up", "sorted");
  }

  @Test
  void newConnectionContinuesWhileCommitsAreSlow() {
    producerId = RENUMBERING_ID;
    timeoutMillis = 30_000;
    cluster.commitDelay = Duration.ofMillis(1100);

    assertThat(sendBatch(openConnection(), 0, "a")).isEqualTo(NONE);
    assertThat(sendBatch(openConnection(), 0, "a")).isEqualTo(NONE);
    assertThat(sendBatch(openConnection(), 1, "b")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }

  @Test
  void clientWithExactRetriesContinuesWhileCommitsOutlastAnAdmission() {
    timeoutMillis = 30_000;
    sendBatch(openConnection(), 0, "a");
    cluster.commitDelay = Duration.ofSeconds(6);
    ProduceHandler connection = openConnection();

    assertThat(sendBatch(connection, 1, "b")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(sendBatch(connection, 1, "b")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }

  @Test
  void openConnectionContinuesWhileALeaderIsMissing() throws InterruptedException {
    producerId = RENUMBERING_ID;
    ListenerContext listener = createListener();
    ProduceHandler connection = openConnection(listener);
    sendBatch(connection, 0, "a");
    cluster.hasAllLeaders = false;
    Thread.sleep(FingerprintSequencer.RECHECK_TIMEOUT);
    assertThat(sendBatch(connection, 1, "b")).isEqualTo(NONE);

    cluster.hasAllLeaders = true;
    sendBatch(openConnection(listener), 2, "c");
    // Only the missing leader has the other connection's batch.
    cluster.commitDelay = Duration.ofHours(1);
    assertThat(sendBatch(connection, 2, "d")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.listValues()).containsExactly("a", "b", "c");
  }

  @Test
  void repeatedBatchOfAPlainIdIsAcceptedAtOnce() {
    producerId = PLAIN_ID;
    ProduceHandler connection = openConnection();

    assertThat(sendBatch(connection, 0, "a", "b")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 2, "c")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 0, "a", "b")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b", "c");
  }

  @Test
  void producerContinuesAfterItHasGivenAStoredBatchUp() {
    producerId = RENUMBERING_ID;
    ListenerContext listener = createListener(/* conflictTimeout= */ Duration.ZERO);
    sendBatch(openConnection(listener), 0, "unanswered");
    assertThat(sendBatch(openConnection(listener), 0, "b")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    ProduceHandler connection = openConnection(listener);

    assertThat(sendBatch(connection, 0, "c", "d")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 2, "unanswered")).isEqualTo(UNKNOWN_SERVER_ERROR);
    assertThat(sendBatch(connection, 2, "e")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("unanswered", "c", "d", "e");
  }

  @Test
  void otherBatchIsStoredIfTheFirstHasNotArrived() {
    producerId = RENUMBERING_ID;
    cluster.holdSends("late");
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, "late"));
    cluster.afterLookup = cluster::releaseSends;

    assertThat(sendBatch(openConnection(), 0, "other")).isEqualTo(NONE);
    assertThat(sendBatch(openConnection(), 0, "other")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("late", "other");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openConnectionRefusesASequenceThatAnotherHasUsed(boolean isSameListener)
      throws InterruptedException {
    producerId = RENUMBERING_ID;
    ListenerContext listener = createListener();
    ProduceHandler first = openConnection(listener);
    sendBatch(first, 0, "created");
    try (ProduceHandler second = isSameListener ? openConnection(listener) : openConnection()) {
      sendBatch(second, 1, "picked-up");
    }
    Thread.sleep(isSameListener ? Duration.ZERO : FingerprintSequencer.RECHECK_TIMEOUT);

    assertThat(sendBatch(first, 1, "sorted")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void runKeepsRetiringAcrossLookups() throws InterruptedException {
    producerId = RENUMBERING_ID;
    ProduceHandler connection = openConnection();
    for (int sequence = 0; sequence < 8; sequence++) {
      Thread.sleep(FingerprintSequencer.RECHECK_TIMEOUT);
      sendBatch(connection, sequence, "a");
    }
    // One retired span, and the records and the declaration of five batches.
    assertThat(getSpans().getSpanCount()).isEqualTo(11);
  }

  @Test
  void batchWaitsForTheSendsOfItsListener() {
    producerId = RENUMBERING_ID;
    ListenerContext listener = createListener();
    cluster.holdSends("late");
    var _ = startRequest(openConnection(listener), createBatch(TOPIC, 0, "late"));

    assertThat(sendBatch(openConnection(listener), 0, "other")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.listValues()).isEmpty();
  }

  @Test
  void repetitionCompletesAPartlyStoredBatch() {
    cluster.holdSends("b");
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, "a", "b", "c"));
    cluster.holdSends();

    assertThat(sendBatch(openConnection(), 0, "a", "b", "c")).isEqualTo(NONE);
    cluster.releaseSends();
    assertThat(cluster.listValues()).containsExactly("a", "c", "b");
  }

  @Test
  void batchWaitsForEveryEarlierOne() {
    ProduceHandler first = openConnection();
    cluster.holdSends("a");
    var _ = startRequest(first, createBatch(TOPIC, 0, "a", "b"));
    var _ = startRequest(first, createBatch(TOPIC, 2, "c"));
    assertThat(sendBatch(openConnection(), 3, "d")).isEqualTo(NOT_ENOUGH_REPLICAS);
    cluster.afterLookup = cluster::releaseSends;
    timeoutMillis = 30_000;

    assertThat(sendBatch(openConnection(), 3, "d")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("b", "c", "a", "d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAllBatchesAfterAGapUntilTheFirstIsRepeated(boolean isPlain) {
    producerId = isPlain ? PLAIN_ID : EXACT_ID;
    ProduceHandler connection = openConnection();

    assertThat(sendBatch(connection, 20, "a")).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(connection, 21, "b")).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(connection, 20, "a")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 21, "b")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 23, "d")).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAProducerThatRepeatedItsRefusedBatchAtAnotherListener(boolean isPlain) {
    producerId = isPlain ? PLAIN_ID : EXACT_ID;
    ProduceHandler connection = openConnection();
    assertThat(sendBatch(connection, 20, "a")).isEqualTo(NOT_ENOUGH_REPLICAS);

    assertThat(sendBatch(connection, 100, "b")).isEqualTo(NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(connection, 100, "b")).isEqualTo(NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAnEarlierBatchThatFailedAtAnotherListener(boolean isPlain) {
    producerId = isPlain ? PLAIN_ID : EXACT_ID;
    ProduceHandler connection = openConnection();
    assertThat(sendBatch(connection, 20, "b")).isEqualTo(NOT_ENOUGH_REPLICAS);

    assertThat(sendBatch(connection, 19, "a")).isEqualTo(NONE);
    assertThat(sendBatch(connection, 20, "b")).isEqualTo(NONE);
  }

  @Test
  void batchBehindAFailedRepetitionIsNoRepetition() {
    ProduceHandler connection = openConnection();
    sendBatch(connection, 20, "a");
    sendBatch(connection, 21, "b");
    cluster.hasAllLeaders = false;
    assertThat(sendBatch(connection, 20, "a")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
    cluster.hasAllLeaders = true;

    assertThat(sendBatch(connection, 21, "b")).isEqualTo(NOT_ENOUGH_REPLICAS);
  }

  @Test
  void incompleteLookupAdmitsOnlyAClientWithExactRetries() {
    cluster.hasAllLeaders = false;
    assertThat(sendBatch(openConnection(), 0, "java")).isEqualTo(NONE);

    producerId = RENUMBERING_ID;
    assertThat(sendBatch(openConnection(), 0, "kafkajs")).isEqualTo(NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void wrappedEpochEndsEvenIfItsRecordsAreEqual() {
    sendBatch(openConnection(), 0, "heartbeat");
    timestamp++;
    ProduceHandler connection = openConnection();

    assertThat(sendBatch(connection, 0, "heartbeat")).isEqualTo(UNKNOWN_PRODUCER_ID);
    assertThat(sendBatch(connection, 1, "later")).isEqualTo(UNKNOWN_PRODUCER_ID);
    epoch++;
    assertThat(sendBatch(connection, 0, "heartbeat")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("heartbeat", "heartbeat");
  }

  @Test
  void longRunKeepsSixSpansAndItsLastFiveBatchesRepeatable() {
    ProduceHandler connection = openConnection();
    for (int sequence = 0; sequence < 1000; sequence++) {
      sendBatch(connection, sequence, "v" + sequence);
    }
    assertThat(getSpans().getSpanCount()).isEqualTo(6);

    // The Java client continues at another listener while responses of the former are due.
    ProduceHandler second = openConnection();
    for (int sequence = 1000; sequence < 1100; sequence++) {
      assertThat(sendBatch(second, sequence, "v" + sequence)).isEqualTo(NONE);
    }
    for (int sequence = 995; sequence < 1000; sequence++) {
      assertThat(sendBatch(second, sequence, "v" + sequence)).isEqualTo(NONE);
    }
    assertThat(cluster.listValues()).hasSize(1100);
    assertThat(getSpans().getSpanCount()).isEqualTo(12);
  }

  @Test
  void duplicateOfARetiredSlotIsNoAcknowledgement() {
    ProduceHandler delayed = openConnection();
    sendBatch(delayed, 0, "first");
    ProduceHandler connection = openConnection();
    for (int sequence = 1; sequence < 10; sequence++) {
      sendBatch(connection, sequence, "v" + sequence);
    }

    assertThat(sendBatch(delayed, 1, "other")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void forgottenBatchFailsAndItsSuccessorContinues() {
    sendBatch(openConnection(), 0, "a");
    cluster.staleFloor = getSpans().getEnd();

    assertThat(sendBatch(openConnection(), 0, "a")).isEqualTo(UNKNOWN_SERVER_ERROR);
    assertThat(sendBatch(openConnection(), 1, "b")).isEqualTo(NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sequencesWrapWithoutAnError(boolean restartsAtZero) {
    producerId = RENUMBERING_ID;
    sendBatch(openConnection(), 0, "a");
    // Two accepted gaps stand for the records in between.
    ProduceHandler connection = openConnection();
    for (int sequence : new int[] {(1 << 30) - 1, Integer.MAX_VALUE - 5}) {
      assertThat(sendBatch(connection, sequence, "skip")).isEqualTo(NOT_ENOUGH_REPLICAS);
      assertThat(sendBatch(connection, sequence, "skip")).isEqualTo(NONE);
    }
    for (int sequence = Integer.MAX_VALUE - 4; sequence < Integer.MAX_VALUE; sequence++) {
      assertThat(sendBatch(connection, sequence, "b")).isEqualTo(NONE);
    }
    assertThat(sendBatch(openConnection(), Integer.MAX_VALUE, "c", "d", "e")).isEqualTo(NONE);

    int nextSequence = restartsAtZero ? 0 : 2;
    assertThat(sendBatch(openConnection(), nextSequence, "a")).isEqualTo(NONE);
    assertThat(sendBatch(openConnection(), nextSequence, "a")).isEqualTo(NONE);
    assertThat(sendBatch(openConnection(), nextSequence + 1, "f")).isEqualTo(NONE);
    assertThat(cluster.listValues()).endsWith("e", "a", "f");
  }

  @Test
  void requestWithARefusedBatchStoresNothingUnlessRetriesAreExact() {
    String oversized = " ".repeat(1 << 20);
    producerId = RENUMBERING_ID;
    var valid = createBatch(TOPIC, 0, "kafkajs");
    assertThat(listErrors(startRequest(openConnection(), valid, createBatch("big", 0, oversized))))
        .containsExactly(MESSAGE_TOO_LARGE, NOT_ENOUGH_REPLICAS);

    producerId = EXACT_ID;
    valid = createBatch(TOPIC, 0, "java");
    assertThat(listErrors(startRequest(openConnection(), valid, createBatch("big", 0, oversized))))
        .containsExactly(MESSAGE_TOO_LARGE, NONE);
    assertThat(cluster.listValues()).containsExactly("java");
  }

  @Test
  void permanentErrorPrecedesTheOthers() {
    producerId = RENUMBERING_ID;
    sendBatch(openConnection(), 0, "a");

    assertThat(
            listErrors(
                startRequest(
                    openConnection(), createBatch("other", 0, "b"), createBatch(TOPIC, 0, "c"))))
        .containsExactly(OUT_OF_ORDER_SEQUENCE_NUMBER, NOT_ENOUGH_REPLICAS);
  }

  @Test
  void plainIdRefusesAWholeRequestAndKeepsItsSequences() {
    producerId = PLAIN_ID;
    // As a listener of release 0.3.0 has stored them.
    getSpans().add(0, 10);
    ProduceHandler connection = openConnection();

    for (var expected : List.of(NOT_ENOUGH_REPLICAS, NONE)) {
      assertThat(
              listErrors(
                  startRequest(
                      connection,
                      createBatch(TOPIC, 10, "stored", "new"),
                      createBatch("other", 0, "first"))))
          .containsExactly(expected, expected);
    }
    assertThat(cluster.listValues()).containsExactly("new", "first");
  }

  @Test
  void idFromAfterALossStatesItsFirstUse() {
    long nowSeconds = 1_800_000_003;
    producerId = ProducerIds.createDatedId(/* hasExactRetries= */ true, nowSeconds);

    assertThat(sendBatch(openConnection(), 0, "a")).isEqualTo(NONE);
    assertThat(ProducerIds.hasExactRetries(producerId)).isTrue();
    assertThat(cluster.getSpans(TOPIC, "kafka-" + producerId + "-0-0~since-1800000000").isEmpty())
        .isFalse();
  }

  /** Listeners of all releases must agree on these. */
  @Test
  void nativeSequencesAreAStoredFormat() {
    producerId = 0x2dbe_9800_0000_0001L;
    sendBatch(openConnection(), 0, "a", "b");
    assertThat(getSpans().toString()).isEqualTo("[7372009..7372010, 9839864..9839865]");

    producerId = 0x2dbe_9c00_0000_0001L;
    timestamp = 1234;
    sendBatch(openConnection(), 0, "a", "b");
    assertThat(getSpans().toString()).isEqualTo("[2882095..2882096]");
  }

  private SpanSet getSpans() {
    return cluster.getSpans(TOPIC, "kafka-" + producerId + "-0-" + epoch);
  }
}
