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
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.WorkerAssignment;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
  private final GroupId group;
  private final GroupOptions options;
  private final Worker worker;
  private final ControlClient control;
  private final AssignmentWatcher watcher;
  private final CompletableFuture<Void> stopFuture = new GuardedFuture<>();
  private @Nullable RangelogException stopReason;
  private final List<Commit> queuedCommits = new ArrayList<>();
  private final List<Commit> sentCommits = new ArrayList<>();

  /** What the cluster is known to have stored for the owned keys. */
  private IntervalMap<Long> storedPositions = new IntervalMap<>();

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
      GroupId group,
      GroupOptions options,
      Worker worker,
      @Nullable GroupMembership previous) {
    this.identity = previous != null ? previous : new GroupMembership(group.topicId(), 0, 0);
    this.context = context;
    this.loop = context.getLoop();
    this.group = group;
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

  /** Joins the group. A {@code startCursor} that is not empty creates it if necessary. */
  void joinGroup(
      ByteString startCursor,
      @Nullable CallGuard guard,
      Runnable onJoined,
      Consumer<RangelogException> onFailure) {
    Worker.Progress progress = worker.getProgress();
    GroupRequest.Join.Builder join =
        GroupRequest.Join.newBuilder()
            .setWorkerName(options.workerName())
            .setSessionTimeoutMillis((int) options.sessionTimeout().toMillis())
            .setUsesCheckpointStore(options.checkpointStore() != null)
            .setInstanceId(identity.instanceId())
            .setMaxSeenGeneration(
                Math.max(progress.maxSeenGeneration(), identity.maxSeenGeneration()))
            .setMaySkipRecords(
                options.start() instanceof StartPosition.Latest
                    || options.start() instanceof StartPosition.AtTime)
            .setStartCursor(startCursor);
    HeaderFilter filter =
        HeaderFilter.parseConditions(options.consumerOptions().filter().formatConditions());
    if (!filter.matchesAll()) {
      join.setFilter(filter.toProto());
    }
    Worker.ClockReading sendTime = Worker.ClockReading.readClocks(loop);
    sendRequest(
        GroupRequest.newBuilder().setJoin(join),
        guard,
        response -> {
          if (response.getStatus() == GroupStatus.GROUP_STATUS_FENCED) {
            // The session timed out before a retry of this request was answered.
            joinGroup(startCursor, guard, onJoined, onFailure);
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
            new SessionOutbox(context, control, group, worker, membership, this::sendNextRequest);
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
    Worker.Progress progress = worker.getProgress();
    settleQueuedCommits(progress);
    boolean isDue = loop.getMonotonicNanos() - nextRequestNanos >= 0;
    if (!progress.assignment().isJoined()) {
      if (closing) {
        stop(new RangelogException(ErrorCode.CLOSED, "the worker is closed"));
      } else if (isDue && !worker.mustLeave()) {
        joinGroup(ByteString.EMPTY, /* guard= */ null, () -> {}, this::stopUnlessTimeout);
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
  private void settleQueuedCommits(Worker.Progress progress) {
    queuedCommits.removeIf(
        commit -> {
          boolean isSameSession = commit.workerId() == progress.assignment().workerId();
          boolean isSettled =
              !isSameSession
                  || (progress.committedPositions().equals(storedPositions)
                      && (commit.outputCount() == 0
                          || (outbox != null && outbox.isCommitted(commit.outputCount()))));
          if (isSettled) {
            loop.execute(() -> commit.future().complete(isSameSession));
          }
          return isSettled;
        });
  }

  private static boolean isStaged(Commit commit, Worker.Progress progress) {
    return commit.outputCount() <= progress.outputs().getCommittedCount();
  }

  private void sendHeartbeat(Worker.Progress progress, boolean leave) {
    GroupRequest.Heartbeat.Builder heartbeat =
        GroupRequest.Heartbeat.newBuilder()
            .setWorkerId(progress.assignment().workerId())
            .setJoinKey(membership.getJoinKey())
            .setEpochId(membership.getEpochId())
            .setGeneration(progress.assignment().generation())
            .setMaxSeenGeneration(progress.maxSeenGeneration())
            .setClaimRefused(progress.claimRefused())
            .setResetApplied(progress.resetApplied())
            .setReplacedCursorHash(progress.replacedCursorHash())
            .setStoreId(progress.storeId())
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
          .setFailedCursor(group.encodePositions(failures.endPositions(), progress.timeline()));
    }
    // The instance ID shows that the cluster has feature version 0.4.
    if (leave && membership.getInstanceId() != 0) {
      heartbeat.setTimedOutCursor(
          group.encodePositions(worker.getTimedOutPositions(), progress.timeline()));
    }
    if (!progress.committedPositions().equals(storedPositions)) {
      heartbeat.setCursor(
          group.encodePositions(progress.committedPositions(), progress.timeline()));
      if (!membership.getTimeline().equals(progress.timeline().toBytes())) {
        heartbeat.setSupersededTimeline(membership.getTimeline());
      }
      if (options.checkpointStore() != null) {
        heartbeat.setCursorSequence(++lastCursorSequence);
      }
    }
    if (progress.claimRefused()) {
      LOG.warn(
          "The checkpoint store of {} refused generation {}; the worker requests one above {}",
          group,
          progress.assignment().generation(),
          progress.maxSeenGeneration());
    }
    Worker.ClockReading sendTime = Worker.ClockReading.readClocks(loop);
    sendRequest(
        GroupRequest.newBuilder().setHeartbeat(heartbeat),
        /* guard= */ null,
        response -> {
          boolean isAccepted = response.getStatus() == GroupStatus.GROUP_STATUS_OK;
          if (!isAccepted && response.getStatus() != GroupStatus.GROUP_STATUS_FENCED) {
            stop(group.toException(response));
            return;
          }
          storedPositions = progress.committedPositions();
          if (isAccepted && !leave) {
            renewSession(response, sendTime, progress);
            if (outbox != null) {
              outbox.confirmProgress(heartbeat);
            }
          } else {
            if (!leave) {
              LOG.warn("A worker of {} was replaced after its session timeout", group);
            }
            storedPositions = new IntervalMap<>();
            endSession();
            // The coordinator has counted the expiry as a failure.
            var unused = worker.takeFailureReport();
          }
          takeCommits(sentCommits).forEach(commit -> commit.future().complete(isAccepted));
        },
        this::stopUnlessTimeout);
  }

  private void renewSession(
      GroupResponse response, Worker.ClockReading sendTime, Worker.Progress sent) {
    membership = response.getAssignment();
    identity =
        new GroupMembership(
            group.topicId(),
            membership.getInstanceId(),
            Math.max(identity.maxSeenGeneration(), membership.getGeneration()));
    lastLatencyNanos = loop.getMonotonicNanos() - sendTime.monotonicNanos();
    if (membership.getGeneration() != sent.assignment().generation()) {
      // A reset or a restore may have lowered what an earlier heartbeat has stored.
      storedPositions = GroupId.decodePositions(membership.getCursor());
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
    control.sendChange(
        group.createRequest(body),
        guard,
        response -> {
          GroupResponse answer = response.getGroupResponse();
          Runnable handler = () -> onResponse.accept(answer);
          if (answer.getStatus() == GroupStatus.GROUP_STATUS_HISTORY_MISMATCH) {
            lookUpTimeline(
                Timeline.INITIAL,
                current -> repeatHeartbeat(body, current, onResponse, onFailure),
                onFailure);
          } else if (answer.hasAssignment() && needsTimelineLookup(answer.getAssignment())) {
            lookUpTimeline(
                Timeline.fromBytes(answer.getAssignment().getTimeline()),
                current -> finishRequest(handler),
                onFailure);
          } else {
            finishRequest(handler);
          }
        },
        error -> finishRequest(() -> onFailure.accept(error)));
  }

  /** Sends a refused commit again in the topic's {@code current} timeline, once per timeline. */
  private void repeatHeartbeat(
      GroupRequest.Builder body,
      Timeline current,
      Consumer<GroupResponse> onResponse,
      Consumer<RangelogException> onFailure) {
    GroupRequest.Heartbeat.Builder heartbeat = body.getHeartbeatBuilder();
    if (current.equals(Timeline.fromBytes(heartbeat.getCurrentTimeline()))) {
      finishRequest(() -> onFailure.accept(StartResolver.createDivergedError(group.topic())));
      return;
    }
    TopicCursor cursor = CursorCodec.decode(heartbeat.getCursor().toByteArray());
    heartbeat
        .setCursor(ByteString.copyFrom(CursorCodec.encode(cursor.rebaseOnto(current))))
        .setCurrentTimeline(current.toBytes());
    sendRequest(body, /* guard= */ null, onResponse, onFailure);
  }

  /**
   * A new epoch may follow a restore, and an unknown timeline a loss in the topic's shard. The
   * worker's timeline is thus always at least as recent as that of {@link #membership}.
   */
  private boolean needsTimelineLookup(WorkerAssignment assignment) {
    return assignment.getEpochId() != membership.getEpochId()
        || !worker.getUnknownTimelines().isEmpty()
        || hasSkipOfOtherTimeline(assignment)
        || (!assignment.getTimeline().equals(membership.getTimeline())
            && !Timeline.fromBytes(assignment.getTimeline())
                .isPrefixOf(worker.getProgress().timeline()));
  }

  /** Such a skip is cancelled, or follows a loss that none of this worker's reads has met. */
  private boolean hasSkipOfOtherTimeline(WorkerAssignment assignment) {
    return assignment.getSkipsList().stream()
        .map(skip -> Timeline.fromBytes(skip.getTimeline()))
        .anyMatch(timeline -> !timeline.equals(worker.getProgress().timeline()));
  }

  /**
   * Only the topic's coordinator knows which of the timelines of this worker, the group and the
   * checkpoint store were abandoned.
   */
  private void lookUpTimeline(
      Timeline groupTimeline, Consumer<Timeline> onRebased, Consumer<RangelogException> onFailure) {
    Timeline ownTimeline = worker.getProgress().timeline();
    Set<Timeline> storedTimelines = worker.getUnknownTimelines();
    control.sendRequest(
        ControlRequest.newBuilder()
            .setTopicId(group.topicId())
            .setGetRoutes(
                GetRoutes.newBuilder()
                    .setPurpose(GetRoutes.Purpose.CONSUME)
                    .setNeedsCurrentTimeline(true)),
        response -> {
          Timeline current = Timeline.fromBytes(response.getRoutes().getTimeline());
          if (!ownTimeline.equals(worker.getProgress().timeline())) {
            // A poll has rebased the worker meanwhile, perhaps onto a later timeline.
            lookUpTimeline(groupTimeline, onRebased, onFailure);
          } else if (groupTimeline.divergesFrom(current) || ownTimeline.divergesFrom(current)) {
            finishRequest(() -> onFailure.accept(StartResolver.createDivergedError(group.topic())));
          } else {
            worker.rebaseOnto(current, storedTimelines);
            onRebased.accept(current);
          }
        },
        error -> finishRequest(() -> onFailure.accept(error)));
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
    } else if (outbox == null
        && sentCommits.stream().allMatch(commit -> commit.outputCount() == 0)) {
      failCommits(sentCommits, error);
      failCommits(queuedCommits, error);
    } else {
      // An application that repeats a commit after an exception would store its outputs twice.
      storedPositions = new IntervalMap<>();
      endSession();
      takeCommits(sentCommits).forEach(commit -> commit.future().complete(false));
    }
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
