package io.rangelog.storage;

import io.rangelog.runtime.MachineMemory;
import io.rangelog.storage.proto.StoredDiskGenerations;
import io.rangelog.storage.proto.WriteLoss;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An unbroken series of processes on one data directory, in which each provably started with every
 * write that the earlier ones reported as durable.
 *
 * <p>The proof is in a {@link MachineMemory} that a reboot clears. It holds the number of the last
 * durable group of the write-ahead log, the <i>sync counter</i>. A reboot, a restore from a backup,
 * and damage to the last groups therefore each start a new disk generation, with a random ID. The
 * processes of a disk generation have consecutive <i>incarnations</i>, starting at that ID.
 *
 * <p>Why each disk generation began is kept in the {@link DiskGenerationHistory}. A second memory,
 * which outlasts reboots, holds the number of the last start and a lower bound of the sync counter,
 * and so reveals a restore or a truncation after a reboot too. Start numbers are unique only per
 * machine, so both that memory and the history also hold a machine ID.
 */
public final class DiskGeneration {
  public static final long MAX_PROCESS_COUNT = 1 << 24;

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskGeneration.class);

  private static final int ID_SLOT = 0;
  private static final int INCARNATION_SLOT = 1;
  private static final int SYNC_COUNTER_SLOT = 2;
  // What the last process found on the disk. The disk is still like that if it wrote nothing.
  private static final int FOUND_INCARNATION_SLOT = 3;
  private static final int FOUND_SYNC_COUNTER_SLOT = 4;
  private static final int ROLLED_BACK_SLOT = 5;

  /** A release of disk format 2 sets only ROLLED_BACK_SLOT. */
  private static final int LOSS_SLOT = 7;

  /** The sync counter that the found incarnation reported last, or 0. It may have written more. */
  private static final int FOUND_DURABLE_SLOT = 8;

  /** Of the persistent memory, whose lower slots belong to the users of the storage. */
  private static final int START_NUMBER_SLOT = MachineMemory.SLOT_COUNT - 1;

  private static final int PERSISTENT_COUNTER_SLOT = START_NUMBER_SLOT - 1;

  /** The incarnation of the first process that used the persistent memory. */
  private static final int MACHINE_ID_SLOT = PERSISTENT_COUNTER_SLOT - 1;

  /** Unlike START_NUMBER_SLOT, it is durable before the process writes to the data directory. */
  private static final int ALLOCATED_START_NUMBER_SLOT = MACHINE_ID_SLOT - 1;

  private final MachineMemory memory;
  private final MachineMemory persistentMemory;
  private final long id;
  private final long incarnation;
  private final WriteLoss loss;
  private final boolean afterGracefulStop;
  private final DiskGenerationHistory history;

  /**
   * Continues the disk generation in {@code memory} if the disk is as its last process left it.
   *
   * @param storedHistory its last incarnation tells two copies of the data directory apart that
   *     have reached the same sync counter with different writes
   * @param salvaged whether damaged parts were dropped since a process last wrote to the disk
   */
  public DiskGeneration(
      MachineMemory memory,
      MachineMemory persistentMemory,
      DiskGenerationHistory storedHistory,
      long syncCounter,
      boolean salvaged,
      RandomGenerator random) {
    this.memory = memory;
    this.persistentMemory = persistentMemory;
    this.afterGracefulStop = storedHistory.stored().getStopped();
    long storedIncarnation = storedHistory.getLastIncarnation();
    long storedStartNumber = storedHistory.stored().getStartNumber();
    boolean isLatestCopy =
        storedIncarnation == memory.getValue(INCARNATION_SLOT)
            || (storedIncarnation == memory.getValue(FOUND_INCARNATION_SLOT)
                && syncCounter == memory.getValue(FOUND_SYNC_COUNTER_SLOT));
    if (!salvaged
        && memory.getValue(ID_SLOT) != 0
        && isLatestCopy
        && syncCounter >= memory.getValue(SYNC_COUNTER_SLOT)) {
      id = memory.getValue(ID_SLOT);
      incarnation = memory.getValue(INCARNATION_SLOT) + 1;
      loss = readLoss();
    } else {
      id = random.nextLong(1, Long.MAX_VALUE / 2);
      incarnation = id;
      loss = salvaged ? WriteLoss.DAMAGED : classifyLoss(storedHistory, syncCounter);
      if (loss == WriteLoss.POSSIBLY_TRUNCATED) {
        LOGGER.warn(
            "The state directory has no record of the data directory's last process, which did"
                + " not stop gracefully. It may be a snapshot, so its contents count only as a lower bound.");
      } else if (isRolledBack() && !isDamaged()) {
        LOGGER.warn(
            "The data directory was restored or has lost writes: it has start number {} and sync"
                + " counter {}, and this machine remembers {} and {}. Its contents count only as a"
                + " lower bound.",
            storedStartNumber,
            syncCounter,
            persistentMemory.getValue(START_NUMBER_SLOT),
            Math.max(
                memory.getValue(SYNC_COUNTER_SLOT),
                persistentMemory.getValue(PERSISTENT_COUNTER_SLOT)));
      }
    }
    long startNumber = allocateStartNumber(storedStartNumber);
    history =
        storedHistory.addProcess(
            id, incarnation, loss, persistentMemory.getValue(MACHINE_ID_SLOT), startNumber);
    // The ID is written last, so that a kill in between leaves no proof instead of a wrong one.
    memory.setValue(LOSS_SLOT, loss.getNumber());
    memory.setValue(ID_SLOT, 0);
    if (storedIncarnation == memory.getValue(INCARNATION_SLOT)) {
      memory.setValue(
          FOUND_DURABLE_SLOT, Math.min(syncCounter, memory.getValue(SYNC_COUNTER_SLOT)));
    } else if (!isLatestCopy) {
      memory.setValue(FOUND_DURABLE_SLOT, 0);
    }
    memory.setValue(INCARNATION_SLOT, incarnation);
    memory.setValue(SYNC_COUNTER_SLOT, syncCounter);
    memory.setValue(FOUND_INCARNATION_SLOT, storedIncarnation);
    memory.setValue(FOUND_SYNC_COUNTER_SLOT, syncCounter);
    memory.setValue(ROLLED_BACK_SLOT, isRolledBack() ? 1 : 0);
    memory.setValue(ID_SLOT, id);
  }

  /**
   * DiskGeneration IDs are random, so the incarnations of different disk generations are far apart.
   */
  public static boolean isSameDiskGeneration(long firstIncarnation, long secondIncarnation) {
    return Math.abs(firstIncarnation - secondIncarnation) < MAX_PROCESS_COUNT;
  }

  public long getId() {
    return id;
  }

  /** Returns the number of this process, which is never 0. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns whether the disk holds every durable write of the process {@code otherIncarnation}. */
  public boolean containsIncarnation(long otherIncarnation) {
    return id <= otherIncarnation && otherIncarnation <= incarnation;
  }

  /**
   * Returns whether the disk generation began with a known or suspected loss, and not just with a
   * reboot.
   */
  public boolean isRolledBack() {
    return loss.compareTo(WriteLoss.RESTORED) >= 0;
  }

  /** Returns whether start-up dropped damaged parts of the disk when the disk generation began. */
  public boolean isDamaged() {
    return loss == WriteLoss.DAMAGED;
  }

  /**
   * Returns the worst loss that the disk has had since the process {@code otherIncarnation}
   * started, or ever if that is 0. No restart and no reboot lowers it.
   */
  public WriteLoss getLossSince(long otherIncarnation) {
    return history.getLossSince(otherIncarnation);
  }

  /**
   * Returns whether the disk generation of {@code otherIncarnation} ended with a graceful stop, and
   * the disk has lost none of the writes before it. The stop record is the last write of a process,
   * so a truncated backup lacks it.
   */
  public boolean containsStopAfter(long otherIncarnation) {
    return history.containsStopAfter(otherIncarnation);
  }

  /** Returns whether the last process that wrote to the disk before this one stopped gracefully. */
  public boolean isAfterGracefulStop() {
    return afterGracefulStop;
  }

  /** Returns the history with this process, which must be the first thing that it writes. */
  public DiskGenerationHistory getHistory() {
    return history;
  }

  /** Must be called after the group's fsync, and before any callback that depends on it. */
  public void onGroupDurable(long groupNumber) {
    memory.setValue(SYNC_COUNTER_SLOT, groupNumber);
    // Raised any earlier, a power loss would look like a restore.
    if (persistentMemory.getValue(START_NUMBER_SLOT) != history.stored().getStartNumber()) {
      persistentMemory.setValue(PERSISTENT_COUNTER_SLOT, 0);
      persistentMemory.setValue(START_NUMBER_SLOT, history.stored().getStartNumber());
    }
    // The kernel writes it back later, so a power loss leaves a lower bound.
    persistentMemory.setValue(PERSISTENT_COUNTER_SLOT, groupNumber);
  }

  /** Blocks, because a power loss must not erase the record that this process ran here. */
  private long allocateStartNumber(long storedStartNumber) {
    if (persistentMemory.getValue(MACHINE_ID_SLOT) == 0) {
      persistentMemory.setValue(MACHINE_ID_SLOT, incarnation);
    }
    long startNumber =
        Math.max(storedStartNumber, persistentMemory.getValue(ALLOCATED_START_NUMBER_SLOT)) + 1;
    persistentMemory.setValue(ALLOCATED_START_NUMBER_SLOT, startNumber);
    persistentMemory.forceValues();
    return startNumber;
  }

  /**
   * Returns whether the last process of {@code stored} ran on another machine. A machine with a
   * copy of the state directory has the same ID, but allocates start numbers that this one has not.
   */
  private boolean isFromOtherMachine(StoredDiskGenerations stored) {
    return stored.getMachineId() != 0
        && (stored.getMachineId() != persistentMemory.getValue(MACHINE_ID_SLOT)
            || stored.getStartNumber() > persistentMemory.getValue(ALLOCATED_START_NUMBER_SLOT));
  }

  private WriteLoss readLoss() {
    WriteLoss stored = WriteLoss.forNumber(Math.toIntExact(memory.getValue(LOSS_SLOT)));
    return stored == null
            || (stored == WriteLoss.NO_KNOWN_LOSS && memory.getValue(ROLLED_BACK_SLOT) != 0)
        ? WriteLoss.DAMAGED
        : stored;
  }

  private WriteLoss classifyLoss(DiskGenerationHistory storedHistory, long syncCounter) {
    boolean isSameBoot = memory.getValue(INCARNATION_SLOT) != 0 && !isMemoryOutdated(storedHistory);
    if (isSameBoot && isTruncatedInThisBoot(storedHistory.getLastIncarnation(), syncCounter)) {
      return WriteLoss.TRUNCATED;
    }
    StoredDiskGenerations stored = storedHistory.stored();
    long lastStartNumber = persistentMemory.getValue(START_NUMBER_SLOT);
    if (isFromOtherMachine(stored)) {
      return stored.getStopped() ? WriteLoss.RESTORED : WriteLoss.POSSIBLY_TRUNCATED;
    }
    if (isSameBoot || lastStartNumber > stored.getStartNumber()) {
      return WriteLoss.RESTORED;
    }
    return lastStartNumber == stored.getStartNumber()
            && syncCounter < persistentMemory.getValue(PERSISTENT_COUNTER_SLOT)
        ? WriteLoss.TRUNCATED
        : WriteLoss.NO_KNOWN_LOSS;
  }

  /** Returns whether the directory has run on another host since its last process on this one. */
  private boolean isMemoryOutdated(DiskGenerationHistory storedHistory) {
    return memory.getValue(ID_SLOT) != 0
        && !isSameDiskGeneration(memory.getValue(ID_SLOT), storedHistory.getLastIncarnation())
        && (storedHistory.hasDiskGenerationAfter(memory.getValue(INCARNATION_SLOT))
            || storedHistory.hasDiskGenerationAfter(memory.getValue(FOUND_INCARNATION_SLOT)));
  }

  private boolean isTruncatedInThisBoot(long storedIncarnation, long syncCounter) {
    boolean endsWithinProcess =
        storedIncarnation == memory.getValue(INCARNATION_SLOT)
            || (storedIncarnation == memory.getValue(FOUND_INCARNATION_SLOT)
                && syncCounter < memory.getValue(FOUND_DURABLE_SLOT));
    // The last process may have been killed between its stores, after it had found a truncation.
    return endsWithinProcess
        || (memory.getValue(ID_SLOT) == 0 && readLoss() == WriteLoss.TRUNCATED);
  }
}
