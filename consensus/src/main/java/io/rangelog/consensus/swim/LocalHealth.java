package io.rangelog.consensus.swim;

/**
 * Lifeguard's local health multiplier. A member that has signs of being slow or cut off itself
 * probes less often and waits longer, so that it accuses fewer healthy members.
 */
final class LocalHealth {
  /** One refuted suspicion, which a single broken link can cause, does not degrade a member. */
  private static final int MAX_HEALTHY_MULTIPLIER = 2;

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

  /** Returns whether this member is a likelier cause of a timeout than its peer. */
  boolean isDegraded() {
    return multiplier > MAX_HEALTHY_MULTIPLIER;
  }

  long scale(long durationNanos) {
    return durationNanos * multiplier;
  }
}
