package io.rangelog.broker.archive;

/**
 * What {@link ArchiveProbe} has proven about the broker's own store.
 *
 * @param markerKey of an object that the probed store has. A store without it is another one.
 * @param error why {@code access} is limited
 */
record StoreProbeResult(Access access, String markerKey, String error) {
  static final StoreProbeResult PENDING =
      new StoreProbeResult(Access.PENDING, "", "the archive has not been checked yet");

  /** The permitted calls besides the reads of existing objects, which their checksums verify. */
  enum Access {
    /** Requests wait for the next verdict. */
    PENDING,
    NONE,
    /** A full or read-only store takes no new marker, so it is recognized by the old ones. */
    LIST_AND_DELETE,
    ALL
  }
}
