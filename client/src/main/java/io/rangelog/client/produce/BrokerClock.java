package io.rangelog.client.produce;

import io.rangelog.runtime.EventLoop;

/** Estimates the brokers' wall clock, so that a client with a wrong clock can still produce. */
final class BrokerClock {
  private final EventLoop loop;
  private final long monotonicOffsetNanos;
  private final long wallClockOffsetNanos;

  BrokerClock(EventLoop loop, long brokerNanos) {
    this.loop = loop;
    this.monotonicOffsetNanos = brokerNanos - loop.getMonotonicNanos();
    this.wallClockOffsetNanos = brokerNanos - loop.getWallClockNanos();
  }

  /** Returns the brokers' time minus {@code nowNanos}, which is the monotonic time. */
  long getOffsetNanos(long nowNanos) {
    // The monotonic clock stops while the machine is suspended, and the wall clock can step back.
    return Math.max(
        monotonicOffsetNanos, loop.getWallClockNanos() + wallClockOffsetNanos - nowNanos);
  }
}
