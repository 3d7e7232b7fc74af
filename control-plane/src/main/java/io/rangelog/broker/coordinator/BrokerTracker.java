package io.rangelog.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.DiskWaitDiagnostics;
import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.policy.BrokerState;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.ReplicaSelector;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Combines gossip about brokers with what this coordinator observes itself. Incarnations have no
 * order, so a broker's identity is the one from whichever source changed last.
 */
public final class BrokerTracker {
  /** This many machines rarely fail together unless their rack does. */
  private static final int MIN_FAILED_MACHINE_COUNT = 3;

  /** A topic with this many streams per broker uses the whole cluster through its leaders. */
  private static final double SPREAD_FRACTION = 0.75;

  private static final class Entry {
    BrokerInfo gossip;
    long diskId;
    long incarnation;
    long deadSinceNanos;
    long startingUntilNanos;
    long suspectedUntilNanos = Long.MIN_VALUE;

    /** It left a command unanswered, and has sent nothing since. */
    boolean silent;

    Entry(BrokerInfo gossip) {
      this.gossip = gossip;
    }
  }

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final TreeMap<Integer, Entry> entries = new TreeMap<>();
  private @Nullable PlacementView view;
  private Set<Integer> drainedIds = Set.of();
  private ReplicaSets replicaSets = ReplicaSets.NONE;
  private long endpointChangeCount;

  BrokerTracker(EventLoop loop, CoordinatorConfig config) {
    this.loop = loop;
    this.config = config;
  }

  /** Returns the brokers that are new, or whose liveness or identity changed in the gossip. */
  public List<BrokerInfo> updateGossip(List<BrokerInfo> brokers) {
    List<BrokerInfo> changed = new ArrayList<>();
    for (BrokerInfo broker : brokers) {
      boolean isNew = !entries.containsKey(broker.getBrokerId());
      Entry entry = entries.computeIfAbsent(broker.getBrokerId(), id -> new Entry(broker));
      BrokerInfo previous = entry.gossip;
      entry.gossip = broker;
      boolean identityChanged =
          isNew
              || previous.incarnation() != broker.incarnation()
              || previous.diskId() != broker.diskId();
      if (identityChanged) {
        setIdentity(entry, broker.diskId(), broker.incarnation());
      }
      if (isNew || previous.alive() != broker.alive()) {
        // Counting from the start of this term would let coordinator changes postpone repair.
        entry.deadSinceNanos = loop.getMonotonicNanos() - broker.downNanos();
        entry.silent = false;
      } else if (broker.downNanos() > previous.downNanos()) {
        // Peers may report a downtime that began before this process started.
        entry.deadSinceNanos =
            Math.min(entry.deadSinceNanos, loop.getMonotonicNanos() - broker.downNanos());
      }
      if (identityChanged || previous.alive() != broker.alive()) {
        changed.add(broker);
      }
      if (isNew || !previous.endpoint().equals(broker.endpoint())) {
        endpointChangeCount++;
      }
    }
    if (!brokers.isEmpty() && !brokers.getFirst().replicaSets().equals(replicaSets)) {
      replicaSets = brokers.getFirst().replicaSets();
      endpointChangeCount++;
    }
    view = null;
    return changed;
  }

  public void onHeard(BrokerIdentity sender) {
    Entry entry = entries.get(sender.getBrokerId());
    if (entry == null) {
      return;
    }
    if (entry.diskId != sender.getDiskId() || entry.incarnation != sender.getIncarnation()) {
      setIdentity(entry, sender.getDiskId(), sender.getIncarnation());
    }
    if (entry.silent) {
      entry.silent = false;
      view = null;
    }
  }

  /** Keeps new leaderships away from a broker for a while, and all new replicas if it is silent. */
  public void suspect(int brokerId, boolean silent) {
    Entry entry = entries.get(brokerId);
    if (entry != null) {
      entry.suspectedUntilNanos = loop.getMonotonicNanos() + config.seal().suspicionPenaltyNanos();
      entry.silent |= silent;
      // The cut of a rack calls this once per broker, so a new view each time would be quadratic.
      view = view == null || entry.silent ? null : view.withSuspected(brokerId);
    }
  }

