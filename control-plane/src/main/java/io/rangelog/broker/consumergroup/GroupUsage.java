package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.Collection;
import java.util.List;

/**
 * Sums the state of one shard's groups, and checks its growth against their limits. A reserve
 * beyond each limit is left to the <i>small owners</i>, so that no token can use up all of it.
 */
final class GroupUsage {
  /** The rest of the heap budget is left for the cursors of running workers. */
  private static final double ADMISSION_FRACTION = 0.75;

  /** The part of the heap budget that only small owners can use, once groups have owners. */
  private static final double HEAP_RESERVE_FRACTION = 0.125;

  /** The reserve beyond a limit on a count is that limit divided by this. */
  private static final int RESERVE_DIVISOR = 4;

  /** A small owner has less than each limit divided by this. */
  private static final int SMALL_SHARE_DIVISOR = 32;

  private final Collection<Group> groups;
  private int groupCount;
  private int workerCount;
  private int rememberedWorkerCount;
  private int stepCount;
  private long skipBytes;
  private long outboxBytes;
  private long maxStateBytes;
  private boolean admitsCommitsAboveLimit = true;

  /** {@code groups} is a live view of the shard's groups. */
  GroupUsage(Collection<Group> groups) {
    this.groups = groups;
  }

  /**
   * Release 0.3.0 refuses every commit that leaves the shard above its limit on steps, and all
   * members must apply a command alike. So this comes with each command.
   */
  void setAdmitsCommitsAboveLimit(boolean isAdmitted) {
    admitsCommitsAboveLimit = isAdmitted;
  }

  /** The budget comes with each command, so that members with different heaps agree. 0 is none. */
  void setMaxStateBytes(long sizeBytes) {
    maxStateBytes = sizeBytes;
  }

  void addGroup(Group group) {
    groupCount++;
    outboxBytes += group.outboxes.getHeapBytes();
    skipBytes += sumSkipBytes(group);
    workerCount += group.getSessionCount();
    rememberedWorkerCount += group.workersBeforeLeave.size();
    stepCount += group.getTotalStepCount();
  }

  void removeGroup(Group group) {
    groupCount--;
    outboxBytes -= group.outboxes.getHeapBytes();
    skipBytes -= sumSkipBytes(group);
    workerCount -= group.getSessionCount();
    rememberedWorkerCount -= group.workersBeforeLeave.size();
    stepCount -= group.getTotalStepCount();
  }

  void addWorkers(int count) {
    workerCount += count;
  }

  /** Runs {@code change}, which ends a session of {@code group} or advances its outbox. */
  void changeSessions(Group group, Runnable change) {
    workerCount -= group.getSessionCount();
    outboxBytes -= group.outboxes.getHeapBytes();
    change.run();
    outboxBytes += group.outboxes.getHeapBytes();
    workerCount += group.getSessionCount();
  }

  void addOutboxBytes(long sizeBytes) {
    outboxBytes += sizeBytes;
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
        && checkHeap(
                group.ownerId,
                GroupLimits.estimateHeapBytes(0, newCount, 0),
                /* isAdmission= */ false)
            .isOk()) {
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
        : checkHeap(group.ownerId, PendingSkips.estimateHeapBytes(skip), /* isAdmission= */ false);
  }

  Outcome checkOutboxProgress(Group group, OutboxProgress progress) {
    long addedBytes = group.outboxes.computeAddedBytes(progress);
    return addedBytes > 0
        ? checkHeap(group.ownerId, addedBytes, /* isAdmission= */ false)
        : Outcome.OK;
  }

  Outcome checkNewGroup(Group group) {
    if (exceedsLimit(group.ownerId, groupCount + 1, GroupLimits.MAX_GROUPS_PER_SHARD)) {
      return Outcome.createLimitExceeded(GroupLimits.MAX_GROUPS_PER_SHARD, "groups per shard");
    }
    Outcome outcome = checkStepCount(group.ownerId, 0, group.getTotalStepCount());
    return outcome.isOk()
        ? checkHeap(
            group.ownerId,
            GroupLimits.estimateHeapBytes(1, 1, group.getTotalStepCount()),
            /* isAdmission= */ true)
        : outcome;
  }

