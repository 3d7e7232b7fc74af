package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.IntervalSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;

/**
 * Remembers a group's slices from before workers left, so that their replacements get the same
 * ones. A rolling restart then ends with the slices that it began with. A new coordinator starts
 * from {@link Group#workersBeforeLeave}.
 */
final class StickySlices {
  /** After this, the group has been scaled down, and its present slices are the ones to keep. */
  private static final long VACANCY_TIMEOUT_NANOS = 120_000_000_000L;

  private record Slice(String workerName, IntervalSet keys) {}

  private final Map<Long, Slice> slicesByWorkerId = new LinkedHashMap<>();

  /** By the ID of the worker that has left, in the order of leaving. */
  private final Map<Long, Slice> vacantSlices = new LinkedHashMap<>();

  private long lastLeaveNanos;

  /** Replaces all remembered slices with {@code targets}, which has one for each worker. */
  void rememberSlices(Collection<GroupMember> workers, List<IntervalSet> targets) {
    vacantSlices.clear();
    slicesByWorkerId.clear();
    int index = 0;
    for (GroupMember worker : workers) {
      IntervalSet keys = targets.get(index++);
      if (!keys.isEmpty()) {
        slicesByWorkerId.put(worker.workerId(), new Slice(worker.name(), keys));
      }
    }
  }

  /** Vacates the slices of the workers that have left {@code group}. */
  void vacateSlices(Group group, long nowNanos) {
    for (long workerId : List.copyOf(slicesByWorkerId.keySet())) {
      if (group.findWorker(workerId) == null) {
        vacantSlices.put(workerId, Objects.requireNonNull(slicesByWorkerId.remove(workerId)));
        lastLeaveNanos = nowNanos;
      }
    }
  }

  boolean hasVacancy() {
    return !vacantSlices.isEmpty();
  }

  boolean hasExpiredVacancy(long nowNanos) {
    return hasVacancy() && nowNanos - lastLeaveNanos >= VACANCY_TIMEOUT_NANOS;
  }

  /**
   * Returns the targets of {@code workers}, changed so that each has the {@code availableKeys} of
   * its remembered slice. A new worker fills the vacancy of its name, or else the oldest one.
   */
  List<IntervalSet> restoreSlices(List<GroupMember> workers, IntervalSet availableKeys) {
    // An earlier coordinator may have filled a vacancy, also with a worker of another name.
    BiPredicate<GroupMember, Slice> hasName =
        (worker, slice) -> worker.name().equals(slice.workerName());
    BiPredicate<GroupMember, Slice> hasMostKeys =
        (worker, slice) ->
            2 * SliceLayout.computeKeyShare(worker.targetKeys().intersect(slice.keys()))
                > SliceLayout.computeKeyShare(slice.keys());
    fillVacancies(workers, hasName.and(hasMostKeys));
    fillVacancies(workers, hasMostKeys);
    fillVacancies(workers, hasName);
    fillVacancies(workers, (_, _) -> true);
    IntervalSet rememberedKeys = GroupMember.uniteKeys(workers, this::getRememberedKeys);
    return workers.stream()
        .map(
            worker ->
                getRememberedKeys(worker)
                    .intersect(availableKeys)
                    .union(worker.targetKeys().subtract(rememberedKeys)))
        .toList();
  }

  private void fillVacancies(List<GroupMember> workers, BiPredicate<GroupMember, Slice> matches) {
    for (GroupMember worker : workers) {
      if (!slicesByWorkerId.containsKey(worker.workerId())) {
        vacantSlices.entrySet().stream()
            .filter(vacancy -> matches.test(worker, vacancy.getValue()))
            .findFirst()
            .map(vacancy -> vacantSlices.remove(vacancy.getKey()))
            .ifPresent(
                slice ->
                    slicesByWorkerId.put(
                        worker.workerId(), new Slice(worker.name(), slice.keys())));
      }
    }
  }

  private IntervalSet getRememberedKeys(GroupMember worker) {
    Slice slice = slicesByWorkerId.get(worker.workerId());
    return slice == null ? IntervalSet.EMPTY : slice.keys();
  }
}
