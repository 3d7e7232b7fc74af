package io.rangelog.kafka;

import io.rangelog.client.RangelogClient;
import io.rangelog.kafka.BatchDecoder.DecodedBatch;
import io.rangelog.kafka.MemoryPool.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.jspecify.annotations.Nullable;

/**
 * Answers the Produce requests of one connection. It validates all batches of a request, then
 * admits them, and only then sends any.
 */
final class ProduceHandler implements AutoCloseable {
  private static final int MAX_PRODUCER_COUNT = 16_384;
  private static final int PRODUCER_HEAP_BYTES = 1536;
  private static final int MAX_CONCURRENT_ADMISSION_COUNT = 32;
  private static final long MIN_TIMEOUT_MILLIS = 1000;
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  /** An admission blocks the connection, so it is short for a client that handles refusals well. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(5);

  /** An unavailable topic takes only its own share of the memory for records. */
  private record Owner(String token, String topic) {}

  private record CachedProducer(PartitionProducer producer, Reservation memory) {
    void close() {
      producer.close();
      memory.close();
    }
  }

  /** A valid batch on its way through one request. */
  private static final class ValidBatch {
    final Owner owner;
    final int partition;
    final Batch batch;
    final @Nullable BaseRecords encodedRecords;

    // Both are null until the decoded records have a reservation, and after their send.
    @Nullable RecordReader records;
    @Nullable Reservation memory;

    @Nullable PartitionProducer producer;
    @Nullable RuntimeException refusal;

    ValidBatch(Owner owner, PartitionProduceData data, Batch batch) {
      this.owner = owner;
      this.partition = data.index();
      this.batch = batch;
      this.encodedRecords = data.records();
    }

    /** See {@link ProducerIds#hasExactRetries}. */
    boolean mayBeRenumbered() {
      return batch.producerId() >= 0 && !ProducerIds.hasExactRetries(batch.producerId());
    }

    void releaseRecords() {
      if (memory != null) {
        memory.close();
      }
      memory = null;
      records = null;
    }
  }

  private final ListenerContext context;
  private final RangelogClient client;
  private final String token;
  private final MemoryPool payloads;
  private final BatchDecoder decoder;
  private final LinkedHashMap<PartitionProducer.Key, CachedProducer> producers =
      new LinkedHashMap<>();

  ProduceHandler(ListenerContext context, RangelogClient client, String token) {
    this.context = context;
    this.client = client;
    this.token = token;
    this.payloads = context.memory().payloads;
    this.decoder = new BatchDecoder(context.memory());
  }

