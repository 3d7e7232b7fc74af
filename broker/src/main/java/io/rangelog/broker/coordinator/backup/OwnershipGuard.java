package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits what {@code --take-ownership} deletes. A source that has written a point since the restore
 * still runs, whatever the operator has declared, and deletes its objects itself.
 */
public final class OwnershipGuard {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipGuard.class);

  /** The deletions that start within this time share one listing of the source's points. */
  private static final long MAX_CHECK_AGE_NANOS = 1_000_000_000;

  private record Check(long startNanos, CompletableFuture<Boolean> permitsDeletion) {}

  private final CoordinatorContext services;
  private final Backups backups;
  private final Map<Integer, Check> checksByGeneration = new HashMap<>();

  public OwnershipGuard(CoordinatorContext services, Backups backups) {
    this.services = services;
    this.backups = backups;
  }

  /**
   * Runs {@code deletion} of objects of {@code generation}, or succeeds without it if a cluster
   * that needs them still runs, or an operator has removed their cluster's prefix. Any thread may
   * call {@code deletion}.
   */
  public CompletableFuture<?> runIfOwned(int generation, Supplier<CompletableFuture<?>> deletion) {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    if (generations.findWriter(generation).isEmpty()) {
      return deletion.get();
    }
    Check check = checksByGeneration.get(generation);
    if (check == null || services.getElapsedNanos() - check.startNanos() > MAX_CHECK_AGE_NANOS) {
      check = new Check(services.getElapsedNanos(), checkSources(generations, generation));
      checksByGeneration.put(generation, check);
    }
    return check
        .permitsDeletion()
        .thenCompose(
            isPermitted ->
                isPermitted ? deletion.get().thenApply(_ -> true) : completedFuture(false));
  }

  /**
   * Deletes the backup from which {@code source} was restored, and the streams that only its later
   * points name. Other clusters with the source's ID keep theirs.
   */
  public static CompletableFuture<?> deleteBackup(
      BackupStore ownStore, RestoreSource source, Set<ArchiveRef> retainedArchives) {
    BackupStore store = ownStore.selectSource(source.getRequest());
    return SeriesGraph.loadGraph(store)
        .thenCompose(
            graph ->
                // Clusters on images of the same machines share a generation.
                graph.listChains(/* includesSuperseded= */ false).size() == 1
                    ? new SourceSweep(store, source, retainedArchives)
                        .deleteLaterArchives()
                        .thenApply(_ -> graph)
                    : completedFuture(graph))
        .thenCompose(
            graph ->
                graph
                    .findSeriesOfPoint(source.getPointKey())
                    // The chains of one branch have common ancestors.
                    .filter(series -> countChains(graph, series.branch()) <= 1)
                    .map(series -> store.deleteBranch(series).thenApply(_ -> true))
                    .orElseGet(() -> completedFuture(false)))
        .thenCompose(_ -> store.deleteRemainderIfUnlisted());
  }

  private static long countChains(SeriesGraph graph, long branch) {
    return graph.listChains(/* includesSuperseded= */ false).stream()
        .filter(chain -> chain.getBranch() == branch)
        .count();
  }

  /** Each later source has read the objects of {@code generation} too. */
  private CompletableFuture<Boolean> checkSources(ArchiveGenerations generations, int generation) {
    List<ArchiveGeneration> imports =
        generations.listSuccessors(generation).stream()
            .filter(ArchiveGeneration::hasSource)
            .toList();
    RestoreSource writer = generations.findWriter(generation).orElseThrow();
    return backups.runTask(
        services.metadata().getShard(),
        store ->
            isPrefixRemoved(store, writer)
                .thenCompose(
                    isRemoved ->
                        isRemoved
                            ? completedFuture(false)
                            : areSourcesGone(store, imports, generations)));
  }

  private static CompletableFuture<Boolean> areSourcesGone(
      BackupStore store, List<ArchiveGeneration> imports, ArchiveGenerations generations) {
    return AsyncSteps.mapEach(
            imports,
            1,
            each ->
                isPrefixRemoved(store, each.getSource())
                    .thenCompose(
                        isRemoved ->
                            isRemoved
                                ? completedFuture(true)
                                : isSourceGone(
                                    store,
                                    each.getSource(),
                                    generations.selectPredecessors(each.getId()))))
        .thenApply(results -> !results.contains(false));
  }

  /** Only the markers of this cluster in the source's store rule out an empty mount point. */
  private static CompletableFuture<Boolean> isPrefixRemoved(
      BackupStore store, RestoreSource source) {
    RestoreFromArchive ownPrefix =
        source.getRequest().toBuilder().setSourceClusterId(store.archive().getClusterId()).build();
    return store
        .selectSource(source.getRequest())
        .hasAnyMarker()
        .thenCompose(
            hasMarker ->
                hasMarker ? completedFuture(false) : store.selectSource(ownPrefix).hasAnyMarker());
  }

  private static CompletableFuture<Boolean> isSourceGone(
      BackupStore store, RestoreSource source, ArchiveGenerations sourceGenerations) {
    return SeriesGraph.loadGraph(store.selectSource(source.getRequest()))
        .thenApply(
            graph -> {
              long latestNanos =
                  graph.getLatestTimeNanos(series -> !isOrigin(series, sourceGenerations));
              if (latestNanos
                  <= Math.max(source.getPointTimeNanos(), source.getLatestPointTimeNanos())) {
                return true;
              }
              LOG.warn(
                  "Shard {} keeps the objects of cluster {} despite --take-ownership, because that cluster has written a restore point since the restore",
                  store.shard(),
                  ClusterIds.formatId(source.getRequest().getSourceClusterId()));
              return false;
            });
  }

  /**
   * Returns whether the source was restored from the data directories of the writer of {@code
   * series}, which therefore needs none of the source's own objects.
   */
  private static boolean isOrigin(BackupStore.Series series, ArchiveGenerations sourceGenerations) {
    int sourceId = sourceGenerations.getDirectoryRestoreId();
    return sourceId != 0
        && series.generation() != sourceId
        && sourceGenerations.containsId(series.generation());
  }
}
