package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.List;

/** A shard with one topic, and one method per metadata change. */
final class MetadataFixture {
  static final int SHARD = 200;
  static final long TOPIC_ID = ShardIds.createId(SHARD, 77);
  static final long RETENTION_NANOS = 1_000_000_000;

  final ShardMetadata metadata = new ShardMetadata(SHARD);
  final List<Command> commands = new ArrayList<>();
  long elapsedNanos;
  long wallClockNanos;

  /** Creates the topic on brokers 0, 1 and 2, and confirms its first Open. */
  MetadataFixture(int rangeCount) {
    apply(
        Change.newBuilder()
            .setCreateTopic(
                Change.CreateTopic.newBuilder()
                    .setName("parcels")
                    .setTopicId(TOPIC_ID)
                    .setSettings(
                        TopicSettings.newBuilder().setRetentionMillis(RETENTION_NANOS / 1_000_000))
                    .setRangeCount(rangeCount)
                    .addStreams(createMembers(0, 1, 2))));
    completeAll(getTopic().getOwner(0), 1, 0);
  }

  static NewStream createMembers(int... brokerIds) {
    NewStream.Builder members = NewStream.newBuilder().setLeaderIncarnation(1);
    for (int brokerId : brokerIds) {
      members.addReplicas(new ReplicaId(brokerId, 100 + brokerId).toProto());
    }
    return members.build();
  }

  Topic getTopic() {
    return metadata.findTopic(TOPIC_ID);
  }

  void apply(Change.Builder change) {
    commands.add(
        Command.newBuilder()
            .setFormatVersion(ShardMetadata.FORMAT_VERSION)
            .setElapsedNanos(elapsedNanos)
            .setWallClockNanos(wallClockNanos)
            .addChanges(change)
            .build());
    metadata.apply(commands.getLast());
  }

  void advanceClocks(long durationNanos) {
    elapsedNanos += durationNanos;
    wallClockNanos += durationNanos;
  }

  void startSplit(HashInterval range) {
    startSplitOrMerge(range, List.of(range.first(), range.getUpperHalf().first()));
  }

  void startSplitOrMerge(HashInterval interval, List<Long> rangeFirsts) {
    apply(
        Change.newBuilder()
            .setStartSplitOrMerge(
                Change.StartSplitOrMerge.newBuilder()
                    .setTopicId(TOPIC_ID)
                    .setInterval(interval.toProto())
                    .addAllRangeFirsts(rangeFirsts)));
  }

  /** Returns the latest open stream, which is the target if the handoff has started. */
  OpenStream startHandoff(HashInterval interval, int... brokerIds) {
    startHandoff(interval, Change.StartHandoff.newBuilder().setNewStream(createMembers(brokerIds)));
    return List.copyOf(getTopic().getOpenStreams()).getLast();
  }

  void startHandoff(HashInterval interval, Change.StartHandoff.Builder target) {
    apply(
        Change.newBuilder()
            .setStartHandoff(target.setTopicId(TOPIC_ID).addIntervals(interval.toProto())));
  }

  /** Runs a handoff up to its seal, and returns the target with its Open unconfirmed. */
  OpenStream sealHandoff(
      HashInterval interval, long position, long lastRecordPosition, int... brokerIds) {
    OpenStream source = getTopic().getOwner(interval.first());
    OpenStream target = startHandoff(interval, brokerIds);
    completeAll(target, 0, 0);
    completeAll(source, position, lastRecordPosition);
    return target;
  }

  void completeAll(OpenStream stream, long position, long lastRecordPosition) {
    for (PendingOperation operation : List.copyOf(stream.getOperations())) {
      complete(
          createCompletion(stream, operation, position).setLastRecordPosition(lastRecordPosition));
    }
  }

  static Change.CompleteOperation.Builder createCompletion(
      OpenStream stream, PendingOperation operation, long position) {
    return Change.CompleteOperation.newBuilder()
        .setStreamId(stream.getStreamId())
        .setOperationId(operation.getOperationId())
        .setPosition(position);
  }

  void complete(Change.CompleteOperation.Builder completion) {
    apply(Change.newBuilder().setCompleteOperation(completion));
  }

  void dropHandoff(OpenStream target, PendingOperation operation) {
    apply(
        Change.newBuilder()
            .setDropHandoff(
                Change.DropHandoff.newBuilder()
                    .setTargetStreamId(target.getStreamId())
                    .setOperationId(operation.getOperationId())));
  }

  void recover(OpenStream stream, long endPosition, long lastRecordPosition, int... brokerIds) {
    apply(
        Change.newBuilder()
            .setRecoverStream(
                Change.RecoverStream.newBuilder()
                    .setStreamId(stream.getStreamId())
                    .setEndPosition(endPosition)
                    .setLastRecordPosition(lastRecordPosition)
                    .setSuccessor(createMembers(brokerIds))));
  }

  void expire(long streamId) {
    apply(
        Change.newBuilder()
            .setExpireStream(Change.ExpireStream.newBuilder().setStreamId(streamId)));
  }

  Location locate(long hash, long position) {
    return getTopic().locate(new HashInterval(hash, hash), position).getFirst().value();
  }
}
