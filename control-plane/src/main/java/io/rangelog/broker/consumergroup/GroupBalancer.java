package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.IntervalSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when the keys of one group move, and between which workers. Not replicated.
 *
 * <p>A dead worker stays a member until its timeout, so a restart loop keeps several in the group.
 * Two rules stop keys from passing among them forever. A worker that is not committing while others
 * are neither gives nor gets keys. When it leaves, its keys go to established workers, and no
 * joining worker gets keys until those have had time to read them. A commit since the last join or
 * leave counts however old it is, so workers that commit rarely end with equal shares too.
 *
 * <p>A worker that joins under the name of an established one may be its restarted process. It gets
 * no keys until that <i>predecessor</i> commits again or leaves, and in the second case its whole
 * slice.
 */
final class GroupBalancer {
  /** Moved keys pause, so slices follow brokers only this often. */
  private static final long ALIGNMENT_INTERVAL_NANOS = 15_000_000_000L;

  /** Beyond this, slices are aligned at once, so that the cursor stays within its limit. */
  private static final int MAX_INTERVAL_COUNT = GroupLimits.MAX_CURSOR_STEPS_PER_GROUP / 4;

  /** With the default options, a slow or idle worker commits about every 5 s. */
  private static final long MAX_COMMIT_INTERVAL_NANOS = 6_000_000_000L;

  /** The default processing timeout. A worker that outlives it without a commit has idle keys. */
  private static final long MAX_STALL_NANOS = 60_000_000_000L;

  /** A worker's commits, as this coordinator has seen them. */
  private static final class Activity {
    boolean ownsKeys;
    boolean hasCommitted;
    boolean hasExpired;
    long firstKeysNanos;

    /** Of its last commit, or of its first keys. */
    long progressNanos;

    /** Is 0 without a predecessor, and once this worker has keys. */
    long predecessorId;

    long joinNanos;
  }

  private final Group group;
  private final StickySlices stickySlices = new StickySlices();
  private final Map<Long, Activity> activitiesByWorkerId = new LinkedHashMap<>();
  private long lastCommitNanos;
  private boolean hasSeenCommit;
  private boolean hasPlanned;
  private long membershipChangeNanos;
  private long holdEndNanos;
  private long plannedKeyChangeCount;
  private long nextAlignmentNanos;
  private long nextDefragmentationNanos;

  /** Whether the last plan included all workers. */
  private boolean balanced;

  GroupBalancer(Group group, long nowNanos) {
    this.group = group;
    this.lastCommitNanos = nowNanos;
    this.membershipChangeNanos = nowNanos;
    this.holdEndNanos = nowNanos;
    this.nextDefragmentationNanos = nowNanos;
    this.nextAlignmentNanos = nowNanos + ALIGNMENT_INTERVAL_NANOS;
  }

  void recordCommit(long workerId, long nowNanos) {
    Activity activity = getActivity(workerId);
    activity.hasCommitted = true;
    activity.progressNanos = nowNanos;
    lastCommitNanos = nowNanos;
    hasSeenCommit = true;
  }

  void recordExpiry(long workerId) {
    getActivity(workerId).hasExpired = true;
  }

  boolean hasVacancy() {
    return stickySlices.hasVacancy();
  }

  /** Returns whether {@link #computeTargets} would change nothing. */
  boolean isSettled(long nowNanos) {
    return balanced
        && !group.needsTargets()
        && plannedKeyChangeCount == group.getKeyChangeCount()
        && (stickySlices.hasVacancy()
            ? !stickySlices.hasExpiredVacancy(nowNanos)
            : nowNanos - nextAlignmentNanos < 0);
  }

  /** Returns the targets that the workers should have. The previous result must be applied. */
  List<IntervalSet> computeTargets(TopicWatcher.Topic topic, long nowNanos) {
    plannedKeyChangeCount = group.getKeyChangeCount();
    List<IntervalSet> targets = group.getTargets();
    if (!hasPlanned) {
      hasPlanned = true;
      stickySlices.rememberSlices(
          group.workersBeforeLeave,
          group.workersBeforeLeave.stream().map(GroupMember::targetKeys).toList());
    } else if (stickySlices.hasExpiredVacancy(nowNanos)) {
      stickySlices.rememberSlices(group.getWorkers(), targets);
    }
    stickySlices.vacateSlices(group, nowNanos);
    long failedWorkerId = removeLeftWorkers(nowNanos);
    updateActivities(nowNanos);
    if (group.needsTargets() || !balanced) {
      List<GroupMember> participants = selectParticipants(failedWorkerId, nowNanos);
      return participants.isEmpty()
          ? targets
          : rebalanceTargets(participants, topic.getLayout(), nowNanos);
    }
    if (nowNanos - nextAlignmentNanos >= 0 && !stickySlices.hasVacancy()) {
      nextAlignmentNanos = nowNanos + ALIGNMENT_INTERVAL_NANOS;
      if (topic.hasRoutes() && targets.size() > 1 && !group.isRebalancing()) {
        return recordAlignment(targets, topic.getLayout().alignSlices(targets), nowNanos);
      }
    }
    return targets;
  }

