package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import org.jspecify.annotations.Nullable;

/**
 * A group's worker whose application is an HTTP caller. Not thread-safe.
 *
 * <p>A commit covers all earlier batches, and the response of a poll can be lost. Every poll
 * therefore starts at the last commit, so no commit covers a record that the caller never saw.
 */
final class HttpWorker {
  private final GroupConsumer consumer;
  private @Nullable GroupBatch lastBatch;
  private long lastBatchId;
  private boolean hasUncommittedRecords;

  /** A DATA_LOST error, which polls repeat until the caller commits its batch ID. */
  private @Nullable HttpException uncommittedLoss;

  HttpWorker(GroupConsumer consumer) {
    this.consumer = consumer;
  }

  /** Writes the records as a JSON array, and returns the ID that commits them. */
  long pollBatch(PollSettings settings, Request request, ByteBuf output) {
    if (uncommittedLoss != null) {
      throw uncommittedLoss;
    }
    if (hasUncommittedRecords) {
      consumer.rewind();
      hasUncommittedRecords = false;
    }
    GroupBatch batch;
    try {
      batch = BatchWriter.writeGroupBatch(consumer, settings, request, output);
    } catch (DataLostException e) {
      // It is empty, and its commit passes the loss.
      lastBatch = consumer.pollNow();
      uncommittedLoss =
          ApiErrors.convertException(e).withField("batchId", Long.toString(++lastBatchId));
      throw uncommittedLoss;
    }
    lastBatch = batch.withoutRecords();
    hasUncommittedRecords = !batch.isEmpty();
    if (batch.isEmpty()) {
      // Its cursor may have advanced, and callers need not commit it.
      var _ = consumer.commitAsync(batch);
    }
    return ++lastBatchId;
  }

  /** Safe to repeat until the next poll. */
  void commitBatch(String batchId) {
    // Each request restarts the processing timeout, which a worker that waits for records does not
    // use. WorkerRegistry closes a worker whose caller sends no further request.
    consumer.notifyWhenReady(() -> {});
    if (lastBatchId == 0 || !batchId.equals(Long.toString(lastBatchId))) {
      throw createStaleBatchError(
          "the worker's latest batch is " + lastBatchId + ", not " + batchId);
    }
    uncommittedLoss = null;
    if (lastBatch != null && !consumer.commit(lastBatch)) {
      throw createStaleBatchError("the worker was replaced after it polled batch " + batchId);
    }
    hasUncommittedRecords = false;
  }

  private static HttpException createStaleBatchError(String message) {
    return new HttpException(HttpResponseStatus.CONFLICT, "STALE_BATCH", message);
  }
}
