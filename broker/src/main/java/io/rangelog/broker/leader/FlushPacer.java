package io.rangelog.broker.leader;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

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

  /** A block costs its three data loops about a third of this, however few records it has. */
  private static final long NANOS_PER_BLOCK = 50_000;

  /** This many blocks per flush are never postponed. */
  private static final int MIN_BLOCK_COUNT = 16;

  private static final long MAX_WAIT_NANOS = 4_000_000;

  private record Request(StreamLeader leader, long requestNanos) {}

  private final EventLoop loop;
  private final LeaderTotals totals;
  private final Queue<Request> requests = new ArrayDeque<>();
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
    requests.add(new Request(leader, loop.getMonotonicNanos()));
    if (requests.size() == 1) {
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    long delayNanos = lastFlushNanos + intervalNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::flushLeaders);
    } else {
      loop.execute(this::flushLeaders);
    }
  }

  /** If nothing arrived during a commit, a producer may be waiting for it before it sends more. */
  void onCommit() {
    if (requests.isEmpty()) {
      intervalNanos = 0;
    }
  }

  /** Returns whether the waiting leaders flush within the shortest interval. */
  boolean isFlushImminent() {
    return requests.size() <= MIN_BLOCK_COUNT
        && lastFlushNanos + intervalNanos - loop.getMonotonicNanos() <= MIN_INTERVAL_NANOS;
  }

  private void flushLeaders() {
    long nowNanos = loop.getMonotonicNanos();
    List<StreamLeader> leaders = takeDueLeaders(nowNanos);
    boolean anyPostponed = !requests.isEmpty();
    leaders.forEach(StreamLeader::flush);
    long recordCount = Math.max(1, totals.appendedRecordCount - flushedRecordCount);
    long nanosPerRecord = (nowNanos - lastFlushNanos) / recordCount;
    intervalNanos =
        Math.clamp(nanosPerRecord * TARGET_RECORD_COUNT, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    flushedRecordCount = totals.appendedRecordCount;
    lastFlushNanos = nowNanos;
    if (anyPostponed) {
      scheduleFlush();
    }
  }

  /** Limits the rate of blocks, so that many streams wait in turn and get larger ones. */
  private List<StreamLeader> takeDueLeaders(long nowNanos) {
    long blockCount =
        Math.max(
            MIN_BLOCK_COUNT,
            Math.min(nowNanos - lastFlushNanos, MAX_INTERVAL_NANOS) / NANOS_PER_BLOCK);
    List<StreamLeader> leaders = new ArrayList<>();
    while (!requests.isEmpty()
        && (leaders.size() < blockCount
            || nowNanos - requests.element().requestNanos() >= MAX_WAIT_NANOS)) {
      leaders.add(requests.remove().leader());
    }
    return leaders;
  }
}
