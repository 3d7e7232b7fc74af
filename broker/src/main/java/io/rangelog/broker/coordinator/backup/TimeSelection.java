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
    for (int index = startIndex + 1; startIndex > 0 && index < points.size(); index++) {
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
}
