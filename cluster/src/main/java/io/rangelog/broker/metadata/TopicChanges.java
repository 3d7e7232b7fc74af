package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.DeletedTopic;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingDeletion;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.List;

/** Applies the changes that administrators request. */
final class TopicChanges {
  static final int MAX_DELETED_TOPIC_COUNT = 1024;
  static final int MAX_FORCED_REQUEST_COUNT = 256;
  static final int MAX_APPLIED_CALL_COUNT = 4096;

  private final ShardMetadata metadata;
  private final StreamEditor editor;

  TopicChanges(ShardMetadata metadata, StreamEditor editor) {
    this.metadata = metadata;
    this.editor = editor;
  }

  void createTopic(Change.CreateTopic change) {
    long key = change.getIdempotencyKey();
    boolean isLateRetry =
        key != 0 && metadata.deletedTopics.stream().anyMatch(old -> old.getCreateKey() == key);
    if (isLateRetry
        || metadata.findTopic(change.getName()) != null
        || metadata.findPendingDeletion(change.getName()) != null
        || metadata.findTopic(change.getTopicId()) != null) {
      return;
    }
    Topic topic =
        addTopic(
            change.getTopicId(),
            TopicRecord.newBuilder()
                .setName(change.getName())
                .setCreateKey(key)
                .setCreatedRangeCount(change.getRangeCount())
                .setCreationWallClockNanos(change.getWallClockNanos())
                .setSettings(change.getSettings())
                .build());
    openRanges(topic, change.getStreamsList(), /* startPosition= */ 0);
  }

  /** Gives each of {@code streams} one run with an equal share of the ranges. */
  void openRanges(Topic topic, List<NewStream> streams, long startPosition) {
    List<HashInterval> intervals = topic.getRanges().stream().map(Range::interval).toList();
    int streamCount = streams.size();
    for (int i = 0; i < streamCount; i++) {
      int firstIndex = (int) ((long) intervals.size() * i / streamCount);
      int lastIndex = (int) ((long) intervals.size() * (i + 1) / streamCount) - 1;
      HashInterval run =
          new HashInterval(intervals.get(firstIndex).first(), intervals.get(lastIndex).last());
      OpenStream stream = editor.createStream(topic, streams.get(i));
      editor.openSegments(stream, run, startPosition, stream.getBrokerIds(), 0);
    }
  }

  /** Adds a topic with its initial ranges. The caller must open their segments (I1). */
  Topic addTopic(long topicId, TopicRecord record) {
    Topic topic =
        new Topic(
            record.getName(),
            topicId,
            record.getCreateKey(),
            record.getSettings(),
            record.getCreatedRangeCount(),
            new SealLog(
                Snapshot.SealLog.newBuilder()
                    .setStartWallClockNanos(record.getCreationWallClockNanos())
                    .build()));
    metadata.addTopic(topic);
    List<HashInterval> intervals = new ArrayList<>();
    divideInterval(HashInterval.ALL, record.getCreatedRangeCount(), intervals);
    intervals.forEach(interval -> topic.putRange(new Range(interval, List.of(), 0)));
    return topic;
  }

