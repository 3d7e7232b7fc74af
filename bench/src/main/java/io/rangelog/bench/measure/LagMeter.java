package io.rangelog.bench.measure;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far one class is behind. Its lag at a time is the age of the oldest record that any
 * of its workers received later, so a worker that receives nothing for a while counts too.
 */
public final class LagMeter {
  /** A class whose lag is at most this has caught up. */
  private static final long MAX_CAUGHT_UP_LAG_NANOS = 1_000_000_000;

  /**
   * The lag of a class, evaluated at the end of each window of the load.
   *
   * @param catchUpSeconds from the start of the catch-up until the lag stayed at or below 1 s, or
   *     null if it was higher at the end of the load
   * @param secondsByWindow in the order of the report's windows
   */
  public record Result(
      double maxSeconds,
      double finalSeconds,
      @Nullable Double catchUpSeconds,
      List<Double> secondsByWindow) {}

  private record Window(long endNanos, long oldestScheduledNanos) {}

  private final List<Window> windows = new ArrayList<>();
  private int loadWindowCount;

  /** Adds a window. {@code oldestScheduledNanos} is {@link Long#MAX_VALUE} without deliveries. */
  void addWindow(long endNanos, long oldestScheduledNanos, Report.Phase phase) {
    windows.add(new Window(endNanos, oldestScheduledNanos));
    if (phase != Report.Phase.DRAIN) {
      loadWindowCount = windows.size();
    }
  }

  /** Returns null if the load had no whole window. Valid only if every record was delivered. */
  @Nullable Result summarizeLag(long catchUpStartNanos) {
    if (loadWindowCount == 0) {
      return null;
    }
    List<Long> lagNanos = computeLagNanos().subList(0, loadWindowCount);
    int caughtUpIndex = loadWindowCount;
    while (caughtUpIndex > 0 && lagNanos.get(caughtUpIndex - 1) <= MAX_CAUGHT_UP_LAG_NANOS) {
      caughtUpIndex--;
    }
    Double catchUpSeconds = null;
    if (caughtUpIndex < loadWindowCount) {
      long caughtUpNanos = caughtUpIndex == 0 ? 0 : windows.get(caughtUpIndex).endNanos();
      catchUpSeconds = Timeline.convertToSeconds(Math.max(0, caughtUpNanos - catchUpStartNanos));
    }
    List<Double> seconds = lagNanos.stream().map(Timeline::convertToSeconds).toList();
    return new Result(
        seconds.stream().reduce(0.0, Math::max), seconds.getLast(), catchUpSeconds, seconds);
  }

  private List<Long> computeLagNanos() {
    List<Long> newestFirst = new ArrayList<>();
    long oldestLaterNanos = Long.MAX_VALUE;
    for (Window window : windows.reversed()) {
      newestFirst.add(Math.max(0, window.endNanos() - oldestLaterNanos));
      oldestLaterNanos = Math.min(oldestLaterNanos, window.oldestScheduledNanos());
    }
    return newestFirst.reversed();
  }
}
