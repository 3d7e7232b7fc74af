package io.rangelog.consensus.swim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The timeouts and size limits of a SWIM member. The local health multiplier scales the probe
 * interval and the probe timeout.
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

  public static SwimConfig createDefault() {
    return new SwimConfig(
        MILLISECONDS.toNanos(50),
        MILLISECONDS.toNanos(250),
        MILLISECONDS.toNanos(200),
        3,
        8,
        MILLISECONDS.toNanos(1500),
        MILLISECONDS.toNanos(5000),
        48,
        8 << 10);
  }
}
