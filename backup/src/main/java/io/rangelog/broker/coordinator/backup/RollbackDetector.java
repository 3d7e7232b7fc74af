package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.BackupStore;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether the store has a later backup of these very processes, which shows that they were
 * resumed from snapshots with memory. Those keep the disk generations, so no restore could tell
 * their further points from the original's.
 *
 * @param liveNumbers the live series of the shard's log
 * @param termStartNanos the elapsed time by which all of them had ended
 * @param incarnations of the running brokers
 */
record RollbackDetector(
    NavigableSet<Long> liveNumbers, long termStartNanos, List<Long> incarnations) {
  /**
   * {@code nodes} are the published series of the cluster's branch and generation, the highest
   * first.
   */
  CompletableFuture<Boolean> isRolledBack(BackupStore store, List<SeriesNode> nodes) {
    if (liveNumbers.isEmpty()) {
      return completedFuture(false);
    }
    List<SeriesNode> parents =
        nodes.stream().filter(node -> liveNumbers.contains(node.getNumber())).limit(1).toList();
    if (parents.isEmpty()) {
      // The original has run for long enough to delete them, or the store was replaced.
      return completedFuture(nodes.stream().anyMatch(this::isLaterSeries));
    }
    SeriesNode parent = parents.getFirst();
    if (!parent.sharesDiskGeneration(incarnations)) {
      return completedFuture(false);
    }
    return SeriesGraph.addPoints(store, parents)
        .thenCompose(new PointLoader(store)::readLastElapsedNanos)
        .thenApply(
            nanosBySeries -> nanosBySeries.getOrDefault(parent.getNumber(), 0L) > termStartNanos);
  }

  private boolean isLaterSeries(SeriesNode node) {
    long distance = node.getNumber() - liveNumbers.last();
    return distance > 0
        && distance < SeriesGraph.MAX_EPOCH_DISTANCE
        && node.sharesDiskGeneration(incarnations);
  }
}
