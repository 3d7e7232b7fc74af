package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.ReplicaRecord;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.Interval;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Encodes a shard's state as a {@link Snapshot}. Equal states give equal bytes. */
public final class SnapshotEncoder {
  // Typical sizes, so that the output array rarely grows.
  private static final int RANGE_BYTES = 60;
  private static final int CLOSED_STREAM_BYTES = 190;
  private static final int OTHER_TOPIC_BYTES = 256;

  private final MessageWriter writer;

  private SnapshotEncoder(int capacityBytes) {
    writer = new MessageWriter(capacityBytes);
  }

  private SnapshotEncoder(ShardMetadata metadata) {
    long sizeBytes = 0;
    for (Topic topic : metadata.getTopics()) {
      sizeBytes +=
          OTHER_TOPIC_BYTES
              + (long) RANGE_BYTES * topic.getRangeCount()
              + (long) CLOSED_STREAM_BYTES * topic.closedStreams.size();
    }
    writer = new MessageWriter(Math.toIntExact(sizeBytes));
  }

  public static byte[] encode(ShardMetadata metadata) {
    SnapshotEncoder encoder = new SnapshotEncoder(metadata);
    encoder.writer.writeFields(
        Snapshot.newBuilder()
            .setFormatVersion(ShardMetadata.getFormatVersion(metadata.getFeatureVersion()))
            .addAllCheckedDiskGenerations(metadata.checkedDiskGenerationsByDiskId.values())
            .setElapsedNanos(metadata.elapsedNanos)
            .setLastStreamNumber(metadata.lastStreamNumber)
            .setLastOperationId(metadata.lastOperationId)
            .addAllAppliedCallKeys(metadata.appliedCallKeys)
            .addAllDeletedTopics(metadata.deletedTopics)
            .addAllPendingDeletions(metadata.getPendingDeletions())
            .setEpochId(metadata.epochId)
            .setRestoreStreamNumber(metadata.restoreStreamNumber)
            .setRestorePosition(metadata.restorePosition)
            .setClockOffsetNanos(metadata.clockOffsetNanos)
            .setElectionCount(metadata.electionCount)
            .setTimeline(metadata.timeline.toBytes())
            .addAllSkippedStreamNumbers(
                metadata.skippedStreamNumbers.entrySet().stream()
                    .flatMap(range -> Stream.of(range.getKey(), range.getValue()))
                    .toList())
            .setLossFloor(metadata.lossFloor)
            .setReconciling(metadata.reconciling)
            .setRestoreUndetected(metadata.restoreUndetected)
            .build());
    Snapshot.Archive archive = metadata.getArchiveLedger().toProto();
    if (archive.getSerializedSize() > 0) {
      encoder.writer.writeFields(Snapshot.newBuilder().setArchive(archive).build());
    }
    metadata.getTopics().forEach(encoder::writeTopic);
    return encoder.writer.toByteArray();
  }

  /** Returns what a restore point needs of the shard itself. */
  public static Snapshot exportCounters(ShardMetadata metadata) {
    return Snapshot.newBuilder()
        .setLastStreamNumber(metadata.lastStreamNumber)
        .setLastOperationId(metadata.lastOperationId)
        .setLossFloor(metadata.lossFloor)
        .setTimeline(metadata.timeline.toBytes())
        .setArchive(
            Snapshot.Archive.newBuilder()
                .addAllLaterGenerations(metadata.getArchiveLedger().getLaterGenerations()))
        .build();
  }

  /** Returns a topic without its streams, seals and forced requests. */
  public static Snapshot.Topic exportHeader(Topic topic) {
    SnapshotEncoder encoder =
        new SnapshotEncoder(OTHER_TOPIC_BYTES + RANGE_BYTES * topic.getRangeCount());
    encoder.writeTopicFields(topic, List.of(), topic.getSealLog().encodeCounters().build());
    topic.getRanges().forEach(encoder::writeRange);
    return Messages.parse(Snapshot.Topic.parser(), encoder.writer.toByteArray());
  }

