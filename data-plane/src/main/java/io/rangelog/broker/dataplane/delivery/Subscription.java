package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.IntervalSet;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The intervals that one consumer reads from one stream at one position. */
final class Subscription {
  /** A live consumer that has missed some flushes is no further behind the readable position. */
  private static final long MAX_URGENT_LAG_NANOS = 1_000_000_000;

  final StreamSubscribers stream;
  final ConsumeConnection consumer;
  IntervalSet intervals;

  /** Every record of the intervals through this position has been sent. */
  long position;

  /** The position has advanced over other keys' records, and the consumer was not told yet. */
  boolean hasUnsentAdvance;

  /** The consumer wants a delivery once this replica is up to date, and has got none yet. */
  boolean awaitsConfirmation;

  /** The ownership from which ownedThroughPosition was derived; null forces a new check. */
  @Nullable Ownership checkedOwnership;

  /** The stream owns all the intervals from position through this position. */
  long ownedThroughPosition;

  /** A read is in flight, until whose end the intervals and the position must not change. */
  boolean reading;

  /** The position was reached along {@link HandoffChains}, so other streams may own intervals. */
  boolean followedHandoffs;

  /** How long the replica has been unable to advance the subscription. */
  long heldNanos;

  /** It waits for credit or for its turn at the socket, and flushes skip it. */
  boolean isQueued;

  /** Its latest turn did not reach the readable position. */
  boolean isLagging;

  /** A delivery has taken it to the readable position, so it did not only start near that. */
  boolean hasCaughtUp;

  /** The position after which the latest read for it began. */
  long lastReadPosition = -1;

  /** An advance then waits for the next tick, since further records may make it needless. */
  boolean hasFrameSinceTick;

  boolean removed;

  @Nullable ChunkPriority lastTurn;

  /** The consumer's next subscription to this stream by position, as of the latest tick. */
  @Nullable Subscription laterSibling;

  /** It then advances more slowly, so that the earlier one reaches it and they merge. */
  boolean hasEarlierSibling;

  private @Nullable Selection selection;
  private @Nullable IntervalSet selectedIntervals;

  Subscription(
      StreamSubscribers stream, ConsumeConnection consumer, IntervalSet intervals, long position) {
    this.stream = stream;
    this.consumer = consumer;
    this.intervals = intervals;
    this.position = position;
  }

  Selection getSelection() {
    if (selection == null
        || !intervals.equals(selectedIntervals)
        || selection.positionsOnly() != consumer.isPositionsOnly()
        || selection.codec() != consumer.selectCodec(stream.getCompression())) {
      selection = consumer.createSelection(intervals, stream.getCompression());
    }
    selectedIntervals = intervals;
    return selection;
  }

  /**
   * Takes over the reference to {@code delivery}, which was just prepared for {@link
   * #getSelection}.
   */
  void sendDelivery(OutgoingDelivery delivery) {
    awaitsConfirmation = false;
    consumer.sendDelivery(delivery, stream.getCompression());
  }

  /** Adopts an equal selection of {@code selections}, so that they compare by identity. */
  void internSelection(Map<Selection, Selection> selections) {
    selection = selections.computeIfAbsent(getSelection(), Function.identity());
  }

  ChunkReader.Demand startRead() {
    boolean isFirstRead = lastReadPosition < 0;
    lastReadPosition = position;
    reading = true;
    return new ChunkReader.Demand(
        consumer.getCreditBytes(), isFirstRead, hasCaughtUp && isNearEnd(), () -> removed);
  }

  /** Includes a subscription whose consumer has stopped reading at the tail. */
  boolean isBehind() {
    return isLagging || reading || (isQueued && consumer.getCreditBytes() <= 0);
  }

  boolean isIdle() {
    return !removed && !reading && !isQueued;
  }

  /** The first turn is urgent at any position, because an idle stream's positions are old. */
  void requestTurn() {
    mergeLaterSibling();
    isQueued = true;
    boolean isUrgent = !isLagging || isNearEnd();
    consumer.getSocket().addSubscription(this, isUrgent);
  }

  private boolean isNearEnd() {
    return stream.getReadablePosition() - position < MAX_URGENT_LAG_NANOS;
  }

  void markRemoved() {
    removed = true;
    if (isQueued) {
      consumer.cancelTurn(this);
    }
  }

  boolean isOwned() {
    return position < ownedThroughPosition;
  }

  boolean canMerge() {
    return !removed && !reading && isOwned();
  }

  /** Ends {@code other} at the same position. The caller must add its intervals to this one's. */
  void absorbSubscription(Subscription other) {
    hasUnsentAdvance |= other.hasUnsentAdvance;
    checkedOwnership = null;
    other.markRemoved();
  }

  /** A lagging subscription would overtake its sibling before the next tick could merge them. */
  private void mergeLaterSibling() {
    Subscription other = laterSibling;
    if (other != null
        && other.isQueued
        && other.position == position
        && canMerge()
        && other.canMerge()) {
      intervals = intervals.union(other.intervals);
      laterSibling = other.laterSibling;
      absorbSubscription(other);
    }
  }
}
