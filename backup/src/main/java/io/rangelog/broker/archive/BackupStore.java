package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.rangelog.archive.ArchiveWriter;
import io.rangelog.archive.PackedObject;
import io.rangelog.archive.StoreClient;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.ImportRecord;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.broker.proto.SeriesHeader;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.runtime.EventLoop;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of one shard's backup. Only {@code loop} uses it.
 *
 * @param objectBytes the size at which a writer starts another object
 */
public record BackupStore(ArchiveStore archive, EventLoop loop, int shard, int objectBytes) {
  public static final int FORMAT_VERSION_0_3 = 1;

  /** Release 0.3.0 must refuse such a point, because it would ignore the new fields. */
  public static final int FORMAT_VERSION_0_4 = 2;

  /**
   * The objects of this broker's size, which follows its heap, that fit into the {@link
   * ReadBudget}.
   */
  private static final int MAX_READ_OBJECT_COUNT = 16;

  private static final String CLUSTER_INDEX_PREFIX = "backups/";
  private static final Pattern ID_KEY = Pattern.compile(".*/([0-9a-f]{16})");
  private static final Pattern SERIES_KEY =
      Pattern.compile(".*/([0-9a-f]{14})/([0-9a-f]{16})-([0-9a-f]{8})");
  private static final Pattern CLAIM_KEY = Pattern.compile(".*/([0-9a-f]{16})-([0-9a-f]{16})");
  private static final Pattern POINT_KEY = Pattern.compile(".*/[0-9a-f]{8}-([0-9a-f]{16})");

  /**
   * A series, which may have no restore point yet.
   *
   * @param branch differs between clusters that were restored from the same data directories, and
   *     thus share an ID
   * @param generation as in {@code ArchiveGenerations.getDirectoryRestoreId}
   */
  public record Series(long number, long branch, int generation) {}

  /** The key of a restore point, and the Unix time in that key. */
  public record PointKey(String key, long timeNanos) {
    /** Returns the key without its time. One cluster writes only one point with that prefix. */
    public String getNumberPrefix() {
      return key.substring(0, key.lastIndexOf('-'));
    }
  }

  /** Cluster {@code ownerId} had the ownership of this one at the Unix time {@code timeNanos}. */
  public record OwnerClaim(long ownerId, long timeNanos) {}

  public BackupStore selectSource(RestoreFromArchive source) {
    return withArchive(archive.selectSource(source));
  }

  public BackupStore withArchive(ArchiveStore otherArchive) {
    return new BackupStore(otherArchive, loop, shard, objectBytes);
  }

  /**
   * Runs a read of a restore that holds {@code sizeBytes}, within the broker's {@link ReadBudget}.
   */
  public <T> CompletableFuture<T> runWithinBudget(
      long sizeBytes, Supplier<CompletableFuture<T>> read) {
    return archive
        .getReadBudget()
        .runRead(sizeBytes, (long) MAX_READ_OBJECT_COUNT * objectBytes, read);
  }

  /** Returns the clusters that have a topic in a backup of this store. */
  public CompletableFuture<List<Long>> listClusterIds() {
    return listKeys(
        CLUSTER_INDEX_PREFIX, ID_KEY, key -> HexFormat.fromHexDigitsToLong(key.group(1)));
  }

  public CompletableFuture<?> publishCluster() {
    return writeObject(getClusterKey(), new byte[1]);
  }

  public CompletableFuture<List<OwnerClaim>> listOwnerClaims() {
    return listKeys(
        getClaimPrefix(),
        CLAIM_KEY,
        key ->
            new OwnerClaim(
                HexFormat.fromHexDigitsToLong(key.group(1)),
                HexFormat.fromHexDigitsToLong(key.group(2))));
  }

  /** Replaces the earlier claims of {@code ownerId}. They are outside this cluster's prefix. */
  public CompletableFuture<?> writeOwnerClaim(long ownerId) {
    String prefix = getClaimPrefix(ownerId);
    String key = "%s%016x".formatted(prefix, loop.getWallClockNanos());
    return createClient()
        .submit(
            store -> {
              store.putObject(key, new byte[1]);
              for (String listedKey : store.listKeys(prefix)) {
                if (!listedKey.equals(key)) {
                  store.deleteObject(listedKey);
                }
              }
              return true;
            });
  }

  public CompletableFuture<Integer> deleteOwnerClaims(long ownerId) {
    return createClient().submit(store -> ArchiveStore.deleteKeys(store, getClaimPrefix(ownerId)));
  }

  /** Returns the highest number first. */
  public CompletableFuture<List<Series>> listSeries() {
    return listKeys(
        getPrefix() + "series/",
        SERIES_KEY,
        key ->
            new Series(
                HexFormat.fromHexDigitsToLong(key.group(1)),
                HexFormat.fromHexDigitsToLong(key.group(2)),
                HexFormat.fromHexDigits(key.group(3))));
  }

  public CompletableFuture<?> publishSeries(Series series, SeriesHeader header) {
    return writeObject(getIndexKey(series), PackedObject.encodeSingleFrame(header.toByteArray()));
  }

