package io.rangelog.simulator.cluster;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.Hosts;
import org.jspecify.annotations.Nullable;

/** A machine with one disk and one clock, which runs one broker process at a time. */
public final class BrokerHost {
  private final SimulatedCluster cluster;
  private final BrokerConfig config;
  private final SimulatedDisk disk;
  private final long clockSkewNanos;
  private @Nullable SimulatedProcess process;
  private @Nullable Broker broker;
  private long clockStepNanos;

  BrokerHost(
      SimulatedCluster cluster, BrokerConfig config, SimulatedDisk disk, long clockSkewNanos) {
    this.cluster = cluster;
    this.config = config;
    this.disk = disk;
    this.clockSkewNanos = clockSkewNanos;
  }

  public int getBrokerId() {
    return config.cluster().brokerId();
  }

  public String getHost() {
    return Hosts.formatBrokerHost(getBrokerId());
  }

  public String getRack() {
    return config.cluster().rack();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the current process, or null if the broker is down. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Starts a process, which recovers the disk. The broker must be down. */
  public void start() {
    process = cluster.createProcess(getBrokerId(), clockSkewNanos + clockStepNanos);
    broker = cluster.startBroker(config, process, disk, this::crash);
  }

  /** Drains the broker and then ends its process, as SIGTERM does. */
  public void stopGracefully() {
    if (process != null && broker != null) {
      broker.drain(this::crash);
    }
  }

  /** Kills the process and empties the disk. */
  public void wipeDisk() {
    crash();
    disk.wipe();
    cluster.recordDiskLoss(getBrokerId());
  }

  /** Kills the process and returns the disk to an earlier state. */
  public void restoreDisk(SimulatedDisk.Snapshot snapshot) {
    crash();
    disk.restoreSnapshot(snapshot);
    cluster.recordDiskLoss(getBrokerId());
  }

  /** Kills the process. The page cache survives. */
  public void crash() {
    if (process != null) {
      process.crash();
      process = null;
    }
    disk.crashProcess();
  }

  /** Kills the process silently, and drops or tears unsynced writes. */
  public void losePower() {
    if (process != null) {
      process.losePower();
      process = null;
    }
    disk.losePower();
  }

  public void stepClock(long stepNanos) {
    clockStepNanos += stepNanos;
    if (process != null) {
      process.setWallClockOffsetNanos(clockSkewNanos + clockStepNanos);
    }
  }
}
