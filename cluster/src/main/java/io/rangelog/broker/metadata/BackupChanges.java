package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.BackupTime;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.Timeline;
import java.util.List;

/**
 * Applies the changes to the series of a backup, and those that fill a shard from a restore point.
 */
final class BackupChanges {
  private final ShardMetadata metadata;
  private final StreamEditor editor;
  private final ArchiveLedger ledger;

  BackupChanges(ShardMetadata metadata, StreamEditor editor) {
    this.metadata = metadata;
    this.editor = editor;
    this.ledger = metadata.getArchiveLedger();
  }

  void applyChange(BackupChange change) {
    switch (change.getKindCase()) {
      case START_SERIES -> {
        // The stream numbers skip ahead after a loss of log entries, so no number is used twice.
        ledger.lastSeries = Math.max(ledger.lastSeries + 1, metadata.lastStreamNumber);
        ledger.startNanosBySeries.put(ledger.lastSeries, metadata.elapsedNanos);
      }
      case RETIRE_SERIES -> retireSeries(change.getRetireSeries());
      case START_RESTORE -> {
        if (metadata.isUnused() && ledger.runningRestore == null) {
          ledger.runningRestore = change.getStartRestore();
        }
      }
      case IMPORT_SHARD -> importShard(change.getImportShard());
      case IMPORT_TOPIC -> SnapshotDecoder.importTopic(metadata, change.getImportTopic());
      case IMPORT_DELETION ->
          ledger.putDeletion(
              change.getImportDeletion().toBuilder()
                  .setElapsedNanos(metadata.elapsedNanos)
                  .build());
      case OPEN_TOPIC -> openTopic(change.getOpenTopic());
      case FINISH_RESTORE -> ledger.runningRestore = null;
      case FINISH_PRODUCER_IMPORT ->
          ledger.importsByTopicId.remove(change.getFinishProducerImport());
      case RESTORE_GENERATIONS -> replaceGenerations(change.getRestoreGenerations());
      case RAISE_LOSS_FLOOR -> metadata.raiseLossFloor(change.getRaiseLossFloor());
      case SET_BACKUP_TIME -> ledger.backupTime = change.getSetBackupTime();
      case CLEAR_BACKUP_TIME -> ledger.backupTime = null;
      case KIND_NOT_SET -> throw new MalformedDataException("unknown backup change: " + change);
    }
  }

  /** A rebuild may shorten any stream, so no later restore point may use the present tails. */
  void applyLossOfEntries() {
    List.copyOf(ledger.startNanosBySeries.keySet()).forEach(this::retireSeries);
    if (ledger.runningRestore != null) {
      discardImports();
      ledger.runningRestore = null;
    }
  }

  private void retireSeries(long series) {
    ledger.retireSeries(metadata.getShard(), series, metadata.elapsedNanos);
  }

  private void discardImports() {
    metadata.topicsByName.clear();
    metadata.topicsById.clear();
    metadata.topicsByStreamId.clear();
    ledger.importsByTopicId.clear();
    ledger.deletionsByArchive.clear();
  }

  private void replaceGenerations(Snapshot.Archive archive) {
    ledger.laterGenerations.clear();
    ledger.laterGenerations.addAll(archive.getLaterGenerationsList());
  }

  private void importShard(Snapshot source) {
    discardImports();
    replaceGenerations(source.getArchive());
    metadata.elapsedNanos = Math.max(metadata.elapsedNanos, source.getElapsedNanos());
    // The source's point has all records until the topics open.
    ledger.backupTime =
        BackupTime.newBuilder()
            .setElapsedNanos(metadata.elapsedNanos)
            .setWallClockNanos(editor.getWallClockNanos())
            .build();
    metadata.lastStreamNumber = Math.max(metadata.lastStreamNumber, source.getLastStreamNumber());
    metadata.lastOperationId = Math.max(metadata.lastOperationId, source.getLastOperationId());
    metadata.restoreStreamNumber = metadata.lastStreamNumber;
    metadata.timeline = Timeline.fromBytes(source.getTimeline());
  }

  private void openTopic(BackupChange.OpenTopic change) {
    Topic topic = requireNonNull(metadata.findTopic(change.getTopicId()));
    long startPosition = change.getStartPosition();
    // The source may have raised the retention after the restore point.
    topic.rebuildUnacknowledged = true;
    new LossChanges(metadata, editor).startHistory(topic, IntervalSet.ALL, startPosition);
    new RebuildChanges(metadata, editor)
        .addLostStream(
            topic,
            change.getStreams(0),
            IntervalSet.ALL,
            change.getCutList().stream()
                .map(
                    cut ->
                        new Run(
                            0,
                            HashInterval.fromProto(cut.getInterval()),
                            cut.getPosition(),
                            startPosition,
                            0))
                .toList());
    new TopicChanges(metadata, editor).openRanges(topic, change.getStreamsList(), startPosition);
    topic.producerScopes.startRebuilds(HashInterval.ALL, startPosition);
    ledger.importsByTopicId.put(topic.getTopicId(), change);
  }
}