  /** Returns no header if it is damaged or unreadable, or if release 0.3.0 wrote the series. */
  public CompletableFuture<Optional<SeriesHeader>> readHeader(Series series) {
    return ignoreIfUnreadable(readIfIntact(getIndexKey(series), SeriesHeader.parser()));
  }

  /**
   * Returns the key of a header that {@link #readHeader} has not returned, unless release 0.3.0 has
   * written its single byte there.
   */
  public CompletableFuture<Optional<String>> findFaultyHeaderKey(Series series) {
    String key = getIndexKey(series);
    return createClient()
        .submit(store -> store.getRange(key, 0, 2))
        .thenApply(bytes -> Optional.of(key).filter(_ -> bytes.length != 1))
        .exceptionallyCompose(
            failure ->
                ArchiveStore.isDamage(failure) || ArchiveStore.isUnreadable(failure)
                    ? completedFuture(Optional.of(key))
                    : failedFuture(failure));
  }

  /** Returns an empty result if {@code read} fails because of an unreadable object. */
  public static <T> CompletableFuture<Optional<T>> ignoreIfUnreadable(
      CompletableFuture<Optional<T>> read) {
    return read.exceptionallyCompose(
        failure ->
            ArchiveStore.isUnreadable(failure)
                ? completedFuture(Optional.empty())
                : failedFuture(failure));
  }

  public CompletableFuture<?> writeImportRecord(ImportRecord record) {
    return writeObject(getImportKey(), PackedObject.encodeSingleFrame(record.toByteArray()));
  }

  public CompletableFuture<Optional<ImportRecord>> readImportRecord() {
    return readIfIntact(getImportKey(), ImportRecord.parser());
  }

  /** Returns the latest first. */
  public CompletableFuture<List<PointKey>> listPoints(long series) {
    return listKeys(
        getPrefix(series) + "points/",
        POINT_KEY,
        key -> new PointKey(key.group(), HexFormat.fromHexDigitsToLong(key.group(1))));
  }

  public CompletableFuture<Boolean> hasPoint(long series, int number) {
    return listKeys(getPointPrefix(series, number), POINT_KEY, Matcher::group)
        .thenApply(keys -> !keys.isEmpty());
  }

  public static boolean isPointOfSeries(String pointKey, long series) {
    return pointKey.contains("/%014x/points/".formatted(series));
  }

  /** Returns the point's key. {@code number} rises with each call for one series. */
  public CompletableFuture<String> writePoint(long series, int number, RestorePoint point) {
    String key = "%s%016x".formatted(getPointPrefix(series, number), point.getTimeNanos());
    return writeObject(key, PackedObject.encodeSingleFrame(point.toByteArray()))
        .thenApply(_ -> key);
  }

  /** Fails unless the object {@code key} exists. */
  CompletableFuture<?> requireObject(String key) {
    return createHedgingClient(1).submit(store -> store.getRange(key, 0, 1));
  }

  public CompletableFuture<RestorePoint> readPoint(String key) {
    return PackedObject.readSingleFrame(createHedgingClient(0), key)
        .thenApply(
            bytes -> {
              RestorePoint point = Messages.parse(RestorePoint.parser(), bytes);
              if (point.getFormatVersion() != FORMAT_VERSION_0_3
                  && point.getFormatVersion() != FORMAT_VERSION_0_4) {
                // This is no damage, so a restore must not fall back to an earlier point.
                throw new IllegalArgumentException(
                    "restore point %s has format version %d, expected at most %d"
                        .formatted(key, point.getFormatVersion(), FORMAT_VERSION_0_4));
              }
              return point;
            });
  }

  public CompletableFuture<byte[]> readExtent(BackupExtent extent) {
    return PackedObject.readExtent(
        createHedgingClient(extent.getExtent().getSizeBytes()),
        getObjectKey(extent),
        extent.getExtent());
  }

  /** Fails unless all {@code extents} are intact. They must be one or more of the same object. */
  public CompletableFuture<?> checkExtents(List<BackupExtent> extents) {
    return PackedObject.checkExtents(
        createClient(),
        getObjectKey(extents.getFirst()),
        extents.stream().map(BackupExtent::getExtent).toList());
  }

  /** Fails unless the object of {@code extent} exists, and is long enough. */
  public CompletableFuture<byte[]> readLastByte(BackupExtent extent) {
    return PackedObject.readLastByte(
        createHedgingClient(1), getObjectKey(extent), extent.getExtent());
  }

  /** Returns the IDs of the objects that hold the extents of {@code series}. */
  public CompletableFuture<List<Long>> listObjectIds(long series) {
    // The listing may be long, so it is not hedged.
    return listKeys(
        createClient(),
        getPrefix(series) + "data/",
        ID_KEY,
        key -> HexFormat.fromHexDigitsToLong(key.group(1)));
  }

