package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The ends of the batches that have exceeded a worker's processing timeout. The next owners of
 * their keys read them in small batches. Not replicated.
 */
final class TimedOutBatches {
  /** Of all groups together. Beyond it, those whose last timeout is oldest are forgotten. */
  private static final int MAX_STEP_COUNT = 1 << 14;

  private final SequencedMap<GroupKey, IntervalMap<Long>> endsByGroup = new LinkedHashMap<>();
  private int stepCount;

  void recordTimeout(Group group, IntervalMap<Long> endPositions) {
    IntervalMap<Long> merged = PositionMaps.mergePositions(findUnpassedEnds(group), endPositions);
    forgetGroup(group.getKey());
    endsByGroup.put(group.getKey(), merged);
    stepCount += merged.getStepCount();
    while (stepCount > MAX_STEP_COUNT) {
      forgetGroup(endsByGroup.sequencedKeySet().getFirst());
    }
  }

  void forgetGroup(GroupKey key) {
    IntervalMap<Long> endPositions = endsByGroup.remove(key);
    stepCount -= endPositions == null ? 0 : endPositions.getStepCount();
  }

  /** Returns the ends that are above the group's cursor. */
  IntervalMap<Long> findUnpassedEnds(Group group) {
    return PositionMaps.selectHigherPositions(
        endsByGroup.getOrDefault(group.getKey(), new IntervalMap<>()), group.positionMap);
  }
}
