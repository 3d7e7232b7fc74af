package io.rangelog.broker.metadata;

import static io.rangelog.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ShardIds;
import java.util.List;
import java.util.function.ToLongFunction;

/** The primitive edits that the changes of one command are made of. It records their effects. */
final class StreamEditor {
  private final ShardMetadata metadata;
  private final long wallClockNanos;
  private final Effects effects = Effects.createEmpty();

  StreamEditor(ShardMetadata metadata, long wallClockNanos) {
    this.metadata = metadata;
    this.wallClockNanos = wallClockNanos;
  }

  long getWallClockNanos() {
    return wallClockNanos;
  }

  Effects getEffects() {
    return effects;
  }

  OpenStream createStream(Topic topic, NewStream members) {
    OpenStream stream =
        new OpenStream(
            ShardIds.createId(metadata.getShard(), ++metadata.lastStreamNumber),
            topic,
            members,
            metadata.elapsedNanos);
    topic.addOpenStream(stream);
    metadata.topicsByStreamId.put(stream.getStreamId(), topic);
    return stream;
  }

  /** Returns an operation without a kind, and with a new ID. */
  PendingOperation.Builder createOperation(HashInterval interval, long forcedKey) {
    return PendingOperation.newBuilder()
        .setOperationId(++metadata.lastOperationId)
        .setInterval(interval.toProto())
        .setStartElapsedNanos(metadata.elapsedNanos)
        .setForcedKey(forcedKey);
  }

  void addOperation(OpenStream stream, PendingOperation.Builder operation) {
    stream.operations.put(operation.getOperationId(), operation.build());
    stream.getTopic().pendingIntervals.put(HashInterval.fromProto(operation.getInterval()), true);
    raiseVersion(stream);
  }

  void removeOperation(OpenStream stream, PendingOperation operation) {
    stream.operations.remove(operation.getOperationId());
    if (Operations.blocksPlans(operation)) {
      stream.getTopic().pendingIntervals.put(HashInterval.fromProto(operation.getInterval()), null);
    }
    raiseVersion(stream);
  }

  /**
   * Has {@code stream} rebuild the scopes of an interval that it owns after {@code startPosition}.
   */
  void addReplay(OpenStream stream, HashInterval interval, long startPosition) {
    PendingOperation.Builder replay = createOperation(interval, /* forcedKey= */ 0);
    replay
        .getOpenBuilder()
        .setStartPosition(startPosition)
        .addAllSourceBrokerIds(stream.getBrokerIds());
    stream.replays.put(replay.getOperationId(), replay.build());
    raiseVersion(stream);
  }

  /**
   * Only the owner of a key may complete its replay, because its successor copies the rows from it.
   */
  private void excludeFromReplays(OpenStream stream, HashInterval interval) {
    for (PendingOperation replay : List.copyOf(stream.getReplays())) {
      HashInterval replayed = HashInterval.fromProto(replay.getInterval());
      if (replayed.overlaps(interval)) {
        stream.replays.remove(replay.getOperationId());
        raiseVersion(stream);
        for (HashInterval rest : IntervalSet.of(replayed).subtract(IntervalSet.of(interval))) {
          addReplay(stream, rest, replay.getOpen().getStartPosition());
        }
      }
    }
  }

  /** Starts a segment on {@code stream} for each range of {@code interval}. */
  void openSegments(
      OpenStream stream,
      HashInterval interval,
      long startPosition,
      List<Integer> sourceBrokerIds,
      long forcedKey) {
    openSegments(
        stream,
        interval,
        PendingOperation.Open.newBuilder()
            .setStartPosition(startPosition)
            .addAllSourceBrokerIds(startPosition == 0 ? List.of() : sourceBrokerIds),
        forcedKey);
  }

  void openSegments(
      OpenStream stream,
      HashInterval interval,
      PendingOperation.Open.Builder open,
      long forcedKey) {
    long startPosition = open.getStartPosition();
    Topic topic = stream.getTopic();
    topic
        .getRangeView(interval)
        .replaceAll((_, range) -> new Range(range.interval(), range.parents(), startPosition));
    topic.setOwner(interval, stream, startPosition);
    addOperation(stream, createOperation(interval, forcedKey).setOpen(open));
  }

