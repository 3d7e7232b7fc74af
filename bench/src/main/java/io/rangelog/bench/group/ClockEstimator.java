package io.rangelog.bench.group;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Queue;

/**
 * Estimates the reference clock minus the local clock from the recent probe with the shortest round
 * trip. Half of that round trip bounds the error at the time of the probe; forgetting old probes
 * bounds what drift adds.
 */
final class ClockEstimator {
  private static final long MAX_PROBE_AGE_NANOS = 2_000_000_000;

  private record Probe(long endNanos, long offsetNanos, long errorNanos) {}

  private final Queue<Probe> recentProbes = new ArrayDeque<>();
  private Probe best = new Probe(0, 0, 0);
  private boolean isMeasuring;
  private long maxErrorNanos;

  /** Adds a reading of the reference clock that was taken between two local times. */
  void addProbe(long startNanos, long referenceNanos, long endNanos) {
    long errorNanos = (endNanos - startNanos) / 2;
    recentProbes.removeIf(probe -> endNanos - probe.endNanos() > MAX_PROBE_AGE_NANOS);
    recentProbes.add(new Probe(endNanos, referenceNanos - startNanos - errorNanos, errorNanos));
    Probe next = Collections.min(recentProbes, Comparator.comparingLong(Probe::errorNanos));
    if (isMeasuring) {
      // The next probe bounds how far the estimate that it replaces was off, drift included.
      long stepNanos = Math.abs(next.offsetNanos() - best.offsetNanos());
      maxErrorNanos = Math.max(maxErrorNanos, stepNanos + next.errorNanos());
    }
    best = next;
  }

  long getOffsetNanos() {
    return best.offsetNanos();
  }

  /** Starts or ends the period that {@link #getMaxErrorNanos} covers. */
  void setMeasuring(boolean measuring) {
    isMeasuring = measuring;
  }

  long getMaxErrorNanos() {
    return maxErrorNanos;
  }
}
