package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Consumer;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.MovableConsumer;
import io.rangelog.client.consume.TimelineForkedException;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the keys of a worker's current assignment, and tracks what was polled and committed. A
 * change of keys moves the running consumer, so the other keys keep flowing. Not thread-safe.
 */
final class SliceReader {
  private static final Logger LOG = LoggerFactory.getLogger(SliceReader.class);

  private final BiFunction<IntervalMap<Long>, Timeline, MovableConsumer> consumerFactory;
  private final boolean usesStore;
  private final AnnouncedKeys announcedKeys;
  private Assignment assignment = Assignment.NONE;
  private Object epoch = new Object();
  private @Nullable MovableConsumer consumer;
  private boolean suspended;
  private boolean hasForked;

  /**
   * The revoked keys that are no longer read. Those with uncommitted records flow until the next
   * commit, since they could not move before it.
   */
  private IntervalSet stoppedKeys = IntervalSet.EMPTY;

  /** Of the assignment, the consumer and both position maps. */
  private Timeline timeline = Timeline.INITIAL;

  // Both position maps cover exactly the owned keys.
  private IntervalMap<Long> startPositions = new IntervalMap<>();
  private IntervalMap<Long> committedPositions = new IntervalMap<>();

  /** The last batch with records. With a store, null once that batch is committed in full. */
  private @Nullable WorkerBatch lastBatch;

  /** The store's checkpoint for the current generation; null until it is claimed. */
  private @Nullable Checkpoint checkpoint;

  /** What the store had after this worker's last claim or commit. */
  private IntervalMap<Long> storedPositions = new IntervalMap<>();

  /** The batch after a loss is empty, so that its commit passes the loss and no record. */
  private boolean passedLoss;

  SliceReader(
      BiFunction<IntervalMap<Long>, Timeline, MovableConsumer> consumerFactory,
      boolean usesStore,
      AnnouncedKeys announcedKeys) {
    this.announcedKeys = announcedKeys;
    this.consumerFactory = consumerFactory;
    this.usesStore = usesStore;
  }

  Assignment getAssignment() {
    return assignment;
  }

  /** With a store, only a claim fences the previous owner's transactions. */
  IntervalSet computeReadableKeys() {
    return awaitsCheckpoint()
        ? IntervalSet.EMPTY
        : PositionMaps.getKeys(committedPositions).subtract(stoppedKeys);
  }

  /** Returns whether the timeline has changed since the last call. */
  boolean takeFork() {
    boolean result = hasForked;
    hasForked = false;
    return result;
  }

  /**
   * Is false for a batch of an earlier timeline, all of whose records a restore may have erased.
   */
  boolean coversBatch(WorkerBatch batch) {
    return batch.getOrigin().timeline().equals(timeline)
        && PositionMaps.raisePositions(committedPositions, computePositions(batch))
            .equals(committedPositions);
  }

  IntervalMap<Long> getCommittedPositions() {
    return committedPositions;
  }

  /** Returns null if no consumer runs, or if it must not be polled before a claim. */
  @Nullable Consumer getReadableConsumer() {
    return awaitsCheckpoint() ? null : consumer;
  }

  long getPrefetchedBytes() {
    return consumer == null ? 0 : consumer.getPrefetchedBytes();
  }

  Timeline getTimeline() {
    return timeline;
  }

  /** Lowers all positions that the topic's timeline, {@code reported}, has abandoned. */
  void rebaseOnto(Timeline reported) {
    if (!reported.isPrefixOf(timeline) && !timeline.divergesFrom(reported)) {
      IntervalMap<Long> polledPositions =
          reported.rebasePositions(computePolledPositions(), timeline);
      committedPositions = reported.rebasePositions(committedPositions, timeline);
      assignment = assignment.rebaseOnto(reported);
      timeline = reported;
      hasForked = true;
      restartAt(polledPositions);
    }
  }

  void setAssignment(Assignment newAssignment) {
    adoptLaterTimeline(newAssignment.timeline());
    IntervalMap<Long> polledPositions = computePolledPositions();
    if (newAssignment.workerId() != assignment.workerId()) {
      epoch = new Object();
      lastBatch = null;
      announcedKeys.invalidateKeys(IntervalSet.ALL);
    }
    assignment = newAssignment.rebaseOnto(timeline);
    announcedKeys.invalidateKeys(PositionMaps.getKeys(assignment.positionMap()).getComplement());
    committedPositions = PositionMaps.raisePositions(assignment.positionMap(), committedPositions);
    checkpoint = null;
    stoppedKeys = stoppedKeys.intersect(assignment.revokedKeys());
    continueAt(PositionMaps.raisePositions(assignment.positionMap(), polledPositions));
  }

