package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ProducerSnapshot;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.cursor.PositionMaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One attempt at a restore point: the shard's state at its start, and what the brokers add to it.
 */
final class BackupRound {
  // A longer backlog is shared with the uploads to the archive, which start with the oldest.
  private static final int MAX_CLOSED_STREAMS_PER_JOB = 256;
  private static final long MAX_CLOSED_BYTES_PER_JOB = 256 << 20;

  /**
   * Further streams have their small parts merged in later rounds, so that this one stays short.
   * The unit is the size limit of a small part.
   */
  private static final long MAX_MERGED_PARTS_PER_JOB = 128;

  private final CoordinatorContext services;
  private final TailIndex tails;
  private final RestorePoint.Builder point;
  private final List<TopicCut> cuts = new ArrayList<>();
  private final List<ClosedStream> unarchivedStreams;
  private final Map<Integer, BackupJob.Builder> jobsByBrokerId = new TreeMap<>();
  private final Map<Long, BackupJob.Stream> reportsByStreamId = new HashMap<>();
  private final int smallPartBytes;
  private final Set<Long> mergedStreamIds = new HashSet<>();
  private final Map<Integer, Long> mergedBytesByBrokerId = new HashMap<>();
  private final Set<Long> incompleteTopicIds = new HashSet<>();

  /**
   * The metadata must include every command that was committed before the last snapshot ended.
   *
   * @param smallPartBytes the size up to which parts are merged, or 0
   */
  BackupRound(
      CoordinatorContext services,
      RestorePoint.Builder point,
      PointBase base,
      TailIndex tails,
      Function<Topic, SnapshotIndex> snapshots,
      int smallPartBytes) {
    this.smallPartBytes = smallPartBytes;
    this.services = services;
    this.tails = tails;
    this.point = point.setShard(SnapshotEncoder.exportCounters(services.metadata()));
    point.getChangedIndexBuilder().addAllDeletions(base.listNewDeletions());
    services.metadata().getTopics().forEach(topic -> addTopic(topic, base, snapshots.apply(topic)));
    unarchivedStreams = base.listUnarchivedStreams();
    requestClosedStreams();
    Set<Long> neededIds = new HashSet<>();
    cuts.forEach(cut -> neededIds.addAll(cut.listStreamIds()));
    unarchivedStreams.forEach(stream -> neededIds.add(stream.streamId()));
    tails.removeTails(tail -> !neededIds.contains(tail.getStreamId()));
  }

  Map<Integer, BackupJob.Builder> getJobsByBrokerId() {
    return jobsByBrokerId;
  }

  void addResult(BackupJob result) {
    for (BackupJob.Stream stream : result.getStreamsList()) {
      if (mergedStreamIds.contains(stream.getTail().getStreamId())) {
        tails.replaceParts(stream.getTail());
      } else {
        tails.addTail(stream.getTail());
      }
      if (stream.hasMarkers()
          && TailIndex.getEndPosition(stream.getTail()) >= stream.getThroughPosition()) {
        reportsByStreamId.put(stream.getTail().getStreamId(), stream);
      }
    }
  }

  /** Returns the point without its times and its base. A topic that lacks some part is marked. */
  RestorePoint.Builder finishPoint() {
    unarchivedStreams.stream()
        .filter(stream -> !isBackedUp(stream))
        .forEach(stream -> incompleteTopicIds.add(stream.topicId()));
    for (int index = 0; index < cuts.size(); index++) {
      TopicCut cut = cuts.get(index);
      RestorePoint.Topic.Builder topic = point.getTopicsBuilder(index);
      if (incompleteTopicIds.contains(topic.getHeader().getTopicId())
          || !reportsByStreamId.keySet().containsAll(cut.listStreamIds())) {
        // A rebuild takes an unlisted stream for one that was given up.
        cut.listStreamIds()
            .forEach(
                id ->
                    topic
                        .addChangedStreamsBuilder()
                        .setStreamId(id)
                        .setEndPosition(TailIndex.getEndPosition(tails.getTail(id)))
                        .setLossEpoch(topic.getHeader().getLossEpoch()));
        topic.setIsIncomplete(true);
      } else {
        topic
            .addAllCut(PositionMaps.encodePositions(cut.computePositions(reportsByStreamId)))
            .addAllChangedStreams(encodeStreams(cut.closeStreams(tails)));
      }
    }
    return point;
  }