  /**
   * Returns a {@code Snapshot.Topic} with nothing but {@code streams}. Any thread may call this.
   */
  public static byte[] encodeStreams(List<ClosedStream> streams) {
    SnapshotEncoder encoder =
        new SnapshotEncoder(OTHER_TOPIC_BYTES + CLOSED_STREAM_BYTES * streams.size());
    streams.forEach(encoder::writeClosedStream);
    return encoder.writer.toByteArray();
  }

  private void writeTopic(Topic topic) {
    int offset = writer.startMessage(Snapshot.TOPICS_FIELD_NUMBER);
    writeTopicFields(topic, topic.getForcedRequests(), topic.getSealLog().toProto());
    topic.getOpenStreams().forEach(this::writeOpenStream);
    topic.getRanges().forEach(this::writeRange);
    topic.getClosedStreams().forEach(this::writeClosedStream);
    writer.endMessage(offset);
  }

  private void writeTopicFields(
      Topic topic, Collection<ForcedRequest> forcedRequests, Snapshot.SealLog sealLog) {
    writer.writeFields(
        Snapshot.Topic.newBuilder()
            .setName(topic.getName())
            .setTopicId(topic.getTopicId())
            .setCreateKey(topic.getCreateKey())
            .setSettings(topic.getSettings())
            .setCreatedRangeCount(topic.getCreatedRangeCount())
            .addAllFloors(PositionMaps.encodePositions(topic.floors))
            .addAllForcedRequests(forcedRequests)
            .setSealLog(sealLog)
            .setSettingsVersion(topic.settingsVersion)
            .setEarlierExpiredPosition(topic.earlierExpiredPosition)
            .setRecoveryLog(topic.recoveryLog)
            .addAllUnprovenTails(topic.unprovenTails)
            .addAllEmptyLostRuns(topic.emptyLostRuns)
            .setHistory(topic.history.toBytes())
            .setRebuildUnacknowledged(topic.rebuildUnacknowledged)
            .setAcknowledgedOperationId(topic.acknowledgedOperationId)
            .addAllExpiryBounds(PositionMaps.encodePositions(topic.expiryBounds))
            .setLossEpoch(topic.lossEpoch)
            .addAllScopeChanges(topic.producerScopes.changes)
            .setOmittedScopeChangeCount(topic.producerScopes.omittedChangeCount)
            .build());
  }

  private void writeOpenStream(OpenStream stream) {
    int offset = writer.startMessage(Snapshot.Topic.OPEN_STREAMS_FIELD_NUMBER);
    writer.writeFields(
        Snapshot.OpenStream.newBuilder()
            .setStreamId(stream.getStreamId())
            .setMembers(stream.getMembers())
            .setOpenElapsedNanos(stream.getOpenElapsedNanos())
            .setAssignmentVersion(stream.assignmentVersion)
            .setClockLeadNanos(stream.clockLeadNanos)
            .addAllOperations(stream.getOperations())
            .addAllReplays(stream.getReplays())
            .addAllOwnershipStarts(PositionMaps.encodePositions(stream.ownershipStarts))
            .build());
    writeRuns(Snapshot.OpenStream.SEALED_RUNS_FIELD_NUMBER, stream.sealedRuns);
    writer.endMessage(offset);
  }

  private void writeRange(Range range) {
    int offset = writer.startMessage(Snapshot.Topic.RANGES_FIELD_NUMBER);
    writeInterval(Snapshot.Range.INTERVAL_FIELD_NUMBER, range.interval());
    for (HashInterval parent : range.parents()) {
      writeInterval(Snapshot.Range.PARENTS_FIELD_NUMBER, parent);
    }
    writer.writeInt64(
        Snapshot.Range.SEGMENT_START_POSITION_FIELD_NUMBER, range.segmentStartPosition());
    writer.endMessage(offset);
  }

