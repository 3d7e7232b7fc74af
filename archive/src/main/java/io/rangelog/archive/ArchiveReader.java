package io.rangelog.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.KeyFilterEntry;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.SortedLists;
import io.rangelog.runtime.MissingObjectException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads one archived stream, on the loop of its {@link StoreClient}. A future fails with {@code
 * MalformedDataException} or {@code MissingObjectException} if an object is damaged or missing.
 */
public final class ArchiveReader {
  private final StoreClient client;
  private final ArchiveManifest manifest;

  private ArchiveReader(StoreClient client, ArchiveManifest manifest) {
    this.client = client;
    this.manifest = manifest;
  }

  public static CompletableFuture<ArchiveReader> openStream(
      StoreClient client, String manifestKey) {
    return client
        .submit(store -> store.getObject(manifestKey))
        .thenApply(
            bytes -> new ArchiveReader(client, Manifests.decodeManifest(manifestKey, bytes)));
  }

  /**
   * Opens a stream by the copy of its manifest in its last object, which uploads of release 0.3.0
   * lack. That copy has no checksum of that object, so only the row groups can be read.
   */
  public static CompletableFuture<ArchiveReader> openByLastObject(
      StoreClient client, String manifestKey, String objectPrefix) {
    return client
        .submit(
            store ->
                store.getObject(
                    store.listKeys(objectPrefix).stream()
                        .filter(key -> key.endsWith(".parquet"))
                        .max(Comparator.naturalOrder())
                        .orElseThrow(() -> new MissingObjectException(manifestKey))))
        .thenApply(
            bytes -> new ArchiveReader(client, EmbeddedManifests.decodeObject(manifestKey, bytes)));
  }

  /** Returns a reader that fetches all but the manifest through {@code objectClient}. */
  public ArchiveReader withClient(StoreClient objectClient) {
    return new ArchiveReader(objectClient, manifest);
  }

  /** Returns whether the row groups are small, and give all keys to each read. */
  public boolean isInBackup() {
    return Manifests.isInBackup(manifest);
  }

  public ArchiveManifest getManifest() {
    return manifest;
  }

  /** Returns the index of the first row group that ends above the position, or their count. */
  public int findRowGroup(long afterPosition) {
    return SortedLists.countAtMost(
        manifest.getRowGroupsList(), RowGroupEntry::getLastPosition, afterPosition);
  }

  /** Returns the indexes of the row groups that may have records with {@code keyHash}. */
  public CompletableFuture<BitSet> findRowGroupsOfKey(long keyHash) {
    BitSet unfiltered = new BitSet();
    unfiltered.set(0, isInBackup() ? manifest.getRowGroupsCount() : 0);
    CompletableFuture<BitSet> result = completedFuture(unfiltered);
    int rowGroupCount = 0;
    for (KeyFilterEntry filter : manifest.getKeyFiltersList()) {
      int firstIndex = rowGroupCount;
      rowGroupCount += filter.getSectionBytesCount();
      result =
          result.thenCombine(
              KeyFilter.findRowGroups(openObject(filter.getObjectIndex()), filter, keyHash),
              (all, found) -> {
                found.stream().forEach(index -> all.set(firstIndex + index));
                return all;
              });
    }
    return result;
  }

  /**
   * Returns a row group's records within {@code intervals}, at their positions and in position
   * order. The blocks are assembled for this result, and have no summaries or markers.
   */
  public CompletableFuture<List<Block>> readRecords(int rowGroupIndex, IntervalSet intervals) {
    return selectPages(rowGroupIndex, intervals).thenCompose(PageSelection::readRecords);
  }

  /** Reads only the index of a row group. */
  public CompletableFuture<PageSelection> selectPages(int rowGroupIndex, IntervalSet intervals) {
    return isInBackup()
        ? completedFuture(openRawRowGroup(rowGroupIndex))
        : openRowGroup(rowGroupIndex).selectPages(intervals).thenApply(selection -> selection);
  }

  /**
   * Returns the blocks of a row group, with their producer summaries and markers. Those of an
   * upload are plain, whichever kind the replicas stored, so they cannot repair a copy.
   */
  public CompletableFuture<List<Block>> readBlocks(int rowGroupIndex) {
    return isInBackup()
        ? openRawRowGroup(rowGroupIndex).readRecords()
        : openRowGroup(rowGroupIndex).readBlocks();
  }

  /**
   * Fetches each object in turn, and checks that it has not changed since its upload. Then reads
   * one row group by ranges, as consumers do, which a store can fail although it serves whole
   * objects.
   */
  public CompletableFuture<Void> verifyObjects() {
    if (isInBackup()) {
      CompletableFuture<Void> result = completedFuture(null);
      for (int index = 0; index < manifest.getRowGroupsCount(); index++) {
        RawRowGroup rowGroup = openRawRowGroup(index);
        result = result.thenCompose(_ -> rowGroup.readRecords().thenAccept(_ -> {}));
      }
      return result;
    }
    int lastIndex = manifest.getRowGroupsCount() - 1;
    return lastIndex < 0
        ? verifyChecksums()
        : verifyChecksums()
            .thenCompose(_ -> readRecords(lastIndex, IntervalSet.ALL))
            .thenAccept(_ -> {});
  }

  /** Fetches each object of an upload in turn, and checks that it has not changed. */
  public CompletableFuture<Void> verifyChecksums() {
    CompletableFuture<Void> result = completedFuture(null);
    for (int index = 0; index < manifest.getObjectsCount(); index++) {
      ObjectReader object = openObject(index);
      ArchiveManifest.DataObject expected = manifest.getObjects(index);
      result =
          result.thenCompose(
              _ ->
                  object
                      .readRange(0, expected.getSizeBytes())
                      .thenAccept(
                          bytes ->
                              object.checkChecksum(
                                  bytes, 0, bytes.length, expected.getChecksum())));
    }
    return result;
  }

  /** Checks that each object of an upload exists, is readable and has its full size. */
  public CompletableFuture<?> checkObjectSizes() {

    return CompletableFuture.allOf(
        IntStream.range(0, manifest.getObjectsCount())
            .mapToObj(
                index ->
                    openObject(index).readRange(manifest.getObjects(index).getSizeBytes() - 1L, 1))
            .toArray(CompletableFuture<?>[]::new));
  }

  private RawRowGroup openRawRowGroup(int index) {
    RowGroupEntry entry = manifest.getRowGroups(index);
    return new RawRowGroup(openObject(entry.getObjectIndex()), manifest.getStreamId(), entry);
  }

  private RowGroupReader openRowGroup(int index) {
    RowGroupEntry entry = manifest.getRowGroups(index);
    return new RowGroupReader(openObject(entry.getObjectIndex()), manifest.getStreamId(), entry);
  }

  private ObjectReader openObject(int objectIndex) {
    return ObjectReader.openStored(
        client,
        isInBackup()
            ? manifest.getObjects(objectIndex).getBackupKey()
            : Manifests.getObjectKey(manifest, objectIndex));
  }
}
