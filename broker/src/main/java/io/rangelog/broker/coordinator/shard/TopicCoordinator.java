package io.rangelog.broker.coordinator.shard;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.TermLoop;
import io.rangelog.broker.coordinator.archive.ArchiveDriver;
import io.rangelog.broker.coordinator.backup.LatestTails;
import io.rangelog.broker.coordinator.history.ClosureDriver;
import io.rangelog.broker.coordinator.history.DeletionDriver;
import io.rangelog.broker.coordinator.history.DiskGenerationCheckDriver;
import io.rangelog.broker.coordinator.history.RepairDriver;
import io.rangelog.broker.coordinator.history.RetentionDriver;
import io.rangelog.broker.coordinator.history.SettingsDriver;
import io.rangelog.broker.coordinator.loss.TruncationDriver;
import io.rangelog.broker.coordinator.placement.Autoscaler;
import io.rangelog.broker.coordinator.placement.ForcedRequestDriver;
import io.rangelog.broker.coordinator.placement.HandoffScheduler;
import io.rangelog.broker.coordinator.placement.PlanSubmitter;
import io.rangelog.broker.coordinator.placement.PlannerService;
import io.rangelog.broker.coordinator.placement.StreamReplacer;
import io.rangelog.broker.coordinator.request.AdminRequests;
import io.rangelog.broker.coordinator.request.HealthRequests;
import io.rangelog.broker.coordinator.request.RequestValidator;
import io.rangelog.broker.coordinator.request.RouteRequests;
import io.rangelog.broker.coordinator.request.TopicDescriber;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.coordinator.sealing.RecoveryDriver;
import io.rangelog.broker.coordinator.sealing.StreamHealthUpdater;
import io.rangelog.broker.coordinator.sealing.TailCopyDriver;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.AcknowledgeLoss;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes the events of one term of shard leadership to the parts that act on them. */
final class TopicCoordinator implements ShardCoordinator {
  private final ShardContext<Effects> context;
  private final TermLoop loop;
  private final ShardMetadata metadata;
  private final CoordinatorContext services;
  private final TailCopyDriver tailCopies;
  private final RecoveryDriver recoveries;
  private final AssignmentDriver assignments;
  private final StreamHealthUpdater detector;
  private final ClosureDriver closures;
  private final DiskGenerationCheckDriver diskGenerationChecks;
  private final SettingsDriver settings;
  private final DeletionDriver deletions;
  private final TruncationDriver truncations;
  private final RepairDriver repairs;
  private final RetentionDriver retention;
  private final ArchiveDriver archive;
  private final PlanSubmitter planner;
  private final DeferredLoadReports loadReports;
  private final HandoffScheduler scheduler;
  private final StreamReplacer replacer;
  private final ForcedRequestDriver forcedRequests;
  private final Autoscaler autoscaler;

  /** It receives reports only on its own shard. */
  private final PlannerService placement;

  private final RouteRequests routeRequests;
  private final AdminRequests adminRequests;
  private final HealthRequests healthRequests;

  TopicCoordinator(
      ShardContext<Effects> context,
      CoordinatorConfig config,
      ShardMetadata metadata,
      RangeBudget rangeBudget,
      @Nullable Backups backups) {
    this.context = context;
    this.metadata = metadata;
    loop = new TermLoop(context.getLoop());
    services =
        CoordinatorContext.createServices(
            context, config, loop, metadata, rangeBudget, this::onEffects);
    tailCopies = new TailCopyDriver(services);
    LatestTails latestTails = new LatestTails(services, context, backups);
    recoveries = new RecoveryDriver(services, latestTails::findTail, tailCopies);
    assignments = new AssignmentDriver(services, recoveries);
    detector = new StreamHealthUpdater(services, assignments, recoveries);
    closures = new ClosureDriver(services);
    diskGenerationChecks = new DiskGenerationCheckDriver(services);
    settings = new SettingsDriver(services);
    deletions = new DeletionDriver(services);
    truncations = new TruncationDriver(services, latestTails, tailCopies);
    retention = new RetentionDriver(services, assignments);
    planner = new PlanSubmitter(services, assignments);
    loadReports = new DeferredLoadReports(loop, recoveries, this::readLoad);
    scheduler = new HandoffScheduler(services, planner);
    replacer = new StreamReplacer(services, assignments, recoveries, detector, planner, scheduler);
    forcedRequests = new ForcedRequestDriver(services, planner);
    autoscaler = new Autoscaler(services, context, planner, scheduler);
    placement = new PlannerService(services, context);
    archive = new ArchiveDriver(services, assignments, backups, context);
    repairs = new RepairDriver(services, scheduler, archive::replaceRepair);
    routeRequests = new RouteRequests(services, archive.createRoutes());
    adminRequests =
        new AdminRequests(
            services, new TopicDescriber(services, planner, retention, closures), deletions);
    healthRequests =
        new HealthRequests(
            services, assignments, detector, closures, truncations, repairs.getProgress());
  }

