package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/**
 * The polls and commits of one worker's membership. Now and then it skips a commit, commits a part
 * of a batch, rewinds, or stalls until it is replaced and then tries to commit.
 */
final class AuditGroupWorker {
  static final Duration PROCESSING_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration STALL_DURATION = Duration.ofSeconds(6);
  private static final Duration MAX_STALL_INTERVAL = Duration.ofSeconds(40);

  private final HistoryFile history;
  private final SplittableRandom random = new SplittableRandom();
  private long nextStallNanos = System.nanoTime() + random.nextLong(MAX_STALL_INTERVAL.toNanos());

  AuditGroupWorker(HistoryFile history) {
    this.history = history;
  }

  void processBatches(GroupConsumer consumer, BooleanSupplier stopped) {
    while (!stopped.getAsBoolean()) {
      boolean rewinding = random.nextInt(50) == 0;
      GroupBatch batch =
          pollBatch(consumer, rewinding ? random.nextInt(1, 100) : Integer.MAX_VALUE);
      simulateProcessing(batch.isEmpty());
      if (rewinding && random.nextBoolean()) {
        // A commit after the rewind must have no effect.
        consumer.rewind();
        history.append(new HistoryEvent.BatchesDiscarded());
        recordCommit(() -> consumer.commit(batch));
      } else if (rewinding) {
        recordCommit(() -> consumer.commit(batch));
        consumer.rewind();
      } else if (random.nextInt(4) > 0) {
        recordCommit(() -> consumer.commit(batch));
      }
    }
  }

  void processToEnd(GroupConsumer consumer, BooleanSupplier timedOut) {
    while (!consumer.isAtEnd() && !timedOut.getAsBoolean()) {
      GroupBatch batch = pollBatch(consumer, Integer.MAX_VALUE);
      recordCommit(() -> consumer.commit(batch));
    }
  }

  /** Only the store records what is processed: it has the output of the committed batches. */
  void processBatches(GroupConsumer consumer, OutputStore store, BooleanSupplier stopped) {
    while (!stopped.getAsBoolean()) {
      GroupBatch batch = consumer.poll(POLL_TIMEOUT, random.nextInt(1, 20_000));
      simulateProcessing(batch.isEmpty());
      if (random.nextInt(50) > 0) {
        consumer.commit(batch, store.createTransaction(batch));
      }
    }
  }

  /** Joins through a random broker. It may end without leaving, as a killed worker does. */
  void processBatches(HttpApi api, String group, BooleanSupplier stopped) {
    String workersUrl = api.chooseBroker() + api.topicPath + "/groups/" + group + "/workers";
    String joinBody = "{\"processingTimeout\": \"%ds\"}".formatted(PROCESSING_TIMEOUT.toSeconds());
    String url =
        workersUrl
            + "/"
            + api.sendRequest("POST", workersUrl, joinBody).required("workerId").asString();
    while (!stopped.getAsBoolean()) {
      // Every poll over HTTP starts at the last commit.
      history.append(new HistoryEvent.BatchesDiscarded());
      long invokedNanos = System.nanoTime();
      JsonNode batch = api.sendRequest("POST", url + "/poll?appendTime&timeout=100ms", "");
      long nowNanos = System.nanoTime();
      history.append(new HistoryEvent.BatchPolled(nowNanos, invokedNanos, 0));
      batch.required("records").forEach(r -> history.append(Payload.describeRecord(nowNanos, r)));
      simulateProcessing(batch.required("records").isEmpty());
      if (!batch.required("records").isEmpty() && random.nextInt(10) > 0) {
        String commitBody = "{\"batchId\": " + batch.required("batchId") + "}";
        recordCommit(() -> commitOverHttp(api, url, commitBody));
      }
    }
    if (random.nextInt(4) > 0) {
      api.sendRequest("DELETE", url, "");
    }
  }

  /** Returns and records at most the first {@code maxRecordCount} records of a poll. */
  private GroupBatch pollBatch(GroupConsumer consumer, int maxRecordCount) {
    long invokedNanos = System.nanoTime();
    GroupBatch batch = consumer.poll(POLL_TIMEOUT, random.nextInt(1, 20_000));
    long nowNanos = System.nanoTime();
    history.append(new HistoryEvent.BatchPolled(nowNanos, invokedNanos, batch.getGeneration()));
    int recordCount = 0;
    for (ConsumerRecord record : batch) {
      history.append(Payload.describeRecord(nowNanos, record));
      if (++recordCount == maxRecordCount) {
        return batch.truncateAfter(record);
      }
    }
    return batch;
  }

  private void recordCommit(BooleanSupplier commit) {
    history.append(new HistoryEvent.CommitInvoked(System.nanoTime()));
    // A kill must not leave an applied commit without its invocation.
    history.flush();
    history.append(new HistoryEvent.CommitCompleted(commit.getAsBoolean()));
  }

  /** Stalls only with records, because their redelivery shows that the worker was replaced. */
  private void simulateProcessing(boolean emptyBatch) {
    LockSupport.parkNanos(random.nextLong(60_000_000));
    if (!emptyBatch && System.nanoTime() >= nextStallNanos) {
      LockSupport.parkNanos(STALL_DURATION.toNanos());
      nextStallNanos = System.nanoTime() + random.nextLong(MAX_STALL_INTERVAL.toNanos());
    }
  }

  private static boolean commitOverHttp(HttpApi api, String workerUrl, String body) {
    try {
      api.sendRequest("POST", workerUrl + "/commit", body);
      return true;
    } catch (HttpFailure e) {
      if (e.code.equals("STALE_BATCH") || e.code.equals("WORKER_NOT_FOUND")) {
        return false;
      }
      throw e;
    }
  }
}
