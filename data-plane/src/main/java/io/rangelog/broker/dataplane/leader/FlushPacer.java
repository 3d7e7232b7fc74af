package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.CommitCycle;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the leaders of a broker cut their next blocks. An idle broker cuts at once. A busy
 * one cuts once per interval for all streams together, so that the socket writes, wake-ups and
 * fsyncs per second stay bounded however many clients and topics it serves
 * (journal/flush-policy.md). The {@link FlushPolicy} sets the interval, above a minimum that bounds
 * the CPU time per record. The records of lingering clients instead wait for the {@link
 * CommitCycle}.
 */
public final class FlushPacer {
  private static final long MIN_INTERVAL_NANOS = 500_000;
  private static final long MAX_FILL_NANOS = 2_000_000;

  /** The minimum interval is the time in which this many records arrive, within its bounds. */
  private static final int TARGET_RECORD_COUNT = 48;

  /** Two appends and two acknowledgements. */
  private static final int WRITES_PER_BLOCK = 4;

  private static final long NOT_REQUESTED = Long.MAX_VALUE;

  private final EventLoop loop;
  private final CommitCycle cycle;
  private final FlushPolicy policy;
  private final LeaderTotals totals;
  private List<StreamLeader> waitingLeaders = new ArrayList<>();
  private EventLoop.@Nullable Timer flushTimer;
  private long minRequestedLingerNanos = NOT_REQUESTED;
  private long lastFlushNanos;
  private long flushDueNanos;
  private long intervalNanos;
  private long flushedRecordCount;

  public FlushPacer(EventLoop loop, FlushPolicy policy, CommitCycle cycle, LeaderTotals totals) {
    this.cycle = cycle;
    this.policy = policy;
    this.loop = loop;
    this.totals = totals;
    this.lastFlushNanos = loop.getMonotonicNanos();
  }

  /** Has the next flush call {@link StreamLeader#flush}. The leader must not be waiting already. */
  void addLeader(StreamLeader leader) {
    waitingLeaders.add(leader);
  }

  /** Schedules the flush for a record whose client has {@code lingerNanos}, which may be 0. */
  void requestFlush(long lingerNanos) {
    if (lingerNanos >= minRequestedLingerNanos) {
      return;
    }
    boolean isScheduled = minRequestedLingerNanos != NOT_REQUESTED;
    minRequestedLingerNanos = lingerNanos;
    long nowNanos = loop.getMonotonicNanos();
    long dueNanos = selectDueNanos(Math.max(lingerNanos, cycle.getMinLingerNanos()), nowNanos);
    if (isScheduled && dueNanos - flushDueNanos >= 0) {
      return;
    }
    cancelTimer();
    flushDueNanos = dueNanos;
    if (dueNanos == nowNanos) {
      loop.execute(this::flushLeaders);
    } else {
      flushTimer = loop.schedule(dueNanos - nowNanos, this::flushLeaders);
    }
  }

  private long selectDueNanos(long lingerNanos, long nowNanos) {
    long gapNanos = lingerNanos == 0 ? intervalNanos : policy.getIntervalNanos(WRITES_PER_BLOCK);
    long earliestNanos = nowNanos + Math.max(0, lastFlushNanos + gapNanos - nowNanos);
    if (lingerNanos == 0) {
      cycle.cancelSyncDelay();
      return earliestNanos;
    }
    return cycle.scheduleCut(lingerNanos, earliestNanos);
  }

  private void cancelTimer() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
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
    return flushDueNanos - loop.getMonotonicNanos()
        <= Math.max(MIN_INTERVAL_NANOS, policy.getIntervalNanos(WRITES_PER_BLOCK));
  }

  private void flushLeaders() {
    flushTimer = null;
    minRequestedLingerNanos = NOT_REQUESTED;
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
