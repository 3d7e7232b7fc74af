package io.rangelog.broker.leader;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the leaders of a broker cut their next blocks. An idle broker cuts at once. A busy
 * one cuts once per interval for all streams together, so that the socket writes, wake-ups and
 * fsyncs per second stay bounded however many clients and topics it serves
 * (journal/flush-policy.md).
 */
public final class FlushPacer {
  private static final long MIN_INTERVAL_NANOS = 500_000;
  private static final long MAX_INTERVAL_NANOS = 2_000_000;

  /** The interval is the time in which this many records arrive, within its bounds. */
  private static final int TARGET_RECORD_COUNT = 48;

  private final EventLoop loop;
  private final LeaderTotals totals;
  private List<StreamLeader> waitingLeaders = new ArrayList<>();
  private long lastFlushNanos;
  private long intervalNanos;
  private long flushedRecordCount;

  public FlushPacer(EventLoop loop, LeaderTotals totals) {
    this.loop = loop;
    this.totals = totals;
    this.lastFlushNanos = loop.getMonotonicNanos();
  }

  /** Calls {@link StreamLeader#flush} once. The leader must not be waiting already. */
  void requestFlush(StreamLeader leader) {
    waitingLeaders.add(leader);
    if (waitingLeaders.size() > 1) {
      return;
    }
    long delayNanos = lastFlushNanos + intervalNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::flushLeaders);
    } else {
      loop.execute(this::flushLeaders);
    }
  }

  /** If nothing arrived during a commit, a producer may be waiting for it before it sends more. */
  void onCommit() {
    if (waitingLeaders.isEmpty()) {
      intervalNanos = 0;
    }
  }

  /** Returns whether the waiting leaders flush within the shortest interval. */
  boolean isFlushImminent() {
    return lastFlushNanos + intervalNanos - loop.getMonotonicNanos() <= MIN_INTERVAL_NANOS;
  }

  private void flushLeaders() {
    long nowNanos = loop.getMonotonicNanos();
    List<StreamLeader> leaders = waitingLeaders;
    waitingLeaders = new ArrayList<>();
    leaders.forEach(StreamLeader::flush);
    long recordCount = Math.max(1, totals.appendedRecordCount - flushedRecordCount);
    long nanosPerRecord = (nowNanos - lastFlushNanos) / recordCount;
    intervalNanos =
        Math.clamp(nanosPerRecord * TARGET_RECORD_COUNT, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    flushedRecordCount = totals.appendedRecordCount;
    lastFlushNanos = nowNanos;
  }
}
