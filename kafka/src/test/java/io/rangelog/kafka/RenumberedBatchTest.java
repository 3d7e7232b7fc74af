package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of clients that give a batch's sequence to another batch. */
class RenumberedBatchTest extends ProduceFixture {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-acknowledged-record-dropped.md",
      withExceptions = AssertionError.class)
  void producerFromBeforeTheFinalizationLosesNoRecordWithAReusedSequence() {
    producerId = ProducerIds.createPlainId();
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
