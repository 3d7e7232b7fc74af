package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.ShardIds;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Deletes the streams that an owned source has archived after the restore's point, and its
 * interrupted uploads. No metadata of the restored cluster names them, so they would outlive their
 * retention.
 *
 * @param store of the source, which must be the only cluster with its ID
 * @param retainedArchives those that the restored cluster names, which a rebuild may have adopted
 */
record SourceSweep(BackupStore store, RestoreSource source, Set<ArchiveRef> retainedArchives) {
  private static final int MAX_CONCURRENT_DELETION_COUNT = 4;
  private static final long IDS_PER_LISTING = 1 << Short.SIZE;

  /** Deletes nothing without the point, which alone tells what the restore has imported. */
  CompletableFuture<?> deleteLaterArchives() {
    if (source.getEarlierPointsList().stream().anyMatch(point -> point.getKey().isEmpty())) {
      // The archives of an omitted topic may hold a long history, which DuckDB can still read.
      return completedFuture(null);
    }
    return new PointLoader(store)
        .loadSourcePoint(source)
        .thenCompose(this::deleteUnnamedArchives)
        .exceptionallyCompose(
            failure ->
                ArchiveStore.isDamage(failure) || ArchiveStore.isUnreadable(failure)
                    ? completedFuture(null)
                    : failedFuture(failure));
  }

  private CompletableFuture<Void> deleteUnnamedArchives(LoadedPoint loaded) {
    Set<ArchiveRef> namedArchives = new HashSet<>(retainedArchives);
    namedArchives.addAll(
        ArchiveChecks.listArchives(
            loaded.point().getTopicsList().stream().flatMap(loaded::listStreams)));
    return store
        .archive()
        .listArchives(store.loop(), store.shard(), loaded.getGenerations().getPresentId())
        .thenCompose(
            listed ->
                AsyncSteps.runForEach(
                        listed.stream()
                            .filter(
                                archive ->
                                    !archive.isRestoredTail() && !namedArchives.contains(archive))
                            .toList(),
                        MAX_CONCURRENT_DELETION_COUNT,
                        archive -> store.archive().deleteByManifest(store.loop(), archive))
                    .thenCompose(_ -> deleteInterruptedUploads(loaded, listed, namedArchives)));
  }

  /**
   * Such an upload has no manifest. Its stream was unarchived at the point or is later, so the
   * listings cover only the IDs near those, and not the whole history.
   */
  private CompletableFuture<Void> deleteInterruptedUploads(
      LoadedPoint loaded, List<ArchiveRef> listed, Set<ArchiveRef> namedArchives) {
    int generation = loaded.getGenerations().getPresentId();
    long pointId =
        ShardIds.createId(store.shard(), loaded.point().getShard().getLastStreamNumber());
    long lastId = listed.stream().mapToLong(ArchiveRef::streamId).reduce(pointId, Math::max);
    return AsyncSteps.runForEach(
        loaded.point().getTopicsList(),
        MAX_CONCURRENT_DELETION_COUNT,
        topic ->
            AsyncSteps.runForEach(
                Stream.of(
                        loaded
                            .listStreams(topic)
                            .filter(
                                stream ->
                                    stream.getArchiveId() == 0
                                        || new ArchiveRef(
                                                stream.getStreamId(), stream.getArchiveId())
                                            .isRestoredTail())
                            .map(Snapshot.ClosedStream::getStreamId),
                        listed.stream().map(ArchiveRef::streamId).filter(id -> id > pointId),
                        Stream.of(pointId, lastId + IDS_PER_LISTING))
                    .flatMap(Function.identity())
                    .map(id -> id & -IDS_PER_LISTING)
                    .distinct()
                    .toList(),
                1,
                id ->
                    store
                        .archive()
                        .deleteNearbyObjects(
                            store.loop(),
                            topic.getHeader().getName(),
                            topic.getHeader().getTopicId(),
                            ArchiveRef.fromParts(id, generation, 1),
                            namedArchives::contains)));
  }
}
