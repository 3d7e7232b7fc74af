package io.rangelog.client.consume;

import io.rangelog.client.DataLostException;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.TopicState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns the lost runs that a consumer reaches into one error. The keys that arrive at a loss first
 * stop there, while the other keys read their records from before it, and those of the same time
 * span their surviving ones.
 */
final class LossTracker {
  private final ResolvedStart start;
  private final FetchProgress progress;

  /** By ascending start position. */
  private List<TopicState.Run> lostRuns = List.of();

  private IntervalSet stoppedIntervals = IntervalSet.EMPTY;

  /** The topic's end after the first loss was reached. A quiet key advances no further. */
  private @Nullable IntervalMap<Long> topicEndPositions;

  LossTracker(ResolvedStart start, FetchProgress progress) {
    this.start = start;
    this.progress = progress;
  }

  IntervalSet getStoppedIntervals() {
    return stoppedIntervals;
  }

  /** Records that the positions of {@code intervals} are in {@code topicLostRuns}. */
  void stopIntervals(IntervalSet intervals, List<TopicState.Run> topicLostRuns) {
    stoppedIntervals = stoppedIntervals.union(intervals);
    lostRuns = topicLostRuns;
  }

  /** Returns whether the error waits for {@link #setTopicEndPositions}. */
  boolean needsTopicEndPositions() {
    return topicEndPositions == null
        && start.endPositions() == null
        && !stoppedIntervals.isEmpty()
        && hasEarlierRecords();
  }

  void setTopicEndPositions(IntervalMap<Long> positionMap) {
    topicEndPositions = positionMap;
  }

  /**
   * Returns the error, once no key may have a record before the loss, or is on its way to a loss
   * that overlaps a reached one in time.
   */
  Optional<DataLostException> findError() {
    if (stoppedIntervals.isEmpty() || hasEarlierRecords()) {
      return Optional.empty();
    }
    IntervalMap<Long> lossEnds = computeLossEnds();
    long endPosition = StartResolver.findMaxPosition(lossEnds);
    if (lostRuns.stream().anyMatch(run -> run.getStartPosition() < endPosition && isAhead(run))) {
      return Optional.empty();
    }
    String detail =
        "records of topic '%s' that were appended between %s and %s may have been lost with their disks"
            .formatted(
                start.topicName(),
                Instant.ofEpochSecond(0, computeLossStart()),
                Instant.ofEpochSecond(0, endPosition));
    IntervalMap<Long> resumePositions =
        PositionMaps.mergePositions(computeConsumedPositions(), lossEnds);
    return Optional.of(
        new DataLostException(
            detail, CursorHistory.toCursor(start.cursor().withPositions(resumePositions))));
  }

  /**
   * Returns the position above which the stopped keys may lack records. It includes the lost
   * records that this consumer has read, since producers resend the reported span.
   */
  private long computeLossStart() {
    IntervalMap<Long> positions = progress.getPositions(stoppedIntervals);
    long lossStart = PositionMaps.findMinPosition(positions);
    for (int index = lostRuns.size() - 1; index >= 0; index--) {
      TopicState.Run run = lostRuns.get(index);
      for (IntervalMap.Entry<Long> entry : positions.getEntries(getInterval(run))) {
        if (containsNextPosition(run, entry.value())) {
          // One loss can consist of several adjacent runs.
          positions.put(entry.interval(), run.getStartPosition() - 1);
          lossStart =
              Math.min(
                  lossStart,
                  run.hasLossStartPosition() ? run.getLossStartPosition() : run.getStartPosition());
        }
      }
    }
    return lossStart;
  }

  private static boolean containsNextPosition(TopicState.Run run, long position) {
    return run.getStartPosition() <= position && position < run.getEndPosition();
  }

  /** Returns, for each stopped key, the position after its loss. */
  private IntervalMap<Long> computeLossEnds() {
    IntervalMap<Long> lossEnds = progress.getPositions(stoppedIntervals);
    for (TopicState.Run run : lostRuns) {
      for (IntervalMap.Entry<Long> entry : lossEnds.getEntries(getInterval(run))) {
        if (containsNextPosition(run, entry.value())) {
          lossEnds.put(entry.interval(), run.getEndPosition());
        }
      }
    }
    return lossEnds;
  }

  /**
   * Returns whether a key that is still being read may have a record before the loss's end. Its
   * start is only the lost stream's last surviving block, which may be long before the failure.
   */
  private boolean hasEarlierRecords() {
    long lossPosition = StartResolver.findMaxPosition(computeLossEnds());
    IntervalSet intervals = progress.getUnfinishedIntervals().subtract(stoppedIntervals);
    for (IntervalMap.Entry<Long> entry : progress.getPositions(intervals).getEntries()) {
      if (entry.value() < lossPosition
          && (topicEndPositions == null
              || topicEndPositions.getEntries(entry.interval()).stream()
                  .anyMatch(end -> entry.value() < end.value()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a key that is still being read has not passed {@code run}. */
  private boolean isAhead(TopicState.Run run) {
    IntervalSet intervals =
        progress
            .getUnfinishedIntervals()
            .subtract(stoppedIntervals)
            .intersect(IntervalSet.of(getInterval(run)));
    return !intervals.isEmpty()
        && PositionMaps.findMinPosition(progress.getPositions(intervals)) < run.getEndPosition();
  }

  private IntervalMap<Long> computeConsumedPositions() {
    IntervalMap<Long> positionMap = progress.getPositions(IntervalSet.ALL);
    CursorHistory.capPositions(positionMap, start.endPositions());
    return positionMap;
  }

  private static HashInterval getInterval(TopicState.Run run) {
    return HashInterval.fromProto(run.getInterval());
  }
}
