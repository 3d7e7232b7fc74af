package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Interval;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Applies the steps of the three seals: split or merge, handoff, and recovery. */
final class SealChanges {
  private record Reopening(long startPosition, List<Integer> sourceBrokerIds, NewStream members) {}

  private final ShardMetadata metadata;
  private final StreamEditor editor;
  private final LossChanges losses;
  private final int formatVersion;

  SealChanges(ShardMetadata metadata, StreamEditor editor, int formatVersion) {
    this.formatVersion = formatVersion;
    this.metadata = metadata;
    this.editor = editor;
    this.losses = new LossChanges(metadata, editor);
  }

  void startSplitOrMerge(Change.StartSplitOrMerge change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    HashInterval interval = HashInterval.fromProto(change.getInterval());
    if (topic == null
        || !canStartPlan(topic, interval)
        || !topic.ownerStreamIds.getIntervalAt(interval.first()).contains(interval)) {
      return;
    }
    boolean isOneRange = topic.getRangeAt(interval.first()).interval().equals(interval);
    boolean isSplit = change.getRangeFirstsCount() > 1;
    if (isOneRange == isSplit) {
      editor.addOperation(
          topic.getOwner(interval.first()),
          editor
              .createOperation(interval, change.getForcedKey())
              .setSplitOrMerge(
                  PendingOperation.SplitOrMerge.newBuilder()
                      .addAllRangeFirsts(change.getRangeFirstsList())));
    }
  }

  void startHandoff(Change.StartHandoff change) {
    Topic topic = metadata.findTopic(change.getTopicId());
    if (topic == null) {
      return;
    }
    OpenStream target = topic.openStreams.get(change.getTargetStreamId());
    if (target == null && !change.hasNewStream()) {
      return;
    }
    for (Interval interval : change.getIntervalsList()) {
      for (IntervalMap.Entry<Long> run :
          topic.ownerStreamIds.getEntries(HashInterval.fromProto(interval))) {
        if (run.value() == change.getTargetStreamId() || !canStartPlan(topic, run.interval())) {
          continue;
        }
        if (target == null) {
          target = editor.createStream(topic, change.getNewStream());
        }
        editor.addOperation(
            target,
            editor
                .createOperation(run.interval(), change.getForcedKey())
                .setPrepare(PendingOperation.Prepare.newBuilder().setSourceStreamId(run.value())));
      }
    }
  }

  void dropHandoff(Change.DropHandoff change) {
    OpenStream target = metadata.findOpenStream(change.getTargetStreamId());
    PendingOperation prepare =
        target == null ? null : target.findOperation(change.getOperationId());
    if (target != null
        && prepare != null
        && HandoffStep.findStep(prepare) instanceof HandoffStep.Prepare) {
      editor.removeOperation(target, prepare);
      editor.closeIfUnused(target);
    }
  }

  void completeOperation(Change.CompleteOperation change) {
    // A recovery removes the stream's operations, so sealed metadata overrides their markers.
    OpenStream stream = metadata.findOpenStream(change.getStreamId());
    PendingOperation operation =
        stream == null ? null : stream.findOperation(change.getOperationId());
    if (stream == null || operation == null) {
      return;
    }
    if (stream.replays.remove(operation.getOperationId()) != null) {
      stream
          .getTopic()
          .producerScopes
          .finishRebuilds(HashInterval.fromProto(operation.getInterval()));
      editor.raiseVersion(stream);
      return;
    }
    if (!operation.hasPrepare() && !change.getMarkerPending()) {
      stream.clockLeadNanos = Math.max(0, change.getPosition() - editor.getWallClockNanos());
    }
    switch (HandoffStep.findStep(operation)) {
      case HandoffStep.Prepare _ -> assignEnd(stream, operation);
      case HandoffStep.Promise _ -> sealHandoff(stream, operation, change);
      // The target has repeated its report.
      case HandoffStep.Seal _ -> {}
      case HandoffStep.End(long sealedPosition) -> {
        if (!change.getMarkerPending() && change.getPosition() == sealedPosition) {
          editor.finishEnd(stream, operation, readLastRecords(change));
          editor.closeIfUnused(stream);
        }
      }
      case HandoffStep.Open _ -> completeOpen(stream, operation);
      case null -> sealSplitOrMerge(stream, operation, change.getPosition());
    }
  }

