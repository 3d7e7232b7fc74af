package io.rangelog.simulated;

import java.util.concurrent.TimeUnit;

/**
 * Parameters of a {@link SimulatedNetwork}.
 *
 * @param minLatencyNanos lower bound of the uniformly distributed one-way latency
 * @param maxLatencyNanos inclusive upper bound of that latency
 * @param spikeProbability probability that a write is delayed further, as by a lost packet
 * @param maxSpikeNanos upper bound of that further delay, and of the delay after a partition heals
 * @param socketBufferBytes unread bytes per direction above which the sender reports queued bytes
 * @param retransmissionTimeoutNanos time after which a partition breaks a connection with unsent
 *     data
 */
public record NetworkConfig(
    long minLatencyNanos,
    long maxLatencyNanos,
    double spikeProbability,
    long maxSpikeNanos,
    long socketBufferBytes,
    long retransmissionTimeoutNanos) {

  public static NetworkConfig createDefault() {
    return new NetworkConfig(50_000, 500_000, 0, 0, 256 << 10, TimeUnit.MINUTES.toNanos(15));
  }
}
