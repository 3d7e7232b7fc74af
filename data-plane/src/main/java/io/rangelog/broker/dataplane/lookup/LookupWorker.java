package io.rangelog.broker.dataplane.lookup;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.protocol.Block;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StreamReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the lookups of one delivery loop share: their barriers and the views of their streams. */
final class LookupWorker {
  /** A view that no lookup has asked for in this time is no longer followed. */
  private static final long VIEW_SWEEP_INTERVAL_NANOS = 5_000_000_000L;

  /** The latest view of one stream. */
  static final class WatchedView implements BiConsumer<StreamView, List<Block>> {
    /** The data loop writes it before any block of the stream is replaced or deleted. */
    private volatile @Nullable StreamView view;

    private final long streamId;
    private boolean isRecentlyUsed;
    private int userCount;

    private WatchedView(long streamId) {
      this.streamId = streamId;
    }

    @Override
    public void accept(StreamView newView, List<Block> newBlocks) {
      view = newView;
    }

    StreamView getView() {
      return Objects.requireNonNull(view);
    }
  }

  private final EventLoop loop;
  private final EventLoop dataLoop;
  private final StreamReader storage;
  private final DeliveryService delivery;
  private final Map<Long, WatchedView> viewsByStreamId = new LinkedHashMap<>();
  private final CoalescedTask barrierTask;
  private List<LookupBarriers.Request> barrierRequests = new ArrayList<>();
  private boolean isSweeping;

  LookupWorker(
      EventLoop loop, DataContext context, DeliveryService delivery, LookupBarriers barriers) {
    this.loop = loop;
    this.dataLoop = context.loop();
    this.storage = context.storage();
    this.delivery = delivery;
    this.barrierTask =
        new CoalescedTask(
            loop,
            () -> {
              List<LookupBarriers.Request> requests = barrierRequests;
              barrierRequests = new ArrayList<>();
              dataLoop.execute(() -> barriers.appendBarriers(requests, loop));
            });
  }

  EventLoop getLoop() {
    return loop;
  }

  StreamReader getStorage() {
    return storage;
  }

  /** Prefers the local copy, whose index answers sooner than that of the archive. */
  BlockSource selectSource(StreamView view) {
    BlockSource remote = view.remoteSource();
    return remote == null || remote.hasLocalCopy() ? delivery.getLocalSource() : remote;
  }

  void requestBarrier(LookupBarriers.Request request) {
    barrierRequests.add(request);
    barrierTask.request();
  }

  /** Passes the stream's view, possibly inline. {@link #releaseView} must follow. */
  void acquireView(long streamId, Consumer<WatchedView> callback) {
    if (!isSweeping) {
      isSweeping = true;
      loop.scheduleRepeating(VIEW_SWEEP_INTERVAL_NANOS, this::sweepViews);
    }
    WatchedView watched = viewsByStreamId.computeIfAbsent(streamId, this::watchView);
    watched.isRecentlyUsed = true;
    watched.userCount++;
    if (watched.view != null) {
      callback.accept(watched);
    } else {
      dataLoop.execute(() -> loop.execute(() -> callback.accept(watched)));
    }
  }

  /** Forgets an unknown stream at once, because a client can name any number of them. */
  void releaseView(WatchedView watched) {
    watched.userCount--;
    if (watched.getView().topicId() == 0) {
      removeIfUnused(watched);
    }
  }

  private WatchedView watchView(long streamId) {
    WatchedView watched = new WatchedView(streamId);
    dataLoop.execute(() -> delivery.addViewListener(streamId, watched));
    return watched;
  }

  private void sweepViews() {
    for (WatchedView watched : List.copyOf(viewsByStreamId.values())) {
      if (!watched.isRecentlyUsed) {
        removeIfUnused(watched);
      }
      watched.isRecentlyUsed = false;
    }
  }

  private void removeIfUnused(WatchedView watched) {
    if (watched.userCount == 0) {
      viewsByStreamId.remove(watched.streamId);
      dataLoop.execute(() -> delivery.removeViewListener(watched.streamId, watched));
    }
  }
}
