package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.coordinator.backup.SeriesGraph.Chain;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupIndex;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.ImportRecord;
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

  /**
   * The point from which a restore starts.
   *
   * @param latestTimeNanos of the latest point of any cluster with the source's ID
   */
  record Selection(LoadedPoint loaded, long latestTimeNanos, boolean hasDamagedRecords) {}

  static Stream<BackupExtent> listSnapshotExtents(RestorePoint point) {
    return point.getTopicsList().stream()
        .flatMap(topic -> topic.getProducerSnapshotsList().stream())
        .flatMap(snapshot -> snapshot.getExtentsList().stream());
  }

  static Stream<BackupExtent> listTailExtents(List<BackupTail> tails) {
    return tails.stream()
        .flatMap(tail -> tail.getPartsList().stream())
        .map(BackupTail.Part::getExtent);
  }

  /**
   * Returns the tails of the latest intact point of {@code series}, which has the highest first. An
   * unreadable point gives no tails, so they are uploaded again.
   */
  CompletableFuture<TailIndex> loadLatestTails(List<Long> series) {
    return BackupStore.ignoreIfUnreadable(
            findFirst(
                series.iterator(),
                number ->
                    store
                        .listPoints(number)
                        .thenCompose(keys -> findIntact(keys.stream(), this::loadIndexes))))
        .thenApply(found -> found.map(LoadedPoint::tails).orElseGet(TailIndex::new));
  }

  /**
   * Returns the latest intact point up to {@code maxTimeNanos} whose objects are still pinned. If
   * all share a damaged block, it returns the latest usable one, which saves the other streams.
   */
  CompletableFuture<Selection> loadLatestPoint(
      RestoreFromArchive request, long maxTimeNanos, ExtentChecks checks) {
    return SeriesGraph.loadGraph(store)
        .thenCompose(
            graph -> {
              List<Chain> chains =
                  graph.listChains(/* includesSuperseded= */ maxTimeNanos != Long.MAX_VALUE);
              long latestTimeNanos = graph.getLatestTimeNanos(_ -> true);
              Optional<Chain> chain = ChainSelection.selectChain(chains, request);
              return findFirst(
                      List.of(false, true).iterator(),
                      allowsDamage ->
                          loadPinnedPoint(
                                  chain.orElseThrow(
                                      () -> createMissingPointError(graph, maxTimeNanos)),
                                  maxTimeNanos,
                                  key ->
                                      allowsDamage
                                          ? loadUsablePoint(key, checks)
                                          : loadIntactPoint(key, checks))
                              .thenApply(
                                  found ->
                                      found.map(
                                          loaded ->
                                              new Selection(
                                                  loaded, latestTimeNanos, allowsDamage))))
                  .thenApply(
                      found ->
                          found.orElseThrow(() -> createMissingPointError(graph, maxTimeNanos)));
            });
  }

  /**
   * Returns {@code committed_elapsed_nanos} of the last intact point of each of {@code nodes}, by
   * series. It omits a series whose point is unreadable.
   */
  CompletableFuture<Map<Long, Long>> readLastElapsedNanos(List<SeriesNode> nodes) {
    Map<Long, Long> nanosBySeries = new HashMap<>();
    return AsyncSteps.runForEach(
            nodes,
            MAX_CONCURRENT_READ_COUNT,
            node ->
                BackupStore.ignoreIfUnreadable(findIntact(node.points().stream(), store::readPoint))
                    .thenAccept(
                        found ->
                            found.ifPresent(
                                point ->
                                    nanosBySeries.put(
                                        node.getNumber(), point.getCommittedElapsedNanos()))))
        .thenApply(_ -> nanosBySeries);
  }

  /**
   * Also checks the producer snapshots and the newest blocks, without which no key accepts records.
   */
  CompletableFuture<LoadedPoint> loadUsablePoint(String key, ExtentChecks checks) {
    return loadStreams(key)
        .thenCompose(
            loaded ->
                checkExtents(
                    loaded,
                    Stream.concat(
                        listSnapshotExtents(loaded.point()),
                        loaded.tails().listTails().stream()
                            .flatMap(tail -> tail.getPartsList().reversed().stream().limit(1))
                            .map(BackupTail.Part::getExtent)),
                    checks));
  }

  private CompletableFuture<LoadedPoint> loadIntactPoint(String key, ExtentChecks checks) {
    return loadUsablePoint(key, checks)
        .thenCompose(
            loaded -> checkExtents(loaded, listTailExtents(loaded.tails().listTails()), checks));
  }

  private CompletableFuture<LoadedPoint> checkExtents(
      LoadedPoint loaded, Stream<BackupExtent> extents, ExtentChecks checks) {
    return checks.checkExtents(store, extents).thenApply(_ -> loaded);
  }

  /** Returns the first of {@code keys} whose list of streams is intact. It reads no record. */
  CompletableFuture<Optional<LoadedPoint>> loadStreamList(Stream<BackupStore.PointKey> keys) {
    return findIntact(keys, this::loadStreams);
  }

  private CompletableFuture<LoadedPoint> loadStreams(String key) {
    return loadIndexes(key)
        .thenCompose(
            loaded ->
                AsyncSteps.runForEach(
                        loaded.point().getTopicsList().stream()
                            .flatMap(topic -> topic.getBaseStreamsList().stream())
                            .toList(),
                        MAX_CONCURRENT_READ_COUNT,
                        extent ->
                            store
                                .readExtent(extent)
                                .thenAccept(bytes -> loaded.streamsByExtent().put(extent, bytes)))
                    .thenApply(_ -> loaded));
  }

  private CompletableFuture<Optional<LoadedPoint>> loadPinnedPoint(
      Chain chain, long maxTimeNanos, Function<String, CompletableFuture<LoadedPoint>> loader) {
    return findIntact(TimeSelection.selectPoints(chain.listPoints().toList(), maxTimeNanos), loader)
        .thenApply(
            found ->
                found.filter(
                    loaded ->
                        chain.getEnd().getLatestTimeNanos() - loaded.point().getTimeNanos()
                            <= loaded.point().getPinNanos()));
  }

  private IllegalArgumentException createMissingPointError(SeriesGraph graph, long maxTimeNanos) {
    return new IllegalArgumentException(
        "cluster %s has no usable restore point of shard %d%s%s"
            .formatted(
                ClusterIds.formatId(store.archive().getClusterId()),
                store.shard(),
                maxTimeNanos == Long.MAX_VALUE
                    ? ""
                    : " at " + Instant.EPOCH.plusNanos(maxTimeNanos),
                graph
                    .findImportRecord()
                    .map(ImportRecord::getRequest)
                    .map(
                        source ->
                            "; the backup from before its own restore is at --from '%s' --source-cluster %s"
                                .formatted(
                                    source.getUri(),
                                    ClusterIds.formatId(source.getSourceClusterId())))
                    .orElse("")));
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

  /** Returns the result of {@code loader} for the first point in which it finds no damage. */
  private static <T> CompletableFuture<Optional<T>> findIntact(
      Stream<BackupStore.PointKey> keys, Function<String, CompletableFuture<T>> loader) {
    return findFirst(
        keys.iterator(),
        key ->
            loader
                .apply(key.key())
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> skipIfDamaged(key, failure)));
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
