package io.rangelog.simulator.loss;

import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StorageObserver;
import io.rangelog.storage.RecoveredStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Where each record was appended, and how much of each stream each broker holds. */
final class DiskLedger implements StorageObserver {
  /** A lost run of a closure, which a disk first stored at {@code firstNanos}. */
  private record LostRun(SealedRun run, long firstNanos) {
    boolean hasGivenUp(StoredRecord stored) {
      return stored.appendNanos() < firstNanos
          && stored.position() > run.getStartPosition()
          && stored.position() <= run.getEndPosition()
          && HashInterval.fromProto(run.getInterval()).contains(stored.record().getKeyHash());
    }
  }

  /** One broker's append of a block with records. */
  private record Append(long afterPosition, long lastPosition, long nanos) {}

  private final History history;
  private final LongSupplier clock;
  private final LongPredicate isArchived;
  private final Map<SentRecord, List<StoredRecord>> appearancesByRecord = new HashMap<>();
  private final Map<Integer, Map<Long, Long>> heldPositionsByBrokerId = new HashMap<>();
  private final Map<Integer, Map<Long, StoredStream>> metadataByBrokerId = new HashMap<>();
  private final Map<Long, Long> deletedEndsByStreamId = new HashMap<>();
  private final Map<Long, Long> topicIdsByStreamId = new HashMap<>();
  private final Map<Long, Map<SealedRun, LostRun>> lostRunsByTopicId = new HashMap<>();
  private final Map<Long, List<Append>> appendsByStreamId = new HashMap<>();
  private final Map<Long, Long> deletedClosuresByStreamId = new HashMap<>();
  private long latestStreamId;

  DiskLedger(History history, LongSupplier clock) {
    this(history, clock, _ -> false);
  }

  DiskLedger(History history, LongSupplier clock, LongPredicate isArchived) {
    this.isArchived = isArchived;
    this.history = history;
    this.clock = clock;
  }

  /** Returns the appearances of {@code record} in the order of their first append. */
  List<StoredRecord> getAppearances(SentRecord record) {
    return appearancesByRecord.getOrDefault(record, List.of());
  }

  /** Returns the broker's last position of each stream, by stream ID. */
  Map<Long, Long> getHeldPositions(int brokerId) {
    return heldPositionsByBrokerId.computeIfAbsent(brokerId, _ -> new HashMap<>());
  }

  /** Returns the lowest closed end of each stream that the brokers' disks store, by stream ID. */
  Map<Long, Long> getClosedEnds(List<Integer> brokerIds) {
    Map<Long, Long> endsByStreamId = new HashMap<>();
    for (int brokerId : brokerIds) {
      for (StoredStream metadata : getMetadata(brokerId).values()) {
        StreamDescriptor stream = metadata.getStream();
        if (metadata.hasClosure()) {
          endsByStreamId.merge(
              stream.getStreamId(), metadata.getClosure().getEndPosition(), Math::min);
        }
        if (stream.hasPredecessor()) {
          StreamDescriptor.Predecessor predecessor = stream.getPredecessor();
          endsByStreamId.merge(predecessor.getStreamId(), predecessor.getEndPosition(), Math::min);
        }
      }
    }
    return endsByStreamId;
  }

  /**
   * Returns the lowest closed end of each stream of which a copy was deleted since the last call,
   * by stream ID.
   */
  Map<Long, Long> takeDeletedClosures() {
    Map<Long, Long> endsByStreamId = new HashMap<>(deletedClosuresByStreamId);
    deletedClosuresByStreamId.clear();
    return endsByStreamId;
  }

  /** Returns the times at which a new lost run covered {@code stored}. */
  LongStream listGiveUpNanos(StoredRecord stored) {
    return lostRunsByTopicId
        .getOrDefault(topicIdsByStreamId.get(stored.streamId()), Map.of())
        .values()
        .stream()
        .filter(lost -> lost.hasGivenUp(stored))
        .mapToLong(LostRun::firstNanos);
  }

  /** Returns whether the broker has a copy of the stream that got the latest record. */
  boolean holdsLatestStream(int brokerId) {
    return getHeldPositions(brokerId).containsKey(latestStreamId);
  }

  /** Returns whether a broker has appended a copy of {@code stored} between the two times. */
  boolean wasCopiedBetween(StoredRecord stored, long afterNanos, long beforeNanos) {
    return appendsByStreamId.getOrDefault(stored.streamId(), List.of()).stream()
        .filter(append -> append.nanos() > afterNanos && append.nanos() < beforeNanos)
        .anyMatch(
            append ->
                append.afterPosition() < stored.position()
                    && stored.position() <= append.lastPosition());
  }

