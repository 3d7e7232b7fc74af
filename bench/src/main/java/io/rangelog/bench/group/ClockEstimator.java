package io.rangelog.bench.group;

import org.jspecify.annotations.Nullable;

/**
 * Estimates the reference clock minus the local clock from the probe with the lowest error bound:
 * half of its round trip, plus the drift that is possible since.
 */
final class ClockEstimator {
  /** The highest rate at which NTP slews a clock. */
  private static final double MAX_DRIFT = 500e-6;

  private record Probe(long endNanos, long offsetNanos, long errorNanos) {
    long getErrorNanos(long nowNanos) {
      return errorNanos + (long) ((nowNanos - endNanos) * MAX_DRIFT);
    }
  }

  private @Nullable Probe best;
  private boolean isMeasuring;
  private long maxErrorNanos;

  /** Adds a reading of the reference clock that was taken between two local times. */
  void addProbe(long startNanos, long referenceNanos, long endNanos) {
    if (isMeasuring && best != null) {
      maxErrorNanos = Math.max(maxErrorNanos, best.getErrorNanos(endNanos));
    }
    long errorNanos = (endNanos - startNanos) / 2;
    if (best == null || errorNanos <= best.getErrorNanos(endNanos)) {
      best = new Probe(endNanos, referenceNanos - startNanos - errorNanos, errorNanos);
    }
  }

  long getOffsetNanos() {
    return best == null ? 0 : best.offsetNanos();
  }

  /** Starts or ends the period that {@link #getMaxErrorNanos} covers. */
  void setMeasuring(boolean measuring) {
    isMeasuring = measuring;
  }

  long getMaxErrorNanos() {
    return maxErrorNanos;
  }
}
