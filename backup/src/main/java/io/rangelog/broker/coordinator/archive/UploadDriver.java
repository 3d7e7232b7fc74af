package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveUpload;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.StreamCommand;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a replica upload each closed stream that has no intact archive, the oldest first. An upload
 * counts only once another broker has read it, if the cluster has one. It may have finished just
 * before all copies were lost, so it is read also if its broker is silent or has restarted.
 *
 * <p>Once the damage of a released stream is accepted, any broker uploads it again from its
 * archive. Each attempt finds one span of damaged row groups, and only those are given up, once a
 * second broker has failed to read them too.
 */
final class UploadDriver {
  private static final Logger LOG = LoggerFactory.getLogger(UploadDriver.class);

  /** A broker runs one upload at a time, and the others keep it busy between two commits. */
  private static final int MAX_UPLOADS_PER_BROKER = 4;

  private static final int MAX_CANDIDATES_PER_PASS = 256;
  private static final int MAX_CHECK_ATTEMPT_COUNT = 3;

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final CheckJobs checks;
  private final ArchiveLedger ledger;
  private final ArchiveVerifier verifier;
  private final Consumer<ArchiveRef> onUploaded;
  private final SequencedSet<Long> candidateIds = new LinkedHashSet<>();
  private final Map<Long, Long> replyNanosByStreamId = new HashMap<>();

  private final UploadBackoffs backoffs = new UploadBackoffs();
  private final DamageReports damageReports = new DamageReports();

  /**
   * The uploads that are known to have met no unreadable object in the archive that they replace.
   */
  private final Set<ArchiveRef> uploadsOfReadableSources = new HashSet<>();

  /** The uploads whose checks have ended without a result. */
  private final Map<ArchiveRef, Integer> failedCheckCounts = new HashMap<>();

  /** The uploads whose end is proposed. */
  private final Set<ArchiveRef> endingUploads = new HashSet<>();

  private int proposalCount;

  UploadDriver(
      CoordinatorContext services,
      CheckJobs checks,
      ArchiveVerifier verifier,
      Consumer<ArchiveRef> onUploaded) {
    this.checks = checks;
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.ledger = services.metadata().getArchiveLedger();
    this.verifier = verifier;
    this.onUploaded = onUploaded;
  }

  void addIfUnarchived(ClosedStream stream) {
    if (needsUpload(stream)) {
      candidateIds.add(stream.streamId());
    }
  }

  /** Returns why some stream's uploads fail repeatedly. */
  Optional<String> findError() {
    return backoffs.findError();
  }

  void onInterval() {
    replyNanosByStreamId.keySet().removeIf(streamId -> ledger.findUpload(streamId) == null);
    failedCheckCounts.keySet().removeIf(archive -> ledger.findUpload(archive.streamId()) == null);
    uploadsOfReadableSources.removeIf(archive -> ledger.findUpload(archive.streamId()) == null);
    damageReports.retainArchives(ledger.getDamage()::containsKey);
    backoffs.retainStreams(candidateIds);
    long nowNanos = services.getElapsedNanos();
    for (ArchiveUpload upload : ledger.getUploads()) {
      long replyNanos = replyNanosByStreamId.computeIfAbsent(upload.getStreamId(), _ -> nowNanos);
      if (nowNanos - replyNanos > services.config().seal().prepareTimeoutNanos()
          || hasUploaderEnded(upload)) {
        requestCheck(upload, brokers.listWorkingIds());
      } else {
        sendCommand(upload);
      }
    }
    startUploads();
  }

  void onStatus(ArchiveUpload upload, ArchiveStatus status) {
    // A broker whose disk or mount hangs keeps answering, so only a working one counts as heard.
    if (brokers.isWorking(upload.getBrokerId())) {
      replyNanosByStreamId.put(upload.getStreamId(), services.getElapsedNanos());
    }
    if (status.getState() == ArchiveStatus.State.SUCCEEDED) {
      if (!status.getUnreadable()) {
        uploadsOfReadableSources.add(getArchive(upload));
      }
      // The uploader repeats its status with each command, so a check that cannot start is retried.
      requestCheck(
          upload,
          brokers.hasOtherMember(upload.getBrokerId())
              ? brokers.listWorkingIds()
              : List.of(upload.getBrokerId()));
    } else if (status.hasDamagedSpan() && isDamageAccepted(getStream(upload))) {
      onDamageReported(upload, status);
    } else if (status.getState() != ArchiveStatus.State.RUNNING && !hasUploaderEnded(upload)) {
      failUpload(upload, status.getError());
    }
  }