  private void addTopic(Topic topic, PointBase base, SnapshotIndex snapshots) {
    snapshots.dropIfScopesChanged();
    if (!snapshots.isSufficient()) {
      incompleteTopicIds.add(topic.getTopicId());
    }
    point
        .addTopicsBuilder()
        .setHeader(SnapshotEncoder.exportHeader(topic))
        .addAllProducerSnapshots(snapshots.listSnapshots())
        .addAllChangedStreams(encodeStreams(base.listChangedStreams(topic)))
        .addAllDeletedStreamIds(base.listDeletedStreamIds(topic));
    cuts.add(new TopicCut(topic));
    boolean takesSnapshots = snapshots.startSnapshotsIfDue(services.getElapsedNanos());
    Map<Integer, ProducerSnapshot.Builder> snapshotsByBrokerId = new HashMap<>();
    for (long streamId : cuts.getLast().listStreamIds()) {
      OpenStream stream = requireNonNull(services.metadata().findOpenStream(streamId));
      int leaderId = stream.getLeaderId();
      if (!isAlive(leaderId)
          || services.brokers().getIncarnation(leaderId) != stream.getLeaderIncarnation()) {
        continue;
      }
      getJob(leaderId).addStreamsBuilder().setTail(createRequest(streamId, leaderId));
      for (HashInterval keys :
          takesSnapshots ? snapshots.selectKeys(stream) : List.<HashInterval>of()) {
        snapshotsByBrokerId
            .computeIfAbsent(
                leaderId,
                id -> getJob(id).addProducerSnapshotsBuilder().setTopicId(topic.getTopicId()))
            .addCoveredPositionsBuilder()
            .setInterval(keys.toProto());
      }
    }
  }

  /** Returns the empty tail that the leader of an open stream is to fill. */
  private BackupTail createRequest(long streamId, int leaderId) {
    BackupTail continuation = tails.createContinuation(streamId, /* lossEpoch= */ 0);
    Optional<BackupTail> smallParts =
        mergedBytesByBrokerId.getOrDefault(leaderId, 0L) < MAX_MERGED_PARTS_PER_JOB * smallPartBytes
            ? tails.findSmallParts(streamId, smallPartBytes)
            : Optional.empty();
    if (smallParts.isEmpty()) {
      return continuation;
    }
    mergedStreamIds.add(streamId);
    mergedBytesByBrokerId.merge(leaderId, TailIndex.computeSizeBytes(smallParts.get()), Long::sum);
    return smallParts.get().toBuilder().clearParts().build();
  }

  private void requestClosedStreams() {
    Map<Integer, Long> bytesByBrokerId = new HashMap<>();
    for (ClosedStream stream : unarchivedStreams.reversed()) {
      BackupTail continuation =
          tails.createContinuation(stream.streamId(), TailIndex.getLossEpoch(stream));
      List<Integer> holderIds = services.brokers().listHolderIds(stream);
      List<Integer> brokerIds =
          (holderIds.isEmpty() ? ReplicaId.getBrokerIds(stream.replicas()) : holderIds)
              .stream()
                  .filter(
                      id ->
                          isAlive(id)
                              && bytesByBrokerId.getOrDefault(id, 0L) < MAX_CLOSED_BYTES_PER_JOB)
                  .toList();
      if (!isBackedUp(stream) && !brokerIds.isEmpty()) {
        int brokerId = brokerIds.get(services.loop().getRandom().nextInt(brokerIds.size()));
        long missingBytes =
            stream.sizeBytes() - TailIndex.computeSizeBytes(tails.getTail(stream.streamId()));
        bytesByBrokerId.merge(
            brokerId,
            Math.max(missingBytes, MAX_CLOSED_BYTES_PER_JOB / MAX_CLOSED_STREAMS_PER_JOB),
            Long::sum);
        getJob(brokerId)
            .addStreamsBuilder()
            .setTail(continuation)
            .setThroughPosition(stream.endPosition());
      }
    }
  }

  private boolean isBackedUp(ClosedStream stream) {
    return TailIndex.getEndPosition(tails.getTail(stream.streamId())) >= stream.endPosition();
  }

  private boolean isAlive(int brokerId) {
    return services.brokers().getView().isAlive(brokerId);
  }

  private BackupJob.Builder getJob(int brokerId) {
    return jobsByBrokerId.computeIfAbsent(brokerId, _ -> BackupJob.newBuilder());
  }

  private static List<Snapshot.ClosedStream> encodeStreams(List<ClosedStream> streams) {
    return Messages.parse(Snapshot.Topic.parser(), SnapshotEncoder.encodeStreams(streams))
        .getClosedStreamsList();
  }
}
