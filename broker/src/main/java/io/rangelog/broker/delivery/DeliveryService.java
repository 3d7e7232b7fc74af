package io.rangelog.broker.delivery;

import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.storage.Storage;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.Long2ObjectHashMap;

/** Spreads consume connections over the delivery loops, and passes stream views to them. */
public final class DeliveryService {
  // Only the data loop uses this.
  private final Long2ObjectHashMap<StreamView> views = new Long2ObjectHashMap<>();
  private final List<DeliveryWorker> workers;
  private final AtomicInteger connectionCount = new AtomicInteger();

  public DeliveryService(
      DataPlaneConfig config, EventLoop dataLoop, List<EventLoop> loops, Storage storage) {
    workers =
        loops.stream()
            .map(loop -> new DeliveryWorker(config, loop, storage, dataLoop, this::getView))
            .toList();
  }

  /** Any thread may call this. */
  public Network.Admission admitConsumer(Hello hello) {
    return workers
        .get(Math.floorMod(connectionCount.getAndIncrement(), workers.size()))
        .admit(hello.getAcceptsCompression());
  }

  public void publishView(long streamId, StreamView view) {
    views.put(streamId, view);
    notifyWorkers(streamId, view);
  }

  public void removeView(long streamId) {
    views.remove(streamId);
    notifyWorkers(streamId, StreamView.UNKNOWN);
  }

  /** Any thread may call this. */
  public long getDeliveredBytes() {
    return workers.stream().mapToLong(DeliveryWorker::getDeliveredBytes).sum();
  }

  private StreamView getView(long streamId) {
    return views.getOrDefault(streamId, StreamView.UNKNOWN);
  }

  private void notifyWorkers(long streamId, StreamView view) {
    for (DeliveryWorker worker : workers) {
      worker.getViewFeed().onViewChanged(streamId, view);
    }
  }
}
