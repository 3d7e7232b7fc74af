package io.rangelog.simulator.scale;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * The producers and the consumers of one topic. The consumers must together receive each record
 * once, and the records of each hot key in order.
 */
final class TopicLoad {
  private static final double HOT_RECORD_FRACTION = 0.1;
  private static final int HOT_KEY_COUNT = 100_000;

  private final ClusterShape.TopicShape topic;
  private final int valueBytes;
  private final EventLoop loop;
  private final List<Producer> producers;
  private final List<Consumer> consumers;
  private final LongConsumer deliveryListener;
  private final BitSet deliveredNumbers = new BitSet();
  private final Map<Long, Integer> lastNumbersByHotKey = new HashMap<>();
  private double dueRecordCount;
  private int sentCount;
  private int deliveredCount;

  /** {@code deliveryListener} receives the send time of each delivered record. */
  TopicLoad(
      ClusterShape.TopicShape topic,
      int minValueBytes,
      EventLoop loop,
      List<Producer> producers,
      List<Consumer> consumers,
      LongConsumer deliveryListener) {
    this.topic = topic;
    this.valueBytes = Math.max(minValueBytes, Integer.BYTES + Long.BYTES);
    this.loop = loop;
    this.producers = producers;
    this.consumers = consumers;
    this.deliveryListener = deliveryListener;
    consumers.forEach(this::awaitRecords);
  }

  int getSentCount() {
    return sentCount;
  }

  boolean isFullyDelivered() {
    return deliveredCount == sentCount;
  }

  int getCursorBytes() {
    return consumers.getFirst().getCursor().toBytes().length;
  }

  /** Sends this topic's fraction of {@code clusterRecordCount} records. */
  void sendRecords(double clusterRecordCount) {
    RandomGenerator random = loop.getRandom();
    for (dueRecordCount += clusterRecordCount * topic.loadFraction();
        dueRecordCount >= 1;
        dueRecordCount--) {
      // A log-uniform rank approximates Zipf(1). All other keys are negative, and used once.
      long key =
          random.nextDouble() < HOT_RECORD_FRACTION
              ? (long) StrictMath.pow(HOT_KEY_COUNT, random.nextDouble())
              : random.nextLong() | Long.MIN_VALUE;
      ByteBuffer value = ByteBuffer.allocate(valueBytes);
      // The cost models were fitted to incompressible values.
      new SplittableRandom(sentCount).nextBytes(value.array());
      value.putInt(sentCount++).putLong(loop.getMonotonicNanos());
      var _ =
          producers
              .get(Math.floorMod(key, producers.size()))
              .trySend(ByteBuffer.allocate(Long.BYTES).putLong(key).array(), value.array())
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      loop.execute(() -> throwSendFailure(failure));
                    }
                  });
    }
  }

  private void throwSendFailure(Throwable failure) {
    throw new Violation(Property.P5, "a send to topic %s failed: %s", topic.name(), failure);
  }

  private void awaitRecords(Consumer consumer) {
    consumer.notifyWhenReady(() -> pollRecords(consumer));
  }

  private void pollRecords(Consumer consumer) {
    for (ConsumerRecord record : consumer.pollNow()) {
      long key = record.getKeyBuffer().getLong();
      ByteBuffer value = record.getValueBuffer();
      int number = value.getInt();
      if (deliveredNumbers.get(number)) {
        throw new Violation(Property.P3, "record %d of %s was repeated", number, topic.name());
      }
      if (key >= 0 && lastNumbersByHotKey.merge(key, number, Math::max) != number) {
        throw new Violation(Property.P2, "record %d of %s is out of order", number, topic.name());
      }
      deliveredNumbers.set(number);
      deliveredCount++;
      deliveryListener.accept(value.getLong());
    }
    awaitRecords(consumer);
  }
}
