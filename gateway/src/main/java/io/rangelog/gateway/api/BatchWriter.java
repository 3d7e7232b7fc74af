package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.rangelog.client.Consumer;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordWriter;
import io.rangelog.protocol.Limits;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** Polls the records of one response or event, and writes them as a JSON array on one line. */
final class BatchWriter {
  /** The budget for unsent responses has room for one batch of this size per consumer. */
  private static final int TARGET_BYTES = 256 << 10;

  private static final int FIRST_POLL_RECORD_COUNT = 1;

  private static final long DISCONNECT_CHECK_NANOS = 1_000_000_000;

  private BatchWriter() {}

  /**
   * Waits for the first record or, with {@code untilEnd}, for the consumer's end. Afterwards the
   * consumer's cursor follows exactly the written records.
   *
   * @return the count of records
   */
  static int writeBatch(
      Consumer consumer, PollSettings settings, boolean untilEnd, Request request, ByteBuf output) {
    long deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
    int recordCount = 0;
    try (JsonGenerator generator = RecordJson.createGenerator(new ByteBufOutputStream(output))) {
      RecordWriter writer = new RecordWriter(generator, settings.includeAppendTime());
      generator.writeStartArray();
      while (recordCount < settings.maxRecordCount()
          && output.readableBytes() + generator.streamWriteOutputBuffered() < TARGET_BYTES) {
        long waitNanos = recordCount > 0 && !untilEnd ? 0 : computeWaitNanos(deadlineNanos);
        int previousCount = recordCount;
        int pollCount =
            Math.min(
                settings.maxRecordCount() - recordCount,
                estimateRemainingCount(
                    recordCount, output.readableBytes() + generator.streamWriteOutputBuffered()));
        try {
          waitForRecords(consumer, waitNanos);
          recordCount += writeRecords(consumer, pollCount, writer);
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
            && (waitNanos == 0 || consumer.isAtEnd() || !request.isConnected())) {
          break;
        }
      }
      generator.writeEndArray();
    }
    return recordCount;
  }

  /** Writes one batch, so that the worker cannot be replaced between the records of a response. */
  static GroupBatch writeGroupBatch(
      GroupConsumer consumer, PollSettings settings, Request request, ByteBuf output) {
    long deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
    try (JsonGenerator generator = RecordJson.createGenerator(new ByteBufOutputStream(output))) {
      generator.writeStartArray();
      RecordWriter writer = new RecordWriter(generator, settings.includeAppendTime());
      GroupBatch batch = writeGroupRecords(consumer, settings.maxRecordCount(), writer);
      while (batch.isEmpty() && computeWaitNanos(deadlineNanos) > 0 && request.isConnected()) {
        waitUntilReady(consumer::notifyWhenReady, computeWaitNanos(deadlineNanos));
        batch = writeGroupRecords(consumer, settings.maxRecordCount(), writer);
      }
      generator.writeEndArray();
      return batch;
    }
  }

  private static void waitForRecords(Consumer consumer, long timeoutNanos) {
    if (timeoutNanos > 0 && consumer.getPrefetchedBytes() == 0) {
      waitUntilReady(consumer::notifyWhenReady, timeoutNanos);
    }
  }

  private static void waitUntilReady(Executor whenReady, long timeoutNanos) {
    CompletableFuture<Boolean> ready = new CompletableFuture<>();
    whenReady.execute(() -> ready.complete(true));
    ready.completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS).join();
  }

  /** Polls only within the budget, so that the records count as prefetched until then. */
  private static int writeRecords(Consumer consumer, int maxRecordCount, RecordWriter writer) {
    return runWithinBudget(
        consumer::getPrefetchedBytes,
        maxRecordCount,
        () -> {
          RecordBatch batch = consumer.pollNow(maxRecordCount);
          batch.forEach(writer::writeRecord);
          return batch.getRecordCount();
        });
  }

  private static GroupBatch writeGroupRecords(
      GroupConsumer consumer, int maxRecordCount, RecordWriter writer) {
    return runWithinBudget(
        consumer::getPrefetchedBytes,
        maxRecordCount,
        () -> {
          GroupBatch batch = consumer.pollNow(maxRecordCount);
          batch.forEach(writer::writeRecord);
          return batch;
        });
  }

  /** Waits again if many more records have arrived during the wait than it was for. */
  private static <T> T runWithinBudget(
      LongSupplier getPrefetchedBytes, int maxRecordCount, Supplier<T> poll) {
    LongSupplier getRecordBytes =
        () ->
            Math.min(
                getPrefetchedBytes.getAsLong(), (long) maxRecordCount * Limits.MAX_RECORD_BYTES);
    AtomicReference<T> result = new AtomicReference<>();
    while (result.get() == null) {
      long chargedBytes = getRecordBytes.getAsLong();
      EncodingBudget.PROCESS.runEncoder(
          chargedBytes,
          () -> {
            if (getRecordBytes.getAsLong() <= 2 * chargedBytes) {
              result.set(poll.get());
            }
          });
    }
    return Objects.requireNonNull(result.get());
  }

  /** Polled records cannot be put back, so a poll asks for only as many as are likely to fit. */
  private static int estimateRemainingCount(int writtenCount, int writtenBytes) {
    return writtenCount == 0
        ? FIRST_POLL_RECORD_COUNT
        : 1 + (int) ((long) (TARGET_BYTES - writtenBytes) * writtenCount / writtenBytes);
  }

  private static long computeWaitNanos(long deadlineNanos) {
    return Math.clamp(deadlineNanos - System.nanoTime(), 0, DISCONNECT_CHECK_NANOS);
  }
}
