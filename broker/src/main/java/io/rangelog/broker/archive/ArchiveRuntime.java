package io.rangelog.broker.archive;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.runtime.EventLoop;
import java.util.List;

/**
 * The object store of one broker, and the threads that encode and decode its objects.
 *
 * @param probeIntervalNanos between checks of a store that works
 */
public record ArchiveRuntime(
    ArchiveStore store,
    EventLoop uploadLoop,
    Backups backups,
    List<EventLoop> readLoops,
    ArchiveSizes sizes,
    long probeIntervalNanos) {}
