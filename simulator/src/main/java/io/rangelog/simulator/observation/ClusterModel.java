package io.rangelog.simulator.observation;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireReader;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The global state that no single broker has: committed metadata, and every copy of every block.
 */
public final class ClusterModel implements StorageObserver {
  private final History history;
  private final LongSupplier clock;
  private final List<ClusterListener> listeners = new ArrayList<>();
  private final Map<Long, TopicView> topics = new LinkedHashMap<>();
  private final Map<Long, StreamModel> streams = new LinkedHashMap<>();
  private final Map<Long, List<StreamModel>> streamsByTopicId = new HashMap<>();
  private final Map<SentRecord, List<Occurrence>> occurrences = new HashMap<>();

  private final Map<Long, TopicView> deletedTopics = new HashMap<>();
  private final Set<Integer> damagedBrokerIds = new HashSet<>();
  private final Map<Integer, Long> diskIdsByBrokerId = new HashMap<>();
  private final Map<Integer, DiskGeneration> diskGenerationsByBrokerId = new HashMap<>();
  private final Map<Long, Long> startNanosByIncarnation = new HashMap<>();
  private final Map<Integer, Boolean> reconcilingByShard = new HashMap<>();
  private final RaftLogs raftLogs = new RaftLogs();

  private boolean fillersAllowed;

  public ClusterModel(History history, LongSupplier clock) {
    this.history = history;
    this.clock = clock;
  }

  public void addListener(ClusterListener listener) {
    listeners.add(listener);
  }

  /** Detaches the invariant checkers, for a test that destroys every copy of a record. */
  public void removeListeners() {
    listeners.clear();
  }

  public void publish(Consumer<ClusterListener> event) {
    for (int i = 0; i < listeners.size(); i++) {
      event.accept(listeners.get(i));
    }
  }

  public History getHistory() {
    return history;
  }

  public RaftLogs getRaftLogs() {
    return raftLogs;
  }

  /**
   * Returns whether the brokers outside {@code brokerIds} hold all committed blocks and entries.
   */
  public boolean hasCopiesOutside(Set<Integer> brokerIds) {
    return raftLogs.hasCopiesOutside(brokerIds)
        && streams.values().stream()
            .allMatch(stream -> stream.isRemoved() || stream.hasCopyOutside(brokerIds));
  }

  public long getNowNanos() {
    return clock.getAsLong();
  }

  public Collection<TopicView> getTopics() {
    return topics.values();
  }

  public TopicView getTopic(long topicId) {
    return Objects.requireNonNull(
        topics.getOrDefault(topicId, deletedTopics.get(topicId)),
        "topic is not in committed metadata");
  }

  public Collection<StreamModel> getStreams() {
    return streams.values();
  }

  public List<StreamModel> findStreams(long topicId) {
    return Collections.unmodifiableList(streamsByTopicId.getOrDefault(topicId, List.of()));
  }

  public StreamModel getStream(long streamId) {
    StreamModel stream = streams.get(streamId);
    if (stream == null) {
      throw new Violation(Property.I1, "stream %d is in use but was never committed", streamId);
    }
    return stream;
  }

  /**
   * One command can create a stream and delete its topic, and the fence of a shard that has lost
   * entries has a stream ID of its own. No broker has a block of either.
   */
  boolean isUnobservedStream(long streamId) {
    return !streams.containsKey(streamId) && (!deletedTopics.isEmpty() || history.isLossAccepted());
  }

  public List<Occurrence> getOccurrences(SentRecord record) {
    return occurrences.getOrDefault(record, List.of());
  }

  public @Nullable Occurrence findValidOccurrence(SentRecord record) {
    for (Occurrence occurrence : getOccurrences(record)) {
      if (occurrence.isValid()) {
        return occurrence;
      }
    }
    return null;
  }

  /** Takes the topic's state after the newest committed command. */
  public void updateTopic(TopicView topic) {
    TopicView previous = topics.put(topic.topicId(), topic);
    if (topic.equals(previous)) {
      return;
    }
    List<Consumer<ClusterListener>> events = new ArrayList<>();
    for (TopicView.Stream metadata : topic.streams()) {
      StreamModel stream =
          streams.computeIfAbsent(
              metadata.streamId(), _ -> createStream(topic.topicId(), metadata));
      TopicView.Stream previousMetadata = stream.getMetadata();
      if (!metadata.equals(previousMetadata)) {
        stream.setMetadata(metadata);
        events.add(listener -> listener.onStreamChange(stream, previousMetadata));
      }
    }
    Set<Long> listedIds =
        topic.streams().stream().map(TopicView.Stream::streamId).collect(Collectors.toSet());
    for (StreamModel stream : findStreams(topic.topicId())) {
      if (!stream.isRemoved() && !listedIds.contains(stream.getStreamId())) {
        stream.markRemoved();
        events.add(listener -> listener.onStreamRemoval(stream));
      }
    }
    events.forEach(this::publish);
    publish(listener -> listener.onTopicChange(topic));
  }

