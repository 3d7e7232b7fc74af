package io.rangelog.broker.archive;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * The object store of one broker, and the threads that encode and decode its objects.
 *
 * @param probeIntervalNanos between checks of a store that works
 * @param getMaxRowGroupBytes returns the largest row group that all other brokers can read
 */
public record ArchiveRuntime(
    ArchiveStore store,
    EventLoop uploadLoop,
    Backups backups,
    List<EventLoop> readLoops,
    ArchiveSizes ownSizes,
    long probeIntervalNanos,
    IntSupplier getMaxRowGroupBytes) {
  public ArchiveRuntime(
      ArchiveStore store,
      EventLoop uploadLoop,
      Backups backups,
      List<EventLoop> readLoops,
      ArchiveSizes ownSizes,
      long probeIntervalNanos) {
    this(
        store,
        uploadLoop,
        backups,
        readLoops,
        ownSizes,
        probeIntervalNanos,
        () -> Integer.MAX_VALUE);
  }

  /** {@code getMaxBytes} is called on the data loop. */
  public ArchiveRuntime limitRowGroups(IntSupplier getMaxBytes) {
    return new ArchiveRuntime(
        store, uploadLoop, backups, readLoops, ownSizes, probeIntervalNanos, getMaxBytes);
  }

  /** Returns the sizes of a new upload. Any broker may have to hold one of its row groups. */
  public ArchiveSizes sizes() {
    return new ArchiveSizes(
        ownSizes.pageBytes(),
        Math.min(ownSizes.rowGroupBytes(), getMaxRowGroupBytes.getAsInt()),
        ownSizes.objectBytes());
  }
}
