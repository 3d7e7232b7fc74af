package io.rangelog.kafka;

import io.rangelog.client.Header;
import io.rangelog.client.Producer;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownProducerIdException;

/**
 * Sends the batches that one epoch of a Kafka producer addresses to one partition through one
 * connection. It stops at its first failure, and is then replaced.
 */
final class PartitionProducer {
  /** Kafka's sequences wrap at 2^31, after which new records would count as duplicates. */
  static final int MAX_BASE_SEQUENCE = 1 << 30;

  private static final ProducerOptions OPTIONS =
      ProducerOptions.createDefault().withStopOnFailure(true);

  /** {@code producerId} is negative unless the producer is idempotent. */
  record Key(String topic, int partition, long producerId, short epoch) {}

  private interface RecordSender {
    CompletableFuture<SendResult> send(
        long sequence, byte[] key, byte[] value, List<Header> headers);
  }

  private final boolean isIdempotent;
  private final RecordSender sender;
  private final Supplier<CompletableFuture<Void>> flusher;
  private final SequenceCheck sequenceCheck = new SequenceCheck();

  /** Replaces null keys. It is the same for every repetition of a record. */
  private final byte[] substituteKey;

  private CompletableFuture<?> lastResult = CompletableFuture.allOf();
  private volatile boolean hasFailed;

  PartitionProducer(RangelogClient client, Key key) {
    isIdempotent = key.producerId() >= 0;
    long producerId =
        isIdempotent ? key.producerId() : ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    String name = "kafka-" + producerId + "-" + key.partition();
    substituteKey = name.getBytes(StandardCharsets.UTF_8);
    if (isIdempotent) {
      SequencedProducer producer =
          client.createProducer(key.topic(), name + "-" + key.epoch(), OPTIONS);
      sender = producer::send;
      flusher = producer::flushAsync;
    } else {
      Producer producer = client.createProducer(key.topic(), OPTIONS);
      sender = (_, recordKey, value, headers) -> producer.send(recordKey, value, headers);
      flusher = producer::flushAsync;
    }
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /**
   * Blocks while the send buffer is full. The result fails if an earlier batch fails, with the same
   * error, so the Kafka producer either repeats both or gives both up. It would otherwise give new
   * sequences to a batch that is partly stored.
   */
  CompletableFuture<?> sendBatch(Batch batch) {
    if (isIdempotent && !sequenceCheck.acceptBatch(batch.baseSequence(), batch.entries().size())) {
      return failAfterEarlierBatches(
          new NotEnoughReplicasException(
              "earlier batches of this producer may be in flight on another connection; repeat the batch"));
    }
    if (isIdempotent && batch.baseSequence() > MAX_BASE_SEQUENCE) {
      return failAfterEarlierBatches(
          new UnknownProducerIdException(
              "sequences end at " + MAX_BASE_SEQUENCE + "; start a new producer epoch"));
    }
    long sequence = batch.baseSequence();
    for (Batch.Entry entry : batch.entries()) {
      var _ =
          sender.send(
              sequence++,
              Objects.requireNonNullElse(entry.key, substituteKey),
              entry.value,
              entry.headers);
    }
    CompletableFuture<Void> flush = flusher.get();
    lastResult =
        lastResult
            .thenCompose(_ -> flush)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    hasFailed = true;
                  }
                });
    return lastResult;
  }

  private CompletableFuture<?> failAfterEarlierBatches(ApiException refusal) {
    return lastResult.thenCompose(_ -> CompletableFuture.failedFuture(refusal));
  }
}
