package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.PacedTask;
import io.rangelog.runtime.channel.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleToLongFunction;

/** Flushes a set of links together, at most once per interval of the {@link FlushPolicy}. */
public final class LinkPacer {
  private static final int SMOOTHING_DIVISOR = 8;

  private final PacedTask flushTask;
  private final DoubleToLongFunction intervalByWriteCount;
  private final List<Link> waitingLinks = new ArrayList<>();
  private double writesPerFlush = 1;

  LinkPacer(EventLoop loop, FlushPolicy policy) {
    this(loop, policy::getIntervalNanos);
  }

  public LinkPacer(EventLoop loop, DoubleToLongFunction intervalByWriteCount) {
    this.intervalByWriteCount = intervalByWriteCount;
    this.flushTask = new PacedTask(loop, this::getIntervalNanos, this::flushLinks);
  }

  long getIntervalNanos() {
    return intervalByWriteCount.applyAsLong(writesPerFlush);
  }

  /** Calls {@link Link#flushScheduledBatch} once. The link must not be waiting already. */
  public void requestFlush(Link link) {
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
  }
}
