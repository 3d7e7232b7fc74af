package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.archive.BackupStore.PointKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Applies {@code --at} to points whose times may have stepped in either direction. */
final class TimeSelection {
  /** Exceeds the interval between two points of a working backup. */
  private static final long MIN_CLOCK_STEP_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The usual interval between two points is below this. */
  private static final long MAX_POINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The point at {@code index} has a time that is {@code sizeNanos} before its predecessor's. */
  private record BackwardStep(int index, long sizeNanos) {}

  private TimeSelection() {}

  /**
   * Returns the points that were written up to {@code maxTimeNanos}, each with a time that is not
   * later than its true one.
   *
   * @param points the latest written first
   */
  static Stream<PointKey> selectPoints(List<PointKey> points, long maxTimeNanos) {
    Map<String, Long> timesByKey = new HashMap<>();
    points.forEach(point -> timesByKey.put(point.key(), point.timeNanos()));
    return selectLastPass(raiseTimes(points.reversed()).reversed(), maxTimeNanos)
        .map(
            point ->
                new PointKey(
                    point.key(),
                    Math.min(point.timeNanos(), requireNonNull(timesByKey.get(point.key())))));
  }

  /**
   * Returns the points through the first one after {@code maxTimeNanos}, if the clocks have passed
   * that time steadily before the point that {@link #selectPoints} selects.
   *
   * @param points the latest written first, as in the result
   */
  static Optional<List<PointKey>> findEarlierOccurrence(List<PointKey> points, long maxTimeNanos) {
    Optional<String> selectedKey =
        selectPoints(points, maxTimeNanos).findFirst().map(PointKey::key);
    List<PointKey> raised = raiseTimes(points.reversed());
    int selectedIndex =
        selectedKey.map(raised.stream().map(PointKey::key).toList()::indexOf).orElse(0);
    for (int index = 0; index < selectedIndex; index++) {
      long timeNanos = raised.get(index).timeNanos();
      long nextTimeNanos = raised.get(index + 1).timeNanos();
      if (passesSteadily(timeNanos, nextTimeNanos, maxTimeNanos)) {
        return Optional.of(points.reversed().subList(0, index + 2).reversed());
      }
      // The clocks may have reached maxTimeNanos between this point and their backward step.
      if (nextTimeNanos < timeNanos
          && timeNanos <= maxTimeNanos
          && maxTimeNanos - timeNanos < MIN_CLOCK_STEP_NANOS) {
        return Optional.of(points.reversed().subList(0, index + 1).reversed());
      }
    }
    return Optional.empty();
  }

  private static boolean passesSteadily(long timeNanos, long nextTimeNanos, long maxTimeNanos) {
    return timeNanos <= maxTimeNanos
        && maxTimeNanos < nextTimeNanos
        && nextTimeNanos - timeNanos < MIN_CLOCK_STEP_NANOS;
  }

  /**
   * Raises the times of the points after each backward step. If a later forward step may have
   * undone it, the points between the two rise by its size. After any other step of less than a
   * minute, they only rise to the time before it.
   *
   * @param points the earliest written first
   */
  private static List<PointKey> raiseTimes(List<PointKey> points) {
    long[] offsetChanges = new long[points.size()];
    Deque<BackwardStep> steps = new ArrayDeque<>();
    for (int index = 1; index < points.size(); index++) {
      long gapNanos = points.get(index).timeNanos() - points.get(index - 1).timeNanos();
      if (gapNanos < 0) {
        steps.push(new BackwardStep(index, -gapNanos));
      }
      while (gapNanos > MAX_POINT_INTERVAL_NANOS
          && !steps.isEmpty()
          && steps.getFirst().sizeNanos() <= gapNanos) {
        BackwardStep step = steps.pop();
        long offsetNanos = Math.min(gapNanos, step.sizeNanos() + MAX_POINT_INTERVAL_NANOS);
        offsetChanges[step.index()] += offsetNanos;
        offsetChanges[index] -= offsetNanos;
        gapNanos -= step.sizeNanos();
      }
    }
    List<PointKey> raised = new ArrayList<>();
    long offsetNanos = 0;
    for (PointKey point : points) {
      offsetNanos += offsetChanges[raised.size()];
      long timeNanos = point.timeNanos() + offsetNanos;
      long previousNanos = raised.isEmpty() ? timeNanos : raised.getLast().timeNanos();
      boolean isShortStep = previousNanos - timeNanos < MIN_CLOCK_STEP_NANOS;
      raised.add(
          new PointKey(point.key(), isShortStep ? Math.max(previousNanos, timeNanos) : timeNanos));
    }
    return raised;
  }

  /**
   * Returns the points up to {@code maxTimeNanos}, from the last one after which the times pass it.
   * The end of a backward step passes it again, and is skipped if it encloses an earlier pass.
   *
   * @param points the latest written first
   */
  private static Stream<PointKey> selectLastPass(List<PointKey> points, long maxTimeNanos) {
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
      } else if (passesSteadily(timeNanos, nextTimeNanos, maxTimeNanos)) {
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
