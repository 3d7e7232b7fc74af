package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Checks each archived stream once for a restore: its manifest, the size of each object, and the
 * checksums of the latest streams. Only the loop of the backups uses this.
 */
final class ArchiveChecks {
  private static final int MAX_CONCURRENT_STREAM_COUNT = 16;

  /** Producers resend the latest records, and a whole history would take hours to read. */
  private static final long MAX_VERIFIED_BYTES = 256 << 20;

  /** The requests for a small stream take about as long as the transfer of this size. */
  private static final long MIN_CHARGED_BYTES = 4 << 20;

  /** An extent is in memory compressed, decompressed, and as blocks. */
  private static final int DECODING_FACTOR = 3;

  /** Tells what a check has found. */
  enum Kind {
    DAMAGED_MANIFEST,
    DAMAGED_OBJECT,
    /** The source has deleted the records while its backup was stalled. */
    EXPIRED,
    /** The store refuses an object, whose bytes may be intact. */
    UNREADABLE,
    /** The store of an earlier source fails, or lacks that cluster's markers. */
    UNREACHABLE
  }

  record Damage(Kind kind, String error) {}

  /** Names an archive in particular stores. The restore's own source is not listed. */
  private record Key(ArchiveRef archive, List<RestoreFromArchive> sources) {}

  private final Map<Key, Optional<Damage>> resultsByKey = new HashMap<>();
  private final Map<RestoreFromArchive, CompletableFuture<Boolean>> markerChecksBySource =
      new HashMap<>();

  private long verifiedBytes;

  /**
   * Returns the earlier sources whose stores have the manifest or the objects of {@code archive}.
   */
  static List<RestoreFromArchive> listSources(ArchiveGenerations generations, ArchiveRef archive) {
    return Stream.concat(
            generations.findWriter(archive.getGeneration()).stream(),
            generations
                .findSource(archive.getGeneration())
                .filter(_ -> archive.isRestoredTail())
                .stream())
        .map(RestoreSource::getRequest)
        .toList();
  }

  static List<ArchiveRef> listArchives(Stream<Snapshot.ClosedStream> streams) {
    return streams
        .filter(stream -> stream.getArchiveId() != 0)
        .map(stream -> new ArchiveRef(stream.getStreamId(), stream.getArchiveId()))
        .toList();
  }

  /** Returns what is wrong with {@code archives}, by stream ID. */
  CompletableFuture<Map<Long, Damage>> findDamage(
      BackupStore store, ArchiveGenerations generations, List<ArchiveRef> archives) {
    Map<Long, Damage> damageByStreamId = new HashMap<>();
    return AsyncSteps.runForEach(
            archives.stream()
                .sorted(Comparator.comparingLong(ArchiveRef::streamId).reversed())
                .toList(),
            MAX_CONCURRENT_STREAM_COUNT,
            archive ->
                checkOnce(store, generations, archive)
                    .thenAccept(
                        found ->
                            found.ifPresent(
                                damage -> damageByStreamId.put(archive.streamId(), damage))))
        .thenApply(_ -> damageByStreamId);
  }

  /** A store that is gone for good must not keep the other records from their restore. */
  private CompletableFuture<Boolean> isReachable(BackupStore store, RestoreFromArchive source) {
    return markerChecksBySource.computeIfAbsent(
        source,
        _ ->
            store
                .selectSource(source)
                .requireAnyMarker()
                .thenApply(_ -> true)
                .exceptionallyCompose(
                    // A failure of the restore's own source fails the command, which is repeated.
                    _ -> store.requireAnyMarker().thenApply(_ -> false)));
  }

  /** Lets a repeated command see the stores that an operator has repaired. */
  void discardMarkerChecks() {
    markerChecksBySource.clear();
  }

  private CompletableFuture<Optional<Damage>> checkOnce(
      BackupStore store, ArchiveGenerations generations, ArchiveRef archive) {
    Key key = new Key(archive, listSources(generations, archive));
    if (resultsByKey.containsKey(key)) {
      return completedFuture(resultsByKey.get(key));
    }
    return AsyncSteps.mapEach(key.sources(), 1, source -> isReachable(store, source))
        .thenCompose(
            results ->
                results.contains(false)
                    ? completedFuture(
                        Optional.of(
                            new Damage(
                                Kind.UNREACHABLE,
                                "the archive '%s' is unreachable"
                                    .formatted(
                                        key.sources().get(results.indexOf(false)).getUri()))))
                    : checkArchive(store, generations, archive)
                        .thenApply(
                            result -> {
                              resultsByKey.put(key, result);
                              return result;
                            }));
  }

  private CompletableFuture<Optional<Damage>> checkArchive(
      BackupStore store, ArchiveGenerations generations, ArchiveRef archive) {
    CompletableFuture<ArchiveReader> opened =
        store.archive().openStream(store.loop(), generations, archive);
    return opened
        .thenCompose(reader -> checkObjects(store, reader).thenApply(_ -> true))
        .thenApply(_ -> Optional.<Damage>empty())
        .exceptionallyCompose(
            failure -> {
              if (!ArchiveStore.isDamage(failure) && !ArchiveStore.isUnreadable(failure)) {
                return failedFuture(failure);
              }
              CompletableFuture<Kind> kind;
              if (ArchiveStore.isUnreadable(failure)) {
                kind = completedFuture(Kind.UNREADABLE);
              } else if (opened.isCompletedExceptionally()) {
                kind = completedFuture(Kind.DAMAGED_MANIFEST);
              } else {
                kind =
                    store
                        .archive()
                        .selectWriter(generations, archive.getGeneration())
                        .hasTombstone(store.loop(), opened.resultNow().getManifest())
                        .thenApply(isExpired -> isExpired ? Kind.EXPIRED : Kind.DAMAGED_OBJECT);
              }
              return kind.thenApply(
                  found -> Optional.of(new Damage(found, ArchiveStore.describeFailure(failure))));
            });
  }

  private CompletableFuture<?> checkObjects(BackupStore store, ArchiveReader reader) {
    ArchiveManifest manifest = reader.getManifest();
    if (reader.isInBackup()) {
      long maxExtentBytes =
          manifest.getRowGroupsList().stream()
              .mapToLong(entry -> entry.getRawBlocks().getUncompressedBytes())
              .max()
              .orElse(0);
      return store.runWithinBudget(DECODING_FACTOR * maxExtentBytes, reader::verifyObjects);
    }
    LongSummaryStatistics sizes =
        manifest.getObjectsList().stream()
            .mapToLong(ArchiveManifest.DataObject::getSizeBytes)
            .summaryStatistics();
    if (sizes.getCount() == 0 || verifiedBytes >= MAX_VERIFIED_BYTES) {
      return reader.checkObjectSizes();
    }
    verifiedBytes += Math.max(sizes.getSum(), MIN_CHARGED_BYTES);
    return store.runWithinBudget(sizes.getMax(), reader::verifyChecksums);
  }
}
