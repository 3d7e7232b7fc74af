package io.rangelog.broker.archive;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.Right;
import io.rangelog.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the coordinators of one broker need for restore points and key filters. Thread-safe. */
public final class Backups {
  private static final int EXTENTS_PER_OBJECT = 4;
  private static final long MAX_SERIES_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long MIN_SERIES_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Leaves the other threads of the object store to uploads and reads. */
  public static final int MAX_KEY_PROBE_COUNT = 128;

  private final AtomicInteger keyProbeCount = new AtomicInteger();
  private final ArchiveStore archive;
  private final EventLoop loop;
  private final long retentionNanos;
  private final int objectBytes;
  private volatile Supplier<List<Grant>> grants = List::of;
  private volatile int brokerId = -1;
  private volatile boolean hadAnonymousProducers;

  /**
   * Creates the backups of a broker.
   *
   * @param loop encodes and decodes their objects
   * @param retentionNanos how far back a restore can go
   */
  public Backups(ArchiveStore archive, EventLoop loop, ArchiveSizes sizes, long retentionNanos) {
    this.archive = archive;
    this.loop = loop;
    this.retentionNanos = retentionNanos;
    this.objectBytes = sizes.objectBytes() / BackupJobs.QUEUE_COUNT;
  }

  /** Must precede the first coordinator. {@code grantSupplier} returns none without tokens. */
  public void setGrantSupplier(Supplier<List<Grant>> grantSupplier) {
    grants = grantSupplier;
  }

  void setBrokerId(int id) {
    brokerId = id;
  }

  /** Returns the ID of the broker whose coordinators use this. */
  public int getBrokerId() {
    return brokerId;
  }

  public void setAnonymousProducers(boolean mayResend) {
    hadAnonymousProducers = mayResend;
  }

  public boolean hadAnonymousProducers() {
    return hadAnonymousProducers;
  }

  public ArchiveStore getArchive() {
    return archive;
  }

  /** Returns how long a coordinator writes to one series. */
  public long getSeriesNanos() {
    return Math.clamp(retentionNanos, MIN_SERIES_NANOS, MAX_SERIES_NANOS);
  }

  /** Returns the uncompressed size at which a writer starts another extent. */
  public int getExtentBytes() {
    return objectBytes / EXTENTS_PER_OBJECT;
  }

  /** Returns how long a point keeps its objects. */
  public long getPinNanos() {
    return retentionNanos;
  }

  /** Returns the namespace of each token that may produce. */
  public List<RestorePoint.Namespace> listNamespaces() {
    List<Grant> allGrants = grants.get();
    return allGrants.isEmpty()
        ? List.of(RestorePoint.Namespace.getDefaultInstance())
        : allGrants.stream()
            .filter(grant -> !grant.getPatterns(Right.PRODUCE).isEmpty())
            .map(
                grant ->
                    RestorePoint.Namespace.newBuilder()
                        .setTokenName(grant.name())
                        .setNamespace(Objects.toString(grant.isolation().namespace(), ""))
                        .build())
            .distinct()
            .toList();
  }

  /** Runs {@code task} on the loop of the backups, with this cluster's backup of {@code shard}. */
  public <T> CompletableFuture<T> runTask(
      int shard, Function<BackupStore, CompletableFuture<T>> task) {
    return ArchiveStore.runOnLoop(
        loop, () -> task.apply(new BackupStore(archive, loop, shard, objectBytes)));
  }

  public boolean canProbeKey() {
    return keyProbeCount.get() < MAX_KEY_PROBE_COUNT;
  }

  /** Returns whether the Bloom filters of {@code stream} exclude {@code keyHash}. */
  public CompletableFuture<Boolean> probeKey(
      ArchiveGenerations generations, ArchiveRef stream, long keyHash) {
    keyProbeCount.incrementAndGet();
    return ArchiveStore.runOnLoop(
            loop,
            () ->
                archive
                    .openStream(loop, generations, stream)
                    .thenCompose(reader -> reader.findRowGroupsOfKey(keyHash))
                    .thenApply(BitSet::isEmpty))
        .whenComplete((_, _) -> keyProbeCount.decrementAndGet());
  }
}
