package io.rangelog.broker.metadata;

/**
 * The stream that holds an interval's records directly after {@code position}.
 *
 * @param expired whether a record after {@code position} may have been deleted, in which case
 *     {@code streamId} is 0
 * @param lost whether the records directly after {@code position} may be lost
 */
public record Location(long position, long streamId, boolean expired, boolean lost) {
  /** The requested position that stands for the earliest retained record. */
  public static final long EARLIEST_POSITION = -1;

  public Location(long position, long streamId, boolean expired) {
    this(position, streamId, expired, /* lost= */ false);
  }
}