  void start() {
    closures.start();
    // Every broker is new to this term, so each open stream is either probed or recovered.
    onBrokersChanged();
    deletions.startDeletions();
    loop.scheduleRepeating(services.config().maintenance().intervalNanos(), this::onInterval);
  }

  @Override
  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    if (request.hasGetHealth()) {
      // A pending deletion holds no data, so it is no reason to keep a broker running.
      healthRequests.onRequest(
          request.getGetHealth(),
          request.getGetHealth().getBrokerIdsCount() > 0
              ? response ->
                  responder.accept(
                      archive.addStopFindings(response, request.getGetHealth().getBrokerIdsList()))
              : response ->
                  responder.accept(
                      addPlacement(archive.addFindings(deletions.addFindings(response)))));
      return;
    }
    if (request.hasAcknowledgeLoss()) {
      acknowledgeLosses(responder);
      return;
    }
    Optional<String> error =
        RequestValidator.findError(request, services.config().scaling().maxRangeCount());
    if (error.isPresent()) {
      responder.accept(Responses.createFailure(StatusCode.INVALID_ARGUMENT, error.get()));
    } else if (request.hasGetRoutes() || request.hasLocate() || request.hasLocateKey()) {
      routeRequests.onRequest(request, responder);
    } else {
      adminRequests.onRequest(request, responder);
    }
  }

  @Override
  public void onReports(StreamReports reports) {
    if (reports.hasShardReport()) {
      placement.onShardReport(reports.getShardReport());
      return;
    }
    if (reports.hasAssignment()) {
      autoscaler.onAssignment(reports.getAssignment());
      return;
    }
    BrokerIdentity sender = reports.getSender();
    if (!services.brokers().areRegistered(List.of(sender.getBrokerId()))) {
      // The local registry lags. Reports are repeated.
      return;
    }
    if (reports.hasBrokerReport()) {
      placement.onBrokerReport(sender, reports.getBrokerReport());
      return;
    }
    services.brokers().onHeard(sender);
    reports.getLeaderStatusesList().forEach(status -> onLeaderStatus(sender, status));
    reports.getReplicaStatusesList().forEach(status -> onReplicaStatus(sender, status));
    reports
        .getArchiveStatusesList()
        .forEach(status -> archive.onStatus(sender.getBrokerId(), status));
  }

  @Override
  public void onBrokersChanged() {
    List<BrokerInfo> changedBrokers = services.brokers().updateGossip(context.getBrokers());
    detector.onBrokersChanged(changedBrokers);
    metadata.getTopics().forEach(this::startUrgentPlans);
  }

  @Override
  public void stop() {
    loop.stop();
    archive.stop();
    services.rangeBudget().clearReservations(metadata.getShard());
  }

  private ControlResponse addPlacement(ControlResponse response) {
    if (!response.hasHealth()) {
      return response;
    }
    ControlResponse.Builder builder = response.toBuilder();
    if (context.getFeatureVersion().isAtLeast(FeatureVersion.V0_5)) {
      builder.getHealthBuilder().getShardsBuilder(0).addAllMoveTotals(scheduler.listMoveTotals());
    }
    Placement description = placement.describePlacement();
    if (!description.equals(Placement.getDefaultInstance())) {
      builder.getHealthBuilder().setPlacement(description);
    }
    return builder.build();
  }

  private void acknowledgeLosses(Consumer<ControlResponse> responder) {
    services
        .proposer()
        .propose(
            Change.newBuilder().setAcknowledgeLoss(Change.AcknowledgeLoss.getDefaultInstance()),
            () ->
                responder.accept(
                    ControlResponse.newBuilder()
                        .setLossAcknowledged(AcknowledgeLoss.getDefaultInstance())
                        .build()));
  }

  private void onLeaderStatus(BrokerIdentity sender, LeaderStatus status) {
    OpenStream stream = metadata.findOpenStream(status.getStreamId());
    if (stream == null) {
      onEndedStreamReport(sender, status.getStreamId(), ReplicaStatus.getDefaultInstance());
    } else if (sender.getBrokerId() == stream.getLeaderId()
        && sender.getIncarnation() == stream.getLeaderIncarnation()) {
      assignments.onLeaderStatus(stream, status);
      loadReports.addStatus(status);
    }
  }

  private void readLoad(LeaderStatus status) {
    OpenStream stream = metadata.findOpenStream(status.getStreamId());
    if (stream != null) {
      planner.onLoad(stream, status.getLoad());
    }
  }

  private void onReplicaStatus(BrokerIdentity sender, ReplicaStatus status) {
    tailCopies.onReplicaStatus(ReplicaId.fromIdentity(sender), status);
    OpenStream stream = metadata.findOpenStream(status.getStreamId());
    if (stream == null) {
      deletions.onReplicaStatus(sender, status);
      onEndedStreamReport(sender, status.getStreamId(), status);
    } else {
      detector.onReplicaStatus(stream, sender, status);
    }
  }

  /** A stream that is neither closed nor deleted was created by a later coordinator. */
  private void onEndedStreamReport(BrokerIdentity sender, long streamId, ReplicaStatus status) {
    ClosedStream stream = metadata.findClosedStream(streamId);
    if (stream != null) {
      diskGenerationChecks.onReplicaStatus(sender, status);
      settings.onReplicaStatus(stream, ReplicaId.fromIdentity(sender), status);
      closures.onReplicaStatus(stream, ReplicaId.fromIdentity(sender), status);
      truncations.onReplicaStatus(stream, sender, status);
      archive.onReplicaStatus(stream, ReplicaId.fromIdentity(sender), status);
      repairs.onReplicaStatus(sender.getBrokerId(), status);
      repairs.onCopiesReported(stream, closures.getIncompleteReplicas(stream));
    } else if (metadata.isStreamDeleted(streamId)) {
      services.sender().sendDelete(sender.getBrokerId(), streamId);
    }
  }

  private void onEffects(Effects effects) {
    // Close precedes the successor's Assign: replicas derive their producer state coverage from it.
    for (long streamId : effects.closedStreamIds()) {
      long leaderSizeBytes = assignments.getReportedSizeBytes(streamId);
      onStreamEnded(streamId);
      ClosedStream stream = metadata.findClosedStream(streamId);
      if (stream != null) {
        if (stream.runs().stream().noneMatch(Run::lost)) {
          closures.recordSize(stream, leaderSizeBytes);
        }
        closures.onStreamChanged(stream);
        repairs.onStreamChanged(stream);
        archive.onStreamChanged(stream);
      }
    }
    for (long streamId : effects.assignedStreamIds()) {
      OpenStream stream = metadata.findOpenStream(streamId);
      if (stream != null) {
        assignments.onAssignmentChanged(stream);
      }
    }
    effects.deletedStreams().forEach(stream -> onStreamEnded(stream.streamId()));

    closures.onStreamsDeleted(effects.deletedStreams());
    for (long topicId : effects.changedTopicIds()) {
      Topic topic = metadata.findTopic(topicId);
      if (topic != null) {
        startUrgentPlans(topic);
      } else {
        deletions.startDeletions();
        planner.onTopicDeleted(topicId);
        autoscaler.onTopicDeleted(topicId);
        routeRequests.onTopicDeleted(topicId);
      }
    }
  }

  private void onStreamEnded(long streamId) {
    recoveries.onStreamEnded(streamId);
    assignments.onStreamEnded(streamId);
    replacer.onStreamEnded(streamId);
    truncations.onStreamChanged(streamId);
    tailCopies.onStreamChanged(streamId);
  }

  /** Starts the plans that someone is waiting for. */
  private void startUrgentPlans(Topic topic) {
    recoveries.startScopeChanges(topic);
    if (!planner.hasUnappliedPlan(topic)) {
      replacer.drainStreams(topic);
      if (!recoveries.mustDeferPlanning(topic)) {
        forcedRequests.advanceRequests(topic);
      }
    }
  }

  private void onInterval() {
    // Loads change without a notification.
    onBrokersChanged();
    forcedRequests.removeFinishedRounds();
    metadata.getTopics().forEach(detector::refreshFaults);
    List<Topic> plannableTopics =
        metadata.getTopics().stream().filter(topic -> !planner.hasUnappliedPlan(topic)).toList();
    plannableTopics.forEach(forcedRequests::abandonStalledRequests);
    replacer.measureDisks();
    plannableTopics.forEach(replacer::proposeReplacements);
    scheduler.admitUrgentHandoffs();
    if (!loadReports.isDeferring()) {
      autoscaler.evaluateTopics(recoveries.mayRatesIncludeBacklog());
    }
    closures.onInterval();
    diskGenerationChecks.onInterval();
    truncations.onInterval();
    repairs.onInterval();
    retention.onInterval();
    archive.onInterval();
    settings.onInterval();
  }
}
