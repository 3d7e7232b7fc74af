package io.rangelog.client.forwarding;

/**
 * Decides when the path to one leader is too slow for the client's records, and for how long the
 * client then avoids it. A path is slow if records queue in the client, and most of their delay is
 * <i>transit</i>: the time to their acknowledgement, less their residence at the leader. A slow
 * leader or disk therefore moves no client.
 */
final class SlowPathDetector {
  /** A quarter of the queueing that a congestion window allows. */
  private static final long MIN_TRANSIT_NANOS = 50_000_000;

  private static final int MIN_SLOW_REVIEW_COUNT = 2;
  private static final int MIN_HOLD_REVIEW_COUNT = 16;
  private static final int MAX_DOUBLING_COUNT = 4;

  private long transitSumNanos;
  private long residenceSumNanos;
  private int sampleCount;
  private long reviewedTransitNanos;
  private int slowReviewCount;

  /** The moves since a path was last fast enough. If all paths are slow, they become rare. */
  private int uselessMoveCount;

  private int recentMoveCount;
  private int reviewCountSinceMove;

  void addSample(long delayNanos, long residenceNanos) {
    transitSumNanos += Math.max(0, delayNanos - residenceNanos);
    residenceSumNanos += Math.min(delayNanos, residenceNanos);
    sampleCount++;
  }

  /** Evaluates the samples since the last call, which is a second ago. */
  void reviewSamples(boolean hasBacklog) {
    reviewCountSinceMove++;
    if (reviewCountSinceMove > 2 * getHoldReviewCount()) {
      recentMoveCount = 0;
    }
    if (!hasBacklog
        || transitSumNanos < Math.max(residenceSumNanos, sampleCount * MIN_TRANSIT_NANOS)) {
      slowReviewCount = 0;
      reviewedTransitNanos = 0;
      uselessMoveCount = hasBacklog ? uselessMoveCount : 0;
    } else if (sampleCount > 0) {
      slowReviewCount++;
      reviewedTransitNanos = transitSumNanos / sampleCount;
    }
    clearSamples();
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
    clearSamples();
    slowReviewCount = 0;
  }

  /** Returns whether a recent move forbids a return to the preferred path. */
  boolean holdsPath() {
    return recentMoveCount > 0 && reviewCountSinceMove < getHoldReviewCount();
  }

  private void clearSamples() {
    transitSumNanos = 0;
    residenceSumNanos = 0;
    sampleCount = 0;
  }

  private int getHoldReviewCount() {
    return MIN_HOLD_REVIEW_COUNT << Math.min(Math.max(0, recentMoveCount - 1), MAX_DOUBLING_COUNT);
  }
}
