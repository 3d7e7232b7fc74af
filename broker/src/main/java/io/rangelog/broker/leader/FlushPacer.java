package io.rangelog.broker.leader;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the leaders of a broker cut their next blocks. An idle broker cuts at once. A busy
 * one cuts once per interval for all streams together, so that the socket writes, wake-ups and
 * fsyncs per second stay bounded however many clients and topics it serves.
 */
public final class FlushPacer {
  private static final long FLUSH_INTERVAL_NANOS = 1_000_000;

  /** With this many records per flush its fixed cost is small, and the interval is halved. */
  private static final int LARGE_FLUSH_RECORD_COUNT = 48;

  private final EventLoop loop;
  private final LeaderTotals totals;
  private List<StreamLeader> waitingLeaders = new ArrayList<>();
  private long nextFlushNanos;
  private long flushedRecordCount;

  public FlushPacer(EventLoop loop, LeaderTotals totals) {
    this.totals = totals;
    this.loop = loop;
    this.nextFlushNanos = loop.getMonotonicNanos();
  }

  /** Calls {@link StreamLeader#flush} once. The leader must not be waiting already. */
  void requestFlush(StreamLeader leader) {
    waitingLeaders.add(leader);
    if (waitingLeaders.size() > 1) {
      return;
    }
    long delayNanos = nextFlushNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::flushLeaders);
    } else {
      loop.execute(this::flushLeaders);
    }
  }

  private void flushLeaders() {
    long startNanos = loop.getMonotonicNanos();
    List<StreamLeader> leaders = waitingLeaders;
    waitingLeaders = new ArrayList<>();
    leaders.forEach(StreamLeader::flush);
    boolean isLarge = totals.appendedRecordCount - flushedRecordCount >= LARGE_FLUSH_RECORD_COUNT;
    flushedRecordCount = totals.appendedRecordCount;
    nextFlushNanos = startNanos + (isLarge ? FLUSH_INTERVAL_NANOS / 2 : FLUSH_INTERVAL_NANOS);
  }
}
