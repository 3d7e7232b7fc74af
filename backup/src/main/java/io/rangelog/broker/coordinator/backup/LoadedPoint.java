package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.cursor.PositionMaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A restore point with its base.
 *
 * @param streamsByExtent the encoded closed streams of the base, which take less memory than
 *     messages
 */
record LoadedPoint(
    String key,
    RestorePoint point,
    TailIndex tails,
    List<ArchiveDeletion> deletions,
    Map<BackupExtent, byte[]> streamsByExtent) {
  ArchiveGenerations getGenerations() {
    return new ArchiveGenerations(point.getShard().getArchive().getLaterGenerationsList());
  }

  /** Parses one extent at a time, because a topic may have millions of streams. */
  Stream<Snapshot.ClosedStream> listStreams(RestorePoint.Topic topic) {
    Set<Long> outdatedIds = new HashSet<>(topic.getDeletedStreamIdsList());
    topic.getChangedStreamsList().forEach(stream -> outdatedIds.add(stream.getStreamId()));
    return Stream.concat(
        topic.getBaseStreamsList().stream()
            .map(extent -> requireNonNull(streamsByExtent.get(extent)))
            .map(bytes -> Messages.parse(Snapshot.Topic.parser(), bytes))
            .flatMap(part -> part.getClosedStreamsList().stream())
            .filter(stream -> !outdatedIds.contains(stream.getStreamId())),
        topic.getChangedStreamsList().stream());
  }

  List<RestorePoint.Topic> listTopics(Set<Long> topicIds) {
    return point.getTopicsList().stream()
        .filter(topic -> topicIds.contains(topic.getHeader().getTopicId()))
        .toList();
  }

  List<BackupTail> listTails(RestorePoint.Topic topic) {
    return listStreams(topic)
        .filter(stream -> stream.getArchiveId() == 0)
        .map(stream -> tails.getTail(stream.getStreamId()))
        .filter(tail -> tail.getStreamId() != 0)
        .toList();
  }

  /**
   * Returns this point with the topics {@code topicIds} as {@code earlier} has them, if it does.
   */
  LoadedPoint replaceTopics(Set<Long> topicIds, LoadedPoint earlier) {
    TailIndex newTails = new TailIndex();
    tails.listTails().forEach(newTails::addTail);
    Set<Long> replacedIds =
        listTopics(topicIds).stream()
            .flatMap(topic -> listTails(topic).stream())
            .map(BackupTail::getStreamId)
            .collect(Collectors.toSet());
    newTails.removeTails(tail -> replacedIds.contains(tail.getStreamId()));
    RestorePoint.Builder newPoint = point.toBuilder().clearTopics();
    point.getTopicsList().stream()
        .filter(topic -> !topicIds.contains(topic.getHeader().getTopicId()))
        .forEach(newPoint::addTopics);
    Map<BackupExtent, byte[]> newStreams = new HashMap<>(streamsByExtent);
    for (RestorePoint.Topic topic : earlier.listTopics(topicIds)) {
      newPoint.addTopics(topic);
      earlier.listTails(topic).forEach(newTails::addTail);
      topic
          .getBaseStreamsList()
          .forEach(
              extent ->
                  newStreams.put(extent, requireNonNull(earlier.streamsByExtent.get(extent))));
    }
    List<ArchiveDeletion> newDeletions =
        Stream.concat(
                deletions.stream().filter(each -> !topicIds.contains(each.getTopicId())),
                earlier.deletions.stream().filter(each -> topicIds.contains(each.getTopicId())))
            .toList();
    return new LoadedPoint(key, newPoint.build(), newTails, newDeletions, newStreams);
  }

  /** Returns the floor that the expiry of {@code run} sets, or 0 if it has no record. */
  static long computeFloor(Snapshot.Run run) {
    long floor = Math.min(run.getEndPosition(), run.getLastRecordPosition());
    return floor > run.getStartPosition() ? floor : 0;
  }

  /** Returns this point as it would be after the expiry of the listed streams. */
  LoadedPoint expireStreams(Function<Long, List<Snapshot.ClosedStream>> streamsOfTopicId) {
    RestorePoint.Builder newPoint = point.toBuilder();
    List<ArchiveDeletion> newDeletions = new ArrayList<>(deletions);
    for (RestorePoint.Topic.Builder topic : newPoint.getTopicsBuilderList()) {
      Snapshot.Topic.Builder header = topic.getHeaderBuilder();
      IntervalMap<Long> floors = PositionMaps.decodePositions(header.getFloorsList());
      Set<Long> expiredIds = new HashSet<>();
      for (Snapshot.ClosedStream stream : streamsOfTopicId.apply(header.getTopicId())) {
        expiredIds.add(stream.getStreamId());
        topic.addDeletedStreamIds(stream.getStreamId());
        for (Snapshot.Run run : stream.getRunsList()) {
          long floor = computeFloor(run);
          if (floor > 0) {
            floors.update(
                HashInterval.fromProto(run.getInterval()),
                0L,
                previous -> Math.max(previous, floor));
          }
        }
        newDeletions.add(
            ArchiveDeletion.newBuilder()
                .setStreamId(stream.getStreamId())
                .setArchiveId(stream.getArchiveId())
                .setTopicName(header.getName())
                .setTopicId(header.getTopicId())
                .build());
      }
      if (!expiredIds.isEmpty()) {
        header.clearFloors().addAllFloors(PositionMaps.encodePositions(floors));
        List<Snapshot.ClosedStream> changedStreams =
            topic.getChangedStreamsList().stream()
                .filter(stream -> !expiredIds.contains(stream.getStreamId()))
                .toList();
        topic.clearChangedStreams().addAllChangedStreams(changedStreams);
      }
    }
    return new LoadedPoint(key, newPoint.build(), tails, newDeletions, streamsByExtent);
  }
}
