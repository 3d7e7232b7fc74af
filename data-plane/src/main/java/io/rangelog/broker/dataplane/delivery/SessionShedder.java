package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.Collection;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Redirects the sessions of one delivery loop while the {@link CongestionMonitor} asks for it. */
final class SessionShedder {
  /** A quarter leave per second, so the broker sees its delay fall before most have moved. */
  private static final double REDIRECT_PROBABILITY_PER_TICK = 1.0 / 32;

  /** As long as the redirected consumers avoid the broker. */
  private static final long RECENT_NANOS = 30_000_000_000L;

  private final LongAdder redirectCount = new LongAdder();
  private volatile boolean congested;
  private long nanosSinceCongestion = RECENT_NANOS;

  /** Any thread may call this. */
  void setCongested(boolean value) {
    congested = value;
  }

  /** Any thread may call this. */
  long getRedirectCount() {
    return redirectCount.sum();
  }

  /** If so, the broker's low load is no reason to move to it. */
  boolean wasRecentlyCongested() {
    return nanosSinceCongestion < RECENT_NANOS;
  }

  void onTick(Collection<ConsumeConnection> sessions, RandomGenerator random) {
    if (!congested) {
      nanosSinceCongestion += DataPlaneConfig.TICK_NANOS;
      return;
    }
    nanosSinceCongestion = 0;
    for (ConsumeConnection session : sessions) {
      if (random.nextDouble() < REDIRECT_PROBABILITY_PER_TICK && session.redirectSubscriptions()) {
        redirectCount.increment();
      }
    }
  }
}
