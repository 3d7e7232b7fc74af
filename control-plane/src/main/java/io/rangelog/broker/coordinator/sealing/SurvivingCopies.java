package io.rangelog.broker.coordinator.sealing;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The latest status of each copy of one stream that continues from whatever has survived. */
public final class SurvivingCopies {
  private final BrokerTracker brokers;
  private final List<ReplicaId> replicas;
  private final boolean usesStopRecords;
  private final Map<ReplicaId, ReplicaStatus> statusesByReplica = new HashMap<>();

  public SurvivingCopies(BrokerTracker brokers, List<ReplicaId> replicas) {
    this(brokers, replicas, /* usesStopRecords= */ false);
  }

  /** The copies of a stream that a rebuild closes. They end at {@link #getMaxCommittedPosition}. */
  public SurvivingCopies(BrokerTracker brokers, OpenStream stream) {
    this(brokers, stream.getReplicas(), /* usesStopRecords= */ true);
  }

  private SurvivingCopies(
      BrokerTracker brokers, List<ReplicaId> replicas, boolean usesStopRecords) {
    this.usesStopRecords = usesStopRecords;
    this.brokers = brokers;
    this.replicas = replicas;
  }

  public void putStatus(ReplicaId replica, ReplicaStatus status) {
    statusesByReplica.put(replica, status);
  }

  /** Returns the brokers whose listed disks have neither replied nor been declared lost. */
  public List<Integer> getAwaitedBrokerIds() {
    return replicas.stream()
        .filter(
            replica -> !statusesByReplica.containsKey(replica) && !brokers.isDeclaredLost(replica))
        .map(ReplicaId::brokerId)
        .toList();
  }

  /**
   * Returns the brokers whose present disks are not listed, may hold a copy, and have not replied.
   * Repair leaves such copies until it deletes them, and damage can change the ID of a listed disk.
   */
  public List<Integer> getUnsearchedBrokerIds() {
    return listUnlistedDisks()
        .filter(disk -> !statusesByReplica.containsKey(disk))
        .map(ReplicaId::brokerId)
        .filter(
            id ->
                brokers.getView().isAlive(id)
                    || brokers.getView().getMode(id) != BrokerMode.DECOMMISSIONED)
        .toList();
  }

  /** Returns those of {@link #getUnsearchedBrokerIds} that are down. */
  public List<Integer> getUnsearchableBrokerIds() {
    return getUnsearchedBrokerIds().stream().filter(id -> !brokers.getView().isAlive(id)).toList();
  }

  /** Returns whether every listed disk whose reply is missing belongs to a running broker. */
  public boolean canAwaitedReplicasReply() {
    return replicas.stream()
        .filter(replica -> getAwaitedBrokerIds().contains(replica.brokerId()))
        .allMatch(
            replica ->
                brokers.getView().isAlive(replica.brokerId())
                    && brokers.getCurrentReplica(replica).equals(replica));
  }

  /** Returns an unlisted copy that is longer than all listed ones. */
  public Optional<ReplicaId> findLongerUnlistedCopy() {
    long endPosition = getEndPosition();
    return listUnlistedDisks()
        .filter(statusesByReplica::containsKey)
        .filter(disk -> getStatus(disk).getLastPosition() > endPosition)
        .findFirst();
  }

  private Stream<ReplicaId> listUnlistedDisks() {
    return brokers.getView().getBrokerIds().stream()
        .map(brokers::getReplicaId)
        .filter(disk -> !replicas.contains(disk) && !brokers.isDeclaredLost(disk));
  }