  /** Closes the consumer until the next read. */
  void suspendConsumer() {
    if (consumer != null) {
      startPositions = computePolledPositions();
      closeConsumer();
      suspended = true;
    }
  }

  void resumeConsumer() {
    if (suspended) {
      suspended = false;
      continueAt(startPositions);
    }
  }

  void rewind() {
    epoch = new Object();
    lastBatch = null;
    announcedKeys.invalidateKeys(IntervalSet.ALL);
    restartAt(committedPositions);
  }

  /** Returns the end of the polled records, or null if all of them are committed. */
  @Nullable IntervalMap<Long> findUncommittedEnd() {
    return lastBatch == null || isCommitted(PositionMaps.getKeys(committedPositions))
        ? null
        : PositionMaps.raisePositions(committedPositions, computePositions(lastBatch));
  }

  /** With a store, a record may be polled only if all earlier ones are committed. */
  boolean needsRewind() {
    return usesStore && lastBatch != null;
  }

  /** While keys are revoked nothing is claimed, because their release changes the generation. */
  boolean needsClaim() {
    return usesStore
        && checkpoint == null
        && !assignment.positionMap().isEmpty()
        && assignment.revokedKeys().isEmpty();
  }

  void startAtCheckpoint(Checkpoint claimed) {
    TopicCursor cursor = GroupId.decodeCursor(claimed.cursor());
    adoptLaterTimeline(cursor.timeline());
    checkpoint = claimed;
    IntervalMap<Long> claimedPositions = cursor.rebaseOnto(timeline).positions();
    // A store that was restored is behind the cluster's copy.
    committedPositions = claimedPositions;
    // Where the store is unchanged, the consumer has passed no record since.
    IntervalSet unchangedKeys =
        needsRewind()
            ? IntervalSet.EMPTY
            : PositionMaps.findEqualKeys(claimedPositions, storedPositions);
    storedPositions = claimedPositions;
    announcedKeys.invalidateKeys(unchangedKeys.getComplement());
    continueAt(
        PositionMaps.raisePositions(
            claimedPositions,
            PositionMaps.restrictPositions(getConsumerPositions(), unchangedKeys)));
  }

  WorkerBatch readBatch(int maxRecordCount, IntervalMap<Integer> limits) {
    resumeConsumer();
    if (consumer == null || awaitsCheckpoint() || passedLoss) {
      passedLoss = false;
      return createEmptyBatch();
    }
    WorkerBatch batch;
    try {
      batch =
          new WorkerBatch(
              createOrigin(startPositions, checkpoint), consumer.pollNow(maxRecordCount, limits));
    } catch (RangelogException e) {
      recoverOrThrow(e, consumer.hasUnappliedMove());
      return createEmptyBatch();
    }
    if (!batch.isEmpty()) {
      lastBatch = batch.withoutRecords();
    }
    return batch;
  }

  /** Returns a batch that has no records and says nothing about the consumer's progress. */
  WorkerBatch createEmptyBatch() {
    // Its commit must still cover all earlier batches.
    IntervalMap<Long> positionMap =
        lastBatch == null
            ? startPositions
            : PositionMaps.raisePositions(startPositions, computePositions(lastBatch));
    return new WorkerBatch(createOrigin(positionMap, null), null);
  }

  boolean isCurrent(WorkerBatch batch) {
    return batch.getOrigin().epoch().equals(epoch);
  }

  /** Returns the positions after {@code batch}, which may have been polled before a fork. */
  IntervalMap<Long> computePositions(WorkerBatch batch) {
    return timeline.rebasePositions(batch.computePositions(), batch.getOrigin().timeline());
  }

  void markCommitted(IntervalMap<Long> positionMap) {
    committedPositions = PositionMaps.raisePositions(committedPositions, positionMap);
    if (!stoppedKeys.equals(assignment.revokedKeys())) {
      stoppedKeys = assignment.revokedKeys();
      continueAt(computePolledPositions());
    }
  }

  /** Makes the next poll read the store again, unless {@code batch} is committed before it. */
  void markStoreUncertain(WorkerBatch batch) {
    if (lastBatch == null) {
      lastBatch = batch;
    }
  }

