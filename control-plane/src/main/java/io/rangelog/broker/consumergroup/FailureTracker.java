package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.GroupSummary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Counts how often the records after a group's cursor were given to a worker without being
 * committed. The counts are per key interval, so they follow keys from worker to worker. They are
 * only for operators, and not replicated.
 */
final class FailureTracker {
  private static final int MIN_REPORTED_ATTEMPT_COUNT = 2;

  /** Of all groups together. Beyond it, those whose last failure is oldest are forgotten. */
  private static final int MAX_STEP_COUNT = 4096;

  /** Valid while the group's cursor is at {@code startPosition}. */
  private record Failure(long startPosition, long endPosition, int attemptCount) {}

  private final SequencedMap<GroupKey, IntervalMap<Failure>> failuresByGroup =
      new LinkedHashMap<>();
  private int stepCount;

  void recordFailures(Group group, IntervalMap<Long> endPositions, int count) {
    IntervalMap<Failure> failures = findCurrentFailures(group);
    for (IntervalMap.Entry<Long> end : endPositions.getEntries()) {
      for (IntervalMap.Entry<Long> start : group.positionMap.getEntries(end.interval())) {
        if (end.value() > start.value()) {
          failures.update(
              start.interval(),
              new Failure(0, 0, 0),
              earlier ->
                  new Failure(
                      start.value(),
                      end.value(),
                      Math.clamp((long) earlier.attemptCount() + count, 0, Integer.MAX_VALUE)));
        }
      }
    }
    forgetGroup(group.getKey());
    if (!failures.isEmpty()) {
      failuresByGroup.put(group.getKey(), failures);
      stepCount += failures.getStepCount();
    }
    while (stepCount > MAX_STEP_COUNT) {
      forgetGroup(failuresByGroup.sequencedKeySet().getFirst());
    }
  }

  void forgetGroup(GroupKey key) {
    IntervalMap<Failure> failures = failuresByGroup.remove(key);
    stepCount -= failures == null ? 0 : failures.getStepCount();
  }

  List<GroupSummary.FailingKeys> listFailingKeys(Group group) {
    return findCurrentFailures(group).getEntries().stream()
        .filter(entry -> entry.value().attemptCount() >= MIN_REPORTED_ATTEMPT_COUNT)
        .map(
            entry ->
                GroupSummary.FailingKeys.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setEndPosition(entry.value().endPosition())
                    .setAttemptCount(entry.value().attemptCount())
                    .build())
        .toList();
  }

  private IntervalMap<Failure> findCurrentFailures(Group group) {
    IntervalMap<Failure> current = new IntervalMap<>();
    for (IntervalMap.Entry<Failure> failure :
        failuresByGroup.getOrDefault(group.getKey(), new IntervalMap<>()).getEntries()) {
      for (IntervalMap.Entry<Long> committed : group.positionMap.getEntries(failure.interval())) {
        if (committed.value() == failure.value().startPosition()) {
          current.put(committed.interval(), failure.value());
        }
      }
    }
    return current;
  }
}
