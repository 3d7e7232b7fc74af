package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.OutputLoss;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated outboxes of one group, and its unreported loss of outputs. An outbox outlives its
 * session as an <i>orphan</i> while it has committed outputs that are not published.
 */
final class Outboxes {
  /** An upper estimate of the heap per name of a topic, without its characters. */
  private static final int BYTES_PER_NAME = 96;

  private final Map<Long, GroupSnapshot.Outbox> outboxesById = new TreeMap<>();
  private final Map<Long, Long> outboxIdsByWorkerId = new HashMap<>();
  private boolean hasOutputs;
  private @Nullable OutputLoss unreportedLoss;
  private long lossCount;
  private long heapBytes;

  void loadSnapshot(GroupSnapshot.Outboxes snapshot) {
    snapshot.getOutboxesList().forEach(this::putOutbox);
    hasOutputs = snapshot.getHasOutputs();
    unreportedLoss = snapshot.hasUnreportedLoss() ? snapshot.getUnreportedLoss() : null;
    lossCount = snapshot.getLossCount();
  }

  /** Is empty for a group that needs no feature of version 0.5. */
  Optional<GroupSnapshot.Outboxes> toSnapshot() {
    GroupSnapshot.Outboxes.Builder snapshot =
        GroupSnapshot.Outboxes.newBuilder()
            .addAllOutboxes(outboxesById.values())
            .setHasOutputs(hasOutputs)
            .setLossCount(lossCount);
    if (unreportedLoss != null) {
      snapshot.setUnreportedLoss(unreportedLoss);
    }
    return hasOutputs || lossCount > 0 ? Optional.of(snapshot.build()) : Optional.empty();
  }

  boolean hasOutputs() {
    return hasOutputs;
  }

  /** Covers the names of the output topics, because the rest of an outbox has a fixed size. */
  long getHeapBytes() {
    return heapBytes;
  }

  long computeAddedBytes(OutboxProgress progress) {
    GroupSnapshot.Outbox outbox = outboxesById.get(progress.getOutboxId());
    return estimateHeapBytes(progress)
        - (outbox == null ? 0 : estimateHeapBytes(outbox.getProgress()));
  }

  int getOrphanCount() {
    return outboxesById.size() - outboxIdsByWorkerId.size();
  }

  List<GroupSnapshot.Outbox> listOrphans() {
    return getOrphanCount() == 0
        ? List.of()
        : outboxesById.values().stream().filter(outbox -> outbox.getWorkerId() == 0).toList();
  }

  Optional<GroupSnapshot.Outbox> findOrphan(long outboxId) {
    return Optional.ofNullable(outboxesById.get(outboxId))
        .filter(outbox -> outbox.getWorkerId() == 0);
  }

  IntervalSet computeHeldKeys() {
    return IntervalSet.fromProto(
        listOrphans().stream().flatMap(outbox -> outbox.getHeldKeysList().stream()).toList());
  }

