package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.leader.LeaderTotals;

/**
 * Limits a broker's uncommitted bytes to those that it committed in the last second. Markers wait
 * behind them, so a longer backlog on a saturated network would make a handoff look like an outage.
 */
final class ReplicationWindow {
  /** A burst on an idle broker starts with this, and each commit then doubles the window. */
  private static final long MIN_SIZE_BYTES = 256 << 10;

  /**
   * The commits of the last second cannot enlarge the window if each takes that long. The minimum
   * therefore rises with the disks' commit duration, up to this size at {@link
   * #SLOW_DISK_COMMIT_NANOS}.
   */
  private static final long SLOW_DISK_MIN_SIZE_BYTES = 2 << 20;

  /** A block waits for up to two disk commits. */
  private static final long SLOW_DISK_COMMIT_NANOS = 400_000_000;

  /** A block that took the whole window would leave a stream without a commit for a second. */
  private static final int MIN_BLOCK_COUNT = 4;

  /**
   * One stream that has lost its quorum can fill a small window. The others then share a reserve,
   * whose rate is below that of any working link, until this many bytes are uncommitted.
   */
  private static final long MAX_RESERVE_END_BYTES = 2 << 20;

  private static final long RESERVE_BYTES_PER_TICK = 8 << 10;

  private static final int TICK_COUNT = (int) (1_000_000_000 / DataPlaneConfig.TICK_NANOS);

  private final LeaderTotals totals;

  /** A ring of the value of {@link LeaderTotals#getCommittedBytes} at each tick. */
  private final long[] committedBytesByTick = new long[TICK_COUNT];

  private int oldestTickIndex;

  /** Negative after a record that exceeded it, which later ticks repay. */
  private long reserveBytes = RESERVE_BYTES_PER_TICK;

  private boolean usesReserve;

  ReplicationWindow(LeaderTotals totals) {
    this.totals = totals;
  }

  /** Returns the bytes that may be admitted now, which may be negative. */
  long computeAllowedBytes() {
    long sizeBytes =
        Math.max(
            computeMinSizeBytes(),
            totals.getCommittedBytes() - committedBytesByTick[oldestTickIndex]);
    long freeBytes = sizeBytes - totals.getUncommittedBytes();
    usesReserve = freeBytes <= 0 && totals.getUncommittedBytes() < MAX_RESERVE_END_BYTES;
    return usesReserve ? reserveBytes : Math.min(freeBytes, sizeBytes / MIN_BLOCK_COUNT);
  }

  private long computeMinSizeBytes() {
    long commitNanos = Math.clamp(totals.getDiskCommitNanos(), 0, SLOW_DISK_COMMIT_NANOS);
    return Math.max(
        MIN_SIZE_BYTES, SLOW_DISK_MIN_SIZE_BYTES * commitNanos / SLOW_DISK_COMMIT_NANOS);
  }

  /** Takes the bytes that were admitted since {@link #computeAllowedBytes}. */
  void addAdmittedBytes(long sizeBytes) {
    reserveBytes -= usesReserve ? sizeBytes : 0;
  }

  void onTick() {
    reserveBytes = Math.min(0, reserveBytes) + RESERVE_BYTES_PER_TICK;
    committedBytesByTick[oldestTickIndex] = totals.getCommittedBytes();
    oldestTickIndex = (oldestTickIndex + 1) % TICK_COUNT;
  }
}
