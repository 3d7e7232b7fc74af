package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.cluster.replicaset.SpreadLimits;
import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.placement.HandoffScheduler;
import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.DiskSpace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the replication factor and the spread of closed streams, a few per broker and the fewest
 * surviving copies first. A lost replica stays listed until its replacement is complete, since it
 * may return with the only copy. So does the replica of a broker that is being decommissioned.
 *
 * <p>A slow <i>sweep</i> compares every closed stream with the present state of the brokers,
 * without end, so no missed event can prevent a repair. Events only make repair start sooner.
 */
public final class RepairDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RepairDriver.class);

  /** A cluster has too many small streams to log each repair. */
  private static final long MIN_LOGGED_BYTES = 16 << 20;

  private record Candidate(int survivingCount, long streamId) {}

  /** {@code progressNanos} is the time of its start, or of the latest growth of a copy. */
  private record RunningRepair(
      List<Integer> sourceIds, List<Integer> receiverIds, long progressNanos) {}

  private record BrokerCondition(
      ReplicaId replica,
      boolean alive,
      boolean usable,
      boolean marksCurrent,
      boolean hasSpace,
      boolean replaced) {}

  /** A week of history takes 0.5 s to scan, which must not be one task of the control loop. */
  private static final int MAX_STREAMS_PER_TASK = 2048;

  private static final int MAX_SWEPT_STREAMS_PER_INTERVAL = 256;

  /** Bounds the streams of busy brokers that one task passes over. */
  private static final int MAX_DEFERRED_COUNT = 16;

  private static final long TASK_INTERVAL_NANOS = 5_000_000;

  private final CoordinatorContext services;
  private final MaintenanceConfig config;
  private final HandoffScheduler scheduler;
  private final Predicate<ClosedStream> archive;
  private final TreeSet<Candidate> candidates =
      new TreeSet<>(
          Comparator.comparingInt(Candidate::survivingCount)
              .thenComparingLong(Candidate::streamId));
  private final Map<Long, RunningRepair> repairsByStreamId = new LinkedHashMap<>();
  private final ArrayDeque<ClosedStream> unscannedStreams = new ArrayDeque<>();
  private final ArrayDeque<ClosedStream> unsweptStreams = new ArrayDeque<>();
  private final PollTimer pollTimer;
  private final RepairProgress progress = new RepairProgress();

  /** A change of these starts a fast scan of the whole history. */
  private Set<BrokerCondition> scannedConditions = Set.of();

  /** {@code archive} takes an archived stream, and returns whether its objects replace a repair. */
  public RepairDriver(
      CoordinatorContext services, HandoffScheduler scheduler, Predicate<ClosedStream> archive) {
    this.archive = archive;
    this.scheduler = scheduler;
    this.services = services;
    this.config = services.config().maintenance();
    this.pollTimer = new PollTimer(services.loop(), TASK_INTERVAL_NANOS, this::advanceRepairs);
  }

  public void onStreamChanged(ClosedStream stream) {
    boolean isCopying =
        stream.replicas().stream()
            .anyMatch(replica -> isAlive(replica) && !stream.completeReplicas().contains(replica));
    if (!isCopying) {
      repairsByStreamId.remove(stream.streamId());
    }
    // A failover closes a stream per broker, so this must not visit all brokers.
    List<Integer> brokerIds = ReplicaId.getBrokerIds(stream.replicas());
    if (!services.brokers().areRegistered(brokerIds)
        || !brokerIds.stream().map(this::getCondition).allMatch(scannedConditions::contains)) {
      scannedConditions = Set.of();
    }
    addIfDegraded(stream);
    if (unscannedStreams.isEmpty()) {
      startRepairs();
    }
  }

  public RepairProgress getProgress() {
    return progress;
  }

  /** Takes the report of a closed stream's copy. A repair keeps its slot while a copy grows. */
  public void onReplicaStatus(int brokerId, ReplicaStatus status) {
    long nowNanos = services.getElapsedNanos();
    if (progress.onReport(brokerId, status, nowNanos)) {
      repairsByStreamId.computeIfPresent(
          status.getStreamId(),
          (_, repair) -> new RunningRepair(repair.sourceIds(), repair.receiverIds(), nowNanos));
    }
  }

  /** Frees a repair's slot when its copies are reported complete, before their marks commit. */
  public void onCopiesReported(ClosedStream stream, List<ReplicaId> incompleteReplicas) {
    RunningRepair repair = repairsByStreamId.get(stream.streamId());
    List<Integer> completeIds =
        ReplicaId.getBrokerIds(
            stream.replicas().stream().filter(each -> !incompleteReplicas.contains(each)).toList());
    // The proposal that lists the receivers may not have applied yet.
    if (repair != null
        && !repair.receiverIds().isEmpty()
        && completeIds.containsAll(repair.receiverIds())) {
      repairsByStreamId.remove(stream.streamId());
      pollTimer.ensureScheduled();
    }
  }

  public void onInterval() {
    progress.onInterval(services.getElapsedNanos());
    Set<BrokerCondition> conditions = getConditions();
    if (unscannedStreams.isEmpty() && !conditions.equals(scannedConditions)) {
      scannedConditions = conditions;
      candidates.clear();
      addClosedStreams(unscannedStreams);
    } else if (unscannedStreams.isEmpty() && candidates.isEmpty()) {
      advanceSweep();
    }
    // A copy that is stuck or was deleted must not hold its slot.
    long minProgressNanos = services.getElapsedNanos() - config.repairDelayNanos();
    repairsByStreamId
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().progressNanos() < minProgressNanos
                    || services.metadata().findClosedStream(entry.getKey()) == null);
    startRepairs();
  }

  private void addClosedStreams(ArrayDeque<ClosedStream> queue) {
    for (Topic topic : services.metadata().getTopics()) {
      queue.addAll(topic.listStreamsWithCopies());
    }
  }

  private void advanceSweep() {
    if (unsweptStreams.isEmpty()) {
      addClosedStreams(unsweptStreams);
    }
    for (int i = Math.min(unsweptStreams.size(), MAX_SWEPT_STREAMS_PER_INTERVAL); i > 0; i--) {
      long streamId = unsweptStreams.remove().streamId();
      ClosedStream stream = services.metadata().findClosedStream(streamId);
      if (stream != null && !repairsByStreamId.containsKey(streamId)) {
        addIfDegraded(stream);
      }
    }
  }

  /** A stream may be missed or dropped for a condition that is over by the next interval. */
  private void invalidateScanIfConditionsChanged() {
    if (!scannedConditions.isEmpty() && !getConditions().equals(scannedConditions)) {
      scannedConditions = Set.of();
    }
  }

  private Set<BrokerCondition> getConditions() {
    return services.brokers().getView().getBrokerIds().stream()
        .map(this::getCondition)
        .collect(Collectors.toSet());
  }

  private BrokerCondition getCondition(int id) {
    BrokerTracker brokers = services.brokers();
    PlacementView cluster = brokers.getView();
    return new BrokerCondition(
        brokers.getReplicaId(id),
        cluster.isAlive(id),
        cluster.isUsable(id),
        DiskGenerationCheckDriver.areMarksCurrent(services, brokers.getReplicaId(id)),
        hasSpace(id),
        needsReplacement(id));
  }

  private void addIfDegraded(ClosedStream stream) {
    if (stream.isArchived() && stream.replicas().stream().allMatch(this::keepsArchivedCopy)) {
      return;
    }
    boolean isDegraded =
        stream.replicas().size() != getExpectedCount(stream) || isPoorlySpread(stream.replicas());
    for (ReplicaId replica : stream.replicas()) {
      isDegraded |=
          needsReplacement(replica.brokerId())
              || (!hasSpace(replica.brokerId()) && !stream.completeReplicas().contains(replica))
              || !services.brokers().getCurrentReplica(replica).equals(replica);
    }
    if (isDegraded) {
      candidates.add(new Candidate(getSurvivors(stream).size(), stream.streamId()));
    }
  }

  private void startRepairs() {
    if (advanceRepairs()) {
      pollTimer.ensureScheduled();
    }
  }

  /** Does a bounded part of the scan, then of the planning. Returns whether more can be done. */
  private boolean advanceRepairs() {
    if (!unscannedStreams.isEmpty() || !candidates.isEmpty()) {
      invalidateScanIfConditionsChanged();
    }
    int remainingCount = MAX_STREAMS_PER_TASK;
    // A stream that has changed since the start of the scan was added at that change.
    for (; remainingCount > 0 && !unscannedStreams.isEmpty(); remainingCount--) {
      addIfDegraded(unscannedStreams.remove());
    }
    return startCandidates(remainingCount) || !unscannedStreams.isEmpty();
  }

  /** Returns whether it has stopped after {@code maxCount} candidates. */
  private boolean startCandidates(int maxCount) {
    // The next completed copy or interval continues with these.
    List<Candidate> deferred = new ArrayList<>();
    int count = 0;
    while (!candidates.isEmpty()
        && repairsByStreamId.size() < getMaxRepairCount(candidates.getFirst())
        && mayOvertake(deferred)
        && count++ < maxCount) {
      Candidate candidate = candidates.removeFirst();
      ClosedStream stream = services.metadata().findClosedStream(candidate.streamId());
      if (stream != null && !tryRepair(stream)) {
        deferred.add(candidate);
      }
    }
    candidates.addAll(deferred);
    return count > maxCount;
  }

  /** Missing copies are repaired on all replica sets at once. Moving a copy is not urgent. */
  private int getMaxRepairCount(Candidate candidate) {
    PlacementView cluster = services.brokers().getView();
    int setCount = cluster.getBrokerIds().size() / PlacementView.MAX_REPLICATION_FACTOR;
    boolean lacksCopy = candidate.survivingCount() < cluster.getReplicationFactor();
    return config.maxConcurrentRepairs() * (lacksCopy ? Math.max(1, setCount) : 1);
  }

  /** Busy brokers delay no repair on others, unless that stream has more copies left. */
  private boolean mayOvertake(List<Candidate> deferred) {
    return deferred.isEmpty()
        || (deferred.size() < MAX_DEFERRED_COUNT
            && deferred.getFirst().survivingCount() == candidates.getFirst().survivingCount());
  }

  /** Returns false if the stream's repair must wait for a source or a receiver. */
  private boolean tryRepair(ClosedStream stream) {
    List<Integer> sourceIds = ReplicaId.getBrokerIds(getSurvivors(stream));
    if (!sourceIds.isEmpty() && sourceIds.stream().allMatch(this::isBusySource)) {
      return false;
    }
    List<ReplicaId> replicas = planReplicas(stream);
    if (replicas.equals(stream.replicas())) {
      // A stream that cannot be improved now becomes a candidate again when it or a broker changes.
      return true;
    }
    List<Integer> receiverIds =
        ReplicaId.getBrokerIds(
            replicas.stream().filter(each -> !stream.replicas().contains(each)).toList());
    if (!receiverIds.stream().allMatch(this::mayStartCopy)) {
      return false;
    }
    if (!receiverIds.isEmpty() && stream.sizeBytes() >= MIN_LOGGED_BYTES) {
      LOG.info(
          "Copying stream {} of {} bytes from the brokers {} to {}",
          Long.toHexString(stream.streamId()),
          stream.sizeBytes(),
          sourceIds,
          receiverIds);
    }
    long nowNanos = services.getElapsedNanos();
    receiverIds.forEach(id -> progress.onCopyStarted(stream.streamId(), id, nowNanos));
    repairsByStreamId.put(stream.streamId(), new RunningRepair(sourceIds, receiverIds, nowNanos));
    services.proposer().propose(ChangeFactory.createReplaceReplicas(stream, replicas));
    return true;
  }

  private boolean isBusySource(int brokerId) {
    return repairsByStreamId.values().stream()
            .filter(repair -> repair.sourceIds().contains(brokerId))
            .count()
        >= config.maxConcurrentRepairs();
  }

  private boolean mayStartCopy(int brokerId) {
    long copyCount =
        repairsByStreamId.values().stream()
            .filter(repair -> repair.receiverIds().contains(brokerId))
            .count();
    return scheduler.admitsRepair(brokerId, copyCount);
  }

  private List<ReplicaId> planReplicas(ClosedStream stream) {
    BrokerTracker brokers = services.brokers();
    int expectedCount = getExpectedCount(stream);
    List<ReplicaId> survivors = getSurvivors(stream);
    // The copies of an archived stream are dropped only after a check of its objects.
    if (stream.isArchived() && archive.test(stream)) {
      return stream.replicas();
    }
    if (survivors.isEmpty()) {
      // A replaced disk may return with the only copy, or be declared lost, so it stays listed.
      return stream.replicas();
    }
    List<ReplicaId> stayingSurvivors =
        survivors.stream()
            .filter(replica -> !needsReplacement(replica.brokerId()))
            .filter(replica -> DiskGenerationCheckDriver.areMarksCurrent(services, replica))
            .toList();
    if (stayingSurvivors.size() >= expectedCount) {
      return planSpread(stream, stayingSurvivors, expectedCount);
    }
    List<ReplicaId> replicas =
        new ArrayList<>(stream.replicas().stream().map(brokers::getCurrentReplica).toList());
    List<Integer> listedIds = ReplicaId.getBrokerIds(replicas);
    // A copy that has stopped for lack of space stays listed, but another broker may replace it.
    List<Integer> retainedIds =
        replicas.stream()
            .filter(
                replica ->
                    hasSpace(replica.brokerId()) || stream.completeReplicas().contains(replica))
            .map(ReplicaId::brokerId)
            .filter(id -> !needsReplacement(id))
            .toList();
    if (retainedIds.size() < expectedCount) {
      brokers
          .createSelector()
          .selectUsableBroker(retainedIds, List.of(), addBrokersWithoutSpace(listedIds))
          .ifPresent(brokerId -> replicas.add(brokers.getReplicaId(brokerId)));
    }
    return replicas;
  }

  /** Drops surplus copies, and adds one that improves the spread, which later replaces another. */
  private List<ReplicaId> planSpread(
      ClosedStream stream, List<ReplicaId> survivors, int expectedCount) {
    PlacementView cluster = services.brokers().getView();
    List<ReplicaId> replicas = new ArrayList<>(survivors);
    while (replicas.size() > expectedCount) {
      List<BrokerLocation> locations =
          replicas.stream().map(replica -> cluster.getLocation(replica.brokerId())).toList();
      replicas.remove(locations.indexOf(SpreadLimits.findMostCrowded(locations)));
    }
    if (!isPoorlySpread(replicas)) {
      return replicas;
    }
    List<Integer> keptIds = ReplicaId.getBrokerIds(replicas);
    IntPredicate improvesSpread =
        id ->
            keptIds.stream().noneMatch(kept -> cluster.getRack(kept).equals(cluster.getRack(id)))
                || (cluster.hasCrowdedMachine(keptIds) && cluster.permitsMachine(keptIds, id));
    // A copy itself makes a disk low until the next checkpoint. If that ended it, it would restart
    // without end, so it stays listed, and another broker may only overtake it.
    List<ReplicaId> receivers =
        stream.replicas().stream()
            .filter(replica -> !survivors.contains(replica) && isAlive(replica))
            .filter(replica -> !needsReplacement(replica.brokerId()))
            .filter(replica -> improvesSpread.test(replica.brokerId()))
            .toList();
    replicas.addAll(receivers);
    if (receivers.stream().noneMatch(receiver -> hasSpace(receiver.brokerId()))) {
      services
          .brokers()
          .createSelector()
          .selectUsableBroker(
              keptIds, ReplicaId.getBrokerIds(stream.replicas()), addBrokersWithoutSpace(List.of()))
          .filter(improvesSpread::test)
          .ifPresent(brokerId -> replicas.add(services.brokers().getReplicaId(brokerId)));
    }
    return replicas;
  }

  /** Returns whether replicas share a rack although a usable one has none, or crowd a machine. */
  private boolean isPoorlySpread(List<ReplicaId> replicas) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> brokerIds = ReplicaId.getBrokerIds(replicas);
    return cluster.countRacks(brokerIds)
            < Math.min(replicas.size(), cluster.getUsableRacks().size())
        || cluster.hasCrowdedMachine(brokerIds);
  }

  /** A lagging copy of the registry must not lower the replica count. */
  private int getExpectedCount(ClosedStream stream) {
    return Math.max(
        services.brokers().getView().getReplicationFactor(),
        Math.min(PlacementView.MAX_REPLICATION_FACTOR, stream.replicas().size()));
  }

  /** For any other copy, {@link #archive} decides whether the stream needs a repair. */
  private boolean keepsArchivedCopy(ReplicaId replica) {
    BrokerTracker brokers = services.brokers();
    return brokers.getCurrentReplica(replica).equals(replica)
        && !brokers.isDeclaredLost(replica)
        && !needsReplacement(replica.brokerId());
  }

  private boolean hasSpace(int brokerId) {
    return services.brokers().getView().getLoad(brokerId).diskSpace() == DiskSpace.SUFFICIENT;
  }

  private List<Integer> addBrokersWithoutSpace(List<Integer> brokerIds) {
    return services.brokers().getView().getBrokerIds().stream()
        .filter(id -> brokerIds.contains(id) || !hasSpace(id))
        .toList();
  }

  private boolean needsReplacement(int brokerId) {
    return services.brokers().isLost(brokerId) || services.brokers().getView().isLeaving(brokerId);
  }

  private List<ReplicaId> getSurvivors(ClosedStream stream) {
    return stream.completeReplicas().stream().filter(this::isAlive).toList();
  }

  private boolean isAlive(ReplicaId replica) {
    return services.brokers().getView().isAlive(replica.brokerId())
        && services.brokers().getCurrentReplica(replica).equals(replica);
  }
}