  /**
   * Blocks until the records are in the send buffer. The result completes when each batch has its
   * outcome, and does not refer to the request's frame.
   */
  CompletableFuture<ProduceResponseData> handleRequest(
      ProduceRequestData request, ClientSoftware software) {
    // The Java client and KafkaJS stop waiting for the response at the same timeout.
    long timeoutMillis = request.timeoutMs() * 9L / 10;
    Deadline deadline =
        Deadline.createAfter(
            Duration.ofMillis(Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS)));
    ProduceOutcomes outcomes = new ProduceOutcomes(context, software, deadline);
    if (request.topicData().isEmpty()) {
      // KafkaJS would count an empty response as the success of its send. See MetadataHandler.
      outcomes.addRefusal(
          /* topic= */ "",
          /* partition= */ 0,
          CompletableFuture.failedFuture(
              new NotEnoughReplicasException("the request has no batch")));
    }
    List<ValidBatch> batches = new ArrayList<>();
    try {
      validateBatches(request, batches, outcomes);
      admitBatches(batches, deadline);
      if (outcomes.getBatchCount() > 0 || batches.stream().anyMatch(b -> b.refusal != null)) {
        refuseRenumberedBatches(batches);
      }
      batches.forEach(batch -> sendBatch(batch, outcomes, deadline));
    } finally {
      batches.forEach(ValidBatch::releaseRecords);
    }
    return outcomes.createResponse();
  }

  /** Releases the connection's memory. Records that were sent still complete. */
  @Override
  public void close() {
    producers.values().forEach(CachedProducer::close);
  }

  /**
   * Keeps the decoded records of the first batches, as far as memory is free. The others are
   * decoded again after those are sent, so a request never waits while it holds unsent records.
   */
  private void validateBatches(
      ProduceRequestData request, List<ValidBatch> batches, ProduceOutcomes outcomes) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (TopicProduceData topic : request.topicData()) {
      Owner owner = new Owner(token, topic.name());
      for (PartitionProduceData data : topic.partitionData()) {
        boolean keepsRecords = batches.isEmpty() || batches.getLast().memory != null;
        try {
          if (!partitions.add(new TopicPartition(topic.name(), data.index()))) {
            throw new InvalidRequestException("the request names this partition twice");
          }
          batches.add(
              decoder.decodeBatch(
                  data.records(),
                  decoded -> {
                    ValidBatch valid = new ValidBatch(owner, data, decoded.batch());
                    valid.memory =
                        keepsRecords
                            ? payloads.tryReserveBytes(owner, decoded.batch().heapBytes())
                            : null;
                    valid.records = valid.memory == null ? null : decoded.records();
                    return valid;
                  }));
        } catch (RuntimeException e) {
          outcomes.addRefusal(topic.name(), data.index(), CompletableFuture.failedFuture(e));
        }
      }
    }
  }

  private void admitBatches(List<ValidBatch> batches, Deadline deadline) {
    List<ValidBatch> firstBatches = new ArrayList<>();
    for (ValidBatch valid : batches) {
      try {
        valid.producer = getOrCreateProducer(valid);
        if (!valid.producer.continuesRun(valid.batch)) {
          firstBatches.add(valid);
        }
      } catch (RuntimeException e) {
        valid.refusal = e;
      }
    }
    if (firstBatches.isEmpty()) {
      return;
    }
    Deadline shortDeadline = deadline.limitTo(ADMISSION_TIMEOUT);
    firstBatches.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_ADMISSION_COUNT,
                valid -> startRun(valid, valid.mayBeRenumbered() ? deadline : shortDeadline)))
        .filter(valid -> valid.refusal != null)
        .forEach(ValidBatch::releaseRecords);
  }

  private static ValidBatch startRun(ValidBatch valid, Deadline deadline) {
    try {
      Objects.requireNonNull(valid.producer).startRun(valid.batch, deadline);
    } catch (RuntimeException e) {
      valid.refusal = e;
    }
    return valid;
  }

  /** The client would reuse the sequences of a batch that is stored beside a refused one. */
  private static void refuseRenumberedBatches(List<ValidBatch> batches) {
    for (ValidBatch valid : batches) {
      if (valid.refusal == null && valid.mayBeRenumbered()) {
        valid.refusal =
            new NotEnoughReplicasException(
                "another batch of this request is refused, so this one was not sent");
        valid.releaseRecords();
      }
    }
  }

  private void sendBatch(ValidBatch valid, ProduceOutcomes outcomes, Deadline deadline) {
    if (valid.refusal == null && valid.records == null) {
      try {
        valid.memory = payloads.reserveBytes(valid.owner, valid.batch.heapBytes(), deadline);
        valid.records = decoder.decodeBatch(valid.encodedRecords, DecodedBatch::records);
      } catch (RuntimeException e) {
        valid.refusal = e;
      }
    }
    if (valid.refusal != null) {
      valid.releaseRecords();
      outcomes.addRefusal(
          valid.owner.topic(),
          valid.partition,
          valid.producer == null
              ? CompletableFuture.failedFuture(valid.refusal)
              : valid.producer.refuseBatch(valid.batch, valid.refusal));
      return;
    }
    PartitionProducer.Send send =
        Objects.requireNonNull(valid.producer)
            .sendBatch(valid.batch, Objects.requireNonNull(valid.records), deadline);
    Reservation memory = Objects.requireNonNull(valid.memory);
    var _ = send.resolution().whenComplete((_, _) -> memory.close());
    valid.memory = null;
    valid.records = null;
    outcomes.addSend(valid.owner.topic(), valid.partition, valid.batch, send);
  }

  private PartitionProducer getOrCreateProducer(ValidBatch valid) {
    PartitionProducer.Key key =
        new PartitionProducer.Key(
            token,
            valid.owner.topic(),
            valid.partition,
            valid.batch.producerId(),
            valid.batch.producerEpoch());
    CachedProducer cached = producers.get(key);
    if (cached == null) {
      // The key keeps the topic's name, which is not yet known to be valid.
      long sizeBytes = PRODUCER_HEAP_BYTES + 2L * key.topic().length();
      Reservation memory = reserveProducer(sizeBytes);
      cached = new CachedProducer(new PartitionProducer(client, key, context), memory);
    }
    producers.putLast(key, cached);
    if (producers.size() > MAX_PRODUCER_COUNT) {
      evictOldestProducer();
    }
    return cached.producer();
  }

  /** Other connections release this memory only when they close, so a wait would not help. */
  private Reservation reserveProducer(long sizeBytes) {
    MemoryPool pool = context.memory().producers;
    Reservation memory = pool.tryReserveBytes(token, sizeBytes);
    while (memory == null && !producers.isEmpty()) {
      evictOldestProducer();
      memory = pool.tryReserveBytes(token, sizeBytes);
    }
    return memory != null
        ? memory
        : pool.reserveBytes(token, sizeBytes, Deadline.createAfter(Duration.ZERO));
  }

  private void evictOldestProducer() {
    producers.pollFirstEntry().getValue().close();
  }
}
