package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupIndex;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and reads the restore points of one shard, on the loop of {@code store}. */
record PointLoader(BackupStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(PointLoader.class);
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  private record Branch(List<Long> series, long latestTimeNanos) {}

  static Stream<BackupExtent> listSnapshotExtents(RestorePoint point) {
    return point.getTopicsList().stream()
        .flatMap(topic -> topic.getProducerSnapshotsList().stream())
        .flatMap(snapshot -> snapshot.getExtentsList().stream());
  }

  /**
   * Returns the tails of the latest intact point of {@code series}, which has the highest first.
   */
  CompletableFuture<TailIndex> loadLatestTails(List<Long> series) {
    return findPoint(series, Long.MAX_VALUE, key -> loadIndexes(key.key()))
        .thenApply(found -> found.map(LoadedPoint::tails).orElseGet(TailIndex::new));
  }

  /** Returns the latest intact point up to {@code maxTimeNanos} whose objects are still pinned. */
  CompletableFuture<LoadedPoint> loadLatestPoint(RestoreFromArchive request, long maxTimeNanos) {
    TreeMap<Long, Branch> branchesById = new TreeMap<>();
    return store
        .listSeries()
        .thenCompose(
            series ->
                AsyncSteps.runForEach(
                    groupByBranch(series).entrySet(),
                    1,
                    branch ->
                        findPoint(
                                branch.getValue(),
                                Long.MAX_VALUE,
                                CompletableFuture::completedFuture)
                            .thenAccept(
                                latest ->
                                    latest.ifPresent(
                                        key ->
                                            branchesById.put(
                                                branch.getKey(),
                                                new Branch(branch.getValue(), key.timeNanos()))))))
        .thenCompose(
            _ -> {
              if (request.hasBranch()) {
                branchesById.keySet().retainAll(Set.of(request.getBranch()));
              }
              requireSingleBranch(branchesById);
              return findFirst(
                  branchesById.values().iterator(),
                  branch ->
                      loadPinnedPoint(branch.series(), branch.latestTimeNanos(), maxTimeNanos));
            })
        .thenApply(found -> found.orElseThrow(() -> createMissingPointError(maxTimeNanos)));
  }

  /** Only an operator knows which of them is a drill. */
  private static void requireSingleBranch(Map<Long, Branch> branchesById) {
    if (branchesById.size() > 1) {
      throw new IllegalArgumentException(
          "the source was also restored from its data directories, and 0 is the original; select "
              + branchesById.entrySet().stream()
                  .map(
                      branch ->
                          "--branch %d (until %s)"
                              .formatted(
                                  branch.getKey(),
                                  Instant.EPOCH.plusNanos(branch.getValue().latestTimeNanos())))
                  .collect(Collectors.joining(" or ")));
    }
  }

  /**
   * Also checks the producer snapshots and the newest blocks, without which no key accepts records.
   */
  CompletableFuture<LoadedPoint> loadPoint(String key) {
    return loadIndexes(key)
        .thenCompose(
            loaded -> {
              List<BackupExtent> streamExtents =
                  loaded.point().getTopicsList().stream()
                      .flatMap(topic -> topic.getBaseStreamsList().stream())
                      .toList();
              List<BackupExtent> checkedExtents =
                  Stream.concat(
                          listSnapshotExtents(loaded.point()),
                          loaded.tails().listTails().stream()
                              .flatMap(tail -> tail.getPartsList().reversed().stream().limit(1))
                              .map(BackupTail.Part::getExtent))
                      .toList();
              return AsyncSteps.runForEach(
                      checkedExtents, MAX_CONCURRENT_READ_COUNT, store::readExtent)
                  .thenCompose(
                      _ ->
                          AsyncSteps.runForEach(
                              streamExtents,
                              MAX_CONCURRENT_READ_COUNT,
                              extent ->
                                  store
                                      .readExtent(extent)
                                      .thenAccept(
                                          bytes -> loaded.streamsByExtent().put(extent, bytes))))
                  .thenApply(_ -> loaded);
            });
  }

  private CompletableFuture<Optional<LoadedPoint>> loadPinnedPoint(
      List<Long> series, long latestTimeNanos, long maxTimeNanos) {
    return findPoint(series, maxTimeNanos, key -> loadPoint(key.key()))
        .thenApply(
            found ->
                found.filter(
                    loaded ->
                        latestTimeNanos - loaded.point().getTimeNanos()
                            <= loaded.point().getPinNanos()));
  }

  private IllegalArgumentException createMissingPointError(long maxTimeNanos) {
    return new IllegalArgumentException(
        "cluster %s has no usable restore point of shard %d%s"
            .formatted(
                ClusterIds.formatId(store.archive().getClusterId()),
                store.shard(),
                maxTimeNanos == Long.MAX_VALUE
                    ? ""
                    : " at " + Instant.EPOCH.plusNanos(maxTimeNanos)));
  }

  private CompletableFuture<LoadedPoint> loadIndexes(String key) {
    return store
        .readPoint(key)
        .thenCompose(
            point -> {
              LoadedPoint loaded =
                  new LoadedPoint(key, point, new TailIndex(), new ArrayList<>(), new HashMap<>());
              return AsyncSteps.runForEach(
                      point.getBaseIndexesList(),
                      1,
                      extent ->
                          store
                              .readExtent(extent)
                              .thenAccept(
                                  bytes ->
                                      addIndex(
                                          loaded, Messages.parse(BackupIndex.parser(), bytes))))
                  .thenApply(
                      _ -> {
                        addIndex(loaded, point.getChangedIndex());
                        Set<Long> streamIds =
                            point.getChangedIndex().getTailsList().stream()
                                .map(BackupTail::getStreamId)
                                .collect(Collectors.toSet());
                        loaded.tails().removeTails(tail -> !streamIds.contains(tail.getStreamId()));
                        return loaded;
                      });
            });
  }

  private static void addIndex(LoadedPoint loaded, BackupIndex index) {
    index.getTailsList().forEach(loaded.tails()::addTail);
    loaded.deletions().addAll(index.getDeletionsList());
  }

  private static Map<Long, List<Long>> groupByBranch(List<BackupStore.Series> series) {
    return series.stream()
        .filter(each -> !hasOutdatedBranch(each, series))
        .collect(
            Collectors.groupingBy(
                BackupStore.Series::branch,
                TreeMap::new,
                Collectors.mapping(BackupStore.Series::number, Collectors.toList())));
  }

  /** A restored shard may write a point before its coordinator has learned the new branch. */
  private static boolean hasOutdatedBranch(
      BackupStore.Series series, List<BackupStore.Series> all) {
    return all.stream()
            .anyMatch(
                later ->
                    later.number() > series.number()
                        && later.generation() == series.generation()
                        && later.branch() != series.branch())
        && all.stream()
            .anyMatch(
                earlier ->
                    earlier.number() < series.number()
                        && earlier.branch() == series.branch()
                        && earlier.generation() != series.generation());
  }

  /** Returns the result of {@code loader} for the latest point in which it finds no damage. */
  private <T> CompletableFuture<Optional<T>> findPoint(
      List<Long> series,
      long maxTimeNanos,
      Function<BackupStore.PointKey, CompletableFuture<T>> loader) {
    return findFirst(
        series.iterator(),
        number ->
            store
                .listPoints(number)
                .thenCompose(
                    keys ->
                        findFirst(
                            keys.stream().filter(key -> key.timeNanos() <= maxTimeNanos).iterator(),
                            key ->
                                loader
                                    .apply(key)
                                    .thenApply(Optional::of)
                                    .exceptionallyCompose(
                                        failure -> skipIfDamaged(key, failure)))));
  }

  private static <T> CompletableFuture<Optional<T>> skipIfDamaged(
      BackupStore.PointKey key, Throwable failure) {
    if (!ArchiveStore.isDamage(failure)) {
      return failedFuture(failure);
    }
    LOG.warn("Skipping restore point {}: {}", key.key(), ArchiveStore.describeFailure(failure));
    return completedFuture(Optional.empty());
  }

  private static <I, T> CompletableFuture<Optional<T>> findFirst(
      Iterator<I> items, Function<I, CompletableFuture<Optional<T>>> search) {
    return items.hasNext()
        ? search
            .apply(items.next())
            .thenCompose(
                found -> found.isPresent() ? completedFuture(found) : findFirst(items, search))
        : completedFuture(Optional.empty());
  }
}
