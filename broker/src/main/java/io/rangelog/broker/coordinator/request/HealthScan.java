package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.raft.RackOutages;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.StalledOpens;
import io.rangelog.broker.coordinator.history.ClosureDriver;
import io.rangelog.broker.coordinator.history.DiskGenerationCheckDriver;
import io.rangelog.broker.coordinator.history.RepairProgress;
import io.rangelog.broker.coordinator.loss.TruncationDriver;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.coordinator.sealing.DiskWaits;
import io.rangelog.broker.coordinator.sealing.StreamHealthUpdater;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.SealLog;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.DiskSpaces;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.storage.DiskGeneration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard's streams, which assumes that the given brokers are stopped. It covers the
 * streams that existed when their topic was added, so one that closes meanwhile is not missed.
 */
final class HealthScan {
  /** For this long after a closure, a running majority is evidence of one whole copy. */
  private static final long COMPLETION_GRACE_NANOS = 2_000_000_000;

  /** A week of history takes 50 ms to scan, which must not be one task of the control loop. */
  private static final int MAX_STREAMS_PER_TASK = 8192;

  private static final String SHARED_RACK_ERROR =
      "copies share a rack while a running rack has none of them";
  private static final String SHARED_MACHINE_ERROR =
      "copies share a machine while another running machine could hold one";

  /**
   * The state of a closed stream's copies.
   *
   * @param kind null if there is nothing to report
   */
  private record Verdict(
      Finding.@Nullable Kind kind,
      List<Integer> missingIds,
      int missingCopyCount,
      boolean listsStoppedBroker,
      Optional<String> spreadError) {}

  private record TopicScan(
      String name,
      Map<Finding.Kind, FindingBuilder> findings,
      ArrayDeque<ClosedStream> closedStreams) {
    FindingBuilder getFinding(Finding.Kind kind) {
      return findings.computeIfAbsent(kind, _ -> new FindingBuilder());
    }
  }

  private final CoordinatorContext services;
  private final AssignmentDriver assignments;
  private final StreamHealthUpdater detector;
  private final ClosureDriver closures;
  private final TruncationDriver truncations;
  private final RepairProgress repairProgress;
  private final PlacementView cluster;
  private final List<Integer> stoppedIds;
  private final int activeRackCount;
  private final Health.Builder health = Health.newBuilder();
  private final Health.Shard.Builder totals = Health.Shard.newBuilder();
  private final Health.Roles.Builder roles = Health.Roles.newBuilder();
  private final Health.LossProgress.Builder lossProgress = Health.LossProgress.newBuilder();

  /** Most of a long history is complete, on few distinct replica lists. */
  private final Map<List<ReplicaId>, Verdict> completeVerdicts = new HashMap<>();

  private final SortedSet<Integer> slowLeaderIds = new TreeSet<>();
  private final ArrayDeque<TopicScan> unfinishedTopics = new ArrayDeque<>();

  HealthScan(
      CoordinatorContext services,
      AssignmentDriver assignments,
      StreamHealthUpdater detector,
      ClosureDriver closures,
      TruncationDriver truncations,
      RepairProgress repairProgress,
      List<Integer> stoppedIds) {
    this.services = services;
    this.assignments = assignments;
    this.detector = detector;
    this.closures = closures;
    this.truncations = truncations;
    this.repairProgress = repairProgress;
    this.cluster = services.brokers().getView();
    this.stoppedIds = stoppedIds;
    this.activeRackCount =
        cluster.countRacks(
            cluster.getBrokerIds().stream()
                .filter(id -> cluster.isAlive(id) && !cluster.isDraining(id))
                .toList());
    lossProgress
        .setDeclarationsHash(services.brokers().getLosses().computeHash())
        .setPending(hasPendingRecovery());
  }

