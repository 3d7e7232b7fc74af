package io.rangelog.bench.load;

import io.rangelog.bench.scenario.LoadSpec;
import java.util.random.RandomGenerator;

/** The send times of one thread. The rate curve is sampled once per millisecond. */
final class ArrivalSchedule {
  static final long END = Long.MAX_VALUE;

  private static final long STEP_NANOS = 1_000_000;

  private final LoadSpec load;
  private final int threadCount;
  private final long durationNanos;
  private final RandomGenerator random;
  private long stepStartNanos;
  private double recordsPerStep;
  // The last send time, in expected records since stepStartNanos.
  private double offsetRecords;

  /** Creates the schedule of one of {@code threadCount} threads, counted over all processes. */
  ArrivalSchedule(LoadSpec load, int threadCount, long durationNanos, RandomGenerator random) {
    this.load = load;
    this.threadCount = threadCount;
    this.durationNanos = durationNanos;
    this.random = random;
    recordsPerStep = computeRecordsPerStep();
    // A random phase keeps threads with uniform arrivals from sending at the same instants.
    offsetRecords = load.arrivals() == LoadSpec.Arrivals.UNIFORM ? -random.nextDouble() : 0;
  }

  /** Returns the next send time, or {@link #END}. */
  long drawNextNanos() {
    offsetRecords += load.arrivals() == LoadSpec.Arrivals.UNIFORM ? 1 : random.nextExponential();
    while (offsetRecords >= recordsPerStep) {
      offsetRecords -= recordsPerStep;
      stepStartNanos += STEP_NANOS;
      if (stepStartNanos >= durationNanos) {
        return END;
      }
      recordsPerStep = computeRecordsPerStep();
    }
    long timeNanos = stepStartNanos + (long) (offsetRecords / recordsPerStep * STEP_NANOS);
    return timeNanos < durationNanos ? timeNanos : END;
  }

  private double computeRecordsPerStep() {
    double recordsPerSecond = load.getRecordsPerSecond(stepStartNanos + STEP_NANOS / 2);
    return recordsPerSecond / threadCount * STEP_NANOS / 1e9;
  }
}
