package io.rangelog.broker.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.metadata.proto.RecoveryLog;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ranges, streams and sealed history of one topic. */
public final class Topic {
  /** Every stream command repeats the cuts of a {@link TopicRecord}. */
  private static final int MAX_RECORDED_CUT_COUNT = 64;

  /** About 3 KiB per stream command. */
  private static final int MAX_RECORDED_LOST_RUN_COUNT = 64;

  private final String name;
  private final long topicId;
  private final long createKey;
  private final int createdRangeCount;
  private final SealLog sealLog;

  TopicSettings settings;
  long settingsVersion;
  long earlierExpiredPosition;
  RecoveryLog recoveryLog = RecoveryLogs.createLog(0);
  long lossEpoch;
  TopicHistory history = TopicHistory.INITIAL;
  boolean rebuildUnacknowledged;
  long acknowledgedOperationId;
  final ProducerIdRemapping producerScopes = new ProducerIdRemapping();
  final TreeMap<Long, Range> rangesByFirst = new TreeMap<>(Long::compareUnsigned);
  final TreeMap<Long, OpenStream> openStreams = new TreeMap<>();
  final LinkedHashMap<Long, ClosedStream> closedStreams = new LinkedHashMap<>();
  final IntervalMap<Long> floors = new IntervalMap<>();
  final IntervalMap<Long> expiryBounds = new IntervalMap<>();
  final List<Snapshot.Run> unprovenTails = new ArrayList<>(0);
  final List<Snapshot.Run> emptyLostRuns = new ArrayList<>(0);
  final LinkedHashMap<Long, ForcedRequest> forcedRequests = new LinkedHashMap<>();

  // Derived from the streams, and therefore not part of a snapshot.
  final IntervalMap<Long> ownerStreamIds = new IntervalMap<>();
  final IntervalMap<Boolean> pendingIntervals = new IntervalMap<>();
  final RunIndex runIndex = new RunIndex();
  long changeCount;
  private final Map<Integer, List<OpenStream>> openStreamsByBrokerId = HashMap.newHashMap(3);
  private final List<Run> lostRuns = new ArrayList<>();
  private long closedSizeBytes;
  private long archivedSizeBytes;
  private long releasedSizeBytes;
  private int archivedStreamCount;
  private int releasedStreamCount;
  private int restoredTailCount;
  private LongConsumer closedStreamListener = _ -> {};

  Topic(
      String name,
      long topicId,
      long createKey,
      TopicSettings settings,
      int createdRangeCount,
      SealLog sealLog) {
    this.name = name;
    this.topicId = topicId;
    this.createKey = createKey;
    this.settings = settings;
    this.createdRangeCount = createdRangeCount;
    this.sealLog = sealLog;
    floors.put(HashInterval.ALL, 0L);
  }

  public String getName() {
    return name;
  }

  public long getTopicId() {
    return topicId;
  }

  /** Returns the idempotency key of the request that created the topic. */
  public long getCreateKey() {
    return createKey;
  }

  public TopicSettings getSettings() {
    return settings;
  }

  /** Returns a value that increases with each change of the settings, and is 0 before the first. */
  public long getSettingsVersion() {
    return settingsVersion;
  }

  /** Returns what the copies of a stream that can own {@code keys} store about the topic. */
  public TopicRecord createRecord(FeatureVersion version, IntervalSet keys) {
    TopicRecord.Builder record = TopicRecord.newBuilder();
    ScopeRecords.writeChanges(producerScopes, keys, version.isAtLeast(FeatureVersion.V0_3), record);
    if (version.isAtLeast(FeatureVersion.V0_4)) {
      addLostRuns(keys, record);
    }
    return record
        .setName(name)
        .setCreateKey(createKey)
        .setCreatedRangeCount(createdRangeCount)
        .setCreationWallClockNanos(sealLog.getStartWallClockNanos())
        .setSettings(settings)
        .setSettingsVersion(settingsVersion)
        .setEarlierExpiredPosition(earlierExpiredPosition)
        .setRecoveryLog(recoveryLog)
        .setHistory(
            history.cuts().size() <= MAX_RECORDED_CUT_COUNT ? history.toBytes() : ByteString.EMPTY)
        .build();
  }

