package io.rangelog.broker.policy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangelog.broker.cluster.BrokerLoad;

/**
 * The settings of leader and follower placement.
 *
 * @param recordsPerSecondPerLeader the load per leader at which a topic takes another broker
 * @param createdRangesPerLeader a topic has at least one leader per this many created ranges
 * @param imbalanceTolerance the fraction by which a leader's load may exceed the mean
 * @param layoutIntervalNanos the least time between two load-driven layouts of one topic
 * @param balanceIntervalNanos the time between a topic's comparisons of broker loads, which must
 *     exceed the time that gossip takes to reflect a move
 * @param followerChoiceCount the number of brokers per rack from which one leader draws followers.
 *     More spread the load of a failed broker wider, but add connections and replica sets
 *     (journal/replica-sets.md)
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
  /**
   * The {@code followerChoiceCount} that draws each stream's followers at random. It halves the
   * largest share of a failed broker's load that one broker takes. It is off because it has four
   * times the replica sets and more connections; use it where brokers have little spare capacity
   * (journal/replica-sets.md).
   */
  public static final int INDEPENDENT_CHOICE = 0;

  public static PlacementConfig createDefault() {
    return new PlacementConfig(
        5_000,
        16,
        0.25,
        SECONDS.toNanos(3),
        SECONDS.toNanos(10),
        2,
        BrokerLoad.MIN_SLOW_WRITE_DELAY_NANOS);
  }
}
