package io.rangelog.archive;

import io.rangelog.runtime.MemoryBudgets;

/**
 * The sizes at which a writer ends the parts of an archived stream. Readers do not depend on them.
 *
 * @param pageBytes of encoded records
 * @param rowGroupBytes of blocks. A reader of all keys holds a row group in memory.
 * @param objectBytes of compressed row groups
 */
public record ArchiveSizes(int pageBytes, int rowGroupBytes, int objectBytes) {
  /** Returns 16 MiB row groups and objects, or less on a heap below the default. */
  public static ArchiveSizes createDefault() {
    int rowGroupBytes = (int) Math.min(16 << 20, MemoryBudgets.createDefault().getBaseBytes() / 32);
    return new ArchiveSizes(64 << 10, rowGroupBytes, rowGroupBytes);
  }
}
