package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.GuardedFuture;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.outbox.OutputBlock;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.WorkerAssignment;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one worker in its group. Used on the loop. It has one request in flight at a time, and each
 * carries the worker's whole progress, so commits coalesce and any request may be lost or repeated.
 */
final class GroupSession implements Ticker.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(GroupSession.class);
  private static final long MAX_HEARTBEAT_INTERVAL_NANOS = 1_000_000_000;
  private static final long AWAITING_HEARTBEAT_INTERVAL_NANOS = 200_000_000;

  /** With slower answers, a watch saves no time, and only adds to an overload. */
  private static final long MAX_LATENCY_WITH_WATCH_NANOS = MAX_HEARTBEAT_INTERVAL_NANOS / 2;

  /**
   * Completes with whether the cluster has stored the progress of {@code workerId}.
   *
   * @param outputCount of this commit and the earlier ones of the session
   */
  private record Commit(long workerId, long outputCount, CompletableFuture<Boolean> future) {}

  private final GroupContext context;
  private final EventLoop loop;
  private final List<GroupId> inputs;
  private final GroupId group;
  private final SessionCursors cursors;
  private final GroupOptions options;
  private final Worker worker;
  private final ControlClient control;
  private final AssignmentWatcher watcher;
  private final CompletableFuture<Void> stopFuture = new GuardedFuture<>();
  private @Nullable RangelogException stopReason;
  private final List<Commit> queuedCommits = new ArrayList<>();
  private final List<Commit> sentCommits = new ArrayList<>();

  /** The latest answer that had an assignment. */
  private WorkerAssignment membership = WorkerAssignment.getDefaultInstance();

  /** Of the latest assignment. Before the first, it has what an earlier session has passed on. */
  private GroupMembership identity;

  /** Null until the session's first commit with outputs. */
  private @Nullable SessionOutbox outbox;

  private long lastCursorSequence;
  private long nextRequestNanos;
  private long lastLatencyNanos;
  private boolean requesting;
  private boolean closing;

  GroupSession(
      GroupContext context,
      ControlClient control,
      List<GroupId> inputs,
      GroupOptions options,
      Worker worker,
      @Nullable GroupMembership previous) {
    this.inputs = inputs;
    this.group = inputs.get(0);
    this.cursors = new SessionCursors(control, inputs, worker);
    this.identity = previous != null ? previous : new GroupMembership(group.topicId(), 0, 0);
    this.context = context;
    this.loop = context.getLoop();
    this.options = options;
    this.worker = worker;
    this.control = control;
    this.watcher = new AssignmentWatcher(loop, control, group, this::onGenerationEnded);
  }

  /** Completes when the session has ended. Any thread may call this. */
  CompletableFuture<Void> getStopFuture() {
    return stopFuture.copy();
  }

  GroupMembership getMembership() {
    return identity;
  }

  /**
   * Joins the group. With one of {@code startCursors} for each topic, that creates it if necessary.
   */
  void joinGroup(
      List<ByteString> startCursors,
      @Nullable CallGuard guard,
      Runnable onJoined,
      Consumer<RangelogException> onFailure) {
    WorkerProgress progress = worker.getProgress();
    GroupRequest.Join.Builder join =
        GroupRequest.Join.newBuilder()
            .setWorkerName(options.workerName())
            .setSessionTimeoutMillis((int) options.sessionTimeout().toMillis())
            .setUsesCheckpointStore(options.checkpointStore() != null)
            .setInstanceId(identity.instanceId())
            .setMaxSeenGeneration(
                Math.max(progress.claims().maxSeenGeneration(), identity.maxSeenGeneration()))
            .setMaySkipRecords(
                options.start() instanceof StartPosition.Latest
                    || options.start() instanceof StartPosition.AtTime);
    for (int index = 0; index < inputs.size(); index++) {
      GroupInput input =
          describeInput(
              inputs.get(index),
              startCursors.isEmpty() ? ByteString.EMPTY : startCursors.get(index));
      if (index > 0) {
        join.addFurtherInputs(input);
      } else if (input.hasFilter()) {
        join.setStartCursor(input.getCursor()).setFilter(input.getFilter());
      } else {
        join.setStartCursor(input.getCursor());
      }
    }
    ClockReading sendTime = ClockReading.readClocks(loop);
    sendRequest(
        GroupRequest.newBuilder().setJoin(join),
        guard,
        response -> {
          if (response.getStatus() == GroupStatus.GROUP_STATUS_FENCED) {
            // The session timed out before a retry of this request was answered.
            joinGroup(startCursors, guard, onJoined, onFailure);
          } else if (response.getStatus() != GroupStatus.GROUP_STATUS_OK) {
            onFailure.accept(group.toException(response));
          } else {
            context.loopContext().ticker().addListener(this);
            renewSession(response, sendTime, progress);
            onJoined.run();
          }
        },
        onFailure);
  }

  private GroupInput describeInput(GroupId input, ByteString startCursor) {
    GroupInput.Builder described = input.describeInput(startCursor);
    HeaderFilter filter =
        HeaderFilter.parseConditions(
            options.getConsumerOptions(input.topic()).filter().formatConditions());
    return (filter.matchesAll() ? described : described.setFilter(filter.toProto())).build();
  }

  /** Completes {@code future} once the cluster has the present progress of {@code workerId}. */
  void commitProgress(long workerId, long outputCount, CompletableFuture<Boolean> future) {
    if (stopReason != null) {
      future.completeExceptionally(stopReason);
      return;
    }
    queuedCommits.add(new Commit(workerId, outputCount, future));
    stageOutputs();
    sendNextRequest();
  }

  void close(RangelogException reason) {
    if (!closing && !stopFuture.isDone()) {
      closing = true;
      loop.schedule(options.sessionTimeout().toNanos(), () -> stop(reason));
      sendNextRequest();
    }
  }

  /** Ends the session without telling the coordinator. */
  void stop(RangelogException reason) {
    context.loopContext().ticker().removeListener(this);
    watcher.stop();
    closeOutbox();
    worker.stop(reason);
    stopReason = stopReason == null ? reason : stopReason;
    stopFuture.complete(null);
    if (hasSentOutputs()) {
      // They may have been applied, and the next poll throws the reason.
      takeCommits(sentCommits).forEach(commit -> commit.future().complete(false));
    }
    failCommits(sentCommits, reason);
    failCommits(queuedCommits, reason);
  }

  @Override
  public void onTick() {
    if (worker.isJoined() && lastLatencyNanos < MAX_LATENCY_WITH_WATCH_NANOS) {
      watcher.watchGeneration(membership.getWorkerId(), membership.getGeneration());
    }
    // The application may have cancelled the future of a commit before its call has run.
    stageOutputs();
    if (outbox != null) {
      outbox.getWriter().onTick();
    }
    sendNextRequest();
  }

  private void stageOutputs() {
    List<OutputBlock> blocks = worker.takeNewBlocks();
    if (!blocks.isEmpty()) {
      if (outbox == null) {
        outbox =
            new SessionOutbox(context, control, inputs, worker, membership, this::sendNextRequest);
      }
      outbox.getWriter().addBlocks(blocks);
    }
  }

  /** Drops the worker's keys. A broker publishes the outputs that the group has committed. */
  private void endSession() {
    worker.endSession();
    for (Commit commit : List.copyOf(queuedCommits)) {
      RangelogException refusal = outbox == null ? null : outbox.findRefusal(commit.outputCount());
      if (refusal != null) {
        queuedCommits.remove(commit);
        loop.execute(() -> commit.future().completeExceptionally(refusal));
      }
    }
    closeOutbox();
  }

  private void closeOutbox() {
    if (outbox != null) {
      outbox.getWriter().stop();
      outbox = null;
    }
  }

  private void onGenerationEnded(long generation) {
    if (generation == membership.getGeneration()) {
      nextRequestNanos = loop.getMonotonicNanos();
      sendNextRequest();
    }
  }

  void sendNextRequest() {
    if (requesting || stopFuture.isDone()) {
      return;
    }
    WorkerProgress progress = worker.getProgress();
    settleQueuedCommits(progress);
    boolean isDue = loop.getMonotonicNanos() - nextRequestNanos >= 0;
    if (!progress.assignment().isJoined()) {
      if (closing) {
        stop(new RangelogException(ErrorCode.CLOSED, "the worker is closed"));
      } else if (isDue && !worker.mustLeave()) {
        joinGroup(List.of(), /* guard= */ null, () -> {}, this::stopUnlessTimeout);
      }
    } else if ((closing && !worker.hasUnpublishedOutputs())
        || (outbox != null && outbox.hasFailed())) {
      sendHeartbeat(progress, /* leave= */ true);
    } else if (!closing && worker.mustLeave()) {
      LOG.warn(
          "A worker leaves {}: it exceeded its processing timeout of {} ms",
          group,
          options.processingTimeout().toMillis());
      sendHeartbeat(progress, /* leave= */ true);
    } else if (isDue
        || (!closing && worker.needsHeartbeat())
        || queuedCommits.stream().anyMatch(commit -> isStaged(commit, progress))) {
      sendHeartbeat(progress, /* leave= */ false);
    }
  }

  /** Completes the commits that need no request. Their callbacks do not run inline. */
  private void settleQueuedCommits(WorkerProgress progress) {
    queuedCommits.removeIf(
        commit -> {
          boolean isSameSession = commit.workerId() == progress.assignment().workerId();
          boolean isSettled =
              !isSameSession
                  || (cursors.areStored(progress.cursors())
                      && (commit.outputCount() == 0
                          || (outbox != null && outbox.isCommitted(commit.outputCount()))));
          if (isSettled) {
            loop.execute(() -> commit.future().complete(isSameSession));
          }
          return isSettled;
        });
  }

  private static boolean isStaged(Commit commit, WorkerProgress progress) {
    return commit.outputCount() <= progress.outputs().getCommittedCount();
  }

  private void sendHeartbeat(WorkerProgress progress, boolean leave) {
    GroupRequest.Heartbeat.Builder heartbeat =
        GroupRequest.Heartbeat.newBuilder()
            .setWorkerId(progress.assignment().workerId())
            .setJoinKey(membership.getJoinKey())
            .setEpochId(membership.getEpochId())
            .setGeneration(progress.assignment().generation())
            .setMaxSeenGeneration(progress.claims().maxSeenGeneration())
            .setClaimRefused(progress.claims().claimRefused())
            .setResetApplied(progress.claims().resetApplied())
            .setReplacedCursorHash(progress.claims().replacedCursorHash())
            .setStoreId(progress.claims().storeId())
            .setRelease(progress.canRelease())
            .setSupportsSkips(membership.getSupportsSkips())
            .setReportedLossNumber(progress.reportedLossNumber())
            .setLeave(leave);
    if (outbox != null) {
      outbox.addProgress(heartbeat, progress);
    }
    queuedCommits.stream().filter(commit -> isStaged(commit, progress)).forEach(sentCommits::add);
    queuedCommits.removeIf(commit -> isStaged(commit, progress));
    if (leave) {
      endSession();
    }
    BatchFailures.Report failures = worker.takeFailureReport();
    if (failures != null && membership.getSupportsSkips()) {
      heartbeat
          .setFailureCount(failures.failureCount())
          .setFailedCursor(
              group.encodePositions(failures.endPositions(), progress.cursors().get(0).timeline()));
    }
    // The instance ID shows that the cluster has feature version 0.4.
    if (leave && membership.getInstanceId() != 0) {
      heartbeat.setTimedOutCursor(
          group.encodePositions(
              worker.getTimedOutPositions(), progress.cursors().get(0).timeline()));
    }
    cursors.addCursors(heartbeat, progress.cursors(), membership);
    if (!heartbeat.getCursor().isEmpty() && options.checkpointStore() != null) {
      heartbeat.setCursorSequence(++lastCursorSequence);
    }
    if (progress.claims().claimRefused()) {
      LOG.warn(
          "The checkpoint store of {} refused generation {}; the worker requests one above {}",
          group,
          progress.assignment().generation(),
          progress.claims().maxSeenGeneration());
    }
    ClockReading sendTime = ClockReading.readClocks(loop);
    sendRequest(
        GroupRequest.newBuilder().setHeartbeat(heartbeat),
        /* guard= */ null,
        response -> {
          boolean isAccepted = response.getStatus() == GroupStatus.GROUP_STATUS_OK;
          if (!isAccepted && response.getStatus() != GroupStatus.GROUP_STATUS_FENCED) {
            stop(group.toException(response));
            return;
          }
          cursors.markStored(progress.cursors());
          if (isAccepted && !leave) {
            renewSession(response, sendTime, progress);
            if (outbox != null) {
              outbox.confirmProgress(heartbeat);
            }
          } else {
            if (!leave) {
              LOG.warn("A worker of {} was replaced after its session timeout", group);
            }
            endSession();
            // The coordinator has counted the expiry as a failure.
            var unused = worker.takeFailureReport();
          }
          takeCommits(sentCommits).forEach(commit -> commit.future().complete(isAccepted));
        },
        error -> {
          if (error.getCode() == ErrorCode.PERMISSION_DENIED && heartbeat.hasOutbox()) {
            leaveWithoutProgress(heartbeat, error);
          } else {
            stopUnlessTimeout(error);
          }
        });
  }

  /** The token has lost a right on an output topic, so the group keeps its last commit. */
  private void leaveWithoutProgress(
      GroupRequest.HeartbeatOrBuilder refused, RangelogException error) {
    LOG.warn("A worker leaves {}, because its commit was refused: {}", group, error.getMessage());
    GroupRequest.Builder leave = GroupRequest.newBuilder();
    leave
        .getHeartbeatBuilder()
        .setWorkerId(refused.getWorkerId())
        .setJoinKey(refused.getJoinKey())
        .setSupportsSkips(refused.getSupportsSkips())
        .setLeave(true);
    sendRequest(leave, /* guard= */ null, response -> {}, this::stopUnlessTimeout);
    abandonSentCommits();
  }

  private void renewSession(GroupResponse response, ClockReading sendTime, WorkerProgress sent) {
    membership = response.getAssignment();
    identity =
        new GroupMembership(
            group.topicId(),
            membership.getInstanceId(),
            Math.max(identity.maxSeenGeneration(), membership.getGeneration()));
    lastLatencyNanos = loop.getMonotonicNanos() - sendTime.monotonicNanos();
    if (membership.getGeneration() != sent.assignment().generation()) {
      // A reset or a restore may have lowered what an earlier heartbeat has stored.
      cursors.markStored(membership);
    }
    worker.renewSession(membership, sendTime, sent);
    nextRequestNanos =
        sendTime.monotonicNanos()
            + (response.getAssignment().getAwaitsKeys() && watcher.isFailing()
                ? AWAITING_HEARTBEAT_INTERVAL_NANOS
                : Math.min(MAX_HEARTBEAT_INTERVAL_NANOS, options.sessionTimeout().toNanos() / 3));
  }

  private void sendRequest(
      GroupRequest.Builder body,
      @Nullable CallGuard guard,
      Consumer<GroupResponse> onResponse,
      Consumer<RangelogException> onFailure) {
    requesting = true;
    Consumer<RangelogException> failRequest = error -> finishRequest(() -> onFailure.accept(error));
    control.sendChange(
        group.createRequest(body),
        guard,
        response -> {
          GroupResponse answer = response.getGroupResponse();
          Runnable handler = () -> onResponse.accept(answer);
          if (answer.getStatus() == GroupStatus.GROUP_STATUS_HISTORY_MISMATCH) {
            cursors.lookUpTimelines(
                WorkerAssignment.getDefaultInstance(),
                timelines -> {
                  if (cursors.rebaseCursors(body.getHeartbeatBuilder(), timelines)) {
                    sendRequest(body, /* guard= */ null, onResponse, onFailure);
                  } else {
                    failRequest.accept(StartResolver.createDivergedError(group.topic()));
                  }
                },
                failRequest);
          } else if (answer.hasAssignment()
              && cursors.needsTimelineLookup(answer.getAssignment(), membership)) {
            cursors.lookUpTimelines(
                answer.getAssignment(), timelines -> finishRequest(handler), failRequest);
          } else {
            finishRequest(handler);
          }
        },
        failRequest);
  }

  private void finishRequest(Runnable handler) {
    requesting = false;
    if (!stopFuture.isDone()) {
      handler.run();
      if (closing || !queuedCommits.isEmpty() || worker.getProgress().canRelease()) {
        sendNextRequest();
      }
    }
  }

  private void stopUnlessTimeout(RangelogException error) {
    if (error.getCode() != ErrorCode.TIMEOUT) {
      stop(error);
    } else if (outbox == null && !hasSentOutputs()) {
      failCommits(sentCommits, error);
      // A commit whose session ended while it waited for this request returns false.
      settleQueuedCommits(worker.getProgress());
      failCommits(queuedCommits, error);
    } else {
      abandonSentCommits();
    }
  }

  private boolean hasSentOutputs() {
    return sentCommits.stream().anyMatch(commit -> commit.outputCount() > 0);
  }

  /**
   * An earlier copy of a failed heartbeat may have been applied. Its commits return false, because
   * an exception would tell the application that their outputs are not committed.
   */
  private void abandonSentCommits() {
    endSession();
    takeCommits(sentCommits).forEach(commit -> commit.future().complete(false));
  }

  private static void failCommits(List<Commit> commits, RangelogException error) {
    takeCommits(commits).forEach(commit -> commit.future().completeExceptionally(error));
  }

  private static List<Commit> takeCommits(List<Commit> commits) {
    List<Commit> taken = List.copyOf(commits);
    commits.clear();
    return taken;
  }
}
