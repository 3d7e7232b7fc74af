package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.BackupStore.PointKey;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.protocol.ClusterIds;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * Finds another running cluster that may name the objects of this one. Nothing tells which of the
 * two is a drill, so neither may delete them. It runs on the loop of {@code store}.
 */
record CompetingClusters(Backups backups, BackupStore store, ArchiveGenerations generations) {
  /**
   * Fails if a copy of this cluster's machines has recently written a point in its generation.
   *
   * @param ownNumbers the live and the retired series of the shard's log
   */
  CompletableFuture<Void> requireNoCopy(Set<Long> ownNumbers) {

    Set<Long> activeNumbers = new HashSet<>();
    return store
        .listSeries()
        .thenCompose(
            all ->
                AsyncSteps.runForEach(
                    all.stream()
                        .filter(each -> each.generation() == generations.getDirectoryRestoreId())
                        .map(BackupStore.Series::number)
                        .toList(),
                    1,
                    number ->
                        store
                            .listPoints(number)
                            .thenAccept(
                                points -> {
                                  if (hasRecentPoint(
                                      ownNumbers.contains(number)
                                          ? listDuplicates(points)
                                          : points)) {
                                    activeNumbers.add(number);
                                  }
                                })))
        .thenCompose(
            _ ->
                activeNumbers.isEmpty()
                    ? completedFuture(List.<SeriesNode>of())
                    : SeriesGraph.loadHeaders(store))
        .thenAccept(
            nodes -> {
              nodes.forEach(
                  node -> activeNumbers.removeIf(number -> endsSeries(node, number, ownNumbers)));
              if (!activeNumbers.isEmpty()) {
                throw createConflict(
                    "a copy of this cluster's machines writes to the same archive; run 'rangelog cluster restore' on the copy, or stop it");
              }
            });
  }

  /** Fails if another cluster has recently claimed the ownership of {@code source}. */
  CompletableFuture<Void> requireNoOtherOwner(RestoreSource source) {
    // A predecessor has passed its ownership on.
    Set<Long> ownIds =
        generations.laterGenerations().stream()
            .map(generation -> generation.getSource().getRequest().getSourceClusterId())
            .collect(Collectors.toCollection(HashSet::new));
    ownIds.add(store.archive().getClusterId());
    long windowNanos = Math.max(backups.getPinNanos(), backups.getSeriesNanos());
    return store
        .selectSource(source.getRequest())
        .listOwnerClaims()
        .thenAccept(
            claims -> {
              for (BackupStore.OwnerClaim claim : claims) {
                if (!ownIds.contains(claim.ownerId()) && isRecent(claim.timeNanos(), windowNanos)) {
                  throw createConflict(
                      "cluster %s has taken the ownership of cluster %s too; stop the one that you have abandoned"
                          .formatted(
                              ClusterIds.formatId(claim.ownerId()),
                              ClusterIds.formatId(source.getRequest().getSourceClusterId())));
                }
              }
            });
  }

  /**
   * Returns whether {@code node} shows that series {@code number} is no competitor: its writer has
   * declared a restore, or it is an ancestor that this shard has forgotten at a loss.
   */
  private static boolean endsSeries(SeriesNode node, long number, Set<Long> ownNumbers) {
    return node.header().getSupersededSeriesList().contains(number)
        || (!ownNumbers.contains(number)
            && ownNumbers.contains(node.getNumber())
            && node.findAncestorLimit(number).isPresent());
  }

  /** A snapshot with memory continues the series of its original, with the same point numbers. */
  private static List<PointKey> listDuplicates(List<PointKey> points) {
    return points.stream()
        .collect(Collectors.groupingBy(PointKey::getNumberPrefix))
        .values()
        .stream()
        .filter(group -> group.size() > 1)
        .flatMap(List::stream)
        .toList();
  }

  private boolean hasRecentPoint(List<PointKey> points) {
    return points.stream().anyMatch(point -> isRecent(point.timeNanos(), backups.getSeriesNanos()));
  }

  private boolean isRecent(long timeNanos, long windowNanos) {
    return Math.abs(store.loop().getWallClockNanos() - timeNanos) < windowNanos;
  }

  private static CompletionException createConflict(String message) {
    return new CompletionException(new IOException(message));
  }
}
