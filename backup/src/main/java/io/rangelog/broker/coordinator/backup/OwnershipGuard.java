package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard from deleting what another running cluster needs. A source that has written a point
 * since the restore still runs, despite {@code --take-ownership}, and deletes its objects itself.
 */
public final class OwnershipGuard {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipGuard.class);

  /** The deletions that start within this time share one listing of the source's points. */
  private static final long MAX_CHECK_AGE_NANOS = 1_000_000_000;

  /** The rest of the pin allows for the skew between the clocks of two clusters. */
  private static final int PIN_PERCENT = 90;

  private static final int CHECKS_PER_SERIES = 6;
  private static final int FAILED_CHECKS_PER_SERIES = 120;

  private record Check(long startNanos, CompletableFuture<Boolean> permitsDeletion) {}

  private final CoordinatorContext services;
  private final Backups backups;
  private final Map<Integer, Check> checksByGeneration = new HashMap<>();
  private @Nullable Check copyCheck;

  public OwnershipGuard(CoordinatorContext services, Backups backups) {
    this.services = services;
    this.backups = backups;
  }

  /**
   * Runs {@code deletion} of objects of {@code generation}, or succeeds without it if a cluster
   * that needs them still runs, or an operator has removed their cluster's prefix. It fails while
   * one of the {@link CompetingClusters} runs. Any thread may call {@code deletion}.
   */
  public CompletableFuture<?> runIfOwned(int generation, Supplier<CompletableFuture<?>> deletion) {
    ArchiveGenerations generations = services.metadata().getArchiveLedger().getGenerations();
    return checkCopies(generations)
        .thenCombine(checkOwnership(generations, generation), Boolean::logicalAnd)
        .thenCompose(
            isPermitted ->
                isPermitted ? deletion.get().thenApply(_ -> true) : completedFuture(false));
  }

  /** A copy's own deletions are due only after a whole pin, so a passed check lasts for long. */
  private CompletableFuture<Boolean> checkCopies(ArchiveGenerations generations) {
    Check check = copyCheck;
    if (check == null
        || services.getElapsedNanos() - check.startNanos()
            > (check.permitsDeletion().isCompletedExceptionally()
                ? backups.getSeriesNanos() / FAILED_CHECKS_PER_SERIES
                : backups.getSeriesNanos() / CHECKS_PER_SERIES)) {
      ArchiveLedger ledger = services.metadata().getArchiveLedger();
      Set<Long> ownNumbers = new HashSet<>(ledger.getLiveSeries().keySet());
      ledger.getDeletions().stream()
          .filter(entry -> entry.getTopicName().isEmpty())
          .forEach(entry -> ownNumbers.add(ShardIds.getLocalId(entry.getStreamId())));
      check =
          new Check(
              services.getElapsedNanos(),
              backups.runTask(
                  services.metadata().getShard(),
                  store ->
                      new CompetingClusters(backups, store, generations)
                          .requireNoCopy(ownNumbers)
                          .thenApply(_ -> true)));
      copyCheck = check;
    }
    return check.permitsDeletion();
  }

  private CompletableFuture<Boolean> checkOwnership(
      ArchiveGenerations generations, int generation) {
    if (generations.findWriter(generation).isEmpty()) {
      return completedFuture(true);
    }
    Check check = checksByGeneration.get(generation);
    if (check == null || services.getElapsedNanos() - check.startNanos() > MAX_CHECK_AGE_NANOS) {
      check = new Check(services.getElapsedNanos(), checkSources(generations, generation));
      checksByGeneration.put(generation, check);
    }
    return check.permitsDeletion();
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
                            : new CompetingClusters(backups, store, generations)
                                .requireNoOtherOwner(writer)
                                .thenCompose(_ -> areSourcesGone(store, imports, generations))));
  }

  private CompletableFuture<Boolean> areSourcesGone(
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

  /**
   * Only this cluster's markers or its claim in the source's store rule out an empty mount point.
   */
  private static CompletableFuture<Boolean> isPrefixRemoved(
      BackupStore store, RestoreSource source) {
    RestoreFromArchive ownPrefix =
        source.getRequest().toBuilder().setSourceClusterId(store.archive().getClusterId()).build();
    return store
        .selectSource(source.getRequest())
        .hasAnyMarker()
        .thenCompose(
            hasMarker ->
                hasMarker
                    ? completedFuture(false)
                    : store
                        .selectSource(ownPrefix)
                        .hasAnyMarker()
                        .thenCombine(
                            store.selectSource(source.getRequest()).listOwnerClaims(),
                            (hasOwnMarker, claims) ->
                                hasOwnMarker
                                    || claims.stream()
                                        .anyMatch(
                                            claim ->
                                                claim.ownerId()
                                                    == store.archive().getClusterId())));
  }

  private CompletableFuture<Boolean> isSourceGone(
      BackupStore store, RestoreSource source, ArchiveGenerations sourceGenerations) {
    return SeriesGraph.loadGraph(store.selectSource(source.getRequest()))
        .thenApply(
            graph -> {
              long latestNanos =
                  graph.getLatestTimeNanos(series -> !isOrigin(series, sourceGenerations));
              // Feature version 0.3 does not record the latest point, but the restore is a pin ago.
              boolean precedesRestore =
                  source.getLatestPointTimeNanos() == 0
                      && store.loop().getWallClockNanos() - latestNanos
                          > backups.getPinNanos() * PIN_PERCENT / 100;
              if (precedesRestore
                  || latestNanos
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
