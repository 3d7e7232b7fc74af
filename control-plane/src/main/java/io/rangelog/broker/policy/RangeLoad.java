package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;

/**
 * A range that can take part in a plan, with its measured load.
 *
 * @param recordsPerSecond a moving average
 * @param hottestKeyRecordsPerSecond the part of it that has the most frequent key, at least
 * @param peakRecordsPerSecond a slowly decaying maximum of {@code recordsPerSecond}
 */
public record RangeLoad(
    HashInterval interval,
    long streamId,
    int leaderId,
    double recordsPerSecond,
    double hottestKeyRecordsPerSecond,
    double peakRecordsPerSecond) {}
