package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Proposes new targets when workers or brokers change, and drops the groups of deleted topics. */
final class SlicePlanner {
  /** Moved keys pause for up to two heartbeats, so slices follow brokers only this often. */
  private static final long ALIGNMENT_INTERVAL_NANOS = 15_000_000_000L;

  private final EventLoop loop;
  private final GroupTable table;
  private final GroupProposer proposer;
  private final TopicWatcher topics;
  private final Set<GroupKey> groupsWithUnappliedPlan = new HashSet<>();
  private long nextAlignmentNanos;

  SlicePlanner(EventLoop loop, GroupTable table, GroupProposer proposer, TopicWatcher topics) {
    this.loop = loop;
    this.table = table;
    this.proposer = proposer;
    this.topics = topics;
    this.nextAlignmentNanos = loop.getMonotonicNanos() + ALIGNMENT_INTERVAL_NANOS;
  }

  void planGroups() {
    boolean isAlignmentDue = loop.getMonotonicNanos() - nextAlignmentNanos >= 0;
    if (isAlignmentDue) {
      nextAlignmentNanos = loop.getMonotonicNanos() + ALIGNMENT_INTERVAL_NANOS;
    }
    for (Group group : table.getGroups()) {
      if (!groupsWithUnappliedPlan.contains(group.getKey()) && !proposer.isFull()) {
        planGroup(group, isAlignmentDue);
      }
    }
    topics.removeUnwatchedTopics();
  }

  private void planGroup(Group group, boolean isAlignmentDue) {
    TopicWatcher.Topic topic = topics.watchTopic(group.getKey().topicId());
    if (topic.isMissing(group.getKey().topicName())) {
      proposePlan(
          group, group.getKey().createChange().setDrop(GroupChange.Drop.getDefaultInstance()));
    } else if (group.needsTargets()) {
      proposeTargets(group, topic.getLayout().rebalanceSlices(getTargets(group)));
    } else if (isAlignmentDue
        && topic.hasRoutes()
        && group.getWorkers().size() > 1
        && !group.isRebalancing()) {
      proposeTargets(group, topic.getLayout().alignSlices(getTargets(group)));
    }
  }

  private void proposeTargets(Group group, List<IntervalSet> slices) {
    if (slices.equals(getTargets(group))) {
      return;
    }
    GroupChange.Targets.Builder targets = GroupChange.Targets.newBuilder();
    for (GroupMember worker : group.getWorkers()) {
      IntervalSet slice = slices.get(targets.getTargetsCount());
      targets.addTargetsBuilder().setWorkerId(worker.workerId()).addAllKeys(slice.toProto());
    }
    proposePlan(group, group.getKey().createChange().setTargets(targets));
  }

  private void proposePlan(Group group, GroupChange.Builder change) {
    groupsWithUnappliedPlan.add(group.getKey());
    proposer.proposeChange(change, _ -> groupsWithUnappliedPlan.remove(group.getKey()));
  }

  private static List<IntervalSet> getTargets(Group group) {
    return group.getWorkers().stream().map(GroupMember::targetKeys).toList();
  }
}
