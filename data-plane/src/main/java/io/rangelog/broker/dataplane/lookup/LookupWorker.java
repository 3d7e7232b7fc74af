package io.rangelog.broker.dataplane.lookup;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.proto.KeyRun;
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

    /** Returns null if a local copy serves lookups, whose index answers sooner than the archive. */
    @Nullable BlockSource findRemoteSource() {
      BlockSource remote = getView().remoteSource();
      return remote == null || remote.hasLocalCopy() ? null : remote;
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

  void requestBarrier(LookupBarriers.Request request) {
    barrierRequests.add(request);
    barrierTask.request();
  }

  /** Passes the view of each run's stream, possibly inline. {@link #releaseViews} must follow. */
  void acquireViews(List<KeyRun> runs, Consumer<List<WatchedView>> callback) {
    if (!isSweeping) {
      isSweeping = true;
      loop.scheduleRepeating(VIEW_SWEEP_INTERVAL_NANOS, this::sweepViews);
    }
    List<WatchedView> views = new ArrayList<>(runs.size());
    boolean hasAllViews = true;
    for (KeyRun run : runs) {
      WatchedView watched = viewsByStreamId.computeIfAbsent(run.getStreamId(), this::watchView);
      watched.isRecentlyUsed = true;
      watched.userCount++;
      hasAllViews &= watched.view != null;
      views.add(watched);
    }
    if (hasAllViews) {
      callback.accept(views);
    } else {
      dataLoop.execute(() -> loop.execute(() -> callback.accept(views)));
    }
  }

  /** Forgets an unknown stream at once, because a client can name any number of them. */
  void releaseViews(List<WatchedView> views) {
    for (WatchedView watched : views) {
      watched.userCount--;
      if (watched.getView().topicId() == 0) {
        removeIfUnused(watched);
      }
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
