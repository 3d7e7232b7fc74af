package io.rangelog.broker.dataplane.leader;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when the leaders of a broker cut their next blocks. An idle broker cuts at once. A busy
 * one cuts once per interval for all streams together, so that the socket writes, wake-ups and
 * fsyncs per second stay bounded however many clients and topics it serves
 * (journal/flush-policy.md). The {@link FlushPolicy} sets the interval, above a minimum that bounds
 * the CPU time per record.
 */
public final class FlushPacer {
  private static final long MIN_INTERVAL_NANOS = 500_000;
  private static final long MAX_FILL_NANOS = 2_000_000;

  /** The minimum interval is the time in which this many records arrive, within its bounds. */
  private static final int TARGET_RECORD_COUNT = 48;

  /** Two appends and two acknowledgements. */
  private static final int WRITES_PER_BLOCK = 4;

  private final EventLoop loop;
  private final FlushPolicy policy;
  private final LeaderTotals totals;
  private List<StreamLeader> waitingLeaders = new ArrayList<>();
  private long lastFlushNanos;
  private long flushDueNanos;
  private long intervalNanos;
  private long flushedRecordCount;

  public FlushPacer(EventLoop loop, FlushPolicy policy, LeaderTotals totals) {
    this.policy = policy;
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
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = Math.max(0, lastFlushNanos + intervalNanos - nowNanos);
    flushDueNanos = nowNanos + delayNanos;
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::flushLeaders);
    } else {
      loop.execute(this::flushLeaders);
    }
  }

  /** If nothing arrived during a commit, a producer may be waiting for it before it sends more. */
  void onCommit() {
    if (waitingLeaders.isEmpty()) {
      intervalNanos = policy.getIntervalNanos(WRITES_PER_BLOCK);
    }
  }

  /** Returns whether a commit notice may wait for the next flush of the waiting leaders. */
  boolean isFlushImminent() {
    return lastFlushNanos + intervalNanos - loop.getMonotonicNanos()
        <= Math.max(MIN_INTERVAL_NANOS, policy.getIntervalNanos(WRITES_PER_BLOCK));
  }

  private void flushLeaders() {
    long nowNanos = loop.getMonotonicNanos();
    policy.addQueueingDelay(nowNanos - flushDueNanos, nowNanos);
    List<StreamLeader> leaders = waitingLeaders;
    waitingLeaders = new ArrayList<>();
    leaders.forEach(StreamLeader::flush);
    long recordCount = Math.max(1, totals.appendedRecordCount - flushedRecordCount);
    long nanosPerRecord = (nowNanos - lastFlushNanos) / recordCount;
    long fillNanos =
        Math.clamp(nanosPerRecord * TARGET_RECORD_COUNT, MIN_INTERVAL_NANOS, MAX_FILL_NANOS);
    intervalNanos = Math.max(fillNanos, policy.getIntervalNanos(WRITES_PER_BLOCK));
    flushedRecordCount = totals.appendedRecordCount;
    lastFlushNanos = nowNanos;
  }
}
