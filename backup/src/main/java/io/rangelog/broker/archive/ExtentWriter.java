package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.archive.PackedObject;
import io.rangelog.broker.metadata.proto.BackupExtent;
import java.util.concurrent.CompletableFuture;

/** Packs extents into new objects of one series. Each call must wait for the previous one. */
public final class ExtentWriter {
  private final BackupStore store;
  private final BackupExtent.Builder location;
  private PackedObject object = new PackedObject();

  public ExtentWriter(BackupStore store, long series) {
    this.store = store;
    this.location = BackupExtent.newBuilder().setSeries(series);
  }

  /** The extent is stored only once a later {@link #flushObject} has succeeded. */
  public CompletableFuture<BackupExtent> addExtent(byte[] content) {
    if (object.getSizeBytes() == 0) {
      // A snapshot with memory repeats the random numbers of its original.
      location.setObjectId(store.loop().getRandom().nextLong() ^ store.loop().getWallClockNanos());
    }
    BackupExtent extent = location.setExtent(object.addExtent(content, content.length)).build();
    return object.getSizeBytes() < store.objectBytes()
        ? completedFuture(extent)
        : flushObject().thenApply(_ -> extent);
  }

  public CompletableFuture<?> flushObject() {
    PackedObject finished = object;
    object = new PackedObject();
    return finished.getSizeBytes() == 0
        ? completedFuture(true)
        : store.writeObject(store.getObjectKey(location.build()), finished.toByteArray());
  }
}
