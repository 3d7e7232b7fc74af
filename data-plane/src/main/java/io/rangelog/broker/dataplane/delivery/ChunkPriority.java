package io.rangelog.broker.dataplane.delivery;

/**
 * The priority of a subscription's next chunk ({@link CatchUpScheduler}). Lower ones come first.
 *
 * @param roundNumber is comparable only among turns with the same {@code isUrgent}
 * @param sequenceNumber is unique within a loop
 */
record ChunkPriority(boolean isUrgent, long roundNumber, long sequenceNumber)
    implements Comparable<ChunkPriority> {
  @Override
  public int compareTo(ChunkPriority other) {
    if (isUrgent != other.isUrgent) {
      return isUrgent ? -1 : 1;
    }
    int result = Long.compare(roundNumber, other.roundNumber);
    return result != 0 ? result : Long.compare(sequenceNumber, other.sequenceNumber);
  }
}
