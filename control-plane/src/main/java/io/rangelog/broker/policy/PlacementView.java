package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.cluster.replicaset.ReplicaSetPlanner;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.cluster.replicaset.SpreadLimits;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** An immutable classification of the registered brokers. */
public final class PlacementView {
  public static final int MAX_REPLICATION_FACTOR = 3;

  // Rough costs relative to one led record. They only rank the candidates for a new leadership.
  private static final double REPLICATED_BYTE_COST = 1.0 / 1024;
  private static final double DELIVERED_BYTE_COST = 1.0 / 4096;
  private static final double LED_STREAM_COST = 10;

  /** A broker below this weight leads a recovered stream only if no other can. */
  private static final double SLOW_WEIGHT = 0.5;

  private final Map<Integer, BrokerState> brokers = new LinkedHashMap<>();
  private final TreeMap<String, List<Integer>> usableIdsByRack = new TreeMap<>();
  private final List<Integer> leaderCandidateIds = new ArrayList<>();
  private final Set<Integer> shortOfSpaceIds;
  private final long slowWriteDelayNanos;
  private final double busyStreamRecordsPerSecond;

  private final ReplicaSets replicaSets;
  private final SpreadLimits spreadLimits;

  public PlacementView(List<BrokerState> brokerStates, PlacementConfig config) {
    this(brokerStates, ReplicaSets.NONE, config);
  }

  /** If {@code knownSets} is empty, the view has the sets of a new cluster of these brokers. */
  public PlacementView(
      List<BrokerState> brokerStates, ReplicaSets knownSets, PlacementConfig config) {
    brokerStates.stream()
        .sorted(Comparator.comparingInt(BrokerState::brokerId))
        .forEach(broker -> brokers.put(broker.brokerId(), broker));
    List<BrokerLocation> locations =
        brokers.keySet().stream().filter(id -> !isLeaving(id)).map(this::getLocation).toList();
    replicaSets =
        knownSets.isEmpty() ? ReplicaSetPlanner.planSets(knownSets, locations) : knownSets;
    spreadLimits = SpreadLimits.fromBrokers(locations);
    slowWriteDelayNanos =
        BrokerLoad.computeSlowWriteDelayNanos(
            brokerStates.stream().filter(BrokerState::alive).map(BrokerState::load).toList(),
            config.slowWriteDelayNanos());
    busyStreamRecordsPerSecond = config.recordsPerSecondPerLeader() / 2;
    shortOfSpaceIds = DiskSpacePolicy.findAvoidedBrokers(brokerStates, getReplicationFactor());
    for (BrokerState broker : brokers.values()) {
      if (isUsable(broker.brokerId())) {
        usableIdsByRack
            .computeIfAbsent(broker.rack(), rack -> new ArrayList<>())
            .add(broker.brokerId());
        if (isLeaderCandidate(broker.brokerId())) {
          leaderCandidateIds.add(broker.brokerId());
        }
      }
    }
  }

  private PlacementView(PlacementView original, int suspectedId) {
    brokers.putAll(original.brokers);
    brokers.computeIfPresent(suspectedId, (_, broker) -> broker.withSuspicion());
    usableIdsByRack.putAll(original.usableIdsByRack);
    leaderCandidateIds.addAll(original.leaderCandidateIds);
    leaderCandidateIds.remove(Integer.valueOf(suspectedId));
    shortOfSpaceIds = original.shortOfSpaceIds;
    slowWriteDelayNanos = original.slowWriteDelayNanos;
    busyStreamRecordsPerSecond = original.busyStreamRecordsPerSecond;
    replicaSets = original.replicaSets;
    spreadLimits = original.spreadLimits;
  }

  /** Returns this view with one more suspected broker, without classifying the others again. */
  public PlacementView withSuspected(int brokerId) {
    return isSuspected(brokerId) ? this : new PlacementView(this, brokerId);
  }

  public int getReplicationFactor() {
    return Math.min(MAX_REPLICATION_FACTOR, brokers.size());
  }

  public ReplicaSets getReplicaSets() {
    return replicaSets;
  }

  public SpreadLimits getSpreadLimits() {
    return spreadLimits;
  }

  public BrokerLocation getLocation(int brokerId) {
    return getBroker(brokerId).location();
  }

  public Collection<Integer> getBrokerIds() {
    return Collections.unmodifiableSet(brokers.keySet());
  }

  public boolean isAlive(int brokerId) {
    return getBroker(brokerId).alive();
  }

  long getDownNanos(int brokerId) {
    return getBroker(brokerId).downNanos();
  }

  public int countAlive(Collection<Integer> brokerIds) {
    return (int) brokerIds.stream().filter(this::isAlive).count();
  }

  public boolean isSuspected(int brokerId) {
    return getBroker(brokerId).suspected();
  }

  public BrokerMode getMode(int brokerId) {
    return getBroker(brokerId).mode();
  }

  /** Returns whether the broker is about to stop, or an operator has taken it out of service. */
  public boolean isDraining(int brokerId) {
    return getLoad(brokerId).draining() || getMode(brokerId) != BrokerMode.ACTIVE;
  }

  /** Returns whether the broker is being decommissioned, or has been. */
  public boolean isLeaving(int brokerId) {
    return BrokerModes.isLeaving(getMode(brokerId));
  }

