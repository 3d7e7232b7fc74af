package io.rangelog.client.group;

import io.rangelog.runtime.EventLoop;

/**
 * Measures a worker's processing timeout, from its last poll and from the revocation of its keys.
 * The worker's lock guards it.
 */
final class ProcessingTimer {
  private final EventLoop loop;
  private final long timeoutNanos;
  private long lastPollNanos;
  private long revocationStartNanos;
  private long suspensionStartNanos;
  private int suspensionCount;

  ProcessingTimer(EventLoop loop, long timeoutNanos) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.lastPollNanos = loop.getMonotonicNanos();
  }

  void recordPoll() {
    lastPollNanos = loop.getMonotonicNanos();
  }

  void recordRevocation() {
    revocationStartNanos = loop.getMonotonicNanos();
  }

  long getLastPollNanos() {
    return lastPollNanos;
  }

  boolean isPollOverdue() {
    return readClock() - lastPollNanos > timeoutNanos;
  }

  boolean isReleaseOverdue() {
    return readClock() - revocationStartNanos > timeoutNanos;
  }

  /** Suspensions may overlap. */
  void suspendTimeout() {
    if (suspensionCount++ == 0) {
      suspensionStartNanos = loop.getMonotonicNanos();
    }
  }

  void resumeTimeout() {
    long nowNanos = loop.getMonotonicNanos();
    long startNanos = suspensionStartNanos;
    suspensionStartNanos = nowNanos;
    suspensionCount--;
    lastPollNanos += Math.min(nowNanos - startNanos, nowNanos - lastPollNanos);
    revocationStartNanos += Math.min(nowNanos - startNanos, nowNanos - revocationStartNanos);
  }

  private long readClock() {
    return suspensionCount > 0 ? suspensionStartNanos : loop.getMonotonicNanos();
  }
}
