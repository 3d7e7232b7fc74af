package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.ProducerSnapshot;
import io.rangelog.broker.proto.ProducerImport;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Has the leaders of a restored topic load its producer state, until a majority holds it. */
public final class ProducerImportDriver {
  /** A leader runs each job once, so a new ID repeats one that has failed. */
  private static final int INTERVALS_PER_JOB = 3;

  private final CoordinatorContext services;
  private final Map<Long, List<Long>> recentStreamIdsByTopicId = new HashMap<>();
  private long intervalCount;

  public ProducerImportDriver(CoordinatorContext services) {
    this.services = services;
  }

  public void onInterval() {
    intervalCount++;
    services
        .metadata()
        .getArchiveLedger()
        .getProducerImports()
        .forEach(
            (topicId, opening) -> {
              Topic topic = services.metadata().findTopic(topicId);
              if (topic == null
                  || topic.getPendingOperations().stream().noneMatch(PendingOperation::hasOpen)) {
                services
                    .proposer()
                    .propose(
                        Change.newBuilder()
                            .setBackup(BackupChange.newBuilder().setFinishProducerImport(topicId)));
              } else {
                sendCommands(topic, opening.getProducerSnapshotsList(), opening.getStartPosition());
              }
            });
  }

  /** Returns, for all keys, the position through which {@code snapshots} have their records. */
  static IntervalMap<Long> computeCoverage(List<ProducerSnapshot> snapshots) {
    IntervalMap<Long> covered = new IntervalMap<>();
    covered.put(HashInterval.ALL, 0L);
    snapshots.stream()
        .flatMap(snapshot -> snapshot.getCoveredPositionsList().stream())
        .forEach(
            each -> covered.put(HashInterval.fromProto(each.getInterval()), each.getPosition()));
    return covered;
  }

  /** The lost run of the restore ends at {@code endPosition}. */
  private void sendCommands(Topic topic, List<ProducerSnapshot> snapshots, long endPosition) {
    IntervalMap<Long> covered = computeCoverage(snapshots);
    List<ClosedStream> recentStreams =
        recentStreamIdsByTopicId
            .computeIfAbsent(
                topic.getTopicId(),
                _ -> listStreamIds(topic, PositionMaps.findMinPosition(covered)))
            .stream()
            .map(services.metadata()::findClosedStream)
            .filter(Objects::nonNull)
            .toList();
    for (OpenStream stream : topic.getOpenStreams()) {
      IntervalSet opening = SnapshotIndex.getOpeningKeys(stream);
      if (opening.isEmpty()) {
        continue;
      }
      ProducerImport.Builder request = ProducerImport.newBuilder();
      snapshots.stream()
          .filter(
              snapshot ->
                  !PositionMaps.restrictPositions(
                          PositionMaps.decodePositions(snapshot.getCoveredPositionsList()), opening)
                      .isEmpty())
          .forEach(snapshot -> request.addAllSnapshotExtents(snapshot.getExtentsList()));
      IntervalSet keys =
          opening
              .subtract(SnapshotIndex.getRebuildingKeys(topic))
              .subtract(findExpiredKeys(topic, covered));
      keys.forEach(
          interval ->
              request
                  .addStartPositionsBuilder()
                  .setInterval(interval.toProto())
                  .setPosition(endPosition));
      IntervalMap<Long> positions = PositionMaps.restrictPositions(covered, keys);
      recentStreams.forEach(
          recent -> describeSource(recent, positions).ifPresent(request::addSources));
      sendCommand(stream, request);
    }
  }

  private List<Long> listStreamIds(Topic topic, long minEndPosition) {
    return topic.getClosedStreams().stream()
        .filter(stream -> stream.endPosition() > minEndPosition)
        .map(ClosedStream::streamId)
        .filter(services.metadata().getArchiveLedger().getGenerations()::isInherited)
        .toList();
  }

  /** Such keys have completed an Open since the restore, so their replicas have their state. */
  private static IntervalSet findExpiredKeys(Topic topic, IntervalMap<Long> covered) {
    return IntervalSet.copyOf(
        topic.getFloors().stream()
            .flatMap(
                floor ->
                    covered.getEntries(floor.interval()).stream()
                        .filter(each -> each.value() < floor.value()))
            .map(IntervalMap.Entry::interval)
            .toList());
  }

  /** Returns the span of {@code stream} that has records above {@code positions}, if any. */
  private static Optional<ProducerScope.Source> describeSource(
      ClosedStream stream, IntervalMap<Long> positions) {
    return stream.runs().stream()
        .filter(run -> !run.lost())
        .flatMap(
            run ->
                positions.getEntries(run.interval()).stream()
                    .map(covered -> Math.max(covered.value(), run.startPosition()))
                    .filter(
                        position ->
                            position < Math.min(run.endPosition(), run.lastRecordPosition())))
        .min(Long::compare)
        .filter(position -> position < stream.endPosition())
        .map(
            position ->
                ProducerScope.Source.newBuilder()
                    .setStreamId(stream.streamId())
                    .setArchiveId(stream.archiveId())
                    .setStartPosition(position)
                    .setEndPosition(stream.endPosition())
                    .build());
  }

  private void sendCommand(OpenStream stream, ProducerImport.Builder request) {
    StreamCommand.Builder command = StreamCommand.newBuilder();
    command
        .getStreamBuilder()
        .setStreamId(stream.getStreamId())
        .setTopicId(stream.getTopic().getTopicId())
        .addAllArchiveGenerations(services.metadata().getArchiveLedger().getLaterGenerations());
    command
        .getArchiveBuilder()
        .setAction(StreamCommand.Archive.Action.IMPORT_PRODUCERS)
        .setJobId(intervalCount / INTERVALS_PER_JOB)
        .setProducerImport(request);
    services.sender().sendCommand(stream.getLeaderId(), command.build());
  }
}