  /** No outbox needs a staged record at or below the result. */
  long findMinStagingPosition() {
    return outboxesById.values().stream()
        .mapToLong(outbox -> outbox.getProgress().getStagingPosition())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isOutboxOf(long workerId, long outboxId) {
    return Objects.equals(outboxIdsByWorkerId.get(workerId), outboxId);
  }

  /** Returns whether the worker now has that outbox. */
  boolean openOutbox(GroupRequest.OpenOutbox request, long ownerId) {
    long workerId = request.getWorkerId();
    long outboxId = request.getOutboxId();
    if (!outboxIdsByWorkerId.containsKey(workerId) && !outboxesById.containsKey(outboxId)) {
      hasOutputs = true;
      putOutbox(
          GroupSnapshot.Outbox.newBuilder()
              .setProgress(OutboxProgress.newBuilder().setOutboxId(outboxId))
              .setWorkerId(workerId)
              .setOwnerId(ownerId)
              .setStagingSecret(request.getStagingSecret())
              .build());
    }
    return isOutboxOf(workerId, outboxId);
  }

  /** Ignores a heartbeat that a later one has overtaken, since neither count ever falls. */
  void advanceOutbox(OutboxProgress progress) {
    GroupSnapshot.Outbox outbox = Objects.requireNonNull(outboxesById.get(progress.getOutboxId()));
    if (progress.getCommittedCount() >= outbox.getProgress().getCommittedCount()
        && progress.getPublishedCount() >= outbox.getProgress().getPublishedCount()) {
      putOutbox(outbox.toBuilder().setProgress(progress).build());
    }
  }

  void endSession(long workerId, IntervalSet ownedKeys) {
    Long outboxId = outboxIdsByWorkerId.remove(workerId);
    if (outboxId != null) {
      putOrphan(
          Objects.requireNonNull(outboxesById.get(outboxId)).toBuilder()
              .clearWorkerId()
              .addAllHeldKeys(ownedKeys.toProto())
              .build());
    }
  }

  void advanceOrphan(GroupSnapshot.Outbox orphan, DrainResult result) {
    if (result.getPublishedCount() > orphan.getProgress().getPublishedCount()) {
      if (result.getHasLostOutputs()) {
        recordLoss(orphan.getProgress().getInputPosition());
      }
      putOrphan(
          orphan.toBuilder()
              .setProgress(
                  orphan.getProgress().toBuilder().setPublishedCount(result.getPublishedCount()))
              .build());
    }
  }

  /**
   * The shard may have forgotten commits after {@code cursorPosition}, whose outputs are then
   * stored again. The staging topic may have returned to a still earlier time.
   */
  void recordShardLoss(long cursorPosition) {
    long startPosition = cursorPosition;
    for (GroupSnapshot.Outbox outbox : List.copyOf(outboxesById.values())) {
      putOutbox(outbox.toBuilder().setPredatesLoss(true).build());
      if (hasUnpublishedOutputs(outbox)) {
        startPosition = Math.min(startPosition, outbox.getProgress().getInputPosition());
      }
    }
    recordLoss(startPosition);
  }

  /** A group's first outputs may repeat those that the shard has forgotten, so its loss waits. */
  Optional<OutputLoss> findUnreportedLoss() {
    return Optional.ofNullable(hasOutputs ? unreportedLoss : null);
  }

  void markLossReported(long lossNumber) {
    if (lossNumber == lossCount) {
      unreportedLoss = null;
    }
  }

  private void recordLoss(long startPosition) {
    unreportedLoss =
        OutputLoss.newBuilder()
            .setLossNumber(++lossCount)
            .setStartPosition(
                unreportedLoss == null
                    ? startPosition
                    : Math.min(startPosition, unreportedLoss.getStartPosition()))
            .build();
  }

  private void putOrphan(GroupSnapshot.Outbox orphan) {
    if (hasUnpublishedOutputs(orphan)) {
      putOutbox(orphan);
    } else {
      heapBytes -= estimateHeapBytes(orphan.getProgress());
      outboxesById.remove(orphan.getProgress().getOutboxId());
    }
  }

  private void putOutbox(GroupSnapshot.Outbox outbox) {
    heapBytes += computeAddedBytes(outbox.getProgress());
    outboxesById.put(outbox.getProgress().getOutboxId(), outbox);
    if (outbox.getWorkerId() != 0) {
      outboxIdsByWorkerId.put(outbox.getWorkerId(), outbox.getProgress().getOutboxId());
    }
  }

  static long estimateHeapBytes(String topicName) {
    return BYTES_PER_NAME + (long) topicName.length();
  }

  private static long estimateHeapBytes(OutboxProgress progress) {
    return progress.getOutputTopicsList().stream().mapToLong(Outboxes::estimateHeapBytes).sum();
  }

  private static boolean hasUnpublishedOutputs(GroupSnapshot.Outbox outbox) {
    return outbox.getProgress().getPublishedCount() < outbox.getProgress().getCommittedCount();
  }
}