  void addTopic(Topic topic) {
    TopicScan scan =
        new TopicScan(
            topic.getName(),
            new EnumMap<>(Finding.Kind.class),
            new ArrayDeque<>(topic.listStreamsWithCopies()));
    unfinishedTopics.add(scan);
    topic.getOpenStreams().forEach(stream -> addOpenStream(scan, stream));
    if (topic.isRebuildUnacknowledged()
        || topic.getOpenStreams().stream()
            .map(assignments::getStatus)
            .anyMatch(LeaderStatus::getLossUnacknowledged)) {
      totals.setLossUnacknowledged(true);
    }
    SealLog seals = topic.getSealLog();
    totals
        .setTopicCount(totals.getTopicCount() + 1)
        .setRangeCount(totals.getRangeCount() + topic.getRangeCount())
        .setOpenStreamCount(totals.getOpenStreamCount() + topic.getOpenStreams().size())
        .setClosedStreamCount(totals.getClosedStreamCount() + topic.getClosedStreams().size())
        .setPendingOperationCount(
            totals.getPendingOperationCount() + topic.getPendingOperations().size())
        .setSplitCount(totals.getSplitCount() + seals.getSplitCount())
        .setMergeCount(totals.getMergeCount() + seals.getMergeCount())
        .setHandoffCount(totals.getHandoffCount() + seals.getHandoffCount())
        .setRecoveryCount(totals.getRecoveryCount() + seals.getRecoveryCount());
  }

  /**
   * Scans a bounded part of the added topics' history, and returns whether the scan is finished.
   */
  boolean advanceScan() {
    int remainingCount = MAX_STREAMS_PER_TASK;
    while (!unfinishedTopics.isEmpty()) {
      TopicScan scan = unfinishedTopics.getFirst();
      while (!scan.closedStreams().isEmpty()) {
        if (remainingCount-- == 0) {
          return false;
        }
        ClosedStream stream = scan.closedStreams().getFirst();
        // The marks of an incomplete stream may have been committed since the start.
        ClosedStream current =
            stream.isComplete() ? stream : services.metadata().findClosedStream(stream.streamId());
        if (current != null) {
          if (isAwaitingClosureReports(current)) {
            return false;
          }
          addClosedStream(scan, current);
        }
        scan.closedStreams().removeFirst();
      }
      scan.findings()
          .forEach(
              (kind, finding) ->
                  health.addFindings(
                      finding
                          .createFinding()
                          .setKind(kind)
                          .setShard(services.metadata().getShard())
                          .setTopicName(scan.name())));
      unfinishedTopics.removeFirst();
    }
    return true;
  }

  /** A copy counts only once it is reported complete, which must not make each roll a finding. */
  private boolean isAwaitingClosureReports(ClosedStream stream) {
    return services.getElapsedNanos() - stream.closeElapsedNanos()
            < services.config().seal().responseTimeoutNanos()
                + services.loop().getTimeoutExtensionNanos()
        && closures.getIncompleteReplicas(stream).stream().anyMatch(this::isRunning);
  }

  Health createHealth(BrokerMode mode) {
    // One shard reports what concerns the whole cluster.
    if (stoppedIds.isEmpty() && services.metadata().getShard() == 0) {
      addLowDisks();
    }
    if (stoppedIds.isEmpty()) {
      addAdvisories();
    }
    // A truncation during the scan has started the recoveries that change the producer scope.
    totals.setLossProgress(
        lossProgress.setPending(lossProgress.getPending() || hasPendingRecovery()));
    return health
        .addShards(totals.setShard(services.metadata().getShard()).setRoles(roles.setMode(mode)))
        .build();
  }

  private void addAdvisories() {
    RackOutages.findAdvisory(
            services.brokers().getGossip(), broker -> cluster.isAlive(broker.getBrokerId()))
        .ifPresent(health::addAdvisories);
    for (int brokerId : slowLeaderIds) {
      addBrokerAdvisory(
          Finding.Kind.COMMITS_SLOW,
          brokerId,
          "its records wait long for their commit: check its load, links and disk, or drain it");
    }
    for (BrokerInfo broker : services.brokers().getGossip()) {
      if (broker.alive() && broker.load().isLinkSaturated()) {
        addBrokerAdvisory(
            Finding.Kind.LINK_SATURATED,
            broker.getBrokerId(),
            "records wait for its saturated network link: check its bandwidth, or add brokers");
      }
    }
  }

