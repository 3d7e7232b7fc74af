package io.rangelog.storage;

import io.rangelog.protocol.proto.DiskSpace;

/** The load and the free space of a broker's disk. */
public interface DiskStatus {
  /** Returns how long the oldest unfinished write has waited, or 0. Any thread may call this. */
  long getWriteDelayNanos();

  /** Returns how long the latest group commit took, or 0. Any thread may call this. */
  long getLastCommitNanos();

  /** Returns the bytes that were accepted and are not yet durable. Any thread may call this. */
  long getUnsyncedBytes();

  /**
   * Returns how many more bytes the disk can take before writes queue for long. It is negative once
   * they do. Any thread may call this.
   */
  long getWriteHeadroomBytes();

  /**
   * Returns the bandwidth of the log's recent writes, or 0 before one. Any thread may call this.
   */
  long getWriteBytesPerSecond();

  /** Returns which writes the free disk space admits. Any thread may call this. */
  DiskSpace getDiskSpace();

  /** Returns whether a recovery may copy blocks here, which may take most of the reserved space. */
  boolean hasRecoverySpace();
}
