package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.proto.BackupIndex;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and reads the restore points of one shard, on the loop of {@code store}. */
record PointLoader(BackupStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(PointLoader.class);
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  static Stream<BackupExtent> listSnapshotExtents(RestorePoint.Topic topic) {
    return topic.getProducerSnapshotsList().stream()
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
   * Returns the shard's elapsed time in the first intact one of {@code keys}, if that is readable.
   */
  CompletableFuture<Optional<Long>> readElapsedNanos(Stream<BackupStore.PointKey> keys) {
    return BackupStore.ignoreIfUnreadable(findIntact(keys, store::readPoint))
        .thenApply(found -> found.map(point -> point.getShard().getElapsedNanos()));
  }

  /** Returns what the restore from {@code source} imports. It reads no record. */
  CompletableFuture<LoadedPoint> loadSourcePoint(RestoreSource source) {
    CompletableFuture<LoadedPoint> result = loadStreams(source.getPointKey());
    for (RestoreSource.EarlierPoint entry : source.getEarlierPointsList()) {
      result =
          result.thenCompose(
              loaded ->
                  (entry.getKey().isEmpty()
                          ? completedFuture(
                              createWithoutBase("", RestorePoint.getDefaultInstance()))
                          : loadStreams(entry.getKey()))
                      .thenApply(
                          earlier ->
                              loaded.replaceTopics(
                                  new HashSet<>(entry.getTopicIdsList()), earlier)));
    }
    return result;
  }

  /** Returns the first of {@code keys} whose list of streams is intact. It reads no record. */
  CompletableFuture<Optional<LoadedPoint>> loadStreamList(Stream<BackupStore.PointKey> keys) {
    return findIntact(keys, this::loadStreams);
  }

  /** Returns no point if it is damaged, or if {@code filter} rejects it before its base is read. */
  CompletableFuture<Optional<LoadedPoint>> loadStreamsIf(
      BackupStore.PointKey key, Predicate<RestorePoint> filter) {
    return store
        .readPoint(key.key())
        .thenCompose(
            point ->
                filter.test(point)
                    ? loadStreams(key.key(), point).thenApply(Optional::of)
                    : completedFuture(Optional.<LoadedPoint>empty()))
        .exceptionallyCompose(failure -> skipIfDamaged(key, failure));
  }

  private CompletableFuture<LoadedPoint> loadStreams(String key) {
    return store.readPoint(key).thenCompose(point -> loadStreams(key, point));
  }

  private CompletableFuture<LoadedPoint> loadStreams(String key, RestorePoint point) {
    return loadIndexes(key, point)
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

  private CompletableFuture<LoadedPoint> loadIndexes(String key) {
    return store.readPoint(key).thenCompose(point -> loadIndexes(key, point));
  }

  private CompletableFuture<LoadedPoint> loadIndexes(String key, RestorePoint point) {
    LoadedPoint loaded = createWithoutBase(key, point);
    return AsyncSteps.runForEach(
            point.getBaseIndexesList(),
            1,
            extent ->
                store
                    .readExtent(extent)
                    .thenAccept(
                        bytes -> addIndex(loaded, Messages.parse(BackupIndex.parser(), bytes))))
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
  }

  /** Returns {@code point} without its base. */
  private static LoadedPoint createWithoutBase(String key, RestorePoint point) {
    return new LoadedPoint(key, point, new TailIndex(), new ArrayList<>(), new HashMap<>());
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
