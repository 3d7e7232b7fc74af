package io.rangelog.simulator.observation;

import io.rangelog.simulator.history.SentRecord;

/** One appearance of a record in a block. A retry can give a record several, but one valid. */
public record Occurrence(SentRecord record, StreamModel stream, long position) {
  /** Returns whether committed metadata includes this occurrence in the topic. */
  public boolean isValid() {
    return position <= stream.getEndPosition() && stream.owns(record.getKeyHash(), position);
  }

  public boolean isCommitted() {
    return position <= stream.computeCommittedPosition();
  }

  @Override
  public String toString() {
    return "record %d at position %d of %s".formatted(record.getId(), position, stream);
  }
}
