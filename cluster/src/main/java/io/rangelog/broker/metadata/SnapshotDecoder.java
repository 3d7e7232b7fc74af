package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.version.FeatureVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a {@link Snapshot} in steps of one topic header, range or closed stream, so that the
 * caller can spread a long history over many tasks.
 */
public final class SnapshotDecoder {
  private final ShardMetadata metadata;
  private final ArrayDeque<ByteString> topics = new ArrayDeque<>();

  // The undecoded parts of the current topic.
  private final ArrayDeque<ByteString> ranges = new ArrayDeque<>();
  private final ArrayDeque<ByteString> closedStreams = new ArrayDeque<>();
  private @Nullable Topic currentTopic;

  /** Checks the version of {@code bytes}, which must not change until the last step. */
  public SnapshotDecoder(int shard, byte[] bytes) {
    Snapshot snapshot =
        Messages.parse(
            Snapshot.parser(),
            extractFields(
                UnsafeByteOperations.unsafeWrap(bytes),
                Map.of(Snapshot.TOPICS_FIELD_NUMBER, topics::add)));
    metadata = new ShardMetadata(shard);
    metadata.acceptFormatVersion("snapshot", snapshot.getFormatVersion());
    snapshot
        .getCheckedDiskGenerationsList()
        .forEach(
            diskGeneration ->
                metadata.checkedDiskGenerationsByDiskId.put(
                    diskGeneration.getDiskId(), diskGeneration));
    metadata.elapsedNanos = snapshot.getElapsedNanos();
    metadata.lastStreamNumber = snapshot.getLastStreamNumber();
    metadata.electionCount = snapshot.getElectionCount();
    metadata.lastOperationId = snapshot.getLastOperationId();
    metadata.appliedCallKeys.addAll(snapshot.getAppliedCallKeysList());
    metadata.deletedTopics.addAll(snapshot.getDeletedTopicsList());
    snapshot
        .getPendingDeletionsList()
        .forEach(deletion -> metadata.pendingDeletionsByName.put(deletion.getName(), deletion));
    metadata.epochId = snapshot.getEpochId();
    metadata.restoreStreamNumber = snapshot.getRestoreStreamNumber();
    metadata.restorePosition = snapshot.getRestorePosition();
    metadata.clockOffsetNanos = snapshot.getClockOffsetNanos();
    metadata.getArchiveLedger().restoreState(snapshot.getArchive());
    metadata.timeline = Timeline.fromBytes(snapshot.getTimeline());
    for (int index = 0; index < snapshot.getSkippedStreamNumbersCount(); index += 2) {
      metadata.skippedStreamNumbers.put(
          snapshot.getSkippedStreamNumbers(index), snapshot.getSkippedStreamNumbers(index + 1));
    }
    metadata.lossFloor = snapshot.getLossFloor();
    metadata.reconciling = snapshot.getReconciling();
    metadata.restoreUndetected = snapshot.getRestoreUndetected();
  }

  private SnapshotDecoder(ShardMetadata metadata) {
    this.metadata = metadata;
  }

  /** Adds a topic of a restore point to {@code metadata}, or closed streams if it has no name. */
  static void importTopic(ShardMetadata metadata, Snapshot.Topic encoded) {
    SnapshotDecoder decoder = new SnapshotDecoder(metadata);
    Topic topic =
        encoded.getName().isEmpty()
            ? requireNonNull(metadata.findTopic(encoded.getTopicId()))
            : decoder.addTopic(encoded.toByteString());
    encoded.getRangesList().forEach(range -> addRange(topic, range));
    encoded.getClosedStreamsList().forEach(stream -> decoder.addClosedStream(topic, stream));
  }

  /** Returns the record of a topic that {@link SnapshotEncoder#exportHeader} has encoded. */
  public static TopicRecord createRecord(Snapshot.Topic header, FeatureVersion version) {
    return new SnapshotDecoder(new ShardMetadata(/* shard= */ 0))
        .addTopic(header.toByteString())
        .createRecord(version, IntervalSet.ALL);
  }

  /** Returns the state, which is incomplete until {@link #decodeNext} has returned false. */
  public ShardMetadata getMetadata() {
    return metadata;
  }

  /** Does one step, or returns false if none is left. */
  public boolean decodeNext() {
    if (currentTopic != null && !ranges.isEmpty()) {
      addRange(
          currentTopic, Messages.parse(Snapshot.Range.parser(), ranges.remove().toByteArray()));
    } else if (currentTopic != null && !closedStreams.isEmpty()) {
      addClosedStream(
          currentTopic,
          Messages.parse(Snapshot.ClosedStream.parser(), closedStreams.remove().toByteArray()));
    } else if (!topics.isEmpty()) {
      currentTopic = addTopic(topics.remove());
    } else {
      return false;
    }
    return true;
  }

