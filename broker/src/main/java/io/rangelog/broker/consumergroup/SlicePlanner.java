package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Proposes new targets when workers or brokers change, and drops the groups of deleted topics. */
final class SlicePlanner {
  /** Moved keys pause for up to two heartbeats, so slices follow brokers only this often. */
  private static final long ALIGNMENT_INTERVAL_NANOS = 15_000_000_000L;

  /** Beyond this, slices are aligned at once, so that the cursor stays within its limit. */
  private static final int MAX_INTERVAL_COUNT = GroupLimits.MAX_CURSOR_STEPS_PER_GROUP / 4;

  private final EventLoop loop;
  private final GroupTable table;
  private final GroupProposer proposer;
  private final TopicWatcher topics;
  private final Set<GroupKey> groupsWithUnappliedPlan = new HashSet<>();

  /** The groups whose slices were aligned within the last interval. */
  private final Map<GroupKey, Long> alignmentNanosByGroup = new HashMap<>();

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
    alignmentNanosByGroup
        .values()
        .removeIf(nanos -> loop.getMonotonicNanos() - nanos >= ALIGNMENT_INTERVAL_NANOS);
    for (Group group : table.getGroups()) {
      if (!groupsWithUnappliedPlan.contains(group.getKey()) && !proposer.isFull()) {
        planGroup(group, isAlignmentDue);
      }
    }
    topics.removeUnwatchedTopics();
  }

  private void planGroup(Group group, boolean isAlignmentDue) {
    TopicWatcher.Topic topic = topics.watchTopic(group.getKey().topicId());
    boolean mayAlign = !alignmentNanosByGroup.containsKey(group.getKey());
    if (topic.isMissing(group.getKey().topicName())) {
      proposePlan(
          group, group.getKey().createChange().setDrop(GroupChange.Drop.getDefaultInstance()));
    } else if (group.needsTargets()) {
      List<IntervalSet> balanced = topic.getLayout().rebalanceSlices(getTargets(group));
      proposeTargets(
          group,
          balanced,
          topic.getLayout().defragmentSlices(balanced, mayAlign ? 0 : MAX_INTERVAL_COUNT));
    } else if (isAlignmentDue
        && mayAlign
        && topic.hasRoutes()
        && group.getWorkers().size() > 1
        && !group.isRebalancing()) {
      proposeTargets(group, getTargets(group), topic.getLayout().alignSlices(getTargets(group)));
    }
  }

  /** Proposes {@code slices}, which are an alignment if they differ from {@code balanced}. */
  private void proposeTargets(Group group, List<IntervalSet> balanced, List<IntervalSet> slices) {
    if (!slices.equals(balanced)) {
      alignmentNanosByGroup.put(group.getKey(), loop.getMonotonicNanos());
    }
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