  /** Takes all topics of {@code shard} after its newest committed command. */
  public void updateShard(int shard, List<TopicView> shardTopics) {
    for (TopicView topic : List.copyOf(topics.values())) {
      if (ShardIds.getShard(topic.streams().getFirst().streamId()) == shard
          && shardTopics.stream().noneMatch(other -> other.topicId() == topic.topicId())) {
        topics.remove(topic.topicId());
        deletedTopics.put(topic.topicId(), topic);
        findStreams(topic.topicId()).forEach(StreamModel::markRemoved);
        publish(listener -> listener.onTopicDeletion(topic));
      }
    }
    shardTopics.forEach(this::updateTopic);
  }

  public void recordCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {
    if (isUnobservedStream(command.getStream().getStreamId())) {
      return;
    }
    getStream(command.getStream().getStreamId()).addIncarnations(command.getStream());
    if (command.hasFence()) {
      getStream(command.getStream().getStreamId()).markFenced(getNowNanos());
    }
    publish(listener -> listener.onCommand(coordinatorId, targetBrokerId, command));
  }

  /** Lets a filler replace other blocks, in a run that destroys every copy of them. */
  public void allowFillerBlocks() {
    fillersAllowed = true;
  }

  @Override
  public void recordAppend(int brokerId, Block encoded) {
    StreamModel stream = getStream(encoded.getStreamId());
    long contentHash =
        Hashing.xxh3_64()
            .hashBytesToLong(encoded.getArray(), encoded.getOffset(), encoded.getSizeBytes());
    Map.Entry<Long, BlockModel> known =
        stream.getBlocksByLastPosition().higherEntry(encoded.getPreviousPosition());
    if (encoded.getRecordCount() == 0
        && encoded.readMarkers().isEmpty()
        && (fillersAllowed
            || stream.isGivenUp(encoded.getPreviousPosition(), encoded.getLastPosition()))) {
      stream.getCopy(brokerId).appendedPosition = encoded.getLastPosition();
      return;
    }
    if (known != null && known.getValue().contentHash() != contentHash) {
      throw new Violation(
          Property.REPLICA_AGREEMENT,
          "broker %d appended a second, different block after position %d of %s",
          brokerId,
          encoded.getPreviousPosition(),
          stream);
    }
    BlockModel block = known != null ? known.getValue() : addBlock(stream, encoded, contentHash);
    stream.getCopy(brokerId).appendedPosition = block.lastPosition();
    if (known == null) {
      publish(listener -> listener.onNewBlock(brokerId, stream, block));
    }
    publish(listener -> listener.onAppend(brokerId, stream, block));
  }

  @Override
  public void recordDurable(int brokerId, long streamId, long position) {
    StreamModel.Copy copy = getStream(streamId).getCopy(brokerId);
    // The stream may have been deleted since the sync call.
    copy.durablePosition = Math.min(position, copy.appendedPosition);
    copy.maxDurablePosition = Math.max(copy.maxDurablePosition, position);
  }

  @Override
  public void recordDelete(int brokerId, long streamId) {
    if (isUnobservedStream(streamId)) {
      return;
    }
    StreamModel stream = getStream(streamId);
    publish(listener -> listener.onDelete(brokerId, stream));
    StreamModel.Copy copy = stream.getCopy(brokerId);
    copy.deletedPosition = Math.max(copy.deletedPosition, copy.appendedPosition);
    copy.appendedPosition = 0;
    copy.durablePosition = 0;
  }

  /** An injected fault may have destroyed any of the broker's copies. The broker is down. */
  public void recordDiskLoss(int brokerId) {
    raftLogs.recordDiskLoss(brokerId);
    for (StreamModel stream : streams.values()) {
      StreamModel.Copy copy = stream.getCopy(brokerId);
      copy.lostPosition = Math.max(copy.lostPosition, copy.durablePosition);
      copy.appendedPosition = 0;
      copy.durablePosition = 0;
    }
  }

  @Override
  public void recordDamagedBlock(int brokerId, long streamId, long position) {
    if (!isUnobservedStream(streamId)) {
      getStream(streamId).getCopy(brokerId).damagedAfterPosition = position;
    }
  }

  @Override
  public void recordBlockRepair(int brokerId) {
    publish(listener -> listener.onBlockRepair(brokerId));
  }

