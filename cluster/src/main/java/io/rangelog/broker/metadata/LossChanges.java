package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the data losses that an operator has accepted. The positions whose records may be missing
 * become lost runs, which keep their part of the tiling (I1), so every cursor that passes them
 * notices. A cursor may be above those runs already. The next recovery of their keys, which also
 * changes the producer scope, therefore ends with a further lost run and starts a history.
 */
final class LossChanges {
  /** Covers the drift of a lost leader's clock since its latest marker. */
  static final long CLOCK_MARGIN_NANOS = 1_000_000_000;

  /** No term uses as many IDs, versions or epochs as these low bits can count. */
  private static final int TERM_SHIFT = 32;

  private final ShardMetadata metadata;
  private final StreamEditor editor;

  LossChanges(ShardMetadata metadata, StreamEditor editor) {
    this.metadata = metadata;
    this.editor = editor;
  }

  /**
   * Returns a position above all that the stream's leader assigned. The successor starts there,
   * since a consumer that has read lost records would skip new records at the same positions.
   */
  long computeLossEnd(OpenStream stream, Change.RecoverStream change) {
    long position = Math.max(change.getEndPosition(), change.getForgottenPosition());
    for (HashInterval interval : stream.getOwnedIntervals()) {
      for (Range range : stream.getTopic().getRanges(interval)) {
        position = Math.max(position, range.segmentStartPosition());
      }
    }
    return Math.max(position, editor.getWallClockNanos() + stream.clockLeadNanos)
        + CLOCK_MARGIN_NANOS;
  }

