package io.rangelog.broker.dataplane.common;

import io.rangelog.protocol.Linger;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import java.util.List;
import java.util.stream.Stream;

/**
 * The schedule of a busy broker. Most of its CPU time is spent per commit and not per record, so it
 * asks its clients to {@link Linger}. In each interval, the clients then transmit, all leaders cut
 * their blocks, and each broker syncs its own and its followed blocks together. See
 * journal/commit-cycle.md.
 */
public final class CommitCycle {
  private static final long SAMPLE_NANOS = 500_000_000;

  /**
   * The share of the broker's cores that the busiest data or I/O loop takes, above which the
   * interval doubles. The loops' sum would include their wake-ups of each other, and would start
   * the cycle while most cores are idle.
   */
  private static final double MAX_CPU_SHARE = 1.0 / 6;

  /** A loop is one thread, so further cores do not relieve it. */
  private static final double MAX_BUSY_FRACTION = 2.0 / 3;

  /** Divides both limits while the delivery loops are saturated. */
  private static final int SATURATION_DIVISOR = 4;

  /** The requests get this fraction of the interval to arrive before the cut. */
  private static final int CUT_DELAY_DIVISOR = 4;

  /** The blocks of other leaders then get this fraction to arrive before the sync. */
  private static final int SYNC_DELAY_DIVISOR = 5;

  private final EventLoop loop;
  private final List<EventLoop> sampledLoops;
  private List<LoopUsage> sampledUsages;
  private long sampledNanos;
  private long lingerNanos;
  private boolean deliverySaturated;
  private long syncDueNanos;
  private long maxSyncDelayNanos;

  public CommitCycle(EventLoop loop, List<EventLoop> ioLoops) {
    this.loop = loop;
    this.sampledLoops = Stream.concat(Stream.of(loop), ioLoops.stream()).toList();
    this.sampledUsages = sampledLoops.stream().map(EventLoop::getUsage).toList();
    this.sampledNanos = loop.getMonotonicNanos();
  }

  public void onTick(boolean isDeliverySaturated, long deliveryDelayNanos) {
    deliverySaturated = isDeliverySaturated;
    if (loop.getMonotonicNanos() - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    double relativeLoad = sampleRelativeLoad() * (deliverySaturated ? SATURATION_DIVISOR : 1);
    // Records that wait this long for their delivery gain little from more frequent commits.
    if (relativeLoad > 1 || deliveryDelayNanos >= 2 * Linger.MAX_NANOS) {
      lingerNanos = Math.clamp(2 * lingerNanos, Linger.MIN_NANOS, Linger.MAX_NANOS);
    } else if (relativeLoad < 0.5) {
      lingerNanos = Linger.limitNanos(lingerNanos / 2);
    }
  }

  /** Returns the load since the previous call, as a multiple of the nearer of the two limits. */
  private double sampleRelativeLoad() {
    List<LoopUsage> usages = sampledLoops.stream().map(EventLoop::getUsage).toList();
    double busyFraction = 0;
    for (int index = 0; index < usages.size(); index++) {
      LoopUsage recentUsage = usages.get(index).subtract(sampledUsages.get(index));
      busyFraction = Math.max(busyFraction, recentUsage.getBusyFraction());
    }
    sampledUsages = usages;
    sampledNanos = loop.getMonotonicNanos();
    return busyFraction / Math.min(MAX_CPU_SHARE * loop.getCoreCount(), MAX_BUSY_FRACTION);
  }

  /** Returns the interval that this broker recommends to its clients, or 0. */
  public long getLingerNanos() {
    return lingerNanos;
  }

  /**
   * Returns the interval that applies to all records, or 0. While consumers lack CPU time, blocks
   * are cut only once per recommended interval.
   */
  public long getMinLingerNanos() {
    return deliverySaturated ? lingerNanos : 0;
  }

  /**
   * Returns the monotonic time of the first cut after {@code earliestNanos}, and schedules its
   * sync.
   */
  public long scheduleCut(long intervalNanos, long earliestNanos) {
    long cutDelayNanos = intervalNanos / CUT_DELAY_DIVISOR;
    long syncDelayNanos = intervalNanos / SYNC_DELAY_DIVISOR;
    long wallClockNanos = loop.getWallClockNanos() + earliestNanos - loop.getMonotonicNanos();
    long cutNanos =
        earliestNanos + Linger.computeDelayNanos(wallClockNanos - cutDelayNanos, intervalNanos);
    syncDueNanos = cutNanos + syncDelayNanos;
    maxSyncDelayNanos = cutDelayNanos + syncDelayNanos;
    return cutNanos;
  }

  /** Lets the next sync start at once, because a producer may be waiting for it. */
  public void cancelSyncDelay() {
    maxSyncDelayNanos = 0;
  }

  /** Returns how long a sync should wait for the other blocks of the current cycle. */
  public long getSyncDelayNanos() {
    long delayNanos = syncDueNanos - loop.getMonotonicNanos();
    return delayNanos > 0 && delayNanos <= maxSyncDelayNanos ? delayNanos : 0;
  }
}
