package io.rangelog.simulator.scenario;

/** The faults that a run can inject. */
public enum FaultKind {
  CRASH,
  POWER_LOSS,
  RACK_POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** A power loss or crash that lasts until the broker's Raft memberships are replaced. */
  LONG_OUTAGE,
  PAUSE,
  /** Cuts one broker off from all hosts. */
  ISOLATION,
  /** Cuts a group of hosts off from the rest. */
  PARTITION,
  /** Blocks the links of one broker to some hosts, in one direction. */
  ONE_WAY_PARTITION,
  /** Cuts one broker off from some hosts, while the rest reach both. */
  PARTIAL_PARTITION,
  CONNECTION_RESET,
  /** Holds the frames of one connection, so that they arrive after those of its replacement. */
  CONNECTION_STALL,
  SLOW_DISK,
  HUNG_DISK,
  CLOCK_STEP,
  CLIENT_CRASH,
  CLIENT_PAUSE
}
