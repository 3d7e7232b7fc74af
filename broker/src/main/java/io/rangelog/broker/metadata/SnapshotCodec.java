package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/** Converts a shard's state to and from bytes. Equal states give equal bytes. */
public final class SnapshotCodec {
  private SnapshotCodec() {}

  public static byte[] encode(ShardMetadata metadata) {
    return Snapshot.newBuilder()
        .setFormatVersion(ShardMetadata.FORMAT_VERSION)
        .setElapsedNanos(metadata.elapsedNanos)
        .setLastStreamNumber(metadata.lastStreamNumber)
        .setLastOperationId(metadata.lastOperationId)
        .addAllTopics(metadata.getTopics().stream().map(SnapshotCodec::encodeTopic).toList())
        .addAllDeletedTopics(metadata.deletedTopics)
        .build()
        .toByteArray();
  }

  public static ShardMetadata decode(int shard, byte[] bytes) {
    Snapshot snapshot = Messages.parse(Snapshot.parser(), bytes);
    ShardMetadata.checkFormatVersion("snapshot", snapshot.getFormatVersion());
    ShardMetadata metadata = new ShardMetadata(shard);
    metadata.elapsedNanos = snapshot.getElapsedNanos();
    metadata.lastStreamNumber = snapshot.getLastStreamNumber();
    metadata.lastOperationId = snapshot.getLastOperationId();
    metadata.deletedTopics.addAll(snapshot.getDeletedTopicsList());
    for (Snapshot.Topic encoded : snapshot.getTopicsList()) {
      Topic topic = decodeTopic(encoded);
      metadata.addTopic(topic);
      topic.openStreams.keySet().forEach(id -> metadata.topicsByStreamId.put(id, topic));
      topic.closedStreams.keySet().forEach(id -> metadata.topicsByStreamId.put(id, topic));
    }
    return metadata;
  }

  private static Snapshot.Topic encodeTopic(Topic topic) {
    Snapshot.Topic.Builder builder =
        Snapshot.Topic.newBuilder()
            .setName(topic.getName())
            .setTopicId(topic.getTopicId())
            .setCreateKey(topic.getCreateKey())
            .setSettings(topic.getSettings())
            .setCreatedRangeCount(topic.getCreatedRangeCount())
            .addAllFloors(encodePositions(topic.floors))
            .addAllForcedRequests(topic.getForcedRequests())
            .setSealLog(topic.getSealLog().toProto());
    for (Range range : topic.getRanges()) {
      builder.addRanges(
          Snapshot.Range.newBuilder()
              .setInterval(range.interval().toProto())
              .addAllParents(range.parents().stream().map(HashInterval::toProto).toList())
              .setSegmentStartPosition(range.segmentStartPosition()));
    }
    for (OpenStream stream : topic.getOpenStreams()) {
      builder.addOpenStreams(
          Snapshot.OpenStream.newBuilder()
              .setStreamId(stream.getStreamId())
              .setMembers(stream.getMembers())
              .setOpenElapsedNanos(stream.getOpenElapsedNanos())
              .setAssignmentVersion(stream.assignmentVersion)
              .addAllOperations(stream.getOperations())
              .addAllOwnershipStarts(encodePositions(stream.ownershipStarts))
              .addAllSealedRuns(encodeRuns(stream.sealedRuns)));
    }
    for (ClosedStream stream : topic.getClosedStreams()) {
      builder.addClosedStreams(
          Snapshot.ClosedStream.newBuilder()
              .setStreamId(stream.streamId())
              .setMembers(encodeMembers(stream.replicas(), stream.leaderIncarnation()))
              .addAllCompleteBrokerIds(ReplicaId.getBrokerIds(stream.completeReplicas()))
              .setEndPosition(stream.endPosition())
              .addAllRuns(encodeRuns(stream.runs()))
              .setReplicaListVersion(stream.replicaListVersion())
              .setCloseElapsedNanos(stream.closeElapsedNanos())
              .setCloseWallClockNanos(stream.closeWallClockNanos()));
    }
    return builder.build();
  }

