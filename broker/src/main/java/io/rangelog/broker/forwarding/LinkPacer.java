package io.rangelog.broker.forwarding;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.PacedTask;
import io.rangelog.runtime.channel.Link;
import java.util.ArrayList;
import java.util.List;

/**
 * Flushes a set of links together, at most once per interval. The interval is the measured queueing
 * delay times the square root of the writes per flush. For a given rate of writes over several sets
 * of links, that minimizes the sum of their intervals. An idle broker flushes at once.
 */
final class LinkPacer {
  private static final long MAX_QUEUEING_NANOS =
      1_000 * Long.getLong("rangelog.link.maxUnitMicros", 5_000);
  private static final long MIN_QUEUEING_NANOS =
      1_000 * Long.getLong("rangelog.link.minUnitMicros", 0);
  private static final int SMOOTHING_DIVISOR = 8;

  private final PacedTask flushTask;
  private final LinkQueueing queueing;
  private final double gain;
  private final List<Link> waitingLinks = new ArrayList<>();
  private double writesPerFlush = 1;
  private long intervalNanos;

  LinkPacer(EventLoop loop, LinkQueueing queueing, String name) {
    this.queueing = queueing;
    this.gain = Long.getLong("rangelog.link." + name + "Percent", 100) / 100.0;
    this.flushTask = new PacedTask(loop, this::getIntervalNanos, this::flushLinks);
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Calls {@link Link#flushScheduledBatch} once. The link must not be waiting already. */
  void requestFlush(Link link) {
    waitingLinks.add(link);
    flushTask.request();
  }

  private void flushLinks() {
    int writeCount = 0;
    for (Link link : waitingLinks) {
      writeCount += link.flushScheduledBatch() ? 1 : 0;
    }
    waitingLinks.clear();
    writesPerFlush += (Math.max(1, writeCount) - writesPerFlush) / SMOOTHING_DIVISOR;
    long unitNanos = Math.clamp(queueing.getDelayNanos(), MIN_QUEUEING_NANOS, MAX_QUEUEING_NANOS);
    intervalNanos = (long) (gain * (double) unitNanos * Math.sqrt(writesPerFlush));
  }
}
