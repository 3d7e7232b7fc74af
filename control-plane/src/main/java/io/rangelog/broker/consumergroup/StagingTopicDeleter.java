package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** Deletes the staging topics of one shard's deleted groups, for one term of its leadership. */
final class StagingTopicDeleter {
  private static final long ATTEMPT_INTERVAL_NANOS = 10_000_000_000L;

  /** A request to create the topic may still be in flight, so deletions repeat for this long. */
  private static final long REPEAT_DURATION_NANOS = 60_000_000_000L;

  private record Attempts(long firstNanos, long lastNanos) {}

  private final EventLoop loop;
  private final GroupTable table;
  private final GroupProposer proposer;
  private final RequestSender sender;
  private final Map<String, Attempts> attemptsByTopic = new HashMap<>();
  private boolean stopped;

  StagingTopicDeleter(
      EventLoop loop, GroupTable table, GroupProposer proposer, RequestSender sender) {
    this.loop = loop;
    this.table = table;
    this.proposer = proposer;
    this.sender = sender;
  }

  void stop() {
    stopped = true;
  }

  void onTick() {
    attemptsByTopic.keySet().retainAll(table.getObsoleteStagingTopics());
    long nowNanos = loop.getMonotonicNanos();
    for (String topic : table.getObsoleteStagingTopics()) {
      Attempts earlier = attemptsByTopic.get(topic);
      if (earlier == null || nowNanos - earlier.lastNanos() >= ATTEMPT_INTERVAL_NANOS) {
        long firstNanos = earlier == null ? nowNanos : earlier.firstNanos();
        attemptsByTopic.put(topic, new Attempts(firstNanos, nowNanos));
        deleteTopic(topic, /* isFinal= */ nowNanos - firstNanos >= REPEAT_DURATION_NANOS);
      }
    }
  }

  private void deleteTopic(String topic, boolean isFinal) {
    sender.sendRequest(
        ControlRequest.newBuilder()
            .setTopicName(topic)
            .setDeleteTopic(DeleteTopic.getDefaultInstance())
            .build(),
        response -> {
          if (isFinal && !stopped && provesAbsence(response)) {
            proposer.proposeChange(GroupChange.newBuilder().setForgetStagingTopic(topic), _ -> {});
          }
        });
  }

  /** A name that exceeds the limit is invalid, so its creation has failed too. */
  private static boolean provesAbsence(ControlResponse response) {
    StatusCode code = response.getFailure().getCode();
    return code == StatusCode.TOPIC_NOT_FOUND || code == StatusCode.INVALID_ARGUMENT;
  }
}
