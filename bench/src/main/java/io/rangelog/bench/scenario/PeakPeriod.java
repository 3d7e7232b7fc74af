package io.rangelog.bench.scenario;

import io.rangelog.bench.scenario.LoadSpec.RatePoint;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The first period after the warm-up in which the rate curve stays at its maximum. */
public record PeakPeriod(long startNanos, long endNanos) {
  /** Returns the whole time after the warm-up if there is no such period, or with a p99 limit. */
  public static PeakPeriod findPeriod(Scenario scenario) {
    List<RatePoint> points = scenario.load().ratePoints();
    RatePoint peak =
        Collections.max(points, Comparator.comparingDouble(RatePoint::recordsPerSecond));
    int firstIndex = points.indexOf(peak);
    int endIndex = firstIndex + 1;
    while (endIndex < points.size()
        && points.get(endIndex).recordsPerSecond() == peak.recordsPerSecond()) {
      endIndex++;
    }
    long warmUpNanos = scenario.warmUp().toNanos();
    long durationNanos = scenario.duration().toNanos();
    long startNanos = Math.max(warmUpNanos, firstIndex == 0 ? 0 : peak.time().toNanos());
    long endNanos =
        endIndex == points.size()
            ? durationNanos
            : Math.min(durationNanos, points.get(endIndex - 1).time().toNanos());
    return startNanos < endNanos && scenario.p99Limit().isZero()
        ? new PeakPeriod(startNanos, endNanos)
        : new PeakPeriod(warmUpNanos, durationNanos);
  }

  public boolean containsTime(long timeNanos) {
    return timeNanos >= startNanos && timeNanos < endNanos;
  }
}
