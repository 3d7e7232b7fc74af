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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a replica upload each closed stream that has no intact archive, the oldest first. */
final class UploadDriver {
  private static final Logger LOG = LoggerFactory.getLogger(UploadDriver.class);

  /** A broker runs one upload at a time, and the others keep it busy between two commits. */
  private static final int MAX_UPLOADS_PER_BROKER = 4;

  private static final int MAX_CANDIDATES_PER_PASS = 256;

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final ArchiveLedger ledger;
  private final Predicate<ClosedStream> isDamaged;
  private final SequencedSet<Long> candidateIds = new LinkedHashSet<>();
  private final Map<Long, Long> replyNanosByStreamId = new HashMap<>();

  /** The streams whose latest upload has failed, with its error if an earlier one failed too. */
  private final Map<Long, String> errorsByStreamId = new LinkedHashMap<>();

  private int proposalCount;

  UploadDriver(CoordinatorContext services, Predicate<ClosedStream> isDamaged) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.ledger = services.metadata().getArchiveLedger();
    this.isDamaged = isDamaged;
  }

  void addIfUnarchived(ClosedStream stream) {
    if (needsUpload(stream)) {
      candidateIds.add(stream.streamId());
    }
  }

  /** Returns why some stream's uploads fail repeatedly. */
  Optional<String> findError() {
    return errorsByStreamId.values().stream().filter(error -> !error.isEmpty()).findFirst();
  }

  void onInterval() {
    replyNanosByStreamId.keySet().removeIf(streamId -> ledger.findUpload(streamId) == null);
    errorsByStreamId.keySet().retainAll(candidateIds);
    long nowNanos = services.getElapsedNanos();
    for (ArchiveUpload upload : ledger.getUploads()) {
      long replyNanos = replyNanosByStreamId.computeIfAbsent(upload.getStreamId(), _ -> nowNanos);
      if (nowNanos - replyNanos > services.config().seal().prepareTimeoutNanos()) {
        endUpload(upload, /* isVerified= */ false);
      } else {
        sendCommand(upload);
      }
    }
    startUploads();
  }

  void onStatus(ArchiveUpload upload, ArchiveStatus status) {
    replyNanosByStreamId.put(upload.getStreamId(), services.getElapsedNanos());
    if (status.getState() == ArchiveStatus.State.SUCCEEDED) {
      errorsByStreamId.remove(upload.getStreamId());
      endUpload(upload, /* isVerified= */ true);
    } else if (status.getState() != ArchiveStatus.State.RUNNING) {
      String error =
          "broker %d cannot upload stream %016x: %s"
              .formatted(upload.getBrokerId(), upload.getStreamId(), status.getError());
      LOG.warn("Repeating an upload, because {}", error);
      errorsByStreamId.merge(upload.getStreamId(), "", (_, _) -> error);
      endUpload(upload, /* isVerified= */ false);
    }
  }

  private boolean needsUpload(ClosedStream stream) {
    return !stream.isArchived() || isDamaged.test(stream) || stream.getArchive().isRestoredTail();
  }

  private List<Integer> listUploaderIds(ClosedStream stream) {
    return stream.getArchive().isRestoredTail() && !isDamaged.test(stream)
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
      if (ledger.findUpload(stream.streamId()) == null) {
        listUploaderIds(stream).stream()
            .filter(
                id ->
                    brokers.isWorking(id)
                        && countsByBrokerId.getOrDefault(id, 0) < MAX_UPLOADS_PER_BROKER)
            .min(Comparator.comparingInt(id -> countsByBrokerId.getOrDefault(id, 0)))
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
    ClosedStream stream =
        requireNonNull(services.metadata().findClosedStream(upload.getStreamId()));
    services
        .sender()
        .sendArchiveCommand(
            upload.getBrokerId(),
            stream,
            StreamCommand.Archive.newBuilder()
                .setAction(StreamCommand.Archive.Action.UPLOAD)
                .setArchiveId(upload.getArchiveId())
                .setJobId(upload.getArchiveId())
                .setSourceArchiveId(stream.getArchive().isRestoredTail() ? stream.archiveId() : 0)
                .setIncarnation(upload.getIncarnation())
                .setLastRecordPosition(
                    Math.min(stream.endPosition(), stream.computeLastRecordPosition())));
  }

  /** A failed upload is repeated only in the next interval. */
  private void endUpload(ArchiveUpload upload, boolean isVerified) {
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(
                new ArchiveRef(upload.getStreamId(), upload.getArchiveId()),
                ArchiveChange.newBuilder()
                    .setEndUpload(ArchiveChange.EndUpload.newBuilder().setVerified(isVerified))),
            isVerified ? this::startUploads : () -> {});
  }
}
