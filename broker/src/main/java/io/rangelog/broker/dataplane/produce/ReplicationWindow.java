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

  /** A block that took the whole window would leave a stream without a commit for a second. */
  private static final int MIN_BLOCK_COUNT = 4;

  private static final int TICK_COUNT = (int) (1_000_000_000 / DataPlaneConfig.TICK_NANOS);

  private final LeaderTotals totals;

  /** A ring of the value of {@link #committedBytes} at each tick. */
  private final long[] committedBytesByTick = new long[TICK_COUNT];

  private int oldestTickIndex;
  private long uncommittedBytes;

  /**
   * The sum of the observed decreases of {@link #uncommittedBytes}. A new block can hide a commit,
   * but hardly while the window is full, since blocks then follow the observation.
   */
  private long committedBytes;

  ReplicationWindow(LeaderTotals totals) {
    this.totals = totals;
  }

  /** Returns the bytes that may be admitted now, which may be negative. */
  long computeAllowedBytes() {
    observeCommits();
    long sizeBytes =
        Math.max(MIN_SIZE_BYTES, committedBytes - committedBytesByTick[oldestTickIndex]);
    return Math.min(sizeBytes - uncommittedBytes, sizeBytes / MIN_BLOCK_COUNT);
  }

  void onTick() {
    observeCommits();
    committedBytesByTick[oldestTickIndex] = committedBytes;
    oldestTickIndex = (oldestTickIndex + 1) % TICK_COUNT;
  }

  private void observeCommits() {
    committedBytes += Math.max(0, uncommittedBytes - totals.getUncommittedBytes());
    uncommittedBytes = totals.getUncommittedBytes();
  }
}
