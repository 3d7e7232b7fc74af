package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.OwnershipMarkers;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Marker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends the open streams of one topic so that each key keeps a prefix of its history. It holds their
 * metadata from the start of a round. Their leaders report later, and at different times.
 */
final class TopicCut {
  private static final long OPEN_END = Long.MAX_VALUE;

  private record CutStream(long streamId, List<Run> runs, long openElapsedNanos) {}

  private final long topicId;
  private final long lossEpoch;
  private final List<CutStream> streams = new ArrayList<>();
  private final Map<Long, Long> endsByStreamId = new HashMap<>();
  private final Map<Long, OwnershipMarkers> markersByStreamId = new HashMap<>();

  TopicCut(Topic topic) {
    topicId = topic.getTopicId();
    lossEpoch = topic.getLossEpoch();
    for (OpenStream stream : topic.getOpenStreams()) {
      List<Run> runs = new ArrayList<>(stream.getSealedRuns());
      stream
          .getOwnershipStarts()
          .forEach(
              start ->
                  runs.add(
                      new Run(
                          stream.getStreamId(),
                          start.interval(),
                          start.value(),
                          OPEN_END,
                          OPEN_END)));
      if (!runs.isEmpty()) {
        streams.add(new CutStream(stream.getStreamId(), runs, stream.getOpenElapsedNanos()));
      }
    }
  }

  List<Long> listStreamIds() {
    return streams.stream().map(CutStream::streamId).toList();
  }

  /** Returns the position through which each key is included. Each stream needs a report. */
  IntervalMap<Long> computePositions(Map<Long, BackupJob.Stream> reportsByStreamId) {
    for (CutStream stream : streams) {
      BackupJob.Stream report = requireNonNull(reportsByStreamId.get(stream.streamId()));
      endsByStreamId.put(stream.streamId(), report.getThroughPosition());
      markersByStreamId.put(stream.streamId(), report.getMarkers());
    }
    IntervalMap<Long> cut = new IntervalMap<>();
    for (boolean changed = true; changed; ) {
      changed = false;
      streams.forEach(stream -> lowerCut(stream, cut));
      for (CutStream stream : streams) {
        changed |= excludeLateOpen(stream, cut);
      }
    }
    return cut;
  }

  /**
   * Follows {@link #computePositions}. The runs may reach above those, where a restore ends them.
   */
  List<ClosedStream> closeStreams(TailIndex tails) {
    return streams.stream()
        .map(stream -> closeStream(stream, tails.getTail(stream.streamId())))
        .toList();
  }

  private ClosedStream closeStream(CutStream stream, BackupTail tail) {
    long lastRecordPosition = Math.min(getEnd(stream), tail.getLastRecordPosition());
    return new ClosedStream(
        stream.streamId(),
        topicId,
        List.of(),
        List.of(),
        /* replicaListVersion= */ 0,
        /* leaderIncarnation= */ 0,
        getEnd(stream),
        stream.runs().stream().map(run -> run.limitLastRecord(lastRecordPosition)).toList(),
        /* closeElapsedNanos= */ 0,
        /* closeWallClockNanos= */ 0,
        lossEpoch,
        TailIndex.computeSizeBytes(tail),
        stream.openElapsedNanos(),
        /* idleNanos= */ 0,
        /* archiveId= */ 0);
  }

  private void lowerCut(CutStream stream, IntervalMap<Long> cut) {
    IntervalMap<Long> unfinishedStarts = new IntervalMap<>();
    for (Run run : stream.runs()) {
      if (run.endPosition() > getEnd(stream)) {
        lowerKeys(cut, run.interval(), Math.max(run.startPosition(), getEnd(stream)));
        unfinishedStarts.put(run.interval(), run.startPosition());
      }
    }
    // A successor that the metadata lacks may have records from the end marker on.
    for (OwnershipMarkers.Entry end : listMarkers(stream, Marker.Kind.END)) {
      unfinishedStarts.getEntries(getInterval(end)).stream()
          .filter(start -> start.value() < end.getPosition())
          .forEach(start -> lowerKeys(cut, start.interval(), end.getPosition()));
    }
  }

  /**
   * Ends {@code stream} at its first open marker whose keys are not included up to their start, and
   * returns whether it had one. A block's sequences cannot be divided by key, so all its keys must
   * be included. Such a marker was committed after the start of the round.
   */
  private boolean excludeLateOpen(CutStream stream, IntervalMap<Long> cut) {
    Map<Long, IntervalSet> keysByStart = new HashMap<>();
    stream
        .runs()
        .forEach(
            run ->
                keysByStart.merge(
                    run.startPosition(), IntervalSet.of(run.interval()), IntervalSet::union));
    for (OwnershipMarkers.Entry open : listMarkers(stream, Marker.Kind.OPEN)) {
      long startPosition = open.getMarker().getStartPosition();
      boolean isIncluded =
          keysByStart
                  .getOrDefault(startPosition, IntervalSet.EMPTY)
                  .containsAll(IntervalSet.of(getInterval(open)))
              && cut.getEntries(getInterval(open)).stream()
                  .allMatch(part -> part.value() >= startPosition);
      if (!isIncluded && open.getPosition() < getEnd(stream)) {
        endsByStreamId.put(stream.streamId(), open.getPosition());
        return true;
      }
    }
    return false;
  }

  private List<OwnershipMarkers.Entry> listMarkers(CutStream stream, Marker.Kind kind) {
    return requireNonNull(markersByStreamId.get(stream.streamId())).getEntriesList().stream()
        .filter(
            entry -> entry.getMarker().getKind() == kind && entry.getPosition() <= getEnd(stream))
        .toList();
  }

  private long getEnd(CutStream stream) {
    return requireNonNull(endsByStreamId.get(stream.streamId()));
  }

  private static HashInterval getInterval(OwnershipMarkers.Entry entry) {
    return HashInterval.fromProto(entry.getMarker().getInterval());
  }

  private static void lowerKeys(IntervalMap<Long> cut, HashInterval keys, long position) {
    cut.update(keys, OPEN_END, previous -> Math.min(previous, position));
  }
}
