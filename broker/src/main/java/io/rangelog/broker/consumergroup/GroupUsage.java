package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.Collection;
import java.util.List;

/** Sums the state of one shard's groups, and checks its growth against their limits. */
final class GroupUsage {
  /** The rest of the heap budget is left for the cursors of running workers. */
  private static final double ADMISSION_FRACTION = 0.75;

  private int groupCount;
  private int workerCount;
  private int rememberedWorkerCount;
  private int stepCount;
  private long skipBytes;
  private long maxStateBytes;

  /** The budget comes with each command, so that members with different heaps agree. 0 is none. */
  void setMaxStateBytes(long sizeBytes) {
    maxStateBytes = sizeBytes;
  }

  void addGroup(Group group) {
    groupCount++;
    skipBytes += group.skips.estimateHeapBytes();
    workerCount += group.getWorkers().size();
    rememberedWorkerCount += group.workersBeforeLeave.size();
    stepCount += group.getStepCount();
  }

  void removeGroup(Group group) {
    groupCount--;
    skipBytes -= group.skips.estimateHeapBytes();
    workerCount -= group.getWorkers().size();
    rememberedWorkerCount -= group.workersBeforeLeave.size();
    stepCount -= group.getStepCount();
  }

  void addWorkers(int count) {
    workerCount += count;
  }

  void addSteps(int count) {
    stepCount += count;
  }

  /** Runs {@code change}, which adds or removes skips of {@code group}. */
  void changeSkips(Group group, Runnable change) {
    skipBytes -= group.skips.estimateHeapBytes();
    change.run();
    skipBytes += group.skips.estimateHeapBytes();
  }

  /**
   * Sets the group's {@code workersBeforeLeave}, if they fit. They count against no other change,
   * because they must not keep the same workers from joining again.
   */
  void rememberWorkers(Group group, Collection<GroupMember> workers) {
    int newCount = rememberedWorkerCount + workers.size();
    if (group.workersBeforeLeave.isEmpty()
        && newCount <= GroupLimits.MAX_WORKERS_PER_SHARD
        && checkHeap(GroupLimits.estimateHeapBytes(0, newCount, 0), 1).isOk()) {
      group.workersBeforeLeave = List.copyOf(workers);
      rememberedWorkerCount = newCount;
    }
  }

  void forgetWorkers(Group group) {
    rememberedWorkerCount -= group.workersBeforeLeave.size();
    group.workersBeforeLeave = List.of();
  }

  Outcome checkNewSkip(Group group, RecordSkip skip) {
    return group.skips.getCount() >= GroupLimits.MAX_SKIPS_PER_GROUP
        ? Outcome.createLimitExceeded(
            GroupLimits.MAX_SKIPS_PER_GROUP, "skips that the group's cursor has not passed")
        : checkHeap(PendingSkips.estimateHeapBytes(skip), 1);
  }

  Outcome checkNewGroup(Group group) {
    if (groupCount >= GroupLimits.MAX_GROUPS_PER_SHARD) {
      return Outcome.createLimitExceeded(GroupLimits.MAX_GROUPS_PER_SHARD, "groups per shard");
    }
    Outcome outcome = checkStepCount(0, group.getStepCount());
    return outcome.isOk()
        ? checkHeap(GroupLimits.estimateHeapBytes(1, 1, group.getStepCount()), ADMISSION_FRACTION)
        : outcome;
  }

  Outcome checkNewWorker() {
    return workerCount >= GroupLimits.MAX_WORKERS_PER_SHARD
        ? Outcome.createLimitExceeded(GroupLimits.MAX_WORKERS_PER_SHARD, "workers per shard")
        : checkHeap(GroupLimits.estimateHeapBytes(0, 1, 0), ADMISSION_FRACTION);
  }

  Outcome checkStepCount(int oldStepCount, int newStepCount) {
    int addedCount = newStepCount - oldStepCount;
    if (newStepCount > GroupLimits.MAX_CURSOR_STEPS_PER_GROUP) {
      return Outcome.createLimitExceeded(
          GroupLimits.MAX_CURSOR_STEPS_PER_GROUP, "cursor steps per group");
    }
    if (stepCount + addedCount > GroupLimits.MAX_CURSOR_STEPS_PER_SHARD) {
      return Outcome.createLimitExceeded(
          GroupLimits.MAX_CURSOR_STEPS_PER_SHARD, "cursor steps per shard");
    }
    return addedCount > 0
        ? checkHeap(GroupLimits.estimateHeapBytes(0, 0, addedCount), 1)
        : Outcome.OK;
  }

  private Outcome checkHeap(long addedBytes, double budgetFraction) {
    int limitBytes = (int) (maxStateBytes * budgetFraction);
    long usedBytes = GroupLimits.estimateHeapBytes(groupCount, workerCount, stepCount) + skipBytes;
    return maxStateBytes == 0 || usedBytes + addedBytes <= limitBytes
        ? Outcome.OK
        : Outcome.createLimitExceeded(
            limitBytes, "bytes of groups per shard; give the brokers a larger heap");
  }
}
