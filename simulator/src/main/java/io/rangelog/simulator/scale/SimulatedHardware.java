package io.rangelog.simulator.scale;

import io.rangelog.simulated.CpuModel;

/**
 * The machine of each broker.
 *
 * @param networkBytesPerSecond the outgoing bandwidth, or 0 for no limit
 */
record SimulatedHardware(CpuModel cpu, long networkBytesPerSecond) {
  static final SimulatedHardware UNLIMITED = new SimulatedHardware(CpuModel.UNLIMITED, 0);
}
