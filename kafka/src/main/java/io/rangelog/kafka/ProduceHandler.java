package io.rangelog.kafka;

import io.rangelog.client.RangelogClient;
import io.rangelog.runtime.ProduceBudget;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Answers the Produce requests of one connection, within the memory budget. */
final class ProduceHandler implements AutoCloseable {
  private static final int MAX_PRODUCER_COUNT = 16_384;
  private static final int PRODUCER_HEAP_BYTES = 512;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Owner(RangelogClient client, String topic) {}

  private record CachedProducer(PartitionProducer producer, ProduceBudget.Reservation memory) {}

  private record ReservedBatch(
      PartitionProducer.Key key, Batch batch, ProduceBudget.Reservation memory) {}

  /** {@code decoded} is complete, and has failed if the batch is refused. */
  private record PartitionData(String topic, int index, CompletableFuture<ReservedBatch> decoded) {}

  private final RangelogClient client;
  private final ProduceBudget budget;
  private final Consumer<Errors> batchListener;
  private final Queue<PartitionData> unsentPartitions = new ArrayDeque<>();
  private final LinkedHashMap<PartitionProducer.Key, CachedProducer> producers =
      new LinkedHashMap<>();

  ProduceHandler(RangelogClient client, ProduceBudget budget, Consumer<Errors> batchListener) {
    this.client = client;
    this.budget = budget;
    this.batchListener = batchListener;
  }

  /** Random IDs need no coordination between listeners. */
  static InitProducerIdResponseData createProducerId(InitProducerIdRequestData request) {
    return request.transactionalId() == null
        ? new InitProducerIdResponseData().setProducerId(RANDOM.nextLong() >>> 1)
        : new InitProducerIdResponseData().setErrorCode(Errors.INVALID_REQUEST.code());
  }

  /** Copies the records of {@code request} for the next {@link #sendBatches}. */
  void decodeBatches(ProduceRequestData request) {
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        CompletableFuture<ReservedBatch> decoded = new CompletableFuture<>();
        try {
          Batch batch = BatchDecoder.decodeBatch(partition.records());
          decoded.complete(
              reserveBatch(
                  new PartitionProducer.Key(
                      topic.name(), partition.index(), batch.producerId(), batch.producerEpoch()),
                  batch));
        } catch (ApiException | ProduceBudget.ExhaustedException e) {
          decoded.completeExceptionally(e);
        }
        unsentPartitions.add(new PartitionData(topic.name(), partition.index(), decoded));
      }
    }
  }

  /** Blocks while the send buffer is full. The result completes when each batch has its outcome. */
  CompletableFuture<ProduceResponseData> sendBatches() {
    Map<String, TopicProduceResponse> topics = new LinkedHashMap<>();
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    while (!unsentPartitions.isEmpty()) {
      PartitionData partition = unsentPartitions.remove();
      // Records have no offsets. Without a log start, the Java client never starts a new epoch.
      PartitionProduceResponse response =
          new PartitionProduceResponse()
              .setIndex(partition.index())
              .setBaseOffset(-1)
              .setLogStartOffset(0);
      topics
          .computeIfAbsent(partition.topic(), name -> new TopicProduceResponse().setName(name))
          .partitionResponses()
          .add(response);
      outcomes.add(
          partition
              .decoded()
              .thenCompose(this::sendBatch)
              .handle(
                  (_, failure) -> {
                    ApiError error =
                        failure == null ? ApiError.NONE : KafkaErrors.convertFailure(failure);
                    batchListener.accept(error.error());
                    return response
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message());
                  }));
    }
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              ProduceResponseData response = new ProduceResponseData();
              response.responses().addAll(topics.values());
              return response;
            });
  }

  /** Releases the connection's memory. Records that were sent still complete. */
  @Override
  public void close() {
    producers.values().forEach(cached -> cached.memory().close());
    for (PartitionData partition : unsentPartitions) {
      var _ = partition.decoded().thenAccept(decoded -> decoded.memory().close());
    }
  }

  private ReservedBatch reserveBatch(PartitionProducer.Key key, Batch batch) {
    try {
      return new ReservedBatch(
          key, batch, budget.reserveBytes(new Owner(client, key.topic()), batch.heapBytes()));
    } catch (ProduceBudget.ExhaustedException e) {
      // Its successor refuses the batches that are in flight behind this one.
      removeProducer(key);
      throw e;
    }
  }

  private CompletableFuture<?> sendBatch(ReservedBatch decoded) {
    ProduceBudget.Reservation memory = decoded.memory();
    try {
      return getOrCreateProducer(decoded.key())
          .sendBatch(decoded.batch())
          .whenComplete((_, _) -> memory.close());
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private PartitionProducer getOrCreateProducer(PartitionProducer.Key key) {
    CachedProducer cached = producers.get(key);
    if (cached == null || cached.producer().hasFailed()) {
      removeProducer(key);
      cached =
          new CachedProducer(
              new PartitionProducer(client, key), budget.reserveBytes(client, PRODUCER_HEAP_BYTES));
    }
    producers.putLast(key, cached);
    if (producers.size() > MAX_PRODUCER_COUNT) {
      removeProducer(producers.sequencedKeySet().getFirst());
    }
    return cached.producer();
  }

  private void removeProducer(PartitionProducer.Key key) {
    CachedProducer cached = producers.remove(key);
    if (cached != null) {
      cached.memory().close();
    }
  }
}