  void addAppearance(SentRecord record, long streamId, long position) {
    List<StoredRecord> appearances =
        appearancesByRecord.computeIfAbsent(record, _ -> new ArrayList<>(1));
    if (appearances.stream()
        .noneMatch(known -> known.streamId() == streamId && known.position() == position)) {
      appearances.add(new StoredRecord(record, streamId, position, clock.getAsLong()));
      latestStreamId = streamId;
    }
  }

  @Override
  public void recordRecovery(int brokerId, List<RecoveredStream> recoveredStreams) {
    Map<Long, Long> positions = getHeldPositions(brokerId);
    positions.clear();
    recoveredStreams.forEach(stream -> positions.put(stream.streamId(), stream.lastPosition()));
    getMetadata(brokerId).clear();
    recoveredStreams.forEach(
        stream -> recordMetadata(brokerId, stream.streamId(), stream.metadata().toByteArray()));
  }

  @Override
  public void recordMetadata(int brokerId, long streamId, byte[] metadata) {
    StoredStream stored = Messages.parse(StoredStream.parser(), metadata);
    getMetadata(brokerId).put(streamId, stored);
    long topicId = stored.getStream().getTopicId();
    if (topicId != 0) {
      topicIdsByStreamId.put(streamId, topicId);
    }
    for (SealedRun run : stored.getClosure().getRunsList()) {
      if (run.getLost()) {
        lostRunsByTopicId
            .computeIfAbsent(topicId, _ -> new HashMap<>())
            .putIfAbsent(run, new LostRun(run, clock.getAsLong()));
      }
    }
  }

  @Override
  public void recordAppend(int brokerId, Block encoded) {
    getHeldPositions(brokerId).put(encoded.getStreamId(), encoded.getLastPosition());
    if (encoded.getRecordCount() > 0) {
      appendsByStreamId
          .computeIfAbsent(encoded.getStreamId(), _ -> new ArrayList<>())
          .add(
              new Append(
                  encoded.getPreviousPosition(), encoded.getLastPosition(), clock.getAsLong()));
    }
    RecordView view = new RecordView();
    WireReader records = encoded.readRecords(0, encoded.getRecordCount());
    for (int index = 0; index < encoded.getRecordCount(); index++) {
      view.read(records);
      if (history.getPipelineRecords().isPipelineRecord(view)) {
        history.getPipelineRecords().recordAppend(view, encoded.getRecordPosition(index));
        continue;
      }
      addAppearance(
          history.getRecordByValue(view.getArray(), view.getValueOffset(), view.getValueLength()),
          encoded.getStreamId(),
          encoded.getRecordPosition(index));
    }
  }

  /** A running broker syncs what it has appended, and a restart reports what it has found. */
  @Override
  public void recordDurable(int brokerId, long streamId, long position) {}

  @Override
  public void recordDelete(int brokerId, long streamId) {
    getHeldPositions(brokerId).remove(streamId);
    StoredStream metadata = getMetadata(brokerId).remove(streamId);
    if (metadata != null && metadata.hasClosure()) {
      deletedClosuresByStreamId.merge(streamId, metadata.getClosure().getEndPosition(), Math::min);
    }
    if (metadata != null && isArchived.test(streamId)) {
      // The archive has the records below the first lost run.
      long endPosition =
          metadata.getClosure().getRunsList().stream()
              .filter(SealedRun::getLost)
              .mapToLong(SealedRun::getStartPosition)
              .reduce(metadata.getClosure().getEndPosition(), Math::min);
      deletedEndsByStreamId.merge(streamId, endPosition, Math::max);
    }
  }

  /** A restore from the archive has kept {@code stored}, of which no broker has a copy. */
  void recordRestore(StoredRecord stored) {
    deletedEndsByStreamId.merge(stored.streamId(), stored.position(), Math::max);
  }

  /**
   * Returns the end of each stream that has been archived so far, by stream ID. {@code closedEnds}
   * has the streams that are still on a disk.
   */
  Map<Long, Long> collectArchivedEnds(Map<Long, Long> closedEnds) {
    closedEnds.forEach(
        (streamId, endPosition) -> {
          if (isArchived.test(streamId)) {
            deletedEndsByStreamId.merge(streamId, endPosition, Math::max);
          }
        });
    return Map.copyOf(deletedEndsByStreamId);
  }

  private Map<Long, StoredStream> getMetadata(int brokerId) {
    return metadataByBrokerId.computeIfAbsent(brokerId, _ -> new HashMap<>());
  }
}
