package io.rangelog.simulated;

import java.util.Arrays;

/** The cores that the loops of one process share, in time slices of at most a millisecond. */
public final class SimulatedCpu {
  static final long TIME_SLICE_NANOS = 1_000_000;

  private CpuModel model = CpuModel.UNLIMITED;
  private double speed = 1;

  /** When each core has finished its reserved time slices, in ascending order. */
  private long[] coreIdleNanos = new long[1];

  SimulatedCpu() {}

  public CpuModel getModel() {
    return model;
  }

  public void setModel(CpuModel newModel) {
    model = newModel;
    coreIdleNanos = new long[model.coreCount()];
  }

  /** Lets all work take {@code 1 / newSpeed} times as long as in the model. */
  public void setSpeed(double newSpeed) {
    if (!(newSpeed > 0)) {
      throw new IllegalArgumentException("speed must be positive, but is " + newSpeed);
    }
    speed = newSpeed;
  }

  /** Queues {@code workNanos} for the next idle core, and returns the time until it is done. */
  long reserveTimeSlice(long nowNanos, long workNanos) {
    long endNanos = Math.max(nowNanos, coreIdleNanos[0]) + Math.round(workNanos / speed);
    coreIdleNanos[0] = endNanos;
    Arrays.sort(coreIdleNanos);
    return endNanos - nowNanos;
  }
}
