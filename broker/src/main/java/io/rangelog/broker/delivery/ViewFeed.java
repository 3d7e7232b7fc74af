package io.rangelog.broker.delivery;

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
import java.util.function.Consumer;

/**
 * Passes the views of the subscribed streams from the data loop to one delivery loop. The changes
 * of one loop pass travel together, so the threads synchronize once per pass instead of per block.
 */
final class ViewFeed {
  private record Update(StreamSubscribers subscribers, StreamView view) {}

  private record Batch(List<Update> updates, long sendNanos) {}

  private final EventLoop dataLoop;

  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  // Only the data loop uses these.
  private final PublishedViews views;
  private final Map<Long, Consumer<StreamView>> listenersByStreamId = new HashMap<>();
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
              batches.add(new Batch(updates, dataLoop.getMonotonicNanos()));
              updates = new ArrayList<>();
              onUpdatesSent.run();
            });
  }

  /** Called on the delivery loop. The stream's current view is the first update. */
  void addSubscribers(StreamSubscribers subscribers) {
    long streamId = subscribers.getStreamId();
    dataLoop.execute(
        () -> {
          Consumer<StreamView> listener = view -> addUpdate(new Update(subscribers, view));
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
      batch.updates().forEach(update -> update.subscribers().setView(update.view()));
    }
  }

  private void addUpdate(Update update) {
    updates.add(update);
    sendTask.request();
  }
}
