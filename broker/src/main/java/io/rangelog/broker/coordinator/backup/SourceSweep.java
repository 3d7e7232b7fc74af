package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.RestoreSource;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the streams that an owned source has archived after the restore's point. No metadata of
 * the restored cluster names them, so they would outlive their retention.
 *
 * @param store of the source, which must be the only cluster with its ID
 * @param retainedArchives those that the restored cluster names, which a rebuild may have adopted
 */
record SourceSweep(BackupStore store, RestoreSource source, Set<ArchiveRef> retainedArchives) {
  private static final int MAX_CONCURRENT_DELETION_COUNT = 4;

  /** Deletes nothing without the point, which alone tells what the restore has imported. */
  CompletableFuture<?> deleteLaterArchives() {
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
                    archive -> store.archive().deleteByManifest(store.loop(), archive)));
  }
}