  /** Ends the ownership of {@code interval}. The caller must open the successors at once (I1). */
  void sealOwnership(
      OpenStream stream,
      HashInterval interval,
      long endPosition,
      ToLongFunction<HashInterval> lastRecords) {
    for (IntervalMap.Entry<Long> start : stream.ownershipStarts.getEntries(interval)) {
      checkInvariant(
          endPosition >= start.value(),
          "I1",
          () -> "%s is sealed at %d, below its start".formatted(start, endPosition));
      Run run =
          new Run(
              stream.getStreamId(),
              start.interval(),
              start.value(),
              endPosition,
              lastRecords.applyAsLong(start.interval()));
      stream.sealedRuns.add(run);
      stream.getTopic().runIndex.add(run);
    }
    stream.ownershipStarts.put(interval, null);
    excludeFromReplays(stream, interval);
  }

  /**
   * Removes a sealed End, once its marker is committed or its stream is recovered. Until now, its
   * runs counted as having records through their end (I2).
   */
  void finishEnd(
      OpenStream stream, PendingOperation end, ToLongFunction<HashInterval> lastRecords) {
    Topic topic = stream.getTopic();
    HashInterval interval = HashInterval.fromProto(end.getInterval());
    stream.sealedRuns.replaceAll(
        run -> {
          if (run.endPosition() != end.getEnd().getSealedPosition()
              || !interval.contains(run.interval())) {
            return run;
          }
          Run finished =
              new Run(
                  run.streamId(),
                  run.interval(),
                  run.startPosition(),
                  run.endPosition(),
                  Math.min(run.endPosition(), lastRecords.applyAsLong(run.interval())));
          topic.runIndex.remove(run);
          topic.runIndex.add(finished);
          return finished;
        });
    removeOperation(stream, end);
    // The successors wait for this.
    for (IntervalMap.Entry<Long> run : topic.ownerStreamIds.getEntries(interval)) {
      raiseVersion(topic.getOwner(run.interval().first()));
    }
  }

  /** Closes a stream without segments and operations at its last end marker, which is committed. */
  void closeIfUnused(OpenStream stream) {
    if (stream.ownershipStarts.isEmpty() && stream.operations.isEmpty()) {
      closeStream(stream, stream.sealedRuns.stream().mapToLong(Run::endPosition).max().orElse(0));
    }
  }

  void closeStream(OpenStream stream, long endPosition) {
    checkInvariant(
        stream.ownershipStarts.isEmpty(),
        "I1",
        () ->
            "stream %x closes while it owns %s"
                .formatted(stream.getStreamId(), stream.getOwnedIntervals()));
    Topic topic = stream.getTopic();
    topic.removeOpenStream(stream);
    topic.putClosedStream(
        new ClosedStream(
            stream.getStreamId(),
            topic.getTopicId(),
            metadata.replicaLists.internList(stream.getReplicas()),
            List.of(),
            /* replicaListVersion= */ 0,
            stream.getLeaderIncarnation(),
            endPosition,
            List.copyOf(stream.sealedRuns),
            metadata.elapsedNanos,
            wallClockNanos,
            topic.lossEpoch,
            /* sizeBytes= */ 0,
            stream.getOpenElapsedNanos(),
            /* idleNanos= */ 0,
            /* archiveId= */ 0));
    effects.closedStreamIds().add(stream.getStreamId());
    markChanged(topic);
  }

  void updateStream(ClosedStream stream) {
    requireNonNull(metadata.findTopic(stream.topicId())).putClosedStream(stream);
    effects.closedStreamIds().add(stream.streamId());
  }

  /** Removes a stream from the shard's index. The caller removes it from {@code topic}. */
  void deleteStream(Topic topic, long streamId, List<ReplicaId> replicas) {
    metadata.topicsByStreamId.remove(streamId);
    ClosedStream closed = topic.closedStreams.get(streamId);
    if (closed != null) {
      metadata.getArchiveLedger().discardObjects(topic, closed, metadata.elapsedNanos);
    }
    boolean wasOpen = topic.openStreams.containsKey(streamId);
    effects
        .deletedStreams()
        .add(new Effects.DeletedStream(streamId, topic.getTopicId(), replicas, wasOpen));
  }

  void raiseVersion(OpenStream stream) {
    stream.assignmentVersion++;
    effects.assignedStreamIds().add(stream.getStreamId());
    markChanged(stream.getTopic());
  }

  /** Each leader gets a new assignment, whose descriptor carries the epoch. */
  void raiseLossEpoch(Topic topic) {
    topic.lossEpoch++;
    topic.openStreams.values().forEach(this::raiseVersion);
  }

  void markChanged(Topic topic) {
    topic.changeCount++;
    effects.changedTopicIds().add(topic.getTopicId());
  }
}
