package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Consumer;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.outbox.OutputBlock;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.WorkerAssignment;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state that a worker's application threads share with its session on the loop. Thread-safe. No
 * application code runs under its lock, so a slow application cannot delay heartbeats.
 */
final class Worker {
  /**
   * An application that waits for records is woken this often, so that it commits the progress of a
   * slice without records. Its stored cursor would otherwise expire with the records of other keys.
   */
  private static final long IDLE_POLL_INTERVAL_NANOS = 5_000_000_000L;

  private final EventLoop loop;
  private final GroupId group;
  private final InputReaders readers;

  /** Of the first topic. */
  private final SliceReader reader;

  private final boolean hasListener;
  private final long leaseNanos;
  private final ProcessingTimer timer;
  private final StoreClaims claims;
  private final BatchSizeLimit batchSizeLimit;
  private final BatchFailures batchFailures = new BatchFailures();
  private final OutputLossReport lossReport = new OutputLossReport();

  /** Completes when a poll is worth trying. The application is waiting while it is not null. */
  private @Nullable CompletableFuture<Void> readiness;

  private @Nullable RangelogException failure;
  private boolean awaitsKeys;
  private @Nullable ClockReading leaseStart;

  /** The end of the records that exceeded the processing timeout of the last session, if any. */
  private IntervalMap<Long> timedOutPositions = new IntervalMap<>();

  /** The coordinator has said, after the reader reached its end, that no key is moving here. */
  private boolean endConfirmed;

  private PendingOutputs outputs = new PendingOutputs();

  Worker(EventLoop loop, GroupId group, InputReaders readers, GroupOptions options) {
    this.group = group;
    this.loop = loop;
    this.readers = readers;
    this.reader = readers.getFirst();
    this.hasListener = options.assignmentListener() != null;
    // The margin allows for a coordinator whose clock runs faster.
    this.leaseNanos = options.sessionTimeout().toNanos() / 20 * 19;
    long processingTimeoutNanos = TimeUnit.NANOSECONDS.convert(options.processingTimeout());
    this.batchSizeLimit = new BatchSizeLimit(processingTimeoutNanos);
    this.timer = new ProcessingTimer(loop, processingTimeoutNanos);
    this.claims = new StoreClaims(readers);
  }

  /** Starts a poll, and returns the assignment that it must first claim in the store, if any. */
  synchronized @Nullable Assignment startPoll() {
    checkFailure();
    timer.recordPoll();
    batchSizeLimit.finishBatch(timer.getLastPollNanos());
    if (reader.needsRewind()) {
      recordBatchFailure();
      readers.getAll().forEach(SliceReader::rewind);
    }
    return canClaim() ? reader.getAssignment() : null;
  }

  /** Ends a claim that the store has applied or refused. */
  synchronized void completeClaim(Assignment claimed, CheckpointClaim claim) {
    if (failure == null && claimed.generation() == reader.getAssignment().generation()) {
      claims.completeClaim(claimed, claim);
    }
  }

  /** Returns the listener's next call, if any, which {@link #finishListenerCall} must follow. */
  synchronized AnnouncedKeys.@Nullable ListenerCall startListenerCall() {
    checkFailure();
    AnnouncedKeys.ListenerCall call = findListenerCall();
    if (call == null || awaitsOutputs(call)) {
      return null;
    }
    readers.getAnnouncedKeys().startCall(call);
    suspendProcessingTimeout();
    return call;
  }

  synchronized void finishListenerCall(AnnouncedKeys.ListenerCall call, boolean hasReturned) {
    resumeProcessingTimeout();
    readers.getAnnouncedKeys().finishCall(call, hasReturned);
    if (!call.isAssignment()) {
      outputs.prepareMove();
    }
  }

  synchronized GroupBatch readBatch(int maxRecordCount) {
    checkFailure();
    if (mustReportLoss()) {
      throw lossReport.createException(
          group,
          group.toCursor(reader.getCommittedPositions(), reader.getTimeline()),
          loop.getWallClockNanos());
    }
    if (!hasLease() || isReadSuspended()) {
      return readers.createEmptyBatch();
    }
    int limit = Math.min(maxRecordCount, batchSizeLimit.getMaxRecordCount());
    GroupBatch batch = readers.readBatch(limit, batchFailures.getLimits());
    batchFailures.addPolledRecords(batch.getRecordCount());
    batchSizeLimit.startBatch(batch.getRecordCount(), loop.getMonotonicNanos());
    return batch;
  }

  /** Returns a future that completes when a poll is worth trying. */
  synchronized CompletableFuture<Void> requestReadiness() {
    if (failure != null) {
      return CompletableFuture.completedFuture(null);
    }
    readers.getAll().forEach(SliceReader::resumeConsumer);
    if (readiness == null) {
      readiness = new CompletableFuture<>();
    }
    watchReadiness();
    return readiness;
  }

  synchronized boolean isCurrent(WorkerBatch batch) {
    checkFailure();
    return reader.isCurrent(batch);
  }

