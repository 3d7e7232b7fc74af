package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.ArchiveUpload;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.BackupTime;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.ShardIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a shard that no closed stream names: running uploads, and archives that are to be
 * deleted. Only an entry here permits a deletion.
 *
 * <p>Each restore starts a <i>generation</i>, with a prefix of its own. The original cluster may
 * still run, so the objects of earlier generations are read but never deleted, unless the restore
 * has taken their ownership.
 *
 * <p>The objects of the backup are grouped in <i>series</i>, which are deleted whole.
 */
public final class ArchiveLedger {
  final Map<Long, ArchiveUpload> uploadsByStreamId = new LinkedHashMap<>();
  final Map<ArchiveRef, ArchiveDeletion> deletionsByArchive = new LinkedHashMap<>();
  private final Map<ArchiveRef, ArchiveChange> damageByArchive = new LinkedHashMap<>();

  /** The generations after the first, which is 0. The present one is last. */
  final List<ArchiveGeneration> laterGenerations = new ArrayList<>();

  final NavigableMap<Long, Long> startNanosBySeries = new TreeMap<>();
  final Map<Long, BackupChange.OpenTopic> importsByTopicId = new TreeMap<>();
  long lastSeries;
  @Nullable RestoreSource runningRestore;
  @Nullable BackupTime backupTime;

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

  /** Returns the archives whose objects were missing or corrupt at their latest check. */
  public Map<ArchiveRef, ArchiveChange> getDamage() {
    return Collections.unmodifiableMap(damageByArchive);
  }

  public int getGeneration() {
    return getGenerations().getPresentId();
  }

  public ArchiveGenerations getGenerations() {
    return new ArchiveGenerations(getLaterGenerations());
  }

  /** Returns the start, in elapsed time, of each series of the backup that is not retired. */
  public NavigableMap<Long, Long> getLiveSeries() {
    return Collections.unmodifiableNavigableMap(startNanosBySeries);
  }

  /**
   * Returns the source from which the shard is being filled. Its topics are incomplete meanwhile.
   */
  public Optional<RestoreSource> findRunningRestore() {
    return Optional.ofNullable(runningRestore);
  }

  /** Returns, by topic ID, the source's producer state that no majority is known to have. */
  public Map<Long, BackupChange.OpenTopic> getProducerImports() {
    return Collections.unmodifiableMap(importsByTopicId);
  }

  /** Returns the time of the latest restore point that is known to be stored. */
  public Optional<BackupTime> findBackupTime() {
    return Optional.ofNullable(backupTime);
  }

  public List<ArchiveGeneration> getLaterGenerations() {
    return Collections.unmodifiableList(laterGenerations);
  }

  void startGeneration(int id, long restorePosition) {
    laterGenerations.add(
        ArchiveGeneration.newBuilder().setId(id).setRestorePosition(restorePosition).build());
    uploadsByStreamId.clear();
    deletionsByArchive.clear();
    startNanosBySeries.clear();
  }

  void retireSeries(int shard, long series, long elapsedNanos) {
    if (startNanosBySeries.remove(series) != null) {
      putDeletion(
          ArchiveDeletion.newBuilder()
              .setStreamId(ShardIds.createId(shard, series))
              .setArchiveId(ArchiveRef.fromParts(0, getGeneration(), 1).archiveId())
              .setElapsedNanos(elapsedNanos)
              .build());
    }
  }

  void setDamage(ArchiveChange change) {
    ArchiveRef archive = new ArchiveRef(change.getStreamId(), change.getArchiveId());
    if (change.getSetDamage().hasError()) {
      damageByArchive.put(archive, change);
    } else {
      damageByArchive.remove(archive);
    }
  }

  void putDeletion(ArchiveDeletion deletion) {
    deletionsByArchive.put(
        new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId()), deletion);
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
    if (archive.archiveId() != 0 && getGenerations().isDeletable(archive.getGeneration())) {
      putDeletion(
          ArchiveDeletion.newBuilder()
              .setStreamId(archive.streamId())
              .setArchiveId(archive.archiveId())
              .setTopicName(topic.getName())
              .setTopicId(topic.getTopicId())
              .setElapsedNanos(elapsedNanos)
              .build());
    }
    damageByArchive.remove(archive);
  }

  Snapshot.Archive toProto() {
    Snapshot.Archive.Builder state = Snapshot.Archive.newBuilder().setLastSeries(lastSeries);
    startNanosBySeries.forEach((series, nanos) -> state.addLiveSeries(series).addLiveSeries(nanos));
    state.addAllProducerImports(importsByTopicId.values());
    findRunningRestore().ifPresent(state::setRunningRestore);
    findBackupTime().ifPresent(state::setBackupTime);
    return state
        .addAllUploads(getUploads())
        .addAllDeletions(getDeletions())
        .addAllDamage(damageByArchive.values())
        .addAllLaterGenerations(laterGenerations)
        .build();
  }

  void restoreState(Snapshot.Archive state) {
    state.getUploadsList().forEach(upload -> uploadsByStreamId.put(upload.getStreamId(), upload));
    state.getDeletionsList().forEach(this::putDeletion);
    state.getDamageList().forEach(this::setDamage);
    lastSeries = state.getLastSeries();
    for (int index = 0; index < state.getLiveSeriesCount(); index += 2) {
      startNanosBySeries.put(state.getLiveSeries(index), state.getLiveSeries(index + 1));
    }
    state.getProducerImportsList().forEach(each -> importsByTopicId.put(each.getTopicId(), each));
    runningRestore = state.hasRunningRestore() ? state.getRunningRestore() : null;
    backupTime = state.hasBackupTime() ? state.getBackupTime() : null;
    laterGenerations.addAll(state.getLaterGenerationsList());
  }
}
