package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;

/**
 * A range that can take part in a plan, with its measured load.
 *
 * @param recordsPerSecond a moving average, in which a record above 8 KiB counts once per 8 KiB
 * @param hottestKeyRecordsPerSecond the part of it that has the most frequent key, at least
 * @param peakRecordsPerSecond a slowly decaying maximum of {@code recordsPerSecond}
 * @param loadFactor converts those rates to {@link io.rangelog.broker.cluster.LoadUnits}
 */
public record RangeLoad(
    HashInterval interval,
    long streamId,
    int leaderId,
    double recordsPerSecond,
    double hottestKeyRecordsPerSecond,
    double peakRecordsPerSecond,
    double loadFactor) {
  public double getLoad() {
    return recordsPerSecond * loadFactor;
  }

  public double getHottestKeyLoad() {
    return hottestKeyRecordsPerSecond * loadFactor;
  }

  public double getPeakLoad() {
    return peakRecordsPerSecond * loadFactor;
  }
}
