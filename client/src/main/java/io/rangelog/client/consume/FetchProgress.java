package io.rangelog.client.consume;

import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/** The fetch positions of one consumer. Each advance is also put into the prefetch queue. */
final class FetchProgress {
  private final PrefetchQueue queue;
  private ResolvedStart start;
  private IntervalMap<Long> positions;

  /** The keys that have not reached their end. */
  private IntervalSet unfinishedIntervals;

  FetchProgress(ResolvedStart start, PrefetchQueue queue) {
    this.queue = queue;
    this.positions = new IntervalMap<>(start.cursor().positions());
    this.start = start;
    this.unfinishedIntervals = start.cursor().getIntervals();
    removeAllFinishedIntervals();
  }

  static List<IntervalPosition> toProto(IntervalMap<Long> positionMap) {
    return positionMap.getEntries().stream()
        .map(
            entry ->
                IntervalPosition.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value())
                    .build())
        .toList();
  }

  /** Returns the consumer's bounds in the timeline of the positions. */
  ResolvedStart getStart() {
    return start;
  }

  /** Lowers the positions and the end position map that {@code timeline} has abandoned. */
  void rebaseOnto(Timeline timeline) {
    positions =
        new IntervalMap<>(start.cursor().withPositions(positions).rebaseOnto(timeline).positions());
    start = start.rebaseOnto(timeline);
    removeAllFinishedIntervals();
    queue.addRebase(start);
  }

  /**
   * Fetches the keys of {@code positionMap} from there, except that {@code keptKeys} just continue.
   */
  void moveTo(IntervalMap<Long> positionMap, IntervalSet keptKeys) {
    positions = PositionMaps.overlayPositions(positionMap, getPositions(keptKeys));
    start = start.withPositions(positionMap);
    unfinishedIntervals = PositionMaps.getKeys(positionMap);
    queue.addMove();
  }

  IntervalSet getUnfinishedIntervals() {
    return unfinishedIntervals;
  }

  int getStepCount() {
    return positions.getStepCount();
  }

  IntervalMap<Long> getPositions(IntervalSet intervals) {
    return PositionMaps.restrictPositions(positions, intervals);
  }

  /** Returns 0 for a hash that the consumer no longer reads. */
  long getPosition(long hash) {
    Long position = positions.get(hash);
    return position == null ? 0 : position;
  }

  void addDelivery(Delivery delivery) {
    IntervalSet intervals = delivery.getIntervals();
    if (delivery.getRecordCount() == 0) {
      advanceIntervals(intervals, delivery.getThroughPosition());
    } else if (start.endPositions() == null
        || !unfinishedIntervals.intersect(intervals).isEmpty()) {
      CursorHistory.raisePositions(positions, intervals, delivery.getThroughPosition());
      boolean reachesEnd = removeFinishedIntervals(intervals, delivery.getThroughPosition());
      queue.addRecords(delivery, delivery.getSizeBytes(), reachesEnd);
    }
  }

  /** Moves {@code intervals}, which have no record up to {@code position}, forward to it. */
  void advanceIntervals(IntervalSet intervals, long position) {
    CursorHistory.raisePositions(positions, intervals, position);
    removeFinishedIntervals(intervals, position);
    queue.addAdvance(intervals, position);
  }

  private void removeAllFinishedIntervals() {
    for (IntervalMap.Entry<Long> entry : positions.getEntries()) {
      removeFinishedIntervals(IntervalSet.of(entry.interval()), entry.value());
    }
  }

  /** Returns whether the end of any of {@code intervals} is at or below {@code position}. */
  private boolean removeFinishedIntervals(IntervalSet intervals, long position) {
    IntervalMap<Long> endPositions = start.endPositions();
    if (endPositions == null) {
      return false;
    }
    boolean reachesEnd = false;
    for (HashInterval interval : intervals) {
      for (IntervalMap.Entry<Long> end : endPositions.getEntries(interval)) {
        if (end.value() <= position) {
          reachesEnd = true;
          unfinishedIntervals = unfinishedIntervals.subtract(IntervalSet.of(end.interval()));
        }
      }
    }
    return reachesEnd;
  }
}
