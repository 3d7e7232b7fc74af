package io.rangelog.client.group;

import io.rangelog.client.AssignmentListener;
import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStore;
import io.rangelog.client.CheckpointTransaction;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.HashKeySet;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.client.outbox.OutputBlock;
import io.rangelog.client.outbox.StagedBlocks;
import io.rangelog.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The part of a worker that runs on application threads. Thread-safe. */
final class GroupConsumerHandle implements GroupConsumer {

  private final EventLoop loop;
  private final PendingCalls calls;
  private final GroupId group;
  private final Worker worker;
  private final GroupSession session;
  private final @Nullable CheckpointStore store;
  private final @Nullable AssignmentListener listener;

  /** Orders this worker's claims, polls and transactions. The session never takes it. */
  private final Object storeLock = new Object();

  private final AtomicReference<@Nullable Runnable> readinessCallback = new AtomicReference<>();

  GroupConsumerHandle(
      GroupContext context,
      GroupId group,
      Worker worker,
      GroupSession session,
      GroupOptions options) {
    this.loop = context.getLoop();
    this.calls = context.calls();
    this.group = group;
    this.worker = worker;
    this.session = session;
    this.store = options.checkpointStore();
    this.listener = options.assignmentListener();
  }

  @Override
  public GroupBatch poll(Duration timeout, int maxRecordCount) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    long startNanos = loop.getMonotonicNanos();
    while (true) {
      GroupBatch batch = pollNow(maxRecordCount);
      long elapsedNanos = loop.getMonotonicNanos() - startNanos;
      if (!batch.isEmpty() || elapsedNanos >= timeoutNanos || isAtEnd()) {
        return batch;
      }
      CompletableFuture<Void> readiness = worker.requestReadiness();
      try {
        Futures.awaitSignal(readiness, timeoutNanos - elapsedNanos);
      } finally {
        if (!readiness.isDone()) {
          worker.signalReadiness();
        }
      }
    }
  }

  @Override
  public GroupBatch pollNow(int maxRecordCount) {
    if (maxRecordCount < 1) {
      throw new IllegalArgumentException(
          "maxRecordCount must be positive, but is " + maxRecordCount);
    }
    synchronized (storeLock) {
      Assignment unclaimed = worker.startPoll();
      if (store != null && unclaimed != null) {
        CheckpointClaim claim =
            new CheckpointClaim(
                group, unclaimed, store.readStoreId(), worker.getSupersededTimelines());
        store.updateCheckpoints(group.topic(), group.name(), claim);
        worker.completeClaim(unclaimed, claim);
        loop.execute(session::sendNextRequest);
      }
      if (listener != null) {
        callListener(listener);
      }
      return worker.readBatch(maxRecordCount);
    }
  }

  @Override
  public void notifyWhenReady(Runnable callback) {
    boolean wasWaiting = readinessCallback.getAndSet(callback) != null;
    CompletableFuture<Void> readiness = worker.requestReadiness();
    if (!wasWaiting) {
      var unused = readiness.thenRun(() -> loop.execute(this::runReadinessCallback));
    }
  }

  @Override
  public CompletableFuture<Boolean> commitAsync(GroupBatch batch) {
    return submitCommit(batch, List.of());
  }

  @Override
  public CompletableFuture<Boolean> commitAsync(GroupBatch batch, Outputs outputs) {
    return submitCommit(batch, StagedBlocks.encodeOutputs(outputs));
  }

  private CompletableFuture<Boolean> submitCommit(GroupBatch batch, List<OutputBlock> blocks) {
    if (store != null) {
      throw new IllegalStateException(
          "a worker with a checkpoint store must pass a transaction to commit, and no outputs");
    }
    List<WorkerBatch> parts = JoinedBatch.listParts(batch);
    OptionalLong outputCount;
    try {
      outputCount = worker.markCommitted(parts, blocks);
    } catch (RangelogException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (outputCount.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return calls.submitCall(
        future -> {
          worker.suspendProcessingTimeout();
          var unused = future.whenComplete((isStored, error) -> worker.resumeProcessingTimeout());
          session.commitProgress(
              parts.get(0).getOrigin().workerId(), outputCount.getAsLong(), future);
        });
  }

  @Override
  public <E extends Exception> boolean commit(
      GroupBatch batch, CheckpointTransaction<E> transaction) throws E {
    if (store == null) {
      throw new IllegalStateException("a worker without a checkpoint store takes no transaction");
    }
    WorkerBatch workerBatch = JoinedBatch.listParts(batch).get(0);
    Checkpoint expected = workerBatch.getOrigin().checkpoint();
    synchronized (storeLock) {
      if (!worker.isCurrent(workerBatch)) {
        return false;
      }
      if (expected == null) {
        return true;
      }
      Checkpoint next =
          new Checkpoint(
              expected.generation(),
              group.toCursor(workerBatch.computePositions(), workerBatch.getOrigin().timeline()));
      if (next.equals(expected)) {
        return true;
      }
      // After an exception the batch stays current, so that the application can commit a prefix.
      worker.markStoreUncertain(workerBatch);
      boolean isStored =
          transaction.commit(
              group.topic(), group.name(), expected, next, () -> worker.isOwner(workerBatch));
      if (isStored) {
        worker.markStored(workerBatch, expected, next);
      }
      loop.execute(session::sendNextRequest);
      return isStored;
    }
  }

  @Override
  public void rewind() {
    synchronized (storeLock) {
      worker.rewind();
    }
  }

  @Override
  public boolean isAtEnd() {
    return worker.isAtEnd();
  }

  @Override
  public void discardPrefetchedRecords() {
    worker.discardPrefetchedRecords();
  }

  @Override
  public long getPrefetchedBytes() {
    return worker.getPrefetchedBytes();
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    RangelogException reason = new RangelogException(ErrorCode.CLOSED, "the worker is closed");
    readinessCallback.set(null);
    worker.stop(reason);
    CompletableFuture<Void> stopFuture = session.getStopFuture();
    if (!stopFuture.isDone()) {
      loop.execute(() -> session.close(reason));
    }
    return stopFuture;
  }

  private void callListener(AssignmentListener target) {
    AnnouncedKeys.ListenerCall call;
    while ((call = worker.startListenerCall()) != null) {
      boolean hasReturned = false;
      try {
        if (call.isAssignment()) {
          target.onAssigned(new HashKeySet(call.keys()));
        } else {
          target.onRevoked(new HashKeySet(call.keys()));
        }
        hasReturned = true;
      } finally {
        worker.finishListenerCall(call, hasReturned);
      }
      loop.execute(session::sendNextRequest);
    }
  }

  private void runReadinessCallback() {
    Runnable callback = readinessCallback.getAndSet(null);
    if (callback != null) {
      callback.run();
    }
  }
}
