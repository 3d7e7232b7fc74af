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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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

  /** Per producer, the send index after which a failure may have stopped further records. */
  private final Map<ProducerSendState, Long> stopIndexesByProducer = new LinkedHashMap<>();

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
    record.previousInClient = newest;
    if (newest == null) {
      oldest = record;
    } else {
      newest.nextInClient = record;
    }
    newest = record;
    record.producer.addRecord(record);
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
                      + " is too old for the broker to tell whether it is stored"));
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

  void failRecords(Predicate<PendingRecord> filter, SendFailure failure) {
    PendingRecord record = oldest;
    while (record != null) {
      PendingRecord next = record.nextInClient;
      if (filter.test(record)) {
        failRecord(record, failure);
      }
      record = next;
    }
  }

  /**
   * Fails the records that follow a failed one of a producer that stops on failure, or of their key
   * and {@link SendBatch}. It must run before any further request is sent. Returns whether there
   * was such a failure since the last call.
   */
  boolean failRecordsOfStoppedProducers() {
    if (stopIndexesByProducer.isEmpty()) {
      return false;
    }
    List<PendingRecord> records = new ArrayList<>();
    stopIndexesByProducer.forEach(
        (producer, sendIndex) -> records.addAll(producer.listRecordsAfter(sendIndex)));
    for (PendingRecord record : records) {
      SendFailure stopFailure = record.producer.stopFailure;
      if (stopFailure != null) {
        failRecord(record, stopFailure);
      } else if (!record.inFlight && record.followsFailedRecord()) {
        failRecord(record, SendBatch.STOP_FAILURE);
      }
    }
    stopIndexesByProducer.clear();
    return true;
  }

  private void completeRecord(PendingRecord record, SendResult result) {
    removeRecord(record, result);
    record.future.complete(result);
    record.producer.completeFlushes();
  }

  private void failRecord(PendingRecord record, SendException failure) {
    removeRecord(record, /* result= */ null);
    if (record.producer.stopsOnFailure || (record.batch != null && !record.followsFailedRecord())) {
      stopIndexesByProducer.merge(record.producer, record.sendIndex, Math::min);
    }
    if (record.batch != null) {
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
    record.previousInClient = null;
    record.nextInClient = null;
    record.producer.removeRecord(record, result);
    record.producer.topic.endProbe(record, /* acknowledged= */ result != null);
    resolvedBytes += record.getBufferBytes();
    releaseTask.request();
  }
}
