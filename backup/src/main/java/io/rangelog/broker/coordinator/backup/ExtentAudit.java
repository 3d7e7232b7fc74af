package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the objects whose extents a restore point names. The coordinator must have seen each
 * before the point is written, and it checks them again in the background. Only the loop of the
 * backups uses this.
 */
final class ExtentAudit {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** A listing finds more objects faster than reads do. */
  private static final int MAX_PROBED_OBJECT_COUNT = 256;

  /**
   * Samples take at most the inverse of this share of the time, so a slow link serves the uploads.
   */
  private static final int SAMPLE_PERIOD_FACTOR = 8;

  /** A sample may have been slow for one unanswered request, which says nothing about the link. */
  private static final long MAX_SAMPLE_DELAY_NANOS = 30_000_000_000L;

  private static final int MIN_SAMPLED_OBJECT_COUNT = 4;
  private static final int MAX_SAMPLED_OBJECT_COUNT = 64;
  private static final long MIN_LISTING_INTERVAL_NANOS = 30_000_000_000L;
  private static final long LISTING_INTERVAL_NANOS_PER_OBJECT = 1_000_000;

  /** Names one object of a shard's backup. */
  record ObjectId(long series, long objectId) {
    static ObjectId fromExtent(BackupExtent extent) {
      return new ObjectId(extent.getSeries(), extent.getObjectId());
    }
  }

  private final Set<ObjectId> seenIds = new HashSet<>();

  /** The objects that the latest call of {@link #findLostObjects} has seen first. */
  private Set<ObjectId> recentIds = Set.of();

  private final Set<ObjectId> lostIds = new HashSet<>();

  /** The rest of the present pass. Later objects wait for the next, so that each pass ends. */
  private final ArrayDeque<ObjectId> unsampledIds = new ArrayDeque<>();

  private int storeChangeCount;
  private long nextListingNanos;
  private long nextSampleNanos = Long.MIN_VALUE;
  private CompletableFuture<?> backgroundCheck = completedFuture(true);

  /** Returns the extents that {@code point} names besides those of tails. */
  static Stream<BackupExtent> listMetadataExtents(RestorePoint point) {
    return Stream.of(
            point.getBaseIndexesList().stream(),
            point.getTopicsList().stream().flatMap(topic -> topic.getBaseStreamsList().stream()),
            point.getTopicsList().stream().flatMap(PointLoader::listSnapshotExtents))
        .flatMap(Function.identity());
  }

  static Map<ObjectId, List<BackupExtent>> groupByObject(Stream<BackupExtent> extents) {
    return extents.collect(
        Collectors.groupingBy(ObjectId::fromExtent, LinkedHashMap::new, Collectors.toList()));
  }

  /**
   * Has the next call look for the latest objects again, which may have been in a copy of the
   * store.
   */
  void forgetRecentObjects() {
    seenIds.removeAll(recentIds);
  }

  /** Returns the objects of the point that are known to be missing, damaged or unreadable. */
  CompletableFuture<Set<ObjectId>> findLostObjects(
      BackupStore store, RestorePoint point, List<BackupTail> tails) {
    Map<ObjectId, List<BackupExtent>> extentsByObjectId =
        groupByObject(
            Stream.concat(listMetadataExtents(point), PointLoader.listTailExtents(tails)));
    if (storeChangeCount != store.archive().getStoreChangeCount()) {
      storeChangeCount = store.archive().getStoreChangeCount();
      seenIds.clear();
    }
    seenIds.retainAll(extentsByObjectId.keySet());
    lostIds.retainAll(extentsByObjectId.keySet());
    if (backgroundCheck.isDone() && !seenIds.isEmpty()) {
      backgroundCheck = checkAgain(store, extentsByObjectId);
    }
    extentsByObjectId.keySet().removeAll(seenIds);
    CompletableFuture<?> firstCheck =
        extentsByObjectId.size() > MAX_PROBED_OBJECT_COUNT
            ? compareWithListing(store, extentsByObjectId.keySet())
            : readObjects(
                extentsByObjectId.values(), extents -> store.readLastByte(extents.getLast()));
    return firstCheck.thenApply(
        _ -> {
          recentIds = new HashSet<>(extentsByObjectId.keySet());
          seenIds.addAll(recentIds);
          return Set.copyOf(lostIds);
        });
  }

