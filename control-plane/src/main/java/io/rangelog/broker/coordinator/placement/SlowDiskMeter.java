package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.policy.MoveCost;
import io.rangelog.broker.policy.PlacementView;
import java.util.HashMap;
import java.util.Map;

/** Adds up by how much each broker's writes are too slow, for as long as they stay so. */
final class SlowDiskMeter {
  private final long slowWriteDelayNanos;
  private final Map<Integer, Double> excessesByBrokerId = new HashMap<>();
  private long updatedNanos;

  SlowDiskMeter(long slowWriteDelayNanos, long nowNanos) {
    this.slowWriteDelayNanos = slowWriteDelayNanos;
    this.updatedNanos = nowNanos;
  }

  void addSample(PlacementView cluster, long nowNanos) {
    double seconds = (nowNanos - updatedNanos) / 1e9;
    updatedNanos = nowNanos;
    for (int brokerId : cluster.getBrokerIds()) {
      if (cluster.hasSlowDisk(brokerId)) {
        long excessNanos = cluster.getLoad(brokerId).writeDelayNanos() - slowWriteDelayNanos;
        double excessSeconds = Math.max(MoveCost.MIN_EXCESS_SECONDS, excessNanos / 1e9);
        excessesByBrokerId.merge(brokerId, seconds * excessSeconds, Double::sum);
      } else {
        excessesByBrokerId.remove(brokerId);
      }
    }
  }

  /** Returns the integral of the excess write delay over time, in seconds squared. */
  double getExcess(int brokerId) {
    return excessesByBrokerId.getOrDefault(brokerId, 0.0);
  }
}