  /** Returns the ID of the oldest worker that has left with unread keys, or Long.MAX_VALUE. */
  private long removeLeftWorkers(long nowNanos) {
    long failedWorkerId = Long.MAX_VALUE;
    for (long workerId : List.copyOf(activitiesByWorkerId.keySet())) {
      if (group.findWorker(workerId) == null) {
        Activity activity = Objects.requireNonNull(activitiesByWorkerId.remove(workerId));
        membershipChangeNanos = nowNanos;
        if (isStalled(activity) || (activity.hasExpired && activity.ownsKeys)) {
          failedWorkerId = Math.min(failedWorkerId, workerId);
        }
      }
    }
    if (failedWorkerId != Long.MAX_VALUE
        && activitiesByWorkerId.values().stream().anyMatch(activity -> activity.hasCommitted)) {
      holdEndNanos = nowNanos + MAX_COMMIT_INTERVAL_NANOS;
    }
    return failedWorkerId;
  }

  private void updateActivities(long nowNanos) {
    for (GroupMember worker : group.getWorkers()) {
      boolean isNew = !activitiesByWorkerId.containsKey(worker.workerId());
      Activity activity = getActivity(worker.workerId());
      if (isNew) {
        membershipChangeNanos = nowNanos;
        activity.joinNanos = nowNanos;
        activity.predecessorId = findPredecessorId(worker);
      }
      if (!worker.targetKeys().isEmpty() || isPredecessorAlive(activity, nowNanos)) {
        activity.predecessorId = 0;
      }
      if (!activity.ownsKeys) {
        activity.ownsKeys = !worker.ownedKeys().isEmpty();
        activity.firstKeysNanos = nowNanos;
        activity.progressNanos = nowNanos;
      }
    }
  }

  /**
   * Returns 0 unless exactly one other worker has the name. One in a restart loop does not count.
   */
  private long findPredecessorId(GroupMember worker) {
    List<Long> sameNameIds =
        group.getWorkers().stream()
            .filter(
                other ->
                    other.workerId() != worker.workerId() && other.name().equals(worker.name()))
            .map(GroupMember::workerId)
            .toList();
    Activity other =
        sameNameIds.size() == 1 ? activitiesByWorkerId.get(sameNameIds.getFirst()) : null;
    return other != null && other.progressNanos - other.firstKeysNanos > MAX_COMMIT_INTERVAL_NANOS
        ? sameNameIds.getFirst()
        : 0;
  }

  /** Heartbeats are no evidence, because a gateway sends those of a dead HTTP worker. */
  private boolean isPredecessorAlive(Activity activity, long nowNanos) {
    GroupMember predecessor = group.findWorker(activity.predecessorId);
    return predecessor != null
        && (getActivity(predecessor.workerId()).progressNanos - activity.joinNanos > 0
            || nowNanos - activity.joinNanos
                > 2 * TimeUnit.MILLISECONDS.toNanos(predecessor.sessionTimeoutMillis()));
  }

  private long getPredecessorId(GroupMember worker) {
    return getActivity(worker.workerId()).predecessorId;
  }

  /** Returns the workers whose targets may change now. */
  private List<GroupMember> selectParticipants(long failedWorkerId, long nowNanos) {
    List<GroupMember> workers =
        group.getWorkers().stream()
            .filter(worker -> group.findWorker(getPredecessorId(worker)) == null)
            .toList();
    List<GroupMember> active = preferWorkers(workers, worker -> isActive(worker, nowNanos));
    boolean isHolding = nowNanos - holdEndNanos < 0;
    if (group.hasUntargetedKeys()) {
      List<GroupMember> established =
          preferWorkers(
              active,
              worker ->
                  worker.workerId() < failedWorkerId
                      || hasWorkedLong(worker)
                      || getPredecessorId(worker) != 0);
      return preferWorkers(
          established,
          worker -> !isHolding || !worker.targetKeys().isEmpty() || getPredecessorId(worker) != 0);
    }
    if (isHolding) {
      return List.of();
    }
    if (active.size() == workers.size()) {
      return workers;
    }
    return group.needsTargets() && hasEnoughKeys(active) ? active : List.of();
  }

