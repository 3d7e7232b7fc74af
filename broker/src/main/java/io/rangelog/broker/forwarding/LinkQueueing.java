package io.rangelog.broker.forwarding;

/**
 * The queueing delay between this broker and its peers: the smoothed excess of each link's round
 * trips over that link's recent minimum. It includes both machines' network stacks and data loops,
 * and neither distance nor pacing.
 */
final class LinkQueueing {
  /** Limits the effect of one paused peer or one garbage collection. */
  private static final long MAX_SAMPLE_NANOS = 10_000_000;

  private static final int SMOOTHING_DIVISOR = 256;

  private long delayNanos;

  void addSample(long excessNanos) {
    delayNanos += (Math.min(excessNanos, MAX_SAMPLE_NANOS) - delayNanos) / SMOOTHING_DIVISOR;
  }

  long getDelayNanos() {
    return delayNanos;
  }
}
