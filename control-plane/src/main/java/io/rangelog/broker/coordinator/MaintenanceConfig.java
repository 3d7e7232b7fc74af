package io.rangelog.broker.coordinator;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The pacing of a coordinator's background work.
 *
 * @param intervalNanos the time between evaluations of scaling, placement, rolling, repair and
 *     retention
 * @param rollSizeBytes the size at which a stream rolls
 * @param rollAgeNanos the age at which a stream with records rolls, or a quarter of the topic's
 *     retention if that is less
 * @param replacementDelayNanos how long an open stream keeps a failed replica that could be
 *     replaced
 * @param maxReplacementsPerInterval the most handoffs that an idle broker receives from one shard
 *     per interval
 * @param repairDelayNanos how long a broker is dead before its closed streams are copied elsewhere
 * @param maxConcurrentRepairs the most closed streams that one shard copies from or to one broker
 *     at a time
 * @param clockCommitIntervalNanos the most elapsed time that retention can fail to count when the
 *     coordinator changes
 */
public record MaintenanceConfig(
    long intervalNanos,
    long rollSizeBytes,
    long rollAgeNanos,
    long replacementDelayNanos,
    int maxReplacementsPerInterval,
    long repairDelayNanos,
    int maxConcurrentRepairs,
    long clockCommitIntervalNanos) {
  public static MaintenanceConfig createDefault() {
    return new MaintenanceConfig(
        SECONDS.toNanos(1),
        1L << 30,
        HOURS.toNanos(1),
        SECONDS.toNanos(5),
        8,
        SECONDS.toNanos(60),
        8,
        SECONDS.toNanos(10));
  }
}
