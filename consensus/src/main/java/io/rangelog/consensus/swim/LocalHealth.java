package io.rangelog.consensus.swim;

/**
 * Lifeguard's local health multiplier. A member that has signs of being slow or cut off itself
 * probes less often and waits longer, so that it accuses fewer healthy members.
 */
final class LocalHealth {
  private final int maxMultiplier;
  private int multiplier = 1;

  LocalHealth(int maxMultiplier) {
    this.maxMultiplier = maxMultiplier;
  }

  void recordSuccess() {
    multiplier = Math.max(1, multiplier - 1);
  }

  void recordFailure() {
    multiplier = Math.min(maxMultiplier, multiplier + 1);
  }

  long scale(long durationNanos) {
    return durationNanos * multiplier;
  }
}
