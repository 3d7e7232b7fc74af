package io.rangelog.broker.cluster;

import io.rangelog.runtime.LoopUsage;

/**
 * How close a broker is to its limit, and the share that the planner has given it.
 *
 * @param percent the utilization of its data loop or its busiest I/O loop, from the busy time and
 *     the queueing delay
 * @param leaderWeightPercent its share of a topic's load, relative to a broker that is not slow
 */
public record BrokerUtilization(int percent, int leaderWeightPercent) {
  public static final BrokerUtilization IDLE = new BrokerUtilization(0, 100);

  /** At this utilization, queueing dominates a broker's latency. */
  public static final int SATURATED_PERCENT = 80;

  /** Healing must finish on a cluster that stays saturated, too. */
  private static final double MIN_HEADROOM = 0.125;

  /** The mean queueing delay of a loop that is half utilized. */
  private static final double HALF_UTILIZED_DELAY_NANOS = 1_500_000;

  /** A loop that is busy for 76% of the time counts as idle, and from 99% as saturated. */
  private static final int BUSY_EXPONENT = 16;

  /**
   * Inverts the waiting time of a queue with random arrivals. Busy time counts only near its limit,
   * because batching keeps it high at any load (journal/utilization.md).
   */
  public static BrokerUtilization fromUsage(LoopUsage usage) {
    double delayNanos = (double) usage.getQueueingDelayNanos();
    double fraction =
        Math.max(
            delayNanos / (delayNanos + HALF_UTILIZED_DELAY_NANOS),
            StrictMath.pow(usage.getBusyFraction(), BUSY_EXPONENT));
    return new BrokerUtilization((int) Math.round(100 * fraction), 100);
  }

  public boolean isSaturated() {
    return percent >= SATURATED_PERCENT;
  }

  /** A broker with a reduced weight is idle only because it is slow. */
  public boolean hasSpareCapacity() {
    return 2 * percent <= SATURATED_PERCENT && leaderWeightPercent == 100;
  }

  /** Returns whether the load, and not a slow machine, leaves the broker no spare capacity. */
  public boolean isBusy() {
    return leaderWeightPercent == 100 && !hasSpareCapacity();
  }

  /** Returns the fraction of an idle broker's background work that this one can take. */
  public double getHeadroom() {
    return Math.max(MIN_HEADROOM, 1 - (double) percent / SATURATED_PERCENT);
  }
}
