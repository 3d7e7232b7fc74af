package io.rangelog.client.consume;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.RecordSkip;
import io.rangelog.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a consumer that runs on application threads. Thread-safe. */
public final class ConsumerHandle implements MovableConsumer {
  private final EventLoop loop;
  private final PrefetchQueue queue;
  private final BatchReader reader;
  private final ResolvedStart start;
  private final Fetcher fetcher;
  private final java.util.function.Consumer<ConsumerHandle> onClose;
  private volatile boolean closed;

  /** {@code endResolver} finds the present end of a start's keys, and any thread may call it. */
  public ConsumerHandle(
      LoopContext context,
      ControlClient control,
      ResolvedStart start,
      ConsumerOptions options,
      Function<ResolvedStart, CompletableFuture<IntervalMap<Long>>> endResolver,
      java.util.function.Consumer<ConsumerHandle> onClose) {
    // Half of the limit is for fetched deliveries, and half for credit that brokers may still use.
    long halfBytes = Math.max(1, options.prefetchBytes() / 2);
    this.loop = context.loop();
    this.queue = new PrefetchQueue(loop, halfBytes);
    this.start = start;
    this.reader = new BatchReader(queue, start, options);
    this.fetcher = new Fetcher(context, control, start, endResolver, queue, halfBytes, options);
    this.onClose = onClose;
  }

  public void startFetching() {
    loop.execute(fetcher::start);
  }

  @Override
  public RecordBatch poll(Duration timeout, int maxRecordCount) {
    long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
    while (true) {
      RecordBatch batch = pollNow(maxRecordCount);
      if (!batch.isEmpty() || remainingNanos <= 0 || isAtEnd()) {
        return batch;
      }
      remainingNanos = queue.awaitReadiness(remainingNanos);
    }
  }

  @Override
  public RecordBatch pollNow(int maxRecordCount) {
    if (maxRecordCount < 1) {
      throw new IllegalArgumentException(
          "maxRecordCount must be positive, but is " + maxRecordCount);
    }
    return reader.readBatch(maxRecordCount);
  }

  @Override
  public PolledBatch pollNow(int maxRecordCount, IntervalMap<Integer> limits) {
    return reader.readBatch(maxRecordCount, limits);
  }

  @Override
  public void notifyWhenReady(Runnable callback) {
    queue.notifyWhenReady(
        () -> {
          if (!closed) {
            callback.run();
          }
        });
  }

  @Override
  public boolean tryMoveTo(IntervalMap<Long> positionMap) {
    if (start.endPositions() != null || queue.hasEnded()) {
      return false;
    }
    IntervalSet keptKeys = reader.moveTo(positionMap);
    loop.execute(() -> fetcher.moveTo(positionMap, keptKeys));
    return true;
  }

  @Override
  public void setSkips(List<RecordSkip> skips) {
    reader.setSkipFilter(new SkipFilter(skips, start.cursor().timeline()));
  }

  @Override
  public boolean hasUnappliedMove() {
    return reader.hasUnappliedMove();
  }

  @Override
  public @Nullable Cursor getEnd() {
    return start.getEndCursor();
  }

  @Override
  public Cursor getCursor() {
    return reader.getCursor();
  }

  @Override
  public boolean isAtEnd() {
    return reader.isAtEnd();
  }

  @Override
  public long getPrefetchedBytes() {
    return queue.getBufferedBytes();
  }

  @Override
  public void close() {
    closed = true;
    abort(new RangelogException(ErrorCode.CLOSED, "the consumer is closed"));
  }

  boolean isClosed() {
    return closed;
  }

  /** Stops fetching, and makes polls throw {@code error} after the fetched records. */
  void failAfterFetchedRecords(RangelogException error) {
    loop.execute(() -> fetcher.onFailure(error));
  }

  /**
   * Stops the consumer, wakes its poll or readiness callback, and makes polls throw {@code reason}.
   */
  public void abort(RangelogException reason) {
    reader.close(reason);
    queue.close(reason);
    loop.execute(fetcher::stop);
    onClose.accept(this);
  }
}
