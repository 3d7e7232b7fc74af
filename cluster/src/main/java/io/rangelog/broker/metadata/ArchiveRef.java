package io.rangelog.broker.metadata;

/**
 * Names the objects of one upload of a stream.
 *
 * @param archiveId the generation in its upper half, and a random upload number in its lower half.
 *     It is never 0.
 */
public record ArchiveRef(long streamId, long archiveId) {
  public static ArchiveRef fromParts(long streamId, int generation, int uploadNumber) {
    return new ArchiveRef(
        streamId, ((long) generation << Integer.SIZE) | Integer.toUnsignedLong(uploadNumber));
  }

  /** Returns the archive that the restore of {@code generation} makes from a stream's tail. */
  public static ArchiveRef createRestoredTail(long streamId, int generation) {
    return fromParts(streamId, generation, /* uploadNumber= */ -1);
  }

  /** Returns the generation of {@link ArchiveLedger} in which the objects were written. */
  public int getGeneration() {
    return (int) (archiveId >>> Integer.SIZE);
  }

  /** Returns whether a restore has made the archive from the objects of its source's backup. */
  public boolean isRestoredTail() {
    return (int) archiveId < 0;
  }

  /** Returns the name that the keys of the objects have. */
  @Override
  public String toString() {
    return "%016x-%08x".formatted(streamId, (int) archiveId);
  }
}
