package io.rangelog.storage.stream;

/** How a read of a data file handles an unreadable sector. */
enum ReadErrorPolicy {
  /**
   * Throws. Recovery needs this: it durably discards invalid bytes, and errors can be transient.
   */
  THROW,

  /** Returns zeros for the sector, so that checksums locate the blocks to repair. */
  ZERO_FILL
}
