package io.rangelog.simulator.cluster;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine with one disk and one clock, which runs one broker process at a time. */
public final class BrokerHost {
  private final SimulatedCluster cluster;
  private final SimulatedDisk disk;
  private final long clockSkewNanos;
  private BrokerConfig config;
  private @Nullable SimulatedProcess process;
  private @Nullable RunningBroker running;
  private Runnable diskFailureListener = () -> {};
  private List<StreamModel> streamsBeforeDiskGeneration = List.of();
  private long diskGenerationId;
  private boolean destroyed;
  private long clockStepNanos;
  private int moveCount;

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

  /** Returns a name that the brokers of one machine share. */
  public String getMachineId() {
    return config.cluster().machineId().isEmpty() ? getHost() : config.cluster().machineId();
  }

  public String getRack() {
    return config.cluster().rack();
  }

  /** Returns the constant offset of its wall clock, without the steps. */
  public long getClockSkewNanos() {
    return clockSkewNanos;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the current process, or null if the broker is down. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the parts of the current process, or null if the broker is down. */
  public @Nullable RunningBroker getRunningBroker() {
    return process == null ? null : running;
  }

  /** Returns null if the broker is down, or has not confirmed its disk. */
  public @Nullable MemberStatus getMemberStatus() {
    RunningBroker current = getRunningBroker();
    return current == null ? null : current.broker().getMemberStatus();
  }

  /** Sets what runs after an injected write or fsync failure has ended a process. */
  public void setDiskFailureListener(Runnable listener) {
    diskFailureListener = listener;
  }

  /** Returns whether {@code stream} is still open, and older than the current disk generation. */
  public boolean hasUnverifiedCopy(StreamModel stream) {
    return !stream.isClosed() && streamsBeforeDiskGeneration.contains(stream);
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  /**
   * Starts a process, which recovers the disk. The broker must be down, and stays down if an
   * injected disk fault fails the recovery.
   */
  public void start() {
    process = cluster.createProcess(getBrokerId(), clockSkewNanos + clockStepNanos);
    try {
      running = cluster.startBroker(config, process, disk, this::handleDiskFailure);
      if (diskGenerationId != running.storage().getDiskGeneration().getId()) {
        diskGenerationId = running.storage().getDiskGeneration().getId();
        streamsBeforeDiskGeneration =
            cluster.getModel().getStreams().stream().filter(stream -> !stream.isClosed()).toList();
      }
    } catch (UncheckedIOException e) {
      if (!SimulatedCluster.isInjected(Objects.requireNonNull(e.getCause()))) {
        throw e;
      }
      crash();
    }
  }

  /** Drains the broker and then ends its process, as SIGTERM does. */
  public void stopGracefully() {
    if (process != null && running != null) {
      running.broker().drain(this::crash);
    }
  }

  /**
   * Like {@link #stopGracefully}, and records the stop in the data directory, as a backup needs.
   */
  public void stopAndRecordStop() {
    RunningBroker current = getRunningBroker();
    if (current != null) {
      current
          .broker()
          .drain(() -> current.dataLoop().execute(() -> current.storage().recordStop(this::crash)));
    }
  }

  /** Kills the process and empties the disk. */
  public void wipeDisk() {
    crash();
    disk.wipe();
    cluster.getModel().recordDiskLoss(getBrokerId());
  }

  /** Takes the machine and its disk away for good. */
  public void destroy() {
    losePower();
    wipeDisk();
    destroyed = true;
    cluster.getModel().getHistory().addDestruction(getHost(), cluster.getModel().getNowNanos());
  }

  /** Starts a new machine with an empty disk, and the ID and address of the destroyed one. */
  public void replaceMachine() {
    destroyed = false;
    cluster.getModel().getHistory().endDestruction(getHost(), cluster.getModel().getNowNanos());
    start();
  }

  /** Returns whether the broker runs, but belongs to no cluster. */
  public boolean isWaitingForCluster() {
    RunningBroker current = getRunningBroker();
    return current != null && current.broker().getClusterId() == ClusterIds.NONE;
  }

  /** Restarts the broker with the setting {@code cluster-id}, unless it has that already. */
  public void configureClusterId() {
    if (config.cluster().clusterId() == ClusterIds.NONE) {
      setClusterConfig(config.cluster().withClusterId(cluster.findClusterId()));
      crash();
      start();
    }
  }

  /** Makes later processes listen on an address that the broker has never had. */
  public void assignNewAddress() {
    setAddress(Hosts.formatMovedAddress(getBrokerId(), ++moveCount));
  }

  /** Makes later processes listen on the first address, which seeds and clients name. */
  public void assignInitialAddress() {
    setAddress(Hosts.formatBrokerAddress(getBrokerId()));
  }

  private void setAddress(String address) {
    ClusterConfig previous = config.cluster();
    setClusterConfig(
        new ClusterConfig(
            previous.brokerId(),
            previous.rack(),
            previous.machineId(),
            address,
            address,
            previous.seeds(),
            previous.clusterId(),
            previous.shardCount(),
            previous.timeouts(),
            previous.raft(),
            previous.offlineUpgrade()));
  }

  private void setClusterConfig(ClusterConfig clusterConfig) {
    config =
        new BrokerConfig(clusterConfig, config.coordinator(), config.storage(), config.dataPlane());
  }

  /** Kills the process and returns the disk to an earlier state. */
  public void restoreDisk(SimulatedDisk.Snapshot snapshot) {
    crash();
    disk.loadSnapshot(snapshot);
    cluster.getModel().recordDiskLoss(getBrokerId());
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
    cluster.getModel().getHistory().addReboot(getHost(), cluster.getModel().getNowNanos());
  }

  public void stepClock(long stepNanos) {
    clockStepNanos += stepNanos;
    if (process != null) {
      process.setWallClockOffsetNanos(clockSkewNanos + clockStepNanos);
    }
  }

  private void handleDiskFailure() {
    crash();
    diskFailureListener.run();
  }
}
