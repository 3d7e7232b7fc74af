package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.leader.LeaderTotals;

/**
 * Limits admission to a part of the disk's bandwidth while a follower catches up on a saturated
 * disk. The limit derives from this broker's own disk, so a slow follower cannot lower it further.
 */
final class CatchUpThrottle {
  private static final long PERIOD_NANOS = 25_000_000;
  private static final long PERIODS_PER_SECOND = 1_000_000_000 / PERIOD_NANOS;

  /** Three leaders fill each disk, and together leave half of it to the follower's backlog. */
  private static final int BANDWIDTH_DIVISOR = 6;

  private final DataContext context;
  private final LeaderTotals totals;
  private long periodStartNanos;

  /** The highest bandwidth since the limit began. Smaller writes make a disk look slower. */
  private long peakBytesPerSecond;

  /** Negative after a record that exceeded it, which later periods repay. */
  private long remainingBytes;

  CatchUpThrottle(DataContext context, LeaderTotals totals) {
    this.context = context;
    this.totals = totals;
    this.periodStartNanos = context.loop().getMonotonicNanos();
  }

  /** Returns the bytes that may be admitted now, which may be negative. */
  long computeAllowedBytes() {
    long followerBytesPerSecond = totals.getCatchUpBytesPerSecond();
    long ownBytesPerSecond = context.storage().getWriteBytesPerSecond();
    // A follower that could not even write the limited rate of one leader gains nothing from it.
    if (followerBytesPerSecond <= ownBytesPerSecond / BANDWIDTH_DIVISOR) {
      peakBytesPerSecond = 0;
      remainingBytes = Long.MAX_VALUE;
      return remainingBytes;
    }
    peakBytesPerSecond = Math.max(peakBytesPerSecond, ownBytesPerSecond);
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      remainingBytes =
          Math.min(0, remainingBytes)
              + Math.ceilDiv(peakBytesPerSecond, BANDWIDTH_DIVISOR * PERIODS_PER_SECOND);
    }
    return remainingBytes;
  }

  void addAdmittedBytes(long sizeBytes) {
    remainingBytes -= sizeBytes;
  }
}
