package io.rangelog.broker.cluster.link;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import io.rangelog.storage.proto.WriteLoss;

/** This process as its peers see it, and the resources that the control plane shares. */
public final class LocalBroker {
  public static final long TICK_NANOS = 50_000_000;

  private final ClusterConfig config;
  private final EventLoop loop;
  private final Storage storage;
  private final PeerTrafficMeter trafficMeter;
  private final ClusterClock clock;
  private final FeatureGate features;
  private final ResponseThrottle responseThrottle;
  private final boolean hasEverLostWrites;
  private Sender sender;
  private DeclaredLosses losses = DeclaredLosses.NONE;
  private long stateVersion;
  private long uptimeNanos;

  /**
   * The storage's write delay, which grows by at most one tick per tick, so pauses do not count.
   * Each commit resets it: a write waits for two fsyncs, and a disk that completes them is only
   * slow.
   */
  private long observedWriteDelayNanos;

  private long syncCounter;

  public LocalBroker(
      ClusterConfig config,
      EventLoop loop,
      Storage storage,
      PeerTrafficMeter trafficMeter,
      ClusterClock clock,
      FeatureGate features) {
    this.features = features;
    this.config = config;
    this.loop = loop;
    this.storage = storage;
    this.trafficMeter = trafficMeter;
    this.responseThrottle = new ResponseThrottle(loop);
    this.clock = clock;
    this.hasEverLostWrites =
        storage.getDiskGeneration().getLossSince(0).compareTo(WriteLoss.RESTORED) >= 0;
    this.sender =
        Sender.newBuilder()
            .setAddress(config.advertisedAddress())
            .setHistoryUnconfirmed(true)
            .setIdentity(
                BrokerIdentity.newBuilder()
                    .setBrokerId(config.brokerId())
                    .setDiskId(storage.getDiskId())
                    .setIncarnation(storage.getDiskGeneration().getIncarnation()))
            .build();
  }

  /** Returns a random positive ID, since 0 means "unknown" in all messages. */
  public static long createRandomId(EventLoop loop) {
    return loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public ClusterTimeouts getTimeouts() {
    return config.timeouts();
  }

  public EventLoop getLoop() {
    return loop;
  }

  public ClusterClock getClock() {
    return clock;
  }

  public FeatureGate getFeatures() {
    return features;
  }

  public Storage getStorage() {
    return storage;
  }

  public ResponseThrottle getResponseThrottle() {
    return responseThrottle;
  }

  public PeerTrafficMeter getTrafficMeter() {
    return trafficMeter;
  }

  /** Returns the same instance until one of its fields changes. */
  public Sender getSender() {
    return sender;
  }

  public BrokerIdentity getIdentity() {
    return sender.getIdentity();
  }

  public int getBrokerId() {
    return config.brokerId();
  }

  public long getDiskId() {
    return getIdentity().getDiskId();
  }

  public MemberId getMemberId() {
    return new MemberId(getBrokerId(), getDiskId(), storage.getDiskGeneration().getId());
  }

  public DeclaredLosses getLosses() {
    return losses;
  }

  public void setLosses(DeclaredLosses newLosses) {
    losses = newLosses;
    sender = sender.toBuilder().setLossDeclarationsHash(losses.computeHash()).build();
  }

  public BrokerEndpoint getEndpoint() {
    return BrokerEndpoint.newBuilder()
        .setBrokerId(config.brokerId())
        .setAddress(config.advertisedAddress())
        .setRack(config.rack())
        .build();
  }

  public boolean isDiskHung() {
    return observedWriteDelayNanos >= getTimeouts().diskTimeoutNanos();
  }

  /**
   * Returns a clock that advances by one tick per run of the tick timer. A pause of this process
   * counts as one tick, so a timeout on this clock never blames a peer for a local pause.
   */
  public long getUptimeNanos() {
    return uptimeNanos;
  }

  /** Returns whether the current tick completes a multiple of {@code intervalNanos}. */
  public boolean isIntervalDue(long intervalNanos) {
    return uptimeNanos % intervalNanos < TICK_NANOS;
  }

  public void advanceUptime() {
    uptimeNanos += TICK_NANOS;
    long previousSyncCounter = syncCounter;
    syncCounter = storage.getSyncCounter();
    observedWriteDelayNanos =
        syncCounter != previousSyncCounter
            ? 0
            : Math.min(observedWriteDelayNanos + TICK_NANOS, storage.getWriteDelayNanos());
  }

  public void setDiskId(long diskId) {
    sender = sender.toBuilder().setIdentity(getIdentity().toBuilder().setDiskId(diskId)).build();
  }

  /** Returns false while the disk may belong to a history that the cluster has abandoned. */
  public boolean isHistoryConfirmed() {
    return !sender.getHistoryUnconfirmed();
  }

  public void confirmHistory() {
    sender = sender.toBuilder().clearHistoryUnconfirmed().build();
  }

  public void setServing(boolean serving) {
    sender = sender.toBuilder().setServing(serving).build();
  }

  /** The disk counts as intact only if it has also never been rolled back or salvaged. */
  public void setCopiesIntact(boolean areCopiesIntact) {
    boolean isDiskIntact = areCopiesIntact && !hasEverLostWrites;
    if (isDiskIntact != sender.getDiskIntact()) {
      sender = sender.toBuilder().setDiskIntact(isDiskIntact).build();
    }
  }

  public void setCluster(long clusterId, long restoreId, long newStateVersion) {
    stateVersion = newStateVersion;
    if (sender.getClusterId() != clusterId || sender.getRestoreId() != restoreId) {
      sender = sender.toBuilder().setClusterId(clusterId).setRestoreId(restoreId).build();
    }
  }

  long getStateVersion() {
    return stateVersion;
  }

  boolean isForeign(Sender peer) {
    return peer.getClusterId() != 0
        && sender.getClusterId() != 0
        && peer.getClusterId() != sender.getClusterId();
  }
}
