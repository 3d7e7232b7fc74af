package io.rangelog.bench.measure;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.Futures;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Measures a producer that waits for acknowledgements. It must be its topic's only producer. */
public final class ClosedLoopMeter {
  private static final int KEY_COUNT = 10_000;
  private static final int VALUE_BYTES = 200;

  private final RangelogClient client;
  private final String topic;
  private final Cursor start;
  private long sentCount;

  public ClosedLoopMeter(RangelogClient client, String topic) {
    this.client = client;
    this.topic = topic;
    this.start = client.resolveCursor(topic, StartPosition.latest());
  }

  /** Keeps {@code inFlightCount} sends in flight, and returns the records per second. */
  public long measureRate(int inFlightCount, Duration duration) {
    if (inFlightCount < 1) {
      throw new IllegalArgumentException("inFlightCount must be positive, but is " + inFlightCount);
    }
    Queue<CompletableFuture<SendResult>> sends = new ArrayDeque<>();
    try (Producer producer = client.createProducer(topic)) {
      long startCount = sentCount;
      long startNanos = System.nanoTime();
      for (; System.nanoTime() - startNanos < duration.toNanos(); sentCount++) {
        if (sends.size() == inFlightCount) {
          Futures.awaitResult(sends.remove());
        }
        sends.add(
            producer.send(
                ByteBuffer.allocate(Long.BYTES).putLong(sentCount % KEY_COUNT).array(),
                ByteBuffer.allocate(VALUE_BYTES).putLong(sentCount).array()));
      }
      sends.forEach(Futures::awaitResult);
      return Timeline.computeRate(sentCount - startCount, System.nanoTime() - startNanos);
    }
  }

  /** Returns whether the topic holds each sent record once, and those of each key in send order. */
  public boolean verifyRecords() {
    long[] expectedIndexesByKey = LongStream.range(0, KEY_COUNT).toArray();
    long readCount = 0;
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    try (Consumer consumer = client.createConsumer(topic, StartPosition.after(start), options)) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          if (record.getValueLength() != VALUE_BYTES) {
            return false;
          }
          long index = ByteBuffer.wrap(record.getArray()).getLong(record.getValueOffset());
          int key = Math.floorMod(index, KEY_COUNT);
          if (index != expectedIndexesByKey[key]) {
            return false;
          }
          expectedIndexesByKey[key] += KEY_COUNT;
          readCount++;
        }
      }
    }
    return readCount == sentCount;
  }
}