  Outcome checkNewWorker(long ownerId) {
    return exceedsLimit(ownerId, workerCount + 1, GroupLimits.MAX_WORKERS_PER_SHARD)
        ? Outcome.createLimitExceeded(GroupLimits.MAX_WORKERS_PER_SHARD, "workers per shard")
        : checkHeap(ownerId, GroupLimits.estimateHeapBytes(0, 1, 0), /* isAdmission= */ true);
  }

  Outcome checkStepCount(long ownerId, int oldStepCount, int newStepCount) {
    int addedCount = newStepCount - oldStepCount;
    if (newStepCount > GroupLimits.MAX_CURSOR_STEPS_PER_GROUP) {
      return Outcome.createLimitExceeded(
          GroupLimits.MAX_CURSOR_STEPS_PER_GROUP, "cursor steps per group");
    }
    // A reserve that is in use must not refuse the commits that add nothing.
    if ((addedCount > 0 || !admitsCommitsAboveLimit)
        && exceedsLimit(ownerId, stepCount + addedCount, GroupLimits.MAX_CURSOR_STEPS_PER_SHARD)) {
      return Outcome.createLimitExceeded(
          GroupLimits.MAX_CURSOR_STEPS_PER_SHARD, "cursor steps per shard");
    }
    return addedCount > 0
        ? checkHeap(
            ownerId, GroupLimits.estimateHeapBytes(0, 0, addedCount), /* isAdmission= */ false)
        : Outcome.OK;
  }

  private static long sumSkipBytes(Group group) {
    return group.streamInputs().mapToLong(input -> input.skips.estimateHeapBytes()).sum();
  }

  private boolean exceedsLimit(long ownerId, int count, int limit) {
    return count > limit && (count > limit + limit / RESERVE_DIVISOR || !isSmallOwner(ownerId));
  }

  /** It scans all groups, so it runs only at a limit. */
  private boolean isSmallOwner(long ownerId) {
    if (ownerId == 0) {
      return false;
    }
    GroupUsage owned = new GroupUsage(List.of());
    groups.stream().filter(group -> group.ownerId == ownerId).forEach(owned::addGroup);
    return owned.groupCount < GroupLimits.MAX_GROUPS_PER_SHARD / SMALL_SHARE_DIVISOR
        && owned.workerCount < GroupLimits.MAX_WORKERS_PER_SHARD / SMALL_SHARE_DIVISOR
        && owned.stepCount < GroupLimits.MAX_CURSOR_STEPS_PER_SHARD / SMALL_SHARE_DIVISOR
        && (maxStateBytes == 0 || owned.estimateHeapBytes() < maxStateBytes / SMALL_SHARE_DIVISOR);
  }

  private long estimateHeapBytes() {
    return GroupLimits.estimateHeapBytes(groupCount, workerCount, stepCount)
        + skipBytes
        + outboxBytes;
  }

  private Outcome checkHeap(long ownerId, long addedBytes, boolean isAdmission) {
    long neededBytes = estimateHeapBytes() + addedBytes;
    double otherFraction = ownerId == 0 ? 1 : 1 - HEAP_RESERVE_FRACTION;
    int limitBytes = (int) (maxStateBytes * (isAdmission ? ADMISSION_FRACTION : otherFraction));
    double smallFraction = isAdmission ? 1 - HEAP_RESERVE_FRACTION / 2 : 1;
    return maxStateBytes == 0
            || neededBytes <= limitBytes
            || (neededBytes <= maxStateBytes * smallFraction && isSmallOwner(ownerId))
        ? Outcome.OK
        : Outcome.createLimitExceeded(
            limitBytes, "bytes of groups per shard; give the brokers a larger heap");
  }
}
