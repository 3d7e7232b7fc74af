package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.broker.proto.StreamDescriptor;

/** The local copy of a stream, as its repair sees it. */
public interface RepairTarget {
  long getStreamId();

  StreamDescriptor getDescriptor();

  boolean isClosed();

  boolean isDeleted();

  /** Returns the position through which this copy's blocks matter. */
  long getEndPosition();

  /** Returns whether, after an accepted loss, the closure needs no block of these positions. */
  boolean isGivenUp(long afterPosition, long throughPosition);

  /** Reports the state of a copy that is not active, now or as soon as that state is durable. */
  void reportStatus();

  /**
   * Fences the copy, so that its stream is closed and the other replicas may be asked for blocks.
   */
  void onBlockUnreadable();

  void onRepaired();
}
