package io.rangelog.storage;

import io.rangelog.runtime.MachineMemory;

/**
 * The durable state of one broker. All writes become durable in call order, through one write-ahead
 * log with group commit. No method blocks on the disk, and no callback runs inline. After a failed
 * write or fsync no further write is reported durable.
 */
public interface Storage
    extends StreamWriter, StreamReader, StreamRepair, StateLogStore, DiskStatus {
  /** Returns the random ID that the data directory received when it was initialized. */
  long getDiskId();

  /**
   * Starts to index the streams by key, within {@code maxHeapBytes}. Release 0.4 would never delete
   * those files. Any thread may call this, and later calls have no effect.
   */
  void enableKeyIndexes(long maxHeapBytes);

  /** Returns which earlier processes' durable writes the disk provably holds. */
  DiskGeneration getDiskGeneration();

  /** Returns the values that outlast a reboot and a restore of the disk. One thread uses them. */
  MachineMemory getPersistentMemory();

  /**
   * Returns a durable counter that increases with each group commit, before its callbacks run, and
   * is unchanged by a restart until the first write. Any thread may call this.
   */
  long getSyncCounter();
}
