package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.metadata.RecoveryLogs;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ScopeRecords;
import io.rangelog.broker.metadata.proto.RecoveryLog;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides where the streams of one topic end, and which runs they keep above the sealed history
 * that the metadata knows. The runs do not overlap (I1), whatever the copies say.
 */
final class HistoryBuilder {
  /** An empty run and its successor start together, and the successor has the higher stream ID. */
  private static final Comparator<Run> LATEST_FIRST =
      Comparator.comparingLong(Run::startPosition).thenComparingLong(Run::streamId).reversed();

  private final Map<Long, StreamCopySummary> streamsById;
  private final IntervalMap<Long> knownEnds;

  /** {@code knownEnds} has, for each hash, the position at which the known history ends. */
  HistoryBuilder(Map<Long, StreamCopySummary> streamsById, IntervalMap<Long> knownEnds) {
    this.streamsById = streamsById;
    this.knownEnds = knownEnds;
  }

  /** Limits the ends of the streams, and returns their runs, the latest first. */
  List<Run> buildRuns() {
    Collection<StreamCopySummary> streams = streamsById.values();
    streams.stream().flatMap(StreamCopySummary::listDescriptors).forEach(this::applyDescriptor);
    limitUndecidedEnds(streams.stream().flatMap(each -> each.listSpans().stream()).toList());
    List<Run> runs = new ArrayList<>();
    IntervalMap<Long> nextStarts = createNextStarts();
    for (Run run :
        selectUnknownRuns(streams.stream().flatMap(each -> each.listRuns().stream()).toList())) {
      for (IntervalMap.Entry<Long> next : nextStarts.getEntries(run.interval())) {
        if (next.value() > run.startPosition()) {
          runs.add(sliceRun(run, next.interval(), Math.min(run.endPosition(), next.value())));
        }
      }
      nextStarts.put(run.interval(), run.startPosition());
    }
    return runs;
  }

  private void applyDescriptor(StreamDescriptor descriptor) {
    StreamCopySummary predecessor = streamsById.get(descriptor.getPredecessor().getStreamId());
    if (predecessor != null && descriptor.hasPredecessor()) {
      predecessor.limitEnd(descriptor.getPredecessor().getEndPosition());
    }
    StreamCopySummary stream = getStream(descriptor.getStreamId());
    TopicRecord topic = descriptor.getTopic();
    for (RecoveryLog.Entry recovery : topic.getRecoveryLog().getEntriesList()) {
      StreamCopySummary recovered = streamsById.get(recovery.getStreamId());
      if (recovered != null) {
        recovered.limitEnd(recovery.getEndPosition());
      }
    }
    // Without the masks of its producer IDs, the retries of its records would be stored again.
    if (stream.isForgotten() && !ScopeRecords.hasChanges(topic)) {
      stream.limitEnd(0);
    }
  }

  /**
   * If a later run does not continue a stream's span, a recovery may have closed that stream, at an
   * unknown end. The records above that end were never acknowledged, and the later run may have
   * their retries, so the stream keeps only what is known to be committed. That includes the whole
   * span if the later run's stream knows that there was no such recovery.
   */
  private void limitUndecidedEnds(List<Run> spans) {
    Set<Long> startPositions = new HashSet<>();
    spans.forEach(span -> startPositions.add(span.startPosition()));
    knownEnds.getEntries().forEach(end -> startPositions.add(end.value()));
    Map<Long, Long> provenEndsByStreamId = new HashMap<>();
    Map<Long, Long> unprovenEndsByStreamId = new HashMap<>();
    IntervalMap<Run> nextSpans = new IntervalMap<>();
    for (Run span : selectUnknownRuns(spans)) {
      StreamCopySummary stream = getStream(span.streamId());
      long endPosition = Math.min(span.endPosition(), stream.getEndPosition());
      for (IntervalMap.Entry<Run> next : nextSpans.getEntries(span.interval())) {
        if (stream.hasUndecidedEnd() && next.value().startPosition() != endPosition) {
          (isHandedOff(stream, endPosition, next.value())
                  ? provenEndsByStreamId
                  : unprovenEndsByStreamId)
              .merge(span.streamId(), endPosition, Math::max);
        }
      }
      nextSpans.put(span.interval(), span);
    }
    unprovenEndsByStreamId.forEach(
        (streamId, endPosition) -> {
          StreamCopySummary stream = getStream(streamId);
          long committedPosition =
              Math.max(
                  stream.computeCommittedPosition(startPositions),
                  provenEndsByStreamId.getOrDefault(streamId, 0L));
          if (committedPosition < endPosition) {
            stream.limitEnd(committedPosition);
          }
        });
  }

  /**
   * Returns whether a committed end marker at or above {@code endPosition} has ended a span of
   * {@code stream}. Without a recovery, nothing else lets {@code next} own those keys.
   */
  private boolean isHandedOff(StreamCopySummary stream, long endPosition, Run next) {
    return stream.hasMarkers()
        && endPosition < next.startPosition()
        && RecoveryLogs.excludesRecovery(
            getStream(next.streamId()).getRecoveryLog(), stream.getStreamId());
  }

  /** Returns the parts of {@code runs} that start at or above the known history, latest first. */
  private List<Run> selectUnknownRuns(List<Run> runs) {
    List<Run> selected = new ArrayList<>();
    for (Run run : runs) {
      knownEnds.getEntries(run.interval()).stream()
          .filter(end -> run.startPosition() >= end.value())
          .forEach(end -> selected.add(sliceRun(run, end.interval(), run.endPosition())));
    }
    selected.sort(LATEST_FIRST);
    return selected;
  }

  private StreamCopySummary getStream(long streamId) {
    return Objects.requireNonNull(streamsById.get(streamId));
  }

  private static IntervalMap<Long> createNextStarts() {
    IntervalMap<Long> nextStarts = new IntervalMap<>();
    nextStarts.put(HashInterval.ALL, StreamCopySummary.OPEN_END);
    return nextStarts;
  }

  private static Run sliceRun(Run run, HashInterval interval, long endPosition) {
    return new Run(
        run.streamId(),
        interval,
        run.startPosition(),
        endPosition,
        run.lastRecordPosition(),
        run.lost());
  }
}
