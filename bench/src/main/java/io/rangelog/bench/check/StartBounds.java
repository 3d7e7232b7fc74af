package io.rangelog.bench.check;

/**
 * What a worker's start position proves, per lane of its topic. Records between the two bounds were
 * in flight at the start position, and may fall on either side of it.
 */
public final class StartBounds {
  private final long[] excludedBelow;
  private final long[] requiredFrom;

  /**
   * Creates bounds from two copies of the ledger.
   *
   * @param excludedBelow {@link TopicLedger#copyResolvedPrefixLengths} before the start position
   * @param requiredFrom {@link TopicLedger#copySentCounts} after the start position
   */
  public StartBounds(long[] excludedBelow, long[] requiredFrom) {
    this.excludedBelow = excludedBelow;
    this.requiredFrom = requiredFrom;
  }

  public static StartBounds createEarliest(TopicLedger ledger) {
    long[] zeros = new long[ledger.getLaneCount()];
    return new StartBounds(zeros, zeros);
  }

  long getExcludedBelow(int laneIndex) {
    return excludedBelow[laneIndex];
  }

  long getRequiredFrom(int laneIndex) {
    return requiredFrom[laneIndex];
  }
}
