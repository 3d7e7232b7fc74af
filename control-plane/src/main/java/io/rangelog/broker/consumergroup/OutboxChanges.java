package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupStatus;
import org.jspecify.annotations.Nullable;

/** Applies the changes of a shard's outboxes that no heartbeat carries. */
final class OutboxChanges {
  private static final Outcome NOT_BLOCKED =
      Outcome.createRefusal(
          GroupStatus.GROUP_STATUS_OUTPUT_NOT_BLOCKED,
          "no outbox is blocked at that output; 'group describe' lists the present ones");

  private OutboxChanges() {}

  static Outcome applyChange(@Nullable Group group, GroupChange change, GroupUsage usage) {
    if (group == null) {
      return change.hasOpenOutbox() ? Outcome.FENCED : NOT_BLOCKED;
    }
    if (change.hasOpenOutbox()) {
      return openOutbox(group, change.getOpenOutbox(), change.getOwnerId());
    }
    if (change.hasDiscardOutput()) {
      return discardOutput(group, change.getDiscardOutput(), usage);
    }
    group
        .outboxes
        .findOrphan(change.getDrain().getOutboxId())
        .ifPresent(
            orphan ->
                usage.changeSessions(
                    group, () -> group.advanceOrphan(orphan, change.getDrain().getResult())));
    return Outcome.OK;
  }

  private static Outcome openOutbox(Group group, GroupRequest.OpenOutbox request, long ownerId) {
    GroupMember worker = group.findWorker(request.getWorkerId());
    return worker != null
            && worker.joinKey() == request.getJoinKey()
            && group.outboxes.openOutbox(request, ownerId)
        ? Outcome.OK
        : Outcome.FENCED;
  }

  private static Outcome discardOutput(
      Group group, GroupRequest.DiscardOutput request, GroupUsage usage) {
    GroupSnapshot.Outbox orphan = group.outboxes.findOrphan(request.getOutboxId()).orElse(null);
    if (orphan == null || orphan.getProgress().getPublishedCount() != request.getOutputIndex()) {
      return NOT_BLOCKED;
    }
    DrainResult result =
        DrainResult.newBuilder()
            .setPublishedCount(
                request.getIncludesLaterOutputs()
                    ? orphan.getProgress().getCommittedCount()
                    : request.getOutputIndex() + 1)
            .build();
    usage.changeSessions(group, () -> group.advanceOrphan(orphan, result));
    return Outcome.OK;
  }
}
