package io.rangelog.broker.cluster.raft;

import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.runtime.EventLoop;

/**
 * Extends the timeouts of a restarted member that had to elect its first leader. After an outage,
 * that leader recovers every stream in uncompiled code, and each successor would stall for as long
 * (journal/failover-timelines.md).
 */
final class RestartGracePeriod {
  private static final long DURATION_NANOS = 10_000_000_000L;
  private static final long EXTENSION_NANOS = 3_000_000_000L;

  private final EventLoop loop;
  private final long recoveredTerm;
  private boolean hasSeenElection;
  private boolean hasSeenLeader;
  private long endNanos = Long.MIN_VALUE;

  RestartGracePeriod(EventLoop loop, long recoveredTerm) {
    this.loop = loop;
    this.recoveredTerm = recoveredTerm;
  }

  void onStatusChanged(RaftStatus status) {
    if (hasSeenLeader) {
      return;
    }
    hasSeenLeader = status.leader() != null;
    if (!hasSeenLeader) {
      hasSeenElection = recoveredTerm > 0 && status.term() > recoveredTerm;
    } else if (hasSeenElection) {
      endNanos = loop.getMonotonicNanos() + DURATION_NANOS;
    }
  }

  long getExtensionNanos() {
    return loop.getMonotonicNanos() < endNanos ? EXTENSION_NANOS : 0;
  }
}
