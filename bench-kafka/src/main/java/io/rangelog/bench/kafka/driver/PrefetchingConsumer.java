package io.rangelog.bench.kafka.driver;

import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.RecordBytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Polls Kafka's blocking consumer on its own thread, which corresponds to the I/O thread of a
 * Rangelog client. Records are not copied. A cursor is the list of the partitions' next offsets.
 */
final class PrefetchingConsumer implements DriverConsumer {
  private static final int MAX_PREFETCHED_POLL_COUNT = 8;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

  private final Consumer<ByteBuffer, ByteBuffer> client;
  private final int firstPartition;
  private final java.util.function.Consumer<PrefetchingConsumer> closeListener;
  private final Thread fetchThread;
  private final BlockingQueue<List<ConsumerRecord<ByteBuffer, ByteBuffer>>> prefetched =
      new ArrayBlockingQueue<>(MAX_PREFETCHED_POLL_COUNT);
  private final AtomicReference<@Nullable Runnable> readyCallback = new AtomicReference<>();
  private final RecordBytes view = new RecordBytes();
  private final long[] offsetsBeforeBatch;
  private volatile @Nullable RuntimeException failure;
  private List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = List.of();
  private int batchStart;
  private int batchEnd;

  /** {@code client} is positioned at {@code offsets}, which start at {@code firstPartition}. */
  PrefetchingConsumer(
      Consumer<ByteBuffer, ByteBuffer> client,
      int firstPartition,
      long[] offsets,
      java.util.function.Consumer<PrefetchingConsumer> closeListener) {
    this.client = client;
    this.firstPartition = firstPartition;
    this.offsetsBeforeBatch = offsets;
    this.closeListener = closeListener;
    fetchThread = Thread.ofPlatform().name("kafka-fetcher").daemon().unstarted(this::fetchRecords);
  }

  void start() {
    fetchThread.start();
  }

  @Override
  public int poll(int maxRecordCount) {
    advanceOffsets(offsetsBeforeBatch, batchEnd - batchStart);
    if (batchEnd == records.size()) {
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> next = prefetched.poll();
      RuntimeException currentFailure = failure;
      if (next == null && currentFailure != null) {
        throw currentFailure;
      }
      records = next == null ? List.of() : next;
      batchEnd = 0;
    }
    batchStart = batchEnd;
    batchEnd += Math.min(maxRecordCount, records.size() - batchStart);
    return batchEnd - batchStart;
  }

  @Override
  public void readRecords(int recordCount, java.util.function.Consumer<RecordBytes> handler) {
    for (int i = batchStart; i < batchStart + recordCount; i++) {
      ByteBuffer key = records.get(i).key();
      ByteBuffer value = records.get(i).value();
      view.setKey(key.array(), key.arrayOffset() + key.position(), key.remaining());
      view.setValue(value.array(), value.arrayOffset() + value.position(), value.remaining());
      handler.accept(view);
    }
  }

  @Override
  public SavedCursor saveCursor(int recordCount) {
    long[] offsets = offsetsBeforeBatch.clone();
    advanceOffsets(offsets, recordCount);
    return new SavedCursor(
        Arrays.stream(offsets).mapToObj(Long::toString).collect(Collectors.joining(",")),
        offsets.length * Long.BYTES);
  }

  @Override
  public void notifyWhenReady(Runnable callback) {
    readyCallback.set(callback);
    if (batchEnd < records.size() || !prefetched.isEmpty() || failure != null) {
      runReadyCallback();
    }
  }

  @Override
  public void close() {
    readyCallback.set(null);
    fetchThread.interrupt();
    closeListener.accept(this);
  }

  private void advanceOffsets(long[] offsets, int recordCount) {
    for (int i = batchStart; i < batchStart + recordCount; i++) {
      offsets[records.get(i).partition() - firstPartition] = records.get(i).offset() + 1;
    }
  }

  private void fetchRecords() {
    try {
      while (true) {
        ConsumerRecords<ByteBuffer, ByteBuffer> polled = client.poll(POLL_TIMEOUT);
        if (!polled.isEmpty()) {
          List<ConsumerRecord<ByteBuffer, ByteBuffer>> batch = new ArrayList<>(polled.count());
          polled.forEach(batch::add);
          prefetched.put(batch);
          runReadyCallback();
        }
      }
    } catch (InterruptedException | InterruptException e) {
      // Kafka's exception sets the flag again, which would abort the client's close.
      Thread.interrupted();
    } catch (RuntimeException e) {
      failure = e;
      runReadyCallback();
    } finally {
      client.close();
    }
  }

  private void runReadyCallback() {
    Runnable callback = readyCallback.getAndSet(null);
    if (callback != null) {
      callback.run();
    }
  }
}
