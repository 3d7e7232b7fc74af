package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointTransaction;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import java.util.function.BooleanSupplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A group's worker whose application is an HTTP caller. One request uses it at a time.
 *
 * <p>A commit covers all earlier batches, and the response of a poll can be lost. Every poll
 * therefore starts at the last commit, so no commit covers a record that the caller never saw.
 */
final class HttpWorker {
  /** The caller has already committed its transaction, whoever owns the keys by now. */
  private static final class CommittedTransaction
      implements CheckpointTransaction<RuntimeException> {
    @Override
    public boolean commit(String topic, String group, Checkpoint expected, Checkpoint next) {
      return true;
    }

    @Override
    public boolean commit(
        String topic, String group, Checkpoint expected, Checkpoint next, BooleanSupplier isOwner) {
      return true;
    }
  }

  private record RetainedBatch(GroupBatch records, long sizeBytes) {}

  private final GroupConsumer consumer;
  private final @Nullable RemoteCheckpointStore store;

  /** Without its records. */
  private @Nullable GroupBatch lastBatch;

  private long lastBatchId;
  private int lastRecordCount;

  /** The last batch, for a commit of a part of it. */
  private volatile @Nullable RetainedBatch retainedBatch;

  private volatile boolean hasUncommittedRecords;

  /** What the poll inside a claim has returned, for the caller's next poll. */
  private @Nullable GroupBatch undeliveredBatch;

  /** A DATA_LOST error, which polls repeat until the caller commits its batch ID. */
  private @Nullable HttpException uncommittedLoss;

  HttpWorker(GroupConsumer consumer, @Nullable RemoteCheckpointStore store) {
    this.consumer = consumer;
    this.store = store;
  }

  Response pollBatch(EncodingBudget budget, PollSettings settings, Request request) {
    if (uncommittedLoss != null) {
      throw uncommittedLoss;
    }
    rewindToLastCommit();
    RecordEncoder encoder = RecordEncoder.createEncoder(request, settings);
    GroupBatch batch = undeliveredBatch;
    undeliveredBatch = null;
    if (batch != null) {
      encoder.writeRecords(batch);
    } else {
      try {
        batch = new BatchWriter(budget, encoder, settings, request).writeGroupBatch(consumer);
      } catch (DataLostException e) {
        throw recordLoss(e);
      }
    }
    lastBatch = batch.withoutRecords();
    lastRecordCount = batch.getRecordCount();
    retainedBatch = new RetainedBatch(batch, encoder.getSizeBytes());
    ObjectNode fields =
        InstanceIds.describeGeneration(batch.getGeneration())
            .put("batchId", Long.toString(++lastBatchId));
    if (store != null) {
      fields.setAll(describeCheckpoint(lastBatch));
    } else if (batch.isEmpty()) {
      // Its cursor may have advanced, and callers need not commit it.
      var _ = consumer.commitAsync(batch);
    }
    hasUncommittedRecords = !batch.isEmpty();
    return encoder.createResponse(fields).markRepeatable();
  }

  /** Returns the changes with which the caller's store gives this worker its keys. */
  RemoteCheckpointStore.Changes claimKeys(RemoteCheckpointStore.Snapshot snapshot) {
    RemoteCheckpointStore callerStore = requireStore();
    rewindToLastCommit();
    undeliveredBatch = null;
    return callerStore.runClaim(
        snapshot,
        () -> {
          try {
            GroupBatch batch = consumer.pollNow(1);
            undeliveredBatch = batch.isEmpty() ? null : batch;
          } catch (DataLostException e) {
            var _ = recordLoss(e);
          }
        });
  }

  /** {@code recordCount} is null for the whole batch. Throws STALE_BATCH for a replaced worker. */
  ObjectNode describeCheckpoint(String batchId, @Nullable Integer recordCount) {
    requireStore();
    GroupBatch batch = selectRecords(batchId, recordCount);
    return batch == null ? JsonNodeFactory.instance.objectNode() : describeCheckpoint(batch);
  }

