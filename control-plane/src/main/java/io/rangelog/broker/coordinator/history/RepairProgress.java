package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.proto.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures how fast the incomplete copies of one shard's closed streams grow, by their reports. */
public final class RepairProgress {
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** An incomplete copy reports every two seconds, unless it was deleted or its broker is down. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record CopyId(long streamId, int brokerId) {}

  private record Sample(long sizeBytes, long timeNanos) {}

  private final Map<CopyId, Sample> latestReports = new HashMap<>();

  // Of copiedBytes, from the start of the window or of the repair.
  private final ArrayDeque<Sample> totals = new ArrayDeque<>();
  private long copiedBytes;

  /** Returns the size of an incomplete copy at its latest report, or 0. */
  public long getCopySizeBytes(long streamId, int brokerId) {
    Sample report = latestReports.get(new CopyId(streamId, brokerId));
    return report == null ? 0 : report.sizeBytes();
  }

  /** Returns the recent rate of all copies together. */
  public long getBytesPerSecond() {
    if (totals.size() < 2) {
      return 0;
    }
    Sample first = totals.getFirst();
    Sample last = totals.getLast();
    return Math.round(
        1e9
            * (last.sizeBytes() - first.sizeBytes())
            / Math.max(1, last.timeNanos() - first.timeNanos()));
  }

  /** A small copy may be complete at its first report. */
  void onCopyStarted(long streamId, int brokerId, long nowNanos) {
    latestReports.put(new CopyId(streamId, brokerId), new Sample(0, nowNanos));
  }

  /** Returns whether the copy has grown since its previous report. */
  boolean onReport(int brokerId, ReplicaStatus status, long nowNanos) {
    CopyId copyId = new CopyId(status.getStreamId(), brokerId);
    Sample previous =
        status.getState() == ReplicaStatus.State.INCOMPLETE
            ? latestReports.put(copyId, new Sample(status.getSizeBytes(), nowNanos))
            : latestReports.remove(copyId);
    long addedBytes =
        previous == null ? 0 : Math.max(0, status.getSizeBytes() - previous.sizeBytes());
    copiedBytes += addedBytes;
    return addedBytes > 0;
  }

  void onInterval(long nowNanos) {
    latestReports.values().removeIf(each -> nowNanos - each.timeNanos() > REPORT_TIMEOUT_NANOS);
    // The time before a repair would lower its rate.
    if (!totals.isEmpty() && totals.getFirst().sizeBytes() == copiedBytes) {
      totals.clear();
    }
    totals.add(new Sample(copiedBytes, nowNanos));
    while (nowNanos - totals.getFirst().timeNanos() > RATE_WINDOW_NANOS) {
      totals.removeFirst();
    }
  }
}
