package io.rangelog.broker.coordinator.loss;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.TermLoop;
import io.rangelog.broker.coordinator.archive.ArchiveInventory;
import io.rangelog.broker.coordinator.sealing.SurvivingCopies;
import io.rangelog.broker.coordinator.sealing.TailCopyDriver;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.StatusCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates a shard that has lost committed log entries, until its metadata and the brokers agree
 * again. Brokers may run streams, operations and closures that the shard has forgotten, so nothing
 * is assigned and no request is served meanwhile.
 *
 * <p>Every broker fences all of the shard's streams, and those that are open in the metadata are
 * copied to a majority. The brokers then list their copies, from which the topics are rebuilt, with
 * a possible loss that reaches above every position that any broker holds. The ordinary coordinator
 * then takes over. If the rebuild would delete a topic on the archive's evidence alone, the shard
 * waits for {@code cluster restore} instead.
 */
public final class ReconcilingCoordinator implements ShardCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(ReconcilingCoordinator.class);
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

  private final ShardContext<Effects> context;
  private final TermLoop loop;
  private final CoordinatorContext services;
  private final Supplier<ShardCoordinator> successorFactory;
  private final Map<OpenStream, SurvivingCopies> copiesByStream = new LinkedHashMap<>();
  private final Set<Integer> fencedBrokerIds = new HashSet<>();
  private final CopyInventory inventory;
  private final ArchiveInventory archives;

  /** The elapsed time of the last command that has survived. */
  private final long survivingElapsedNanos;

  private @Nullable MajorityCopier copier;
  private @Nullable RebuildTailCopier tailCopier;
  private boolean isCopyingTails;
  private long forgottenPosition;
  private boolean isFloorChecked;
  private boolean proposed;
  private List<String> replacedTopicNames = List.of();
  private @Nullable ShardCoordinator successor;

  public ReconcilingCoordinator(
      ShardContext<Effects> context,
      CoordinatorConfig config,
      ShardMetadata metadata,
      RangeBudget rangeBudget,
      @Nullable Backups backups,
      Supplier<ShardCoordinator> successorFactory) {
    this.context = context;
    this.loop = new TermLoop(context.getLoop());
    this.services =
        CoordinatorContext.createServices(context, config, loop, metadata, rangeBudget, _ -> {});
    this.successorFactory = successorFactory;
    this.survivingElapsedNanos = metadata.getElapsedNanos();
    this.archives = new ArchiveInventory(services, context, backups);
    // The loss then contains the position to which a restore lowers the cursors that are ahead.
    this.forgottenPosition = metadata.getRestorePosition();
    for (Topic topic : services.metadata().getTopics()) {
      for (OpenStream stream : topic.getOpenStreams()) {
        if (stream.getStreamId() < services.metadata().getLossFloorId()) {
          copiesByStream.put(stream, new SurvivingCopies(services.brokers(), stream));
        }
      }
    }
    this.inventory =
        new CopyInventory(
            services, copiesByStream.keySet().stream().map(OpenStream::getStreamId).toList());
  }

  public void start() {
    onBrokersChanged();
    loop.scheduleRepeating(
        services.config().seal().responseTimeoutNanos(), this::advanceReconciliation);
    loop.scheduleRepeating(WARNING_INTERVAL_NANOS, () -> LOG.warn("{}", describeWait()));
    advanceReconciliation();
  }

  @Override
  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    if (successor != null) {
      successor.onRequest(request, responder);
    } else if (request.hasGetHealth() && request.getGetHealth().getBrokerIdsCount() == 0) {
      Health.Finding.Builder finding =
          Health.Finding.newBuilder()
              .setKind(Health.Finding.Kind.METADATA_UNAVAILABLE)
              .setShard(services.metadata().getShard())
              .setError(
                  "it is reconciling after a loss of log entries"
                      + describeArchiveWait().map(wait -> ", and its topics " + wait).orElse(""))
              .setWait(createWait());
      responder.accept(
          ControlResponse.newBuilder()
              .setHealth(
                  Health.newBuilder()
                      .addFindings(finding)
                      .addShards(Health.Shard.newBuilder().setShard(finding.getShard())))
              .build());
    } else {
      responder.accept(Responses.createFailure(StatusCode.UNAVAILABLE, describeWait()));
    }
  }

  @Override
  public void onReports(StreamReports reports) {
    if (successor != null) {
      successor.onReports(reports);
      return;
    }
    BrokerIdentity sender = reports.getSender();
    // Another coordinator's reports have no sender, and the default one is broker 0 without a disk.
    if (!reports.hasSender() || !services.brokers().areRegistered(List.of(sender.getBrokerId()))) {
      return;
    }
    services.brokers().onHeard(sender);
    for (ReplicaStatus status : reports.getReplicaStatusesList()) {
      if (tailCopier != null) {
        tailCopier.onReplicaStatus(ReplicaId.fromIdentity(sender), status);
      }
      SurvivingCopies copies =
          copiesByStream.get(services.metadata().findOpenStream(status.getStreamId()));
      if (Long.compareUnsigned(status.getRestoredStreamId(), services.metadata().getLastStreamId())
          > 0) {
        raiseLossFloor(ShardIds.getLocalId(status.getRestoredStreamId()));
      } else if (status.getStreamId() == services.metadata().getLossFloorId()) {
        fencedBrokerIds.add(sender.getBrokerId());
        forgottenPosition = Math.max(forgottenPosition, status.getLastPosition());
      } else if (copies != null && status.getState() != ReplicaStatus.State.LEADER_SUSPECTED) {
        copies.putStatus(ReplicaId.fromIdentity(sender), status);
      } else if (copier != null) {
        copier.onReplicaStatus(ReplicaId.fromIdentity(sender), status);
      }
    }
    for (CopyList page : reports.getCopyListsList()) {
      if (areStreamsStopped() && inventory.addPage(sender.getBrokerId(), page)) {
        inventory.requestPage(sender.getBrokerId());
        proposeIfListed();
      }
    }
  }

  @Override
  public void onBrokersChanged() {
    if (successor != null) {
      successor.onBrokersChanged();
    } else {
      services.brokers().updateGossip(context.getBrokers());
    }
  }

  @Override
  public void stop() {
    loop.stop();
    if (successor != null) {
      successor.stop();
    }
  }

  /** The lost log entries include a restore from an archive, whose stream numbers are higher. */
  private void raiseLossFloor(long streamNumber) {
    services
        .proposer()
        .propose(
            Change.newBuilder()
                .setBackup(BackupChange.newBuilder().setRaiseLossFloor(streamNumber)),
            fencedBrokerIds::clear);
  }

  /** The log entry of a restore starts no archive generation in metadata of feature version 0.2. */
  private boolean lacksGenerationOfRestore() {
    ShardMetadata metadata = services.metadata();
    return metadata.precedesClusterRestore(metadata.getLossFloorId())
        && metadata.getArchiveLedger().getGeneration() == 0;
  }

  private void startGeneration() {
    BackupChange.Builder change = BackupChange.newBuilder();
    change
        .getRestoreGenerationsBuilder()
        .addLaterGenerationsBuilder()
        .setId(Long.hashCode(services.metadata().getEpochId()) | 1)
        .setRestorePosition(services.metadata().getRestorePosition());
    services.proposer().propose(Change.newBuilder().setBackup(change));
  }

  private void advanceReconciliation() {
    if (lacksGenerationOfRestore()) {
      startGeneration();
      return;
    }
    archives
        .findLastStreamNumber()
        .ifPresent(
            number -> {
              isFloorChecked = number <= ShardIds.getLocalId(services.metadata().getLastStreamId());
              if (!isFloorChecked) {
                raiseLossFloor(number);
              }
            });
    listUnfencedBrokerIds().forEach(services.sender()::sendShardFence);
    copiesByStream.forEach(this::sendCommands);
    if (areStreamsStopped()) {
      listRemainingBrokerIds().forEach(inventory::requestPage);
      proposeIfListed();
    }
  }

  /** Returns whether every stream is fenced, and a majority holds each that the metadata knows. */
  private boolean areStreamsStopped() {
    return listUnfencedBrokerIds().isEmpty()
        && copiesByStream.values().stream().allMatch(SurvivingCopies::isHeldByMajority)
        && isFloorChecked;
  }

  private void sendCommands(OpenStream stream, SurvivingCopies copies) {
    copies.getAwaitedBrokerIds().forEach(id -> services.sender().sendFence(id, stream));
    if (!proposed && copies.getAwaitedBrokerIds().isEmpty()) {
      copies
          .getLaggingBrokerIds()
          .forEach(id -> services.sender().sendCopy(id, stream, copies.getEndPosition()));
    }
  }

  private void proposeIfListed() {
    List<Integer> brokerIds = listRemainingBrokerIds();
    if (proposed || brokerIds.isEmpty() || !brokerIds.stream().allMatch(inventory::isComplete)) {
      return;
    }
    if (isCopyingTails) {
      advanceTailCopies();
      return;
    }
    if (copier == null) {
      copier = new MajorityCopier(services, inventory, brokerIds);
    }
    if (!copier.isFinished()) {
      copier.sendCommands();
      return;
    }
    if (!archives.advanceInventory(inventory.describeCopies(brokerIds))) {
      return;
    }
    replacedTopicNames = createPlanner(brokerIds).listReplacedTopicNames();
    if (replacedTopicNames.isEmpty() && startTailCopies(brokerIds)) {
      return;
    }
    proposed = true;
    if (!replacedTopicNames.isEmpty()) {
      return;
    }

    archives
        .findRecordedHistory()
        .flatMap(point -> point.findGroupsAfter(survivingElapsedNanos))
        .ifPresent(groups -> context.importGroups(groups, () -> {}));
    Stream.of(
            archives.planLosses(brokerIds.getFirst()),
            createPlanner(brokerIds)
                .planChanges(
                    archives
                        .findRecordedHistory()
                        .map(point -> point.getTopicsAfter(survivingElapsedNanos))
                        .orElse(Map.of())),
            archives.planAdoptions())
        .flatMap(List::stream)
        .forEach(services.proposer()::propose);
    services
        .proposer()
        .propose(
            Change.newBuilder()
                .setFinishReconciliation(Change.FinishReconciliation.getDefaultInstance()),
            () -> {
              loop.stop();
              successor = successorFactory.get();
            });
  }

  private RebuildPlanner createPlanner(List<Integer> brokerIds) {
    RebuildPlanner planner =
        RebuildPlanner.createPlanner(
            services,
            inventory,
            archives.getCopies(),
            brokerIds,
            forgottenPosition,
            copiesByStream);
    if (tailCopier != null) {
      tailCopier.getCommittedPositions().forEach(planner::setBackedUpPosition);
    }
    return planner;
  }

  /** Returns false if the backup has no further block, or has been used already. */
  private boolean startTailCopies(List<Integer> brokerIds) {
    if (tailCopier == null) {
      tailCopier =
          archives
              .findRecordedHistory()
              .map(
                  point ->
                      new RebuildTailCopier(
                          services,
                          new TailCopyDriver(services),
                          point,
                          inventory,
                          brokerIds,
                          archives.getCopies()))
              .orElse(null);
      isCopyingTails = tailCopier != null && tailCopier.hasTargets();
    }
    return isCopyingTails;
  }

  private void advanceTailCopies() {
    if (requireNonNull(tailCopier).advanceCopies()) {
      isCopyingTails = false;
      inventory.clearPages();
      copier = null;
    }
  }

  /** A forgotten stream may be on any broker that has not been decommissioned. */
  private List<Integer> listRemainingBrokerIds() {
    BrokerTracker brokers = services.brokers();
    return brokers.getView().getBrokerIds().stream()
        .filter(
            id ->
                brokers.getView().getMode(id) != BrokerMode.DECOMMISSIONED
                    && !brokers.isDeclaredLost(brokers.getReplicaId(id)))
        .toList();
  }

  private List<Integer> listUnfencedBrokerIds() {
    return listRemainingBrokerIds().stream().filter(id -> !fencedBrokerIds.contains(id)).toList();
  }

  private Set<Integer> getAwaitedBrokerIds() {
    Set<Integer> brokerIds = new TreeSet<>(listUnfencedBrokerIds());
    listRemainingBrokerIds().stream()
        .filter(id -> !inventory.isComplete(id) && !services.brokers().getView().isAlive(id))
        .forEach(brokerIds::add);
    List<SurvivingCopies> allCopies = new ArrayList<>(copiesByStream.values());
    if (copier != null) {
      copier.listCopies().forEach(allCopies::add);
    }
    for (SurvivingCopies copies : allCopies) {
      brokerIds.addAll(copies.getAwaitedBrokerIds());
      if (!copies.getLaggingBrokerIds().isEmpty()) {
        // The copying needs its source as well as its targets.
        brokerIds.addAll(copies.getDeadBrokerIds());
      }
    }
    return brokerIds;
  }

  /** A running broker replies by itself, unless the awaited disk is an earlier one. */
  private DiskWait createWait() {
    if (!replacedTopicNames.isEmpty()) {
      return DiskWait.newBuilder()
          .addAllBrokerIds(listRemainingBrokerIds())
          .setNeedsRestore(true)
          .build();
    }
    return DiskWait.newBuilder()
        .addAllBrokerIds(
            getAwaitedBrokerIds().stream()
                .filter(
                    id ->
                        !services.brokers().getView().isAlive(id)
                            || services.brokers().hasUndeclaredRetiredDisk(id))
                .toList())
        .setNeedsDataLoss(true)
        .build();
  }

  private String describeWait() {
    DiskWait wait = createWait();
    return "shard %d has lost log entries, and its topics %s"
        .formatted(
            services.metadata().getShard(),
            wait.getBrokerIdsCount() == 0 || wait.getNeedsRestore()
                ? describeArchiveWait().orElse("are being recovered")
                : services.brokers().describeWait(wait));
  }

  /** Returns the rest of a sentence about the topics. */
  private Optional<String> describeArchiveWait() {
    if (replacedTopicNames.isEmpty()) {
      return archives.describeWait();
    }
    return Optional.of(
        ("wait, because the archive has later topics with the names %s than the data directories."
                + " To keep the topics of the directories, run '%s', which gives up all of the"
                + " shard's records that only the archive has. To get those of the archive,"
                + " restore it into a new cluster")
            .formatted(replacedTopicNames, Findings.RESTORE_COMMAND));
  }
}
