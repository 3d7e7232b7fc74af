package io.rangelog.kafka;

import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.kafka.BatchDecoder.DecodedBatch;
import io.rangelog.kafka.MemoryPool.Reservation;
import io.rangelog.kafka.MemoryPool.TopicOwner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
  private static final int MAX_CONCURRENT_ADMISSION_COUNT = 32;
  private static final long MIN_TIMEOUT_MILLIS = 1000;
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  /** An admission blocks the connection, so it is short for a client that handles refusals well. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(5);

  /** After a late lookup, a topic counts as slow rather than unavailable for this long. */
  private static final Duration SLOW_TOPIC_PERIOD = Duration.ofMinutes(5);

  private static final CompletableFuture<?> COMPLETED = CompletableFuture.allOf();

  /** A valid batch on its way through one request. */
  private static final class ValidBatch {
    final TopicOwner owner;
    final int partition;
    final Batch batch;
    final @Nullable BaseRecords encodedRecords;

    // Both are null until the decoded records have a reservation, and after their send.
    @Nullable RecordReader records;
    @Nullable Reservation memory;

    @Nullable PartitionProducer producer;
    @Nullable RuntimeException refusal;
    @Nullable CompletableFuture<?> earlierOutcome;

    boolean startsRun;

    /** Delays the answer of a refusal. */
    CompletableFuture<?> refusalDelay = COMPLETED;

    /** Fails early if its keys are unavailable, so that an outage leaves no backlog. */
    CompletableFuture<?> sendOutcome = COMPLETED;

    ValidBatch(TopicOwner owner, PartitionProduceData data, Batch batch) {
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
  private final GatewayClient client;
  private final String token;
  private final MemoryPool payloads;
  private final BatchDecoder decoder;
  private final QuotaAdmission quota;
  private final ProducerReferral referral = new ProducerReferral();

  ProduceHandler(ListenerContext context, GatewayClient client, String token) {
    this.context = context;
    this.client = client;
    this.token = token;
    this.payloads = context.memory().payloads;
    this.decoder = new BatchDecoder(context.memory());
    this.quota = new QuotaAdmission(context.quotaBacklog(), client::isThrottled);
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
    ProduceOutcomes outcomes =
        new ProduceOutcomes(context, software, deadline, client::isThrottled);
    if (request.topicData().isEmpty()) {
      // KafkaJS would count an empty response as the success of its send. See MetadataHandler.
      outcomes.addRefusal(
          /* topic= */ "",
          /* partition= */ 0,
          CompletableFuture.failedFuture(
              new NotEnoughReplicasException("the request has no batch")));
    }
    List<ValidBatch> batches = new ArrayList<>();
    CompletableFuture<Void> requestEnd = new CompletableFuture<>();
    CompletableFuture<Void> sendEnd = new CompletableFuture<>();
    try {
      validateBatches(request, batches, outcomes);
      batches.forEach(valid -> referral.setProducerId(valid.batch.producerId()));
      findProducers(batches, requestEnd);
      applyQuota(batches, sendEnd, deadline);
      startRuns(batches, deadline);
      if (outcomes.getBatchCount() > 0 || batches.stream().anyMatch(b -> b.refusal != null)) {
        refuseRenumberedBatches(batches);
      }
      batches.forEach(batch -> sendBatch(batch, outcomes, deadline));
    } finally {
      batches.forEach(ValidBatch::releaseRecords);
      sendEnd.complete(null);
    }
    return outcomes.createResponse().whenComplete((_, _) -> requestEnd.complete(null));
  }

  ProducerReferral getReferral() {
    return referral;
  }

  /** Releases the connection's memory. Records that were sent still complete. */
  @Override
  public void close() {
    context.memory().producers.removeProducers(this, token);
  }

  /**
   * Keeps the decoded records of the first batches, as far as memory is free. The others are
   * decoded again after those are sent, so a request never waits while it holds unsent records.
   */
  private void validateBatches(
      ProduceRequestData request, List<ValidBatch> batches, ProduceOutcomes outcomes) {
    Set<TopicPartition> partitions = new HashSet<>();
    for (TopicProduceData topic : request.topicData()) {
      TopicOwner owner = new TopicOwner(token, topic.name());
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

  private void findProducers(List<ValidBatch> batches, CompletableFuture<?> requestEnd) {
    for (ValidBatch valid : batches) {
      try {
        valid.producer = getOrCreateProducer(valid, requestEnd);
        if (!valid.producer.continuesRun(valid.batch)) {
          valid.earlierOutcome = valid.producer.findEarlierOutcome(valid.batch);
          valid.startsRun = valid.earlierOutcome == null;
          if (!valid.startsRun) {
            valid.releaseRecords();
          }
        }
      } catch (RuntimeException e) {
        valid.refusal = e;
      }
    }
  }

  /** Admits or refuses the batches of a topic together, since KafkaJS repeats them together. */
  private void applyQuota(
      List<ValidBatch> batches, CompletableFuture<?> sendEnd, Deadline deadline) {
    long bytesPerSecond = context.quotaBacklog().getRate(token);
    if (bytesPerSecond == 0) {
      return;
    }
    Duration timeout = Duration.ofNanos(deadline.getRemainingNanos());
    batches.stream()
        .filter(valid -> valid.refusal == null && valid.earlierOutcome == null)
        .collect(Collectors.groupingBy(valid -> valid.owner))
        .forEach(
            (owner, topicBatches) -> {
              long sizeBytes =
                  topicBatches.stream().mapToLong(valid -> valid.batch.sizeBytes()).sum();
              switch (quota.admitBytes(owner, sizeBytes, bytesPerSecond, timeout)) {
                case QuotaAdmission.Admitted(CompletableFuture<Void> end) -> {
                  var _ =
                      sendEnd
                          .thenCompose(_ -> combineOutcomes(topicBatches))
                          .whenComplete((_, _) -> end.complete(null));
                }
                case QuotaAdmission.Refused(CompletableFuture<?> delay) -> {
                  for (ValidBatch valid : topicBatches) {
                    valid.refusal =
                        new NotEnoughReplicasException(
                            "the token's produce quota would delay this batch beyond its timeout, so it was not sent");
                    valid.refusalDelay = delay;
                    valid.releaseRecords();
                  }
                }
              }
            });
  }

  private static CompletableFuture<Void> combineOutcomes(List<ValidBatch> batches) {
    return CompletableFuture.allOf(
        batches.stream().map(valid -> valid.sendOutcome).toArray(CompletableFuture<?>[]::new));
  }

  private void startRuns(List<ValidBatch> batches, Deadline deadline) {
    List<ValidBatch> firstBatches =
        batches.stream().filter(valid -> valid.startsRun && valid.refusal == null).toList();
    if (firstBatches.isEmpty()) {
      return;
    }
    Deadline shortDeadline = deadline.limitTo(ADMISSION_TIMEOUT);
    firstBatches.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_ADMISSION_COUNT,
                valid -> startRun(valid, needsFullTimeout(valid) ? deadline : shortDeadline)))
        .filter(valid -> valid.refusal != null)
        .forEach(ValidBatch::releaseRecords);
  }

  private boolean needsFullTimeout(ValidBatch valid) {
    return valid.mayBeRenumbered()
        || context.lateLookups().hasEventWithin(valid.owner.topic(), SLOW_TOPIC_PERIOD);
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
    if (valid.earlierOutcome != null) {
      CompletableFuture<?> outcome =
          Objects.requireNonNull(valid.producer).shareOutcome(valid.earlierOutcome);
      outcomes.addRepeat(valid.owner.topic(), valid.partition, valid.batch, outcome);
      return;
    }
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
      CompletableFuture<?> outcome =
          valid.producer == null
              ? CompletableFuture.failedFuture(valid.refusal)
              : valid.producer.refuseBatch(valid.batch, valid.refusal);
      outcomes.addRefusal(
          valid.owner.topic(), valid.partition, valid.refusalDelay.thenCompose(_ -> outcome));
      return;
    }
    PartitionProducer.Send send =
        Objects.requireNonNull(valid.producer)
            .sendBatch(valid.batch, Objects.requireNonNull(valid.records), deadline);
    Reservation memory = Objects.requireNonNull(valid.memory);
    var _ = send.resolution().whenComplete((_, _) -> memory.close());
    valid.sendOutcome = send.outcome();
    valid.memory = null;
    valid.records = null;
    outcomes.addSend(valid.owner.topic(), valid.partition, valid.batch, send);
  }

  private PartitionProducer getOrCreateProducer(ValidBatch valid, CompletableFuture<?> requestEnd) {
    PartitionProducer.Key key =
        new PartitionProducer.Key(
            token,
            valid.owner.topic(),
            valid.partition,
            valid.batch.producerId(),
            valid.batch.producerEpoch());
    return context
        .memory()
        .producers
        .getOrCreateProducer(
            this, key, requestEnd, () -> new PartitionProducer(client, key, context));
  }
}
