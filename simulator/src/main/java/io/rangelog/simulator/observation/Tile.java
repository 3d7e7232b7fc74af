package io.rangelog.simulator.observation;

import io.rangelog.protocol.HashInterval;

/**
 * Metadata says that the stream owns {@code interval} in (startPosition, endPosition].
 *
 * @param lost whether an accepted loss has given up its records
 */
public record Tile(
    long streamId, HashInterval interval, long startPosition, long endPosition, boolean lost) {
  /** The end position of an active segment. */
  public static final long OPEN_END = Long.MAX_VALUE;

  public Tile(long streamId, HashInterval interval, long startPosition, long endPosition) {
    this(streamId, interval, startPosition, endPosition, /* lost= */ false);
  }

  public boolean isSealed() {
    return endPosition != OPEN_END;
  }

  public boolean contains(long hash, long position) {
    return position > startPosition && position <= endPosition && interval.contains(hash);
  }
}
