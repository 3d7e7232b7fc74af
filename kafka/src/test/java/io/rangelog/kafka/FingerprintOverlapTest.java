package io.rangelog.kafka;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_SERVER_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two different batches have the same Kafka sequence, and their native sequences overlap. */
class FingerprintOverlapTest extends ProduceFixture {
  private static final String[] LARGE_BATCH =
      Collections.nCopies(20_000, "large").toArray(String[]::new);

  private final BatchDecoder decoder = new BatchDecoder(createListener().memory());
  private String overlappingValue;

  @BeforeEach
  void findOverlappingValue() {
    producerId = RENUMBERING_ID;
    BatchSpan large = computeSpan(LARGE_BATCH);
    overlappingValue =
        IntStream.range(0, 100_000)
            .mapToObj(Integer::toString)
            .filter(value -> large.overlapsBatch(computeSpan(value)))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void batchInsideAStoredOneIsRefusedEvenAfterTheConflictTimeout() {
    sendBatch(openConnection(), 0, LARGE_BATCH);
    ProduceHandler connection = openConnection(createListener(Duration.ZERO));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendBatch(connection, 0, overlappingValue))
          .isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
    assertThat(sendBatch(connection, 0, LARGE_BATCH)).isEqualTo(NONE);
  }

  @Test
  void batchAroundAStoredOneIsRefusedByTheSameListener() {
    ListenerContext listener = createListener();
    try (ProduceHandler connection = openConnection(listener)) {
      sendBatch(connection, 0, overlappingValue);
    }

    assertThat(sendBatch(openConnection(listener), 0, LARGE_BATCH))
        .isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void batchAroundAStoredOneIsRefusedAfterAConflict() {
    sendBatch(openConnection(), 0, overlappingValue);
    ProduceHandler connection = openConnection();
    assertThat(sendBatch(connection, 0, "other")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);

    assertThat(sendBatch(connection, 0, LARGE_BATCH)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(sendBatch(connection, 0, overlappingValue)).isEqualTo(NONE);
  }

  @Test
  void batchAroundAStoredOneIsRefusedAtOnceByAnotherListener() {
    sendBatch(openConnection(), 0, overlappingValue);

    assertThat(sendBatch(openConnection(), 0, LARGE_BATCH)).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void batchAroundOneThatIsStoredAfterItsLookupIsNotAcknowledged() {
    cluster.holdSends(overlappingValue);
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, overlappingValue));
    cluster.afterLookup = cluster::releaseSends;

    assertThat(sendBatch(openConnection(), 0, LARGE_BATCH)).isEqualTo(UNKNOWN_SERVER_ERROR);
  }

  @Test
  void partlyStoredBatchIsCompletedAfterAConflict() {
    cluster.holdSends("b");
    var _ = startRequest(openConnection(), createBatch(TOPIC, 0, "a", "b", "c"));
    cluster.holdSends();
    ProduceHandler connection = openConnection();
    assertThat(sendBatch(connection, 0, "other")).isEqualTo(OUT_OF_ORDER_SEQUENCE_NUMBER);

    assertThat(sendBatch(connection, 0, "a", "b", "c")).isEqualTo(NONE);
    assertThat(cluster.listValues()).containsExactly("a", "c", "b");
  }

  private BatchSpan computeSpan(String... values) {
    return decoder.decodeBatch(
        createBatch(TOPIC, 0, values).partitionData().getFirst().records(),
        decoded -> BatchSpan.createInSlot(decoded.batch(), 0));
  }
}
