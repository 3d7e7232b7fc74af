package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.ShardIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Makes the last lost runs of a rebuild stand for every record that it may have lost. */
final class RebuildLosses {
  private final ShardMetadata metadata;
  private final StreamEditor editor;
  private final Topic topic;

  /** The lost runs of earlier incidents. */
  private final Set<Run> knownLostRuns;

  RebuildLosses(ShardMetadata metadata, StreamEditor editor, Topic topic, List<Run> knownLostRuns) {
    this.metadata = metadata;
    this.editor = editor;
    this.topic = topic;
    this.knownLostRuns = Set.copyOf(knownLostRuns);
  }

  /**
   * Removes the streams of the epochs in which the topic has had no record, and lowers {@code
   * knownEnds} so that their positions become gaps. Restored machines look rebooted, so they
   * recover each stream before the restore is declared, and its empty successor spans the lost
   * period. Machines that are restored with their memory start no epoch, so after an undetected
   * restore, all streams since the last used one are removed.
   */
  void removeStreamsOfIdleEpochs(IntervalMap<Long> knownEnds) {
    long lastUsedNumber =
        topic.getClosedStreams().stream()
            .filter(
                stream ->
                    stream.computeLastRecordPosition() > 0
                        || stream.runs().stream().anyMatch(run -> run.startPosition() == 0))
            .mapToLong(stream -> ShardIds.getLocalId(stream.streamId()))
            .max()
            .orElse(0);
    Long idleEpochStart = metadata.skippedStreamNumbers.higherKey(lastUsedNumber);
    if (idleEpochStart == null) {
      return;
    }
    long lastRetainedNumber =
        metadata.restoreUndetected
            ? lastUsedNumber
            : metadata.skippedStreamNumbers.getOrDefault(idleEpochStart, 0L);
    List<ClosedStream> idleStreams =
        topic.getClosedStreams().stream()
            .filter(stream -> ShardIds.getLocalId(stream.streamId()) > lastRetainedNumber)
            .toList();
    ClosedStreamChanges history =
        new ClosedStreamChanges(metadata, editor, editor.getWallClockNanos());
    idleStreams.forEach(stream -> history.removeStream(topic, stream));
    IntervalMap<Long> retainedEnds = new IntervalMap<>(topic.floors);
    for (Run run : topic.getSealedRuns()) {
      retainedEnds.update(run.interval(), 0L, end -> Math.max(end, run.endPosition()));
    }
    for (ClosedStream stream : idleStreams) {
      for (Run run : stream.runs()) {
        for (IntervalMap.Entry<Long> end : retainedEnds.getEntries(run.interval())) {
          lowerPositions(knownEnds, end.interval(), end.value());
        }
      }
    }
  }

  /**
   * Ends the runs at the topic's last record after an undetected restore, and lowers {@code
   * knownEnds} to it. Brokers that resume from a snapshot of their processes continue their
   * streams, so a marker may have extended any run across the lost period.
   */
  void trimRunsAfterLastRecord(IntervalMap<Long> knownEnds) {
    if (!metadata.restoreUndetected) {
      return;
    }
    long lastRecordPosition =
        Stream.concat(
                topic.floors.getEntries().stream().map(IntervalMap.Entry::value),
                topic.getSealedRuns().stream()
                    .map(run -> Math.min(run.endPosition(), run.lastRecordPosition())))
            .reduce(0L, Math::max);
    for (ClosedStream stream : List.copyOf(topic.getClosedStreams())) {
      List<Run> runs =
          stream.runs().stream()
              .filter(run -> run.startPosition() < lastRecordPosition)
              .map(run -> run.limitEnd(lastRecordPosition))
              .toList();
      if (!runs.equals(stream.runs())) {
        stream.runs().forEach(topic.runIndex::remove);
        runs.forEach(topic.runIndex::add);
        editor.updateStream(
            stream
                .withClosure(
                    stream.endPosition(), runs, topic.lossEpoch, stream.replicaListVersion() + 1)
                // A released stream has no copy that could report its size again.
                .withSize(stream.sizeBytes(), stream.idleNanos(), runs));
      }
    }
    lowerPositions(knownEnds, HashInterval.ALL, lastRecordPosition);
  }

  /**
   * Gives each lost run that ends at {@code lossEnd} a tail from its keys' first loss on. That may
   * also be the loss of a closed stream for which the keys have not been recovered yet.
   */
  void extendLastLostRuns(long lossEnd) {
    IntervalMap<Long> firstLosses = new IntervalMap<>();
    topic
        .producerScopes
        .removePendingChanges()
        .forEach(
            change ->
                lowerPositions(
                    firstLosses,
                    HashInterval.fromProto(change.getInterval()),
                    change.getLossPosition()));
    List<Run> lostRuns =
        topic.getLostRuns().stream().filter(run -> !knownLostRuns.contains(run)).toList();
    for (Run run : lostRuns) {
      lowerPositions(firstLosses, run.interval(), topic.getUnprovenStart(run, run.startPosition()));
    }
    List<Snapshot.Run> tails = new ArrayList<>();
    for (Run run : lostRuns) {
      long firstLoss =
          firstLosses.getEntries(run.interval()).stream()
              .mapToLong(IntervalMap.Entry::value)
              .reduce(run.startPosition(), Math::min);
      if (run.endPosition() == lossEnd
          && firstLoss < topic.getUnprovenStart(run, run.startPosition())) {
        tails.add(
            Snapshot.Run.newBuilder()
                .setInterval(run.interval().toProto())
                .setStartPosition(firstLoss)
                .setEndPosition(run.startPosition())
                .build());
      }
    }
    topic.addUnprovenTails(tails);
  }

  private static void lowerPositions(
      IntervalMap<Long> positions, HashInterval interval, long maxPosition) {
    positions.update(interval, maxPosition, position -> Math.min(position, maxPosition));
  }
}
