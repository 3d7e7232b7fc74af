package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sends the {@link SessionBatch}es of one delivery loop at the end of the task that has filled
 * them, and compresses equal ones only once.
 */
final class DeliveryBatcher {
  private final EventLoop loop;
  private final DeliveryEncoder encoder;
  private final TopicSettingsLoader settingsLoader;
  private final CoalescedTask sendTask;
  private final List<SessionBatch> waitingBatches = new ArrayList<>();
  private final Map<Long, TopicCompression> topicsById = new LinkedHashMap<>();

  /** Equal selections get identical frames from a chunk, so the keys compare no bytes. */
  private final Map<List<DeliveryFrame>, Optional<DeliveryFrame>> resultsByFrames = new HashMap<>();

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

  /** Returns nothing if compression gains too little. The frame is valid in the current task. */
  Optional<DeliveryFrame> compressFrames(List<DeliveryFrame> frames) {
    return resultsByFrames.computeIfAbsent(List.copyOf(frames), encoder::compressBatch);
  }

  void sendBatches() {
    waitingBatches.forEach(SessionBatch::sendFrames);
    waitingBatches.clear();
    resultsByFrames.values().forEach(result -> result.ifPresent(DeliveryFrame::release));
    resultsByFrames.clear();
  }
}