  public PlacementView getView() {
    if (view == null) {
      List<BrokerState> states = new ArrayList<>();
      for (Entry entry : entries.values()) {
        boolean suspected = loop.getMonotonicNanos() < entry.suspectedUntilNanos;
        states.add(
            new BrokerState(
                entry.gossip.location(),
                entry.gossip.alive() && entry.incarnation != 0 && !(suspected && entry.silent),
                suspected,
                entry.gossip.load(),
                entry.gossip.mode(),
                getDownNanos(entry)));
      }
      view = new PlacementView(states, replicaSets, config.placement());
      drainedIds = entries.keySet().stream().filter(view::isDraining).collect(Collectors.toSet());
    }
    return view;
  }

  /** Returns the brokers whose streams move to others without delay. */
  public Set<Integer> getDrainedIds() {
    getView();
    return drainedIds;
  }

  /**
   * Returns whether the broker has been dead for so long, or is declared lost, that repair starts.
   */
  public boolean isLost(int brokerId) {
    return isDownFor(brokerId, config.maintenance().repairDelayNanos())
        || (isDownFor(brokerId, 0) && isDeclaredLost(getReplicaId(brokerId)));
  }

  public List<BrokerInfo> getGossip() {
    return entries.values().stream().map(entry -> entry.gossip).toList();
  }

  /** Returns the rest of a sentence about whatever waits, with the advice for an operator. */
  public String describeWait(DiskWait wait) {
    return Findings.describeWait(
        new DiskWaitDiagnostics(getGossip(), BrokerInfo::alive).completeWait(wait));
  }

  public DeclaredLosses getLosses() {
    return entries.isEmpty()
        ? DeclaredLosses.NONE
        : entries.firstEntry().getValue().gossip.losses();
  }

  public boolean isDeclaredLost(ReplicaId replica) {
    return getLosses().isLost(replica.diskId());
  }

  public boolean isLossAccepted(ReplicaId replica) {
    return getLosses().isLossAccepted(replica.diskId());
  }

  /** Returns whether the broker may still be waiting for its peers' clocks, and so cannot lead. */
  public boolean isStarting(int brokerId) {
    Entry entry = entries.get(brokerId);
    return entry != null && loop.getMonotonicNanos() - entry.startingUntilNanos < 0;
  }

  public boolean isDownFor(int brokerId, long durationNanos) {
    Entry entry = entries.get(brokerId);
    return entry != null
        && !entry.gossip.alive()
        && loop.getMonotonicNanos() - entry.deadSinceNanos >= durationNanos;
  }

  /**
   * Returns the brokers of the rack of {@code brokerId} if several of its machines have just failed
   * and another rack is usable, and otherwise none. The gossip takes seconds to find a whole rack.
   */
  public List<Integer> listBrokersOfFailingRack(int brokerId) {
    PlacementView cluster = getView();
    String rack = cluster.getRack(brokerId);
    List<Integer> rackIds =
        entries.keySet().stream().filter(id -> cluster.getRack(id).equals(rack)).toList();
    long failedMachineCount =
        rackIds.stream()
            .filter(id -> cluster.isSuspected(id) || isDownFor(id, 0))
            .filter(id -> !isDownFor(id, config.maintenance().replacementDelayNanos()))
            .map(id -> cluster.getLocation(id).machineId())
            .distinct()
            .limit(MIN_FAILED_MACHINE_COUNT)
            .count();
    boolean hasOtherRack = cluster.getUsableRacks().stream().anyMatch(each -> !each.equals(rack));
    return failedMachineCount == MIN_FAILED_MACHINE_COUNT && hasOtherRack ? rackIds : List.of();
  }

  private long getDownNanos(Entry entry) {
    if (getLosses().isLost(entry.diskId)) {
      return Long.MAX_VALUE;
    }
    return entry.gossip.alive() ? 0 : loop.getMonotonicNanos() - entry.deadSinceNanos;
  }

  /** Returns {@code replica} with its broker's present disk, if the broker is alive. */
  public ReplicaId getCurrentReplica(ReplicaId replica) {
    return getView().isAlive(replica.brokerId()) ? getReplicaId(replica.brokerId()) : replica;
  }

  /** Returns the running brokers that have a complete copy of {@code stream}. */
  public List<Integer> listHolderIds(ClosedStream stream) {
    return stream.completeReplicas().stream()
        .filter(replica -> getView().isAlive(replica.brokerId()))
        .filter(replica -> getCurrentReplica(replica).equals(replica))
        .map(ReplicaId::brokerId)
        .toList();
  }

