package io.rangelog.simulator.scale;

import io.rangelog.simulated.CpuModel;

/**
 * The machine of each broker.
 *
 * @param networkBytesPerSecond the outgoing bandwidth, or 0 for no limit
 * @param bufferSizeDivisor divides the sizes of a broker's blocks and record buffer, so that they
 *     hold a realistic amount of work although each record stands for many
 */
record SimulatedHardware(CpuModel cpu, long networkBytesPerSecond, int bufferSizeDivisor) {
  static final SimulatedHardware UNLIMITED = new SimulatedHardware(CpuModel.UNLIMITED, 0);

  SimulatedHardware(CpuModel cpu, long networkBytesPerSecond) {
    this(cpu, networkBytesPerSecond, /* bufferSizeDivisor= */ 1);
  }

  /** Returns the benchmark's size of a value if the buffers are scaled, and otherwise 0. */
  int getMinValueBytes() {
    return bufferSizeDivisor == 1 ? 0 : 200;
  }
}
