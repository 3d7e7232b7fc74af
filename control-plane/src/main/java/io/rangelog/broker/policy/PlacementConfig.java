package io.rangelog.broker.policy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangelog.broker.cluster.BrokerLoad;

/**
 * The settings of leader and follower placement.
 *
 * @param recordsPerSecondPerLeader the load per leader at which a topic takes another broker
 * @param createdRangesPerLeader a topic has at least one leader per this many created ranges
 * @param imbalanceTolerance the fraction by which a leader's load may exceed the mean
 * @param layoutIntervalNanos for how long a topic must be imbalanced before its keys move, unless
 *     records wait
 * @param balanceIntervalNanos the same for the sum of all topics on one broker
 * @param followerChoiceCount the number of random brokers of which the least used one becomes a
 *     temporary follower
 * @param slowWriteDelayNanos the write delay below which no disk counts as slow
 */
public record PlacementConfig(
    double recordsPerSecondPerLeader,
    int createdRangesPerLeader,
    double imbalanceTolerance,
    long layoutIntervalNanos,
    long balanceIntervalNanos,
    int followerChoiceCount,
    long slowWriteDelayNanos) {
  public int getMinLeaderCount(int createdRangeCount) {
    return Math.ceilDiv(createdRangeCount, createdRangesPerLeader);
  }

  /** Returns the load that is too small to affect the balance between leaders. */
  public double getNoiseLoad() {
    return recordsPerSecondPerLeader / 10;
  }

  public static PlacementConfig createDefault() {
    return new PlacementConfig(
        5_000,
        16,
        0.25,
        SECONDS.toNanos(3),
        SECONDS.toNanos(10),
        4,
        BrokerLoad.MIN_SLOW_WRITE_DELAY_NANOS);
  }
}
