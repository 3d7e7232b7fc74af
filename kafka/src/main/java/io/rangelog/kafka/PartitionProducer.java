package io.rangelog.kafka;

import io.rangelog.client.Futures;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches that one epoch of a Kafka producer addresses to one partition through one
 * connection, in the runs of its {@link Sequencer}. Calls must not overlap.
 */
final class PartitionProducer {
  private static final ProducerOptions OPTIONS =
      ProducerOptions.createDefault().withStopOnFailure(true);

  /** {@code producerId} is negative unless the producer is idempotent. */
  record Key(String token, String topic, int partition, long producerId, short epoch) {}

  /**
   * @param resolution completes when no record of the batch is in the send buffer
   * @param outcome is the batch's answer. It fails with the error of an earlier batch of its run,
   *     so the Kafka producer either repeats both or gives both up. It would otherwise give new
   *     sequences to a batch that is partly stored. The caller may fail it early.
   */
  record Send(RecordSender sender, CompletableFuture<?> resolution, CompletableFuture<?> outcome) {}

  private final RangelogClient client;
  private final Key key;
  private final ActiveProducers activeProducers;
  private final BatchOutcomes batchOutcomes;
  private final String name;

  /** Replaces null keys. It is the same for every repetition of a record. */
  private final byte[] substituteKey;

  /** Is null unless the producer is idempotent. */
  private final @Nullable Sequencer sequencer;

  /** Is null between runs. */
  private @Nullable RecordSender sender;

  private CompletableFuture<?> lastOutcome = CompletableFuture.allOf();

  PartitionProducer(RangelogClient client, Key key, ListenerContext context) {
    this.client = client;
    this.key = key;
    this.activeProducers = context.activeProducers();
    this.batchOutcomes = context.batchOutcomes();
    long producerId = key.producerId();
    if (producerId < 0) {
      producerId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
      sequencer = null;
    } else if (ProducerIds.isFingerprinted(producerId)) {
      sequencer = new FingerprintSequencer(key, context);
    } else {
      sequencer = new PlainSequencer();
    }
    name = "kafka-" + producerId + "-" + key.partition();
    substituteKey = name.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether {@code batch} can be sent without {@link #startRun}. */
  boolean continuesRun(Batch batch) {
    return sender != null
        && !lastOutcome.isCompletedExceptionally()
        && (sequencer == null || sequencer.continuesRun(batch))
        && (!ProducerIds.isFingerprinted(key.producerId())
            || activeProducers.isLastSender(key, this));
  }

  /** Records that were sent still complete. */
  void close() {
    activeProducers.removeSender(key, this);
  }

  /** Blocks until {@code batch} can be sent, or throws the reason for its refusal. */
  void startRun(Batch batch, Deadline deadline) {
    sender = null;
    CompletableFuture<RecordSender> creation =
        sequencer == null
            ? client
                .createProducerAsync(key.topic(), OPTIONS)
                .thenApply(RecordSender.Automatic::new)
            : client
                .createProducerAsync(
                    key.topic(),
                    name + "-" + key.epoch() + ProducerIds.formatFirstUse(key.producerId()),
                    OPTIONS)
                .thenApply(RecordSender.Sequenced::new);
    if (!deadline.awaitCompletion(creation)) {
      throw new UnavailableTopicException("its routes are unknown");
    }
    RecordSender newSender = Futures.awaitResult(creation);
    if (sequencer != null) {
      sequencer.admitRun(batch, newSender, activeProducers.isLastSender(key, this), deadline);
    }
    sender = newSender;
    if (lastOutcome.isCompletedExceptionally()) {
      lastOutcome = CompletableFuture.allOf();
    }
  }

  /** Returns the outcome of a batch that is not sent. It also follows those of earlier batches. */
  CompletableFuture<?> refuseBatch(Batch batch, RuntimeException refusal) {
    sender = null;
    if (sequencer != null) {
      sequencer.recordRefusal(batch);
    }
    return lastOutcome.isDone()
        ? CompletableFuture.failedFuture(refusal)
        : lastOutcome.thenCompose(_ -> CompletableFuture.failedFuture(refusal));
  }

  /** Returns null unless the batch is a repeat that {@link #shareOutcome} can answer. */
  @Nullable CompletableFuture<?> findEarlierOutcome(Batch batch) {
    return batchOutcomes.findOutcome(key, batch);
  }

  /** Returns the outcome of a repeat that is not sent. It also follows those of earlier batches. */
  CompletableFuture<?> shareOutcome(CompletableFuture<?> earlierOutcome) {
    sender = null;
    lastOutcome =
        lastOutcome.isDone() ? earlierOutcome : lastOutcome.thenCompose(_ -> earlierOutcome);
    return lastOutcome;
  }

  /** Blocks while the send buffer is full. */
  Send sendBatch(Batch batch, RecordReader records, Deadline deadline) {
    RecordSender runSender = Objects.requireNonNull(sender);
    CompletableFuture<Void> outcome = new CompletableFuture<>();
    long sequence = sequencer == null ? 0 : sequencer.assignSequences(batch, outcome);
    Runnable duplicateCheck =
        sequencer == null ? () -> {} : sequencer.createDuplicateCheck(deadline);
    List<CompletableFuture<SendResult>> results = new ArrayList<>(batch.recordCount());
    // The client may repeat the batch while this loop waits for the send buffer.
    batchOutcomes.addOutcome(key, batch, outcome);
    try {
      while (records.readNextRecord()) {
        results.add(
            runSender.sendRecord(
                sequence++,
                Objects.requireNonNullElse(records.copyKey(), substituteKey),
                records.copyValue(),
                records.copyHeaders()));
      }
    } catch (RuntimeException e) {
      outcome.completeExceptionally(e);
      throw e;
    }
    CompletableFuture<Void> resolution = runSender.flushAsync();
    CompletableFuture<Boolean> hasDuplicate =
        resolution.thenApply(
            _ ->
                results.stream()
                    .anyMatch(
                        result -> result.getNow(SendResult.DUPLICATE) != SendResult.APPENDED));
    var _ =
        lastOutcome
            .thenCompose(_ -> hasDuplicate)
            .thenCompose(
                needsCheck ->
                    needsCheck
                        ? CompletableFuture.runAsync(duplicateCheck, Thread::startVirtualThread)
                        : CompletableFuture.allOf())
            .handle(
                (_, error) ->
                    error == null ? outcome.complete(null) : outcome.completeExceptionally(error));
    lastOutcome = outcome;
    if (ProducerIds.isFingerprinted(key.producerId())) {
      activeProducers.addSend(key, this, resolution);
    }
    return new Send(runSender, resolution, outcome);
  }
}
