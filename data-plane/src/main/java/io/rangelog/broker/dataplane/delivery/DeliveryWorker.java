package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.storage.StreamReader;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The connections of one delivery loop. Sessions with and without a filter are flushed apart, so
 * that a few of one kind do not wait for the pause that hundreds of the other kind need.
 */
final class DeliveryWorker {
  private final DataPlaneConfig config;
  private final FlushDelay flushDelay;
  private final EventLoop loop;
  private final ChunkReader reader;
  private final DeliveryBatcher batcher;
  private final TaskMeter meter;
  private final CatchUpScheduler catchUpScheduler;
  private final DeliveryCounters counters;
  private final Set<ConsumeConnection> connections = new LinkedHashSet<>();
  private final FlushGroup filteredGroup;
  private final FlushGroup unfilteredGroup;
  private final SaturationMonitor saturation;
  private volatile boolean mayRedirect;
  private volatile long subscribedIntervalCount;
  private boolean ticking;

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
    this.counters = counters;
    this.saturation = new SaturationMonitor(loop.getUsage());
    DeliveryEncoder encoder = new DeliveryEncoder(loop);
    this.batcher = new DeliveryBatcher(loop, encoder, settingsLoader);
    this.meter = new TaskMeter(loop);
    this.catchUpScheduler = new CatchUpScheduler(loop, meter, this::finishCatchUpTask);
    this.reader =
        new ChunkReader(
            storage, cache, counters, loop, config.maxReadBytes(), catchUpScheduler::hasBacklog);
    FlushGroup.Context context =
        new FlushGroup.Context(loop, reader, encoder, batcher, meter, catchUpScheduler, flushDelay);
    this.filteredGroup =
        new FlushGroup(
            context, dataLoop, views, () -> getGroup(/* hasFilter= */ false).getSocketCount());
    this.unfilteredGroup = new FlushGroup(context, dataLoop, views, filteredGroup::getSocketCount);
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

  /** Returns the longer of the groups' current pauses. Any thread may call this. */
  long getFlushDelayNanos() {
    return Math.max(filteredGroup.getFlushDelayNanos(), unfilteredGroup.getFlushDelayNanos());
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
        getGroup(consumer.hasFilter()).getOrCreateSubscribers(request.getStreamId());
    Subscription subscription = new Subscription(subscribers, consumer, intervals, position);
    subscription.awaitsConfirmation = request.getRequestsConfirmation();
    subscribers.add(subscription);
  }

  FlushGroup getGroup(boolean hasFilter) {
    return hasFilter ? filteredGroup : unfilteredGroup;
  }

  void removeConnection(ConsumeConnection consumer) {
    connections.remove(consumer);
  }

  private void finishCatchUpTask() {
    batcher.sendBatches();
    reader.startReads();
  }

  private Stream<StreamSubscribers> streamSubscribers() {
    return Stream.concat(filteredGroup.streamSubscribers(), unfilteredGroup.streamSubscribers());
  }

  private void sampleLoad() {
    counters.sampleBytesPerSecond(loop.getMonotonicNanos());
    flushDelay.addSample(loop.getUsage());
    subscribedIntervalCount = connections.stream().mapToLong(ConsumeConnection::getStepCount).sum();
    saturation.addSample(
        loop.getUsage(),
        streamSubscribers().flatMap(StreamSubscribers::streamLaggingSubscriptions).toList(),
        mayRedirect);
  }

  private void onTick() {
    reader.onTick(config.holdTimeoutNanos());
    filteredGroup.onTick(config.holdTimeoutNanos());
    unfilteredGroup.onTick(config.holdTimeoutNanos());
    batcher.onTick(
        streamSubscribers().map(StreamSubscribers::getTopicId).collect(Collectors.toSet()));
    batcher.sendBatches();
    connections.forEach(ConsumeConnection::onTick);
  }
}