  /** A failure of the store ends this check. The point's own requests report that. */
  private CompletableFuture<?> checkAgain(
      BackupStore store, Map<ObjectId, List<BackupExtent>> extentsByObjectId) {
    long nowNanos = store.loop().getMonotonicNanos();
    if (nowNanos >= nextListingNanos) {
      nextListingNanos =
          nowNanos
              + Math.max(
                  MIN_LISTING_INTERVAL_NANOS, seenIds.size() * LISTING_INTERVAL_NANOS_PER_OBJECT);
      return compareWithListing(store, new HashSet<>(seenIds));
    }
    if (nowNanos < nextSampleNanos) {
      return completedFuture(false);
    }
    return readObjects(selectSample(extentsByObjectId, store.objectBytes()), store::checkExtents)
        .whenComplete(
            (_, _) -> {
              long endNanos = store.loop().getMonotonicNanos();
              nextSampleNanos =
                  Math.min(
                      nowNanos + SAMPLE_PERIOD_FACTOR * (endNanos - nowNanos),
                      endNanos + MAX_SAMPLE_DELAY_NANOS);
            });
  }

  /** Takes twice as many objects as the point has added, up to the size of a few full ones. */
  private List<List<BackupExtent>> selectSample(
      Map<ObjectId, List<BackupExtent>> extentsByObjectId, int objectBytes) {
    if (unsampledIds.isEmpty()) {
      extentsByObjectId.keySet().stream().filter(seenIds::contains).forEach(unsampledIds::add);
    }
    int maxCount =
        Math.clamp(
            2L * (extentsByObjectId.size() - seenIds.size()),
            MIN_SAMPLED_OBJECT_COUNT,
            MAX_SAMPLED_OBJECT_COUNT);
    long remainingBytes = (long) MIN_SAMPLED_OBJECT_COUNT * objectBytes;
    List<List<BackupExtent>> sample = new ArrayList<>();
    while (!unsampledIds.isEmpty() && sample.size() < maxCount && remainingBytes > 0) {
      List<BackupExtent> extents = extentsByObjectId.get(unsampledIds.remove());
      if (extents != null) {
        sample.add(extents);
        remainingBytes -= extents.stream().mapToLong(each -> each.getExtent().getSizeBytes()).sum();
      }
    }
    return sample;
  }

  private CompletableFuture<?> compareWithListing(BackupStore store, Set<ObjectId> objectIds) {
    Set<ObjectId> unlistedIds = new HashSet<>(objectIds);
    return AsyncSteps.runForEach(
            objectIds.stream().map(ObjectId::series).distinct().sorted().toList(),
            1,
            series ->
                store
                    .listObjectIds(series)
                    .thenAccept(
                        listed ->
                            listed.forEach(id -> unlistedIds.remove(new ObjectId(series, id)))))
        .thenRun(() -> lostIds.addAll(unlistedIds));
  }

  private CompletableFuture<?> readObjects(
      Collection<List<BackupExtent>> objects,
      Function<List<BackupExtent>, CompletableFuture<?>> reader) {
    return AsyncSteps.runForEach(
        objects,
        MAX_CONCURRENT_READ_COUNT,
        extents ->
            reader
                .apply(extents)
                .thenApply(_ -> true)
                .exceptionallyCompose(
                    failure -> {
                      if (!ArchiveStore.isDamage(failure) && !ArchiveStore.isUnreadable(failure)) {
                        return failedFuture(failure);
                      }
                      lostIds.add(ObjectId.fromExtent(extents.getFirst()));
                      return completedFuture(false);
                    }));
  }
}
