package io.rangelog.simulated;

import java.util.function.ToLongFunction;

/**
 * The cores of a {@link SimulatedProcess}, and the CPU time that its work takes.
 *
 * @param passNanos per pass of a loop, for its wake-up
 * @param writeNanos per connection that a pass writes to
 * @param readNanos per read from a connection
 * @param nanosPerByte per byte that is sent or received
 * @param receiveNanos the further time to handle a received frame
 * @param sendNanos the further time to build a frame that is sent
 */
public record CpuModel(
    int coreCount,
    long passNanos,
    long writeNanos,
    long readNanos,
    double nanosPerByte,
    ToLongFunction<Frame> receiveNanos,
    ToLongFunction<Frame> sendNanos) {

  /** Tasks take no time. */
  public static final CpuModel UNLIMITED = new CpuModel(1, 0, 0, 0, 0, frame -> 0, frame -> 0);

  public CpuModel {
    if (coreCount < 1) {
      throw new IllegalArgumentException("coreCount must be at least 1, but is " + coreCount);
    }
  }
}
