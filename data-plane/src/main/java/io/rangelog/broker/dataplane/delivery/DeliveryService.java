package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.storage.StreamReader;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Spreads consume connections over the delivery loops, and passes stream views to them. */
public final class DeliveryService {
  /** The socket of a relay's link. {@code acceptor} admits the consumers that share it. */
  public record RelaySocket(EventLoop loop, Function<Hello, Network.Admission> acceptor) {}

  private final PublishedViews views = new PublishedViews();
  private final DeliveryCounters counters = new DeliveryCounters();
  private final ChunkCache cache;
  private final BlockSource localSource;
  private final List<DeliveryWorker> workers;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger relayLinkCount = new AtomicInteger();

  public DeliveryService(
      DataPlaneConfig config,
      FlushPolicy flushPolicy,
      EventLoop dataLoop,
      List<EventLoop> loops,
      StreamReader storage,
      TopicSettingsLoader settingsLoader) {
    localSource = new LocalBlockSource(storage);
    cache = new ChunkCache(config.chunkCacheBytes(), dataLoop::getMonotonicNanos);
    workers =
        loops.stream()
            .map(
                loop ->
                    new DeliveryWorker(
                        config,
                        flushPolicy,
                        loop,
                        storage,
                        cache,
                        counters,
                        dataLoop,
                        views,
                        settingsLoader))
            .toList();
  }

  /** Any thread may call this. */
  public Network.Admission admitConsumer(Hello hello) {
    DeliveryWorker worker = selectWorker(connectionCount);
    return worker.admit(worker.createSocket(/* isRelayed= */ false), hello.getAcceptsCompression());
  }

  /** Any thread may call this. */
  public RelaySocket createRelaySocket() {
    DeliveryWorker worker = selectWorker(relayLinkCount);
    ConsumeSocket socket = worker.createSocket(/* isRelayed= */ true);
    return new RelaySocket(
        worker.getLoop(), hello -> worker.admit(socket, hello.getAcceptsCompression()));
  }

  /** Sets the count that consumers compare to choose their relay. Any thread may call this. */
  public void setRelayClientCount(int count) {
    counters.relayClientCount = count;
  }

  /** {@code newBlocks} are those by which the view has advanced, or none. */
  public void publishView(long streamId, StreamView view, List<Block> newBlocks) {
    views.setView(streamId, view, newBlocks);
  }

  /** Sets what publishes a released view again when its stream gets a subscriber. */
  public void setViewLoader(LongConsumer loader) {
    views.setLoader(loader);
  }

  /** Frees the memory of a final view once it has no subscriber. */
  public void releaseView(long streamId) {
    views.releaseView(streamId);
  }

  /** Sets what derives a stream's view from that of its local copy, or removes it with null. */
  public void overrideView(long streamId, @Nullable UnaryOperator<StreamView> override) {
    views.setOverride(streamId, override);
  }

  /** Calls {@code listener} with the current view and with each later one, on the data loop. */
  public void addViewListener(long streamId, BiConsumer<StreamView, List<Block>> listener) {
    views.addListener(streamId, listener);
  }

  public void removeViewListener(long streamId, BiConsumer<StreamView, List<Block>> listener) {
    views.removeListener(streamId, listener);
  }

  public List<EventLoop> listLoops() {
    return workers.stream().map(DeliveryWorker::getLoop).toList();
  }

  public BlockSource getLocalSource() {
    return localSource;
  }

  public void removeView(long streamId) {
    views.removeView(streamId);
    cache.removeStream(streamId);
  }

  /** Any thread may call this. */
  public void clearCache() {
    cache.clear();
  }

  /** Any thread may call this. */
  public boolean isSaturated() {
    return 2 * workers.stream().filter(worker -> worker.getSaturation().isSaturated()).count()
        >= workers.size();
  }

  /**
   * Lets saturated loops redirect consumers if at least half of the other live brokers have spare
   * capacity. Any thread may call this.
   */
  public void setPeerSaturation(long peerCount, long saturatedPeerCount) {
    boolean mayRedirect = peerCount > 0 && 2 * saturatedPeerCount <= peerCount;
    workers.forEach(worker -> worker.setMayRedirect(mayRedirect));
  }

  /** Any thread may call this. */
  public DeliveryStatistics getStatistics() {
    return new DeliveryStatistics(
        isSaturated(),
        workers.stream()
            .mapToLong(worker -> worker.getSaturation().getLaggingSubscriptionCount())
            .sum(),
        workers.stream().mapToLong(DeliveryWorker::getSubscribedIntervalCount).sum(),
        cache.getSizeBytes(),
        counters.cacheHitCount.sum(),
        counters.cacheMissCount.sum());
  }

  /** Returns the shortest current pause of any loop. Any thread may call this. */
  public long getFlushDelayNanos() {
    return workers.stream().mapToLong(DeliveryWorker::getFlushDelayNanos).min().orElse(0);
  }

  /** Returns how long the oldest unfinished disk read has run. Any thread may call this. */
  public long getReadDelayNanos() {
    return workers.stream().mapToLong(DeliveryWorker::getReadDelayNanos).max().orElse(0);
  }

  /** Any thread may call this. */
  public long getDeliveredBytes() {
    return counters.deliveredBytes.sum();
  }

  private DeliveryWorker selectWorker(AtomicInteger counter) {
    return workers.get(Math.floorMod(counter.getAndIncrement(), workers.size()));
  }
}