  /** The result has no "checkpoint" if the batch is empty and has not advanced. */
  private ObjectNode describeCheckpoint(GroupBatch batch) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    // A transaction that is rolled back leaves the batch open for the caller's own.
    boolean isUnchanged =
        consumer.commit(
            batch,
            (_, _, expected, next) -> {
              fields
                  .putObject("checkpoint")
                  .put("generation", Long.toString(expected.generation()))
                  .put("expectedCursor", expected.cursor().encode())
                  .put("cursor", next.cursor().encode());
              return false;
            });
    if (!isUnchanged && fields.isEmpty()) {
      throw createStaleBatchError("the worker may have been replaced since batch " + lastBatchId);
    }
    return fields;
  }

  /** Safe to repeat until the next poll. {@code recordCount} is null for the whole batch. */
  void commitBatch(String batchId, @Nullable Integer recordCount) {
    // Each commit restarts the processing timeout, which a worker that waits for records does not
    // use. WorkerRegistry closes a worker whose caller sends no further request.
    consumer.notifyWhenReady(() -> {});
    GroupBatch batch = selectRecords(batchId, recordCount);
    uncommittedLoss = null;
    if (batch != null
        && !(store == null
            ? consumer.commit(batch)
            : consumer.commit(batch, new CommittedTransaction()))) {
      throw createStaleBatchError("the worker was replaced after it polled batch " + batchId);
    }
    if (isWholeBatch(recordCount)) {
      hasUncommittedRecords = false;
      retainedBatch = null;
    }
  }

  /** Thread-safe, like the next two methods. */
  boolean hasUncommittedRecords() {
    return hasUncommittedRecords;
  }

  long getHeldBytes() {
    RetainedBatch retained = retainedBatch;
    return consumer.getPrefetchedBytes() + (retained == null ? 0 : retained.sizeBytes());
  }

  /**
   * Discards the prefetched records or, if there are none, those of the last batch, which can then
   * be committed only as a whole.
   */
  void discardRecords() {
    if (consumer.getPrefetchedBytes() == 0) {
      retainedBatch = null;
    } else {
      consumer.discardPrefetchedRecords();
    }
  }

  private void rewindToLastCommit() {
    retainedBatch = null;
    if (hasUncommittedRecords) {
      consumer.rewind();
      hasUncommittedRecords = false;
    }
  }

  private HttpException recordLoss(DataLostException loss) {
    // With a store, the commit of any later batch passes the loss.
    lastBatch = store == null ? pollBatchAfterLoss() : null;
    lastRecordCount = 0;
    uncommittedLoss =
        ApiErrors.convertException(loss).withField("batchId", Long.toString(++lastBatchId));
    return uncommittedLoss;
  }

  /**
   * The batch after a loss is empty, and its commit passes the loss. After a new assignment, the
   * poll may return what the caller has not seen, so the worker then reads that again.
   */
  private @Nullable GroupBatch pollBatchAfterLoss() {
    try {
      GroupBatch batch = consumer.pollNow();
      if (batch.isEmpty()) {
        return batch;
      }
    } catch (RuntimeException e) {
      // The caller must still get the first loss. The rewind repeats a later one.
    }
    consumer.rewind();
    return null;
  }

  private @Nullable GroupBatch selectRecords(String batchId, @Nullable Integer recordCount) {
    if (lastBatchId == 0 || !batchId.equals(Long.toString(lastBatchId))) {
      throw createStaleBatchError(
          "the worker's latest batch is " + lastBatchId + ", not " + batchId);
    }
    if (recordCount == null || isWholeBatch(recordCount)) {
      return lastBatch;
    }
    if (recordCount < 1 || recordCount > lastRecordCount) {
      throw new IllegalArgumentException(
          "field \"recordCount\" must be from 1 to the batch's %d records, but is %d"
              .formatted(lastRecordCount, recordCount));
    }
    RetainedBatch retained = retainedBatch;
    if (retained == null) {
      throw createStaleBatchError("batch " + batchId + " can now be committed only as a whole");
    }
    GroupBatch records = retained.records();
    return records.truncateAfter(
        StreamSupport.stream(records.spliterator(), /* parallel= */ false)
            .skip(recordCount - 1L)
            .findFirst()
            .orElseThrow());
  }

  private boolean isWholeBatch(@Nullable Integer recordCount) {
    return recordCount == null || recordCount == lastRecordCount;
  }

  private RemoteCheckpointStore requireStore() {
    if (store == null) {
      throw new IllegalArgumentException("the worker did not join with \"checkpointStore\": true");
    }
    return store;
  }

  private static HttpException createStaleBatchError(String message) {
    return new HttpException(HttpResponseStatus.CONFLICT, "STALE_BATCH", message);
  }
}
