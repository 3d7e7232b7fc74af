package io.rangelog.broker.delivery;

import io.rangelog.protocol.IntervalSet;
import org.jspecify.annotations.Nullable;

/** The intervals that one consumer reads from one stream at one position. */
final class Subscription {
  final ConsumeConnection consumer;
  IntervalSet intervals;

  /** Every record of the intervals through this position has been sent. */
  long position;

  /** The position has advanced over other keys' records, and the consumer was not told yet. */
  boolean hasUnsentAdvance;

  /** The ownership from which ownedThroughPosition was derived; null forces a new check. */
  @Nullable Ownership checkedOwnership;

  /** The stream owns all the intervals from position through this position. */
  long ownedThroughPosition;

  /** A disk read is in flight, until which only the read before it may change this subscription. */
  boolean reading;

  /** The position was reached along {@link HandoffChains}, so other streams may own intervals. */
  boolean followedHandoffs;

  /** How long the replica has been unable to advance the subscription. */
  long heldNanos;

  /** The latest service had records for it, but its consumer had no window. */
  boolean isBlocked;

  boolean removed;

  Subscription(ConsumeConnection consumer, IntervalSet intervals, long position) {
    this.consumer = consumer;
    this.intervals = intervals;
    this.position = position;
  }

  boolean isOwned() {
    return position < ownedThroughPosition;
  }
}
