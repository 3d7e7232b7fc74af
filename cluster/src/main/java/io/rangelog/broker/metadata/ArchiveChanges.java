package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveUpload;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.MalformedDataException;
import java.util.List;

/** Applies the changes to the archives of closed streams. */
final class ArchiveChanges {
  private final ShardMetadata metadata;
  private final StreamEditor editor;
  private final ArchiveLedger ledger;

  ArchiveChanges(ShardMetadata metadata, StreamEditor editor) {
    this.metadata = metadata;
    this.editor = editor;
    this.ledger = metadata.getArchiveLedger();
  }

  void applyChange(ArchiveChange change) {
    ArchiveRef archive = new ArchiveRef(change.getStreamId(), change.getArchiveId());
    if (change.hasFinishDeletion()) {
      ledger.deletionsByArchive.remove(archive);
      return;
    }
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (change.hasSetDamage()) {
      if (stream != null && stream.archiveId() == archive.archiveId()) {
        ledger.setDamage(change);
      }
      return;
    }
    if (stream == null
        || stream.archiveId() == archive.archiveId()
        || ledger.isDiscarded(archive)) {
      return;
    }
    switch (change.getKindCase()) {
      case START_UPLOAD ->
          ledger.uploadsByStreamId.putIfAbsent(stream.streamId(), change.getStartUpload());
      case END_UPLOAD -> endUpload(stream, archive.archiveId(), change.getEndUpload());
      case ADOPT -> adoptArchive(stream, archive.archiveId(), change.getAdopt());
      case FINISH_DELETION, SET_DAMAGE, KIND_NOT_SET ->
          throw new MalformedDataException("unknown archive change: " + change);
    }
  }

  private void endUpload(ClosedStream stream, long archiveId, ArchiveChange.EndUpload change) {
    ArchiveUpload upload = ledger.findUpload(stream.streamId());
    if (upload == null || upload.getArchiveId() != archiveId) {
      return;
    }
    Topic topic = requireNonNull(metadata.findTopic(stream.topicId()));
    if (change.getVerified()) {
      ledger.uploadsByStreamId.remove(stream.streamId());
      if (change.getKeepsReplacedObjects()) {
        ledger.setDamage(
            ArchiveChange.newBuilder()
                .setStreamId(stream.streamId())
                .setArchiveId(stream.archiveId())
                .build());
      } else {
        ledger.addDeletion(topic, stream.getArchive(), metadata.elapsedNanos);
      }
      editor.updateStream(stream.withArchive(archiveId));
    } else {
      ledger.abandonUpload(topic, stream.streamId(), metadata.elapsedNanos);
    }
  }

  /** The objects must hold every record that the stream's runs promise. */
  private void adoptArchive(ClosedStream stream, long archiveId, ArchiveChange.Adopt adoption) {
    if (adoption.getEndPosition() < stream.endPosition()
        || adoption.getLostRunsList().stream().anyMatch(lost -> hasRecordsWithin(stream, lost))) {
      return;
    }
    ClosedStream archived = stream.withArchive(archiveId);
    editor.updateStream(
        adoption.getOnlyCopy() ? archived.withReplicas(List.of(), List.of()) : archived);
  }

  private static boolean hasRecordsWithin(ClosedStream stream, Snapshot.Run lost) {
    HashInterval interval = HashInterval.fromProto(lost.getInterval());
    return stream.runs().stream()
        .anyMatch(
            run ->
                !run.lost()
                    && run.interval().overlaps(interval)
                    && run.startPosition() < lost.getEndPosition()
                    && lost.getStartPosition() < run.endPosition());
  }
}
