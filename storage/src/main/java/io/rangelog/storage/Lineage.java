package io.rangelog.storage;

import io.rangelog.runtime.MachineMemory;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An unbroken series of processes on one data directory, in which each provably started with every
 * write that the earlier ones reported as durable.
 *
 * <p>The proof is in a {@link MachineMemory} that a reboot clears. It holds the number of the last
 * durable group of the write-ahead log, the <i>sync counter</i>. A reboot, a restore from a backup,
 * and damage to the last groups therefore each start a new lineage, with a random ID. The processes
 * of a lineage have consecutive <i>incarnations</i>, starting at that ID.
 */
public final class Lineage {
  private static final Logger LOGGER = LoggerFactory.getLogger(Lineage.class);

  private static final long MAX_PROCESS_COUNT = 1 << 24;

  private static final int ID_SLOT = 0;
  private static final int INCARNATION_SLOT = 1;
  private static final int SYNC_COUNTER_SLOT = 2;
  // What the last process found on the disk. The disk is still like that if it wrote nothing.
  private static final int FOUND_INCARNATION_SLOT = 3;
  private static final int FOUND_SYNC_COUNTER_SLOT = 4;
  private static final int ROLLED_BACK_SLOT = 5;
  private static final int DAMAGED_SLOT = 6;

  private final MachineMemory memory;
  private final long id;
  private final long incarnation;
  private final boolean rolledBack;
  private final boolean damaged;

  /**
   * Continues the lineage in {@code memory} if the disk is as its last process left it.
   *
   * @param storedIncarnation the last process that wrote to the disk, or 0. It tells two copies of
   *     the data directory apart that have reached the same sync counter with different writes.
   * @param salvaged whether this start-up has dropped damaged parts of the data directory
   */
  public Lineage(
      MachineMemory memory,
      long storedIncarnation,
      long syncCounter,
      boolean salvaged,
      RandomGenerator random) {
    this.memory = memory;
    long expectedSyncCounter = memory.getValue(SYNC_COUNTER_SLOT);
    boolean isLatestCopy =
        storedIncarnation == memory.getValue(INCARNATION_SLOT)
            || (storedIncarnation == memory.getValue(FOUND_INCARNATION_SLOT)
                && syncCounter == memory.getValue(FOUND_SYNC_COUNTER_SLOT));
    boolean isSameBoot = memory.getValue(INCARNATION_SLOT) != 0;
    if (!salvaged
        && memory.getValue(ID_SLOT) != 0
        && isLatestCopy
        && syncCounter >= expectedSyncCounter) {
      id = memory.getValue(ID_SLOT);
      incarnation = memory.getValue(INCARNATION_SLOT) + 1;
      rolledBack = memory.getValue(ROLLED_BACK_SLOT) != 0;
      damaged = memory.getValue(DAMAGED_SLOT) != 0;
    } else {
      id = random.nextLong(1, Long.MAX_VALUE / 2);
      incarnation = id;
      rolledBack = isSameBoot || salvaged;
      damaged = salvaged;
      if (rolledBack && !damaged) {
        LOGGER.warn(
            "The data directory was restored or has lost writes: its sync counter is {}, and the"
                + " last process reached {}. Its contents count only as a lower bound.",
            syncCounter,
            expectedSyncCounter);
      }
    }
    // The ID is written last, so that a kill in between leaves no proof instead of a wrong one.
    memory.setValue(ID_SLOT, 0);
    memory.setValue(INCARNATION_SLOT, incarnation);
    memory.setValue(SYNC_COUNTER_SLOT, syncCounter);
    memory.setValue(FOUND_INCARNATION_SLOT, storedIncarnation);
    memory.setValue(FOUND_SYNC_COUNTER_SLOT, syncCounter);
    memory.setValue(ROLLED_BACK_SLOT, rolledBack ? 1 : 0);
    memory.setValue(DAMAGED_SLOT, damaged ? 1 : 0);
    memory.setValue(ID_SLOT, id);
  }

  /** Lineage IDs are random, so the incarnations of different lineages are far apart. */
  public static boolean isSameLineage(long firstIncarnation, long secondIncarnation) {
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

  /** Returns whether the lineage began with a known loss of writes, and not just with a reboot. */
  public boolean isRolledBack() {
    return rolledBack;
  }

  /**
   * Returns whether that loss was damage, which unlike a restore has no consistent earlier state.
   */
  public boolean isDamaged() {
    return damaged;
  }

  /** Must be called after the group's fsync, and before any callback that depends on it. */
  void onGroupDurable(long groupNumber) {
    memory.setValue(SYNC_COUNTER_SLOT, groupNumber);
  }
}
