package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.HashInterval;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The rates that operators see: each leader's latest report, without the smoothing that {@link
 * LoadEstimator} applies for scaling.
 */
final class ReportedRates {
  /** A busy leader reports every second, and an idle one not at all. */
  private static final long MAX_AGE_NANOS = 2_500_000_000L;

  private record Report(LeaderStatus.Load load, long timeNanos) {}

  // Oldest first.
  private final SequencedMap<Long, Report> reportsByStreamId = new LinkedHashMap<>();

  void addReport(long streamId, LeaderStatus.Load load, long nowNanos) {
    if (load.getDurationNanos() > 0 && load.getRecordCountsCount() == load.getRangeFirstsCount()) {
      reportsByStreamId.putLast(streamId, new Report(load, nowNanos));
    }
    removeOldReports(nowNanos);
  }

  double getRecordsPerSecond(long streamId, HashInterval range, long nowNanos) {
    removeOldReports(nowNanos);
    Report report = reportsByStreamId.get(streamId);
    if (report == null) {
      return 0;
    }
    LeaderStatus.Load load = report.load();
    int index =
        Collections.binarySearch(load.getRangeFirstsList(), range.first(), Long::compareUnsigned);
    long recordCount = 0;
    // After a merge, the report still lists the range's parents.
    for (int i = index < 0 ? -index - 1 : index;
        i < load.getRangeFirstsCount() && range.contains(load.getRangeFirsts(i));
        i++) {
      recordCount += load.getRecordCounts(i);
    }
    return recordCount * 1e9 / load.getDurationNanos();
  }

  private void removeOldReports(long nowNanos) {
    while (!reportsByStreamId.isEmpty()
        && nowNanos - reportsByStreamId.firstEntry().getValue().timeNanos() > MAX_AGE_NANOS) {
      reportsByStreamId.pollFirstEntry();
    }
  }
}
