package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.FaultKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies the faults of one broker's disk. */
final class DiskFaults {
  /** Damage at the end of the write-ahead log looks like a torn write, and so is a rollback. */
  private static final String LOG_FILE_PREFIX = "wal-";

  /** Two groups may lack a later one's proof, and fsyncs of segments outside commits intervene. */
  private static final int UNPROVEN_LOG_SYNC_COUNT = 4;

  private static final int MAX_BACKUP_COUNT = 4;

  private record Capacity(int brokerId) {}

  private record ArmedFailure(int brokerId) {}

  private record DamagedProcess(BrokerHost broker, SimulatedProcess process) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Holds holds;
  private final LossBudget budget;
  private final RandomGenerator random;
  private final Map<Integer, List<SimulatedDisk.Snapshot>> backupsByBrokerId = new HashMap<>();
  private @Nullable DamagedProcess damagedProcess;

  DiskFaults(Scheduler scheduler, SimulatedCluster cluster, Holds holds, LossBudget budget) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.holds = holds;
    this.budget = budget;
    this.random = scheduler.splitRandom();
  }

  /** Takes backups of all disks, now and at random times until {@code endNanos}. */
  void takeBackups(long endNanos) {
    for (BrokerHost broker : cluster.getBrokers()) {
      List<SimulatedDisk.Snapshot> backups = getBackups(broker);
      if (backups.size() == MAX_BACKUP_COUNT) {
        backups.remove(random.nextInt(MAX_BACKUP_COUNT));
      }
      backups.add(broker.getDisk().takeSnapshot());
    }
    if (scheduler.getNowNanos() < endNanos) {
      scheduler.schedule(Draws.drawNanos(random, 1_000, 30_000), () -> takeBackups(endNanos));
    }
  }

  void delayWrites(BrokerHost target, boolean hung, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    if (hung) {
      disk.setHung(true);
    } else {
      disk.setSyncDelayNanos(Draws.drawNanos(random, 10, 1_500));
    }
    holds.holdResource(
        disk,
        durationNanos,
        () -> {
          disk.setHung(false);
          disk.setSyncDelayNanos(cluster.getSyncDelayNanos());
        });
  }

  void fillDisk(BrokerHost target, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + Draws.drawLogUniform(random, 1, 16 << 10) - 1);
    holds.holdResource(
        new Capacity(target.getBrokerId()),
        durationNanos,
        () -> disk.setCapacityBytes(Long.MAX_VALUE));
  }

  /** Cuts the power during a slow fsync, so that many written sectors are at risk. */
  void tearTail(BrokerHost target, long durationNanos) {
    long delayNanos = Math.min(durationNanos, Draws.drawNanos(random, 10, 500));
    delayWrites(target, false, delayNanos);
    scheduler.schedule(delayNanos, target::losePower);
    holds.holdBroker(target, durationNanos);
  }

  /** Fails a write or an fsync of the running process, or of the recovery of the next one. */
  void failOperation(BrokerHost target, boolean sync, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    // The failure may be reported after the fault has ended.
    target.setDiskFailureListener(() -> holds.holdBroker(target, 0));
    long successCount = Draws.drawLogUniform(random, 1, 30) - 1;
    if (sync) {
      disk.failSyncAfter(successCount);
    } else {
      disk.failWriteAfter(successCount);
    }
    holds.holdResource(
        new ArmedFailure(target.getBrokerId()),
        durationNanos,
        () -> {
          disk.failSyncAfter(-1);
          disk.failWriteAfter(-1);
        });
    if (target.getProcess() != null && Draws.drawChance(random, 0.3)) {
      target.crash();
      target.start();
    }
    holds.holdBroker(target, durationNanos);
  }

  /** Destroys synced data. The {@link LossBudget} must track the loss already. */
  void destroyData(FaultKind kind, BrokerHost target, boolean mayRollBack, long durationNanos) {
    switch (kind) {
      case EMPTY_DISK -> target.wipeDisk();
      case BROKER_LOSS -> target.destroy();
      case OLD_DISK -> restoreBackup(target, durationNanos);
      case BIT_FLIP -> flipBits(target, mayRollBack, durationNanos);
      case TRUNCATED_FILE -> {
        target.crash();
        SimulatedDisk disk = target.getDisk();
        drawFile(disk, mayRollBack)
            .ifPresent(
                name ->
                    disk.truncateFile(
                        name, random.nextInt(Math.toIntExact(disk.getFileSizeBytes(name)))));
      }
      default -> throw new IllegalArgumentException(kind + " destroys no data");
    }
    holds.holdBroker(target, durationNanos);
  }

  /** Restores an earlier backup, or one that lacks only the last moments of the process. */
  private void restoreBackup(BrokerHost target, long durationNanos) {
    List<SimulatedDisk.Snapshot> backups = getBackups(target);
    boolean recent = backups.isEmpty() || random.nextBoolean();
    SimulatedDisk.Snapshot backup =
        recent ? target.getDisk().takeSnapshot() : Draws.drawElement(random, backups);
    long delayNanos = recent ? Math.min(durationNanos, Draws.drawNanos(random, 1, 2_000)) : 0;
    budget.addRollback(scheduler.getNowNanos() + delayNanos);
    scheduler.schedule(delayNanos, () -> target.restoreDisk(backup));
  }

  /**
   * Kills a process that runs on flipped bits before it can join a new stream that lists a
   * destroyed broker. That stream would lose one of its only two copies.
   */
  void crashDamagedProcessIfNeeded() {
    if (damagedProcess != null
        && damagedProcess.process().isAlive()
        && budget.mayListDestroyedBroker(damagedProcess.broker())) {
      scheduler.schedule(0, damagedProcess.broker()::crash);
    }
  }

  /** Only a restart reads most files, so a process that survives the flips is killed later. */
  private void flipBits(BrokerHost target, boolean mayRollBack, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    scheduler.schedule(random.nextBoolean() ? 0 : durationNanos, target::crash);
    SimulatedProcess process = target.getProcess();
    if (process != null) {
      damagedProcess = new DamagedProcess(target, process);
    }
    for (int count = Draws.drawCount(random, 1, 6); count > 0; count--) {
      drawFile(disk, mayRollBack)
          .ifPresent(
              name -> disk.flipBit(name, random.nextLong(disk.getFileSizeBytes(name) * Byte.SIZE)));
    }
  }

  private Optional<String> drawFile(SimulatedDisk disk, boolean mayRollBack) {
    List<String> names =
        disk.listFiles().stream()
            .filter(name -> disk.getFileSizeBytes(name) > 0)
            .filter(name -> mayRollBack || !canRollBack(disk, name))
            .toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String name = Draws.drawElement(random, names);
    if (canRollBack(disk, name)) {
      budget.addRollback(scheduler.getNowNanos());
    }
    return Optional.of(name);
  }

  /** A data file that one of the last groups wrote through is part of the end of the log. */
  private static boolean canRollBack(SimulatedDisk disk, String name) {
    return name.startsWith(LOG_FILE_PREFIX)
        || disk.listRecentSyncs().stream()
            .filter(names -> names.stream().anyMatch(other -> other.startsWith(LOG_FILE_PREFIX)))
            .limit(UNPROVEN_LOG_SYNC_COUNT)
            .anyMatch(names -> names.contains(name));
  }

  private List<SimulatedDisk.Snapshot> getBackups(BrokerHost broker) {
    return backupsByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> new ArrayList<>());
  }
}
