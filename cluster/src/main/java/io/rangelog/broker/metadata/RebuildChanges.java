package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Applies what a shard that has lost log entries has learned from the copies of its streams. A
 * topic is restored, takes its forgotten streams, and is reopened. It is consistent only after the
 * last step, and nothing reads it before, because the shard is reconciling.
 */
final class RebuildChanges {
  private final ShardMetadata metadata;
  private final StreamEditor editor;

  RebuildChanges(ShardMetadata metadata, StreamEditor editor) {
    this.metadata = metadata;
    this.editor = editor;
  }

  void recreateTopic(Change.RestoreTopic change) {
    TopicRecord record = change.getTopic();
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic == null) {
      if (metadata.findTopic(record.getName()) != null) {
        return;
      }
      // The streams of an earlier topic with that name are fenced like all others.
      metadata.pendingDeletionsByName.remove(record.getName());
      topic = new TopicChanges(metadata, editor).addTopic(change.getTopicId(), record);
      topic.lossEpoch = metadata.lossFloor;
    }
    if (record.getSettingsVersion() > topic.settingsVersion) {
      topic.settings = record.getSettings();
      topic.settingsVersion = record.getSettingsVersion();
      topic.earlierExpiredPosition = record.getEarlierExpiredPosition();
    }
    topic.producerScopes.restoreChanges(record);
    if (!reportsAllLosses()) {
      topic.producerScopes.removePendingChanges();
    }
    TopicHistory history = TopicHistory.fromBytes(record.getHistory());
    if (history.containsId(topic.history.id())) {
      topic.history = history;
    }
    // An earlier coordinator may have adopted streams without reopening the topic.
    IntervalMap<Long> knownEnds = topic.getSealedHistoryEnds();
    for (ClosedStream stream : List.copyOf(topic.getClosedStreams())) {
      if (stream.runs().stream().anyMatch(run -> endsAbove(run, knownEnds))) {
        stream.runs().forEach(topic.runIndex::remove);
        topic.removeClosedStream(stream);
        metadata.topicsByStreamId.remove(stream.streamId());
      }
    }
  }

  void adoptStream(Change.AdoptStream change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic != null && !metadata.topicsByStreamId.containsKey(change.getStreamId())) {
      addClosedStream(topic, change, List.of());
    }
  }

  void reopenTopic(Change.ReopenTopic change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic == null) {
      return;
    }
    IntervalMap<Long> knownEnds = topic.getSealedHistoryEnds();
    RebuildLosses losses =
        new RebuildLosses(
            metadata,
            editor,
            topic,
            topic.getLostRuns().stream().filter(run -> !endsAbove(run, knownEnds)).toList());
    List<OpenStream> previousStreams = List.copyOf(topic.getOpenStreams());
    for (Change.AdoptStream adoption : change.getOpenStreamsList()) {
      OpenStream stream = Objects.requireNonNull(topic.openStreams.get(adoption.getStreamId()));
      for (PendingOperation operation : List.copyOf(stream.getOperations())) {
        // A log that reaches the sealed end has all records below it.
        if (Operations.isSealedEnd(operation)
            && adoption.getEndPosition() >= operation.getEnd().getSealedPosition()) {
          editor.finishEnd(stream, operation, _ -> adoption.getLastRecordPosition());
        }
      }
    }
    List.copyOf(topic.getOpenStreams()).forEach(topic::removeOpenStream);
    topic.pendingIntervals.put(HashInterval.ALL, null);
    topic.lossEpoch++;
    topic.rebuildUnacknowledged = metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_3);
    // The streams that the rebuild closes may have uncommitted blocks on some copies.
    topic.recoveryLog = RecoveryLogs.createLog(metadata.getLossFloorId());
    Map<Long, List<Run>> sealedRunsByStreamId = new LinkedHashMap<>();
    for (OpenStream stream : previousStreams) {
      stream.sealedRuns.forEach(topic.runIndex::remove);
      sealedRunsByStreamId.put(stream.getStreamId(), stream.sealedRuns);
    }
    for (Change.AdoptStream stream : change.getOpenStreamsList()) {
      List<Run> sealedRuns = Objects.requireNonNull(sealedRunsByStreamId.get(stream.getStreamId()));
      addClosedStream(topic, stream, LossChanges.divideRuns(sealedRuns, stream.getEndPosition()));
    }
    long startPosition = computeLossEnd(topic, previousStreams, change.getForgottenPosition());
    new LossChanges(metadata, editor).startHistory(topic, IntervalSet.ALL, startPosition);
    for (IntervalPosition bound : change.getExpiryBoundsList()) {
      long position = Math.min(bound.getPosition(), startPosition);
      topic.expiryBounds.update(
          HashInterval.fromProto(bound.getInterval()),
          0L,
          previous -> Math.max(previous, position));
    }
    if (reportsAllLosses()) {
      losses.removeStreamsOfIdleEpochs(knownEnds);
      losses.trimRunsAfterLastRecord(knownEnds);
    }
    List<Run> gaps = listGaps(topic.getSealedRuns(), knownEnds, startPosition);
    groupRanges(topic, change.getSuccessorsList())
        .forEach(
            (successor, intervals) -> {
              addLostStream(topic, successor.getMembers(), intervals, gaps);
              openSuccessor(topic, successor, intervals, previousStreams, startPosition);
            });
    topic.addUnprovenTails(change.getUnprovenTailsList());
    // Without a tail per key, every span starts at the scope's loss: the topic's first lost run.
    Run scopeLoss = topic.getLostRuns().getFirst();
    if (reportsAllLosses()) {
      losses.extendLastLostRuns(startPosition);
      scopeLoss = new Run(scopeLoss.streamId(), HashInterval.ALL, startPosition, startPosition, 0);
    }
    topic.producerScopes.startRebuildOfAllKeys(scopeLoss, topic.lossEpoch, startPosition);
    ClosedStreamChanges history =
        new ClosedStreamChanges(metadata, editor, editor.getWallClockNanos());
    change.getExpiredStreamIdsList().stream()
        .map(topic.closedStreams::get)
        .filter(Objects::nonNull)
        .forEach(stream -> history.removeStream(topic, stream));
  }

  /** Release 0.3.0 must apply each command to the same state, and has no {@link RebuildLosses}. */
  private boolean reportsAllLosses() {
    return metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_4);
  }

  private static boolean endsAbove(Run run, IntervalMap<Long> positions) {
    return positions.getEntries(run.interval()).stream()
        .anyMatch(position -> run.endPosition() > position.value());
  }

  /** The time of its closing is unknown, so its retention starts again, and none ends early. */
  private void addClosedStream(Topic topic, Change.AdoptStream stream, List<Run> sealedRuns) {
    List<Run> runs = new ArrayList<>(sealedRuns);
    for (Snapshot.Run run : stream.getRunsList()) {
      runs.add(
          new Run(
              stream.getStreamId(),
              HashInterval.fromProto(run.getInterval()),
              run.getStartPosition(),
              run.getEndPosition(),
              run.getLastRecordPosition(),
              run.getLost()));
    }
    runs.forEach(topic.runIndex::add);
    metadata.topicsByStreamId.put(stream.getStreamId(), topic);
    editor.updateStream(
        new ClosedStream(
            stream.getStreamId(),
            topic.getTopicId(),
            metadata.replicaLists.internList(ReplicaId.fromProtos(stream.getReplicasList())),
            /* completeReplicas= */ List.of(),
            /* replicaListVersion= */ metadata.lossFloor,
            /* leaderIncarnation= */ 0,
            stream.getEndPosition(),
            List.copyOf(runs),
            metadata.elapsedNanos,
            editor.getWallClockNanos(),
            topic.lossEpoch,
            /* sizeBytes= */ 0,
            /* openElapsedNanos= */ 0,
            /* idleNanos= */ 0,
            /* archiveId= */ 0));
  }

  /** Returns a position above all that any leader of the topic assigned. */
  private long computeLossEnd(Topic topic, List<OpenStream> streams, long forgottenPosition) {
    LongStream.Builder positions =
        LongStream.builder().add(forgottenPosition).add(editor.getWallClockNanos());
    topic.getSealedRuns().forEach(run -> positions.add(run.endPosition()));
    topic.getRanges().forEach(range -> positions.add(range.segmentStartPosition()));
    streams.forEach(stream -> positions.add(editor.getWallClockNanos() + stream.clockLeadNanos));
    return positions.build().max().orElseThrow() + LossChanges.CLOCK_MARGIN_NANOS;
  }

  /** Returns the parts of the plane between the two bounds that no run covers, without a stream. */
  private static List<Run> listGaps(
      List<Run> runs, IntervalMap<Long> startPositions, long endPosition) {
    List<Run> sortedRuns = new ArrayList<>(runs);
    sortedRuns.add(new Run(0, HashInterval.ALL, endPosition, endPosition, 0));
    sortedRuns.sort(Comparator.comparingLong(Run::startPosition));
    IntervalMap<Long> coveredEnds = new IntervalMap<>(startPositions);
    List<Run> gaps = new ArrayList<>();
    for (Run run : sortedRuns) {
      for (IntervalMap.Entry<Long> end : coveredEnds.getEntries(run.interval())) {
        if (end.value() < run.startPosition()) {
          gaps.add(new Run(0, end.interval(), end.value(), run.startPosition(), 0));
        }
      }
      coveredEnds.update(run.interval(), 0L, end -> Math.max(end, run.endPosition()));
    }
    return gaps;
  }

  /** Gives each range to the successor that has its first hash. */
  private static Map<Change.ReopenTopic.Successor, IntervalSet> groupRanges(
      Topic topic, List<Change.ReopenTopic.Successor> successors) {
    IntervalMap<Integer> indexesByHash = new IntervalMap<>();
    for (int index = 0; index < successors.size(); index++) {
      indexesByHash.put(IntervalSet.fromProto(successors.get(index).getIntervalsList()), index);
    }
    Map<Integer, List<HashInterval>> rangesByIndex = new LinkedHashMap<>();
    for (Range range : topic.getRanges()) {
      rangesByIndex
          .computeIfAbsent(
              Objects.requireNonNull(indexesByHash.get(range.interval().first())),
              _ -> new ArrayList<>())
          .add(range.interval());
    }
    Map<Change.ReopenTopic.Successor, IntervalSet> intervals = new LinkedHashMap<>();
    rangesByIndex.forEach(
        (index, ranges) -> intervals.put(successors.get(index), IntervalSet.copyOf(ranges)));
    return intervals;
  }

  /** Every run needs a stream, so the gaps within {@code intervals} get one without blocks. */
  void addLostStream(Topic topic, NewStream members, IntervalSet intervals, List<Run> gaps) {
    OpenStream stream = editor.createStream(topic, members);
    for (Run gap : gaps) {
      for (HashInterval interval : intervals.intersect(IntervalSet.of(gap.interval()))) {
        // Its end counts as a record, so that a cursor below it expires with the run (I2).
        stream.sealedRuns.add(
            new Run(
                stream.getStreamId(),
                interval,
                gap.startPosition(),
                gap.endPosition(),
                /* lastRecordPosition= */ gap.endPosition(),
                /* lost= */ true));
      }
    }
    stream.sealedRuns.forEach(topic.runIndex::add);
    editor.closeStream(stream, /* endPosition= */ 0);
  }

  private void openSuccessor(
      Topic topic,
      Change.ReopenTopic.Successor successor,
      IntervalSet intervals,
      List<OpenStream> previousStreams,
      long startPosition) {
    OpenStream stream = editor.createStream(topic, successor.getMembers());
    for (HashInterval interval : intervals) {
      Set<Integer> sourceBrokerIds = new LinkedHashSet<>(stream.getBrokerIds());
      sourceBrokerIds.addAll(successor.getSourceBrokerIdsList());
      for (OpenStream previous : previousStreams) {
        if (!previous.ownershipStarts.getEntries(interval).isEmpty()) {
          sourceBrokerIds.addAll(previous.getBrokerIds());
          // Before an Open is confirmed, the producer state may exist only on its sources.
          for (PendingOperation operation : previous.getOperations()) {
            sourceBrokerIds.addAll(operation.getOpen().getSourceBrokerIdsList());
          }
        }
      }
      editor.openSegments(stream, interval, startPosition, List.copyOf(sourceBrokerIds), 0);
      int rangeCount = topic.getRanges(interval).size();
      topic.getSealLog().append(Seal.Kind.RECOVERY, interval, startPosition, rangeCount);
    }
  }
}
