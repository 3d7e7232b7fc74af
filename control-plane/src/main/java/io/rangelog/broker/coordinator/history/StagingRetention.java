package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GroupRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps retention from deleting the staged outputs that a group has not published. */
final class StagingRetention {
  private static final long MIN_REQUEST_INTERVAL_NANOS = 10_000_000_000L;

  /** The latest query about one staging topic. */
  private static final class Query {
    long requestNanos;
    List<ClosedStream> deletableStreams = List.of();
  }

  private final CoordinatorContext services;
  private final Map<Long, Query> queriesByTopicId = new HashMap<>();

  StagingRetention(CoordinatorContext services) {
    this.services = services;
  }

  /**
   * An outbox is in its group's log before it stages a record. An answer therefore covers all
   * records of the streams that were closed before the query.
   */
  List<ClosedStream> selectDeletableStreams(Topic topic, List<ClosedStream> expiredStreams) {
    StagingTopic staging =
        expiredStreams.isEmpty() ? null : StagingTopic.parseName(topic.getName());
    if (staging == null) {
      return expiredStreams;
    }
    queriesByTopicId.keySet().removeIf(topicId -> services.metadata().findTopic(topicId) == null);
    Query query = queriesByTopicId.get(topic.getTopicId());
    long nowNanos = services.loop().getMonotonicNanos();
    if (query == null || nowNanos - query.requestNanos >= MIN_REQUEST_INTERVAL_NANOS) {
      query = new Query();
      query.requestNanos = nowNanos;
      queriesByTopicId.put(topic.getTopicId(), query);
      sendQuery(staging, expiredStreams, query);
    }
    return expiredStreams.stream().filter(query.deletableStreams::contains).toList();
  }

  /** A group that is not found may still be restored, so only a position allows a deletion. */
  private void sendQuery(StagingTopic staging, List<ClosedStream> streams, Query query) {
    GroupRequest.Builder body = GroupRequest.newBuilder().setGroupName(staging.group());
    body.getGetStagingPositionBuilder().setInstanceId(staging.instanceId());
    services
        .rangeBudget()
        .getRequestSender()
        .sendRequest(
            ControlRequest.newBuilder()
                .setTopicName(staging.inputTopics().getFirst())
                .setGroupRequest(body)
                .build(),
            response -> {
              long position = response.getGroupResponse().getStagingPosition();
              query.deletableStreams =
                  streams.stream()
                      .filter(stream -> stream.computeLastRecordPosition() <= position)
                      .toList();
            });
  }
}