  /** Returns whether the cluster cannot have replaced the worker that polled {@code batch}. */
  synchronized boolean isOwner(WorkerBatch batch) {
    return failure == null && reader.isCurrent(batch) && hasLease();
  }

  /**
   * Adds a batch to the first heartbeat after {@code blocks} and all earlier ones are staged.
   * Returns the session's count of outputs, or nothing if the batch is outdated.
   */
  synchronized OptionalLong markCommitted(List<WorkerBatch> parts, List<OutputBlock> blocks) {
    if (!isCurrent(parts.get(0)) || (!blocks.isEmpty() && !isJoined())) {
      return OptionalLong.empty();
    }
    if (!blocks.isEmpty()) {
      if (readers.isCommitted(parts)) {
        throw new IllegalStateException(
            "an earlier commit has covered this batch, so its outputs would not be stored exactly once; commit each batch once, and in order");
      }
      outputs.addCommit(blocks, readers.getCommittedCursors());
    }
    readers.markCommitted(parts);
    lossReport.markCommitted();
    recordCommit();
    watchReadiness();
    return OptionalLong.of(outputs.getAcceptedCount());
  }

  synchronized List<OutputBlock> takeNewBlocks() {
    return outputs.takeNewBlocks();
  }

  synchronized void setOutputCounts(long stagedCount, long publishedCount) {
    outputs.setCounts(stagedCount, publishedCount);
    watchReadiness();
  }

  synchronized boolean hasUnpublishedOutputs() {
    return outputs.hasUnpublishedOutputs();
  }

  synchronized void markStoreUncertain(WorkerBatch batch) {
    if (reader.isCurrent(batch)) {
      reader.markStoreUncertain(batch);
    }
  }

  synchronized void markStored(WorkerBatch batch, Checkpoint expected, Checkpoint next) {
    if (reader.isCurrent(batch)) {
      reader.markStored(expected, next);
      recordCommit();
    }
  }

  synchronized void rewind() {
    if (failure == null) {
      recordBatchFailure();
      readers.getAll().forEach(SliceReader::rewind);
      watchReadiness();
    }
  }

  synchronized BatchFailures.@Nullable Report takeFailureReport() {
    return batchFailures.takeReport();
  }

  synchronized IntervalMap<Long> getTimedOutPositions() {
    return timedOutPositions;
  }

  synchronized Set<Timeline> getUnknownTimelines() {
    return claims.getUnknownTimelines();
  }

  /** The result does not change between {@link #startPoll} and the end of its claim. */
  synchronized Set<Timeline> getSupersededTimelines() {
    return claims.getSupersededTimelines();
  }

  /** Applies a lookup of {@code timeline} that began after {@code storedTimelines} were read. */
  synchronized void rebaseOnto(int inputIndex, Timeline timeline, Set<Timeline> storedTimelines) {
    claims.supersedeTimelines(storedTimelines);
    if (failure == null) {
      readers.rebaseOnto(inputIndex, timeline);
      watchReadiness();
    }
  }

  synchronized Timeline getTimeline(int inputIndex) {
    return readers.getAll().get(inputIndex).getTimeline();
  }

  synchronized boolean isJoined() {
    return reader.getAssignment().isJoined();
  }

  synchronized boolean isAtEnd() {
    return endConfirmed && hasLease() && readers.isAtEnd();
  }

  /** Does nothing while the application waits, since no record would wake it. */
  synchronized void discardPrefetchedRecords() {
    if (readiness == null) {
      readers.getAll().forEach(SliceReader::suspendConsumer);
    }
  }

  synchronized long getPrefetchedBytes() {
    return readers.getAll().stream().mapToLong(SliceReader::getPrefetchedBytes).sum();
  }

  /** Returns the steps of the worker's largest position map, to which its heap is proportional. */
  synchronized int getStepCount() {
    return Math.max(
        reader.getCommittedPositions().getStepCount(),
        reader.getAssignment().startPositions().getStepCount());
  }

  synchronized WorkerProgress getProgress() {
    List<InputPositions> staged = outputs.findStagedCursors();
    return new WorkerProgress(
        reader.getAssignment(),
        staged == null ? readers.getCommittedCursors() : readers.rebaseCursors(staged),
        canRelease(),
        readers.isAtEnd(),
        claims.createReport(),
        outputs.describeProgress(),
        lossReport.findAcknowledgedNumber());
  }

  /** Returns whether the worker waits for the answer to a heartbeat that is not yet due. */
  synchronized boolean needsHeartbeat() {
    return canRelease()
        || claims.needsHeartbeat()
        || (readers.isAtEnd() && !awaitsKeys && !endConfirmed);
  }

  /** Returns whether the worker must stay out of the group, so that others get its keys. */
  synchronized boolean mustLeave() {
    boolean blocksMove = !reader.getAssignment().revokedKeys().isEmpty() && !readers.canRelease();
    return isPollOverdue() || (blocksMove && timer.isReleaseOverdue());
  }

  /** Suspends the processing timeout until {@link #resumeProcessingTimeout}. */
  synchronized void suspendProcessingTimeout() {
    timer.suspendTimeout();
  }