  private void addBrokerAdvisory(Finding.Kind kind, int brokerId, String error) {
    health
        .addAdvisoriesBuilder()
        .setKind(kind)
        .setShard(ClusterView.ROOT_GROUP)
        .addMissingBrokerIds(brokerId)
        .setError(error);
  }

  /** Returns whether, after an accepted loss, a stream needs a recovery that awaits no disk. */
  private boolean hasPendingRecovery() {
    return services.brokers().getLosses().hasAcceptance()
        && services.metadata().getTopics().stream()
            .flatMap(topic -> topic.getOpenStreams().stream())
            .anyMatch(
                stream -> {
                  DiskWait wait = findWait(stream);
                  return wait == null
                      ? assignments.isRecovering(stream)
                      : wait.getBrokerIdsCount() == 0;
                });
  }

  private void addOpenStream(TopicScan scan, OpenStream stream) {
    stream.getOperations().forEach(operation -> addProducerStateSources(scan, stream, operation));
    if (!isSelected(stream.getBrokerIds())) {
      return;
    }
    countRoles(stream);
    List<Integer> failedIds = detector.getFailedFollowerIds(stream);
    List<Integer> statelessIds = listStatelessBrokerIds(stream);
    List<Integer> downIds =
        stream.getReplicas().stream()
            .filter(
                replica ->
                    !isRunning(replica)
                        || failedIds.contains(replica.brokerId())
                        || needsSuccessorAfterRestart(stream, replica.brokerId()))
            .map(ReplicaId::brokerId)
            .toList();
    List<Integer> incompleteIds =
        stream.getBrokerIds().stream()
            .filter(id -> downIds.contains(id) || statelessIds.contains(id))
            .toList();
    // A replica without producer state commits records, but is no copy that a stop may rely on.
    List<Integer> missingIds = stoppedIds.isEmpty() ? downIds : incompleteIds;
    addFullDisks(scan, stream);
    if (assignments.getStatus(stream).getCommitsSlow()) {
      slowLeaderIds.add(stream.getLeaderId());
    }
    if (stoppedIds.isEmpty() && assignments.getStatus(stream).getRefusesProducerIds()) {
      scan.getFinding(Finding.Kind.PRODUCER_IDS_EXHAUSTED)
          .addStream(List.of())
          .addIntervals(stream.getOwnedIntervals());
    }
    int workingCount = stream.getReplicas().size() - missingIds.size();
    if (workingCount < stream.getMajorityCount() || !assignments.isAvailable(stream)) {
      scan.getFinding(Finding.Kind.KEYS_UNAVAILABLE)
          .addWait(findWait(stream))
          .addStream(missingIds)
          .addIntervals(stream.getOwnedIntervals());
    } else if (stream.getReplicas().size() - incompleteIds.size()
        < cluster.getReplicationFactor()) {
      // Until its leader's first status, all replicas are incomplete, and none is to blame for it.
      boolean hasStatus = assignments.getStatus(stream).getStreamId() == stream.getStreamId();
      scan.getFinding(Finding.Kind.KEYS_UNDER_REPLICATED)
          .addStream(hasStatus ? incompleteIds : missingIds)
          .addIntervals(stream.getOwnedIntervals());
    } else {
      findSpreadError(stream.getReplicas())
          .ifPresent(
              error -> {
                FindingBuilder finding = scan.getFinding(Finding.Kind.KEYS_UNDER_REPLICATED);
                finding.addStream(List.of()).addIntervals(stream.getOwnedIntervals());
                finding.setError(error);
              });
    }
  }

