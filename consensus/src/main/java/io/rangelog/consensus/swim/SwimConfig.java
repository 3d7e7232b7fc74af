package io.rangelog.consensus.swim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The timeouts and size limits of a SWIM member. The local health multiplier scales the probe
 * interval and the probe timeout. {@link #getSizeFactor} scales the suspicion timeouts, and the
 * interval and size of the messages that forward urgent updates.
 *
 * @param tickIntervalNanos the longest time between calls of {@link SwimNode#tick}, and the
 *     interval at which urgent updates are forwarded
 * @param probeTimeoutNanos the wait for a direct ack; indirect probes get twice as long
 * @param minSuspicionNanos the time to refute a suspicion that other members have confirmed
 * @param maxSuspicionNanos the time to refute a suspicion that no other member has confirmed
 * @param digestSize how many members each probe compares; routine payload changes take time
 *     proportional to the member count divided by this
 * @param maxUpdateBytes the bytes of updates after which a message takes no more
 */
public record SwimConfig(
    long tickIntervalNanos,
    long probeIntervalNanos,
    long probeTimeoutNanos,
    int indirectProbeCount,
    int maxHealthMultiplier,
    long minSuspicionNanos,
    long maxSuspicionNanos,
    int digestSize,
    int maxUpdateBytes) {

  private static final int MEMBERS_PER_SIZE_UNIT = 64;

  /**
   * Returns the defaults for a network on which a peer counts as down after {@code
   * peerTimeoutNanos} of silence. A failed probe takes 1.2 times as long, and at least 600 ms.
   */
  public static SwimConfig createDefault(long peerTimeoutNanos) {
    return new SwimConfig(
        MILLISECONDS.toNanos(50),
        MILLISECONDS.toNanos(250),
        Math.max(MILLISECONDS.toNanos(200), peerTimeoutNanos / 5 * 2),
        3,
        8,
        MILLISECONDS.toNanos(1500),
        MILLISECONDS.toNanos(5000),
        48,
        8 << 10);
  }

  /** Returns 1 below 256 members, and one more for each doubling: 2 from 256, 3 from 512. */
  static int getSizeFactor(int memberCount) {
    return Math.max(1, 31 - Integer.numberOfLeadingZeros(memberCount / MEMBERS_PER_SIZE_UNIT));
  }
}
