package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sends the {@link SessionBatch}es of one delivery loop at the end of the task that has filled
 * them, and compresses equal ones only once.
 */
final class DeliveryBatcher {
  /** Bounds the memory of the chunks that are kept only for waiting batches. */
  private static final int MAX_HELD_CHUNK_BYTES = 4 << 20;

  private final EventLoop loop;
  private final DeliveryEncoder encoder;
  private final TopicSettingsLoader settingsLoader;
  private final CoalescedTask sendTask;
  private final List<SessionBatch> waitingBatches = new ArrayList<>();
  private final Map<Long, TopicCompression> topicsById = new LinkedHashMap<>();

  /** The keys compare chunks and selections, and no bytes. */
  private final Map<List<OutgoingDelivery>, Optional<DeliveryFrame>> resultsByDeliveries =
      new HashMap<>();

  private final Set<Chunk> heldChunks = new LinkedHashSet<>();
  private long heldChunkBytes;

  DeliveryBatcher(EventLoop loop, DeliveryEncoder encoder, TopicSettingsLoader settingsLoader) {
    this.loop = loop;
    this.encoder = encoder;
    this.settingsLoader = settingsLoader;
    this.sendTask = new CoalescedTask(loop, this::sendBatches);
  }

  TopicCompression getOrCreateTopic(long topicId) {
    return topicsById.computeIfAbsent(
        topicId,
        _ ->
            new TopicCompression(
                callback ->
                    settingsLoader.loadSettings(
                        topicId, settings -> loop.execute(() -> callback.accept(settings)))));
  }

  void onTick(Set<Long> subscribedTopicIds) {
    topicsById.keySet().retainAll(subscribedTopicIds);
    topicsById.values().forEach(TopicCompression::onTick);
  }

  void addBatch(SessionBatch batch) {
    waitingBatches.add(batch);
    sendTask.request();
  }

  /** Keeps {@code chunk} until the batches are sent. It must precede the chunk's deliveries. */
  void holdChunk(Chunk chunk) {
    if (heldChunks.contains(chunk)) {
      return;
    }
    if (heldChunkBytes >= MAX_HELD_CHUNK_BYTES) {
      sendBatches();
    }
    chunk.retain();
    heldChunks.add(chunk);
    heldChunkBytes += chunk.getSlices().getSizeBytes();
    sendTask.request();
  }

  /** Returns nothing if compression gains too little. The frame is valid in the current task. */
  Optional<DeliveryFrame> compressDeliveries(
      List<OutgoingDelivery> deliveries, boolean isFiltered) {
    return resultsByDeliveries.computeIfAbsent(
        List.copyOf(deliveries), key -> encoder.compressBatch(key, isFiltered));
  }

  void sendBatches() {
    waitingBatches.forEach(SessionBatch::sendFrames);
    waitingBatches.clear();
    resultsByDeliveries.values().forEach(result -> result.ifPresent(DeliveryFrame::release));
    resultsByDeliveries.clear();
    heldChunks.forEach(Chunk::release);
    heldChunks.clear();
    heldChunkBytes = 0;
  }
}