  private void writeClosedStream(ClosedStream stream) {
    int offset = writer.startMessage(Snapshot.Topic.CLOSED_STREAMS_FIELD_NUMBER);
    writer.writeFixed64(Snapshot.ClosedStream.STREAM_ID_FIELD_NUMBER, stream.streamId());
    writeMembers(stream);
    for (ReplicaId replica : stream.completeReplicas()) {
      writer.writeInt64(Snapshot.ClosedStream.COMPLETE_BROKER_IDS_FIELD_NUMBER, replica.brokerId());
    }
    writer.writeInt64(Snapshot.ClosedStream.END_POSITION_FIELD_NUMBER, stream.endPosition());
    writeRuns(Snapshot.ClosedStream.RUNS_FIELD_NUMBER, stream.runs());
    writer.writeInt64(
        Snapshot.ClosedStream.CLOSE_ELAPSED_NANOS_FIELD_NUMBER, stream.closeElapsedNanos());
    writer.writeInt64(
        Snapshot.ClosedStream.CLOSE_WALL_CLOCK_NANOS_FIELD_NUMBER, stream.closeWallClockNanos());
    writer.writeInt64(
        Snapshot.ClosedStream.REPLICA_LIST_VERSION_FIELD_NUMBER, stream.replicaListVersion());
    writer.writeInt64(Snapshot.ClosedStream.LOSS_EPOCH_FIELD_NUMBER, stream.lossEpoch());
    writer.writeInt64(Snapshot.ClosedStream.SIZE_BYTES_FIELD_NUMBER, stream.sizeBytes());
    writer.writeInt64(
        Snapshot.ClosedStream.OPEN_ELAPSED_NANOS_FIELD_NUMBER, stream.openElapsedNanos());
    writer.writeInt64(Snapshot.ClosedStream.IDLE_NANOS_FIELD_NUMBER, stream.idleNanos());
    if (stream.isArchived()) {
      writer.writeFixed64(Snapshot.ClosedStream.ARCHIVE_ID_FIELD_NUMBER, stream.archiveId());
    }
    writer.endMessage(offset);
  }

  private void writeMembers(ClosedStream stream) {
    int offset = writer.startMessage(Snapshot.ClosedStream.MEMBERS_FIELD_NUMBER);
    for (ReplicaId replica : stream.replicas()) {
      int replicaOffset = writer.startMessage(NewStream.REPLICAS_FIELD_NUMBER);
      writer.writeInt64(ReplicaRecord.BROKER_ID_FIELD_NUMBER, replica.brokerId());
      writer.writeFixed64(ReplicaRecord.DISK_ID_FIELD_NUMBER, replica.diskId());
      writer.endMessage(replicaOffset);
    }
    writer.writeFixed64(NewStream.LEADER_INCARNATION_FIELD_NUMBER, stream.leaderIncarnation());
    writer.endMessage(offset);
  }

  private void writeRuns(int fieldNumber, List<Run> runs) {
    for (Run run : runs) {
      int offset = writer.startMessage(fieldNumber);
      writeInterval(Snapshot.Run.INTERVAL_FIELD_NUMBER, run.interval());
      writer.writeInt64(Snapshot.Run.START_POSITION_FIELD_NUMBER, run.startPosition());
      writer.writeInt64(Snapshot.Run.END_POSITION_FIELD_NUMBER, run.endPosition());
      writer.writeInt64(Snapshot.Run.LAST_RECORD_POSITION_FIELD_NUMBER, run.lastRecordPosition());
      if (run.lost()) {
        writer.writeInt64(Snapshot.Run.LOST_FIELD_NUMBER, 1);
      }
      writer.endMessage(offset);
    }
  }

  private void writeInterval(int fieldNumber, HashInterval interval) {
    int offset = writer.startMessage(fieldNumber);
    writer.writeFixed64(Interval.FIRST_FIELD_NUMBER, interval.first());
    writer.writeFixed64(Interval.LAST_FIELD_NUMBER, interval.last());
    writer.endMessage(offset);
  }
}
