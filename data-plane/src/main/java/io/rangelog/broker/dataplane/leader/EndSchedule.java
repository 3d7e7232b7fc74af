package io.rangelog.broker.dataplane.leader;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * The end markers whose positions a leader has promised, but which it has not appended yet. The
 * coordinator may have sealed at such a position, so no block may reach it before the marker (I4).
 */
final class EndSchedule {
  /** The positions below a marker that are left for the records of the last flush before it. */
  private static final long HEADROOM_POSITIONS = 4_000_000;

  private final EventLoop loop;
  private final StreamLeader leader;
  private final TreeMap<Long, LongConsumer> appendersByPosition = new TreeMap<>();

  EndSchedule(EventLoop loop, StreamLeader leader) {
    this.loop = loop;
    this.leader = leader;
  }

  /**
   * Returns the position of a marker, which {@code appender} must append after {@code delayNanos},
   * or earlier if the stream's positions get there first.
   */
  long scheduleMarker(long delayNanos, LongConsumer appender) {
    long position = getCurrentPosition() + delayNanos + HEADROOM_POSITIONS;
    while (appendersByPosition.putIfAbsent(position, appender) != null) {
      position++;
    }
    long duePosition = position - HEADROOM_POSITIONS;
    loop.schedule(delayNanos, () -> appendMarkersDueAt(duePosition));
    return position;
  }

  /** Returns the lowest position for the next block: the wall clock, but below every marker. */
  long getClockPosition() {
    long position = loop.getWallClockNanos();
    return appendersByPosition.isEmpty()
        ? position
        : Math.min(position, appendersByPosition.firstKey() - HEADROOM_POSITIONS);
  }

  /** Appends the markers that the stream's positions have approached, as after a clock step. */
  void appendDueMarkers() {
    if (!appendersByPosition.isEmpty()) {
      appendMarkersDueAt(getCurrentPosition());
    }
  }

  /** Appends the markers that must precede a block at {@code position}. */
  void appendMarkersDueAt(long position) {
    while (!leader.isStopped()
        && !appendersByPosition.isEmpty()
        && appendersByPosition.firstKey() - HEADROOM_POSITIONS
            <= Math.max(position, leader.getLastPosition())) {
      leader.flushRecords();
      Map.Entry<Long, LongConsumer> marker = appendersByPosition.pollFirstEntry();
      marker.getValue().accept(marker.getKey());
    }
  }

  /** Checks a block before it is appended. */
  void checkBlock(Block block) {
    if (!appendersByPosition.isEmpty()) {
      long endPosition = appendersByPosition.firstKey();
      checkInvariant(
          block.getLastPosition() < endPosition,
          "I4",
          () ->
              "block at %d passes the promised end %d"
                  .formatted(block.getLastPosition(), endPosition));
    }
  }

  private long getCurrentPosition() {
    return Math.max(loop.getWallClockNanos(), leader.getLastPosition());
  }
}
