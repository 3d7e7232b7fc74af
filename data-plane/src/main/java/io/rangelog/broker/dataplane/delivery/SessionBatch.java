package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.runtime.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The small deliveries of one session that wait to be compressed together. They all belong to one
 * topic, because the compressed length would leak one topic's records to the producers of another.
 */
final class SessionBatch {
  /** Less saves no packet, and an attempt has a fixed cost of about 5 microseconds. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private static final int FULL_BATCH_BYTES = 64 << 10;

  private final DeliveryBatcher batcher;
  private final ConsumeSocket socket;
  private final Connection connection;
  private final List<OutgoingDelivery> deliveries = new ArrayList<>();
  private int sizeBytes;
  private boolean isFiltered;

  /** Null while there are no deliveries. */
  private @Nullable TopicCompression topic;

  SessionBatch(DeliveryBatcher batcher, ConsumeSocket socket, Connection connection) {
    this.batcher = batcher;
    this.socket = socket;
    this.connection = connection;
  }

  /** Takes over the reference to {@code delivery}. */
  void addDelivery(OutgoingDelivery delivery, TopicCompression deliveryTopic, boolean hasFilter) {
    if (!deliveryTopic.equals(topic)) {
      sendFrames();
      topic = deliveryTopic;
      batcher.addBatch(this);
    }
    isFiltered = hasFilter;
    deliveries.add(delivery);
    sizeBytes += delivery.uncompressedBytes();
    socket.addBatchedBytes(delivery.uncompressedBytes());
    if (sizeBytes >= FULL_BATCH_BYTES || deliveries.size() == DeliveryBatch.MAX_DELIVERY_COUNT) {
      sendFrames();
    }
  }

  /** Must precede any other frame that changes the session's positions or subscriptions. */
  void sendFrames() {
    if (topic == null) {
      return;
    }
    Optional<DeliveryFrame> compressed = Optional.empty();
    if (sizeBytes >= MIN_COMPRESSED_BYTES && topic.isEnabled()) {
      compressed = batcher.compressDeliveries(deliveries, isFiltered);
      topic.addAttempt(sizeBytes, compressed.isPresent());
    }
    if (compressed.isPresent()) {
      socket.sendFrame(connection, compressed.get());
    } else {
      deliveries.replaceAll(OutgoingDelivery::toFrame);
      deliveries.forEach(delivery -> socket.sendFrame(connection, delivery.toFrame()));
    }
    discardFrames();
  }

  void discardFrames() {
    deliveries.forEach(OutgoingDelivery::release);
    deliveries.clear();
    socket.addBatchedBytes(-sizeBytes);
    sizeBytes = 0;
    topic = null;
  }
}