  /** Returns whether a restart keeps the running broker from working in {@code stream}. */
  private boolean needsSuccessorAfterRestart(OpenStream stream, int brokerId) {
    long namedIncarnation = stream.getIncarnation(brokerId);
    long incarnation = services.brokers().getIncarnation(brokerId);
    return incarnation != namedIncarnation
        && (brokerId == stream.getLeaderId()
            || assignments.isRecovering(stream)
            || !DiskGeneration.isSameDiskGeneration(incarnation, namedIncarnation));
  }

  /** Returns an error if the copies span fewer racks or machines than the active brokers allow. */
  private Optional<String> findSpreadError(List<ReplicaId> replicas) {
    if (!stoppedIds.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> brokerIds = ReplicaId.getBrokerIds(replicas);
    if (cluster.countRacks(brokerIds) < Math.min(cluster.getReplicationFactor(), activeRackCount)) {
      return Optional.of(SHARED_RACK_ERROR);
    }
    return cluster.hasCrowdedMachine(brokerIds) && cluster.canAddReplica(brokerIds, List.of())
        ? Optional.of(SHARED_MACHINE_ERROR)
        : Optional.empty();
  }

  /**
   * Before its leader's first status in this term, no replica is known to have the blocks or the
   * producer state of the stream's keys. The keys of a new topic have neither.
   */
  private List<Integer> listStatelessBrokerIds(OpenStream stream) {
    LeaderStatus status = assignments.getStatus(stream);
    boolean isUnknown =
        status.getStreamId() != stream.getStreamId()
            && !stream.getOwnedIntervals().isEmpty()
            && stream.getOperations().stream()
                .noneMatch(
                    operation ->
                        operation.hasOpen() && operation.getOpen().getStartPosition() == 0);
    return isUnknown ? stream.getBrokerIds() : status.getStatelessBrokerIdsList();
  }

  /**
   * No recovery starts while too few replicas run, but the keys wait for the others all the same.
   */
  private @Nullable DiskWait findWait(OpenStream stream) {
    DiskWait wait = assignments.findWait(stream);
    List<ReplicaId> absent =
        stream.getReplicas().stream().filter(replica -> !isRunning(replica)).toList();
    if (wait != null || !stoppedIds.isEmpty() || absent.size() < stream.getMajorityCount()) {
      return wait;
    }
    return DiskWaits.addDisks(
        DiskWait.newBuilder()
            .addAllBrokerIds(
                absent.stream()
                    .filter(replica -> !services.brokers().isDeclaredLost(replica))
                    .map(ReplicaId::brokerId)
                    .toList())
            .setNeedsDataLoss(absent.contains(stream.getReplicas().getFirst()))
            .build(),
        absent);
  }

  private void addLowDisks() {
    List<Integer> lowIds =
        cluster.getBrokerIds().stream()
            .filter(
                id ->
                    cluster.isAlive(id) && cluster.getLoad(id).diskSpace() != DiskSpace.SUFFICIENT)
            .toList();
    if (!lowIds.isEmpty()) {
      health
          .addFindingsBuilder()
          .setKind(Finding.Kind.DISK_LOW)
          .addAllMissingBrokerIds(lowIds)
          .setError("low disk space: repair onto these brokers is paused");
    }
  }

  private void addFullDisks(TopicScan scan, OpenStream stream) {
    List<Integer> runningIds =
        stream.getReplicas().stream().filter(this::isRunning).map(ReplicaId::brokerId).toList();
    List<Integer> fullIds =
        runningIds.stream()
            .filter(id -> DiskSpaces.isFull(cluster.getLoad(id).diskSpace()))
            .toList();
    if (!fullIds.isEmpty() && runningIds.size() - fullIds.size() < stream.getMajorityCount()) {
      scan.getFinding(Finding.Kind.DISK_FULL)
          .addStream(fullIds)
          .addIntervals(stream.getOwnedIntervals());
    }
  }

  private void countRoles(OpenStream stream) {
    if (stoppedIds.contains(stream.getLeaderId())) {
      roles.setLedStreamCount(roles.getLedStreamCount() + 1);
    }
    if (stream.getBrokerIds().stream().skip(1).anyMatch(stoppedIds::contains)) {
      roles.setFollowedStreamCount(roles.getFollowedStreamCount() + 1);
      List<Integer> keptIds =
          stream.getBrokerIds().stream().filter(id -> !stoppedIds.contains(id)).toList();
      if (cluster.canAddReplica(keptIds, stream.getBrokerIds())) {
        roles.setMovableFollowerCount(roles.getMovableFollowerCount() + 1);
      }
    }
  }

  /** Once an Open is complete, a majority of its own stream has the producer state durably. */
  private void addProducerStateSources(
      TopicScan scan, OpenStream stream, PendingOperation operation) {
    List<Integer> sourceIds = operation.getOpen().getSourceBrokerIdsList();
    if (sourceIds.stream().anyMatch(stoppedIds::contains)) {
      roles.setProducerStateSourceCount(roles.getProducerStateSourceCount() + 1);
    }
    if (!sourceIds.isEmpty()
        && isSelected(sourceIds)
        && sourceIds.stream().noneMatch(id -> cluster.isAlive(id) && !stoppedIds.contains(id))) {
      scan.getFinding(Finding.Kind.KEYS_UNAVAILABLE)
          .addStream(sourceIds)
          .addIntervals(List.of(HashInterval.fromProto(operation.getInterval())));
    }
    if (stoppedIds.isEmpty()
        && assignments.getStatus(stream).getLacksProducerState()
        && StalledOpens.isStalled(operation, services.getElapsedNanos())) {
      List<Integer> awaitedIds =
          StalledOpens.listRequiredBrokerIds(operation, services.brokers()).stream()
              .filter(id -> !cluster.isAlive(id) || services.brokers().hasUndeclaredRetiredDisk(id))
              .toList();
      boolean isLost = awaitedIds.isEmpty() && assignments.getStatus(stream).getProducerStateLost();
      scan.getFinding(Finding.Kind.KEYS_UNAVAILABLE)
          .addWait(
              DiskWait.newBuilder()
                  .addAllBrokerIds(isLost ? sourceIds : awaitedIds)
                  .setNeedsDataLoss(isLost)
                  .build())
          .addIntervals(List.of(HashInterval.fromProto(operation.getInterval())));
    }
  }

  private void addClosedStream(TopicScan scan, ClosedStream stream) {
    Verdict verdict =
        stream.isComplete()
            ? completeVerdicts.computeIfAbsent(
                stream.replicas(), _ -> evaluateCopies(stream, List.of()))
            : evaluateCopies(stream, closures.getIncompleteReplicas(stream));
    if (verdict.listsStoppedBroker()) {
      roles.setClosedStreamCount(roles.getClosedStreamCount() + 1);
    }
    if (verdict.kind() != null && !stream.runs().isEmpty() && !stream.isArchived()) {
      FindingBuilder finding = scan.getFinding(verdict.kind()).addStream(verdict.missingIds());
      if (verdict.kind() == Finding.Kind.HISTORY_UNAVAILABLE && stoppedIds.isEmpty()) {
        finding.addWait(truncations.describeWait(stream, verdict.missingIds()));
        finding.addUnsearchedBrokers(truncations.listUnsearchableBrokerIds(stream));
      }
      if (verdict.kind() == Finding.Kind.HISTORY_UNDER_REPLICATED && stoppedIds.isEmpty()) {
        addRepairProgress(stream, verdict);
      }
      boolean lacksProvenCopy =
          verdict.kind() == Finding.Kind.HISTORY_UNAVAILABLE
              || verdict.missingIds().size() == stream.replicas().size();
      if (lacksProvenCopy && truncations.isTruncationPending(stream)) {
        addPendingTruncation(stream);
      }
      verdict.spreadError().ifPresent(finding::setError);
      for (Run run : stream.runs()) {
        finding.addRun(run);
      }
    }
  }

  private void addRepairProgress(ClosedStream stream, Verdict verdict) {
    long remainingBytes = verdict.missingCopyCount() * stream.sizeBytes();
    for (int brokerId : verdict.missingIds()) {
      remainingBytes -= repairProgress.getCopySizeBytes(stream.streamId(), brokerId);
    }
    totals
        .setRepairRemainingBytes(totals.getRepairRemainingBytes() + Math.max(0, remainingBytes))
        .setRepairBytesPerSecond(repairProgress.getBytesPerSecond());
  }

  private void addPendingTruncation(ClosedStream stream) {
    List<Integer> brokerIds = truncations.listUnsearchableBrokerIds(stream);
    if (brokerIds.isEmpty()) {
      lossProgress.setPending(true);
    }
    brokerIds.stream()
        .filter(id -> !lossProgress.getUnsearchedBrokerIdsList().contains(id))
        .forEach(lossProgress::addUnsearchedBrokerIds);
  }

  private Verdict evaluateCopies(ClosedStream stream, List<ReplicaId> incompleteReplicas) {
    List<Integer> brokerIds = ReplicaId.getBrokerIds(stream.replicas());
    List<ReplicaId> running = stream.replicas().stream().filter(this::isRunning).toList();
    List<ReplicaId> complete =
        running.stream().filter(replica -> !incompleteReplicas.contains(replica)).toList();
    boolean isCompleting =
        !incompleteReplicas.isEmpty()
            && stream.replicaListVersion() == 0
            && services.getElapsedNanos() - stream.closeElapsedNanos() < COMPLETION_GRACE_NANOS;
    List<ReplicaId> counted = isCompleting ? running : complete;
    // A restored disk keeps its marks until its new disk generation has been checked.
    List<ReplicaId> checked =
        counted.stream()
            .filter(replica -> DiskGenerationCheckDriver.areMarksCurrent(services, replica))
            .toList();
    // A stop is safe only if a checked copy remains.
    List<ReplicaId> available = stoppedIds.isEmpty() ? counted : checked;
    List<ReplicaId> proven = checked.stream().filter(complete::contains).toList();
    Finding.Kind kind = null;
    // A majority held the end at the closure, so any majority includes a whole copy.
    if (complete.stream().noneMatch(available::contains)
        && 2 * available.size() <= brokerIds.size()) {
      kind = Finding.Kind.HISTORY_UNAVAILABLE;
    } else if (proven.size() < cluster.getReplicationFactor()) {
      kind = Finding.Kind.HISTORY_UNDER_REPLICATED;
    }
    Optional<String> spreadError = kind == null ? findSpreadError(proven) : Optional.empty();
    if (spreadError.isPresent()) {
      kind = Finding.Kind.HISTORY_UNDER_REPLICATED;
    }
    List<ReplicaId> present = kind == Finding.Kind.HISTORY_UNAVAILABLE ? available : proven;
    return new Verdict(
        isSelected(brokerIds) ? kind : null,
        stream.replicas().stream()
            .filter(replica -> !present.contains(replica))
            .map(ReplicaId::brokerId)
            .toList(),
        Math.max(1, cluster.getReplicationFactor() - proven.size()),
        brokerIds.stream().anyMatch(stoppedIds::contains),
        spreadError);
  }

  private boolean isSelected(List<Integer> brokerIds) {
    return stoppedIds.isEmpty() || brokerIds.stream().anyMatch(stoppedIds::contains);
  }

  private boolean isRunning(ReplicaId replica) {
    return cluster.isAlive(replica.brokerId())
        && !stoppedIds.contains(replica.brokerId())
        && services.brokers().getCurrentReplica(replica).equals(replica);
  }
}
