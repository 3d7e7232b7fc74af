package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.ArchiveUpload;
import io.rangelog.broker.metadata.proto.Snapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a shard that no closed stream names: running uploads, and archives that are to be
 * deleted. Only an entry here permits a deletion.
 *
 * <p>Each restore from data directories starts a <i>generation</i>, with a prefix of its own. The
 * original cluster may still run, so the objects of earlier generations are read but never deleted.
 */
public final class ArchiveLedger {
  final Map<Long, ArchiveUpload> uploadsByStreamId = new LinkedHashMap<>();
  final Map<ArchiveRef, ArchiveDeletion> deletionsByArchive = new LinkedHashMap<>();

  /** The generations after the first, which is 0. The present one is last. */
  final List<ArchiveGeneration> laterGenerations = new ArrayList<>();

  public Collection<ArchiveUpload> getUploads() {
    return Collections.unmodifiableCollection(uploadsByStreamId.values());
  }

  public @Nullable ArchiveUpload findUpload(long streamId) {
    return uploadsByStreamId.get(streamId);
  }

  /** Returns the oldest first. */
  public Collection<ArchiveDeletion> getDeletions() {
    return Collections.unmodifiableCollection(deletionsByArchive.values());
  }

  public boolean isDiscarded(ArchiveRef archive) {
    return deletionsByArchive.containsKey(archive);
  }

  public int getGeneration() {
    return laterGenerations.isEmpty() ? 0 : laterGenerations.getLast().getId();
  }

  public List<ArchiveGeneration> getLaterGenerations() {
    return Collections.unmodifiableList(laterGenerations);
  }

  void startGeneration(int id, long restorePosition) {
    laterGenerations.add(
        ArchiveGeneration.newBuilder().setId(id).setRestorePosition(restorePosition).build());
    uploadsByStreamId.clear();
    deletionsByArchive.clear();
  }

  /** Gives up the archive and the upload of a stream that is deleted, or whose records change. */
  void discardObjects(Topic topic, ClosedStream stream, long elapsedNanos) {
    addDeletion(topic, stream.getArchive(), elapsedNanos);
    abandonUpload(topic, stream.streamId(), elapsedNanos);
  }

  void abandonUpload(Topic topic, long streamId, long elapsedNanos) {
    ArchiveUpload upload = uploadsByStreamId.remove(streamId);
    if (upload != null) {
      addDeletion(topic, new ArchiveRef(streamId, upload.getArchiveId()), elapsedNanos);
    }
  }

  void addDeletion(Topic topic, ArchiveRef archive, long elapsedNanos) {
    if (archive.archiveId() != 0 && archive.getGeneration() == getGeneration()) {
      deletionsByArchive.put(
          archive,
          ArchiveDeletion.newBuilder()
              .setStreamId(archive.streamId())
              .setArchiveId(archive.archiveId())
              .setTopicName(topic.getName())
              .setTopicId(topic.getTopicId())
              .setElapsedNanos(elapsedNanos)
              .build());
    }
  }

  Snapshot.Archive toProto() {
    return Snapshot.Archive.newBuilder()
        .addAllUploads(getUploads())
        .addAllDeletions(getDeletions())
        .addAllLaterGenerations(laterGenerations)
        .build();
  }

  void restoreState(Snapshot.Archive state) {
    state.getUploadsList().forEach(upload -> uploadsByStreamId.put(upload.getStreamId(), upload));
    for (ArchiveDeletion deletion : state.getDeletionsList()) {
      deletionsByArchive.put(
          new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId()), deletion);
    }
    laterGenerations.addAll(state.getLaterGenerationsList());
  }
}
