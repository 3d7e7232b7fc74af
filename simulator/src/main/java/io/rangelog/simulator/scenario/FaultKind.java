package io.rangelog.simulator.scenario;

/** The faults that a run can inject. */
public enum FaultKind {
  CRASH,
  POWER_LOSS,
  RACK_POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** Kills all brokers, and reboots no machine. */
  CLUSTER_CRASH,
  /** Several kills or reboots of one broker in quick succession. */
  REPEATED_RESTART,
  /** A power loss or crash that lasts until the broker's Raft memberships are replaced. */
  LONG_OUTAGE,
  PAUSE,
  /** Cuts one broker off from all hosts. */
  ISOLATION,
  /** Cuts one broker off from the other brokers, while clients still reach it. */
  PEER_ISOLATION,
  /** Cuts a group of hosts off from the rest. */
  PARTITION,
  /** Cuts a group of brokers off from the other brokers, while clients reach all. */
  BROKER_PARTITION,
  /** Blocks the links of one broker to some hosts, in one direction. */
  ONE_WAY_PARTITION,
  /** Cuts one broker off from some hosts, while the rest reach both. */
  PARTIAL_PARTITION,
  CONNECTION_RESET,
  /** Holds the frames of one connection, so that they arrive after those of its replacement. */
  CONNECTION_STALL,
  /** Gives one broker's tasks a duration, on a processor that may be too slow for its load. */
  SLOW_CPU,
  SLOW_DISK,
  HUNG_DISK,
  FULL_DISK,
  /** Fills the disks of all brokers. */
  CLUSTER_FULL_DISK,
  /** A power loss during a slow fsync. */
  TORN_TAIL,
  FAILED_WRITE,
  FAILED_FSYNC,
  EMPTY_DISK,
  /** Returns a disk to a backup that is between a millisecond and the whole run old. */
  OLD_DISK,
  BIT_FLIP,
  /** Stops all brokers, and flips a bit on each, in a file that has error correction. */
  CLUSTER_BIT_FLIP,
  /** Cuts off synced bytes of one file. */
  TRUNCATED_FILE,
  /** A broker that never returns. */
  BROKER_LOSS,
  /** A second cluster with the same topic names runs at the address of a killed broker. */
  ADDRESS_REUSE,
  /** A broker restarts at a new address, and at the fault's end at its initial one. */
  ADDRESS_CHANGE,
  GRACEFUL_STOP,
  ROLLING_RESTART,
  CLOCK_STEP,
  CLIENT_CRASH,
  CLIENT_PAUSE,
  /** Stops the data loop or an I/O loop of one broker, while its other loops run. */
  HUNG_LOOP,
  /** Limits the bandwidth from each client to one broker. */
  SLOW_PATH;

  /** Returns whether the fault can take synced data away from a broker. */
  public boolean destroysData() {
    return switch (this) {
      case EMPTY_DISK, OLD_DISK, BIT_FLIP, TRUNCATED_FILE, BROKER_LOSS -> true;
      default -> false;
    };
  }

  /** Returns whether the fault stops brokers or cuts them off, and leaves their disks intact. */
  public boolean isOutage() {
    return switch (this) {
      case CRASH,
          POWER_LOSS,
          CLUSTER_POWER_LOSS,
          CLUSTER_CRASH,
          REPEATED_RESTART,
          LONG_OUTAGE,
          PAUSE,
          ISOLATION,
          PEER_ISOLATION,
          BROKER_PARTITION ->
          true;
      default -> false;
    };
  }
}
