package io.rangelog.broker.delivery;

import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Passes the views of the subscribed streams from the data loop to one delivery loop. The changes
 * of one loop pass travel together, so the threads synchronize once per pass instead of per block.
 */
final class ViewFeed {
  private record Update(StreamSubscribers subscribers, StreamView view) {}

  private final EventLoop dataLoop;
  private final LongFunction<StreamView> viewSource;
  private final Queue<List<Update>> batches = new ConcurrentLinkedQueue<>();

  // Only the data loop uses these.
  private final Long2ObjectHashMap<StreamSubscribers> subscribersByStreamId =
      new Long2ObjectHashMap<>();
  private final CoalescedTask sendTask;
  private List<Update> updates = new ArrayList<>();

  /** {@code viewSource} and {@code onUpdatesSent} are called on the data loop. */
  ViewFeed(EventLoop dataLoop, LongFunction<StreamView> viewSource, Runnable onUpdatesSent) {
    this.dataLoop = dataLoop;
    this.viewSource = viewSource;
    this.sendTask =
        new CoalescedTask(
            dataLoop,
            () -> {
              batches.add(updates);
              updates = new ArrayList<>();
              onUpdatesSent.run();
            });
  }

  /** Called on the delivery loop. The stream's current view is the first update. */
  void addSubscribers(StreamSubscribers subscribers) {
    long streamId = subscribers.getStreamId();
    dataLoop.execute(
        () -> {
          subscribersByStreamId.put(streamId, subscribers);
          onViewChanged(streamId, viewSource.apply(streamId));
        });
  }

  /** Called on the delivery loop. */
  void removeSubscribers(long streamId) {
    dataLoop.execute(() -> subscribersByStreamId.remove(streamId));
  }

  /** Called on the delivery loop. */
  void applyUpdates() {
    for (List<Update> batch = batches.poll(); batch != null; batch = batches.poll()) {
      batch.forEach(update -> update.subscribers().setView(update.view()));
    }
  }

  /** Called on the data loop. */
  void onViewChanged(long streamId, StreamView view) {
    StreamSubscribers subscribers = subscribersByStreamId.get(streamId);
    if (subscribers != null) {
      updates.add(new Update(subscribers, view));
      sendTask.request();
    }
  }
}
