package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.BackupAge;
import io.rangelog.broker.coordinator.backup.BackupDriver;
import io.rangelog.broker.coordinator.backup.ProducerImportDriver;
import io.rangelog.broker.coordinator.backup.RestoredTailRepair;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ArchiveUpload;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.proto.ControlResponse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Routes a coordinator's events to the parts that manage the archive, once the cluster has one. */
public final class ArchiveDriver {
  private static final int MAX_SCANNED_STREAMS_PER_INTERVAL = 32_768;

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final CheckJobs checks;
  private final UploadDriver uploads;
  private final ReleaseDriver releases;
  private final ArchiveVerifier verifier;
  private final SourceReaders sourceReaders;
  private final ReplayDriver replays;
  private final Optional<ObjectDeleter> deleter;
  private final Optional<BackupDriver> backup;
  private final ProducerImportDriver producerImports;
  private final Optional<KeyLocator> keyLocator;
  private final ArrayDeque<ClosedStream> unscannedStreams = new ArrayDeque<>();
  private final BackupAge backupAge;
  private final Optional<SourceProbe> sourceProbe;
  private final Optional<ManifestAudit> audit;
  private final Optional<RecentUploadAudit> uploadAudit;
  private boolean enabled;

  /** {@code backups} is null if the coordinator's own broker has no archive. */
  public ArchiveDriver(
      CoordinatorContext services,
      AssignmentDriver assignments,
      @Nullable Backups backups,
      ShardContext<?> context) {
    this.services = services;
    backupAge = new BackupAge(services, this::mayLackObjects);
    brokers = new ArchiveBrokers(services);
    checks = new CheckJobs(services);
    sourceReaders = new SourceReaders(services, checks);
    releases = new ReleaseDriver(services, checks, this::onDamageFound);
    verifier = releases.getVerifier();
    if (backups != null) {
      verifier.setManifestRepair(new RestoredTailRepair(services, backups)::writeManifest);
    }
    uploadAudit =
        Optional.ofNullable(backups)
            .map(present -> new RecentUploadAudit(services, present, verifier::suspectStream));
    uploads =
        new UploadDriver(
            services,
            checks,
            verifier,
            archive -> uploadAudit.ifPresent(present -> present.scheduleCheck(archive)));
    replays = new ReplayDriver(services, assignments);
    deleter =
        Optional.ofNullable(backups)
            .map(
                present ->
                    new ObjectDeleter(
                        services, present, this::getUnpinnedNanos, backupAge::isStalled));
    backup =
        Optional.ofNullable(backups)
            .map(
                present ->
                    new BackupDriver(
                        services,
                        context,
                        present,
                        backupAge,
                        verifier::suspectStreamsWithCopies,
                        verifier::hasSuspectedStreams));
    sourceProbe =
        Optional.ofNullable(backups)
            .map(present -> new SourceProbe(services, present, verifier::suspectStream));
    audit =
        Optional.ofNullable(backups)
            .map(present -> new ManifestAudit(services, present, verifier::suspectStream));
    producerImports = new ProducerImportDriver(services);
    keyLocator = Optional.ofNullable(backups).map(present -> new KeyLocator(services, present));
  }

  public ArchiveRoutes createRoutes() {
    return new ArchiveRoutes(services, verifier, sourceReaders, keyLocator);
  }

  public void onInterval() {
    if (!enabled && hasArchive()) {
      enabled = true;
      for (Topic topic : services.metadata().getTopics()) {
        unscannedStreams.addAll(topic.listStreamsWithCopies());
        unscannedStreams.addAll(topic.listRestoredTails());
      }
    }
    if (!enabled) {
      return;
    }
    for (int i = Math.min(unscannedStreams.size(), MAX_SCANNED_STREAMS_PER_INTERVAL); i > 0; i--) {
      onStreamChanged(unscannedStreams.remove());
    }
    if (verifier.hasDamagedStreamWithCopies()) {
      backupAge.ignoreEarlierPoints();
    }
    checks.onInterval();
    uploads.onInterval();
    releases.onInterval();
    verifier.onInterval();
    sourceReaders.onInterval();
    audit.ifPresent(ManifestAudit::onInterval);
    uploadAudit.ifPresent(RecentUploadAudit::onInterval);
    replays.onInterval();
    producerImports.onInterval();
    sourceProbe.ifPresent(SourceProbe::onInterval);
    boolean isStoreWorking = !brokers.listWorkingIds().isEmpty();
    backup.ifPresent(driver -> driver.onInterval(isStoreWorking));
    deleter.ifPresent(ObjectDeleter::startDeletions);
    // The upload gives up only the damaged row groups.
    verifier.listDamagedStreams().forEach(uploads::addIfUnarchived);
  }

