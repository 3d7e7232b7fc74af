package io.rangelog.broker.dataplane.produce;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.function.Supplier;

/**
 * Tells the clients of one topic which intervals this broker has taken over from a failed leader.
 * They then wait neither for their own timeout nor for the coordinator (journal/pushed-routes.md).
 */
final class RecoveryAnnouncer {
  /** A client whose forwarder has failed too connects again within this time. */
  private static final long LIFETIME_NANOS = 5_000_000_000L;

  private final EventLoop loop;
  private final long topicId;
  private final Iterable<ProduceConnection> connections;
  private final Supplier<IntervalSet> ownIntervals;
  private final CoalescedTask announcementTask;
  private IntervalSet recoveredIntervals = IntervalSet.EMPTY;
  private long lastRecoveryNanos;

  /** {@code ownIntervals} supplies the intervals that this broker leads or holds. */
  RecoveryAnnouncer(
      EventLoop loop,
      long topicId,
      Iterable<ProduceConnection> connections,
      Supplier<IntervalSet> ownIntervals) {
    this.loop = loop;
    this.topicId = topicId;
    this.connections = connections;
    this.ownIntervals = ownIntervals;
    this.announcementTask = new CoalescedTask(loop, this::announceRecoveries);
  }

  void addRecoveredInterval(HashInterval interval) {
    forgetExpiredIntervals();
    recoveredIntervals = recoveredIntervals.union(IntervalSet.of(interval));
    lastRecoveryNanos = loop.getMonotonicNanos();
    announcementTask.request();
  }

  /** Returns the recently recovered intervals that this broker still has. */
  IntervalSet findRecoveredIntervals() {
    forgetExpiredIntervals();
    return recoveredIntervals.isEmpty()
        ? recoveredIntervals
        : recoveredIntervals.intersect(ownIntervals.get());
  }

  private void forgetExpiredIntervals() {
    if (loop.getMonotonicNanos() - lastRecoveryNanos > LIFETIME_NANOS) {
      recoveredIntervals = IntervalSet.EMPTY;
    }
  }

  private void announceRecoveries() {
    IntervalSet intervals = findRecoveredIntervals();
    connections.forEach(connection -> connection.sendRouteHint(topicId, intervals));
  }
}