  private boolean isDamageAccepted(ClosedStream stream) {
    return verifier.isDamaged(stream) && ArchiveFindings.isLossAccepted(services, stream);
  }

  private void onDamageReported(ArchiveUpload upload, ArchiveStatus status) {
    if (endingUploads.contains(getArchive(upload))) {
      return;
    }
    ArchiveRef source = getStream(upload).getArchive();
    int brokerId = upload.getBrokerId();
    boolean isRepeated = damageReports.hasReport(source, brokerId);
    Optional<ArchiveStatus.Span> confirmed =
        damageReports.addReport(
            source,
            brokerId,
            status.getDamagedSpan(),
            /* needsOtherBroker= */ !brokers.listWorkingIdsExcept(brokerId).isEmpty());
    if (confirmed.isPresent()) {
      giveUpSpan(upload, confirmed.get(), status.getUnreadable());
    } else if (isRepeated) {
      failUpload(upload, status.getError());
    } else {
      endUpload(upload, /* isVerified= */ false);
    }
  }

  /** The change also abandons {@code upload}. */
  private void giveUpSpan(ArchiveUpload upload, ArchiveStatus.Span span, boolean isUnreadable) {
    ClosedStream stream = getStream(upload);
    endingUploads.add(getArchive(upload));
    LOG.warn(
        "Giving up the records of the damaged archive {} in ({}, {}], as accepted",
        stream.getArchive(),
        span.getAfterPosition(),
        span.getThroughPosition());
    services
        .proposer()
        .propose(
            span.getAfterPosition() == 0 && span.getThroughPosition() >= stream.endPosition()
                ? ArchiveProposals.createLoss(
                    services,
                    stream,
                    upload.getBrokerId(),
                    isUnreadable || verifier.isUnreadable(stream))
                : ArchiveProposals.createPartialLoss(stream, span),
            () -> {
              endingUploads.remove(getArchive(upload));
              startUploads();
            });
  }

  private ClosedStream getStream(ArchiveUpload upload) {
    return requireNonNull(services.metadata().findClosedStream(upload.getStreamId()));
  }

  private boolean hasUploaderEnded(ArchiveUpload upload) {
    return services.brokers().getIncarnation(upload.getBrokerId()) != upload.getIncarnation();
  }

  private void requestCheck(ArchiveUpload upload, List<Integer> readerIds) {
    ArchiveRef archive = getArchive(upload);
    List<Integer> brokerIds =
        readerIds.stream()
            .filter(id -> id != upload.getBrokerId() || !brokers.hasOtherMember(id))
            .toList();
    if (!brokerIds.isEmpty() && !checks.isRunning(archive) && !endingUploads.contains(archive)) {
      checks.startCheck(
          archive, brokerIds, (brokerId, status) -> onCheckEnded(upload, brokerId, status));
    }
  }

  private void onCheckEnded(ArchiveUpload upload, int brokerId, ArchiveStatus status) {
    if (!Objects.equals(upload, ledger.findUpload(upload.getStreamId()))) {
      return;
    }
    if (status.getState() == ArchiveStatus.State.SUCCEEDED) {
      backoffs.addSuccess(upload.getStreamId());
      endUpload(upload, /* isVerified= */ true);
    } else if (status.getState() == ArchiveStatus.State.DAMAGED
        || ((status.getUnreadable() || canRepeatUpload(upload))
            && failedCheckCounts.merge(getArchive(upload), 1, Integer::sum)
                >= MAX_CHECK_ATTEMPT_COUNT)) {
      failUpload(upload, "broker %d cannot read it: %s".formatted(brokerId, status.getError()));
    }
  }

  private boolean canRepeatUpload(ArchiveUpload upload) {
    return !listUploaderIds(getStream(upload)).isEmpty();
  }

  private void failUpload(ArchiveUpload upload, String reason) {
    if (endingUploads.contains(getArchive(upload))) {
      return;
    }
    String error =
        "broker %d cannot upload stream %016x: %s"
            .formatted(upload.getBrokerId(), upload.getStreamId(), reason);
    LOG.warn("Repeating an upload, because {}", error);
    backoffs.addFailure(
        upload.getStreamId(),
        upload.getBrokerId(),
        error,
        services.getElapsedNanos(),
        services.loop().getRandom());
    endUpload(upload, /* isVerified= */ false);
  }

  private static ArchiveRef getArchive(ArchiveUpload upload) {
    return new ArchiveRef(upload.getStreamId(), upload.getArchiveId());
  }

