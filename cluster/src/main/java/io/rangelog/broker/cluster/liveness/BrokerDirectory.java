package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.DiskWaitDiagnostics;
import io.rangelog.broker.cluster.LossProof;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.ProcessProbe;
import io.rangelog.broker.cluster.proto.DowntimeResponse.Downtime;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.RelayedFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The liveness of each registered broker. Direct evidence overrides gossip. It is dropped once
 * gossip agrees, and renewed by probes while gossip disagrees, so that old gossip never brings back
 * an earlier incarnation and a quiet link need not stay open. A broker is <i>reachable</i> if it is
 * alive, or serves behind one of the {@link RelayRoutes}.
 */
public final class BrokerDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerDirectory.class);
  private static final long REVIEW_INTERVAL_NANOS = 250_000_000;

  /** A broker that awaits its registration asks for the root group's leader every second. */
  private static final long UNREGISTERED_SILENCE_NANOS = 2_000_000_000;

  /** A decommissioned broker that restarts is known to the gossip within this time. */
  private static final long ABANDON_SILENCE_NANOS = 10_000_000_000L;

  /** Spans several load reports, so that one slow fsync moves no leadership. */
  private static final long SLOW_DISK_TIMEOUT_NANOS = 4_000_000_000L;

  /**
   * A Raft leader commits without its own disk, so it tolerates this multiple of the delay at which
   * streams move. The backlog of a disk that is merely saturated then causes no election.
   */
  private static final int SLOW_DISK_TOLERANCE_FACTOR = 3;

  /** The process that serves a broker's registered disk, or none if {@code serving} is false. */
  private record Presence(BrokerIdentity identity, boolean serving) {
    static final Presence NONE = new Presence(BrokerIdentity.getDefaultInstance(), false);

    /** Returns the incarnation that serves {@code diskId}, or 0. */
    long getServingIncarnation(long diskId) {
      return serving && identity.getDiskId() == diskId ? identity.getIncarnation() : 0;
    }
  }

  private static final class Entry {
    Registration registration;
    BrokerLocation location;
    Presence gossiped = Presence.NONE;
    @Nullable Presence direct;
    long directNanos;

    /** The sender of the last frame, whose disk need not be registered, and when it came. */
    Sender lastSender = Sender.getDefaultInstance();

    long lastSenderNanos = Long.MIN_VALUE;

    boolean hasSentSinceProbe;

    /** Another address than the registered one, from which the registered disk has sent. */
    @Nullable String movedAddress;

    BrokerLoad load = BrokerLoad.NONE;

    /** Of the gossiped process. */
    FeatureVersion release = FeatureVersion.OLDEST;

    long incarnation;
    boolean alive;
    long changedNanos;
    long slowDiskNanos;

    /**
     * Unlike {@code changedNanos}, it counts relay routes, and may precede this process's start.
     */
    long unreachableSinceNanos;

    boolean wasReachable;

    Entry(Registration registration, long nowNanos) {
      this.registration = registration;
      this.location = BrokerLocation.fromRegistration(registration);
      this.changedNanos = nowNanos;
      this.unreachableSinceNanos = nowNanos;
    }

    void markReachable(long nowNanos) {
      wasReachable = true;
      unreachableSinceNanos = nowNanos;
    }

    boolean mayHaveSlowDisk() {
      return slowDiskNanos > 0 || load.writeDelayNanos() > BrokerLoad.MIN_SLOW_WRITE_DELAY_NANOS;
    }

    boolean isDecommissioned() {
      return registration.getMode() == BrokerMode.DECOMMISSIONED;
    }

    String getRegisteredAddress() {
      return registration.getEndpoint().getAddress();
    }
  }

  private final LocalBroker local;
  private final ControlLinks links;
  private final Runnable onChange;
  private final RelayRoutes relays;
  private final DowntimeQuery downtimeQuery;
  private final FailureLog failureLog = new FailureLog(LOG::info);
  private final Map<Integer, Entry> entries = new TreeMap<>();

  /** Omits brokers that are alive by gossip alone and not slow, so a tick does not visit all. */
  private final Map<Integer, Entry> reviewedEntries = new TreeMap<>();

  /** The broker that has last sent from each address. */
  private final Map<String, Integer> senderIdsByAddress = new HashMap<>();

  /** Omits the addresses at which a broker of another mode is registered too. */
  private final Map<String, Entry> decommissionedEntriesByAddress = new HashMap<>();

  private ClusterView view = ClusterView.EMPTY;

  /**
   * Creates an empty directory.
   *
   * @param onChange requests a later reaction to a change of a broker's liveness, incarnation,
   *     draining flag or registration
   */
  public BrokerDirectory(LocalBroker local, ControlLinks links, Runnable onChange) {
    this.local = local;
    this.links = links;
    this.onChange = onChange;
    this.relays = new RelayRoutes(local, this, onChange);
    this.downtimeQuery = new DowntimeQuery(local, this);
  }

  public DowntimeQuery getDowntimeQuery() {
    return downtimeQuery;
  }

  /** Returns all registered brokers in ID order. Each reachable one is reported as alive. */
  public List<BrokerInfo> getBrokers() {
    return entries.values().stream().map(this::describeBroker).toList();
  }

  /** A broker on a new disk is not alive until the root group registers it, but is reachable. */
  public DiskWaitDiagnostics createWaitAdvice() {
    long sinceNanos = local.getUptimeNanos() - UNREGISTERED_SILENCE_NANOS;
    return new DiskWaitDiagnostics(
        getBrokers(), broker -> findLikelyProcess(broker.getBrokerId(), sinceNanos) != null);
  }

  /** Predicts from the latest frames what the probes of {@code declare-lost} would prove. */
  public LossProof createLossProof() {
    return createLossProof(this::findLikelySender);
  }

  /** {@code findSender} gives the running process of a broker ID, or null if none is known. */
  public LossProof createLossProof(IntFunction<@Nullable Sender> findSender) {
    List<Integer> founderIds =
        entries.values().stream()
            .map(entry -> entry.registration)
            .filter(registration -> registration.getFounderDiskGenerationId() != 0)
            .map(registration -> registration.getEndpoint().getBrokerId())
            .toList();
    return new LossProof(getBrokers(), founderIds, findSender);
  }

  private @Nullable Sender findLikelySender(int brokerId) {
    Sender sender =
        brokerId == local.getBrokerId()
            ? local.getSender()
            : Objects.requireNonNull(entries.get(brokerId)).lastSender;
    long sinceNanos = local.getUptimeNanos() - UNREGISTERED_SILENCE_NANOS;
    return Objects.equals(sender.getIdentity(), findLikelyProcess(brokerId, sinceNanos))
        ? sender
        : null;
  }

  public List<Integer> getAliveBrokerIds() {
    return entries.keySet().stream().filter(this::isAlive).toList();
  }

  /** Returns the brokers for which {@link #isDownFor} holds. */
  public List<Integer> findBrokersDownFor(long durationNanos) {
    return entries.keySet().stream().filter(id -> isDownFor(id, durationNanos)).toList();
  }

  /** Returns whether this process has found the broker down that long, or it is declared lost. */
  public boolean isDownFor(int brokerId, long durationNanos) {
    Entry entry = entries.get(brokerId);
    return entry != null
        && !entry.alive
        && (local.getUptimeNanos() - entry.changedNanos >= durationNanos
            || local.getLosses().isLost(entry.registration.getDiskId()));
  }

  /** Returns how long this process has found the broker down, or 0 if it is alive or unknown. */
  public long getDowntimeNanos(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry == null || entry.alive ? 0 : local.getUptimeNanos() - entry.changedNanos;
  }

  /** Returns whether one process of the broker has been alive for over {@code durationNanos}. */
  public boolean isAliveFor(int brokerId, long durationNanos) {
    Entry entry = entries.get(brokerId);
    return entry != null
        && entry.alive
        && local.getUptimeNanos() - entry.changedNanos > durationNanos;
  }

  public boolean isAlive(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && entry.alive;
  }

  /** The probe also finds a process on an unregistered disk or address. */
  public ProcessProbe createProbe(int brokerId) {
    return new ProcessProbe(local, links, brokerId, () -> listAddresses(brokerId));
  }

  private List<String> listAddresses(int brokerId) {
    return Stream.ofNullable(entries.get(brokerId))
        .flatMap(entry -> Stream.of(getAddress(entry), entry.lastSender.getAddress()))
        .filter(address -> !address.isEmpty())
        .distinct()
        .toList();
  }

  /**
   * Returns the broker's process, on any disk, if it is reachable or a frame of it has arrived
   * since {@code sinceNanos}. It may have exited before that time; {@link #createProbe} tells.
   */
  public @Nullable BrokerIdentity findLikelyProcess(int brokerId, long sinceNanos) {
    Entry entry = entries.get(brokerId);
    if (entry == null || brokerId == local.getBrokerId()) {
      return entry == null ? null : local.getIdentity();
    }
    if (entry.lastSenderNanos >= sinceNanos) {
      return entry.lastSender.getIdentity();
    }
    long incarnation = getReachableIncarnation(entry);
    return incarnation == 0
        ? null
        : BrokerIdentity.newBuilder()
            .setBrokerId(brokerId)
            .setDiskId(entry.registration.getDiskId())
            .setIncarnation(incarnation)
            .build();
  }

  public boolean isReachable(BrokerIdentity process) {
    Entry entry = entries.get(process.getBrokerId());
    long incarnation = entry == null ? 0 : getReachableIncarnation(entry);
    return incarnation != 0 && incarnation == process.getIncarnation();
  }

  /**
   * Returns whether the broker has been alive for {@code durationNanos}, is neither stopping nor
   * drained, and has no slow disk.
   */
  public boolean canLead(int brokerId, long durationNanos) {
    Entry entry = entries.get(brokerId);
    return entry != null
        && entry.alive
        && !entry.load.draining()
        && !entry.load.hasSlowLink()
        && entry.registration.getMode() == BrokerMode.ACTIVE
        && !hasSlowDisk(brokerId)
        && local.getUptimeNanos() - entry.changedNanos >= durationNanos;
  }

  /** Returns whether the broker can start a coordinator without delaying its records. */
  public boolean hasSpareCapacity(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && entry.load.utilization().hasSpareCapacity();
  }

  /** See {@link ControlLinks#isDisconnected}. */
  public boolean isDisconnected(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && links.isDisconnected(getAddress(entry));
  }

  public boolean isBusy(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && entry.load.utilization().isBusy();
  }

  /** Returns whether the broker's write delay has been an outlier for some seconds. */
  public boolean hasSlowDisk(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && entry.slowDiskNanos >= SLOW_DISK_TIMEOUT_NANOS;
  }

  /** Sends to a registered broker, and drops a frame for any other ID. */
  public void send(int brokerId, PeerFrame.Builder frame) {
    Entry entry = entries.get(brokerId);
    if (entry != null && !relays.trySend(brokerId, frame)) {
      links.send(getAddress(entry), frame.setRecipientBrokerId(brokerId));
    }
  }

  /** Answers the sender of a frame, which need not be registered. */
  public void sendResponse(Sender recipient, PeerFrame.Builder frame) {
    if (!relays.trySend(recipient.getIdentity().getBrokerId(), frame)) {
      links.send(recipient.getAddress(), frame);
    }
  }

  /** Forwards or answers {@code relayed}, and returns whether its body is for this broker. */
  public boolean onRelayedFrame(Sender sender, RelayedFrame relayed) {
    return relays.onFrame(sender, relayed);
  }

  public void setView(ClusterView view) {
    this.view = view;
    relays.setView(view);
    for (Registration broker : view.getBrokers()) {
      Entry entry =
          entries.computeIfAbsent(
              broker.getEndpoint().getBrokerId(), _ -> new Entry(broker, local.getUptimeNanos()));
      if (entry.registration.getDiskId() != broker.getDiskId()) {
        entry.incarnation = 0;
        entry.markReachable(local.getUptimeNanos());
        entry.changedNanos = local.getUptimeNanos();
      }
      if (!entry.registration.equals(broker)) {
        entry.movedAddress = null;
        entry.location = BrokerLocation.fromRegistration(broker);
      }
      entry.registration = broker;
      update(entry);
    }
    indexDecommissionedBrokers();
    onChange.run();
  }

  private void indexDecommissionedBrokers() {
    decommissionedEntriesByAddress.clear();
    entries.values().stream()
        .filter(Entry::isDecommissioned)
        .forEach(entry -> decommissionedEntriesByAddress.put(entry.getRegisteredAddress(), entry));
    entries.values().stream()
        .filter(entry -> !entry.isDecommissioned())
        .forEach(entry -> decommissionedEntriesByAddress.remove(entry.getRegisteredAddress()));
  }

  /**
   * Returns whether {@code address} is that of a decommissioned broker which has stopped. Another
   * service may have it by now. A broker that starts there dials all others, which ends this state.
   */
  public boolean isAbandoned(String address) {
    Entry entry = decommissionedEntriesByAddress.get(address);
    if (entry == null || entry.gossiped.serving()) {
      return false;
    }
    int brokerId = entry.location.brokerId();
    return senderIdsByAddress.getOrDefault(address, brokerId) == brokerId
        && entry.lastSenderNanos < local.getUptimeNanos() - ABANDON_SILENCE_NANOS;
  }

  /** Notes the sender of any frame, which may be this broker. */
  public void observeSender(Sender sender) {
    senderIdsByAddress.put(sender.getAddress(), sender.getIdentity().getBrokerId());
    Entry entry = entries.get(sender.getIdentity().getBrokerId());
    if (entry == null) {
      return;
    }
    entry.lastSender = sender;
    entry.lastSenderNanos = local.getUptimeNanos();
    if (!sender.getAddress().equals(entry.getRegisteredAddress())) {
      if (sender.getIdentity().getDiskId() != entry.registration.getDiskId()) {
        return;
      }
      entry.movedAddress = sender.getAddress();
    }
    entry.hasSentSinceProbe = true;
    setDirect(entry, new Presence(sender.getIdentity(), sender.getServing()));
  }

  /** Probes a registered broker, and returns whether it has sent a frame since the last call. */
  public boolean repeatProbe(int brokerId) {
    Entry entry = Objects.requireNonNull(entries.get(brokerId));
    boolean hasSent = entry.hasSentSinceProbe || brokerId == local.getBrokerId();
    entry.hasSentSinceProbe = false;
    links.probe(getAddress(entry));
    return hasSent;
  }

  /** Returns the unregistered addresses from which registered disks have sent. */
  List<String> listMovedAddresses() {
    return entries.values().stream()
        .map(entry -> entry.movedAddress)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether a frame has come from {@code address}. */
  boolean hasHeardFrom(String address) {
    return senderIdsByAddress.containsKey(address);
  }

  /** Notes what SWIM knows. {@code serving} is false unless SWIM holds the broker alive. */
  public void observeGossip(
      int brokerId,
      BrokerIdentity identity,
      boolean serving,
      BrokerLoad load,
      FeatureVersion release) {
    Entry entry = entries.get(brokerId);
    if (entry != null) {
      entry.gossiped = new Presence(identity, serving);
      if (load.draining() != entry.load.draining()
          || load.utilization().leaderWeightPercent()
              != entry.load.utilization().leaderWeightPercent()) {
        onChange.run();
      }
      entry.load = load;
      entry.release = release;
      update(entry);
    }
  }

  /** Returns the newest feature version that the broker supports, if it is alive and has told. */
  public Optional<FeatureVersion> findRelease(int brokerId) {
    return Optional.ofNullable(entries.get(brokerId))
        .filter(
            entry -> entry.alive && entry.incarnation == entry.gossiped.identity().getIncarnation())
        .map(entry -> entry.release);
  }

  /** Notes that a link went down or came back, and returns the brokers behind it. */
  public List<Integer> onLinkChanged(String address, boolean down) {
    List<Entry> affected =
        entries.values().stream().filter(entry -> getAddress(entry).equals(address)).toList();
    for (Entry entry : affected) {
      if (down) {
        setDirect(entry, Presence.NONE);
      } else {
        update(entry);
      }
    }
    return affected.stream().map(entry -> entry.registration.getEndpoint().getBrokerId()).toList();
  }

  /**
   * Notes that a Raft member has given up on this broker as its leader. A follower only answers, so
   * its own link to a paused leader has no unacknowledged frame that could time out.
   */
  public void onLeaderLost(int brokerId) {
    Entry entry = entries.get(brokerId);
    long timeoutNanos = local.getTimeouts().peerTimeoutNanos();
    if (entry != null
        && brokerId != local.getBrokerId()
        && local.getUptimeNanos() - entry.directNanos >= timeoutNanos / 2) {
      setDirect(entry, Presence.NONE);
      links.probe(getAddress(entry));
    }
  }

  public void tick() {
    failureLog.flushIfDue(local.getUptimeNanos());
    if (local.isIntervalDue(REVIEW_INTERVAL_NANOS)) {
      List.copyOf(reviewedEntries.values()).forEach(this::reviewDirectEvidence);
      reviewRelayRoutes();
      reviewWriteDelays();
    }
  }

  List<Downtime> listDowntimes() {
    return reviewedEntries.values().stream()
        .filter(entry -> getReachableIncarnation(entry) == 0)
        .map(
            entry ->
                Downtime.newBuilder()
                    .setDiskId(entry.registration.getDiskId())
                    .setDurationNanos(local.getUptimeNanos() - entry.unreachableSinceNanos)
                    .setLowerBound(!entry.wasReachable)
                    .build())
        .toList();
  }

  /** Adopts longer downtimes, by disk ID, for the brokers that this process has never reached. */
  void extendDowntimes(LongUnaryOperator downtimeNanosByDiskId) {
    for (Entry entry : reviewedEntries.values()) {
      if (!entry.wasReachable) {
        long downtimeNanos = downtimeNanosByDiskId.applyAsLong(entry.registration.getDiskId());
        entry.unreachableSinceNanos =
            Math.min(entry.unreachableSinceNanos, local.getUptimeNanos() - downtimeNanos);
      }
    }
    onChange.run();
  }

  /** Gossip suspects a broker that has really failed, so such a failure causes no probes. */
  private void reviewRelayRoutes() {
    relays.expireRoutes(REVIEW_INTERVAL_NANOS + local.getTimeouts().peerTimeoutNanos());
    List<Integer> unlinkedBrokerIds = new ArrayList<>();
    reviewedEntries.forEach(
        (brokerId, entry) -> {
          if ((entry.gossiped.serving() || relays.findDestination(brokerId) != null)
              && links.isDown(getAddress(entry))) {
            unlinkedBrokerIds.add(brokerId);
          }
        });
    relays.probeBrokers(unlinkedBrokerIds);
  }

  /** Returns the incarnation that serves the registered disk and is reachable, or 0. */
  private long getReachableIncarnation(Entry entry) {
    if (entry.alive) {
      return entry.incarnation;
    }
    Sender relayed = relays.findDestination(entry.registration.getEndpoint().getBrokerId());
    return relayed == null
        ? 0
        : new Presence(relayed.getIdentity(), relayed.getServing())
            .getServingIncarnation(entry.registration.getDiskId());
  }

  private BrokerInfo describeBroker(Entry entry) {
    long incarnation = getReachableIncarnation(entry);
    boolean reachable = incarnation != 0;
    return new BrokerInfo(
        entry.registration.getEndpoint(),
        entry.registration.getDiskId(),
        reachable ? incarnation : entry.incarnation,
        reachable,
        reachable ? 0 : local.getUptimeNanos() - entry.unreachableSinceNanos,
        entry.load,
        entry.registration.getMode(),
        local.getLosses(),
        entry.registration.getRetiredDiskIdsList(),
        entry.location,
        view.getReplicaSets());
  }

  private void reviewWriteDelays() {
    if (reviewedEntries.values().stream().noneMatch(Entry::mayHaveSlowDisk)) {
      return;
    }
    long slowDelayNanos =
        BrokerLoad.computeSlowWriteDelayNanos(
            entries.values().stream()
                .filter(entry -> entry.alive)
                .map(entry -> entry.load)
                .toList(),
            BrokerLoad.MIN_SLOW_WRITE_DELAY_NANOS);
    for (Entry entry : reviewedEntries.values()) {
      boolean isSlow = entry.load.writeDelayNanos() > SLOW_DISK_TOLERANCE_FACTOR * slowDelayNanos;
      entry.slowDiskNanos = isSlow ? entry.slowDiskNanos + REVIEW_INTERVAL_NANOS : 0;
    }
  }

  private void reviewDirectEvidence(Entry entry) {
    Presence direct = entry.direct;
    if (direct != null
        && local.getUptimeNanos() - entry.directNanos >= local.getTimeouts().peerTimeoutNanos()) {
      long diskId = entry.registration.getDiskId();
      if (direct.getServingIncarnation(diskId) == entry.gossiped.getServingIncarnation(diskId)) {
        entry.direct = null;
      } else {
        links.probe(getAddress(entry));
      }
    }
    update(entry);
  }

  private void setDirect(Entry entry, Presence presence) {
    entry.direct = presence;
    entry.directNanos = local.getUptimeNanos();
    update(entry);
  }

  private void update(Entry entry) {
    Presence presence = entry.direct != null ? entry.direct : entry.gossiped;
    long incarnation = presence.getServingIncarnation(entry.registration.getDiskId());
    boolean alive = incarnation != 0 && !links.isDown(getAddress(entry));
    if (alive || getReachableIncarnation(entry) != 0) {
      entry.markReachable(local.getUptimeNanos());
    }
    if (alive != entry.alive || (alive && incarnation != entry.incarnation)) {
      if (entry.alive && !alive) {
        failureLog.addBroker(
            entry.registration.getEndpoint().getBrokerId(),
            incarnation != 0
                ? "by link failure"
                : entry.direct != null ? "by direct evidence" : "by gossip");
      }
      entry.alive = alive;
      entry.incarnation = alive ? incarnation : entry.incarnation;
      entry.changedNanos = local.getUptimeNanos();
      onChange.run();
    }
    int brokerId = entry.registration.getEndpoint().getBrokerId();
    if (!alive || entry.direct != null || entry.mayHaveSlowDisk()) {
      reviewedEntries.put(brokerId, entry);
    } else {
      reviewedEntries.remove(brokerId);
    }
  }

  /**
   * The root group needs a moved broker's vote before it can register the move. A copy of a data
   * directory must not capture the traffic of the original, so the registered address goes first,
   * unless it is down or another broker has taken it.
   */
  private String getAddress(Entry entry) {
    String registered = entry.getRegisteredAddress();
    if (entry.movedAddress == null) {
      return registered;
    }
    int brokerId = entry.registration.getEndpoint().getBrokerId();
    boolean isTaken = senderIdsByAddress.getOrDefault(registered, brokerId) != brokerId;
    return isTaken || links.isDown(registered) ? entry.movedAddress : registered;
  }
}
