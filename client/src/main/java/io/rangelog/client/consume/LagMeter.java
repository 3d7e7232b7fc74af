package io.rangelog.client.consume;

import io.rangelog.protocol.Delivery;
import io.rangelog.runtime.EventLoop;

/**
 * Estimates how far a consumer or one of its sessions is behind, from the client's wall clock. The
 * estimate only selects a socket and a replica, so a wrong clock costs no more than latency.
 */
final class LagMeter {
  private static final long MAX_LIVE_LAG_NANOS = 500_000_000;
  private static final long MIN_LAGGING_LAG_NANOS = 2_000_000_000;

  /** Newer records are in the memory of every replica. */
  private static final long MIN_REPLAY_LAG_NANOS = 30_000_000_000L;

  /** Long enough for a delivery of each stream that has a backlog. */
  private static final int PERIOD_TICK_COUNT = 4;

  private final EventLoop loop;
  private long periodLagNanos = -1;
  private int tickCount;
  private boolean lagging;
  private boolean replaying;

  LagMeter(EventLoop loop, long startPosition) {
    this.loop = loop;
    this.lagging = loop.getWallClockNanos() - startPosition > MIN_LAGGING_LAG_NANOS;
  }

  LagMeter copy() {
    return new LagMeter(loop, lagging ? 0 : loop.getWallClockNanos());
  }

  /** Returns whether {@code delivery} belongs to a backlog. */
  boolean addDelivery(Delivery delivery) {
    long lagNanos = Math.max(0, loop.getWallClockNanos() - delivery.getThroughPosition());
    // The positions of an idle stream are old without any backlog.
    periodLagNanos = Math.max(periodLagNanos, delivery.getRecordCount() == 0 ? -1 : lagNanos);
    return lagNanos > MAX_LIVE_LAG_NANOS;
  }

  void onTick() {
    if (++tickCount % PERIOD_TICK_COUNT == 0 && periodLagNanos >= 0) {
      lagging = periodLagNanos > (lagging ? MAX_LIVE_LAG_NANOS : MIN_LAGGING_LAG_NANOS);
      replaying = lagging && (replaying || periodLagNanos > MIN_REPLAY_LAG_NANOS);
      periodLagNanos = -1;
    }
  }

  /** Returns whether there is a backlog, or the start is old and no record has arrived. */
  boolean isLagging() {
    return lagging;
  }

  /** Returns whether old records have arrived, and the backlog has not ended since. */
  boolean isReplaying() {
    return replaying;
  }
}