  private Topic addTopic(ByteString bytes) {
    Snapshot.Topic encoded =
        Messages.parse(
            Snapshot.Topic.parser(),
            extractFields(
                bytes,
                Map.of(
                    Snapshot.Topic.RANGES_FIELD_NUMBER, ranges::add,
                    Snapshot.Topic.CLOSED_STREAMS_FIELD_NUMBER, closedStreams::add)));
    Topic topic =
        new Topic(
            encoded.getName(),
            encoded.getTopicId(),
            encoded.getCreateKey(),
            encoded.getSettings(),
            encoded.getCreatedRangeCount(),
            new SealLog(encoded.getSealLog()));
    topic.settingsVersion = encoded.getSettingsVersion();
    topic.earlierExpiredPosition = encoded.getEarlierExpiredPosition();
    topic.recoveryLog =
        encoded.hasRecoveryLog()
            ? encoded.getRecoveryLog()
            : RecoveryLogs.createLog(
                ShardIds.createId(metadata.getShard(), metadata.lastStreamNumber));
    for (IntervalPosition bound : encoded.getExpiryBoundsList()) {
      topic.expiryBounds.put(HashInterval.fromProto(bound.getInterval()), bound.getPosition());
    }
    topic.unprovenTails.addAll(encoded.getUnprovenTailsList());
    topic.emptyLostRuns.addAll(encoded.getEmptyLostRunsList());
    topic.history = TopicHistory.fromBytes(encoded.getHistory());
    topic.rebuildUnacknowledged = encoded.getRebuildUnacknowledged();
    topic.acknowledgedOperationId = encoded.getAcknowledgedOperationId();
    topic.lossEpoch = encoded.getLossEpoch();
    topic.producerScopes.changes.addAll(encoded.getScopeChangesList());
    topic.producerScopes.omittedChangeCount = encoded.getOmittedScopeChangeCount();
    for (IntervalPosition floor : encoded.getFloorsList()) {
      topic.floors.put(HashInterval.fromProto(floor.getInterval()), floor.getPosition());
    }
    encoded
        .getForcedRequestsList()
        .forEach(request -> topic.forcedRequests.put(request.getIdempotencyKey(), request));
    encoded.getOpenStreamsList().forEach(stream -> addOpenStream(topic, stream));
    metadata.addTopic(topic);
    return topic;
  }

  private static void addRange(Topic topic, Snapshot.Range encoded) {
    topic.putRange(
        new Range(
            HashInterval.fromProto(encoded.getInterval()),
            List.copyOf(encoded.getParentsList().stream().map(HashInterval::fromProto).toList()),
            encoded.getSegmentStartPosition()));
  }

  private void addOpenStream(Topic topic, Snapshot.OpenStream encoded) {
    OpenStream stream =
        new OpenStream(
            encoded.getStreamId(), topic, encoded.getMembers(), encoded.getOpenElapsedNanos());
    stream.assignmentVersion = encoded.getAssignmentVersion();
    stream.clockLeadNanos = encoded.getClockLeadNanos();
    stream.sealedRuns.addAll(addRuns(topic, stream.getStreamId(), encoded.getSealedRunsList()));
    for (PendingOperation operation : encoded.getOperationsList()) {
      stream.operations.put(operation.getOperationId(), operation);
      if (Operations.blocksPlans(operation)) {
        topic.pendingIntervals.put(HashInterval.fromProto(operation.getInterval()), true);
      }
    }
    encoded.getReplaysList().forEach(replay -> stream.replays.put(replay.getOperationId(), replay));
    for (IntervalPosition start : encoded.getOwnershipStartsList()) {
      topic.setOwner(HashInterval.fromProto(start.getInterval()), stream, start.getPosition());
    }
    topic.addOpenStream(stream);
    metadata.topicsByStreamId.put(stream.getStreamId(), topic);
  }

  private void addClosedStream(Topic topic, Snapshot.ClosedStream encoded) {
    ReplicaLists lists = metadata.replicaLists;
    List<ReplicaId> replicas = ReplicaId.fromProtos(encoded.getMembers().getReplicasList());
    List<ReplicaId> completeReplicas =
        replicas.stream()
            .filter(replica -> encoded.getCompleteBrokerIdsList().contains(replica.brokerId()))
            .toList();
    topic.putClosedStream(
        new ClosedStream(
            encoded.getStreamId(),
            topic.getTopicId(),
            lists.internList(replicas),
            lists.internList(completeReplicas),
            encoded.getReplicaListVersion(),
            encoded.getMembers().getLeaderIncarnation(),
            encoded.getEndPosition(),
            addRuns(topic, encoded.getStreamId(), encoded.getRunsList()),
            encoded.getCloseElapsedNanos(),
            encoded.getCloseWallClockNanos(),
            encoded.getLossEpoch(),
            encoded.getSizeBytes(),
            encoded.getOpenElapsedNanos(),
            encoded.getIdleNanos(),
            encoded.getArchiveId()));
    metadata.topicsByStreamId.put(encoded.getStreamId(), topic);
  }

  /** Adds the runs to the topic's index, and returns them. */
  private static List<Run> addRuns(Topic topic, long streamId, List<Snapshot.Run> encoded) {
    List<Run> runs = new ArrayList<>(encoded.size());
    for (Snapshot.Run run : encoded) {
      runs.add(
          new Run(
              streamId,
              HashInterval.fromProto(run.getInterval()),
              run.getStartPosition(),
              run.getEndPosition(),
              run.getLastRecordPosition(),
              run.getLost()));
      topic.runIndex.add(runs.getLast());
    }
    return List.copyOf(runs);
  }

  /**
   * Takes some repeated message fields out of {@code message}, and returns its other fields.
   *
   * @param consumersByField receive each element of their field, as a view of {@code message}
   */
  private static byte[] extractFields(
      ByteString message, Map<Integer, Consumer<ByteString>> consumersByField) {
    CodedInputStream input = message.newCodedInput();
    input.enableAliasing(true);
    List<ByteString> otherFields = new ArrayList<>();
    try {
      while (!input.isAtEnd()) {
        int startOffset = input.getTotalBytesRead();
        int tag = input.readTag();
        Consumer<ByteString> consumer = consumersByField.get(WireFormat.getTagFieldNumber(tag));
        if (consumer != null) {
          consumer.accept(input.readBytes());
        } else {
          input.skipField(tag);
          otherFields.add(message.substring(startOffset, input.getTotalBytesRead()));
        }
      }
    } catch (IOException e) {
      throw new MalformedDataException("invalid metadata snapshot: " + e.getMessage(), e);
    }
    return ByteString.copyFrom(otherFields).toByteArray();
  }
}
