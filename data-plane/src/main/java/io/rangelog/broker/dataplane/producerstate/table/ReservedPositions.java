package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.SpanSet;

/**
 * The regions above all real positions in which a {@link Coverage} holds markers, so that those are
 * stored and copied together with the rows. Stored tables depend on these values.
 *
 * <p>Release 0.3.0 also kept replay windows in the 2^61 positions from 2^62 on. They are never
 * read, and each is too short to count as a recovery.
 */
enum ReservedPositions {
  /** See {@link LostHistory}. It has room for the positions until the year 2061. */
  RECOVERIES(1L << 62, (1L << 61) + (1L << 59) - 3),

  /** See {@link ReplayProgress}. */
  REPLAY_WINDOWS((1L << 62) + (1L << 61) + (1L << 59) - 2, 1L << 59),

  /** One position per complete scope, counted from the region's end. */
  SCOPES(SpanSet.MAX_VALUE - (1L << 60), 1L << 60);

  static {
    ReservedPositions[] regions = values();
    for (int index = 1; index < regions.length; index++) {
      if (regions[index - 1].getLastPosition() > regions[index].startPosition) {
        throw new IllegalStateException(regions[index - 1] + " overlaps " + regions[index]);
      }
    }
  }

  private final long startPosition;
  private final long positionCount;

  /** The region is (startPosition, startPosition + positionCount]. */
  ReservedPositions(long startPosition, long positionCount) {
    this.startPosition = startPosition;
    this.positionCount = positionCount;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getLastPosition() {
    return startPosition + positionCount;
  }

  /** Returns the position {@code offset} above the start, or else the region's last one. */
  long getPosition(long offset) {
    return startPosition + Math.min(offset, positionCount);
  }
}