  /** Returns the ranges of {@code stream} with a loss that no cursor above it would notice yet. */
  IntervalSet findUnreportedRanges(OpenStream stream) {
    Topic topic = stream.getTopic();
    if (!metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_4)) {
      return IntervalSet.EMPTY;
    }
    return IntervalSet.copyOf(
            topic.producerScopes.listPendingIntervals().stream()
                .map(
                    interval ->
                        new HashInterval(
                            topic.getRangeAt(interval.first()).interval().first(),
                            topic.getRangeAt(interval.last()).interval().last()))
                .toList())
        .intersect(IntervalSet.copyOf(stream.getOwnedIntervals()));
  }

  /**
   * Gives the topic a new history ID. Whatever the clocks did, a cursor of an earlier one then
   * falls into the lost run of {@code keys} that ends at {@code lossEnd}.
   */
  void startHistory(Topic topic, IntervalSet keys, long lossEnd) {
    if (metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_3)) {
      long historyId =
          Hashing.xxh3_64().hashLongLongLongToLong(topic.history.id(), metadata.epochId, lossEnd);
      topic.history = topic.history.addCut(historyId | 1, keys, lossEnd - CLOCK_MARGIN_NANOS);
    }
  }

  void acknowledgeLosses() {
    for (Topic topic : metadata.getTopics()) {
      topic.rebuildUnacknowledged = false;
      // A pending Open may yet lose producer state, of which the operator cannot know.
      topic.acknowledgedOperationId =
          topic.getPendingOperations().stream()
              .filter(PendingOperation::hasOpen)
              .mapToLong(open -> open.getOperationId() - 1)
              .min()
              .orElse(metadata.lastOperationId);
      topic.getOpenStreams().forEach(editor::raiseVersion);
    }
  }

  /** Positions do not follow a clock that steps back, so each leader may now be that far ahead. */
  void observeClock() {
    long offsetNanos = editor.getWallClockNanos() - metadata.elapsedNanos;
    long stepNanos = metadata.clockOffsetNanos - offsetNanos;
    if (metadata.clockOffsetNanos != 0 && stepNanos > CLOCK_MARGIN_NANOS) {
      for (Topic topic : metadata.getTopics()) {
        topic
            .getOpenStreams()
            .forEach(stream -> stream.clockLeadNanos = Math.max(stream.clockLeadNanos, stepNanos));
      }
    }
    metadata.clockOffsetNanos = offsetNanos;
  }

  void truncateStream(Change.TruncateStream change) {
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (stream != null && stream.replicaListVersion() == change.getExpectedReplicaListVersion()) {
      ClosedStream moved =
          stream
              .withReplicas(ReplicaId.fromProtos(change.getReplicasList()), List.of())
              .withArchive(change.getKeepsObjects() ? 0 : stream.archiveId());
      if (change.getResumePosition() == 0) {
        markLostAbove(moved, change.getEndPosition());
      } else {
        replaceRuns(
            moved,
            divideRunsBetween(moved, change.getEndPosition(), change.getResumePosition()),
            moved.endPosition(),
            change.getKeepsArchive());
      }
    }
  }

  /** Ends the stream at {@code endPosition}, and marks what its runs own above that as lost. */
  void markLostAbove(ClosedStream stream, long endPosition) {
    replaceRuns(
        stream, divideRuns(stream.runs(), endPosition), endPosition, /* keepsArchive= */ false);
  }

  /**
   * The recovery of {@code stream} has found all of its committed blocks, so a lookup may pass the
   * lost runs at its end. The disks of a restored cluster prove no such thing.
   */
  void markLostRunsEmpty(OpenStream stream) {
    if (metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_5)
        && !metadata.precedesClusterRestore(stream.getStreamId())
        && !metadata.reconciling) {
      ClosedStream closed = requireNonNull(metadata.findClosedStream(stream.getStreamId()));
      stream.getTopic().addEmptyLostRuns(closed.runs().stream().filter(Run::lost).toList());
    }
  }

  /** Returns the runs of a stream that ends at {@code endPosition}, with their lost parts. */
  static List<Run> divideRuns(List<Run> sealedRuns, long endPosition) {
    List<Run> runs = new ArrayList<>();
    for (Run run : sealedRuns) {
      long lossStart = Math.max(run.startPosition(), endPosition);
      if (lossStart >= Math.min(run.endPosition(), run.lastRecordPosition())) {
        runs.add(run);
        continue;
      }
      if (lossStart > run.startPosition()) {
        runs.add(sliceRun(run, run.startPosition(), lossStart));
      }
      // Its end counts as a record, so that a cursor below it expires with the run (I2).
      runs.add(
          new Run(
              run.streamId(),
              run.interval(),
              lossStart,
              run.endPosition(),
              /* lastRecordPosition= */ run.endPosition(),
              /* lost= */ true));
    }
    return runs;
  }

  /** Marks all that the runs own between the positions as lost, so a filler may replace it. */
  private static List<Run> divideRunsBetween(
      ClosedStream stream, long afterPosition, long throughPosition) {
    List<Run> runs = new ArrayList<>();
    for (Run run : stream.runs()) {
      long lossStart = Math.max(run.startPosition(), afterPosition);
      long lossEnd = Math.min(run.endPosition(), throughPosition);
      if (run.lost() || lossStart >= lossEnd) {
        runs.add(run);
        continue;
      }
      if (lossStart > run.startPosition()) {
        runs.add(sliceRun(run, run.startPosition(), lossStart));
      }
      runs.add(
          new Run(
              run.streamId(),
              run.interval(),
              lossStart,
              lossEnd,
              /* lastRecordPosition= */ lossEnd,
              /* lost= */ true));
      if (lossEnd < run.endPosition()) {
        runs.add(sliceRun(run, lossEnd, run.endPosition()));
      }
    }
    return runs;
  }

  private static Run sliceRun(Run run, long startPosition, long endPosition) {
    return new Run(
        run.streamId(), run.interval(), startPosition, endPosition, run.lastRecordPosition());
  }

  private void replaceRuns(
      ClosedStream stream, List<Run> runs, long endPosition, boolean keepsArchive) {
    Topic topic = requireNonNull(metadata.findTopic(stream.topicId()));
    stream.runs().forEach(topic.runIndex::remove);
    runs.forEach(topic.runIndex::add);
    editor.raiseLossEpoch(topic);
    runs.stream()
        .filter(run -> run.lost() && !stream.runs().contains(run))
        .forEach(run -> topic.producerScopes.addLostRun(run, topic.lossEpoch));
    ClosedStream divided =
        stream.withClosure(
            endPosition, List.copyOf(runs), topic.lossEpoch, stream.replicaListVersion() + 1);
    if (keepsArchive) {
      metadata.getArchiveLedger().abandonUpload(topic, stream.streamId(), metadata.elapsedNanos);
      // A released stream has no copy that could report its size again.
      editor.updateStream(divided.withSize(stream.sizeBytes(), stream.idleNanos(), divided.runs()));
    } else {
      metadata.getArchiveLedger().discardObjects(topic, stream, metadata.elapsedNanos);
      editor.updateStream(divided.withArchive(0));
    }
  }

  /** Raises every counter above the values that the lost log entries can have used. */
  void startReconciliation(long electionNumber) {
    // The same entry has started an epoch, unless a release without epochs wrote it.
    long floor =
        metadata.epochId != 0
            ? metadata.lastStreamNumber
            : Math.max(electionNumber, (metadata.lossFloor >> TERM_SHIFT) + 1) << TERM_SHIFT;
    metadata.lossFloor = floor;
    metadata.lastStreamNumber = floor;
    metadata.lastOperationId = floor;
    metadata.reconciling = true;
    // A lost entry may have completed an upload, so its objects must not be deleted.
    metadata.getArchiveLedger().uploadsByStreamId.clear();
    new BackupChanges(metadata, editor).applyLossOfEntries();
    for (Topic topic : metadata.getTopics()) {
      topic.lossEpoch = floor;
      // A lost entry may have deleted or moved any copy, so each has to confirm its closure again.
      for (ClosedStream stream : List.copyOf(topic.getClosedStreams())) {
        ClosedStream unconfirmed =
            stream.withClosure(stream.endPosition(), stream.runs(), floor, floor);
        // A released stream has no copy that could report its size again.
        topic.putClosedStream(
            metadata.getFeatureVersion().isAtLeast(FeatureVersion.V0_4)
                ? unconfirmed.withSize(stream.sizeBytes(), stream.idleNanos(), stream.runs())
                : unconfirmed);
      }
    }
  }
}
