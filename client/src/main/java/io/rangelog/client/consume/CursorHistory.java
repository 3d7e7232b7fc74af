package io.rangelog.client.consume;

import io.rangelog.client.Cursor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import org.jspecify.annotations.Nullable;

/**
 * An immutable cursor, held as a base and a bounded chain of advances. An advance takes amortized
 * constant time, so batches can offer a cursor after every record without computing any.
 */
final class CursorHistory {
  /**
   * Between these bounds, the chain is as long as the base has steps, which amortizes copying the
   * base. A longer chain costs each commit a cache miss per advance (journal/consumer-groups.md).
   */
  private static final int MIN_CHAIN_LIMIT = 8;

  private static final int MAX_CHAIN_LIMIT = 256;

  /**
   * Each delivery has its own copy of the subscribed intervals. The chain holds at most this many
   * of them, or as many as the base has steps, so its heap is proportional to the cursor.
   */
  private static final int MIN_INTERVAL_LIMIT = 512;

  private final TopicCursor base;
  private final @Nullable IntervalMap<Long> endPositions;
  private final @Nullable CursorHistory previous;
  private final IntervalSet intervals;
  private final long position;
  private final int chainLength;
  private final int chainIntervalCount;

  /** {@code endPositions}, if present, is at or above {@code base} and caps every advance. */
  CursorHistory(TopicCursor base, @Nullable IntervalMap<Long> endPositions) {
    this.base = base;
    this.endPositions = endPositions;
    this.previous = null;
    this.intervals = IntervalSet.EMPTY;
    this.position = 0;
    this.chainLength = 0;
    this.chainIntervalCount = 0;
  }

  private CursorHistory(CursorHistory previous, IntervalSet intervals, long position) {
    this.base = previous.base;
    this.endPositions = previous.endPositions;
    this.previous = previous;
    this.intervals = intervals;
    this.position = position;
    this.chainLength = previous.chainLength + 1;
    this.chainIntervalCount = previous.chainIntervalCount + intervals.getIntervals().size();
  }

  static Cursor toCursor(TopicCursor cursor) {
    return Cursor.parse(CursorCodec.encode(cursor));
  }

  /** Raises the positions of {@code intervals} to at least {@code position}. */
  static void raisePositions(IntervalMap<Long> positions, IntervalSet intervals, long position) {
    for (HashInterval interval : intervals) {
      positions.update(interval, position, current -> Math.max(current, position));
    }
  }

  /** Records above the end were dropped, so a cursor must not cover them. */
  static void capPositions(IntervalMap<Long> positions, @Nullable IntervalMap<Long> endPositions) {
    if (endPositions != null) {
      for (IntervalMap.Entry<Long> end : endPositions.getEntries()) {
        positions.update(end.interval(), 0L, current -> Math.min(current, end.value()));
      }
    }
  }

  CursorHistory advanceIntervals(IntervalSet advancedIntervals, long newPosition) {
    int chainLimit =
        Math.max(MIN_CHAIN_LIMIT, Math.min(MAX_CHAIN_LIMIT, base.positions().getStepCount()));
    int intervalLimit = Math.max(MIN_INTERVAL_LIMIT, base.positions().getStepCount());
    CursorHistory start =
        chainLength < chainLimit && chainIntervalCount < intervalLimit
            ? this
            : new CursorHistory(computeTopicCursor(), endPositions);
    return new CursorHistory(start, advancedIntervals, newPosition);
  }

  int getChainIntervalCount() {
    return chainIntervalCount;
  }

  /** Returns this cursor in the timeline of {@code start}, and with its end position map. */
  CursorHistory rebaseOnto(ResolvedStart start) {
    return new CursorHistory(
        computeTopicCursor().rebaseOnto(start.cursor().timeline()), start.endPositions());
  }

  Cursor computeCursor() {
    return toCursor(computeTopicCursor());
  }

  TopicCursor computeTopicCursor() {
    IntervalMap<Long> positions = new IntervalMap<>(base.positions());
    for (CursorHistory step = this; step != null; step = step.previous) {
      raisePositions(positions, step.intervals, step.position);
    }
    capPositions(positions, endPositions);
    return base.withPositions(positions);
  }
}
