package io.rangelog.broker.policy;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The settings of automatic splits and merges.
 *
 * @param defaultSplitRecordsPerSecond the rate above which a range splits, unless its topic sets
 *     another
 * @param rateTimeConstantNanos the time constant of the moving average that drives splits and
 *     spreading
 * @param peakTimeConstantNanos the time constant of the decaying peak that drives merges and
 *     consolidation
 * @param forcedHoldNanos how long autoscaling does not undo a forced split or handoff
 * @param maxRangeCount the most ranges per topic
 */
public record ScalingConfig(
    double defaultSplitRecordsPerSecond,
    long rateTimeConstantNanos,
    long peakTimeConstantNanos,
    long forcedHoldNanos,
    int maxRangeCount) {
  public static ScalingConfig createDefault() {
    return new ScalingConfig(
        100, SECONDS.toNanos(3), SECONDS.toNanos(15), MINUTES.toNanos(5), 1 << 19);
  }
}
