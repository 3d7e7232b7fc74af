package io.rangelog.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The timeouts and size limits of a Raft member.
 *
 * @param tickIntervalNanos how often a member checks its timeouts
 * @param heartbeatIntervalNanos the time between a leader's heartbeats
 * @param minElectionTimeoutNanos the shortest election timeout, and how long a member refuses votes
 *     after hearing from a leader
 * @param maxElectionTimeoutNanos the longest election timeout, and how long a leader continues
 *     without hearing from a majority
 * @param writeTimeoutNanos a member whose write takes longer neither leads nor campaigns
 * @param maxMessageBytes the size of a snapshot chunk, and of a batch of more than one entry
 * @param maxInFlightBytes the limit on the entries that were sent to one follower and are not yet
 *     durable there
 * @param maxPendingBytes a leader with more proposed and unapplied bytes steps down
 * @param snapshotThresholdBytes a snapshot is taken after this many applied bytes, or half the size
 *     of the previous snapshot if that is more
 */
public record RaftConfig(
    long tickIntervalNanos,
    long heartbeatIntervalNanos,
    long minElectionTimeoutNanos,
    long maxElectionTimeoutNanos,
    long writeTimeoutNanos,
    int maxMessageBytes,
    long maxInFlightBytes,
    long maxPendingBytes,
    long snapshotThresholdBytes) {

  /** The largest command. A message with one such command fits in a 16 MiB frame. */
  public static final int MAX_COMMAND_BYTES = 15 << 20;

  public RaftConfig {
    if (tickIntervalNanos <= 0
        || heartbeatIntervalNanos < tickIntervalNanos
        || minElectionTimeoutNanos <= heartbeatIntervalNanos
        || maxElectionTimeoutNanos <= minElectionTimeoutNanos) {
      throw new IllegalArgumentException(
          ("expected 0 < tickIntervalNanos (%d) <= heartbeatIntervalNanos (%d)"
                  + " < minElectionTimeoutNanos (%d) < maxElectionTimeoutNanos (%d)")
              .formatted(
                  tickIntervalNanos,
                  heartbeatIntervalNanos,
                  minElectionTimeoutNanos,
                  maxElectionTimeoutNanos));
    }
    if (maxMessageBytes <= 0 || maxMessageBytes > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "maxMessageBytes " + maxMessageBytes + " is not in 1.." + MAX_COMMAND_BYTES);
    }
  }

  public static RaftConfig createDefault() {
    return new RaftConfig(
        MILLISECONDS.toNanos(20),
        MILLISECONDS.toNanos(100),
        MILLISECONDS.toNanos(500),
        MILLISECONDS.toNanos(800),
        SECONDS.toNanos(5),
        512 << 10,
        2 << 20,
        64 << 20,
        1 << 20);
  }

  public RaftConfig withSnapshotThresholdBytes(long thresholdBytes) {
    return new RaftConfig(
        tickIntervalNanos,
        heartbeatIntervalNanos,
        minElectionTimeoutNanos,
        maxElectionTimeoutNanos,
        writeTimeoutNanos,
        maxMessageBytes,
        maxInFlightBytes,
        maxPendingBytes,
        thresholdBytes);
  }
}
