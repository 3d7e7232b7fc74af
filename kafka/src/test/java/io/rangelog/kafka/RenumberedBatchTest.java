package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of clients that give a batch's sequence to another batch. */
class RenumberedBatchTest extends ProduceFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void regroupedRetryStoresNoRecordTwice(boolean isPartlyStored) {
    producerId = RENUMBERING_ID;
    cluster.holdSends(isPartlyStored ? new String[] {"a", "b", "c"} : new String[0]);
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, "a", "b", "c", "d"));
    ProduceHandler connection = openConnection();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendBatch(connection, 3, "d")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
    assertThat(cluster.listValues()).containsOnlyOnce("d");
  }

  @Test
  void producerContinuesInsideAStoredBatchAfterTheConflictTimeout() {
    producerId = RENUMBERING_ID;
    sendBatch(openConnection(), 0, "a", "b");
    ProduceHandler connection = openConnection(createListener(Duration.ZERO));

    assertThat(sendBatch(connection, 1, "c")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(sendBatch(connection, 1, "c")).isEqualTo(Errors.NONE);
    assertThat(sendBatch(connection, 2, "d")).isEqualTo(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b", "c", "d");
  }

  /** KafkaJS sends the same bytes for the retry of a record and for a second, equal record. */
  @Test
  void equalBatchWithALaterTimestampCountsAsARetry() {
    producerId = RENUMBERING_ID;
    sendBatch(openConnection(), 0, "heartbeat");
    timestamp++;

    assertThat(sendBatch(openConnection(), 0, "heartbeat-2"))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(sendBatch(openConnection(), 0, "heartbeat")).isEqualTo(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("heartbeat");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-acknowledged-record-dropped.md",
      withExceptions = AssertionError.class)
  void producerFromBeforeTheFinalizationLosesNoRecordWithAReusedSequence() {
    producerId = PLAIN_ID;
    sendBatch(openConnection(), 0, "unanswered");

    Errors error = sendBatch(openConnection(), 0, "other");

    assertThat(cluster.listValues().contains("other")).isEqualTo(error == Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-acknowledged-record-dropped.md",
      withExceptions = AssertionError.class)
  void delayedRequestOfKafkaJsIsStoredOnce() {
    producerId = RENUMBERING_ID;
    cluster.holdSends("delayed");
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, "delayed"));
    ProduceHandler connection = openConnection();
    sendBatch(connection, 0, "other");
    cluster.releaseSends();

    sendBatch(connection, 1, "delayed");

    assertThat(cluster.listValues()).doesNotHaveDuplicates();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/librdkafka-renumbered-batches.md",
      withExceptions = AssertionError.class)
  void batchThatLibrdkafkaRepeatsInANewEpochIsStoredOnce() {
    ProduceHandler paused = openConnection();
    sendBatch(paused, 0, "given-up");
    sendBatch(paused, 1, "unanswered");
    epoch++;

    sendBatch(openConnection(), 0, "unanswered");

    assertThat(cluster.listValues()).doesNotHaveDuplicates();
  }
}