  @Override
  public StateLog observeStateLog(int brokerId, String name, StateLog log) {
    return ObservedRaftLog.observeLog(log, name, brokerId, raftLogs);
  }

  @Override
  public void recordProcess(int brokerId, long diskId, DiskGeneration diskGeneration) {
    diskIdsByBrokerId.put(brokerId, diskId);
    diskGenerationsByBrokerId.put(brokerId, diskGeneration);
    startNanosByIncarnation.put(diskGeneration.getIncarnation(), getNowNanos());
  }

  /**
   * Returns whether the broker's latest process provably has every write of {@code incarnation}.
   */
  public boolean isInCurrentDiskGeneration(int brokerId, long incarnation) {
    DiskGeneration diskGeneration = diskGenerationsByBrokerId.get(brokerId);
    return diskGeneration != null && diskGeneration.containsIncarnation(incarnation);
  }

  /** Returns when the process {@code incarnation} opened its storage, or 0 if it never did. */
  public long getStartNanos(long incarnation) {
    return startNanosByIncarnation.getOrDefault(incarnation, 0L);
  }

  /** Returns whether {@code shard} has lost log entries, and has not yet recovered its streams. */
  public boolean isReconciling(int shard) {
    return reconcilingByShard.getOrDefault(shard, false);
  }

  public void setReconciling(int shard, boolean reconciling) {
    reconcilingByShard.put(shard, reconciling);
  }

  /** Returns the disk ID of the broker's latest process, or 0. */
  public long getDiskId(int brokerId) {
    return diskIdsByBrokerId.getOrDefault(brokerId, 0L);
  }

  /** Sets whether injected damage may make a restart of the broker find less than it synced. */
  public void setDiskDamaged(int brokerId, boolean damaged) {
    if (damaged) {
      damagedBrokerIds.add(brokerId);
    } else {
      damagedBrokerIds.remove(brokerId);
    }
  }

  @Override
  public void recordRecovery(int brokerId, List<RecoveredStream> recoveredStreams) {
    if (damagedBrokerIds.contains(brokerId)) {
      recordDiskLoss(brokerId);
    }
    if (recoveredStreams.stream().anyMatch(RecoveredStream::damaged)) {
      publish(listener -> listener.onDamagedRecovery(brokerId));
    }
    for (RecoveredStream recovered : recoveredStreams) {
      StreamModel stream = streams.get(recovered.streamId());
      if (stream != null && recovered.damaged()) {
        stream.getCopy(brokerId).damaged = true;
      }
    }
    Map<Long, Long> positions =
        recoveredStreams.stream()
            .collect(Collectors.toMap(RecoveredStream::streamId, RecoveredStream::lastPosition));
    for (StreamModel stream : streams.values()) {
      long position = positions.getOrDefault(stream.getStreamId(), 0L);
      if (position < stream.getDurablePosition(brokerId)) {
        publish(listener -> listener.onDurableSuffixLost(brokerId, stream, position));
      }
      stream.getCopy(brokerId).appendedPosition = position;
      recordDurable(brokerId, stream.getStreamId(), position);
    }
  }

  private StreamModel createStream(long topicId, TopicView.Stream metadata) {
    StreamModel stream = new StreamModel(topicId, metadata);
    streamsByTopicId.computeIfAbsent(topicId, _ -> new ArrayList<>()).add(stream);
    return stream;
  }

  private BlockModel addBlock(StreamModel stream, Block encoded, long contentHash) {
    List<Occurrence> blockOccurrences = new ArrayList<>();
    RecordView view = new RecordView();
    WireReader records = encoded.readRecords(0, encoded.getRecordCount());
    for (int index = 0; index < encoded.getRecordCount(); index++) {
      view.read(records);
      SentRecord record = resolveRecord(view);
      if (record == null) {
        history.getPipelineRecords().recordAppend(view, encoded.getRecordPosition(index));
        continue;
      }
      Occurrence occurrence = new Occurrence(record, stream, encoded.getRecordPosition(index));
      blockOccurrences.add(occurrence);
      occurrences.computeIfAbsent(record, _ -> new ArrayList<>(1)).add(occurrence);
    }
    BlockModel block =
        new BlockModel(
            encoded.getPreviousPosition(),
            encoded.getLastPosition(),
            getNowNanos(),
            contentHash,
            blockOccurrences,
            encoded.readMarkers());
    stream.addBlock(block);
    return block;
  }

  /** Returns null for a record of the pipeline, which has a checker of its own. */
  @Nullable SentRecord resolveRecord(RecordView view) {
    return history.getPipelineRecords().isPipelineRecord(view)
        ? null
        : history.getRecordByValue(view.getArray(), view.getValueOffset(), view.getValueLength());
  }
}