  public void onStreamChanged(ClosedStream stream) {
    if (enabled) {
      uploads.addIfUnarchived(stream);
      releases.addIfReleasable(stream);
    }
  }

  public void stop() {
    backup.ifPresent(BackupDriver::stop);
  }

  public void onStatus(int brokerId, ArchiveStatus status) {
    if (status.getIsServed()) {
      stopServingIfDeleted(brokerId, status);
      return;
    }
    backup.ifPresent(driver -> driver.onStatus(brokerId, status));
    ClosedStream stream = services.metadata().findClosedStream(status.getStreamId());
    ArchiveUpload upload = services.metadata().getArchiveLedger().findUpload(status.getStreamId());
    if (upload != null && upload.getArchiveId() == status.getJobId()) {
      uploads.onStatus(upload, status);
    } else if (status.getJobId() != 0) {
      checks.onStatus(status);
    } else if (stream != null
        && stream.isArchived()
        && stream.archiveId() == status.getArchiveId()) {
      sourceReaders.onReadFailed(brokerId, stream, status);
      verifier.onReadFailed(stream);
    }
  }

  /** See {@link ReleaseDriver#replaceRepair}. */
  public boolean replaceRepair(ClosedStream stream) {
    return releases.replaceRepair(stream);
  }

  public void onReplicaStatus(ClosedStream stream, ReplicaId sender, ReplicaStatus status) {
    if (stream.isArchived()) {
      releases.onReplicaStatus(stream, sender, status);
    }
  }

  /** Adds to a shard's health report what is wrong with the archive. */
  public ControlResponse addFindings(ControlResponse response) {
    if (!response.hasHealth() || !hasArchive()) {
      return response;
    }
    ArchiveFindings findings = new ArchiveFindings(services, response.getHealth().toBuilder());
    findings.addBrokerErrors();
    findings.addSourceErrors(sourceReaders);
    backup.flatMap(BackupDriver::findError).ifPresent(findings::addJobError);
    uploads.findError().ifPresent(findings::addJobError);
    deleter.flatMap(ObjectDeleter::findError).ifPresent(findings::addJobError);
    sourceProbe.flatMap(SourceProbe::findError).ifPresent(findings::addJobError);
    verifier.findError().ifPresent(findings::addJobError);
    audit.flatMap(ManifestAudit::findError).ifPresent(findings::addJobError);
    findings.addDamage(verifier);
    if (audit.filter(this::mayHideLostStreams).isPresent()) {
      findings.delayAcceptances();
    }
    findings.addUncheckedStreams(releases.listUncheckedStreams());
    findings.addRestorePointAge(backupAge);
    return response.toBuilder().setHealth(findings.health()).build();
  }

  /** Adds to the check of a stop the archived records that depend on {@code stoppedIds}. */
  public ControlResponse addStopFindings(ControlResponse response, List<Integer> stoppedIds) {
    if (!response.hasHealth() || !hasArchive()) {
      return response;
    }
    ArchiveFindings findings = new ArchiveFindings(services, response.getHealth().toBuilder());
    findings.addStopFindings(verifier, stoppedIds);
    return response.toBuilder().setHealth(findings.health()).build();
  }

  /** A mistake of a deposed coordinator only makes the consumers locate the stream again. */
  private void stopServingIfDeleted(int brokerId, ArchiveStatus status) {
    ClosedStream stream = services.metadata().findClosedStream(status.getStreamId());
    if (stream == null || stream.archiveId() != status.getArchiveId()) {
      StreamCommand.Builder command = StreamCommand.newBuilder();
      command.getStreamBuilder().setStreamId(status.getStreamId());
      command
          .getArchiveBuilder()
          .setAction(StreamCommand.Archive.Action.STOP_SERVING)
          .setArchiveId(status.getArchiveId());
      services.sender().sendCommand(brokerId, command.build());
    }
  }

  private boolean hasArchive() {
    return brokers.isArchiveInUse()
        || !services.metadata().getArchiveLedger().getDamage().isEmpty();
  }

  /** No restore point has the records of a damaged stream until it is uploaded again. */
  private void onDamageFound(ClosedStream stream) {
    uploads.addIfUnarchived(stream);
    if (!stream.isReleased()) {
      backupAge.onPointsLost();
    }
  }

  private boolean mayHideLostStreams(ManifestAudit present) {
    return present.missesAcceptedLoss()
        ? present.hasOwnArchivedStreams()
        : present.getMissingArchives().stream().anyMatch(verifier::isUndecided);
  }

  private boolean mayLackObjects() {
    return audit.filter(ManifestAudit::isPending).isPresent()
        || verifier.hasSuspectedStreams()
        || verifier.hasDamagedStreamWithCopies();
  }

  private long getUnpinnedNanos() {
    return backup.orElseThrow().getUnpinnedNanos();
  }
}