  void alterTopic(Change.AlterTopic change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic != null) {
      recordAppliedCall(change.getIdempotencyKey());
      TopicSettings.Builder altered = change.getSettings().toBuilder();
      if (altered.getKeepsHigherPartitionCount()
          && altered.getKafkaPartitionCount() < topic.settings.getKafkaPartitionCount()) {
        altered.clearKafkaPartitionCount();
      }
      topic.settings =
          topic.settings.toBuilder()
              .mergeFrom(altered.clearKeepsHigherPartitionCount().build())
              .build();
      // A member with a snapshot of an earlier release has not counted the earlier changes.
      topic.settingsVersion = Math.max(topic.settingsVersion + 1, metadata.elapsedNanos);
      topic.earlierExpiredPosition = ExpiryBounds.computeHighestExpiredPosition(topic);
      // An assignment carries the retention and the compression.
      topic.openStreams.values().forEach(editor::raiseVersion);
    }
  }

  void deleteTopic(Change.DeleteTopic change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    long key = change.getIdempotencyKey();
    // A retry by name must not delete a topic that was created under that name meanwhile.
    if (topic == null
        || (key != 0
            && metadata.deletedTopics.stream().anyMatch(old -> old.getDeleteKey() == key))) {
      return;
    }
    PendingDeletion.Builder deletion =
        PendingDeletion.newBuilder().setName(topic.getName()).setTopicId(topic.getTopicId());
    for (OpenStream stream : topic.openStreams.values()) {
      editor.deleteStream(topic, stream.getStreamId(), stream.getReplicas());
      deletion
          .addStreamsBuilder()
          .setStreamId(stream.getStreamId())
          .setMembers(stream.getMembers());
    }
    if (change.getAwaitsFences()) {
      metadata.pendingDeletionsByName.put(topic.getName(), deletion.build());
    }
    for (ClosedStream stream : topic.closedStreams.values()) {
      editor.deleteStream(topic, stream.streamId(), stream.replicas());
    }
    metadata.topicsByName.remove(topic.getName());
    metadata.topicsById.remove(topic.getTopicId());
    if (metadata.deletedTopics.size() == MAX_DELETED_TOPIC_COUNT) {
      metadata.deletedTopics.removeFirst();
    }
    metadata.deletedTopics.add(
        DeletedTopic.newBuilder()
            .setName(topic.getName())
            .setTopicId(topic.getTopicId())
            .setCreateKey(topic.getCreateKey())
            .setDeleteKey(key)
            .build());
    editor.markChanged(topic);
  }

  void finishDeletion(Change.FinishDeletion change) {
    PendingDeletion deletion = metadata.findPendingDeletion(change.getName());
    if (deletion != null && deletion.getTopicId() == change.getTopicId()) {
      metadata.pendingDeletionsByName.remove(change.getName());
    }
  }

  void addForcedRequest(Change.AddForcedRequest change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic == null || topic.forcedRequests.containsKey(change.getIdempotencyKey())) {
      return;
    }
    if (topic.forcedRequests.size() >= MAX_FORCED_REQUEST_COUNT) {
      topic.forcedRequests.values().stream()
          .filter(request -> !Topic.isUnfinished(request))
          .findFirst()
          .ifPresent(oldest -> topic.forcedRequests.remove(oldest.getIdempotencyKey()));
    }
    if (topic.forcedRequests.size() < MAX_FORCED_REQUEST_COUNT) {
      recordAppliedCall(change.getIdempotencyKey());
      topic.forcedRequests.put(
          change.getIdempotencyKey(),
          ForcedRequest.newBuilder()
              .setIdempotencyKey(change.getIdempotencyKey())
              .setOperations(change.getOperations())
              .setRemainingCount(change.getOperations().getCount())
              .setProgressElapsedNanos(metadata.elapsedNanos)
              .build());
      editor.markChanged(topic);
    }
  }

  void abandonForcedRequest(Change.AbandonForcedRequest change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    ForcedRequest request =
        topic == null ? null : topic.findForcedRequest(change.getIdempotencyKey());
    if (topic != null && request != null && Topic.isUnfinished(request)) {
      topic.forcedRequests.put(
          request.getIdempotencyKey(), request.toBuilder().setAbandoned(true).build());
      editor.markChanged(topic);
    }
  }

  private void recordAppliedCall(long idempotencyKey) {
    if (idempotencyKey != 0
        && metadata.appliedCallKeys.add(idempotencyKey)
        && metadata.appliedCallKeys.size() > MAX_APPLIED_CALL_COUNT) {
      metadata.appliedCallKeys.removeFirst();
    }
  }

  /** Appends {@code count} buddy intervals whose depths differ by at most one. */
  private static void divideInterval(HashInterval interval, int count, List<HashInterval> parts) {
    if (count == 1) {
      parts.add(interval);
    } else {
      divideInterval(interval.getLowerHalf(), count - count / 2, parts);
      divideInterval(interval.getUpperHalf(), count / 2, parts);
    }
  }
}
