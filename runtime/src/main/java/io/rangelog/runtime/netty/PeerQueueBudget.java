package io.rangelog.runtime.netty;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides off-heap memory among the send queues to other brokers. A queue grows only while it is
 * smaller than the free part, so stalled peers leave room for those that read. Thread-safe.
 */
final class PeerQueueBudget {
  /** Lets heartbeats and single blocks pass, however many peers are stalled. */
  static final long MIN_QUEUE_BYTES = 256 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  PeerQueueBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void addUsedBytes(long deltaBytes) {
    usedBytes.addAndGet(deltaBytes);
  }

  long computeQueueLimit(long ownLimitBytes) {
    return Math.min(ownLimitBytes, Math.max(MIN_QUEUE_BYTES, capacityBytes - usedBytes.get()));
  }
}
