package io.rangelog.simulator.scale;

import io.rangelog.simulated.CpuModel;

/**
 * The machine of each broker.
 *
 * @param networkBytesPerSecond the outgoing bandwidth, or 0 for no limit
 */
record Hardware(CpuModel cpu, long networkBytesPerSecond) {
  static final Hardware UNLIMITED = new Hardware(CpuModel.UNLIMITED, 0);
}
