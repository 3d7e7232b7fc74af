package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.BackupStore.PointKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Applies {@code --at} to points whose times may have stepped in either direction. */
final class TimeSelection {
  /** Exceeds the interval between two points of a working backup. */
  private static final long MIN_CLOCK_STEP_NANOS = TimeUnit.MINUTES.toNanos(1);

  private TimeSelection() {}

  /**
   * Returns the points up to {@code maxTimeNanos}, from the last one after which the times pass it.
   * The end of a backward step passes it again, and is skipped if it encloses an earlier pass.
   *
   * @param points the latest written first
   */
  static Stream<PointKey> selectPoints(List<PointKey> points, long maxTimeNanos) {
    int startIndex = 0;
    while (startIndex < points.size() && points.get(startIndex).timeNanos() > maxTimeNanos) {
      startIndex++;
    }
    if (startIndex == 0) {
      return selectBeforeBackwardStep(points, maxTimeNanos);
    }
    for (int index = startIndex + 1; index < points.size(); index++) {
      long timeNanos = points.get(index).timeNanos();
      long nextTimeNanos = points.get(index - 1).timeNanos();
      if (timeNanos <= maxTimeNanos
          && nextTimeNanos > maxTimeNanos
          && timeNanos - points.get(startIndex).timeNanos() > MIN_CLOCK_STEP_NANOS
          && nextTimeNanos <= points.get(startIndex - 1).timeNanos()) {
        startIndex = index;
      }
    }
    return points.stream().skip(startIndex).filter(point -> point.timeNanos() <= maxTimeNanos);
  }

  /**
   * The last point precedes {@code maxTimeNanos}. If the clocks had reached that time and then went
   * back, the later points are skipped. Nothing tells whether the clocks were right before or after
   * that step, so the result has the lower of both times.
   */
  private static Stream<PointKey> selectBeforeBackwardStep(
      List<PointKey> points, long maxTimeNanos) {
    long stepNanos = 0;
    for (int index = 1; index < points.size(); index++) {
      long timeNanos = points.get(index).timeNanos();
      long nextTimeNanos = points.get(index - 1).timeNanos();
      if (timeNanos > nextTimeNanos) {
        stepNanos += timeNanos - nextTimeNanos + MIN_CLOCK_STEP_NANOS;
      } else if (timeNanos <= maxTimeNanos
          && maxTimeNanos < nextTimeNanos
          && nextTimeNanos - timeNanos < MIN_CLOCK_STEP_NANOS) {
        long offsetNanos = stepNanos;
        return points.stream()
            .skip(index)
            .filter(point -> point.timeNanos() <= maxTimeNanos)
            .map(point -> new PointKey(point.key(), point.timeNanos() - offsetNanos));
      }
    }
    return points.stream().filter(point -> point.timeNanos() <= maxTimeNanos);
  }
}
