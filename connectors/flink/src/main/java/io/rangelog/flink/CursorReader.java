package io.rangelog.flink;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads all splits of one subtask with one consumer. It never blocks the task's thread. */
final class CursorReader<T> implements SourceReader<T, CursorSplit> {
  private static final Logger LOG = LoggerFactory.getLogger(CursorReader.class);

  /** A checkpoint waits for the batch that is being emitted. */
  private static final int MAX_BATCH_RECORD_COUNT = 64;

  private static final long WATERMARK_INTERVAL_NANOS = 100_000_000;

  /** Emits each element at once, because a deserializer may reuse the object for the next. */
  private record OutputCollector<T>(ReaderOutput<T> output, long timestampMillis)
      implements Collector<T> {
    @Override
    public void collect(T element) {
      output.collect(element, timestampMillis);
    }

    @Override
    public void close() {}
  }

  private final RangelogClient client;
  private final SourceSettings settings;
  private final RecordDeserializer<T> deserializer;
  private final Counter recordCounter;
  private final Runnable requestSplits;
  private final List<CursorSplit> splits = new ArrayList<>();
  private @Nullable Cursor startCursor;
  private CompletableFuture<Consumer> consumer = new CompletableFuture<>();
  private CompletableFuture<Void> availability = new CompletableFuture<>();
  private boolean hasAllSplits;
  private long nextWatermarkNanos = System.nanoTime();

  CursorReader(
      RangelogClient client,
      SourceSettings settings,
      RecordDeserializer<T> deserializer,
      Counter recordCounter,
      Runnable requestSplits) {
    this.client = client;
    this.settings = settings;
    this.deserializer = deserializer;
    this.recordCounter = recordCounter;
    this.requestSplits = requestSplits;
  }

  @Override
  public void start() {
    requestSplits.run();
  }

  @Override
  public void addSplits(List<CursorSplit> newSplits) {
    if (hasAllSplits) {
      throw new IllegalStateException("splits arrived after the signal that none would follow");
    }
    // A bounded job's state lacks the keys of the subtasks that have finished.
    if (newSplits.stream().anyMatch(split -> (split.end() != null) != settings.isBounded())) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              String.format(
                  "the source of topic %s has setBounded(%s), but the job's savepoint or checkpoint"
                      + " was taken with setBounded(%s); use that value, or start without the state",
                  settings.topic(), settings.isBounded(), !settings.isBounded())));
    }
    splits.addAll(newSplits);
  }

  /** Reading starts only now, because a watermark must cover all splits. */
  @Override
  public void notifyNoMoreSplits() {
    hasAllSplits = true;
    splits.stream()
        .map(CursorSplit::cursor)
        .reduce(this::mergeCursors)
        .ifPresent(this::openConsumer);
    availability.complete(null);
  }

  @Override
  public InputStatus pollNext(ReaderOutput<T> output) throws Exception {
    if (hasAllSplits && splits.isEmpty()) {
      if (settings.isBounded()) {
        return InputStatus.END_OF_INPUT;
      }
      output.markIdle();
    }
    if (!consumer.isDone()) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    RecordBatch batch;
    try {
      batch = consumer.join().pollNow(MAX_BATCH_RECORD_COUNT);
    } catch (DataLostException e) {
      if (!settings.continuesAfterDataLoss()) {
        throw e;
      }
      LOG.warn("Continuing after a data loss in topic {}: {}", settings.topic(), e.getMessage());
      consumer.join().close();
      openConsumer(e.getResumeCursor());
      return InputStatus.NOTHING_AVAILABLE;
    }
    for (ConsumerRecord record : batch) {
      long appendMillis = TimeUnit.NANOSECONDS.toMillis(record.getAppendTimeNanos());
      deserializer.deserializeRecord(record, new OutputCollector<>(output, appendMillis));
    }
    recordCounter.inc(batch.getRecordCount());
    emitWatermark(output);
    if (consumer.join().isAtEnd()) {
      return InputStatus.END_OF_INPUT;
    }
    return batch.isEmpty() ? InputStatus.NOTHING_AVAILABLE : InputStatus.MORE_AVAILABLE;
  }

  /** Also completes periodically, because a cursor can advance without records. */
  @Override
  public CompletableFuture<Void> isAvailable() {
    CompletableFuture<Void> next = new CompletableFuture<>();
    if (consumer.isDone()) {
      consumer.join().notifyWhenReady(() -> next.complete(null));
    }
    availability = next.completeOnTimeout(null, WATERMARK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    return availability;
  }

  /** Divides the cursor into as many splits as were assigned, for Flink to redistribute. */
  @Override
  public List<CursorSplit> snapshotState(long checkpointId) {
    if (startCursor == null) {
      return List.copyOf(splits);
    }
    List<Cursor> cursors = getCursor().split(splits.size());
    return IntStream.range(0, splits.size())
        .mapToObj(
            i -> new CursorSplit(splits.get(i).splitId(), cursors.get(i), splits.get(i).end()))
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Splits from before and after a data loss need the cluster. Only that case blocks, once. */
  private Cursor mergeCursors(Cursor first, Cursor second) {
    if (CursorCodec.decode(first.toBytes())
        .hasComparableTimeline(CursorCodec.decode(second.toBytes()))) {
      return first.merge(second);
    }
    return client
        .resolveCursor(settings.topic(), StartPosition.after(first))
        .merge(client.resolveCursor(settings.topic(), StartPosition.after(second)));
  }

  private void openConsumer(Cursor cursor) {
    startCursor = cursor;
    consumer =
        client.createConsumerAsync(
            settings.topic(),
            StartPosition.after(cursor),
            settings.consumerOptions().get().withEnd(splits.get(0).end()));
  }

  private Cursor getCursor() {
    return consumer.isDone() ? consumer.join().getCursor() : Objects.requireNonNull(startCursor);
  }

  private void emitWatermark(ReaderOutput<T> output) {
    Duration delay = settings.watermarkDelay();
    if (delay == null || System.nanoTime() - nextWatermarkNanos < 0) {
      return;
    }
    nextWatermarkNanos = System.nanoTime() + WATERMARK_INTERVAL_NANOS;
    long completeNanos =
        PositionMaps.findMinPosition(CursorCodec.decode(getCursor().toBytes()).positions());
    // Later records may fall into the same millisecond.
    output.emitWatermark(
        new Watermark(TimeUnit.NANOSECONDS.toMillis(completeNanos) - 1 - delay.toMillis()));
  }
}
