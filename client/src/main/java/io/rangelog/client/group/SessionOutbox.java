package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.outbox.OutboxWriter;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the outbox of a worker's present session to its heartbeats. Used on the loop. */
final class SessionOutbox {
  private static final Logger LOG = LoggerFactory.getLogger(SessionOutbox.class);

  /** The application can remove the causes of these errors. Others only end the session. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      EnumSet.of(
          ErrorCode.TOPIC_NOT_FOUND,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.UNSUPPORTED_VERSION,
          ErrorCode.RESOURCE_EXHAUSTED);

  private final Worker worker;
  private final OutboxWriter writer;
  private OutboxProgress confirmedProgress = OutboxProgress.getDefaultInstance();
  private @Nullable RangelogException failure;

  /** Runs {@code onChange} when a heartbeat may have become due. */
  SessionOutbox(
      GroupContext context,
      ControlClient control,
      List<GroupId> inputs,
      Worker worker,
      WorkerAssignment membership,
      Runnable onChange) {
    this.worker = worker;
    GroupId group = inputs.get(0);
    List<String> inputTopics = inputs.stream().map(GroupId::topic).toList();
    long outboxId = context.getLoop().getRandom().nextLong();
    ByteString secret = FragmentAuthenticator.createSecret(context.getLoop().getSecureRandom());
    GroupRequest.Builder open = GroupRequest.newBuilder();
    open.getOpenOutboxBuilder()
        .setWorkerId(membership.getWorkerId())
        .setJoinKey(membership.getJoinKey())
        .setOutboxId(outboxId)
        .setStagingSecret(secret);
    this.writer =
        new OutboxWriter(
            context.client(),
            context.getLoop(),
            new StagingTopic(inputTopics, group.name(), membership.getInstanceId()).formatName(),
            outboxId,
            new FragmentAuthenticator(secret),
            () -> group.sendRequest(control, /* guard= */ null, open),
            () -> {
              updateCounts();
              onChange.run();
            },
            error -> {
              LOG.warn(
                  "A worker leaves {}, because its outputs have failed: {}",
                  group,
                  error.getMessage());
              failure = error;
              onChange.run();
            });
  }

  OutboxWriter getWriter() {
    return writer;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns the error for a commit that ends at {@code outputCount}, if it was never reported. */
  @Nullable RangelogException findRefusal(long outputCount) {
    return failure != null
            && outputCount > writer.getStagedCount()
            && REFUSAL_CODES.contains(failure.getCode())
        ? failure
        : null;
  }

  /** Returns whether the group has the outputs below {@code outputCount}. */
  boolean isCommitted(long outputCount) {
    return outputCount <= confirmedProgress.getCommittedCount();
  }

  /** Adds the outbox to a heartbeat that carries {@code progress}, unless the group has it. */
  void addProgress(GroupRequest.Heartbeat.Builder heartbeat, WorkerProgress progress) {
    OutboxProgress current =
        progress.outputs().toBuilder()
            .setOutboxId(writer.getOutboxId())
            .setStagingPosition(writer.getStagingPosition())
            .build();
    if (writer.isOpen() && !current.equals(confirmedProgress)) {
      heartbeat.setOutbox(current);
    }
  }

  /** The group has accepted {@code heartbeat}. */
  void confirmProgress(GroupRequest.HeartbeatOrBuilder heartbeat) {
    if (heartbeat.hasOutbox()) {
      confirmedProgress = heartbeat.getOutbox();
    }
    // An answer that was read after a long pause may be older than the deduplication window.
    if (worker.hasLease()) {
      writer.publishOutputs(confirmedProgress.getCommittedCount());
    }
  }

  private void updateCounts() {
    worker.setOutputCounts(writer.getStagedCount(), writer.getPublishedCount());
  }
}