  void recoverStream(Change.RecoverStream change) {
    OpenStream stream = metadata.findOpenStream(change.getStreamId());
    if (stream == null) {
      return;
    }
    Topic topic = stream.getTopic();
    long sealPosition =
        change.getPossibleLoss() ? losses.computeLossEnd(stream, change) : change.getEndPosition();
    if (metadata.precedesClusterRestore(stream.getStreamId())) {
      // A cursor of the abandoned history would skip new records below that position.
      sealPosition = Math.max(sealPosition, metadata.restorePosition);
    }
    IntervalMap<Reopening> reopenings = computeReopenings(stream, change, sealPosition);
    IntervalSet lostKeys =
        change.getPossibleLoss()
            ? reopenings.findIntervals(_ -> true)
            : losses.findUnreportedRanges(stream);
    if (change.getPossibleLoss()) {
      losses.startHistory(topic, lostKeys, sealPosition);
    } else if (!lostKeys.isEmpty()) {
      long lossEnd = Math.max(losses.computeLossEnd(stream, change), sealPosition + 1);
      delayReopenings(reopenings, lostKeys, lossEnd);
      losses.startHistory(topic, lostKeys, lossEnd);
    }
    for (PendingOperation operation : List.copyOf(stream.getOperations())) {
      if (Operations.isSealedEnd(operation)) {
        // A log that reaches the end has all records below it. Commands of format versions 1 and 2
        // are replayed without that rule.
        boolean mayLackRecords =
            change.getPossibleLoss()
                && (formatVersion < 3
                    || change.getEndPosition() < operation.getEnd().getSealedPosition());
        // The seal stands, whether or not the recovered log has the marker (I4).
        editor.finishEnd(
            stream,
            operation,
            _ -> mayLackRecords ? Long.MAX_VALUE : change.getLastRecordPosition());
      } else {
        editor.removeOperation(stream, operation);
      }
    }
    dropHandoffsFrom(stream);
    Map<NewStream, OpenStream> successors = new HashMap<>();
    for (IntervalMap.Entry<Reopening> entry : reopenings.getEntries()) {
      OpenStream successor =
          successors.computeIfAbsent(
              entry.value().members(), members -> editor.createStream(topic, members));
      HashInterval interval = entry.interval();
      long position = entry.value().startPosition();
      long lastRecordPosition =
          lostKeys.contains(interval.first()) ? position : change.getLastRecordPosition();
      editor.sealOwnership(stream, interval, position, _ -> lastRecordPosition);
      editor.openSegments(successor, interval, position, entry.value().sourceBrokerIds(), 0);
      int rangeCount = topic.getRanges(interval).size();
      topic.getSealLog().append(Seal.Kind.RECOVERY, interval, position, rangeCount);
    }
    editor.closeStream(stream, change.getEndPosition());
    topic.recoveryLog =
        RecoveryLogs.addRecovery(
            topic.recoveryLog,
            stream.getStreamId(),
            change.getEndPosition(),
            metadata.elapsedNanos);
    if (change.getPossibleLoss() || !lostKeys.isEmpty()) {
      losses.markLostAbove(
          requireNonNull(metadata.findClosedStream(stream.getStreamId())), change.getEndPosition());
    }
    if (!change.getPossibleLoss() && !lostKeys.isEmpty()) {
      losses.markLostRunsEmpty(stream);
    }
    reopenings
        .getEntries()
        .forEach(
            entry ->
                topic.producerScopes.startRebuilds(
                    entry.interval(), entry.value().startPosition()));
  }

  /**
   * One plan per range keeps a plan's marker behind the open markers of its parents. Without that,
   * a segment could be sealed below its own start.
   */
  private static boolean canStartPlan(Topic topic, HashInterval interval) {
    return topic.isAligned(interval) && !topic.hasPendingOperation(interval);
  }

  private void assignEnd(OpenStream target, PendingOperation prepare) {
    target.operations.put(
        prepare.getOperationId(),
        prepare.toBuilder().setPrepare(prepare.getPrepare().toBuilder().setEnding(true)).build());
    editor.addOperation(
        requireNonNull(metadata.findOpenStream(prepare.getPrepare().getSourceStreamId())),
        editor
            .createOperation(HashInterval.fromProto(prepare.getInterval()), prepare.getForcedKey())
            .setEnd(
                PendingOperation.End.newBuilder()
                    .setTargetStreamId(target.getStreamId())
                    .setPrepareOperationId(prepare.getOperationId())));
  }

