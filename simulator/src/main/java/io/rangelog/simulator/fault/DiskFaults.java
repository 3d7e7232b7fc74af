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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies the faults of one broker's disk. */
final class DiskFaults {
  /** Covers the header and some payload of a frame of the write-ahead log. */
  private static final int LAST_WRITE_PREFIX_BYTES = 128;

  private static final int MAX_BACKUP_COUNT = 4;

  private record Capacity(int brokerId) {}

  private record ArmedFailure(int brokerId) {}

  private record ByteLocation(String fileName, long offset) {
    long drawBitIndex(RandomGenerator random) {
      return offset * Byte.SIZE + random.nextInt(Byte.SIZE);
    }
  }

  private record DamagedProcess(BrokerHost broker, SimulatedProcess process) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Holds holds;
  private final LossBudget budget;
  private final RandomGenerator random;
  private final Map<Integer, List<SimulatedDisk.Snapshot>> backupsByBrokerId = new HashMap<>();
  private final Map<BrokerHost, SimulatedDisk.Snapshot> nextBackupsByBroker = new HashMap<>();
  private final Map<BrokerHost, Set<String>> flippedFileNamesByBroker = new HashMap<>();
  private @Nullable DamagedProcess damagedProcess;

  DiskFaults(Scheduler scheduler, SimulatedCluster cluster, Holds holds, LossBudget budget) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.holds = holds;
    this.budget = budget;
    this.random = scheduler.splitRandom();
  }

  /**
   * Takes backups of all disks, now and at random times until {@code endNanos}. It discards the
   * earlier ones, because a broker refuses to start on a disk that has been declared lost since.
   */
  void takeBackups(long endNanos) {
    backupsByBrokerId.clear();
    nextBackupsByBroker.clear();
    addBackups(endNanos);
  }

  private void addBackups(long endNanos) {
    for (BrokerHost broker : cluster.getBrokers()) {
      List<SimulatedDisk.Snapshot> backups = getBackups(broker);
      if (backups.size() == MAX_BACKUP_COUNT) {
        backups.remove(random.nextInt(MAX_BACKUP_COUNT));
      }
      backups.add(broker.getDisk().takeSnapshot());
    }
    if (scheduler.getNowNanos() < endNanos) {
      scheduler.schedule(Draws.drawNanos(random, 1_000, 30_000), () -> addBackups(endNanos));
    }
  }

  /** Takes the backup that the next restore of {@code broker} uses. */
  void prepareRestore(BrokerHost broker) {
    nextBackupsByBroker.put(broker, broker.getDisk().takeSnapshot());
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
          disk.setSyncDelayNanos(cluster.getScenario().syncDelayNanos());
        });
  }

  void fillDisk(BrokerHost target, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + Draws.drawLogUniform(random, 1, 256 << 10) - 1);
    holds.holdResource(
        new Capacity(target.getBrokerId()),
        durationNanos,
        () -> disk.setCapacityBytes(cluster.getScenario().getDiskCapacityBytes()));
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

  /**
   * Destroys synced data, with or without a reboot. The {@link LossBudget} must track the loss
   * already.
   */
  void destroyData(FaultKind kind, BrokerHost target, long durationNanos) {
    // Flipped bits can also destroy what the process writes later, which may then have no other
    // copy.
    if (damagedProcess != null
        && damagedProcess.process().isAlive()
        && budget.getDamagedBrokerCount() > 1) {
      damagedProcess.broker().crash();
    }
    Runnable stopProcess = random.nextBoolean() ? target::losePower : target::crash;
    switch (kind) {
      case EMPTY_DISK -> {
        stopProcess.run();
        target.wipeDisk();
      }
      case BROKER_LOSS -> target.destroy();
      case OLD_DISK -> restoreBackup(target, stopProcess, durationNanos);
      case BIT_FLIP -> flipBits(target, stopProcess, durationNanos);
      case TRUNCATED_FILE -> {
        stopProcess.run();
        drawByte(target.getDisk())
            .ifPresent(
                location ->
                    target
                        .getDisk()
                        .truncateFile(location.fileName(), Math.toIntExact(location.offset())));
      }
      default -> throw new IllegalArgumentException(kind + " destroys no data");
    }
    holds.holdBroker(target, durationNanos);
  }

  /** Restores an earlier backup, or one that lacks only the last moments of the process. */
  private void restoreBackup(BrokerHost target, Runnable stopProcess, long durationNanos) {
    SimulatedDisk.Snapshot prepared = nextBackupsByBroker.remove(target);
    List<SimulatedDisk.Snapshot> backups =
        prepared == null ? getBackups(target) : List.of(prepared);
    boolean recent = prepared == null && (backups.isEmpty() || random.nextBoolean());
    SimulatedDisk.Snapshot backup =
        recent ? target.getDisk().takeSnapshot() : Draws.drawElement(random, backups);
    long delayNanos = recent ? Math.min(durationNanos, Draws.drawNanos(random, 1, 2_000)) : 0;
    scheduler.schedule(
        delayNanos,
        () -> {
          stopProcess.run();
          if (budget.admitsLoss(target)) {
            target.restoreDisk(backup);
          }
        });
  }

  /** Only a restart reads most files, so a process that survives the flips is stopped later. */
  private void flipBits(BrokerHost target, Runnable stopProcess, long durationNanos) {
    SimulatedDisk disk = target.getDisk();
    SimulatedProcess process = target.getProcess();
    if (process != null && budget.getDamagedBrokerCount() == 1 && random.nextBoolean()) {
      damagedProcess = new DamagedProcess(target, process);
      scheduler.schedule(durationNanos, stopProcess);
    } else {
      stopProcess.run();
    }
    for (int count = Draws.drawCount(random, 1, 6); count > 0; count--) {
      drawByte(disk)
          .ifPresent(
              location -> {
                long bitIndex = location.drawBitIndex(random);
                if (Draws.drawChance(random, 0.75)) {
                  disk.flipBurst(location.fileName(), bitIndex);
                } else {
                  getFlippedFileNames(target).add(location.fileName());
                  disk.flipBit(location.fileName(), bitIndex);
                }
              });
    }
  }

  /** Flips a bit of a stopped broker, unless it is in a data file or its file's second flip. */
  void flipCorrectableBit(BrokerHost target) {
    drawByte(target.getDisk())
        .filter(location -> !location.fileName().endsWith(".data"))
        .filter(location -> getFlippedFileNames(target).add(location.fileName()))
        .ifPresent(
            location ->
                target.getDisk().flipBit(location.fileName(), location.drawBitIndex(random)));
  }

  private Set<String> getFlippedFileNames(BrokerHost broker) {
    return flippedFileNamesByBroker.computeIfAbsent(broker, _ -> new HashSet<>());
  }

  /** Half of the draws are in the last synced write, where damage looks like a torn write. */
  private Optional<ByteLocation> drawByte(SimulatedDisk disk) {
    List<String> names =
        disk.listFiles().stream().filter(name -> disk.getFileSizeBytes(name) > 0).toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    Optional<String> lastSyncedName =
        disk.listRecentSyncs().stream().flatMap(List::stream).filter(names::contains).findFirst();
    if (lastSyncedName.isPresent() && random.nextBoolean()) {
      String name = lastSyncedName.get();
      long offset = disk.getLastSyncedOffset(name) + random.nextInt(LAST_WRITE_PREFIX_BYTES);
      return Optional.of(new ByteLocation(name, Math.min(offset, disk.getFileSizeBytes(name) - 1)));
    }
    String name = Draws.drawElement(random, names);
    return Optional.of(new ByteLocation(name, random.nextLong(disk.getFileSizeBytes(name))));
  }

  private List<SimulatedDisk.Snapshot> getBackups(BrokerHost broker) {
    return backupsByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> new ArrayList<>());
  }
}
