package io.rangelog.broker.cluster;

import java.time.Duration;

/**
 * The timeouts of the control plane.
 *
 * @param peerTimeoutNanos how long a monitored peer may be silent before it counts as down
 * @param diskTimeoutNanos how long a write may wait before the disk counts as hung
 * @param memberReplacementNanos how long a Raft member may be down before it is replaced
 * @param witnessTimeoutNanos how long a restarted broker waits for a silent peer that may know a
 *     higher sync counter, before a majority suffices (I8)
 */
public record ClusterTimeouts(
    long peerTimeoutNanos,
    long diskTimeoutNanos,
    long memberReplacementNanos,
    long witnessTimeoutNanos) {
  public ClusterTimeouts {
    requirePositive("peerTimeoutNanos", peerTimeoutNanos);
    requirePositive("diskTimeoutNanos", diskTimeoutNanos);
    requirePositive("memberReplacementNanos", memberReplacementNanos);
    requirePositive("witnessTimeoutNanos", witnessTimeoutNanos);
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
