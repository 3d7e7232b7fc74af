package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;

/** Finds a lasting delay of a broker's commits, whatever its cause. */
public final class CommitDelayMonitor {
  /** Clients keep their backlog once a record queues for twice this long, which hides the rest. */
  private static final long SLOW_COMMIT_NANOS = 100_000_000;

  private static final long MIN_DURATION_NANOS = 10_000_000_000L;

  private long tickDelayNanos;
  private long previousTickDelayNanos;

  /** The time of the slow ticks, less that of the others. */
  private long excessNanos;

  private boolean slow;

  /** Takes the time for which a block has waited for its commit at this tick. */
  void recordDelay(long delayNanos) {
    tickDelayNanos = Math.max(tickDelayNanos, delayNanos);
  }

  /** Returns the longest delay that was recorded since the last {@link #onTick}. */
  public long getTickDelayNanos() {
    return tickDelayNanos;
  }

  /** Returns what {@link #getTickDelayNanos} was at the last {@link #onTick}. */
  public long getPreviousTickDelayNanos() {
    return previousTickDelayNanos;
  }

  public void onTick() {
    long stepNanos =
        tickDelayNanos >= SLOW_COMMIT_NANOS
            ? DataPlaneConfig.TICK_NANOS
            : -DataPlaneConfig.TICK_NANOS;
    excessNanos = Math.clamp(excessNanos + stepNanos, 0, MIN_DURATION_NANOS);
    slow = excessNanos >= (slow ? MIN_DURATION_NANOS / 2 : MIN_DURATION_NANOS);
    previousTickDelayNanos = tickDelayNanos;
    tickDelayNanos = 0;
  }

  boolean isSlow() {
    return slow;
  }
}