  private void completeOpen(OpenStream stream, PendingOperation open) {
    editor.removeOperation(stream, open);
    HashInterval interval = HashInterval.fromProto(open.getInterval());
    ProducerIdRemapping scopes = stream.getTopic().producerScopes;
    if (!metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_3)) {
      scopes.finishRebuilds(interval);
    } else if (scopes.isRebuilding(interval)) {
      editor.addReplay(stream, interval, open.getOpen().getStartPosition());
    }
  }

  private void sealHandoff(
      OpenStream source, PendingOperation end, Change.CompleteOperation change) {
    Topic topic = source.getTopic();
    HashInterval interval = HashInterval.fromProto(end.getInterval());
    long position = change.getPosition();
    OpenStream target = metadata.findOpenStream(end.getEnd().getTargetStreamId());
    PendingOperation.Open.Builder open =
        PendingOperation.Open.newBuilder()
            .setStartPosition(position)
            .addAllSourceBrokerIds(source.getBrokerIds());
    if (!change.getMarkerPending()) {
      editor.removeOperation(source, end);
    } else if (target == null || change.getAbandonTarget()) {
      // The source can reopen the interval only after its end marker.
      return;
    } else {
      source.operations.put(
          end.getOperationId(),
          end.toBuilder().setEnd(end.getEnd().toBuilder().setSealedPosition(position)).build());
      open.setSourceStreamId(source.getStreamId()).setEndOperationId(end.getOperationId());
    }
    if (target != null) {
      editor.removeOperation(
          target, requireNonNull(target.findOperation(end.getEnd().getPrepareOperationId())));
    }
    // The end marker is irrevocable, so the interval needs a successor even without its target.
    OpenStream successor = target == null || change.getAbandonTarget() ? source : target;
    editor.sealOwnership(
        source,
        interval,
        position,
        change.getMarkerPending() ? _ -> position : readLastRecords(change));
    editor.openSegments(successor, interval, open, end.getForcedKey());
    boolean moved = successor.getStreamId() != source.getStreamId();
    int movedCount = moved ? topic.getRanges(interval).size() : 0;
    topic.getSealLog().append(Seal.Kind.HANDOFF, interval, position, movedCount);
    recordForcedProgress(topic, end, ForceOperations.Kind.HANDOFF, movedCount);
    editor.closeIfUnused(source);
    if (target != null) {
      editor.closeIfUnused(target);
    }
  }

  /** Returns the function from an interval to a position at or above each of its records. */
  private static ToLongFunction<HashInterval> readLastRecords(Change.CompleteOperation change) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, change.getLastRecordPosition());
    for (IntervalPosition last : change.getLastRecordsList()) {
      positionMap.put(HashInterval.fromProto(last.getInterval()), last.getPosition());
    }
    return interval ->
        positionMap.getEntries(interval).stream()
            .mapToLong(IntervalMap.Entry::value)
            .max()
            .orElseThrow();
  }

  private void sealSplitOrMerge(OpenStream stream, PendingOperation operation, long position) {
    Topic topic = stream.getTopic();
    HashInterval interval = HashInterval.fromProto(operation.getInterval());
    List<HashInterval> parents = topic.getRanges(interval).stream().map(Range::interval).toList();
    parents.forEach(parent -> topic.rangesByFirst.remove(parent.first()));
    List<Long> firsts = operation.getSplitOrMerge().getRangeFirstsList();
    for (int i = 0; i < firsts.size(); i++) {
      long last = i + 1 < firsts.size() ? firsts.get(i + 1) - 1 : interval.last();
      topic.putRange(new Range(new HashInterval(firsts.get(i), last), parents, position));
    }
    editor.removeOperation(stream, operation);
    boolean isSplit = firsts.size() > 1;
    int count = Math.abs(firsts.size() - parents.size());
    topic
        .getSealLog()
        .append(
            isSplit ? Seal.Kind.SPLIT : Seal.Kind.MERGE,
            interval,
            position,
            count,
            isSplit ? List.of() : parents);
    recordForcedProgress(
        topic, operation, isSplit ? ForceOperations.Kind.SPLIT : ForceOperations.Kind.MERGE, count);
  }

  private static IntervalMap<Reopening> computeReopenings(
      OpenStream stream, Change.RecoverStream change, long sealPosition) {
    // The successor's own replicas come first: the old leader is probably unreachable.
    List<Integer> oldBrokerIds = stream.getBrokerIds();
    List<Integer> survivorIds =
        new ArrayList<>(
            ReplicaId.getBrokerIds(ReplicaId.fromProtos(change.getSuccessor().getReplicasList())));
    survivorIds.retainAll(oldBrokerIds);
    List<Integer> replicaSources = concatenateDistinct(survivorIds, oldBrokerIds);
    IntervalMap<Reopening> reopenings = new IntervalMap<>();
    Reopening ordinary = new Reopening(sealPosition, replicaSources, change.getSuccessor());
    stream.getOwnedIntervals().forEach(interval -> reopenings.put(interval, ordinary));

    // Before an Open is confirmed, the producer state may exist only on that Open's sources.
    for (PendingOperation operation : stream.getOperations()) {
      if (operation.hasOpen()) {
        reopenings.put(
            HashInterval.fromProto(operation.getInterval()),
            new Reopening(
                sealPosition,
                concatenateDistinct(replicaSources, operation.getOpen().getSourceBrokerIdsList()),
                change.getSuccessor()));
      }
    }

    // A segment whose open marker is not in the recovered log may start above the log's end.
    for (HashInterval interval : stream.getOwnedIntervals()) {
      for (Range range : stream.getTopic().getRangeView(interval).values()) {
        if (range.segmentStartPosition() > sealPosition) {
          reopenings.update(
              range.interval(),
              ordinary,
              lower ->
                  new Reopening(
                      range.segmentStartPosition(),
                      lower.sourceBrokerIds(),
                      change.getSuccessor()));
        }
      }
    }
    if (change.hasUpperSuccessor()) {
      assignUpperHalf(stream, change.getUpperSuccessor(), reopenings);
    }
    return reopenings;
  }

  private static void delayReopenings(
      IntervalMap<Reopening> reopenings, IntervalSet keys, long startPosition) {
    for (HashInterval interval : keys) {
      for (IntervalMap.Entry<Reopening> entry : reopenings.getEntries(interval)) {
        Reopening earlier = entry.value();
        reopenings.put(
            entry.interval(),
            new Reopening(startPosition, earlier.sourceBrokerIds(), earlier.members()));
      }
    }
  }

  private static void assignUpperHalf(
      OpenStream stream, NewStream members, IntervalMap<Reopening> reopenings) {
    List<Range> ranges = new ArrayList<>();
    stream.getOwnedIntervals().forEach(each -> ranges.addAll(stream.getTopic().getRanges(each)));
    if (ranges.size() < 2) {
      return;
    }
    long firstHash = ranges.get(Math.ceilDiv(ranges.size(), 2)).interval().first();
    for (IntervalMap.Entry<Reopening> entry :
        reopenings.getEntries(new HashInterval(firstHash, HashInterval.ALL.last()))) {
      Reopening lower = entry.value();
      reopenings.put(
          entry.interval(), new Reopening(lower.startPosition(), lower.sourceBrokerIds(), members));
    }
  }

  private void dropHandoffsFrom(OpenStream source) {
    List<OpenStream> targets =
        source.getTopic().getOpenStreams().stream()
            .filter(stream -> !stream.operations.isEmpty())
            .toList();
    for (OpenStream target : targets) {
      for (PendingOperation operation : List.copyOf(target.getOperations())) {
        if (operation.getPrepare().getSourceStreamId() == source.getStreamId()) {
          editor.removeOperation(target, operation);
          editor.closeIfUnused(target);
        }
      }
    }
  }

  private void recordForcedProgress(
      Topic topic, PendingOperation operation, ForceOperations.Kind kind, int count) {
    ForcedRequest request = topic.findForcedRequest(operation.getForcedKey());
    if (request != null && request.getOperations().getKind() == kind && count > 0) {
      ForcedRequest.Builder progress =
          request.toBuilder()
              .setRemainingCount(Math.max(0, request.getRemainingCount() - count))
              .setProgressElapsedNanos(metadata.elapsedNanos);
      if (kind == ForceOperations.Kind.HANDOFF
          && metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_5)) {
        IntervalSet movedKeys =
            IntervalSet.fromProto(request.getMovedIntervalsList())
                .union(IntervalSet.of(HashInterval.fromProto(operation.getInterval())));
        progress.clearMovedIntervals().addAllMovedIntervals(movedKeys.toProto());
      }
      topic.forcedRequests.put(request.getIdempotencyKey(), progress.build());
    }
  }

  private static List<Integer> concatenateDistinct(List<Integer> first, List<Integer> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
