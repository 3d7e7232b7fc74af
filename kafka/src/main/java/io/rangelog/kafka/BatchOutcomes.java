package io.rangelog.kafka;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one listener's batches that are pending, or were slow to be stored. Their clients
 * may have timed out. A repeat shares such an outcome, because sending it again would lengthen the
 * queue that has delayed the first copy. Only producers with exact retries have entries.
 * Thread-safe.
 */
final class BatchOutcomes {
  private static final Duration SLOW_BATCH_DURATION = Duration.ofSeconds(1);

  /** Exceeds a client's request timeout, after which it repeats an unanswered batch. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  private static final int MAX_STORED_BATCH_COUNT = 1024;

  private record BatchId(
      PartitionProducer.Key key, int baseSequence, int recordCount, long fingerprint) {
    BatchId(PartitionProducer.Key key, Batch batch) {
      this(key, batch.baseSequence(), batch.recordCount(), batch.fingerprint());
    }
  }

  private final Map<BatchId, CompletableFuture<?>> pendingOutcomes = new LinkedHashMap<>();
  private final LinkedHashMap<BatchId, Deadline> expiriesByStoredBatch = new LinkedHashMap<>();

  void addOutcome(PartitionProducer.Key key, Batch batch, CompletableFuture<?> outcome) {
    if (ProducerIds.hasExactRetries(key.producerId())) {
      BatchId id = new BatchId(key, batch);
      Deadline slowDeadline = Deadline.createAfter(SLOW_BATCH_DURATION);
      synchronized (this) {
        pendingOutcomes.put(id, outcome);
      }
      var _ =
          outcome.whenComplete(
              (_, error) -> completeBatch(id, outcome, error == null && slowDeadline.hasPassed()));
    }
  }

  /** Returns null unless an earlier copy of {@code batch} is pending or known to be stored. */
  synchronized @Nullable CompletableFuture<?> findOutcome(PartitionProducer.Key key, Batch batch) {
    BatchId id = new BatchId(key, batch);
    Deadline expiry = expiriesByStoredBatch.get(id);
    if (expiry != null && !expiry.hasPassed()) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<?> outcome = pendingOutcomes.get(id);
    return outcome == null || outcome.isCompletedExceptionally() ? null : outcome;
  }

  private synchronized void completeBatch(
      BatchId id, CompletableFuture<?> outcome, boolean isRetained) {
    pendingOutcomes.remove(id, outcome);
    if (isRetained) {
      expiriesByStoredBatch.putLast(id, Deadline.createAfter(RETENTION));
      if (expiriesByStoredBatch.size() > MAX_STORED_BATCH_COUNT) {
        expiriesByStoredBatch.pollFirstEntry();
      }
    }
  }
}