  /** Records that the store has replaced {@code expected} with {@code next}. */
  void markStored(Checkpoint expected, Checkpoint next) {
    IntervalMap<Long> positionMap =
        GroupId.decodeCursor(next.cursor()).rebaseOnto(timeline).positions();
    markCommitted(positionMap);
    storedPositions = positionMap;
    if (expected.equals(checkpoint)) {
      checkpoint = next;
    }
    if (lastBatch != null && coversPositions(positionMap, computePositions(lastBatch))) {
      lastBatch = null;
    }
  }

  /** Returns whether keys are revoked and stopped, and their polled records are committed. */
  boolean canRelease() {
    return !stoppedKeys.isEmpty()
        && stoppedKeys.equals(assignment.revokedKeys())
        && isCommitted(stoppedKeys);
  }

  private boolean isCommitted(IntervalSet keys) {
    if (lastBatch == null) {
      return true;
    }
    // With a store, the next owner's claim would make the open batch fail for all its keys.
    return !usesStore
        && coversPositions(
            committedPositions, PositionMaps.restrictPositions(computePositions(lastBatch), keys));
  }

  boolean isAtEnd() {
    return consumer != null
        && !awaitsCheckpoint()
        && consumer.isAtEnd()
        && !needsRewind()
        && assignment.revokedKeys().isEmpty();
  }

  void closeConsumer() {
    if (consumer != null) {
      consumer.close();
      consumer = null;
    }
  }

  /** The timeline of a stored cursor counts only if it continues the known one. */
  private void adoptLaterTimeline(Timeline stored) {
    if (timeline.isPrefixOf(stored)) {
      rebaseOnto(stored);
    }
  }

  private void recoverOrThrow(RangelogException error, boolean isForOtherKeys) {
    if (error instanceof TimelineForkedException fork) {
      rebaseOnto(fork.getTimeline());
    } else if (isForOtherKeys) {
      replaceConsumer(getConsumerPositions());
    } else if (error instanceof DataLostException loss) {
      // Until a later batch is committed, a rewind or another worker reports the loss again.
      replaceConsumer(GroupId.toPositions(loss.getResumeCursor()));
      passedLoss = !usesStore;
      throw error;
    } else if (error.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
      // Only this consumer is new. The worker is running, so it waits for a free connection.
      LOG.warn("A worker retries its reads after a refusal: {}", error.getMessage());
      replaceConsumer(getConsumerPositions());
    } else {
      throw error;
    }
  }

  private boolean awaitsCheckpoint() {
    return usesStore && checkpoint == null;
  }

  private IntervalMap<Long> getConsumerPositions() {
    return consumer == null ? new IntervalMap<>() : GroupId.toPositions(consumer.getCursor());
  }

  private IntervalMap<Long> computePolledPositions() {
    return PositionMaps.mergePositions(startPositions, getConsumerPositions());
  }

  private void replaceConsumer(IntervalMap<Long> positionMap) {
    closeConsumer();
    continueAt(PositionMaps.raisePositions(startPositions, positionMap));
  }

  private void restartAt(IntervalMap<Long> positionMap) {
    closeConsumer();
    checkpoint = null;
    continueAt(positionMap);
  }

  /** Reads the keys of {@code positionMap} that are not stopped, from its positions. */
  private void continueAt(IntervalMap<Long> positionMap) {
    startPositions = positionMap;
    if (usesStore || isCommitted(assignment.revokedKeys())) {
      stoppedKeys = assignment.revokedKeys();
    }
    // Only a claim tells where new keys start. Until then, the present ones keep prefetching.
    IntervalMap<Long> activePositions =
        PositionMaps.restrictPositions(
            awaitsCheckpoint() ? getConsumerPositions() : positionMap,
            PositionMaps.getKeys(positionMap).subtract(stoppedKeys));
    if (suspended || activePositions.isEmpty()) {
      closeConsumer();
    } else if (consumer == null || !consumer.tryMoveTo(activePositions)) {
      closeConsumer();
      consumer = consumerFactory.apply(activePositions, timeline);
    }
    if (consumer != null) {
      consumer.setSkips(assignment.skips());
    }
  }

  private WorkerBatch.Origin createOrigin(
      IntervalMap<Long> positionMap, @Nullable Checkpoint expected) {
    return new WorkerBatch.Origin(
        epoch, assignment.workerId(), assignment.generation(), positionMap, timeline, expected);
  }

  private static boolean coversPositions(IntervalMap<Long> positionMap, IntervalMap<Long> other) {
    return PositionMaps.mergePositions(positionMap, other).equals(positionMap);
  }
}
