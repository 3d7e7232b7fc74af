package io.rangelog.broker.coordinator.loss;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.SurvivingCopies;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ExpiryBounds;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ScopeRecords;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.metadata.proto.ReplicaRecord;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives from a complete {@link CopyInventory} the changes that rebuild a shard's topics. */
public final class RebuildPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildPlanner.class);

  private final CoordinatorContext services;
  private final ShardMetadata metadata;
  private final List<Integer> brokerIds;
  private final long forgottenPosition;
  private final Map<Long, NavigableMap<Long, StreamCopySummary>> streamsByTopicId = new TreeMap<>();
  private final Map<Long, StreamClosure> closuresByStreamId = new HashMap<>();
  private final Map<Long, List<TopicRecord>> closedRecordsByTopicId = new HashMap<>();
  private final Set<Long> deletedStreamIds = new HashSet<>();
  private final Set<Long> deletedTopicIds = new HashSet<>();
  private final List<Change.Builder> changes = new ArrayList<>();

  /** The topics that the metadata or a broker's copy names. */
  private final Set<Long> localTopicIds = new TreeSet<>();

  private final Map<Long, TopicRecord> recordsByTopicId = new TreeMap<>();
  private final Map<String, Long> topicIdsByName = new HashMap<>();

  private RebuildPlanner(
      CoordinatorContext services, List<Integer> brokerIds, long forgottenPosition) {
    this.services = services;
    this.brokerIds = brokerIds;
    this.metadata = services.metadata();
    this.forgottenPosition = forgottenPosition;
  }

  /**
   * Collects the evidence for all topics of the shard.
   *
   * @param brokerIds whose copies count; at least one
   * @param forgottenPosition the highest position of any stream of the shard
   * @param copiesByStream of the streams that the metadata holds open
   */
  static RebuildPlanner createPlanner(
      CoordinatorContext services,
      CopyInventory inventory,
      Collection<CopyList.Copy> archivedCopies,
      List<Integer> brokerIds,
      long forgottenPosition,
      Map<OpenStream, SurvivingCopies> copiesByStream) {
    long highestPosition =
        archivedCopies.stream()
            .mapToLong(CopyList.Copy::getLastPosition)
            .reduce(forgottenPosition, Math::max);
    RebuildPlanner planner = new RebuildPlanner(services, brokerIds, highestPosition);
    for (Topic topic : services.metadata().getTopics()) {
      Map<Long, StreamCopySummary> streams = planner.getStreams(topic.getTopicId());
      for (OpenStream stream : topic.getOpenStreams()) {
        StreamCopySummary evidence = new StreamCopySummary(stream.getStreamId(), stream);
        SurvivingCopies copies = copiesByStream.get(stream);
        if (copies != null) {
          evidence.setMaxCommittedPosition(copies.getMaxCommittedPosition());
        }
        streams.put(stream.getStreamId(), evidence);
      }
    }
    for (int brokerId : brokerIds) {
      inventory.getPages(brokerId).forEach(page -> planner.addPage(brokerId, page));
    }
    planner.localTopicIds.addAll(planner.streamsByTopicId.keySet());
    planner.addPage(
        StreamCopySummary.ARCHIVE_HOLDER_ID,
        CopyList.newBuilder().addAllCopies(archivedCopies).build());
    planner.streamsByTopicId.values().stream()
        .flatMap(streams -> streams.values().stream())
        .forEach(StreamCopySummary::trimCopiesWithoutMarkers);
    planner.assignNames();
    return planner;
  }

  /** Takes a position through which the backup has the stream, so that it was committed. */
  void setBackedUpPosition(long streamId, long position) {
    streamsByTopicId.values().stream()
        .flatMap(streams -> Stream.ofNullable(streams.get(streamId)))
        .forEach(stream -> stream.setBackedUpPosition(position));
  }

  private NavigableMap<Long, StreamCopySummary> getStreams(long topicId) {
    return streamsByTopicId.computeIfAbsent(topicId, _ -> new TreeMap<>());
  }

  private void addPage(int brokerId, CopyList page) {
    deletedStreamIds.addAll(page.getDeletedStreamIdsList());
    deletedTopicIds.addAll(page.getDeletedTopicIdsList());
    for (CopyList.Copy copy : page.getCopiesList()) {
      StreamDescriptor stream = copy.getStream();
      boolean isForgotten = stream.getStreamId() >= metadata.getFirstForgottenStreamId();
      if (!isForgotten && metadata.findOpenStream(stream.getStreamId()) == null) {
        closuresByStreamId.merge(
            stream.getStreamId(),
            copy.getClosure(),
            (first, second) -> first.getLossEpoch() >= second.getLossEpoch() ? first : second);
        if (stream.hasTopic() && metadata.findClosedStream(stream.getStreamId()) != null) {
          closedRecordsByTopicId
              .computeIfAbsent(stream.getTopicId(), _ -> new ArrayList<>())
              .add(stream.getTopic());
        }
      } else if (!isForgotten || stream.hasTopic()) {
        // Earlier releases stored no topic record.
        getStreams(stream.getTopicId())
            .computeIfAbsent(stream.getStreamId(), id -> new StreamCopySummary(id, null))
            .addCopy(brokerId, copy);
      }
    }
  }

  /** A name is free only after a deletion, so only its topic with the latest stream can exist. */
  private void assignNames() {
    for (long topicId : streamsByTopicId.keySet()) {
      TopicRecord record = selectRecord(topicId);
      recordsByTopicId.put(topicId, record);
      topicIdsByName.merge(
          record.getName(),
          topicId,
          (first, second) -> getLastStreamId(first) > getLastStreamId(second) ? first : second);
    }
  }

  /**
   * Returns the names of the topics that only the archive knows to have been deleted and created
   * again. Disks that were restored on purpose look the same, so no rebuild may delete them.
   */
  List<String> listReplacedTopicNames() {
    return localTopicIds.stream()
        .filter(topicId -> !deletedTopicIds.contains(topicId))
        .map(topicId -> requireNonNull(recordsByTopicId.get(topicId)).getName())
        .filter(name -> !deletedTopicIds.contains(topicIdsByName.get(name)))
        .filter(name -> !localTopicIds.contains(topicIdsByName.get(name)))
        .distinct()
        .toList();
  }

  /**
   * Returns the changes in the order in which they must apply. It may be called once.
   *
   * @param backedUpTopics those of a restore point that is later than the surviving log, by ID
   */
  List<Change.Builder> planChanges(Map<Long, TopicRecord> backedUpTopics) {
    backedUpTopics.forEach(this::addTopicWithoutCopies);
    Set<Long> liveTopicIds = new HashSet<>(topicIdsByName.values());
    liveTopicIds.removeAll(deletedTopicIds);
    for (Topic topic : metadata.getTopics()) {
      if (!liveTopicIds.contains(topic.getTopicId())) {
        LOG.warn("Deleting topic {}, whose deletion was in a lost log entry", topic.getName());
        changes.add(
            Change.newBuilder()
                .setDeleteTopic(Change.DeleteTopic.newBuilder().setTopicId(topic.getTopicId())));
      }
    }
    recordsByTopicId.forEach(
        (topicId, record) -> {
          if (liveTopicIds.contains(topicId) && !isReopened(metadata.findTopic(topicId))) {
            planTopic(topicId, record);
          }
        });
    return changes;
  }

  /** No copy and no manifest names a topic whose streams were empty in the restore point. */
  private void addTopicWithoutCopies(long topicId, TopicRecord record) {
    Long namesakeId = topicIdsByName.get(record.getName());
    if (!recordsByTopicId.containsKey(topicId)
        && !deletedTopicIds.contains(topicId)
        && metadata.getDeletedTopics().stream().noneMatch(topic -> topic.getTopicId() == topicId)
        // A topic that only the backup knows must not replace one of the disks.
        && (namesakeId == null || deletedTopicIds.contains(namesakeId))) {
      recordsByTopicId.put(topicId, record);
      topicIdsByName.put(record.getName(), topicId);
    }
  }

  private long getLastStreamId(long topicId) {
    NavigableMap<Long, StreamCopySummary> streams = getStreams(topicId);
    return streams.isEmpty() ? Long.MIN_VALUE : streams.lastKey();
  }

  /** Returns whether an earlier coordinator has finished the topic. */
  private boolean isReopened(@Nullable Topic topic) {
    return topic != null
        && !topic.getOpenStreams().isEmpty()
        && topic.getOpenStreams().stream()
            .allMatch(stream -> stream.getStreamId() > metadata.getLossFloorId());
  }

  /** Combines the latest settings with the latest complete lists of scope changes and cuts. */
  private TopicRecord selectRecord(long topicId) {
    List<TopicRecord> records =
        Stream.of(
                Stream.ofNullable(metadata.findTopic(topicId))
                    .map(
                        topic -> topic.createRecord(metadata.getFeatureVersion(), IntervalSet.ALL)),
                closedRecordsByTopicId.getOrDefault(topicId, List.of()).stream(),
                getStreams(topicId).values().stream()
                    .flatMap(StreamCopySummary::listDescriptors)
                    .filter(StreamDescriptor::hasTopic)
                    .map(StreamDescriptor::getTopic))
            .flatMap(Function.identity())
            .toList();
    TopicRecord.Builder record =
        selectLatest(records, Comparator.comparingLong(TopicRecord::getSettingsVersion)).toBuilder()
            .setHistory(
                selectLatest(records, Comparator.comparingInt(each -> each.getHistory().size()))
                    .getHistory());
    ScopeRecords.combineChanges(records, record);
    return record.build();
  }

  private static TopicRecord selectLatest(
      List<TopicRecord> records, Comparator<TopicRecord> order) {
    return records.stream().max(order).orElseThrow();
  }

  private void planTopic(long topicId, TopicRecord record) {
    Topic topic = metadata.findTopic(topicId);
    Map<Long, StreamCopySummary> streams = getStreams(topicId);
    IntervalMap<Long> knownEnds = new IntervalMap<>();
    knownEnds.put(HashInterval.ALL, 0L);
    IntervalMap<Long> lastOwnerIds = new IntervalMap<>(knownEnds);
    Change.ReopenTopic.Builder reopening =
        Change.ReopenTopic.newBuilder().setTopicId(topicId).setForgottenPosition(forgottenPosition);
    if (topic != null) {
      topic.getClosedStreams().forEach(this::restoreLostRuns);
      knownEnds = topic.getSealedHistoryEnds();
      topic.getActiveRuns().forEach(run -> lastOwnerIds.put(run.interval(), run.value()));
    }
    Stream.concat(
            Stream.ofNullable(topic)
                .flatMap(known -> known.getClosedStreams().stream())
                .map(ClosedStream::streamId),
            // A stream without records is deleted at any age, so it must raise no floor.
            streams.values().stream()
                .filter(StreamCopySummary::hasRecords)
                .map(StreamCopySummary::getStreamId))
        .filter(deletedStreamIds::contains)
        .distinct()
        .forEach(reopening::addExpiredStreamIds);
    changes.add(
        Change.newBuilder()
            .setRestoreTopic(
                Change.RestoreTopic.newBuilder().setTopicId(topicId).setTopic(record)));
    List<Run> runs = new HistoryBuilder(streams, knownEnds).buildRuns().reversed();
    runs.forEach(run -> lastOwnerIds.put(run.interval(), run.streamId()));
    Map<Long, List<Run>> runsByStreamId =
        runs.stream().collect(Collectors.groupingBy(Run::streamId));
    for (StreamCopySummary stream :
        streams.values().stream()
            .sorted(Comparator.comparingLong(StreamCopySummary::getEndPosition))
            .toList()) {
      List<Run> streamRuns = runsByStreamId.getOrDefault(stream.getStreamId(), List.of());
      addUnprovenTails(reopening, stream, streamRuns);
      if (!stream.isForgotten()) {
        reopening.addOpenStreams(createAdoption(topicId, stream, streamRuns));
      } else if (!streamRuns.isEmpty() || !stream.hasRecords()) {
        changes.add(
            Change.newBuilder().setAdoptStream(createAdoption(topicId, stream, streamRuns)));
      } else {
        LOG.warn(
            "Stream {} of topic {} is not rebuilt, and its files are kept",
            Long.toHexString(stream.getStreamId()),
            record.getName());
      }
    }
    addSuccessors(reopening, streams, lastOwnerIds);
    addExpiryBounds(reopening, record, streams, runs);
    changes.add(Change.newBuilder().setReopenTopic(reopening));
  }

  /** A forgotten recovery may have closed the stream anywhere above its committed position. */
  private static void addUnprovenTails(
      Change.ReopenTopic.Builder reopening, StreamCopySummary stream, List<Run> runs) {
    long unprovenStart = stream.computeUnprovenStart();
    runs.forEach(run -> addUnprovenTail(reopening, run, unprovenStart, run.endPosition()));
    for (Run run : stream.listSealedRuns()) {
      addUnprovenTail(
          reopening, run, unprovenStart, Math.min(run.endPosition(), stream.getEndPosition()));
    }
  }

  private static void addUnprovenTail(
      Change.ReopenTopic.Builder reopening, Run run, long unprovenStart, long endPosition) {
    long startPosition = Math.max(run.startPosition(), unprovenStart);
    if (endPosition > startPosition) {
      reopening
          .addUnprovenTailsBuilder()
          .setInterval(run.interval().toProto())
          .setStartPosition(startPosition)
          .setEndPosition(endPosition);
    }
  }

  /**
   * Retention deletes the oldest streams first, so nothing has expired above the start of a key's
   * last run if its stream is still open. {@code runs} has the earliest first.
   */
  private void addExpiryBounds(
      Change.ReopenTopic.Builder reopening,
      TopicRecord record,
      Map<Long, StreamCopySummary> streams,
      List<Run> runs) {
    long topicBound =
        ExpiryBounds.computeBound(
            record, Math.max(forgottenPosition, services.loop().getWallClockNanos()));
    IntervalMap<Long> bounds = new IntervalMap<>();
    bounds.put(HashInterval.ALL, topicBound);
    Map<Long, IntervalMap<Long>> openStartsByStreamId = new HashMap<>();
    for (Run run : runs) {
      bounds.put(run.interval(), topicBound);
      if (!deletedStreamIds.contains(run.streamId())) {
        openStartsByStreamId
            .computeIfAbsent(run.streamId(), id -> requireNonNull(streams.get(id)).getOpenStarts())
            .getEntries(run.interval())
            .stream()
            .filter(start -> start.value() == run.startPosition())
            .forEach(start -> bounds.put(start.interval(), Math.min(topicBound, start.value())));
      }
    }
    for (IntervalMap.Entry<Long> bound : bounds.getEntries()) {
      if (bound.value() > 0) {
        reopening
            .addExpiryBoundsBuilder()
            .setInterval(bound.interval().toProto())
            .setPosition(bound.value());
      }
    }
  }

  /** A filler block would otherwise hide a loss whose log entry is lost. */
  private void restoreLostRuns(ClosedStream stream) {
    StreamClosure closure =
        closuresByStreamId.getOrDefault(stream.streamId(), StreamClosure.getDefaultInstance());
    long listVersion = stream.replicaListVersion();
    for (SealedRun lost : closure.getRunsList()) {
      if (lost.getLost()
          && stream.runs().stream()
              .anyMatch(
                  run ->
                      !run.lost()
                          && run.interval().overlaps(HashInterval.fromProto(lost.getInterval()))
                          && run.startPosition() <= lost.getStartPosition()
                          && lost.getEndPosition() <= run.endPosition())
          && lost.getEndPosition() <= closure.getEndPosition()) {
        changes.add(
            Change.newBuilder()
                .setTruncateStream(
                    Change.TruncateStream.newBuilder()
                        .setStreamId(stream.streamId())
                        .setExpectedReplicaListVersion(listVersion++)
                        .setEndPosition(lost.getStartPosition())
                        .setResumePosition(lost.getEndPosition())
                        .addAllReplicas(ReplicaId.toProtos(stream.replicas()))));
      }
    }
  }

  private Change.AdoptStream createAdoption(
      long topicId, StreamCopySummary stream, List<Run> runs) {
    Change.AdoptStream.Builder adoption =
        Change.AdoptStream.newBuilder()
            .setTopicId(topicId)
            .setStreamId(stream.getStreamId())
            .addAllReplicas(selectReplicas(stream))
            .setEndPosition(stream.getEndPosition())
            .setLastRecordPosition(stream.getLastRecordPosition());
    for (Run run : runs) {
      adoption
          .addRunsBuilder()
          .setInterval(run.interval().toProto())
          .setStartPosition(run.startPosition())
          .setEndPosition(run.endPosition())
          .setLastRecordPosition(run.lastRecordPosition())
          .setLost(run.lost());
    }
    return adoption.build();
  }

  /** The holders of each key's last run continue it, since they have its producer state. */
  private void addSuccessors(
      Change.ReopenTopic.Builder reopening,
      Map<Long, StreamCopySummary> streams,
      IntervalMap<Long> lastOwnerIds) {
    Map<Long, Change.ReopenTopic.Successor.Builder> successorsByOwnerId = new HashMap<>();
    for (IntervalMap.Entry<Long> owner : lastOwnerIds.getEntries()) {
      successorsByOwnerId
          .computeIfAbsent(
              owner.value(),
              ownerId -> {
                StreamCopySummary stream =
                    streams.getOrDefault(ownerId, new StreamCopySummary(ownerId, null));
                return reopening
                    .addSuccessorsBuilder()
                    .setMembers(selectMembers(stream))
                    .addAllSourceBrokerIds(stream.listBrokerIds(services.brokers()));
              })
          .addIntervals(owner.interval().toProto());
    }
  }

  /**
   * A stream keeps its list, unless a lost repair has moved its longest copy. The lost disks in
   * that list explain why no majority holds it.
   */
  private List<ReplicaRecord> selectReplicas(StreamCopySummary stream) {
    List<ReplicaId> replicas = stream.listReplicas();
    List<Integer> replicaIds = ReplicaId.getBrokerIds(replicas);
    return services.brokers().areRegistered(replicaIds) && stream.hasLongestCopyOn(replicaIds)
        ? ReplicaId.toProtos(replicas)
        : selectMembers(stream).getReplicasList();
  }

  /** Returns a replica set that starts with the longest copies, or with any listed broker. */
  private NewStream selectMembers(StreamCopySummary stream) {
    BrokerTracker brokers = services.brokers();
    List<Integer> requiredIds =
        stream.listHolderIds().stream().limit(brokers.getView().getReplicationFactor()).toList();
    if (requiredIds.isEmpty()) {
      requiredIds = List.of(brokerIds.get(services.loop().getRandom().nextInt(brokerIds.size())));
    }
    return brokers.createMembers(
        brokers
            .createSelector()
            .selectReplicas(requiredIds, stream.listBrokerIds(brokers), List.of()));
  }
}
