package io.rangelog.broker.policy;

/**
 * How much delay a slow broker must cause before moving its keys is worth the handoffs. On
 * contended hosts, some broker is always slow for a few seconds, and the target of a move is as
 * likely to be the next. Each peer that was slow lately therefore raises the cost
 * (journal/planner-stability.md).
 */
public final class MoveCost {
  /**
   * A slow broker accumulates at least this excess per second, so a lasting fault reaches any cost.
   */
  public static final double MIN_EXCESS_SECONDS = 0.04;

  /** Among this many brokers, one is assumed to have been slow. */
  private static final int BROKERS_PER_SLOW_PEER = 64;

  /** A broker that appends half of what is offered reaches this within 3 s. */
  private static final double MAX_EXCESS = 2;

  private MoveCost() {}

  /** Returns the required integral of the broker's delay over time, in seconds squared. */
  public static double computeRequiredExcess(int brokerCount, long slowPeerCount) {
    long count = slowPeerCount + brokerCount / BROKERS_PER_SLOW_PEER;
    return Math.min(MAX_EXCESS, (double) count);
  }
}
