package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.protocol.outbox.OutputId;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.DrainTask;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the staging topics of one shard's groups, and has their orphaned outboxes drained. */
final class OutboxCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(OutboxCoordinator.class);
  private static final long RETRY_DELAY_NANOS = 2_000_000_000L;

  /** Applies only to published outputs. */
  private static final long STAGING_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** What this term knows about the drain of one orphan. */
  private static final class Drain {
    boolean isRunning;
    long retryNanos;

    /** Of the latest attempt. */
    DrainResult result = DrainResult.getDefaultInstance();
  }

  private final EventLoop loop;
  private final GroupTable table;
  private final GroupProposer proposer;
  private final RequestSender sender;
  private final OutboxDrainer drainer;

  /** Has each group with a staging topic. */
  private final Map<Group, Map<Long, Drain>> drainsByGroup = new LinkedHashMap<>();

  private boolean stopped;

  OutboxCoordinator(
      EventLoop loop,
      GroupTable table,
      GroupProposer proposer,
      RequestSender sender,
      OutboxDrainer drainer) {
    this.loop = loop;
    this.table = table;
    this.proposer = proposer;
    this.sender = sender;
    this.drainer = drainer;
  }

  void stop() {
    stopped = true;
  }

  void openOutbox(GroupKey key, GroupRequest request, Consumer<ControlResponse> responder) {
    proposer.proposeChange(
        key.createChange().setOpenOutbox(request.getOpenOutbox()).setOwnerId(request.getOwnerId()),
        outcome -> {
          Group group = table.findGroup(key);
          ControlResponse response =
              ControlResponse.newBuilder().setGroupResponse(outcome.toResponse()).build();
          if (outcome.isOk() && group != null) {
            createStagingTopic(group, response, responder);
          } else {
            responder.accept(response);
          }
        });
  }

  /** Finds the group by its names, because its input topic may have been deleted. */
  void discardOutput(
      GroupKey names, ControlRequest request, Consumer<GroupResponse.Builder> responder) {
    GroupRequest.DiscardOutput discard = request.getGroupRequest().getDiscardOutput();
    GroupKey key =
        findGroup(names, group -> group.outboxes.findOrphan(discard.getOutboxId()).isPresent())
            .map(Group::getKey)
            .orElse(names);
    proposer.proposeChange(
        key.createChange().setIdempotencyKey(request.getIdempotencyKey()).setDiscardOutput(discard),
        outcome -> responder.accept(outcome.toResponse()));
  }

  /** The leadership must be confirmed. */
  GroupResponse.Builder describeStagingPosition(GroupKey names, long instanceId) {
    return findGroup(names, group -> group.getInstanceId() == instanceId)
        .map(
            group ->
                GroupResponse.newBuilder()
                    .setStagingPosition(group.outboxes.findMinStagingPosition()))
        .orElse(Outcome.NOT_FOUND.toResponse());
  }

  void onTick() {
    drainsByGroup.keySet().removeIf(group -> !group.equals(table.findGroup(group.getKey())));
    for (Group group : table.getGroups()) {
      if (group.outboxes.hasOutputs()) {
        drainOrphans(group);
      }
    }
  }

  List<GroupSummary.BlockedOutbox> listBlockedOutboxes(Group group) {
    List<GroupSummary.BlockedOutbox> blocked = new ArrayList<>();
    for (GroupSnapshot.Outbox orphan : group.outboxes.listOrphans()) {
      Drain drain =
          drainsByGroup.getOrDefault(group, Map.of()).get(orphan.getProgress().getOutboxId());
      if (drain != null && isBlocked(orphan, drain)) {
        blocked.add(
            GroupSummary.BlockedOutbox.newBuilder()
                .setProgress(orphan.getProgress().toBuilder().clearOutputTopics())
                .setError(drain.result.getError())
                .build());
      }
    }
    return blocked;
  }

  /** Adds one advisory for each group with a blocked outbox. */
  void addAdvisories(Health.Builder health) {
    for (Group group : drainsByGroup.keySet()) {
      List<GroupSummary.BlockedOutbox> blocked = listBlockedOutboxes(group);
      if (!blocked.isEmpty()) {
        health
            .addAdvisoriesBuilder()
            .setKind(Health.Finding.Kind.OUTBOX_BLOCKED)
            .setShard(health.getShards(0).getShard())
            .setTopicName(group.getKey().topicName())
            .setError(
                ("group '%2$s' cannot publish a committed output, and some of its keys wait: %3$s."
                        + " Remove the cause, or give the output up with"
                        + " 'rangelog group discard %1$s %2$s --output %4$s'")
                    .formatted(
                        group.getKey().topicName(),
                        group.getKey().name(),
                        blocked.getFirst().getError(),
                        OutputId.findFirstUnpublished(blocked.getFirst().getProgress())));
      }
    }
  }

  private void drainOrphans(Group group) {
    Map<Long, Drain> drains = drainsByGroup.computeIfAbsent(group, _ -> new HashMap<>());
    drains.keySet().removeIf(outboxId -> group.outboxes.findOrphan(outboxId).isEmpty());
    for (GroupSnapshot.Outbox orphan : group.outboxes.listOrphans()) {
      Drain drain = drains.computeIfAbsent(orphan.getProgress().getOutboxId(), _ -> new Drain());
      if (!drain.isRunning
          && (!isBlocked(orphan, drain) || loop.getMonotonicNanos() - drain.retryNanos >= 0)) {
        drain.isRunning = true;
        DrainTask task =
            DrainTask.newBuilder()
                .setStagingTopic(group.getStagingTopic().formatName())
                .setProgress(orphan.getProgress())
                .setOwnerId(orphan.getOwnerId())
                .setPredatesLoss(orphan.getPredatesLoss())
                .setStagingSecret(orphan.getStagingSecret())
                .build();
        var _ =
            drainer
                .drainOutbox(task)
                .thenAccept(
                    result -> loop.execute(() -> recordAttempt(group, task, drain, result)));
      }
    }
  }

  private void recordAttempt(Group group, DrainTask task, Drain drain, DrainResult result) {
    if (stopped) {
      return;
    }
    if (!result.getError().isEmpty() && !result.equals(drain.result)) {
      LOG.warn("An outbox in topic '{}' is blocked: {}", task.getStagingTopic(), result.getError());
    }
    Runnable finishAttempt =
        () -> {
          drain.isRunning = false;
          drain.result = result;
          drain.retryNanos = loop.getMonotonicNanos() + RETRY_DELAY_NANOS;
        };
    if (result.getPublishedCount() == task.getProgress().getPublishedCount()) {
      finishAttempt.run();
      return;
    }
    GroupChange.Drain.Builder change =
        GroupChange.Drain.newBuilder()
            .setOutboxId(task.getProgress().getOutboxId())
            .setResult(result.toBuilder().clearError());
    proposer.proposeChange(
        group.getKey().createChange().setDrain(change), _ -> finishAttempt.run());
  }

  private static boolean isBlocked(GroupSnapshot.Outbox orphan, Drain drain) {
    return !drain.result.getError().isEmpty()
        && drain.result.getPublishedCount() == orphan.getProgress().getPublishedCount();
  }

  private void createStagingTopic(
      Group group, ControlResponse success, Consumer<ControlResponse> responder) {
    sender.sendRequest(
        ControlRequest.newBuilder()
            .setTopicName(group.getStagingTopic().formatName())
            .setCreateTopic(
                CreateTopic.newBuilder()
                    .setSettings(
                        TopicSettings.newBuilder().setRetentionMillis(STAGING_RETENTION_MILLIS)))
            .build(),
        response ->
            responder.accept(
                response.hasTopicState()
                        || response.getFailure().getCode() == StatusCode.TOPIC_ALREADY_EXISTS
                    ? success
                    : ControlResponse.newBuilder().setFailure(response.getFailure()).build()));
  }

  private Optional<Group> findGroup(GroupKey names, Predicate<Group> filter) {
    return table.getGroups().stream()
        .filter(group -> group.getKey().name().equals(names.name()))
        .filter(group -> group.getKey().topicName().equals(names.topicName()))
        .filter(filter)
        .findFirst();
  }
}
