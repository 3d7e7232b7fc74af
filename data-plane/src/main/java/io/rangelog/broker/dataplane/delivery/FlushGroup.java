package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one delivery loop that are flushed together. Socket writes are the scarce
 * resource: an idle group flushes at once, and a flush that wrote to many connections is followed
 * by a pause in which commits accumulate ({@link FlushDelay}). See journal/delivery-cost.md.
 */
final class FlushGroup {
  private static final long MIN_FLUSH_DELAY_NANOS = 100_000;

  /** What the groups of one loop share. */
  record Context(
      EventLoop loop,
      ChunkReader reader,
      DeliveryEncoder encoder,
      DeliveryBatcher batcher,
      TaskMeter meter,
      CatchUpScheduler catchUpScheduler,
      FlushDelay flushDelay) {}

  private final EventLoop loop;
  private final ChunkReader reader;
  private final DeliveryEncoder encoder;
  private final DeliveryBatcher batcher;
  private final TaskMeter meter;
  private final CatchUpScheduler catchUpScheduler;
  private final FlushDelay flushDelay;
  private final IntSupplier otherSocketCount;
  private final ViewFeed viewFeed;
  private final Map<Long, StreamSubscribers> subscribersByStreamId = new LinkedHashMap<>();
  private final Queue<StreamSubscribers> waitingStreams = new ArrayDeque<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private volatile long lastDelayNanos;
  private int lastSocketCount;
  private boolean applyingUpdates;

  // The state of a flush, which may take several tasks.
  private @Nullable StreamSubscribers flushingStream;
  private int unflushedStreamCount;
  private long longestDelayNanos;

  /** {@code otherSocketCount} returns the {@link #getSocketCount} of the loop's other group. */
  FlushGroup(
      Context context, EventLoop dataLoop, PublishedViews views, IntSupplier otherSocketCount) {
    this.loop = context.loop();
    this.reader = context.reader();
    this.encoder = context.encoder();
    this.batcher = context.batcher();
    this.meter = context.meter();
    this.catchUpScheduler = context.catchUpScheduler();
    this.flushDelay = context.flushDelay();
    this.otherSocketCount = otherSocketCount;
    this.viewFeed = new ViewFeed(dataLoop, views, this::requestFlush);
  }

  /** Returns the pause after the latest flush. Any thread may call this. */
  long getFlushDelayNanos() {
    return lastDelayNanos;
  }

  /** Returns the count of sockets that the latest flush wrote to. */
  int getSocketCount() {
    return lastSocketCount;
  }

  StreamSubscribers getOrCreateSubscribers(long streamId) {
    return subscribersByStreamId.computeIfAbsent(streamId, this::createSubscribers);
  }

  Stream<StreamSubscribers> streamSubscribers() {
    return subscribersByStreamId.values().stream();
  }

  /** Leaves out the streams whose views this loop no longer receives. */
  Map<Long, StreamView> getViews(Set<Long> streamIds) {
    Map<Long, StreamView> views = new LinkedHashMap<>();
    for (long streamId : streamIds) {
      StreamSubscribers subscribers = subscribersByStreamId.get(streamId);
      if (subscribers != null) {
        views.put(streamId, subscribers.useLatestView());
      }
    }
    return views;
  }

  void onTick(long holdTimeoutNanos) {
    for (StreamSubscribers subscribers : List.copyOf(subscribersByStreamId.values())) {
      subscribers.onTick(holdTimeoutNanos);
      if (subscribers.isUnused()) {
        subscribersByStreamId.remove(subscribers.getStreamId());
        viewFeed.removeSubscribers(subscribers.getStreamId());
      }
    }
  }

  private StreamSubscribers createSubscribers(long streamId) {
    StreamSubscribers subscribers =
        new StreamSubscribers(streamId, reader, encoder, batcher, meter, this::enqueueStream);
    viewFeed.addSubscribers(subscribers);
    return subscribers;
  }

  private void enqueueStream(StreamSubscribers subscribers) {
    waitingStreams.add(subscribers);
    if (!applyingUpdates) {
      requestFlush();
    }
  }

  private void requestFlush() {
    if (!flushScheduled.get() && flushScheduled.compareAndSet(false, true)) {
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled.set(false);
    meter.startTask();
    applyingUpdates = true;
    viewFeed.applyUpdates(loop);
    applyingUpdates = false;
    boolean isContinued = flushingStream != null;
    if (!isContinued) {
      // A stream that asks again waits for the next flush.
      unflushedStreamCount = waitingStreams.size();
      longestDelayNanos = 0;
    }
    int streamCount = unflushedStreamCount;
    boolean isComplete = flushStreams();
    batcher.sendBatches();
    longestDelayNanos =
        Math.max(
            longestDelayNanos,
            flushDelay.computeNanos(
                meter,
                streamCount,
                otherSocketCount.getAsInt(),
                catchUpScheduler.hasSustainedBacklog()));
    lastSocketCount = meter.getSocketCount();
    if (!isComplete) {
      // Unlike a queued task, a timer runs only after the sockets of this pass are written.
      scheduleFlush(0);
      return;
    }
    long delayNanos =
        isContinued && catchUpScheduler.hasBacklog()
            ? Math.max(longestDelayNanos, FlushDelay.MAX_EXTENDED_NANOS)
            : longestDelayNanos;
    lastDelayNanos = delayNanos;
    if (delayNanos >= MIN_FLUSH_DELAY_NANOS || !waitingStreams.isEmpty()) {
      scheduleFlush(delayNanos);
    }
  }

  /** Returns false if the task's time has ended first. */
  private boolean flushStreams() {
    while (flushingStream == null || flushingStream.continueFlush()) {
      flushingStream = null;
      if (unflushedStreamCount == 0) {
        return true;
      }
      unflushedStreamCount--;
      flushingStream = waitingStreams.remove();
      flushingStream.startFlush();
    }
    return false;
  }

  private void scheduleFlush(long delayNanos) {
    if (flushScheduled.compareAndSet(false, true)) {
      loop.schedule(delayNanos, this::flush);
    }
  }
}
