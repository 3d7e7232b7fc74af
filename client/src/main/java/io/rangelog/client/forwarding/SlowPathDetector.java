package io.rangelog.client.forwarding;

/**
 * Decides when the path to one leader is too slow for the client's records, and for how long the
 * client then avoids it. A path is slow if records queue in the client while every acknowledgement
 * shows a long <i>transit delay</i>: the age of the oldest request that the leader had not
 * received. A slow leader or disk causes no such delay, so an overload moves no client.
 */
final class SlowPathDetector {
  /** Half of the queueing that a congestion window allows. */
  private static final long MIN_TRANSIT_NANOS = 100_000_000;

  private static final int MIN_SLOW_REVIEW_COUNT = 2;
  private static final int MIN_HOLD_REVIEW_COUNT = 16;
  private static final int MAX_DOUBLING_COUNT = 4;
  private static final long NO_SAMPLE = Long.MAX_VALUE;

  private long minTransitNanos = NO_SAMPLE;
  private long reviewedTransitNanos;
  private int slowReviewCount;

  /** The moves since a path was last fast enough. If all paths are slow, they become rare. */
  private int uselessMoveCount;

  private int recentMoveCount;
  private int reviewCountSinceMove;

  /** {@code transitNanos} is 0 if the client has no backlog, or the leader delays its reads. */
  void addSample(long transitNanos) {
    minTransitNanos = Math.min(minTransitNanos, transitNanos);
  }

  /** Evaluates the samples since the last call, which is a second ago. */
  void reviewSamples(boolean hasBacklog) {
    reviewCountSinceMove++;
    if (reviewCountSinceMove > 2 * getHoldReviewCount()) {
      recentMoveCount = 0;
    }
    if (!hasBacklog || minTransitNanos < MIN_TRANSIT_NANOS) {
      slowReviewCount = 0;
      reviewedTransitNanos = 0;
      uselessMoveCount = hasBacklog ? uselessMoveCount : 0;
    } else if (minTransitNanos != NO_SAMPLE) {
      slowReviewCount++;
      reviewedTransitNanos = minTransitNanos;
    }
    minTransitNanos = NO_SAMPLE;
  }

  /** Returns whether to probe another path now. Failed probes become rare too. */
  boolean needsProbe() {
    int minCount = MIN_SLOW_REVIEW_COUNT << Math.min(2 * uselessMoveCount, 2 * MAX_DOUBLING_COUNT);
    return slowReviewCount >= minCount
        && (Integer.bitCount(slowReviewCount) == 1 || slowReviewCount % MIN_HOLD_REVIEW_COUNT == 0);
  }

  /** Returns whether a path that has answered in {@code delayNanos} is clearly better. */
  boolean isClearlyFaster(long delayNanos) {
    return 2 * delayNanos < reviewedTransitNanos;
  }

  void onMove() {
    uselessMoveCount++;
    recentMoveCount++;
    reviewCountSinceMove = 0;
    slowReviewCount = 0;
  }

  /** Discards the evidence about the path of a connection that has ended. */
  void onClose() {
    minTransitNanos = NO_SAMPLE;
    slowReviewCount = 0;
  }

  /** Returns whether a recent move forbids a return to the preferred path. */
  boolean holdsPath() {
    return recentMoveCount > 0 && reviewCountSinceMove < getHoldReviewCount();
  }

  private int getHoldReviewCount() {
    return MIN_HOLD_REVIEW_COUNT << Math.min(Math.max(0, recentMoveCount - 1), MAX_DOUBLING_COUNT);
  }
}