  /** Makes the blocks of {@code tail}, which stay in {@code source}, readable as {@code target}. */
  public CompletableFuture<?> writeTailManifest(
      ArchiveRef target, BackupStore source, BackupTail tail) {
    ArchiveManifest.Builder manifest =
        ArchiveManifest.newBuilder()
            .setKey(archive.getManifestKey(target))
            .setStreamId(target.streamId());
    long position = 0;
    for (BackupTail.Part part : tail.getPartsList()) {
      manifest
          .addRowGroupsBuilder()
          .setObjectIndex(manifest.getObjectsCount())
          .setAfterPosition(position)
          .setLastPosition(part.getLastPosition())
          .setRawBlocks(part.getExtent().getExtent());
      manifest.addObjectsBuilder().setBackupKey(source.getObjectKey(part.getExtent()));
      position = part.getLastPosition();
    }
    return ArchiveWriter.writeManifest(createClient(), manifest);
  }

  /** Deletes a series that this cluster has retired. */
  public CompletableFuture<Integer> deleteSeries(long series) {
    return createClient()
        .submit(
            store -> {
              ArchiveStore.deleteKeys(store, getIndexPrefix(series));
              return ArchiveStore.deleteKeys(store, getPrefix(series));
            });
  }

  /**
   * Deletes the branch of {@code last}, whose cluster no longer exists. Each series stays listed
   * until its objects are gone, and {@code last} until the end, so that a repetition finds the
   * rest.
   */
  public CompletableFuture<?> deleteBranch(Series last) {
    return listSeries()
        .thenCompose(
            all ->
                AsyncSteps.runForEach(
                    all.stream()
                        .filter(series -> series.branch() == last.branch())
                        .sorted(Comparator.comparing(last::equals))
                        .toList(),
                    1,
                    series ->
                        createClient()
                            .submit(
                                store -> {
                                  ArchiveStore.deleteKeys(store, getPrefix(series.number()));
                                  store.deleteObject(getIndexKey(series));
                                  return true;
                                })));
  }

  /** Deletes what belongs to no series, if no cluster with this ID has one left. */
  public CompletableFuture<Boolean> deleteRemainderIfUnlisted() {
    return createClient()
        .submit(
            store -> {
              boolean isUnlisted = store.listKeys(getPrefix() + "series/").isEmpty();
              if (isUnlisted) {
                ArchiveStore.deleteKeys(store, getPrefix());
                store.deleteObject(getClusterKey());
              }
              return isUnlisted;
            });
  }

  /** Stores and verifies an object. */
  CompletableFuture<?> writeObject(String key, byte[] content) {
    return createHedgingClient(content.length).putAndReadBack(key, content);
  }

  public CompletableFuture<Boolean> hasAnyMarker() {
    return createClient().submit(store -> !archive.listMarkerKeys(store).isEmpty());
  }

  /** Fails unless a broker of the cluster has used the store. */
  public CompletableFuture<?> requireAnyMarker() {
    return createClient()
        .submit(
            store -> {
              archive.requireAnyMarker(store);
              return true;
            });
  }

  private <T extends Message> CompletableFuture<Optional<T>> readIfIntact(
      String key, Parser<T> parser) {
    return PackedObject.readSingleFrame(createHedgingClient(0), key)
        .thenApply(bytes -> Optional.of(Messages.parse(parser, bytes)))
        .exceptionallyCompose(
            failure ->
                ArchiveStore.isDamage(failure)
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }

  private StoreClient createClient() {
    return archive.createClient(loop);
  }

  private StoreClient createHedgingClient(long transferBytes) {
    return archive.createHedgingClient(loop, transferBytes);
  }

  private String getClaimPrefix(long ownerId) {
    return "%s%016x-".formatted(getClaimPrefix(), ownerId);
  }

  private String getClaimPrefix() {
    return "owners/%s/%02x/".formatted(ClusterIds.formatId(archive.getClusterId()), shard);
  }

  String getObjectKey(BackupExtent extent) {
    return "%sdata/%016x".formatted(getPrefix(extent.getSeries()), extent.getObjectId());
  }

  private String getClusterKey() {
    return CLUSTER_INDEX_PREFIX + ClusterIds.formatId(archive.getClusterId());
  }

  private String getPrefix() {
    return "%sbackup/%02x/".formatted(archive.getClusterPrefix(), shard);
  }

  private String getPrefix(long series) {
    return "%s%014x/".formatted(getPrefix(), series);
  }

  private String getPointPrefix(long series, int number) {
    return "%spoints/%08x-".formatted(getPrefix(series), number);
  }

  private String getIndexPrefix(long series) {
    return "%sseries/%014x/".formatted(getPrefix(), series);
  }

  private String getIndexKey(Series series) {
    return "%s%016x-%08x"
        .formatted(getIndexPrefix(series.number()), series.branch(), series.generation());
  }

  private String getImportKey() {
    return getPrefix() + "import";
  }

  private <T> CompletableFuture<List<T>> listKeys(
      String prefix, Pattern pattern, Function<Matcher, T> parser) {
    return listKeys(createHedgingClient(0), prefix, pattern, parser);
  }

  /** Returns the matching keys in descending order. */
  private static <T> CompletableFuture<List<T>> listKeys(
      StoreClient client, String prefix, Pattern pattern, Function<Matcher, T> parser) {
    return client.submit(
        store ->
            store.listKeys(prefix).stream()
                .sorted(Comparator.reverseOrder())
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(parser)
                .toList());
  }
}
