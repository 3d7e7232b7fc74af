package io.rangelog.client.group;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the polled records that an application abandons instead of committing them. From the
 * second such failure on, each one halves the batches of its keys, so the records before a bad one
 * are committed, and that one is polled alone. Not thread-safe.
 */
final class BatchFailures {
  /** The failures since the last report, and the end of the latest one's records. */
  record Report(int failureCount, IntervalMap<Long> endPositions) {}

  private @Nullable Report report;

  /**
   * The end of each key's last failed batch, until it is committed. A count would not do, because a
   * rewind can return the records of other streams first.
   */
  private IntervalMap<Long> failedEnds = new IntervalMap<>();

  /**
   * The batch sizes of those keys. Other streams keep large batches, so they do not fall behind.
   */
  private final IntervalMap<Integer> limits = new IntervalMap<>();

  /** Polled since the last commit or failure. */
  private long polledRecordCount;

  IntervalMap<Integer> getLimits() {
    return limits;
  }

  void addPolledRecords(int recordCount) {
    polledRecordCount += recordCount;
  }

  void markCommitted(IntervalMap<Long> committedPositions) {
    polledRecordCount = 0;
    if (!failedEnds.isEmpty() && !committedPositions.isEmpty()) {
      failedEnds = PositionMaps.selectHigherPositions(failedEnds, committedPositions);
      limits.put(PositionMaps.getKeys(failedEnds).getComplement(), null);
    }
  }

  void markFailed(IntervalMap<Long> committedPositions, IntervalMap<Long> endPositions) {
    // After the commit of a prefix, a rewind is the regular way to the rest.
    if (polledRecordCount == 0) {
      return;
    }
    int halfCount = (int) Math.min(Integer.MAX_VALUE, (polledRecordCount + 1) / 2);
    IntervalMap<Long> batchEnds =
        PositionMaps.selectHigherPositions(endPositions, committedPositions);
    IntervalSet repeatedKeys =
        PositionMaps.getKeys(batchEnds).intersect(PositionMaps.getKeys(failedEnds));
    for (HashInterval interval : repeatedKeys.getIntervals()) {
      limits.update(interval, halfCount, limit -> Math.min(limit, halfCount));
    }
    batchEnds.getEntries().forEach(end -> failedEnds.put(end.interval(), end.value()));
    polledRecordCount = 0;
    report = new Report(report == null ? 1 : report.failureCount() + 1, endPositions);
  }

  @Nullable Report takeReport() {
    Report taken = report;
    report = null;
    return taken;
  }
}
