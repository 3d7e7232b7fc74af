package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.backup.RecordedHistory;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.protocol.ShardIds;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which archives belong to the history that a rebuild continues. The present generation has
 * only that history, apart from what an earlier rebuild gave up. An earlier generation also has
 * what its cluster wrote after the backup, so its archives need evidence:
 *
 * <ul>
 *   <li>The latest restore point of the present generation lists those that it has inherited.
 *   <li>During a restore of data directories, the restored disks know the streams.
 * </ul>
 */
final class HistoryFilter {
  private final ShardMetadata metadata;
  private final ArchiveGenerations generations;
  private final Optional<RecordedHistory> recorded;
  private final Set<Long> localStreamIds = new HashSet<>();
  private final Map<Long, Long> lastLocalIdsByTopicId = new HashMap<>();
  private final Map<Long, Long> lastLocalPositionsByTopicId = new HashMap<>();
  private final Map<ReplicaId, Long> maxDeletedNumbersByDisk;
  private final AcceptedSpans acceptedSpans;

  /** {@code recorded} must be of the present one of {@code generations}. */
  HistoryFilter(
      ShardMetadata metadata,
      ArchiveGenerations generations,
      Optional<RecordedHistory> recorded,
      ListedCopies localCopies) {
    this.metadata = metadata;
    this.generations = generations;
    this.recorded = recorded;
    this.maxDeletedNumbersByDisk = localCopies.maxDeletedNumbersByDisk();
    this.acceptedSpans = new AcceptedSpans(localCopies.copies());
    for (CopyList.Copy copy : localCopies.copies()) {
      long streamId = copy.getStream().getStreamId();
      lastLocalPositionsByTopicId.merge(
          copy.getStream().getTopicId(), copy.getLastPosition(), Math::max);
      lastLocalIdsByTopicId.merge(copy.getStream().getTopicId(), streamId, Math::max);
      if (copy.getLastPosition() > 0) {
        localStreamIds.add(streamId);
      }
    }
  }

  /** The brokers do not list their copies of the streams that the metadata knows as closed. */
  boolean mayHaveLocalCopy(long streamId) {
    return localStreamIds.contains(streamId) || metadata.findClosedStream(streamId) != null;
  }

  /** Returns whether neither a point nor the metadata tells what the last restore has inherited. */
  boolean lacksRecordOfRestore() {
    return recorded.isEmpty()
        && metadata.getArchiveLedger().getGeneration() != generations.getPresentId();
  }

  /** Returns false if {@link #describeCopy} would reject {@code archive} with any manifest. */
  boolean needsManifest(ArchiveRef archive) {
    long streamId = archive.streamId();
    if (streamId >= metadata.getLossFloorId()
        || metadata.isStreamDeleted(streamId)
        || metadata.getArchiveLedger().isDiscarded(archive)
        || isExpired(archive)) {
      return false;
    }
    if (archive.isRestoredTail()) {
      return isRecorded(archive);
    }
    if (isPresent(archive)) {
      return isKnown(streamId) || recorded.filter(each -> each.isGivenUp(streamId)).isEmpty();
    }
    if (recorded.isPresent()) {
      return isRecorded(archive);
    }
    return lacksRecordOfRestore()
        || (generations.findWriter(archive.getGeneration()).isEmpty()
            && !localStreamIds.contains(streamId));
  }

  /**
   * Returns the stream of {@code archive} as this history has it, if it does.
   *
   * @param manifest as its writer described the stream; empty for a restored tail
   */
  Optional<CopyList.Copy> describeCopy(ArchiveRef archive, CopyList.Copy manifest) {
    long streamId = archive.streamId();
    long topicId = manifest.getStream().getTopicId();
    if (!mayHaveLocalCopy(streamId) && acceptedSpans.containsStream(manifest)) {
      return Optional.empty();
    }
    if (recorded.isPresent()) {
      Optional<RecordedHistory.Entry> entry = recorded.get().findEntry(streamId);
      if (!isPresent(archive) || archive.isRestoredTail()) {
        return entry.map(inherited -> describeInheritedCopy(manifest, inherited));
      }
      return (recorded.get().isTopicDeleted(topicId) && !isKnown(streamId))
              || (entry.isEmpty()
                  && recorded.get().contradictsRecoveries(manifest.getStream().getTopic()))
              || entry
                  .filter(own -> !isRecorded(archive) && endsEarlier(manifest, own.stream()))
                  .isPresent()
          ? Optional.empty()
          : Optional.of(entry.map(own -> applyLaterLoss(manifest, own.stream())).orElse(manifest));
    }
    if (isPresent(archive)) {
      return Optional.of(manifest);
    }
    // A snapshot that is later than that of the metadata may have released a stream.
    boolean precedesBackup =
        isKnown(streamId)
            || streamId < lastLocalIdsByTopicId.getOrDefault(topicId, 0L)
            || (lacksRecordOfRestore() && precedesRestorePosition(archive, manifest));
    return precedesBackup && !startsAfterBackup(streamId, manifest)
        ? Optional.of(removeSettings(manifest))
        : Optional.empty();
  }

  /**
   * Returns whether a stream that the restored metadata holds open had no committed block at the
   * time of its replicas' backups, and was still open at the time of every other backup. A released
   * stream has no block on any disk either, but some disk has then deleted it.
   */
  private boolean startsAfterBackup(long streamId, CopyList.Copy manifest) {
    OpenStream stream = metadata.findOpenStream(streamId);
    if (stream == null || lacksRecordOfRestore() || localStreamIds.contains(streamId)) {
      return false;
    }
    long listedCount =
        stream.getReplicas().stream().filter(maxDeletedNumbersByDisk::containsKey).count();
    return 2 * listedCount > stream.getReplicas().size()
        && Collections.max(maxDeletedNumbersByDisk.values()) < ShardIds.getLocalId(streamId)
        && lastLocalPositionsByTopicId.getOrDefault(manifest.getStream().getTopicId(), 0L)
            < manifest.getLastPosition();
  }

