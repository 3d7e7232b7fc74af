package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.proto.SeriesHeader;
import io.rangelog.storage.DiskGeneration;
import java.util.List;
import java.util.OptionalLong;

/**
 * A series as the store lists it.
 *
 * @param header the default instance if the series has none
 * @param points the latest first
 */
record SeriesNode(
    BackupStore.Series series, SeriesHeader header, List<BackupStore.PointKey> points) {
  long getNumber() {
    return series.number();
  }

  boolean hasHeader() {
    return header.getDepth() > 0;
  }

  /** The series must have a point. */
  long getLatestTimeNanos() {
    return points.getFirst().timeNanos();
  }

  /**
   * Returns {@code Ancestor.max_elapsed_nanos} of {@code ancestorNumber}, if that is an ancestor.
   */
  OptionalLong findAncestorLimit(long ancestorNumber) {
    return header.getAncestorsList().stream()
        .filter(ancestor -> ancestor.getSeries() == ancestorNumber)
        .mapToLong(SeriesHeader.Ancestor::getMaxElapsedNanos)
        .findFirst();
  }

  /** Returns true only if the same copy of the cluster has run one of {@code incarnations}. */
  boolean sharesDiskGeneration(List<Long> incarnations) {
    return header.getIncarnationsList().stream()
        .anyMatch(
            own ->
                incarnations.stream()
                    .anyMatch(other -> DiskGeneration.isSameDiskGeneration(own, other)));
  }

  boolean sharesDiskGeneration(SeriesNode other) {
    return sharesDiskGeneration(other.header.getIncarnationsList());
  }
}
