package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryEvent.Outcome;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An open-loop producer. Sequence s is scheduled at {@code originNanos + s * intervalNanos}. */
final class AuditSender {
  private static final long TICK_NANOS = 2_000_000;
  private static final int MAX_TICK_RECORD_COUNT = 1000;
  private static final int SEQUENCES_PER_REPEAT = 4;

  private final HistoryFile history;
  private final int producer;
  private final HistoryEvent.SenderStarted profile;
  private final Function<Payload, CompletableFuture<SendResult>> sendFunction;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final SplittableRandom random = new SplittableRandom();

  AuditSender(
      HistoryFile history,
      RangelogClient client,
      String topic,
      int producer,
      HistoryEvent.SenderStarted profile) {
    this.history = history;
    this.producer = producer;
    this.profile = profile;
    history.append(profile);
    if (profile.sequenced()) {
      SequencedProducer target = client.createProducer(topic, "audit-" + producer);
      sendFunction = p -> target.trySend(p.sequence, Payload.encodeKey(p.key), p.value);
    } else {
      Producer target = client.createProducer(topic);
      sendFunction = p -> target.trySend(Payload.encodeKey(p.key), p.value);
    }
  }

  /** Sends the records scheduled from {@code startNanos} to {@code endNanos}, and awaits them. */
  void sendRecords(long originNanos, long intervalNanos, long startNanos, long endNanos) {
    int sequence = (int) (Math.max(0, startNanos - originNanos) / intervalNanos);
    while (originNanos + sequence * intervalNanos < endNanos) {
      LockSupport.parkNanos(TICK_NANOS);
      long nowNanos = System.nanoTime();
      List<Payload> payloads = new ArrayList<>();
      for (long scheduledNanos = originNanos + sequence * intervalNanos;
          scheduledNanos <= nowNanos && payloads.size() < MAX_TICK_RECORD_COUNT;
          scheduledNanos += intervalNanos) {
        payloads.add(recordInvocation(sequence, nowNanos, scheduledNanos));
        if (profile.sequenced() && sequence % SEQUENCES_PER_REPEAT == 1) {
          // A log-uniform distance repeats sequences that are in flight as well as very old ones.
          int distance = (int) Math.pow(sequence, random.nextDouble());
          payloads.add(recordInvocation(sequence - distance, nowNanos, nowNanos));
        }
        sequence++;
      }
      // A kill must not leave a stored record without its invocation.
      history.flush();
      for (Payload payload : payloads) {
        pendingCount.incrementAndGet();
        var _ =
            sendFunction
                .apply(payload)
                .whenComplete(
                    (result, failure) ->
                        recordCompletion(payload.sequence, nowNanos, result, failure));
      }
    }
    while (pendingCount.get() > 0) {
      LockSupport.parkNanos(TICK_NANOS);
    }
  }

  private Payload recordInvocation(int sequence, long nowNanos, long scheduledNanos) {
    Payload payload = new Payload(producer, sequence);
    history.append(payload.describeSend(nowNanos, scheduledNanos));
    return payload;
  }

  private void recordCompletion(
      int sequence, long invokedNanos, @Nullable SendResult result, @Nullable Throwable failure) {
    Outcome outcome = Outcome.UNKNOWN;
    if (result != null) {
      outcome = Outcome.valueOf(result.name());
    } else if (failure instanceof SendException exception) {
      outcome = Outcome.valueOf(exception.getOutcome().name());
    }
    String error = failure == null ? "" : String.valueOf(failure.getMessage());
    history.append(
        new HistoryEvent.SendCompleted(
            System.nanoTime(), invokedNanos, producer, sequence, outcome, error));
    pendingCount.decrementAndGet();
  }
}
