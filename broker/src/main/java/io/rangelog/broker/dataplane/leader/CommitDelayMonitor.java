package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;

/**
 * Finds a lasting delay of a broker's commits, whatever its cause. Only the health report depends
 * on it.
 */
public final class CommitDelayMonitor {
  /** Clients keep their backlog once a record queues for twice this long, which hides the rest. */
  private static final long SLOW_COMMIT_NANOS = 100_000_000;

  private static final long MIN_DURATION_NANOS = 10_000_000_000L;

  private boolean isTickSlow;

  /** The time of the slow ticks, less that of the others. */
  private long excessNanos;

  private boolean slow;

  /** Takes the time for which a block has waited for its commit at this tick. */
  void recordDelay(long delayNanos) {
    isTickSlow |= delayNanos >= SLOW_COMMIT_NANOS;
  }

  public void onTick() {
    long stepNanos = isTickSlow ? DataPlaneConfig.TICK_NANOS : -DataPlaneConfig.TICK_NANOS;
    excessNanos = Math.clamp(excessNanos + stepNanos, 0, MIN_DURATION_NANOS);
    slow = excessNanos >= (slow ? MIN_DURATION_NANOS / 2 : MIN_DURATION_NANOS);
    isTickSlow = false;
  }

  boolean isSlow() {
    return slow;
  }
}
