package io.rangelog.gateway.api;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.protocol.Limits;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** Waits for the records of one response or event, and passes them to its encoder. */
final class BatchWriter {
  private static final int FIRST_POLL_RECORD_COUNT = 1;
  private static final long DISCONNECT_CHECK_NANOS = 1_000_000_000;

  private final EncodingBudget budget;
  private final RecordEncoder encoder;
  private final PollSettings settings;
  private final Request request;
  private final long deadlineNanos;

  BatchWriter(
      EncodingBudget budget, RecordEncoder encoder, PollSettings settings, Request request) {
    this.budget = budget;
    this.encoder = encoder;
    this.settings = settings;
    this.request = request;
    this.deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
  }

  /**
   * Waits for the first record or, with {@code untilEnd}, for the consumer's end. Afterwards the
   * consumer's cursor follows exactly the written records.
   *
   * @param tryHoldBytes reserves the encoder's buffer for a wait. Otherwise the batch ends early.
   * @return the count of records
   */
  int writeBatch(Consumer consumer, boolean untilEnd, LongPredicate tryHoldBytes) {
    int recordCount = 0;
    while (recordCount < settings.maxRecordCount()
        && encoder.getSizeBytes() < settings.maxBytes()
        && (recordCount == 0 || tryHoldBytes.test(encoder.getCapacityBytes()))) {
      long waitNanos = recordCount > 0 && !untilEnd ? 0 : computeWaitNanos();
      int previousCount = recordCount;
      int pollCount =
          Math.min(settings.maxRecordCount() - recordCount, estimateRemainingCount(recordCount));
      try {
        if (waitNanos > 0 && consumer.getPrefetchedBytes() == 0) {
          waitUntilReady(consumer::notifyWhenReady, waitNanos);
        }
        recordCount +=
            writeRecords(consumer::getPrefetchedBytes, consumer::pollNow, pollCount)
                .getRecordCount();
      } catch (RangelogException e) {
        if (recordCount == 0) {
          throw e.getCode() == ErrorCode.CLOSED
              ? HttpException.createOverloaded("the records of running polls fill the limit")
              : e;
        }
        // The caller gets the earlier records first. Every later poll throws again.
        break;
      }
      if (recordCount == previousCount
          && (waitNanos == 0 || consumer.isAtEnd() || !request.mayWait())) {
        break;
      }
    }
    return recordCount;
  }

  /** Writes one batch, so that the worker cannot be replaced between the records of a response. */
  GroupBatch writeGroupBatch(GroupConsumer consumer) {
    while (true) {
      GroupBatch batch =
          writeRecords(consumer::getPrefetchedBytes, consumer::pollNow, settings.maxRecordCount());
      if (!batch.isEmpty() || computeWaitNanos() == 0 || !request.mayWait()) {
        return batch;
      }
      waitUntilReady(consumer::notifyWhenReady, computeWaitNanos());
    }
  }

  private static void waitUntilReady(Executor whenReady, long timeoutNanos) {
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    whenReady.execute(() -> ready.complete(true));
    ready.completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS).join();
  }

  /**
   * Polls only within the encoding budget, so that the records count as prefetched until then.
   * Waits again if many more records have arrived during the wait than it was for.
   */
  private <T extends Iterable<ConsumerRecord>> T writeRecords(
      LongSupplier getPrefetchedBytes, IntFunction<T> poll, int maxRecordCount) {
    LongSupplier getRecordBytes =
        () ->
            Math.min(
                getPrefetchedBytes.getAsLong(), (long) maxRecordCount * Limits.MAX_RECORD_BYTES);
    AtomicReference<T> result = new AtomicReference<>();
    while (result.get() == null) {
      long chargedBytes = getRecordBytes.getAsLong();
      budget.runEncoder(
          chargedBytes * encoder.getExpansionFactor(),
          () -> {
            if (getRecordBytes.getAsLong() <= 2 * chargedBytes) {
              T batch = poll.apply(maxRecordCount);
              encoder.writeRecords(batch);
              result.set(batch);
            }
          });
    }
    return Objects.requireNonNull(result.get());
  }

  /** Polled records cannot be put back, so a poll asks for only as many as are likely to fit. */
  private int estimateRemainingCount(int writtenCount) {
    int writtenBytes = encoder.getSizeBytes();
    return writtenCount == 0
        ? FIRST_POLL_RECORD_COUNT
        : 1 + (int) ((long) (settings.maxBytes() - writtenBytes) * writtenCount / writtenBytes);
  }

  private long computeWaitNanos() {
    return Math.clamp(deadlineNanos - System.nanoTime(), 0, DISCONNECT_CHECK_NANOS);
  }
}
