package io.rangelog.broker.policy.planner;

/**
 * A maximum that fades within minutes. A load often returns, so a dip must not undo the moves that
 * its peak has required.
 */
public record DecayingPeak(double value, long timeNanos) {
  static final DecayingPeak ZERO = new DecayingPeak(0, 0);
  private static final double TIME_CONSTANT_NANOS = 120e9;

  DecayingPeak addSample(double sample, long nowNanos) {
    double factor = StrictMath.exp(-Math.max(0, nowNanos - timeNanos) / TIME_CONSTANT_NANOS);
    return new DecayingPeak(Math.max(sample, value * factor), nowNanos);
  }
}