  private static Topic decodeTopic(Snapshot.Topic encoded) {
    Topic topic =
        new Topic(
            encoded.getName(),
            encoded.getTopicId(),
            encoded.getCreateKey(),
            encoded.getSettings(),
            encoded.getCreatedRangeCount(),
            new SealLog(encoded.getSealLog()));
    for (Snapshot.Range range : encoded.getRangesList()) {
      topic.putRange(
          new Range(
              HashInterval.fromProto(range.getInterval()),
              range.getParentsList().stream().map(HashInterval::fromProto).toList(),
              range.getSegmentStartPosition()));
    }
    for (IntervalPosition floor : encoded.getFloorsList()) {
      topic.floors.put(HashInterval.fromProto(floor.getInterval()), floor.getPosition());
    }
    encoded
        .getForcedRequestsList()
        .forEach(request -> topic.forcedRequests.put(request.getIdempotencyKey(), request));
    encoded.getOpenStreamsList().forEach(stream -> addOpenStream(topic, stream));
    encoded.getClosedStreamsList().forEach(stream -> addClosedStream(topic, stream));
    topic.getSealedRuns().forEach(topic.runIndex::add);
    return topic;
  }

  private static void addOpenStream(Topic topic, Snapshot.OpenStream encoded) {
    OpenStream stream =
        new OpenStream(
            encoded.getStreamId(), topic, encoded.getMembers(), encoded.getOpenElapsedNanos());
    stream.assignmentVersion = encoded.getAssignmentVersion();
    stream.sealedRuns.addAll(decodeRuns(stream.getStreamId(), encoded.getSealedRunsList()));
    for (PendingOperation operation : encoded.getOperationsList()) {
      stream.operations.put(operation.getOperationId(), operation);
      topic.pendingIntervals.put(HashInterval.fromProto(operation.getInterval()), true);
    }
    for (IntervalPosition start : encoded.getOwnershipStartsList()) {
      topic.setOwner(HashInterval.fromProto(start.getInterval()), stream, start.getPosition());
    }
    topic.openStreams.put(stream.getStreamId(), stream);
  }

  private static void addClosedStream(Topic topic, Snapshot.ClosedStream encoded) {
    List<ReplicaId> replicas = ReplicaId.fromProtos(encoded.getMembers().getReplicasList());
    topic.closedStreams.put(
        encoded.getStreamId(),
        new ClosedStream(
            encoded.getStreamId(),
            topic.getTopicId(),
            replicas,
            replicas.stream()
                .filter(replica -> encoded.getCompleteBrokerIdsList().contains(replica.brokerId()))
                .toList(),
            encoded.getReplicaListVersion(),
            encoded.getMembers().getLeaderIncarnation(),
            encoded.getEndPosition(),
            decodeRuns(encoded.getStreamId(), encoded.getRunsList()),
            encoded.getCloseElapsedNanos(),
            encoded.getCloseWallClockNanos()));
  }

  private static NewStream encodeMembers(List<ReplicaId> replicas, long leaderIncarnation) {
    return NewStream.newBuilder()
        .addAllReplicas(ReplicaId.toProtos(replicas))
        .setLeaderIncarnation(leaderIncarnation)
        .build();
  }

  private static List<IntervalPosition> encodePositions(IntervalMap<Long> positions) {
    return positions.getEntries().stream()
        .map(
            entry ->
                IntervalPosition.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value())
                    .build())
        .toList();
  }

  private static List<Snapshot.Run> encodeRuns(List<Run> runs) {
    return runs.stream()
        .map(
            run ->
                Snapshot.Run.newBuilder()
                    .setInterval(run.interval().toProto())
                    .setStartPosition(run.startPosition())
                    .setEndPosition(run.endPosition())
                    .setLastRecordPosition(run.lastRecordPosition())
                    .build())
        .toList();
  }

  private static List<Run> decodeRuns(long streamId, List<Snapshot.Run> runs) {
    return runs.stream()
        .map(
            run ->
                new Run(
                    streamId,
                    HashInterval.fromProto(run.getInterval()),
                    run.getStartPosition(),
                    run.getEndPosition(),
                    run.getLastRecordPosition()))
        .toList();
  }
}
