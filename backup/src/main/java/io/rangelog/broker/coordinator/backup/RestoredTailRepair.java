package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.RestoreSource;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the manifest of a restored tail again. Only one broker has seen it, possibly in a copy of
 * the store, and the source's point still has its content.
 */
public final class RestoredTailRepair {
  /** The repairs within this time share one read of the source's point. */
  private static final long CACHE_NANOS = 10_000_000_000L;

  private final CoordinatorContext services;
  private final Backups backups;

  // Only the loop of the backups uses these.
  private @Nullable RestoreSource loadedSource;
  private CompletableFuture<TailIndex> loadedTails = completedFuture(new TailIndex());

  public RestoredTailRepair(CoordinatorContext services, Backups backups) {
    this.services = services;
    this.backups = backups;
  }

  /** Returns false if {@code archive} is no tail of this cluster, or its source's point is gone. */
  public CompletableFuture<Boolean> writeManifest(ArchiveRef archive) {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    Optional<RestoreSource> source = generations.findSource(archive.getGeneration());
    if (!archive.isRestoredTail()
        || source.isEmpty()
        || generations.findWriter(archive.getGeneration()).isPresent()) {
      return completedFuture(false);
    }
    return backups.runTask(
        services.metadata().getShard(),
        store -> {
          BackupStore sourceStore = store.selectSource(source.get().getRequest());
          return loadTails(sourceStore, source.get())
              .thenApply(tails -> tails.getTail(archive.streamId()))
              .thenCompose(
                  tail ->
                      tail.getStreamId() == 0
                          ? completedFuture(false)
                          : store
                              .writeTailManifest(archive, sourceStore, tail)
                              .thenApply(_ -> true))
              .exceptionallyCompose(
                  failure ->
                      ArchiveStore.isDamage(failure) || ArchiveStore.isUnreadable(failure)
                          ? completedFuture(false)
                          : failedFuture(failure));
        });
  }

  private CompletableFuture<TailIndex> loadTails(BackupStore sourceStore, RestoreSource source) {
    if (!Objects.equals(source, loadedSource) || loadedTails.isCompletedExceptionally()) {
      loadedSource = source;
      loadedTails =
          new PointLoader(sourceStore).loadSourcePoint(source).thenApply(LoadedPoint::tails);
      sourceStore.loop().schedule(CACHE_NANOS, this::discardTails);
    }
    return loadedTails;
  }

  private void discardTails() {
    loadedSource = null;
    loadedTails = completedFuture(new TailIndex());
  }
}
