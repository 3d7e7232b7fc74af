package io.rangelog.simulator.scale;

import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Builds the metadata of one topic on 90 brokers by applying production commands: streams that are
 * replaced at the pace of 1 GiB rolls at the peak, then splits to 32,768 ranges.
 */
final class SyntheticHistory {
  static final String TOPIC_NAME = "history";
  static final int BROKER_COUNT = 90;

  /** A week of 1.5 M records/s, with 220 B per record and 15 B of block overhead, in GiB. */
  static final int WEEK_STREAM_COUNT = 200_000;

  private static final long ROLL_INTERVAL_NANOS = TimeUnit.DAYS.toNanos(7) / WEEK_STREAM_COUNT;
  private static final int RANGE_DEPTH = 15;

  private final ShardMetadata metadata;
  private final RandomGenerator random = new SplittableRandom(1);
  private final Topic topic;
  private long elapsedNanos;

  private SyntheticHistory(int shard, long topicId) {
    metadata = new ShardMetadata(shard);
    applyChange(
        Change.newBuilder()
            .setCreateTopic(
                Change.CreateTopic.newBuilder()
                    .setName(TOPIC_NAME)
                    .setTopicId(topicId)
                    .setSettings(
                        TopicSettings.newBuilder()
                            .setRetentionMillis(TimeUnit.DAYS.toMillis(365))
                            .setSplitRecordsPerSecond(100)
                            .setAutoscale(false))
                    .setRangeCount(BROKER_COUNT)
                    .addAllStreams(
                        IntStream.range(0, BROKER_COUNT).mapToObj(this::createMembers).toList())));
    topic = Objects.requireNonNull(metadata.findTopic(topicId));
  }

  /** Returns the snapshot of a shard whose only topic has {@code closedStreamCount} streams. */
  static byte[] createSnapshot(long topicId, int closedStreamCount, boolean isArchived) {
    SyntheticHistory history = new SyntheticHistory(ShardIds.getShard(topicId), topicId);
    for (int index = 0; index < closedStreamCount; index++) {
      history.replaceOldestStream();
    }
    history.splitRanges();
    if (isArchived) {
      List.copyOf(history.topic.getClosedStreams()).forEach(history::archiveStream);
    }
    return SnapshotEncoder.encode(history.metadata);
  }

  /** Also serves as the broker's incarnation. */
  static long getDiskId(int brokerId) {
    return Long.MAX_VALUE - brokerId;
  }

  private void replaceOldestStream() {
    elapsedNanos += ROLL_INTERVAL_NANOS;
    OpenStream stream = topic.getOpenStreams().iterator().next();
    applyChange(
        Change.newBuilder()
            .setRecoverStream(
                Change.RecoverStream.newBuilder()
                    .setStreamId(stream.getStreamId())
                    .setEndPosition(getWallClockNanos())
                    .setLastRecordPosition(getWallClockNanos())
                    .setSuccessor(createMembers(stream.getLeaderId()))));
    for (ReplicaId replica : stream.getReplicas()) {
      applyChange(
          Change.newBuilder()
              .setMarkReplica(
                  Change.MarkReplica.newBuilder()
                      .setStreamId(stream.getStreamId())
                      .setReplica(replica.toProto())
                      .setComplete(true)));
    }
  }

  /** Releases the stream too, if it is past the default local retention. */
  private void archiveStream(ClosedStream stream) {
    long archiveId = random.nextInt(1, Integer.MAX_VALUE);
    ArchiveChange.Builder change =
        ArchiveChange.newBuilder().setStreamId(stream.streamId()).setArchiveId(archiveId);
    change.getStartUploadBuilder().setStreamId(stream.streamId()).setArchiveId(archiveId);
    applyChange(Change.newBuilder().setArchive(change));
    change.getEndUploadBuilder().setVerified(true);
    applyChange(Change.newBuilder().setArchive(change));
    if (elapsedNanos - stream.closeElapsedNanos() > topic.getLocalRetentionNanos()) {
      applyChange(ChangeFactory.createReplaceReplicas(stream, List.of()));
    }
  }

  private void splitRanges() {
    completeOperations();
    for (Range range : List.copyOf(topic.getRanges())) {
      HashInterval interval = range.interval();
      applyChange(
          Change.newBuilder()
              .setStartSplitOrMerge(
                  Change.StartSplitOrMerge.newBuilder()
                      .setTopicId(topic.getTopicId())
                      .setInterval(interval.toProto())
                      .addAllRangeFirsts(
                          LongStream.range(0, 1L << (RANGE_DEPTH - interval.getDepth()))
                              .mapToObj(i -> interval.first() + (i << (Long.SIZE - RANGE_DEPTH)))
                              .toList())));
    }
    completeOperations();
  }

  private void completeOperations() {
    for (OpenStream stream : topic.getOpenStreams()) {
      for (PendingOperation operation : List.copyOf(stream.getOperations())) {
        applyChange(
            Change.newBuilder()
                .setCompleteOperation(
                    Change.CompleteOperation.newBuilder()
                        .setStreamId(stream.getStreamId())
                        .setOperationId(operation.getOperationId())
                        .setPosition(getWallClockNanos() + 1)));
      }
    }
  }

  /** Gives each leader four replica sets, with one replica per rack. */
  private NewStream createMembers(int leaderId) {
    NewStream.Builder members = NewStream.newBuilder().setLeaderIncarnation(getDiskId(leaderId));
    for (int index = 0; index < ClusterShape.RACK_COUNT; index++) {
      int offset = index == 0 ? 0 : index + ClusterShape.RACK_COUNT * random.nextInt(2);
      int brokerId = (leaderId + offset) % BROKER_COUNT;
      members.addReplicas(new ReplicaId(brokerId, getDiskId(brokerId)).toProto());
    }
    return members.build();
  }

  private long getWallClockNanos() {
    return SimulatedProcess.EPOCH_NANOS + elapsedNanos;
  }

  private void applyChange(Change.Builder change) {
    metadata.apply(
        Command.newBuilder()
            .setFormatVersion(ShardMetadata.FORMAT_VERSION)
            .setElapsedNanos(elapsedNanos)
            .setWallClockNanos(getWallClockNanos())
            .addChanges(change)
            .build());
  }
}
