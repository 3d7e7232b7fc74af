package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.proto.ControlRequest;
import java.util.Comparator;

/**
 * Identifies a group. The topic's name is what access rights refer to, and its ID tells it from a
 * deleted topic of that name.
 */
record GroupKey(String topicName, long topicId, String name) {
  static final Comparator<GroupKey> ORDER =
      Comparator.comparingLong(GroupKey::topicId)
          .thenComparing(GroupKey::name)
          .thenComparing(GroupKey::topicName);

  static GroupKey fromRequest(ControlRequest request) {
    return new GroupKey(
        request.getTopicName(),
        request.getGroupRequest().getTopicId(),
        request.getGroupRequest().getGroupName());
  }

  static GroupKey fromChange(GroupChange change) {
    return new GroupKey(change.getTopicName(), change.getTopicId(), change.getGroupName());
  }

  GroupChange.Builder createChange() {
    return GroupChange.newBuilder().setTopicName(topicName).setTopicId(topicId).setGroupName(name);
  }
}