  private void addLostRuns(IntervalSet keys, TopicRecord.Builder record) {
    getLostRuns().reversed().stream()
        .filter(run -> !keys.intersect(IntervalSet.of(run.interval())).isEmpty())
        .limit(MAX_RECORDED_LOST_RUN_COUNT)
        .forEach(
            run ->
                record
                    .addLostRunsBuilder()
                    .setInterval(run.interval().toProto())
                    .setStartPosition(run.startPosition())
                    .setEndPosition(run.endPosition()));
  }

  public long getRetentionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(settings.getRetentionMillis());
  }

  /** Returns a number that increases with each accepted data loss, or 0 if there was none. */
  public long getLossEpoch() {
    return lossEpoch;
  }

  /** Returns whether a rebuild may have reverted the retention, so that nothing may be deleted. */
  public boolean isRebuildUnacknowledged() {
    return rebuildUnacknowledged;
  }

  /** Returns the ID of the last Open whose loss of producer state an operator has acknowledged. */
  public long getAcknowledgedOperationId() {
    return acknowledgedOperationId;
  }

  public ProducerIdRemapping getProducerScopes() {
    return producerScopes;
  }

  public int getCreatedRangeCount() {
    return createdRangeCount;
  }

  public SealLog getSealLog() {
    return sealLog;
  }

  /** Returns a number, local to this process, that grows with each change of the active state. */
  public long getChangeCount() {
    return changeCount;
  }

  public int getRangeCount() {
    return rangesByFirst.size();
  }

  /** Returns the live ranges in hash order. */
  public Collection<Range> getRanges() {
    return Collections.unmodifiableCollection(rangesByFirst.values());
  }

  /** Returns the live ranges that start within {@code interval}, in hash order. */
  public List<Range> getRanges(HashInterval interval) {
    return List.copyOf(getRangeView(interval).values());
  }

  Map<Long, Range> getRangeView(HashInterval interval) {
    return rangesByFirst.subMap(interval.first(), true, interval.last(), true);
  }

  public Range getRangeAt(long hash) {
    return requireNonNull(rangesByFirst.floorEntry(hash)).getValue();
  }

  /** Returns the stream of the active segment that contains {@code hash}. */
  public OpenStream getOwner(long hash) {
    return requireNonNull(openStreams.get(requireNonNull(ownerStreamIds.get(hash))));
  }

  /** Returns the active runs in hash order, each with the ID of its stream. */
  public List<IntervalMap.Entry<Long>> getActiveRuns() {
    return ownerStreamIds.getEntries();
  }

  /**
   * Returns the stream that takes the records of each hash. The source of a handoff keeps taking
   * them after the seal, until its end marker.
   */
  public List<IntervalMap.Entry<OpenStream>> getServingStreams() {
    IntervalMap<OpenStream> streams = new IntervalMap<>();
    for (OpenStream stream : openStreams.values()) {
      stream.getOwnedIntervals().forEach(interval -> streams.put(interval, stream));
      for (PendingOperation operation : stream.getOperations()) {
        OpenStream source = findEndingSource(operation.getOpen());
        if (source != null) {
          streams.put(HashInterval.fromProto(operation.getInterval()), source);
        }
      }
    }
    return streams.getEntries();
  }

  /** Returns the stream whose unconfirmed end marker precedes {@code open}, if there is one. */
  public @Nullable OpenStream findEndingSource(PendingOperation.Open open) {
    OpenStream source = openStreams.get(open.getSourceStreamId());
    return source != null && source.findOperation(open.getEndOperationId()) != null ? source : null;
  }

  /** Returns whether any range of {@code interval} is part of a plan or an unconfirmed Open. */
  public boolean hasPendingOperation(HashInterval interval) {
    return pendingIntervals.get(interval.first()) != null
        || !pendingIntervals.getIntervalAt(interval.first()).contains(interval.last());
  }

  public List<PendingOperation> getPendingOperations() {
    return openStreams.values().stream()
        .flatMap(stream -> stream.getOperations().stream())
        .toList();
  }

  public Collection<OpenStream> getOpenStreams() {
    return Collections.unmodifiableCollection(openStreams.values());
  }

  /** Returns the open streams of which {@code brokerId} is a replica. */
  public List<OpenStream> getOpenStreamsOfBroker(int brokerId) {
    return Collections.unmodifiableList(openStreamsByBrokerId.getOrDefault(brokerId, List.of()));
  }

  /**
   * Returns the open streams with a replica among {@code brokerIds}, in ID order. It visits the
   * brokers or the streams, whichever are fewer.
   */
  public List<OpenStream> listOpenStreamsOfBrokers(Set<Integer> brokerIds) {
    if (openStreams.size() < brokerIds.size()) {
      return openStreams.values().stream()
          .filter(stream -> stream.getBrokerIds().stream().anyMatch(brokerIds::contains))
          .toList();
    }
    return brokerIds.stream()
        .flatMap(brokerId -> getOpenStreamsOfBroker(brokerId).stream())
        .distinct()
        .sorted(Comparator.comparingLong(OpenStream::getStreamId))
        .toList();
  }

  void addOpenStream(OpenStream stream) {
    openStreams.put(stream.getStreamId(), stream);
    for (int brokerId : stream.getBrokerIds()) {
      openStreamsByBrokerId.computeIfAbsent(brokerId, _ -> new ArrayList<>(1)).add(stream);
    }
  }

  void removeOpenStream(OpenStream stream) {
    openStreams.remove(stream.getStreamId());
    for (int brokerId : stream.getBrokerIds()) {
      openStreamsByBrokerId.computeIfPresent(
          brokerId, (_, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
    }
  }

  /** Returns the retained closed streams in the order of closing. */
  public SequencedCollection<ClosedStream> getClosedStreams() {
    return Collections.unmodifiableSequencedCollection(closedStreams.sequencedValues());
  }

  /** Sets what receives the ID of each closed stream, while that is added, changed or removed. */
  public void setClosedStreamListener(LongConsumer listener) {
    closedStreamListener = listener;
  }

  /** Like {@link #getClosedStreams}, without the released ones, which are mostly the oldest. */
  public SequencedCollection<ClosedStream> listStreamsWithCopies() {
    return releasedStreamCount == 0
        ? getClosedStreams()
        : getClosedStreams().reversed().stream()
            .filter(stream -> !stream.isReleased())
            .limit(closedStreams.size() - releasedStreamCount)
            .toList()
            .reversed();
  }

  /** Returns the streams whose blocks are still in the backup from which the topic was restored. */
  public List<ClosedStream> listRestoredTails() {
    return getClosedStreams().reversed().stream()
        .filter(stream -> stream.getArchive().isRestoredTail())
        .limit(restoredTailCount)
        .toList();
  }

  /** Returns a copy of all retained sealed runs, of open and closed streams. */
  public List<Run> getSealedRuns() {
    List<Run> runs = new ArrayList<>();
    closedStreams.values().forEach(stream -> runs.addAll(stream.runs()));
    openStreams.values().forEach(stream -> runs.addAll(stream.sealedRuns));
    return runs;
  }

  /** Returns, for the whole hash space, the position at which the active run starts, or 0. */
  public IntervalMap<Long> getSealedHistoryEnds() {
    IntervalMap<Long> ends = new IntervalMap<>();
    ends.put(HashInterval.ALL, 0L);
    for (OpenStream stream : openStreams.values()) {
      stream.getOwnershipStarts().forEach(start -> ends.put(start.interval(), start.value()));
    }
    return ends;
  }

  /** Returns the retained, closed stream that owns {@code hash} at {@code position}. */
  public @Nullable ClosedStream findClosedOwner(long hash, long position) {
    Location location = locate(new HashInterval(hash, hash), position - 1).getFirst().value();
    return location.position() == position - 1 ? closedStreams.get(location.streamId()) : null;
  }

  /** Returns the retained runs whose records may be lost. */
  public List<Run> getLostRuns() {
    return lostRuns.stream()
        .sorted(Comparator.comparingLong(Run::startPosition).thenComparing(Run::interval))
        .toList();
  }

  /**
   * Returns the lowest of {@code lossPosition} and the starts of the unproven tails that end
   * between it and {@code lostRun}. A forgotten recovery may have discarded such a tail, and its
   * successor may have stored records at the same positions. A tail can also span a rebuild's
   * earlier gaps.
   */
  long getUnprovenStart(Run lostRun, long lossPosition) {
    return unprovenTails.stream()
        .filter(
            tail ->
                lossPosition <= tail.getEndPosition()
                    && tail.getEndPosition() <= lostRun.startPosition()
                    && HashInterval.fromProto(tail.getInterval()).overlaps(lostRun.interval()))
        .mapToLong(Snapshot.Run::getStartPosition)
        .reduce(lossPosition, Math::min);
  }

  /** Adds the tails of a rebuild, and keeps only those that a retained lost run follows. */
  void addUnprovenTails(List<Snapshot.Run> tails) {
    unprovenTails.addAll(tails);
    unprovenTails.removeIf(tail -> lostRuns.stream().noneMatch(run -> precedesRun(tail, run)));
  }

  /**
   * Returns whether {@code lostRun} never had a record, and only reports an earlier loss to the
   * cursors that have passed that.
   */
  public boolean isEmptyLostRun(Run lostRun) {
    return emptyLostRuns.contains(encodeBounds(lostRun));
  }

  /** Also forgets the earlier ones that are no longer retained. */
  void addEmptyLostRuns(List<Run> runs) {
    emptyLostRuns.retainAll(lostRuns.stream().map(Topic::encodeBounds).collect(Collectors.toSet()));
    runs.forEach(run -> emptyLostRuns.add(encodeBounds(run)));
  }

  private static Snapshot.Run encodeBounds(Run run) {
    return Snapshot.Run.newBuilder()
        .setInterval(run.interval().toProto())
        .setStartPosition(run.startPosition())
        .setEndPosition(run.endPosition())
        .build();
  }

  private static boolean precedesRun(Snapshot.Run tail, Run run) {
    return tail.getEndPosition() == run.startPosition()
        && HashInterval.fromProto(tail.getInterval()).overlaps(run.interval());
  }

  /** Returns the known bytes of the closed streams, counting one copy of each. */
  public long getClosedSizeBytes() {
    return closedSizeBytes;
  }

  /** Returns the part of {@link #getClosedSizeBytes} that is archived. */
  public long getArchivedSizeBytes() {
    return archivedSizeBytes;
  }

  /** Returns the part of {@link #getClosedSizeBytes} that exists only in the archive. */
  public long getReleasedSizeBytes() {
    return releasedSizeBytes;
  }

  public int getArchivedStreamCount() {
    return archivedStreamCount;
  }

  public int getReleasedStreamCount() {
    return releasedStreamCount;
  }

  public long getLocalRetentionNanos() {
    return TimeUnit.MILLISECONDS.toNanos(TopicDefaults.getLocalRetentionMillis(settings));
  }

  /** Returns, for the whole hash space, a position at or above each deleted record (I2). */
  public List<IntervalMap.Entry<Long>> getFloors() {
    return floors.getEntries();
  }

  /** Returns the entry of {@link #getFloors} that contains {@code hash}. */
  public IntervalMap.Entry<Long> getFloor(long hash) {
    return new IntervalMap.Entry<>(floors.getIntervalAt(hash), requireNonNull(floors.get(hash)));
  }

  /**
   * Returns the last retained run of {@code hash} that starts below {@code position}. The active
   * run ends at {@code position} for this purpose.
   */
  public @Nullable Run findRunBefore(long hash, long position) {
    OpenStream owner = getOwner(hash);
    long startPosition = requireNonNull(owner.ownershipStarts.get(hash));
    if (position <= startPosition) {
      return runIndex.findRunBefore(hash, position);
    }
    HashInterval interval = owner.ownershipStarts.getIntervalAt(hash);
    return new Run(owner.getStreamId(), interval, startPosition, position, position);
  }

  /** Returns the unfinished and the latest finished forced requests, the oldest first. */
  public Collection<ForcedRequest> getForcedRequests() {
    return Collections.unmodifiableCollection(forcedRequests.values());
  }

  public List<ForcedRequest> getUnfinishedForcedRequests() {
    return forcedRequests.values().stream().filter(Topic::isUnfinished).toList();
  }

  /** Returns false if this topic still has every forced request that it has accepted. */
  public boolean mayHaveEvictedForcedRequests() {
    return forcedRequests.size() >= TopicChanges.MAX_FORCED_REQUEST_COUNT;
  }

  public @Nullable ForcedRequest findForcedRequest(long idempotencyKey) {
    return forcedRequests.get(idempotencyKey);
  }

  /** Returns the locations of the records after {@code position}. They cover {@code interval}. */
  public List<IntervalMap.Entry<Location>> locate(HashInterval interval, long position) {
    IntervalMap<Location> locations = new IntervalMap<>();
    IntervalMap<Long> searchPositions = new IntervalMap<>();
    for (IntervalMap.Entry<Long> floor : floors.getEntries(interval)) {
      if (position != Location.EARLIEST_POSITION && position < floor.value()) {
        locations.put(floor.interval(), new Location(position, 0, true));
      } else {
        searchPositions.put(floor.interval(), Math.max(position, floor.value()));
      }
    }
    for (IntervalMap.Entry<Long> search : searchPositions.getEntries()) {
      for (IntervalMap.Entry<Long> run : ownerStreamIds.getEntries(search.interval())) {
        OpenStream owner = getOwner(run.interval().first());
        for (IntervalMap.Entry<Long> start : owner.ownershipStarts.getEntries(run.interval())) {
          Location active =
              new Location(Math.max(start.value(), search.value()), owner.getStreamId(), false);
          runIndex.locate(start.interval(), search.value(), active, locations);
        }
      }
    }
    return locations.getEntries();
  }

  static boolean isUnfinished(ForcedRequest request) {
    return request.getRemainingCount() > 0 && !request.getAbandoned();
  }

  /** Returns whether {@code interval} consists of whole ranges. */
  boolean isAligned(HashInterval interval) {
    return rangesByFirst.containsKey(interval.first())
        && getRangeAt(interval.last()).interval().last() == interval.last();
  }

  /** Adds or replaces a closed stream. The caller maintains {@link #runIndex}. */
  void putClosedStream(ClosedStream stream) {
    closedStreamListener.accept(stream.streamId());
    ClosedStream previous = closedStreams.put(stream.streamId(), stream);
    if (previous != null) {
      subtractFromTotals(previous);
    }
    addToTotals(stream, 1);
    stream.runs().stream().filter(Run::lost).forEach(lostRuns::add);
  }

  void removeClosedStream(ClosedStream stream) {
    closedStreamListener.accept(stream.streamId());
    closedStreams.remove(stream.streamId());
    subtractFromTotals(stream);
  }

  private void addToTotals(ClosedStream stream, int sign) {
    closedSizeBytes += sign * stream.sizeBytes();
    if (stream.isArchived()) {
      archivedStreamCount += sign;
      archivedSizeBytes += sign * stream.sizeBytes();
    }
    restoredTailCount += stream.getArchive().isRestoredTail() ? sign : 0;
    if (stream.isReleased()) {
      releasedStreamCount += sign;
      releasedSizeBytes += sign * stream.sizeBytes();
    }
  }

  private void subtractFromTotals(ClosedStream stream) {
    addToTotals(stream, -1);
    lostRuns.removeIf(run -> run.streamId() == stream.streamId());
  }

  void putRange(Range range) {
    rangesByFirst.put(range.interval().first(), range);
  }

  void setOwner(HashInterval interval, OpenStream stream, long startPosition) {
    ownerStreamIds.put(interval, stream.getStreamId());
    stream.ownershipStarts.put(interval, startPosition);
  }
}
