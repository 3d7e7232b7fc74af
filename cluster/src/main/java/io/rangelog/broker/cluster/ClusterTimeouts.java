package io.rangelog.broker.cluster;

import java.time.Duration;

/**
 * The timeouts of the control plane.
 *
 * @param peerTimeoutNanos how long a monitored peer may be silent before it counts as down
 * @param diskTimeoutNanos how long writes may wait without a commit before the disk counts as hung
 * @param memberReplacementNanos how long a Raft member may be down before it is replaced
 * @param absenceTimeoutNanos how long a broker may be down before a new disk at another address may
 *     take over its ID
 */
public record ClusterTimeouts(
    long peerTimeoutNanos,
    long diskTimeoutNanos,
    long memberReplacementNanos,
    long absenceTimeoutNanos) {
  public ClusterTimeouts {
    requirePositive("peerTimeoutNanos", peerTimeoutNanos);
    requirePositive("diskTimeoutNanos", diskTimeoutNanos);
    requirePositive("memberReplacementNanos", memberReplacementNanos);
    requirePositive("absenceTimeoutNanos", absenceTimeoutNanos);
  }

  public static ClusterTimeouts createDefault() {
    return new ClusterTimeouts(
        Duration.ofMillis(500).toNanos(),
        Duration.ofSeconds(2).toNanos(),
        Duration.ofSeconds(60).toNanos(),
        Duration.ofSeconds(30).toNanos());
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
