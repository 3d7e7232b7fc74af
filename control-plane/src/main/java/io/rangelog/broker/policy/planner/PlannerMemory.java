package io.rangelog.broker.policy.planner;

import java.util.Map;

/**
 * What one round of planning passes to the next. A new planner starts without it, which only delays
 * its first moves.
 *
 * @param peakLoad of what all leaders have appended, without the pinned keys
 * @param imbalanceNanosByTopicId since when each topic has needed another layout
 * @param overloadByTopicId the load at which each topic last had too few leaders to keep up
 * @param excessNanosByBrokerId since when each broker has led more than its share of all topics
 * @param settledNanosByBrokerId from when each broker's reports show the last urgent moves
 */
public record PlannerMemory(
    DecayingPeak peakLoad,
    Map<Long, Long> imbalanceNanosByTopicId,
    Map<Long, Double> overloadByTopicId,
    Map<Integer, Long> excessNanosByBrokerId,
    Map<Integer, Long> settledNanosByBrokerId) {
  public static final PlannerMemory EMPTY =
      new PlannerMemory(DecayingPeak.ZERO, Map.of(), Map.of(), Map.of(), Map.of());
}
