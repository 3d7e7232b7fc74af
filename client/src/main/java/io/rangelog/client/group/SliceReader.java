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
import io.rangelog.protocol.cursor.PositionLines;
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
  private Assignment assignment = Assignment.NONE;
  private Object epoch = new Object();
  private @Nullable MovableConsumer consumer;
  private boolean suspended;

  /**
   * The revoked keys that are no longer read. Those with uncommitted records flow until the next
   * commit, since they could not move before it.
   */
  private IntervalSet stoppedKeys = IntervalSet.EMPTY;

  /** Of the assignment, the consumer and both lines. */
  private Timeline timeline = Timeline.INITIAL;

  // Both lines cover exactly the owned keys.
  private IntervalMap<Long> startLine = new IntervalMap<>();
  private IntervalMap<Long> committedLine = new IntervalMap<>();

  /** The last batch with records. With a store, null once that batch is committed in full. */
  private @Nullable WorkerBatch lastBatch;

  /** The store's checkpoint for the current generation; null until it is claimed. */
  private @Nullable Checkpoint checkpoint;

  /** What the store had after this worker's last claim or commit. */
  private IntervalMap<Long> storedLine = new IntervalMap<>();

  /** The batch after a loss is empty, so that its commit passes the loss and no record. */
  private boolean passedLoss;

  SliceReader(
      BiFunction<IntervalMap<Long>, Timeline, MovableConsumer> consumerFactory, boolean usesStore) {
    this.consumerFactory = consumerFactory;
    this.usesStore = usesStore;
  }

  Assignment getAssignment() {
    return assignment;
  }

  IntervalMap<Long> getCommittedLine() {
    return committedLine;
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
      IntervalMap<Long> polledLine = reported.rebaseLine(computePolledLine(), timeline);
      committedLine = reported.rebaseLine(committedLine, timeline);
      assignment = assignment.rebaseOnto(reported);
      timeline = reported;
      restartAt(polledLine);
    }
  }

  void setAssignment(Assignment newAssignment) {
    adoptLaterTimeline(newAssignment.timeline());
    IntervalMap<Long> polledLine = computePolledLine();
    if (newAssignment.workerId() != assignment.workerId()) {
      epoch = new Object();
      lastBatch = null;
    }
    assignment = newAssignment.rebaseOnto(timeline);
    committedLine = PositionLines.raiseLine(assignment.line(), committedLine);
    checkpoint = null;
    stoppedKeys = stoppedKeys.intersect(assignment.revokedKeys());
    continueAt(PositionLines.raiseLine(assignment.line(), polledLine));
  }

  /** Closes the consumer until the next read. */
  void suspendConsumer() {
    if (consumer != null) {
      startLine = computePolledLine();
      closeConsumer();
      suspended = true;
    }
  }

  void resumeConsumer() {
    if (suspended) {
      suspended = false;
      continueAt(startLine);
    }
  }

  void rewind() {
    epoch = new Object();
    lastBatch = null;
    restartAt(committedLine);
  }

  /** With a store, a record may be polled only if all earlier ones are committed. */
  boolean needsRewind() {
    return usesStore && lastBatch != null;
  }

  /** While keys are revoked nothing is claimed, because their release changes the generation. */
  boolean needsClaim() {
    return usesStore
        && checkpoint == null
        && !assignment.line().isEmpty()
        && assignment.revokedKeys().isEmpty();
  }

  void startAtCheckpoint(Checkpoint claimed) {
    TopicCursor cursor = GroupId.decodeCursor(claimed.cursor());
    adoptLaterTimeline(cursor.timeline());
    checkpoint = claimed;
    IntervalMap<Long> claimedLine = cursor.rebaseOnto(timeline).positions();
    // A store that was restored is behind the cluster's copy.
    committedLine = claimedLine;
    // Where the store is unchanged, the consumer has passed no record since.
    IntervalSet unchangedKeys =
        needsRewind() ? IntervalSet.EMPTY : PositionLines.findEqualKeys(claimedLine, storedLine);
    storedLine = claimedLine;
    continueAt(
        PositionLines.raiseLine(
            claimedLine, PositionLines.restrictLine(getConsumerLine(), unchangedKeys)));
  }

  WorkerBatch readBatch(int maxRecordCount) {
    resumeConsumer();
    if (consumer == null || awaitsCheckpoint() || passedLoss) {
      passedLoss = false;
      return createEmptyBatch();
    }
    WorkerBatch batch;
    try {
      batch =
          new WorkerBatch(createOrigin(startLine, checkpoint), consumer.pollNow(maxRecordCount));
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
    IntervalMap<Long> line =
        lastBatch == null ? startLine : PositionLines.raiseLine(startLine, computeLine(lastBatch));
    return new WorkerBatch(createOrigin(line, null), null);
  }

  boolean isCurrent(WorkerBatch batch) {
    return batch.getOrigin().epoch().equals(epoch);
  }

  /** Returns the positions after {@code batch}, which may have been polled before a fork. */
  IntervalMap<Long> computeLine(WorkerBatch batch) {
    return timeline.rebaseLine(batch.computeLine(), batch.getOrigin().timeline());
  }

  void markCommitted(IntervalMap<Long> line) {
    committedLine = PositionLines.raiseLine(committedLine, line);
    if (!stoppedKeys.equals(assignment.revokedKeys())) {
      stoppedKeys = assignment.revokedKeys();
      continueAt(computePolledLine());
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
    IntervalMap<Long> line = GroupId.decodeCursor(next.cursor()).rebaseOnto(timeline).positions();
    markCommitted(line);
    storedLine = line;
    if (expected.equals(checkpoint)) {
      checkpoint = next;
    }
    if (lastBatch != null && coversLine(line, computeLine(lastBatch))) {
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
        && coversLine(committedLine, PositionLines.restrictLine(computeLine(lastBatch), keys));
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
      replaceConsumer(getConsumerLine());
    } else if (error instanceof DataLostException loss) {
      // Until a later batch is committed, a rewind or another worker reports the loss again.
      replaceConsumer(GroupId.toLine(loss.getResumeCursor()));
      passedLoss = !usesStore;
      throw error;
    } else if (error.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
      // Only this consumer is new. The worker is running, so it waits for a free connection.
      LOG.warn("A worker retries its reads after a refusal: {}", error.getMessage());
      replaceConsumer(getConsumerLine());
    } else {
      throw error;
    }
  }

  private boolean awaitsCheckpoint() {
    return usesStore && checkpoint == null;
  }

  private IntervalMap<Long> getConsumerLine() {
    return consumer == null ? new IntervalMap<>() : GroupId.toLine(consumer.getCursor());
  }

  private IntervalMap<Long> computePolledLine() {
    return PositionLines.mergeLines(startLine, getConsumerLine());
  }

  private void replaceConsumer(IntervalMap<Long> line) {
    closeConsumer();
    continueAt(PositionLines.raiseLine(startLine, line));
  }

  private void restartAt(IntervalMap<Long> line) {
    closeConsumer();
    checkpoint = null;
    continueAt(line);
  }

  /** Reads the keys of {@code line} that are not stopped, from its positions. */
  private void continueAt(IntervalMap<Long> line) {
    startLine = line;
    if (usesStore || isCommitted(assignment.revokedKeys())) {
      stoppedKeys = assignment.revokedKeys();
    }
    // Only a claim tells where new keys start. Until then, the present ones keep prefetching.
    IntervalMap<Long> activeLine =
        PositionLines.restrictLine(
            awaitsCheckpoint() ? getConsumerLine() : line,
            PositionLines.getKeys(line).subtract(stoppedKeys));
    if (suspended || activeLine.isEmpty()) {
      closeConsumer();
    } else if (consumer == null || !consumer.tryMoveTo(activeLine)) {
      closeConsumer();
      consumer = consumerFactory.apply(activeLine, timeline);
    }
  }

  private WorkerBatch.Origin createOrigin(IntervalMap<Long> line, @Nullable Checkpoint expected) {
    return new WorkerBatch.Origin(
        epoch, assignment.workerId(), assignment.generation(), line, timeline, expected);
  }

  private static boolean coversLine(IntervalMap<Long> line, IntervalMap<Long> other) {
    return PositionLines.mergeLines(line, other).equals(line);
  }
}
