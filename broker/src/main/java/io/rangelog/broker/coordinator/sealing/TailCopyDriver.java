package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Before an accepted loss shortens a stream, has one broker copy the blocks that only the backup
 * holds. They were committed, so the result is a copy like any other, and no metadata changes.
 */
public final class TailCopyDriver {
  /** Bounds the size of a command. */
  private static final int MAX_PART_COUNT = 1024;

  /**
   * One stream's copies.
   *
   * @param heldPosition the backup is copied only if it has a record above this
   * @param preferredIds the brokers whose copies can be extended, the best first
   * @param excludedIds the brokers whose copies are damaged
   */
  public record Copies(
      long heldPosition, List<Integer> preferredIds, Collection<Integer> excludedIds) {
    /** Each entry of {@code statuses} has a broker ID and that broker's latest status. */
    static Copies fromStatuses(
        long heldPosition, List<Map.Entry<Integer, ReplicaStatus>> statuses) {
      // A shorter copy from the backup would take the place of one that resumes behind its damage.
      long suffixEnd =
          statuses.stream()
              .map(Map.Entry::getValue)
              .filter(status -> status.getLastPosition() == heldPosition)
              .filter(status -> status.getResumePosition() > heldPosition)
              .mapToLong(ReplicaStatus::getUnreadablePosition)
              .max()
              .orElse(0);
      return new Copies(
          // A backup that reaches suffixEnd itself lacks none of those blocks, and is copied.
          Math.max(heldPosition, suffixEnd - 1),
          statuses.stream()
              .sorted(Comparator.comparingLong(entry -> -entry.getValue().getLastPosition()))
              .map(Map.Entry::getKey)
              .toList(),
          statuses.stream()
              .filter(entry -> entry.getValue().getUnreadablePosition() > 0)
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  private static final class Job {
    final ReplicaId target;
    long copiedPosition;
    long requestedPosition;
    long nextSendNanos;
    @Nullable ReplicaStatus result;

    Job(ReplicaId target) {
      this.target = target;
    }
  }

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final Map<Long, Job> jobsByStreamId = new HashMap<>();

  public TailCopyDriver(CoordinatorContext services, ShardContext<?> context) {
    this.services = services;
    this.context = context;
  }

  /** Returns whether the cluster can copy tails, which release 0.3.0 cannot. */
  public boolean isEnabled() {
    return context.getFeatureVersion().isAtLeast(FeatureVersion.V0_4);
  }

  /**
   * Starts or repeats the copy, and returns whether a broker has all that {@code tail} can supply.
   *
   * @param sender sends the given parts to the given broker ID
   */
  public boolean advanceCopy(
      BackupTail tail, Copies copies, BiConsumer<Integer, BackupTail> sender) {
    Job job = jobsByStreamId.get(tail.getStreamId());
    if (job == null || !isRunning(job.target)) {
      jobsByStreamId.remove(tail.getStreamId());
      Optional<ReplicaId> target =
          tail.getLastRecordPosition() > copies.heldPosition()
              ? selectTarget(copies)
              : Optional.empty();
      if (target.isEmpty()) {
        return true;
      }
      job = new Job(target.get());
      jobsByStreamId.put(tail.getStreamId(), job);
    }
    List<BackupTail.Part> parts = listPartsAfter(tail, job.copiedPosition);
    if (parts.isEmpty() || job.copiedPosition == Long.MAX_VALUE) {
      return true;
    }
    if (services.getElapsedNanos() >= job.nextSendNanos) {
      job.nextSendNanos =
          services.getElapsedNanos() + services.config().seal().responseTimeoutNanos();
      job.requestedPosition = parts.getLast().getLastPosition();
      sender.accept(
          job.target.brokerId(), tail.toBuilder().clearParts().addAllParts(parts).build());
    }
    return false;
  }

  public void onReplicaStatus(ReplicaId sender, ReplicaStatus status) {
    Job job = jobsByStreamId.get(status.getStreamId());
    if (job != null
        && job.target.equals(sender)
        && status.getCopiedTailPosition() == job.requestedPosition) {
      job.result = status;
      // No part behind a damaged one can be appended.
      job.copiedPosition =
          status.getLastPosition() < job.requestedPosition ? Long.MAX_VALUE : job.requestedPosition;
    }
  }

  /** Returns the status of the broker that has copied blocks of the stream, if one has. */
  public Optional<ReplicaStatus> findResult(long streamId) {
    return Optional.ofNullable(jobsByStreamId.get(streamId)).map(job -> job.result);
  }

  public void onStreamChanged(long streamId) {
    jobsByStreamId.remove(streamId);
  }

  private static List<BackupTail.Part> listPartsAfter(BackupTail tail, long position) {
    return tail.getPartsList().stream()
        .filter(part -> part.getLastPosition() > position)
        .limit(MAX_PART_COUNT)
        .toList();
  }

  private Optional<ReplicaId> selectTarget(Copies copies) {
    BrokerTracker brokers = services.brokers();
    return Stream.concat(
            copies.preferredIds().stream(),
            brokers
                .getView()
                .selectLeaders(1, copies.excludedIds(), services.loop().getRandom())
                .stream())
        .filter(id -> !copies.excludedIds().contains(id))
        .map(brokers::getReplicaId)
        .filter(this::isRunning)
        .findFirst();
  }

  private boolean isRunning(ReplicaId disk) {
    BrokerTracker brokers = services.brokers();
    return brokers.getView().isAlive(disk.brokerId())
        && brokers.getCurrentReplica(disk).equals(disk)
        && !brokers.isDeclaredLost(disk);
  }
}