  /** The broker must be registered. */
  public ReplicaId getReplicaId(int brokerId) {
    return new ReplicaId(brokerId, requireNonNull(entries.get(brokerId)).diskId);
  }

  /** Returns whether the broker had an earlier disk that is not declared lost. */
  public boolean hasUndeclaredRetiredDisk(int brokerId) {
    return entries.containsKey(brokerId)
        && !requireNonNull(entries.get(brokerId)).gossip.retiredDiskIds().stream()
            .allMatch(getLosses()::isLost);
  }

  /** Returns whether all the brokers are in this broker's copy of the registry, which may lag. */
  public boolean areRegistered(List<Integer> brokerIds) {
    return entries.keySet().containsAll(brokerIds);
  }

  /** Returns the present endpoints of those brokers that are registered. */
  public List<BrokerEndpoint> getEndpoints(List<Integer> brokerIds) {
    return brokerIds.stream()
        .map(entries::get)
        .filter(Objects::nonNull)
        .map(entry -> entry.gossip.endpoint())
        .toList();
  }

  public StreamRoute createRoute(OpenStream stream) {
    int streamCount = stream.getTopic().getOpenStreams().size();
    boolean isSpread = streamCount >= SPREAD_FRACTION * getView().getLeaderCandidateIds().size();
    return StreamRoute.newBuilder()
        .setStreamId(stream.getStreamId())
        .addAllReplicas(getEndpoints(stream.getBrokerIds()))
        .setSpreadStreamCount(isSpread ? streamCount : 0)
        .build();
  }

  /** Returns a number that grows with each change of an endpoint or of the replica sets. */
  public long getEndpointChangeCount() {
    return endpointChangeCount;
  }

  public ReplicaSelector createSelector() {
    return new ReplicaSelector(getView(), config.placement(), loop.getRandom());
  }

  /** Returns a selector that knows where the topic's open streams are. */
  public ReplicaSelector createSelector(Topic topic) {
    return new ReplicaSelector(
        getView(),
        config.placement(),
        loop.getRandom(),
        topic.getTopicId(),
        brokerId -> topic.getOpenStreamsOfBroker(brokerId).size());
  }

  /** Returns a selector for a topic without streams. */
  public ReplicaSelector createSelector(long topicId) {
    return new ReplicaSelector(getView(), config.placement(), loop.getRandom(), topicId, _ -> 0);
  }

  /**
   * Binds a replica set, the leader first, to the brokers' present disks and incarnations. Brokers
   * that are declared lost are left out if they would be its majority.
   */
  public NewStream createMembers(List<Integer> selectedIds) {
    List<Integer> remainingIds =
        selectedIds.stream()
            .filter(id -> id.equals(selectedIds.getFirst()) || !isDeclaredLost(getReplicaId(id)))
            .toList();
    List<Integer> brokerIds =
        2 * remainingIds.size() > selectedIds.size() ? selectedIds : remainingIds;
    return NewStream.newBuilder()
        .addAllReplicas(ReplicaId.toProtos(brokerIds.stream().map(this::getReplicaId).toList()))
        .setLeaderIncarnation(getIncarnation(brokerIds.getFirst()))
        .addAllFollowerIncarnations(
            brokerIds.stream().skip(1).map(this::getFollowerIncarnation).toList())
        .build();
  }

  /** A broker that is not expected back must not become one that a recovery has to wait for. */
  private long getFollowerIncarnation(int brokerId) {
    return isLost(brokerId) ? OpenStream.NO_INCARNATION : getIncarnation(brokerId);
  }

  public long getIncarnation(int brokerId) {
    long incarnation = requireNonNull(entries.get(brokerId)).incarnation;
    return incarnation == 0 || isDeclaredLost(getReplicaId(brokerId))
        ? OpenStream.NO_INCARNATION
        : incarnation;
  }

  private void setIdentity(Entry entry, long diskId, long incarnation) {
    if (entry.incarnation != incarnation) {
      entry.suspectedUntilNanos = Long.MIN_VALUE;
      entry.startingUntilNanos = loop.getMonotonicNanos() + ClusterClock.START_TIMEOUT_NANOS;
    }
    entry.diskId = diskId;
    entry.incarnation = incarnation;
    view = null;
  }
}