  public boolean isSlow(int brokerId) {
    return hasSlowDisk(brokerId) || getLeaderWeight(brokerId) < SLOW_WEIGHT;
  }

  /** Returns the broker's share of a topic's load, relative to a broker that is not slow. */
  public double getLeaderWeight(int brokerId) {
    // A broker of release 0.4 may state 0.
    return Math.max(1, getLoad(brokerId).utilization().leaderWeightPercent()) / 100.0;
  }

  public boolean hasSlowDisk(int brokerId) {
    return getLoad(brokerId).writeDelayNanos() > slowWriteDelayNanos;
  }

  /** Returns whether the broker's disk is filling, and others can take its open streams. */
  public boolean isShortOfSpace(int brokerId) {
    return shortOfSpaceIds.contains(brokerId);
  }

  /** Returns whether the broker should hold replicas of open streams. */
  public boolean isUsable(int brokerId) {
    return isHealthyExceptForDisk(brokerId) && !hasSlowDisk(brokerId);
  }

  /** Returns whether the broker is usable, or would be if its disk were not slow. */
  public boolean isHealthyExceptForDisk(int brokerId) {
    return isAlive(brokerId) && !isDraining(brokerId) && !isShortOfSpace(brokerId);
  }

  public boolean isLeaderCandidate(int brokerId) {
    return isUsable(brokerId) && !isSuspected(brokerId);
  }

  public List<Integer> getLeaderCandidateIds() {
    return Collections.unmodifiableList(leaderCandidateIds);
  }

  public String getRack(int brokerId) {
    return getBroker(brokerId).rack();
  }

  public int countRacks(Collection<Integer> brokerIds) {
    return (int) brokerIds.stream().map(this::getRack).distinct().count();
  }

  /** Returns whether the machine of {@code addedId} may hold a replica beside {@code brokerIds}. */
  public boolean permitsMachine(List<Integer> brokerIds, int addedId) {
    return spreadLimits.permitsMachine(listLocations(brokerIds), getLocation(addedId));
  }

  /** Returns whether a machine has more of {@code brokerIds} than it may. */
  public boolean hasCrowdedMachine(List<Integer> brokerIds) {
    return !spreadLimits.permitsMachines(listLocations(brokerIds));
  }

  /** Returns whether a usable broker may hold a further replica beside {@code brokerIds}. */
  public boolean canAddReplica(List<Integer> brokerIds, Collection<Integer> excludedIds) {
    return brokers.keySet().stream()
        .filter(id -> isUsable(id) && !brokerIds.contains(id) && !excludedIds.contains(id))
        .anyMatch(id -> permitsMachine(brokerIds, id));
  }

  private List<BrokerLocation> listLocations(List<Integer> brokerIds) {
    return brokerIds.stream().map(this::getLocation).toList();
  }

  public BrokerLoad getLoad(int brokerId) {
    return getBroker(brokerId).load();
  }

  /** Returns whether one of the broker's streams could overload the broker that takes it over. */
  public boolean leadsBusyStreams(int brokerId) {
    BrokerLoad load = getLoad(brokerId);
    return load.ledRecordsPerSecond()
        > busyStreamRecordsPerSecond * Math.max(1, load.ledStreamCount());
  }

  /** Returns the broker's total load, deliveries included, in led records per second. */
  public double getCost(int brokerId) {
    BrokerLoad load = getLoad(brokerId);
    return load.ledRecordsPerSecond()
        + load.replicatedBytesPerSecond() * REPLICATED_BYTE_COST
        + load.deliveredBytesPerSecond() * DELIVERED_BYTE_COST
        + load.ledStreamCount() * LED_STREAM_COST;
  }

  /**
   * Returns up to {@code count} leader candidates outside {@code excludedIds}: the least loaded of
   * a random sample of twice that size. The sample keeps the coordinators of all shards, which
   * share one stale view, from choosing the same broker.
   */
  public List<Integer> selectLeaders(
      int count, Collection<Integer> excludedIds, RandomGenerator random) {
    List<Integer> candidates = new ArrayList<>(leaderCandidateIds);
    candidates.removeAll(excludedIds);
    Collections.shuffle(candidates, random);
    return candidates.stream()
        .limit(2L * count)
        .sorted(Comparator.comparingDouble(this::getWeightedCost))
        .limit(count)
        .toList();
  }

  public double getWeightedCost(int brokerId) {
    return getCost(brokerId) / getLeaderWeight(brokerId);
  }

  /** Returns {@code brokerIds} with the saturated and the slow ones last, for copying from. */
  public List<Integer> sortSlowLast(List<Integer> brokerIds) {
    return brokerIds.stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(id -> getLoad(id).utilization().isSaturated())
                .thenComparingDouble(id -> -getLeaderWeight(id)))
        .toList();
  }

  /** Returns the racks that have a usable broker, in name order. */
  public List<String> getUsableRacks() {
    return List.copyOf(usableIdsByRack.keySet());
  }

  List<Integer> getUsableBrokerIds(String rack) {
    return usableIdsByRack.getOrDefault(rack, List.of());
  }

  /** The local copy of the registry may lag behind the metadata, so an unknown ID is not alive. */
  private BrokerState getBroker(int brokerId) {
    BrokerState broker = brokers.get(brokerId);
    return broker != null ? broker : new BrokerState(brokerId, "", false, false, BrokerLoad.NONE);
  }
}