  synchronized void resumeProcessingTimeout() {
    timer.resumeTimeout();
  }

  /** Applies the answer to a request that was first sent at {@code sendTime}, with {@code sent}. */
  synchronized void renewSession(
      WorkerAssignment assignment, ClockReading sendTime, WorkerProgress sent) {
    leaseStart = sendTime;
    lossReport.update(assignment);
    awaitsKeys = assignment.getAwaitsKeys();
    claims.confirmReport(sent.claims(), assignment.getGeneration());
    endConfirmed =
        sent.hasReadToEnd()
            && !awaitsKeys
            && assignment.getGeneration() == sent.assignment().generation();
    if (failure == null && assignment.getGeneration() != reader.getAssignment().generation()) {
      if (reader.getAssignment().revokedKeys().isEmpty() || readers.canRelease()) {
        timer.recordRevocation();
      }
      claims.startGeneration();
      readers.setAssignment(assignment);
      batchSizeLimit.startReplay(GroupId.decodePositions(assignment.getTimedOutCursor()));
    }
    if (loop.getMonotonicNanos() - timer.getLastPollNanos() > IDLE_POLL_INTERVAL_NANOS) {
      loop.execute(this::signalReadiness);
    }
    watchReadiness();
  }

  /** Drops all keys. Earlier batches can no longer be committed. */
  synchronized void endSession() {
    recordBatchFailure();
    IntervalMap<Long> endPositions = isPollOverdue() ? reader.findUncommittedEnd() : null;
    timedOutPositions = endPositions == null ? new IntervalMap<>() : endPositions;
    batchSizeLimit.startReplay(timedOutPositions);
    claims.endSession();
    outputs = new PendingOutputs();
    readers.getAll().forEach(each -> each.setAssignment(Assignment.NONE));
    watchReadiness();
  }

  /** Stops reading, and makes later calls throw {@code reason}. Earlier commits are kept. */
  void stop(RangelogException reason) {
    synchronized (this) {
      if (failure == null) {
        failure = reason;
      }
      readers.getAll().forEach(SliceReader::closeConsumer);
    }
    signalReadiness();
  }

  private AnnouncedKeys.@Nullable ListenerCall findListenerCall() {
    return hasListener ? readers.findListenerCall() : null;
  }

  /**
   * The keys may return unnoticed once a release is sent, so the listener must have dropped them.
   */
  private boolean canRelease() {
    Assignment assignment = reader.getAssignment();
    return readers.canRelease()
        && readers.getAnnouncedKeys().getKeys().intersect(assignment.revokedKeys()).isEmpty()
        && outputs.prepareRelease(assignment.generation());
  }

  /** The listener may rebuild its state from this session's outputs. */
  private boolean awaitsOutputs(AnnouncedKeys.ListenerCall call) {
    return call.isAssignment() && outputs.delaysMove();
  }

  private boolean isReadSuspended() {
    return claims.hasUnreportedCorrection() || outputs.isFull() || findListenerCall() != null;
  }

  private boolean mustReportLoss() {
    return lossReport.isDue() && !reader.getCommittedPositions().isEmpty();
  }

  private boolean isPollOverdue() {
    return readiness == null && timer.isPollOverdue();
  }

  private void recordCommit() {
    batchSizeLimit.markCommitted(reader.getCommittedPositions());
    batchFailures.markCommitted(reader.getCommittedPositions());
  }

  private void recordBatchFailure() {
    IntervalMap<Long> endPositions = reader.findUncommittedEnd();
    if (endPositions != null) {
      batchFailures.markFailed(reader.getCommittedPositions(), endPositions);
    }
  }

  private void watchReadiness() {
    if (readiness == null) {
      return;
    }
    AnnouncedKeys.ListenerCall call = findListenerCall();
    if (canClaim()
        || reader.needsRewind()
        || mustReportLoss()
        || (call != null && !awaitsOutputs(call))) {
      loop.execute(this::signalReadiness);
    } else if (!isReadSuspended() && hasLease()) {
      for (SliceReader each : readers.getAll()) {
        Consumer consumer = each.getReadableConsumer();
        // A consumer at its end is always ready, which would make a waiting application spin.
        if (consumer != null && (isAtEnd() || !consumer.isAtEnd())) {
          consumer.notifyWhenReady(this::signalReadiness);
        }
      }
    }
  }

  /** Wakes whoever waits, and restarts the processing timeout. */
  void signalReadiness() {
    CompletableFuture<Void> signalled;
    synchronized (this) {
      signalled = readiness;
      if (signalled == null) {
        return;
      }
      readiness = null;
      timer.recordPoll();
    }
    signalled.complete(null);
  }

  private boolean canClaim() {
    return claims.needsClaim() && hasLease();
  }

  synchronized boolean hasLease() {
    return leaseStart != null && leaseStart.computeAgeNanos(loop) < leaseNanos;
  }

  private void checkFailure() {
    if (failure != null) {
      throw failure;
    }
  }
}
