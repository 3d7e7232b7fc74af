package io.rangelog.broker.policy.planner;

import io.rangelog.protocol.proto.Placement.Resource;

/**
 * What {@link CapacityEstimator} has concluded from one broker's reports.
 *
 * @param capacity the work that it has carried while records waited for it, or {@link #UNMEASURED}
 * @param bottleneck what they waited for
 * @param ledLoad what it has lately appended as a leader
 * @param demandFactor by how much {@code ledLoad} would have to rise to take what clients offer,
 *     and to end their backlog soon. It is below 1 while a backlog ends by itself
 * @param utilizationPercent a moving average over about 5 s
 * @param busyPercent the same average of the busy time of its busiest loop
 * @param isWaiting whether records wait for it now
 * @param isSaturated whether they have waited so long that a move is worth its cost
 * @param wasSaturated whether they did so recently that the loads of its keys are still distorted
 */
public record BrokerCondition(
    double capacity,
    Resource bottleneck,
    double ledLoad,
    double demandFactor,
    long delayNanos,
    int utilizationPercent,
    int busyPercent,
    boolean isWaiting,
    boolean isSaturated,
    boolean wasSaturated) {
  public static final double UNMEASURED = Double.POSITIVE_INFINITY;

  public static final BrokerCondition IDLE =
      new BrokerCondition(UNMEASURED, Resource.NONE, 0, 1, 0, 0, 0, false, false, false);

  public boolean isMeasured() {
    return capacity != UNMEASURED;
  }

  /** Returns whether its backlog will not end soon without a move. */
  public boolean isOverloaded() {
    return isSaturated && demandFactor >= 1;
  }
}
