package io.rangelog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Timeout;

/** Connections of one Kafka producer to the listeners of a {@link FakeCluster}. */
@Timeout(60)
abstract class ProduceFixture {
  static final String TOPIC = "parcels";

  /** Producer IDs of KafkaJS, and of the Java client or librdkafka. */
  static final long RENUMBERING_ID = ProducerIds.createFingerprintedId(false);

  static final long EXACT_ID = ProducerIds.createFingerprintedId(true);

  /** As a listener issued it up to feature version 0.3. */
  static final long PLAIN_ID = 4711;

  final FakeCluster cluster = new FakeCluster();
  long producerId = EXACT_ID;
  short epoch;
  long timestamp;

  /** Only tests of a refusal wait this long. */
  int timeoutMillis = 1000;

  static ListenerContext createListener() {
    return createListener(SequenceConflicts.DEFAULT_TIMEOUT);
  }

  static ListenerContext createListener(Duration conflictTimeout) {
    return new ListenerContext(
        new KafkaServerConfig(
            null,
            0,
            HostAndPort.parse("127.0.0.1:7400"),
            2000,
            null,
            MemoryBudgets.createForSizes(1 << 30, 1 << 30),
            null),
        new SequenceConflicts(conflictTimeout),
        _ -> {});
  }

  /** Returns a connection to a listener of its own. */
  ProduceHandler openConnection() {
    return openConnection(createListener());
  }

  ProduceHandler openConnection(ListenerContext listener) {
    return new ProduceHandler(listener, cluster.createClient(), "");
  }

  Errors sendBatch(ProduceHandler connection, int baseSequence, String... values) {
    return listErrors(startRequest(connection, createBatch(TOPIC, baseSequence, values)))
        .getFirst();
  }

  CompletableFuture<ProduceResponseData> startRequest(
      ProduceHandler connection, TopicProduceData... batches) {
    return connection.handleRequest(createRequest(batches), ClientSoftware.OTHER);
  }

  ProduceRequestData createRequest(TopicProduceData... batches) {
    ProduceRequestData request = new ProduceRequestData().setTimeoutMs(timeoutMillis);
    request.topicData().addAll(List.of(batches));
    return request;
  }

  TopicProduceData createBatch(String topic, int baseSequence, String... values) {
    SimpleRecord[] records =
        Stream.of(values)
            .map(value -> new SimpleRecord(timestamp, new byte[1], value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return new TopicProduceData()
        .setName(topic)
        .setPartitionData(
            List.of(
                new PartitionProduceData()
                    .setRecords(
                        MemoryRecords.withIdempotentRecords(
                            Compression.gzip().build(),
                            producerId,
                            epoch,
                            baseSequence,
                            records))));
  }

  static List<Errors> listErrors(CompletableFuture<ProduceResponseData> response) {
    return response.join().responses().stream()
        .flatMap(topic -> topic.partitionResponses().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }
}
