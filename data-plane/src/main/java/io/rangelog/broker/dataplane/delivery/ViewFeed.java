package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LatencyStage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;

/**
 * Passes the views of the subscribed streams from the data loop to one delivery loop. The changes
 * of one loop pass travel together, so the threads synchronize once per pass instead of per block.
 */
final class ViewFeed {
  /** Bounds the heap that new blocks occupy while the delivery loop is behind. */
  private static final long MAX_QUEUED_BLOCK_BYTES = 4 << 20;

  private record Update(StreamSubscribers subscribers, StreamView view, NewBlocks newBlocks) {}

  private record Batch(List<Update> updates, long sendNanos, long endBlockBytes) {}

  private final EventLoop dataLoop;

  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  private volatile long appliedBlockBytes;

  // Only the data loop uses these.
  private long addedBlockBytes;
  private final PublishedViews views;
  private final Map<Long, BiConsumer<StreamView, List<Block>>> listenersByStreamId =
      new HashMap<>();
  private final CoalescedTask sendTask;
  private List<Update> updates = new ArrayList<>();

  /** {@code onUpdatesSent} is called on the data loop. */
  ViewFeed(EventLoop dataLoop, PublishedViews views, Runnable onUpdatesSent) {
    this.dataLoop = dataLoop;
    this.views = views;
    this.sendTask =
        new CoalescedTask(
            dataLoop,
            () -> {
              batches.add(new Batch(updates, dataLoop.getMonotonicNanos(), addedBlockBytes));
              updates = new ArrayList<>();
              onUpdatesSent.run();
            });
  }

  /** Called on the delivery loop. The stream's current view is the first update. */
  void addSubscribers(StreamSubscribers subscribers) {
    long streamId = subscribers.getStreamId();
    dataLoop.execute(
        () -> {
          BiConsumer<StreamView, List<Block>> listener =
              (view, blocks) -> addUpdate(subscribers, view, blocks);
          listenersByStreamId.put(streamId, listener);
          views.addListener(streamId, listener);
        });
  }

  /** Called on the delivery loop. */
  void removeSubscribers(long streamId) {
    dataLoop.execute(
        () ->
            views.removeListener(
                streamId, Objects.requireNonNull(listenersByStreamId.remove(streamId))));
  }

  /** Called on {@code deliveryLoop}. */
  void applyUpdates(EventLoop deliveryLoop) {
    for (Batch batch = batches.poll(); batch != null; batch = batches.poll()) {
      deliveryLoop.recordLatency(
          LatencyStage.DELIVERY,
          deliveryLoop.getMonotonicNanos() - batch.sendNanos(),
          batch.updates().size());
      batch
          .updates()
          .forEach(update -> update.subscribers().setView(update.view(), update.newBlocks()));
      appliedBlockBytes = batch.endBlockBytes();
    }
  }

  private void addUpdate(StreamSubscribers subscribers, StreamView view, List<Block> blocks) {
    NewBlocks newBlocks =
        addedBlockBytes - appliedBlockBytes < MAX_QUEUED_BLOCK_BYTES
            ? NewBlocks.createFrom(blocks)
            : NewBlocks.NONE;
    addedBlockBytes += newBlocks.sizeBytes();
    updates.add(new Update(subscribers, view, newBlocks));
    sendTask.request();
  }
}
