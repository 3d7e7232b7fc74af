package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.storage.StreamReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one delivery loop flushes. Socket writes are the scarce resource: an idle loop
 * flushes at once, and a flush that wrote to many connections is followed by a pause in which
 * commits accumulate ({@link FlushDelay}).
 */
final class DeliveryWorker {
  private static final long MIN_FLUSH_DELAY_NANOS = 100_000;

  private final DataPlaneConfig config;
  private final FlushDelay flushDelay;
  private final EventLoop loop;
  private final ViewFeed viewFeed;
  private final ChunkReader reader;
  private final DeliveryEncoder encoder;
  private final DeliveryBatcher batcher;
  private final TaskMeter meter;
  private final CatchUpScheduler catchUpScheduler;
  private final DeliveryCounters counters;
  private final Set<ConsumeConnection> connections = new LinkedHashSet<>();
  private final Map<Long, StreamSubscribers> subscribersByStreamId = new LinkedHashMap<>();
  private final Queue<StreamSubscribers> waitingStreams = new ArrayDeque<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final SaturationMonitor saturation;
  private volatile boolean mayRedirect;
  private volatile long subscribedIntervalCount;
  private volatile long lastDelayNanos;
  private boolean ticking;
  private boolean applyingUpdates;

  // The state of a flush, which may take several tasks.
  private @Nullable StreamSubscribers flushingStream;
  private int unflushedStreamCount;
  private long longestDelayNanos;

  DeliveryWorker(
      DataPlaneConfig config,
      FlushPolicy flushPolicy,
      EventLoop loop,
      StreamReader storage,
      ChunkCache cache,
      DeliveryCounters counters,
      EventLoop dataLoop,
      PublishedViews views,
      TopicSettingsLoader settingsLoader) {
    this.config = config;
    this.flushDelay = new FlushDelay(flushPolicy, config.maxFlushDelayNanos(), loop.getUsage());
    this.loop = loop;
    this.viewFeed = new ViewFeed(dataLoop, views, this::requestFlush);
    this.counters = counters;
    this.saturation = new SaturationMonitor(loop.getUsage());
    this.encoder = new DeliveryEncoder(loop);
    this.batcher = new DeliveryBatcher(loop, encoder, settingsLoader);
    this.meter = new TaskMeter(loop);
    this.catchUpScheduler = new CatchUpScheduler(loop, meter, this::finishCatchUpTask);
    this.reader =
        new ChunkReader(
            storage, cache, counters, loop, config.maxReadBytes(), catchUpScheduler::hasBacklog);
  }

  EventLoop getLoop() {
    return loop;
  }

  ConsumeSocket createSocket(boolean isRelayed) {
    return new ConsumeSocket(catchUpScheduler, meter, counters, isRelayed);
  }

  Network.Admission admit(ConsumeSocket socket, boolean acceptsCompression) {
    return new Network.Accept(
        loop,
        connection -> {
          DeliveryCodec codec =
              DeliveryCodec.negotiateCodec(acceptsCompression, connection.getWireVersion());
          ConsumeConnection consumer =
              new ConsumeConnection(this, socket, connection, batcher, codec);
          connections.add(consumer);
          if (!ticking) {
            ticking = true;
            loop.scheduleRepeating(DataPlaneConfig.TICK_NANOS, this::onTick);
            loop.scheduleRepeating(SaturationMonitor.SAMPLE_INTERVAL_NANOS, this::sampleLoad);
          }
          return consumer;
        });
  }

  long getReadDelayNanos() {
    return reader.getReadDelayNanos();
  }

  /** Returns the pause after the latest flush. Any thread may call this. */
  long getFlushDelayNanos() {
    return lastDelayNanos;
  }

  SaturationMonitor getSaturation() {
    return saturation;
  }

  /** Any thread may call this. */
  long getSubscribedIntervalCount() {
    return subscribedIntervalCount;
  }

  /** Any thread may call this. */
  void setMayRedirect(boolean value) {
    mayRedirect = value;
  }

  /** Describes the whole broker. */
  DeliveryStatus.Builder createStatus() {
    return DeliveryStatus.newBuilder()
        .setBytesPerSecond(counters.sampleBytesPerSecond(loop.getMonotonicNanos()))
        .setRelayClientCount(counters.relayClientCount);
  }

  void subscribe(
      ConsumeConnection consumer, Subscribe request, IntervalSet intervals, long position) {
    StreamSubscribers subscribers =
        subscribersByStreamId.computeIfAbsent(request.getStreamId(), this::createSubscribers);
    Subscription subscription = new Subscription(subscribers, consumer, intervals, position);
    subscription.awaitsConfirmation = request.getRequestsConfirmation();
    subscribers.add(subscription);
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

  void removeConnection(ConsumeConnection consumer) {
    connections.remove(consumer);
  }

  private StreamSubscribers createSubscribers(long streamId) {
    StreamSubscribers subscribers =
        new StreamSubscribers(streamId, reader, encoder, batcher, meter, this::enqueueStream);
    viewFeed.addSubscribers(subscribers);
    return subscribers;
  }

  private void finishCatchUpTask() {
    batcher.sendBatches();
    reader.startReads();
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
            flushDelay.computeNanos(meter, streamCount, catchUpScheduler.hasSustainedBacklog()));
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

  private void sampleLoad() {
    counters.sampleBytesPerSecond(loop.getMonotonicNanos());
    flushDelay.addSample(loop.getUsage());
    subscribedIntervalCount = connections.stream().mapToLong(ConsumeConnection::getStepCount).sum();
    saturation.addSample(
        loop.getUsage(),
        subscribersByStreamId.values().stream()
            .flatMap(StreamSubscribers::streamLaggingSubscriptions)
            .toList(),
        mayRedirect);
  }

  private void onTick() {
    reader.onTick(config.holdTimeoutNanos());
    for (StreamSubscribers subscribers : List.copyOf(subscribersByStreamId.values())) {
      subscribers.onTick(config.holdTimeoutNanos());
      if (subscribers.isUnused()) {
        subscribersByStreamId.remove(subscribers.getStreamId());
        viewFeed.removeSubscribers(subscribers.getStreamId());
      }
    }
    batcher.onTick(
        subscribersByStreamId.values().stream()
            .map(StreamSubscribers::getTopicId)
            .collect(Collectors.toSet()));
    batcher.sendBatches();
    connections.forEach(ConsumeConnection::onTick);
  }
}