  /** Returns the size that a replica had reported for the stream of {@code archive}. */
  Optional<Long> findSizeBytes(ArchiveRef archive) {
    return recorded
        .filter(_ -> isRecorded(archive))
        .flatMap(history -> history.findEntry(archive.streamId()))
        .map(entry -> entry.stream().getSizeBytes())
        .filter(sizeBytes -> sizeBytes > 0);
  }

  boolean isPresent(ArchiveRef archive) {
    return archive.getGeneration() == generations.getPresentId();
  }

  /** Returns the deletions of expired streams that the lost log entries had recorded. */
  List<ArchiveDeletion> listForgottenExpiries() {
    return recorded.stream()
        .flatMap(history -> history.getExpiries().entrySet().stream())
        .filter(
            entry ->
                isExpired(entry.getKey())
                    && !metadata.getArchiveLedger().isDiscarded(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Restore points keep the objects of such a stream, but its records must not return. */
  private boolean isExpired(ArchiveRef archive) {
    return !isKnown(archive.streamId())
        && recorded.filter(history -> history.getExpiries().containsKey(archive)).isPresent();
  }

  private boolean isKnown(long streamId) {
    return metadata.findClosedStream(streamId) != null || metadata.findOpenStream(streamId) != null;
  }

  /** Returns whether the restore point names {@code archive} as that of its stream. */
  boolean isRecorded(ArchiveRef archive) {
    return recorded
        .flatMap(history -> history.findEntry(archive.streamId()))
        .filter(entry -> entry.stream().getArchiveId() == archive.archiveId())
        .isPresent();
  }

  /** The last resort, if the shard has lost its log before its first point after a restore. */
  private boolean precedesRestorePosition(ArchiveRef archive, CopyList.Copy manifest) {
    return lastLocalIdsByTopicId.containsKey(manifest.getStream().getTopicId())
        && generations.listSuccessors(archive.getGeneration()).stream()
            .mapToLong(ArchiveGeneration::getRestorePosition)
            .allMatch(position -> manifest.getLastPosition() <= position);
  }

  /** The writer may have changed the settings, or lost records, after the backup. */
  private static CopyList.Copy removeSettings(CopyList.Copy manifest) {
    CopyList.Copy.Builder copy = manifest.toBuilder();
    copy.getStreamBuilder().getTopicBuilder().setSettingsVersion(-1).clearHistory();
    return copy.build();
  }

  private static CopyList.Copy describeInheritedCopy(
      CopyList.Copy manifest, RecordedHistory.Entry entry) {
    CopyList.Copy.Builder copy = replaceClosure(manifest, entry.stream()).toBuilder();
    copy.getStreamBuilder()
        .setStreamId(entry.stream().getStreamId())
        .setTopicId(entry.topicId())
        .setTopic(entry.topic());
    return copy.build();
  }

  /**
   * Only an accepted loss shortens what a point has of a stream. Without one, the upload is that of
   * a drill on machine snapshots, which shares the generation until its {@code cluster restore}.
   */
  private static boolean endsEarlier(CopyList.Copy manifest, Snapshot.ClosedStream stream) {
    return manifest.getClosure().getEndPosition() < stream.getEndPosition()
        && manifest.getClosure().getLossEpoch() <= stream.getLossEpoch()
        && stream.getRunsList().stream().noneMatch(Snapshot.Run::getLost);
  }

  /** The manifest may be that of an upload from before an accepted loss in its stream. */
  private static CopyList.Copy applyLaterLoss(
      CopyList.Copy manifest, Snapshot.ClosedStream stream) {
    return stream.getCloseWallClockNanos() != 0
            && stream.getLossEpoch() > manifest.getClosure().getLossEpoch()
            && stream.getRunsList().stream().anyMatch(Snapshot.Run::getLost)
        ? replaceClosure(manifest, stream)
        : manifest;
  }

  private static CopyList.Copy replaceClosure(
      CopyList.Copy manifest, Snapshot.ClosedStream stream) {
    StreamClosure.Builder closure =
        StreamClosure.newBuilder().setEndPosition(stream.getEndPosition());
    long lastRecordPosition = 0;
    for (Snapshot.Run run : stream.getRunsList()) {
      lastRecordPosition = Math.max(lastRecordPosition, run.getLastRecordPosition());
      closure.addRuns(
          SealedRun.newBuilder()
              .setInterval(run.getInterval())
              .setStartPosition(run.getStartPosition())
              .setEndPosition(run.getEndPosition())
              .setLost(run.getLost()));
    }
    // Each rebuild raises the epochs of all closed streams, although it has not decided their ends.
    closure.setLossEpoch(
        stream.getRunsList().stream().anyMatch(Snapshot.Run::getLost)
            ? stream.getLossEpoch()
            : manifest.getClosure().getLossEpoch());
    long endPosition =
        manifest.hasClosure()
            ? Math.min(manifest.getLastPosition(), stream.getEndPosition())
            : stream.getEndPosition();
    return manifest.toBuilder()
        .setClosure(closure)
        .setLastPosition(endPosition)
        .setCommittedPosition(endPosition)
        .setLastRecordPosition(Math.min(endPosition, lastRecordPosition))
        .build();
  }
}
