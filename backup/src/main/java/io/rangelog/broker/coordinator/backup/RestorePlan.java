package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.RestoreSource;
import java.util.Map;

/**
 * What a restore imports into one shard.
 *
 * @param source has {@code has_damaged_records} if some topic of {@code loaded} is not intact
 * @param loaded has the topics of the source's earlier points too
 * @param generations of the point, with the URIs that the restored cluster will use
 * @param errorsByStreamId of the streams with a damaged, missing or unreadable object
 */
record RestorePlan(
    RestoreSource source,
    LoadedPoint loaded,
    ArchiveGenerations generations,
    Map<Long, String> errorsByStreamId) {
  /** Returns the time before which every topic of {@code source} has all acknowledged records. */
  static long getOldestTimeNanos(RestoreSource source) {
    return source.getEarlierPointsList().stream()
        .mapToLong(RestoreSource.EarlierPoint::getTimeNanos)
        .reduce(source.getPointTimeNanos(), Math::min);
  }
}
