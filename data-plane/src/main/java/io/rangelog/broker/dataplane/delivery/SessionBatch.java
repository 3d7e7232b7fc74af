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
  private final List<DeliveryFrame> frames = new ArrayList<>();
  private int sizeBytes;

  /** Null while there are no frames. */
  private @Nullable TopicCompression topic;

  SessionBatch(DeliveryBatcher batcher, ConsumeSocket socket, Connection connection) {
    this.batcher = batcher;
    this.socket = socket;
    this.connection = connection;
  }

  /** Takes over the reference to {@code frame}. */
  void addFrame(DeliveryFrame frame, TopicCompression frameTopic) {
    if (!frameTopic.equals(topic)) {
      sendFrames();
      topic = frameTopic;
      batcher.addBatch(this);
    }
    frames.add(frame);
    sizeBytes += frame.getSizeBytes();
    socket.addBatchedBytes(frame.getSizeBytes());
    if (sizeBytes >= FULL_BATCH_BYTES || frames.size() == DeliveryBatch.MAX_DELIVERY_COUNT) {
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
      compressed = batcher.compressFrames(frames);
      topic.addAttempt(sizeBytes, compressed.isPresent());
    }
    for (DeliveryFrame frame : compressed.map(List::of).orElse(frames)) {
      socket.sendFrame(connection, frame);
    }
    discardFrames();
  }

  void discardFrames() {
    frames.forEach(DeliveryFrame::release);
    frames.clear();
    socket.addBatchedBytes(-sizeBytes);
    sizeBytes = 0;
    topic = null;
  }
}
