package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.ProducerSnapshot;
import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The latest producer snapshot of each key of one topic. */
final class SnapshotIndex {
  /** A broker uploads 1 MB of one table per second, and a restore replays the records since. */
  private static final long INTERVAL_NANOS_PER_BYTE = 1_000;

  private record Entry(List<BackupExtent> extents, long coveredPosition) {}

  private final Topic topic;
  private final IntervalMap<Entry> entries = new IntervalMap<>();
  private List<ScopeChange> scopeChanges = List.of();
  private long changeCount = -1;
  private long requestNanos;
  private boolean outdated;

  SnapshotIndex(Topic topic) {
    this.topic = topic;
  }

  /** Returns the keys whose leader rebuilds their rows from their whole history. */
  static IntervalSet getRebuildingKeys(Topic topic) {
    return IntervalSet.fromProto(
        topic.getProducerScopes().listChanges().stream()
            .filter(change -> change.getState() != ScopeChange.State.REBUILT)
            .map(ScopeChange::getInterval)
            .toList());
  }

  static IntervalSet getOpeningKeys(OpenStream stream) {
    return IntervalSet.fromProto(
        stream.getOperations().stream()
            .filter(PendingOperation::hasOpen)
            .map(PendingOperation::getInterval)
            .toList());
  }

  /** Starts a round. A snapshot from before a change of scopes may lack the rows of the new one. */
  void dropIfScopesChanged() {
    if (!scopeChanges.equals(topic.getProducerScopes().listChanges())) {
      scopeChanges = topic.getProducerScopes().listChanges();
      entries.put(HashInterval.ALL, null);
      outdated = true;
    }
  }

  void markOutdated() {
    outdated = true;
  }

  /** Returns whether a restore would need neither expired records nor a whole history. */
  boolean isSufficient() {
    IntervalMap<Long> minPositions = new IntervalMap<>();
    long minPosition = topic.getArchivedStreamCount() > 0 || !scopeChanges.isEmpty() ? 1 : 0;
    topic
        .getFloors()
        .forEach(floor -> minPositions.put(floor.interval(), Math.max(minPosition, floor.value())));
    minPositions.put(getRebuildingKeys(topic), null);
    return minPositions.getEntries().stream()
        .allMatch(
            min ->
                min.value() == 0
                    || entries
                        .findIntervals(entry -> entry.coveredPosition() >= min.value())
                        .containsAll(IntervalSet.of(min.interval())));
  }

  /** Returns whether this round takes new snapshots. */
  boolean startSnapshotsIfDue(long nowNanos) {
    long maxSizeBytes =
        entries.getEntries().stream()
            .mapToLong(
                entry ->
                    entry.value().extents().stream()
                        .mapToLong(extent -> extent.getExtent().getUncompressedBytes())
                        .sum())
            .max()
            .orElse(0);
    boolean isDue =
        (outdated || changeCount != topic.getChangeCount())
            && nowNanos - requestNanos >= maxSizeBytes * INTERVAL_NANOS_PER_BYTE;
    if (!isDue && isSufficient()) {
      return false;
    }
    outdated = false;
    changeCount = topic.getChangeCount();
    requestNanos = nowNanos;
    return true;
  }

  /** Until an Open is complete, the leader's coverage does not prove that it has a scope's rows. */
  List<HashInterval> selectKeys(OpenStream stream) {
    IntervalSet owned = IntervalSet.copyOf(stream.getOwnedIntervals());
    IntervalSet opening = getOpeningKeys(stream);
    return Stream.of(
            owned.subtract(opening),
            scopeChanges.isEmpty() ? opening : opening.intersect(getRebuildingKeys(topic)))
        .flatMap(keys -> keys.getIntervals().stream())
        .toList();
  }

  void addSnapshot(ProducerSnapshot snapshot) {
    for (IntervalPosition covered : snapshot.getCoveredPositionsList()) {
      Entry entry = new Entry(snapshot.getExtentsList(), covered.getPosition());
      entries.update(
          HashInterval.fromProto(covered.getInterval()),
          entry,
          previous -> previous.coveredPosition() > entry.coveredPosition() ? previous : entry);
    }
  }

  List<ProducerSnapshot> listSnapshots() {
    Map<List<BackupExtent>, ProducerSnapshot.Builder> snapshotsByExtents = new LinkedHashMap<>();
    for (IntervalMap.Entry<Entry> entry : entries.getEntries()) {
      snapshotsByExtents
          .computeIfAbsent(
              entry.value().extents(),
              extents ->
                  ProducerSnapshot.newBuilder()
                      .setTopicId(topic.getTopicId())
                      .addAllExtents(extents))
          .addCoveredPositionsBuilder()
          .setInterval(entry.interval().toProto())
          .setPosition(entry.value().coveredPosition());
    }
    return snapshotsByExtents.values().stream().map(ProducerSnapshot.Builder::build).toList();
  }
}
