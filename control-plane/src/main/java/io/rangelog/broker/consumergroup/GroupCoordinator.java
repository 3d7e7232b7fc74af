package io.rangelog.broker.consumergroup;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the group requests of one shard, for one term of its leadership. */
final class GroupCoordinator {
  private static final long TICK_INTERVAL_NANOS = 100_000_000;

  /** Stores keep the ID as a generation, and may hold those in a double. */
  private static final long MAX_RESET_ID = 1L << 53;

  private final EventLoop loop;
  private final GroupTable table;
  private final AssignmentWatches watches;
  private final GroupProposer proposer;
  private final SessionTracker sessions;
  private final TopicWatcher topics;
  private final SlicePlanner planner;
  private final OutboxCoordinator outboxes;
  private final StagingTopicDeleter stagingTopics;
  private final FailureTracker failures = new FailureTracker();
  private final TimedOutBatches timedOutBatches = new TimedOutBatches();

  /** Null while the shard has no groups and no obsolete staging topic. */
  private EventLoop.@Nullable Timer tickTimer;

  GroupCoordinator(
      ShardContext<List<Outcome>> context,
      GroupTable table,
      RequestSender sender,
      OutboxDrainer drainer,
      LongSupplier getMaxStateBytes) {
    this.loop = context.getLoop();
    this.table = table;
    this.watches = new AssignmentWatches(loop, table);
    this.proposer = new GroupProposer(context, getMaxStateBytes, watches::answerChangedWatches);
    this.sessions = new SessionTracker(loop, proposer, TICK_INTERVAL_NANOS);
    this.topics = new TopicWatcher(loop, sender);
    this.planner = new SlicePlanner(loop, table, proposer, topics);
    this.outboxes = new OutboxCoordinator(loop, table, proposer, sender, drainer);
    this.stagingTopics = new StagingTopicDeleter(loop, table, proposer, sender);
  }

  void start() {
    for (Group group : table.getGroups()) {
      group.getWorkers().forEach(worker -> sessions.startSession(group.getKey(), worker));
    }
    if (table.getLoss().awaitsClock()) {
      proposer.proposeClock();
    }
    scheduleTick();
  }

  void stop() {
    proposer.stop();
    outboxes.stop();
    stagingTopics.stop();
    if (tickTimer != null) {
      tickTimer.cancel();
    }
  }

