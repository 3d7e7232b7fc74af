package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.SendException;
import io.rangelog.client.SendException.Outcome;
import io.rangelog.client.SendResult;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved records of all producers in send order. Every accepted send is completed here,
 * exactly once.
 */
final class UnresolvedRecords {
  /** One cause of failure, as the exception for a record that was transmitted or was not. */
  record SendFailure(SendException notStored, SendException unknown) {
    static SendFailure create(ErrorCode code, String detail) {
      return new SendFailure(
          new SendException(code, Outcome.NOT_STORED, detail),
          new SendException(code, Outcome.UNKNOWN, detail));
    }

    static SendFailure createForStoppedProducer(SendException cause) {
      return create(
          ErrorCode.PRODUCER_STOPPED,
          "the producer has stopOnFailure, and a send has failed with " + cause.getCode());
    }
  }

  private final CoalescedTask releaseTask;

  /** A record that has outlasted its first timeout, because that was restarted. */
  private record RestartedTimeout(PendingRecord record, long startNanos) {}

  // The producers and batches in which a failure may have stopped further records.
  private final Set<ProducerSendState> stoppedProducers = new LinkedHashSet<>();
  private final Set<SendBatch> failedBatches = new LinkedHashSet<>();

  private final PriorityQueue<RestartedTimeout> restartedTimeouts =
      new PriorityQueue<>(Comparator.comparingLong(RestartedTimeout::startNanos));

  /** The records before this one are in {@link #restartedTimeouts}. */
  private @Nullable PendingRecord nextToExpire;

  private @Nullable PendingRecord oldest;
  private @Nullable PendingRecord newest;
  private long nextSendIndex;
  private long resolvedBytes;

  /** {@code onResolved} runs after each loop pass that resolved records. */
  UnresolvedRecords(EventLoop loop, SendBuffer buffer, Runnable onResolved) {
    releaseTask =
        new CoalescedTask(
            loop,
            () -> {
              buffer.releaseBytes(resolvedBytes);
              resolvedBytes = 0;
              onResolved.run();
            });
  }

  void addRecord(PendingRecord record, long nowNanos, long timeoutStartNanos) {
    record.sendIndex = nextSendIndex++;
    record.sendNanos = nowNanos;
    record.timeoutStartNanos = timeoutStartNanos;
    record.firstTimeoutStartNanos = timeoutStartNanos;
    record.previousInClient = newest;
    if (newest == null) {
      oldest = record;
    } else {
      newest.nextInClient = record;
    }
    newest = record;
    nextToExpire = nextToExpire == null ? record : nextToExpire;
    record.producer.addRecord(record);
    if (record.batch != null) {
      record.batch.records.add(record);
    }
  }

  long getNextSendIndex() {
    return nextSendIndex;
  }

  @Nullable PendingRecord getOldestRecord() {
    return oldest;
  }

  void applyOutcome(PendingRecord record, ProduceOutcome outcome) {
    if (record.resolved) {
      return;
    }
    if (outcome == ProduceOutcome.STALE_SEQUENCE && record.producer.automatic) {
      // A wrong estimate of the brokers' time would have later records refused too.
      record.producer.topic.scheduleRefresh();
    }
    switch (outcome) {
      case APPENDED -> completeRecord(record, SendResult.APPENDED);
      // Only this client knows an automatic producer's ID, so the original is its own transmission.
      case DUPLICATE ->
          completeRecord(
              record, record.producer.automatic ? SendResult.APPENDED : SendResult.DUPLICATE);
      case DISK_FULL ->
          failRecord(
              record,
              new SendException(
                  ErrorCode.RESOURCE_EXHAUSTED,
                  record.transmissionCount == 1 ? Outcome.NOT_STORED : Outcome.UNKNOWN,
                  "the disks of this key's brokers are full: lower a topic's retention, delete a"
                      + " topic or add space"));
      case TOO_MANY_SPANS ->
          failRecord(
              record,
              new SendException(
                  ErrorCode.RESOURCE_EXHAUSTED,
                  record.transmissionCount == 1 ? Outcome.NOT_STORED : Outcome.UNKNOWN,
                  "the brokers have no room for more gaps in this producer's sequences: retry when"
                      + " its earlier sends have completed and all keys are available"));
      case STALE_SEQUENCE ->
          failRecord(
              record,
              new SendException(
                  ErrorCode.STALE_SEQUENCE,
                  Outcome.UNKNOWN,
                  "sequence "
                      + record.sequence
                      + " is too old for the broker to tell whether it is stored: this producer ID has left too many gaps above it, as when several workers share the ID"));
      case PRODUCER_STATE_LOST ->
          failRecord(
              record,
              new SendException(
                  ErrorCode.STALE_SEQUENCE, Outcome.UNKNOWN, describeLostState(record)));
      case TOO_MANY_PRODUCERS ->
          failRecord(
              record,
              new SendException(
                  ErrorCode.TOO_MANY_PRODUCERS,
                  record.transmissionCount == 1 ? Outcome.NOT_STORED : Outcome.UNKNOWN,
                  "the topic has no room for new producer IDs: reuse producers, or raise the brokers' heap"));
    }
  }

