package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds what retention may have deleted in lost log entries. A rebuild turns that history into
 * lost runs, but the retries of its records must not be stored like those of lost ones (U9).
 */
public final class ExpiryBounds {
  private ExpiryBounds() {}

  /**
   * Returns a position at or above each record that the settings of {@code record}, or earlier
   * ones, can have deleted until {@code nowPosition}. It is 0 if they can have deleted none.
   */
  public static long computeBound(TopicRecord record, long nowPosition) {
    if (record.getSettings().getRetentionBytes() > 0) {
      return Long.MAX_VALUE;
    }
    long position =
        nowPosition - TimeUnit.MILLISECONDS.toNanos(record.getSettings().getRetentionMillis());
    return Math.max(
        record.getEarlierExpiredPosition(),
        position > record.getCreationWallClockNanos() ? position : 0);
  }

  /**
   * Returns, for the whole hash space, the position through which the records of lost runs may have
   * expired instead, or 0.
   */
  public static IntervalMap<Long> computeExpiredPositions(Topic topic) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, 0L);
    for (Run run : topic.getLostRuns()) {
      for (IntervalMap.Entry<Long> bound : topic.expiryBounds.getEntries(run.interval())) {
        long position = Math.min(bound.value(), run.endPosition());
        if (position > run.startPosition()) {
          positions.update(bound.interval(), 0L, previous -> Math.max(previous, position));
        }
      }
    }
    return positions;
  }

  /** Returns a position at or above each record that retention may have deleted so far. */
  static long computeHighestExpiredPosition(Topic topic) {
    IntervalMap<Long> positions = computeExpiredPositions(topic);
    return Stream.concat(topic.getFloors().stream(), positions.getEntries().stream())
        .mapToLong(IntervalMap.Entry::value)
        .max()
        .orElse(0);
  }
}
