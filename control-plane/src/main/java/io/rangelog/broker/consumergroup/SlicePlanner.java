package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes new targets when workers or brokers change, and drops the groups of deleted topics. */
final class SlicePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SlicePlanner.class);
  private final EventLoop loop;
  private final GroupTable table;
  private final GroupProposer proposer;
  private final TopicWatcher topics;
  private final Set<GroupKey> groupsWithUnappliedPlan = new HashSet<>();
  private final Map<Group, GroupBalancer> balancers = new LinkedHashMap<>();

  SlicePlanner(EventLoop loop, GroupTable table, GroupProposer proposer, TopicWatcher topics) {
    this.loop = loop;
    this.table = table;
    this.proposer = proposer;
    this.topics = topics;
  }

  void planGroups() {
    balancers.keySet().removeIf(group -> !group.equals(table.findGroup(group.getKey())));
    for (Group group : table.getGroups()) {
      if (!groupsWithUnappliedPlan.contains(group.getKey()) && !proposer.isFull()) {
        planGroup(group);
      }
    }
    topics.removeUnwatchedTopics();
  }

  void recordCommit(GroupKey key, long workerId) {
    Group group = table.findGroup(key);
    if (group != null) {
      getBalancer(group).recordCommit(workerId, loop.getMonotonicNanos());
    }
  }

  void recordExpiry(GroupKey key, long workerId) {
    Group group = table.findGroup(key);
    if (group != null) {
      getBalancer(group).recordExpiry(workerId);
    }
  }

  private void planGroup(Group group) {
    TopicWatcher.Topic topic = topics.watchTopic(group.getKey().topicId());
    if (topic.isMissing(group.getKey().topicName())) {
      if (!group.getWorkers().isEmpty() || group.outboxes.getOrphanCount() == 0) {
        proposePlan(
            group, group.getKey().createChange().setDrop(GroupChange.Drop.getDefaultInstance()));
      }
      return;
    }
    if (getBalancer(group).isSettled(loop.getMonotonicNanos())) {
      return;
    }
    List<IntervalSet> slices = getBalancer(group).computeTargets(topic, loop.getMonotonicNanos());
    boolean forgetsSlices = !group.workersBeforeLeave.isEmpty() && !getBalancer(group).hasVacancy();
    if (forgetsSlices || !slices.equals(group.getTargets())) {
      LOG.info(
          "Dividing the keys of group {} among {} workers", group.getKey().name(), slices.size());
      GroupChange.Targets.Builder targets =
          GroupChange.Targets.newBuilder().setForgetsSlices(forgetsSlices);
      for (GroupMember worker : group.getWorkers()) {
        IntervalSet slice = slices.get(targets.getTargetsCount());
        targets.addTargetsBuilder().setWorkerId(worker.workerId()).addAllKeys(slice.toProto());
      }
      proposePlan(group, group.getKey().createChange().setTargets(targets));
    }
  }

  private void proposePlan(Group group, GroupChange.Builder change) {
    groupsWithUnappliedPlan.add(group.getKey());
    proposer.proposeChange(change, _ -> groupsWithUnappliedPlan.remove(group.getKey()));
  }

  private GroupBalancer getBalancer(Group group) {
    return balancers.computeIfAbsent(
        group, _ -> new GroupBalancer(group, loop.getMonotonicNanos()));
  }
}