  /** Returns the end of a complete copy, above which nothing was committed, or of the longest. */
  public long getEndPosition() {
    return listSurvivors().stream()
        .mapToLong(
            replica -> Math.min(getStatus(replica).getLastPosition(), getMaxCommittedPosition()))
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns a position above which the backups prove that nothing was committed, or {@link
   * Long#MAX_VALUE}. A backup that ends with a stop record holds every block that it acknowledged.
   * The abandoned history may have discarded the blocks above the result, and its cursors would
   * skip their records.
   */
  public long getMaxCommittedPosition() {
    List<ReplicaStatus> statuses = listSurvivors().stream().map(this::getStatus).toList();
    if (!usesStopRecords || !statuses.stream().allMatch(ReplicaStatus::getRolledBack)) {
      return Long.MAX_VALUE;
    }
    return statuses.stream()
        .filter(status -> status.getState() == ReplicaStatus.State.FENCED)
        .filter(ReplicaStatus::getStoppedAfterIncarnation)
        .mapToLong(ReplicaStatus::getLastPosition)
        .sorted()
        // The remaining copy and the shorter ones intersect every commit quorum.
        .skip((replicas.size() - 1) / 2)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns a position at or above the last record through {@link #getEndPosition}, or 0. */
  public long getLastRecordPosition() {
    return listSurvivors().stream()
        .mapToLong(replica -> getStatus(replica).getLastRecordPosition())
        .findFirst()
        .orElse(0);
  }

  /** Returns whether no copy that has replied is known to have lost blocks that it once held. */
  public boolean doSurvivorsOnlyLag() {
    return listSurvivors().stream().map(this::getStatus).allMatch(ReplicaStatus::getOnlyLags);
  }

  /** Returns the lowest position after which a copy that ends at a damaged block resumes, or 0. */
  public long getResumePosition() {
    long endPosition = getEndPosition();
    return listSurvivors().stream()
        .map(this::getStatus)
        .filter(status -> status.getLastPosition() == endPosition)
        .mapToLong(ReplicaStatus::getResumePosition)
        .filter(position -> position > endPosition)
        .min()
        .orElse(0);
  }

  /**
   * Returns the listed brokers that lack blocks through the end, or none if a majority holds them.
   * A broker counts with its present disk, and not at all if that is declared lost.
   */
  public List<Integer> getLaggingBrokerIds() {
    long endPosition = getEndPosition();
    List<ReplicaId> remaining =
        replicas.stream()
            .map(brokers::getCurrentReplica)
            .filter(replica -> !brokers.isDeclaredLost(replica))
            .toList();
    List<Integer> laggingIds =
        remaining.stream()
            .filter(
                replica ->
                    statusesByReplica
                            .getOrDefault(replica, ReplicaStatus.getDefaultInstance())
                            .getLastPosition()
                        < endPosition)
            .map(ReplicaId::brokerId)
            .toList();
    return 2 * (remaining.size() - laggingIds.size()) > replicas.size() ? List.of() : laggingIds;
  }

  /** Returns whether every listed disk has replied or is lost, and none has to fetch blocks. */
  public boolean isHeldByMajority() {
    return getAwaitedBrokerIds().isEmpty() && getLaggingBrokerIds().isEmpty();
  }

  /** Returns the listed brokers that are down, and not declared lost. */
  public List<Integer> getDeadBrokerIds() {
    return replicas.stream()
        .filter(
            replica ->
                !brokers.getView().isAlive(replica.brokerId()) && !brokers.isDeclaredLost(replica))
        .map(ReplicaId::brokerId)
        .toList();
  }

  /** Returns a replica set that starts with the survivors, or nothing if no broker is alive. */
  public Optional<NewStream> selectMembers(RandomGenerator random) {
    List<Integer> brokerIds = ReplicaId.getBrokerIds(listSurvivors());
    if (brokerIds.isEmpty()) {
      brokerIds = brokers.getView().selectLeaders(1, List.of(), random);
    }
    return brokerIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            brokers.createMembers(
                brokers
                    .createSelector()
                    .selectReplicas(brokerIds, ReplicaId.getBrokerIds(replicas), List.of())));
  }

  public TailCopyDriver.Copies describeForTailCopy() {
    return TailCopyDriver.Copies.fromStatuses(
        getEndPosition(),
        listSurvivors().stream()
            .map(replica -> Map.entry(replica.brokerId(), getStatus(replica)))
            .toList());
  }

  /** Lists the copies that have replied, the one that decides the end first. */
  private List<ReplicaId> listSurvivors() {
    Comparator<ReplicaStatus> order =
        Comparator.<ReplicaStatus, Boolean>comparing(
                status -> status.getState() == ReplicaStatus.State.COMPLETE)
            .thenComparingLong(ReplicaStatus::getLastPosition);
    return replicas.stream()
        .filter(
            replica -> statusesByReplica.containsKey(replica) && !brokers.isDeclaredLost(replica))
        .sorted(Comparator.comparing(this::getStatus, order.reversed()))
        .toList();
  }

  private ReplicaStatus getStatus(ReplicaId replica) {
    return requireNonNull(statusesByReplica.get(replica));
  }
}
