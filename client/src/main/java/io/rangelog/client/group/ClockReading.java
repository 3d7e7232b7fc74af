package io.rangelog.client.group;

import io.rangelog.runtime.EventLoop;

/** The monotonic clock stops while the machine is suspended, and the wall clock may step back. */
record ClockReading(long monotonicNanos, long wallClockNanos) {
  static ClockReading readClocks(EventLoop loop) {
    return new ClockReading(loop.getMonotonicNanos(), loop.getWallClockNanos());
  }

  long computeAgeNanos(EventLoop loop) {
    return Math.max(
        loop.getMonotonicNanos() - monotonicNanos, loop.getWallClockNanos() - wallClockNanos);
  }
}
