package io.rangelog.simulator.workload;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.simulator.history.SentRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends records through one producer instance, and writes each outcome to the history. */
public final class WorkloadSender {
  private final ClientSession session;
  private final Function<SentRecord, CompletableFuture<SendResult>> sendFunction;
  private int pendingCount;
  private boolean producerStopped;

  public WorkloadSender(
      ClientSession session, Function<SentRecord, CompletableFuture<SendResult>> sendFunction) {
    this.session = session;
    this.sendFunction = sendFunction;
  }

  public static WorkloadSender createAutomatic(ClientSession session, Producer producer) {
    return new WorkloadSender(
        session, record -> producer.trySend(record.encodeKey(), record.encodeValue()));
  }

  public int getPendingCount() {
    return pendingCount;
  }

  boolean isProducerStopped() {
    return producerStopped;
  }

  public void sendRecord(SentRecord record) {
    int sendIndex = record.startSend(session.getNowNanos());
    pendingCount++;
    CompletableFuture<SendResult> future = sendFunction.apply(record);
    // The outcome is recorded inline: a crash before a loop task would hide a failed send.
    var _ =
        future.whenComplete(
            (result, failure) -> {
              pendingCount--;
              producerStopped |= failure != null && record.stopsProducerOnFailure();
              // LostStateChecker has the further conditions for an automatic producer.
              if (String.valueOf(failure).contains("producer state of this key was lost")) {
                record.markRefusedForLostState();
              }
              record.finishSend(sendIndex, session.getNowNanos(), convertOutcome(result, failure));
            });
    session.handleResult(future, _ -> {}, failure -> checkFailure(record, failure));
  }

  /** A refusal for lack of disk space or of spans is logged instead, for a checker to judge. */
  static void requireSendFailure(SentRecord record, Throwable failure, ErrorCode... expectedCodes) {
    if (ClientSession.hasCode(failure, ErrorCode.RESOURCE_EXHAUSTED)) {
      if (String.valueOf(failure.getMessage()).contains("no room for more gaps")) {
        record.markRefusedForSpans();
      } else {
        record.markRefusedForSpace();
      }
    } else {
      ClientSession.requireCode(failure, expectedCodes);
    }
  }

  private static void checkFailure(SentRecord record, Throwable failure) {
    if (record.stopsProducerOnFailure()
        && ClientSession.hasCode(failure, ErrorCode.PRODUCER_STOPPED)) {
      return;
    }
    requireSendFailure(
        record,
        failure,
        ErrorCode.TIMEOUT,
        ErrorCode.BUFFER_FULL,
        ErrorCode.KEY_UNAVAILABLE,
        ErrorCode.STALE_SEQUENCE,
        ErrorCode.TOO_MANY_PRODUCERS);
  }

  private static SentRecord.Outcome convertOutcome(SendResult result, @Nullable Throwable failure) {
    if (failure == null) {
      return result == SendResult.APPENDED
          ? SentRecord.Outcome.APPENDED
          : SentRecord.Outcome.DUPLICATE;
    }
    Throwable cause = ClientSession.unwrapFailure(failure);
    if (ClientSession.hasCode(cause, ErrorCode.STALE_SEQUENCE)) {
      return SentRecord.Outcome.STALE_SEQUENCE;
    }
    return cause instanceof SendException exception
            && exception.getOutcome() == SendException.Outcome.NOT_STORED
        ? SentRecord.Outcome.NOT_STORED
        : SentRecord.Outcome.UNKNOWN;
  }
}
