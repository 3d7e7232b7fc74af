package io.rangelog.archive;

/**
 * The sizes at which a writer ends the parts of an archived stream. Readers do not depend on them.
 *
 * @param pageBytes of encoded records
 * @param rowGroupBytes of blocks. A reader of all keys holds a row group in memory.
 * @param objectBytes of compressed row groups
 */
public record ArchiveSizes(int pageBytes, int rowGroupBytes, int objectBytes) {
  public static ArchiveSizes createForRowGroups(int rowGroupBytes) {
    return new ArchiveSizes(64 << 10, rowGroupBytes, rowGroupBytes);
  }
}