  /** A new worker waits rather than take less than half of an equal share. */
  private boolean hasEnoughKeys(List<GroupMember> participants) {
    IntervalSet keys = GroupMember.uniteKeys(participants, GroupMember::targetKeys);
    return SliceLayout.computeKeyShare(keys) * group.getWorkers().size()
        >= 0.5 * participants.size();
  }

  private List<IntervalSet> rebalanceTargets(
      List<GroupMember> participants, SliceLayout layout, long nowNanos) {
    Map<Long, IntervalSet> targetsByWorkerId = new TreeMap<>();
    group.getWorkers().forEach(each -> targetsByWorkerId.put(each.workerId(), each.targetKeys()));
    participants.forEach(worker -> targetsByWorkerId.remove(worker.workerId()));
    balanced = targetsByWorkerId.isEmpty();
    IntervalSet availableKeys = SliceLayout.uniteSlices(targetsByWorkerId.values()).getComplement();
    List<IntervalSet> restoredSlices = stickySlices.restoreSlices(participants, availableKeys);
    List<IntervalSet> slices = participants.stream().map(GroupMember::targetKeys).toList();
    // A new coordinator only infers which vacancies were filled, so equal shares must stay.
    if (group.needsTargets() || !layout.rebalanceSlices(slices, availableKeys).equals(slices)) {
      slices = layout.rebalanceSlices(restoredSlices, availableKeys);
    }
    for (int i = 0; i < slices.size(); i++) {
      targetsByWorkerId.put(participants.get(i).workerId(), slices.get(i));
    }
    List<IntervalSet> targets = List.copyOf(targetsByWorkerId.values());
    if (!stickySlices.hasVacancy()) {
      stickySlices.rememberSlices(group.getWorkers(), targets);
    }
    nextAlignmentNanos = nowNanos + ALIGNMENT_INTERVAL_NANOS;
    if (!group.needsTargets()) {
      // A new coordinator gets here before it knows the routes that the slices follow.
      return targets;
    }
    boolean mayDefragment =
        balanced && !stickySlices.hasVacancy() && nowNanos - nextDefragmentationNanos >= 0;
    int toleratedCount = mayDefragment ? 0 : MAX_INTERVAL_COUNT;
    return recordAlignment(targets, layout.defragmentSlices(targets, toleratedCount), nowNanos);
  }

  private List<IntervalSet> recordAlignment(
      List<IntervalSet> targets, List<IntervalSet> aligned, long nowNanos) {
    if (!aligned.equals(targets)) {
      nextDefragmentationNanos = nowNanos + ALIGNMENT_INTERVAL_NANOS;
      stickySlices.rememberSlices(group.getWorkers(), aligned);
    }
    return aligned;
  }

  private boolean isStalled(Activity activity) {
    return activity.ownsKeys
        && lastCommitNanos - activity.progressNanos
            > (activity.hasCommitted ? MAX_COMMIT_INTERVAL_NANOS : 0);
  }

  private boolean isActive(GroupMember worker, long nowNanos) {
    Activity activity = getActivity(worker.workerId());
    // Keys would otherwise pass from one dead worker to the next between two commits of the others.
    boolean isUnproven =
        activity.ownsKeys
            && !activity.hasCommitted
            && hasSeenCommit
            && nowNanos - lastCommitNanos < MAX_COMMIT_INTERVAL_NANOS;
    return !(isStalled(activity) || isUnproven)
        || (activity.hasCommitted && activity.progressNanos - membershipChangeNanos > 0)
        || nowNanos - activity.progressNanos > MAX_STALL_NANOS;
  }

  private boolean hasWorkedLong(GroupMember worker) {
    Activity activity = getActivity(worker.workerId());
    return activity.progressNanos - activity.firstKeysNanos > MAX_STALL_NANOS;
  }

  private Activity getActivity(long workerId) {
    return activitiesByWorkerId.computeIfAbsent(workerId, _ -> new Activity());
  }

  /** Returns the preferred workers, or all if there is none. */
  private static List<GroupMember> preferWorkers(
      List<GroupMember> workers, Predicate<GroupMember> isPreferred) {
    List<GroupMember> preferred = workers.stream().filter(isPreferred).toList();
    return preferred.isEmpty() ? workers : preferred;
  }
}
