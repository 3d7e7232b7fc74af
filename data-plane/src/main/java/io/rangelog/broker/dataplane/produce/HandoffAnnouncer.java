package io.rangelog.broker.dataplane.produce;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Tells the clients of one topic which intervals have gone to other leaders, with the rejection
 * that their next records would get. Each handoff would otherwise delay one record of every client
 * by a round trip, which decides the p99 of a large fleet (journal/many-clients.md).
 */
final class HandoffAnnouncer {
  private final long topicId;
  private final Supplier<IntervalMap<String>> successorAddresses;
  private final CoalescedTask announcementTask;
  private final Iterable<ProduceConnection> connections;
  private IntervalSet endedIntervals = IntervalSet.EMPTY;

  /** {@code successorAddresses} covers only intervals that this broker neither leads nor holds. */
  HandoffAnnouncer(
      EventLoop loop,
      long topicId,
      Iterable<ProduceConnection> connections,
      Supplier<IntervalMap<String>> successorAddresses) {
    this.connections = connections;
    this.topicId = topicId;
    this.successorAddresses = successorAddresses;
    this.announcementTask = new CoalescedTask(loop, this::announceHandoffs);
  }

  void addEndedInterval(HashInterval interval) {
    endedIntervals = endedIntervals.union(IntervalSet.of(interval));
    announcementTask.request();
  }

  private void announceHandoffs() {
    IntervalMap<String> addresses = successorAddresses.get();
    Map<String, IntervalSet> intervalsByAddress = new LinkedHashMap<>();
    for (HashInterval interval : endedIntervals) {
      for (IntervalMap.Entry<String> entry : addresses.getEntries(interval)) {
        intervalsByAddress.merge(
            entry.value(), IntervalSet.of(entry.interval()), IntervalSet::union);
      }
    }
    endedIntervals = IntervalSet.EMPTY;
    for (ProduceConnection connection : connections) {
      if (connection.expectsAnnouncements(topicId)) {
        intervalsByAddress.forEach(
            (address, intervals) -> connection.reject(topicId, intervals, address));
      }
    }
  }
}