  void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    Optional<String> error = GroupRequestValidator.findError(request);
    if (error.isPresent()) {
      responder.accept(Failures.createResponse(StatusCode.INVALID_ARGUMENT, error.get()));
      return;
    }
    GroupKey key = GroupKey.fromRequest(request);
    if (request.getGroupRequest().hasHeartbeat()
        && findSender(key, request.getGroupRequest().getHeartbeat()) != null) {
      sessions.renewSession(key, request.getGroupRequest().getHeartbeat().getWorkerId());
    }
    if (proposer.isFull()) {
      responder.accept(
          Failures.createResponse(StatusCode.UNAVAILABLE, "too many group changes are pending"));
      return;
    }
    GroupRequest.Join join = request.getGroupRequest().getJoin();
    // The rows of a checkpoint store replace the start.
    if (maySkipRecords(key, join) && !join.getUsesCheckpointStore()) {
      proposer.confirmLeadership(() -> responder.accept(createErasedGroupFailure(key)));
      return;
    }
    handleRequest(
        key,
        ReportedGenerations.removeForgedReport(
            request,
            table.getGenerations().getLastGeneration(),
            TimeUnit.NANOSECONDS.toMillis(loop.getWallClockNanos())),
        responder);
  }

  /** Adds the groups' part to the topics' response, and then passes it to {@code responder}. */
  void completeTopicResponse(ControlResponse response, Consumer<ControlResponse> responder) {
    if (response.hasLossAcknowledged()) {
      proposer.proposeChange(
          GroupChange.newBuilder().setAcknowledgeLoss(true), _ -> responder.accept(response));
    } else if (response.getHealth().getShardsCount() > 0) {
      ControlResponse.Builder builder = response.toBuilder();
      if (table.getLoss().awaitsAcknowledgement()) {
        builder.getHealthBuilder().getShardsBuilder(0).setLossUnacknowledged(true);
      }
      outboxes.addAdvisories(builder.getHealthBuilder());
      responder.accept(builder.build());
    } else {
      responder.accept(response);
    }
  }

  private boolean maySkipRecords(GroupKey key, GroupRequest.Join join) {
    return join.getMaySkipRecords() && !join.getStartCursor().isEmpty() && mayBeErased(key);
  }

  private boolean mayBeErased(GroupKey key) {
    return table.findGroup(key) == null
        && table
            .getLoss()
            .mayHaveErasedGroups(TimeUnit.NANOSECONDS.toMillis(loop.getWallClockNanos()));
  }

  private static ControlResponse createErasedGroupFailure(GroupKey key) {
    return Failures.createResponse(
        StatusCode.INVALID_ARGUMENT,
        ("group '%2$s' of topic '%1$s' does not exist, and a restore or an accepted data loss may"
                + " have erased its cursor, so this start could skip records; start from earliest,"
                + " or create the group with"
                + " 'rangelog group reset %1$s %2$s --to earliest|latest|TIME'")
            .formatted(key.topicName(), key.name()));
  }

  private void handleRequest(
      GroupKey key, ControlRequest request, Consumer<ControlResponse> controlResponder) {
    Consumer<GroupResponse.Builder> responder =
        response ->
            controlResponder.accept(
                ControlResponse.newBuilder().setGroupResponse(response).build());
    GroupRequest body = request.getGroupRequest();
    GroupChange.Builder change = key.createChange().setIdempotencyKey(request.getIdempotencyKey());
    if (body.hasJoin() || body.hasReset()) {
      change
          .setInstanceId(request.getIdempotencyKey())
          .setOwnerId(body.hasJoin() ? body.getOwnerId() : 0);
    }
    Consumer<Outcome> outcomeResponder =
        outcome -> {
          if (outcome.isOk()) {
            failures.forgetGroup(key);
            timedOutBatches.forgetGroup(key);
          }
          responder.accept(outcome.toResponse());
        };
    switch (body.getBodyCase()) {
      case HEARTBEAT -> handleHeartbeat(key, body.getHeartbeat(), responder);
      case WATCH -> watches.addWatch(key, body.getWatch(), responder);
      case JOIN ->
          proposer.proposeChange(
              change.setJoin(body.getJoin()).setCreatesGroup(maySkipRecords(key, body.getJoin())),
              outcome -> responder.accept(completeJoin(key, outcome)));
      case RESET ->
          proposer.proposeChange(
              change
                  .setReset(body.getReset())
                  .setCreatesGroup(mayBeErased(key))
                  .setAwaitsFilter(true)
                  .setResetId(loop.getRandom().nextLong(1, MAX_RESET_ID)),
              outcome -> {
                // The planner drops a group with its topic.
                scheduleTick();
                outcomeResponder.accept(outcome);
              });
      case DELETE -> proposer.proposeChange(change.setDelete(body.getDelete()), outcomeResponder);
      case SKIP -> handleSkip(key, change.setSkip(body.getSkip()), responder);
      case DESCRIBE -> proposer.confirmLeadership(() -> responder.accept(describeGroup(key)));
      case LIST_GROUPS -> proposer.confirmLeadership(() -> responder.accept(listGroups(key)));
      case OPEN_OUTBOX -> outboxes.openOutbox(key, body, controlResponder);
      case DISCARD_OUTPUT -> outboxes.discardOutput(key, request, responder);
      case GET_STAGING_POSITION ->
          proposer.confirmLeadership(
              () ->
                  responder.accept(
                      outboxes.describeStagingPosition(
                          key, body.getGetStagingPosition().getInstanceId())));
      case BODY_NOT_SET -> throw new IllegalStateException("the group request has no body");
    }
  }

  private void handleSkip(
      GroupKey key, GroupChange.Builder change, Consumer<GroupResponse.Builder> responder) {
    proposer.proposeChange(
        change,
        outcome -> responder.accept(outcome.isOk() ? describeGroup(key) : outcome.toResponse()));
  }

  private void handleHeartbeat(
      GroupKey key, GroupRequest.Heartbeat heartbeat, Consumer<GroupResponse.Builder> responder) {
    if (table.needsTimelineLookup(key, heartbeat)) {
      responder.accept(Outcome.HISTORY_MISMATCH.toResponse());
      return;
    }
    long workerId = heartbeat.getWorkerId();
    Runnable assignmentResponder = () -> responder.accept(answerHeartbeat(key, heartbeat));
    if (!changesState(key, heartbeat)) {
      if (findSender(key, heartbeat) != null) {
        recordFailures(key, heartbeat);
      }
      // A deposed coordinator's answer would extend a session that its successor is ending.
      proposer.confirmLeadership(assignmentResponder);
      return;
    }
    proposer.proposeChange(
        key.createChange().setHeartbeat(heartbeat),
        outcome -> {
          if (outcome.isOk()) {
            recordFailures(key, heartbeat);
          }
          if (outcome.isOk() && !heartbeat.getLeave()) {
            if (hasCursor(heartbeat)) {
              planner.recordCommit(key, workerId);
            }
            assignmentResponder.run();
            return;
          }
          if (outcome.isOk()) {
            sessions.endSession(workerId);
          }
          responder.accept(outcome.toResponse());
        });
  }

  private void recordFailures(GroupKey key, GroupRequest.Heartbeat heartbeat) {
    Group group = table.findGroup(key);
    if (group != null && !heartbeat.getTimedOutCursor().isEmpty()) {
      timedOutBatches.recordTimeout(
          group, CursorCodec.decode(heartbeat.getTimedOutCursor().toByteArray()).positions());
    }
    if (group != null && !heartbeat.getFailedCursor().isEmpty()) {
      failures.recordFailures(
          group,
          CursorCodec.decode(heartbeat.getFailedCursor().toByteArray()).positions(),
          heartbeat.getFailureCount());
    }
  }

  /** A dead worker may have polled every record of its keys. */
  private void recordExpiry(GroupKey key, long workerId) {
    planner.recordExpiry(key, workerId);
    Group group = table.findGroup(key);
    GroupMember worker = group == null ? null : group.findWorker(workerId);
    if (group != null && worker != null) {
      IntervalMap<Long> endPositions = new IntervalMap<>();
      endPositions.put(worker.ownedKeys(), loop.getWallClockNanos());
      failures.recordFailures(group, endPositions, 1);
    }
  }

  private static boolean hasCursor(GroupRequest.Heartbeat heartbeat) {
    return !heartbeat.getCursor().isEmpty() || heartbeat.getFurtherInputsCount() > 0;
  }

  private boolean changesState(GroupKey key, GroupRequest.Heartbeat heartbeat) {
    GroupMember worker = findSender(key, heartbeat);
    return hasCursor(heartbeat)
        || heartbeat.hasOutbox()
        || heartbeat.getReportedLossNumber() != 0
        || heartbeat.getRelease()
        || heartbeat.getLeave()
        || heartbeat.getResetApplied()
        || (worker != null
            && (heartbeat.getMaxSeenGeneration() > worker.generation()
                || table.needsNewGeneration(heartbeat, worker)));
  }

  private @Nullable GroupMember findSender(GroupKey key, GroupRequest.Heartbeat heartbeat) {
    Group group = table.findGroup(key);
    return group == null ? null : group.findSender(heartbeat);
  }

  private GroupResponse.Builder completeJoin(GroupKey key, Outcome outcome) {
    if (!outcome.isOk()) {
      return outcome.toResponse();
    }
    Group group = table.findGroup(key);
    GroupMember worker = group == null ? null : group.findWorker(outcome.workerId());
    if (worker != null) {
      sessions.startSession(key, worker);
      // The routes then arrive before the first plan.
      topics.watchTopic(key.topicId());
    }
    scheduleTick();
    GroupResponse.Builder response = createAssignment(key, worker, 0);
    if (worker != null && response.getAssignment().getSkipsCount() > 0) {
      // Only a heartbeat tells whether the client would ignore the skips.
      return createAssignment(key, worker.withoutOwnedKeys(), 0);
    }
    return response;
  }

  private GroupResponse.Builder answerHeartbeat(GroupKey key, GroupRequest.Heartbeat heartbeat) {
    return createAssignment(key, findSender(key, heartbeat), heartbeat.getGeneration());
  }

  private GroupResponse.Builder createAssignment(
      GroupKey key, @Nullable GroupMember worker, long generation) {
    Group group = table.findGroup(key);
    return group == null || worker == null || !sessions.isAlive(worker.workerId())
        ? Outcome.FENCED.toResponse()
        : GroupResponse.newBuilder()
            .setAssignment(
                group
                    .createAssignment(worker, generation)
                    .setTimedOutCursor(
                        generation == worker.generation()
                            ? ByteString.EMPTY
                            : encodeTimedOutEnds(group, worker))
                    .setSupportsSkips(true)
                    .setInstanceId(group.getInstanceId())
                    .setEpochId(table.getGenerations().getEpochId()));
  }

  private ByteString encodeTimedOutEnds(Group group, GroupMember worker) {
    return group.encodePositions(
        PositionMaps.restrictPositions(
            timedOutBatches.findUnpassedEnds(group), worker.ownedKeys()));
  }

  private GroupResponse.Builder describeGroup(GroupKey key) {
    Group group = table.findGroup(key);
    if (group == null) {
      return Outcome.NOT_FOUND.toResponse();
    }
    GroupResponse.Builder response = summarizeGroups(List.of(group));
    response.getGroupsBuilder(0).addAllFailingKeys(failures.listFailingKeys(group));
    return response;
  }

  private GroupResponse.Builder listGroups(GroupKey topic) {
    return summarizeGroups(
        table.getGroups().stream()
            .filter(group -> group.getKey().topicId() == topic.topicId())
            .filter(group -> group.getKey().topicName().equals(topic.topicName()))
            .toList());
  }

  private GroupResponse.Builder summarizeGroups(List<Group> groups) {
    return GroupResponse.newBuilder()
        .setWallClockNanos(loop.getWallClockNanos())
        .addAllGroups(
            groups.stream()
                .map(
                    group ->
                        group
                            .createSummary()
                            .addAllBlockedOutboxes(outboxes.listBlockedOutboxes(group))
                            .build())
                .toList());
  }

  private void scheduleTick() {
    if (tickTimer == null
        && !(table.getGroups().isEmpty() && table.getObsoleteStagingTopics().isEmpty())) {
      tickTimer = loop.schedule(TICK_INTERVAL_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickTimer = null;
    sessions.expireSessions(this::recordExpiry);
    planner.planGroups();
    outboxes.onTick();
    stagingTopics.onTick();
    scheduleTick();
  }
}