  private boolean needsUpload(ClosedStream stream) {
    return !stream.isArchived()
        || verifier.isDamaged(stream)
        || stream.getArchive().isRestoredTail();
  }

  private List<Integer> listUploaderIds(ClosedStream stream) {
    return (stream.getArchive().isRestoredTail() && !verifier.isDamaged(stream))
            || isDamageAccepted(stream)
        ? brokers.listAliveIds()
        : services.brokers().listHolderIds(stream);
  }

  private void startUploads() {
    if (proposalCount > 0) {
      return;
    }
    Map<Integer, Integer> countsByBrokerId = new HashMap<>();
    ledger
        .getUploads()
        .forEach(upload -> countsByBrokerId.merge(upload.getBrokerId(), 1, Integer::sum));
    for (int i = Math.min(candidateIds.size(), MAX_CANDIDATES_PER_PASS); i > 0; i--) {
      ClosedStream stream = services.metadata().findClosedStream(candidateIds.removeFirst());
      if (stream == null || !needsUpload(stream)) {
        continue;
      }
      candidateIds.add(stream.streamId());
      Backoff backoff = backoffs.getBackoff(stream.streamId());
      if (ledger.findUpload(stream.streamId()) == null
          && services.getElapsedNanos() >= backoff.retryNanos()) {
        listUploaderIds(stream).stream()
            .filter(
                id ->
                    brokers.isWorking(id)
                        && countsByBrokerId.getOrDefault(id, 0) < MAX_UPLOADS_PER_BROKER)
            .min(
                Comparator.<Integer, Boolean>comparing(
                        id -> damageReports.hasReport(stream.getArchive(), id))
                    .thenComparing(id -> id == backoff.brokerId())
                    .thenComparingInt(id -> countsByBrokerId.getOrDefault(id, 0)))
            .ifPresent(
                brokerId -> {
                  countsByBrokerId.merge(brokerId, 1, Integer::sum);
                  startUpload(stream, brokerId);
                });
      }
    }
  }

  private void startUpload(ClosedStream stream, int brokerId) {
    int uploadNumber = services.loop().getRandom().nextInt(1, Integer.MAX_VALUE);
    ArchiveRef archive =
        ArchiveRef.fromParts(stream.streamId(), ledger.getGeneration(), uploadNumber);
    ArchiveUpload upload =
        ArchiveUpload.newBuilder()
            .setStreamId(archive.streamId())
            .setArchiveId(archive.archiveId())
            .setBrokerId(brokerId)
            .setIncarnation(services.brokers().getIncarnation(brokerId))
            .build();
    proposalCount++;
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(
                archive, ArchiveChange.newBuilder().setStartUpload(upload)),
            () -> {
              proposalCount--;
              if (Objects.equals(upload, ledger.findUpload(stream.streamId()))) {
                replyNanosByStreamId.remove(stream.streamId());
                sendCommand(upload);
              }
            });
  }

  private void sendCommand(ArchiveUpload upload) {
    ClosedStream stream = getStream(upload);
    services
        .sender()
        .sendArchiveCommand(
            upload.getBrokerId(),
            stream,
            StreamCommand.Archive.newBuilder()
                .setAction(StreamCommand.Archive.Action.UPLOAD)
                .setArchiveId(upload.getArchiveId())
                .setJobId(upload.getArchiveId())
                .setSourceArchiveId(
                    stream.getArchive().isRestoredTail() || isDamageAccepted(stream)
                        ? stream.archiveId()
                        : 0)
                .setIncarnation(upload.getIncarnation())
                .setLastRecordPosition(
                    Math.min(stream.endPosition(), stream.computeLastRecordPosition())));
  }

  /** A failed upload is repeated only in the next interval. */
  private void endUpload(ArchiveUpload upload, boolean isVerified) {
    ArchiveRef archive = getArchive(upload);
    if (!endingUploads.add(archive)) {
      return;
    }
    ClosedStream stream = getStream(upload);
    boolean keepsObjects =
        isVerified
            && isDamageAccepted(stream)
            && (verifier.isUnreadable(stream) || !uploadsOfReadableSources.contains(archive));
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(
                archive,
                ArchiveChange.newBuilder()
                    .setEndUpload(
                        ArchiveChange.EndUpload.newBuilder()
                            .setVerified(isVerified)
                            .setKeepsReplacedObjects(keepsObjects))),
            () -> {
              endingUploads.remove(archive);
              failedCheckCounts.remove(archive);
              if (isVerified) {
                onUploaded.accept(archive);
                startUploads();
              }
            });
  }
}