  private static String describeLostState(PendingRecord record) {
    String cause =
        "the producer state of this key was lost, so the broker cannot tell sequence "
            + record.sequence
            + " from a record that retention has deleted";
    return record.producer.automatic
        ? cause
        : cause
            + ": send the records that are new with a new producer ID that ends with "
            + ProducerId.FIRST_USE_SEPARATOR
            + "<current Unix time in seconds>, or without a producer ID, or run 'rangelog cluster acknowledge-loss'";
  }

  /** Even a rejected transmission may be stored: a stream can stop with uncommitted records. */
  void failRecord(PendingRecord record, SendFailure failure) {
    failRecord(record, record.transmissionCount == 0 ? failure.notStored() : failure.unknown());
  }

  /** Fails those of {@code records} that are unresolved, in send order. */
  void failRecords(List<PendingRecord> records, SendFailure failure) {
    records.sort(PendingRecord.SEND_ORDER);
    for (PendingRecord record : records) {
      if (!record.resolved) {
        failRecord(record, failure);
      }
    }
    failRecordsOfStoppedProducers();
  }

  /** Returns the records whose timeouts started by {@code maxStartNanos}. They must be failed. */
  List<PendingRecord> takeExpiredRecords(long maxStartNanos) {
    List<PendingRecord> records = new ArrayList<>();
    while (nextToExpire != null && nextToExpire.firstTimeoutStartNanos - maxStartNanos <= 0) {
      checkExpiry(nextToExpire, maxStartNanos, records);
      nextToExpire = nextToExpire.nextInClient;
    }
    while (!restartedTimeouts.isEmpty()
        && restartedTimeouts.element().startNanos() - maxStartNanos <= 0) {
      checkExpiry(restartedTimeouts.remove().record(), maxStartNanos, records);
    }
    return records;
  }

  private void checkExpiry(PendingRecord record, long maxStartNanos, List<PendingRecord> expired) {
    if (record.resolved) {
      return;
    }
    record.updateTimeoutStart();
    if (record.timeoutStartNanos - maxStartNanos <= 0) {
      expired.add(record);
    } else {
      restartedTimeouts.add(new RestartedTimeout(record, record.timeoutStartNanos));
    }
  }

  /**
   * Fails the records that follow a failed one of a producer that stops on failure, or of their key
   * and {@link SendBatch}. It must run before any further request is sent.
   */
  void failRecordsOfStoppedProducers() {
    if (stoppedProducers.isEmpty() && failedBatches.isEmpty()) {
      return;
    }
    List<PendingRecord> records = new ArrayList<>();
    stoppedProducers.forEach(producer -> records.addAll(producer.listRecordsAfterFailure()));
    failedBatches.forEach(batch -> records.addAll(batch.records));
    for (PendingRecord record : records) {
      SendFailure failure = record.resolved ? null : record.findStopFailure();
      if (failure != null) {
        failRecord(record, failure);
      }
    }
    stoppedProducers.clear();
    failedBatches.clear();
  }

  private void completeRecord(PendingRecord record, SendResult result) {
    removeRecord(record, result);
    record.future.complete(result);
    record.producer.completeFlushes();
  }

  private void failRecord(PendingRecord record, SendException failure) {
    removeRecord(record, /* result= */ null);
    if (record.producer.stopsOnFailure) {
      stoppedProducers.add(record.producer);
    }
    if (record.batch != null && !record.followsFailedRecord()) {
      failedBatches.add(record.batch);
      record.batch.addFailedRecord(record);
    }
    record.producer.firstFailedSendIndex =
        Math.min(record.producer.firstFailedSendIndex, record.sendIndex);
    if (record.producer.stopsOnFailure && record.producer.stopFailure == null) {
      record.producer.stopFailure = SendFailure.createForStoppedProducer(failure);
    }
    record.producer.flushes.recordFailure(record.flushEpoch, failure);
    record.future.completeExceptionally(failure);
    record.producer.completeFlushes();
  }

  private void removeRecord(PendingRecord record, @Nullable SendResult result) {
    if (record.resolved) {
      throw new IllegalStateException("record " + record.sendIndex + " is already resolved");
    }
    record.markResolved();
    PendingRecord previous = record.previousInClient;
    PendingRecord next = record.nextInClient;
    if (previous == null) {
      oldest = next;
    } else {
      previous.nextInClient = next;
    }
    if (next == null) {
      newest = previous;
    } else {
      next.previousInClient = previous;
    }
    nextToExpire = nextToExpire == record ? next : nextToExpire;
    record.previousInClient = null;
    record.nextInClient = null;
    record.producer.removeRecord(record, result);
    record.producer.topic.onResolved(record, /* acknowledged= */ result != null);
    resolvedBytes += record.getBufferBytes();
    releaseTask.request();
  }
}
