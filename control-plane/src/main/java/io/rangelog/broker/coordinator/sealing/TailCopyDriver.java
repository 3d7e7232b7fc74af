package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Before an accepted loss shortens a stream, has one broker copy the blocks that only the backup
 * holds. They were committed, so the result is a copy like any other, and no metadata changes. The
 * loss waits until a broker that can read the archive has done so.
 */
public final class TailCopyDriver {
  private static final Logger LOG = LoggerFactory.getLogger(TailCopyDriver.class);
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

  /** Bounds the size of a command. */
  private static final int MAX_PART_COUNT = 1024;

  /**
   * One stream's copies.
   *
   * @param heldPosition the backup is copied only if it has a record above this
   * @param preferredIds the brokers with a copy, the best first
   * @param damagedIds the brokers whose copies are damaged
   * @param needsRepair whether the best copy has blocks behind its damage. Only it can then be the
   *     target, because a shorter copy from the backup would take its place.
   */
  public record Copies(
      long heldPosition,
      List<Integer> preferredIds,
      Collection<Integer> damagedIds,
      boolean needsRepair) {
    /** Each entry of {@code statuses} has a broker ID and that broker's latest status. */
    static Copies fromStatuses(
        long heldPosition, List<Map.Entry<Integer, ReplicaStatus>> statuses) {
      Comparator<ReplicaStatus> order =
          Comparator.comparingLong(ReplicaStatus::getLastPosition)
              .thenComparingLong(Copies::getSuffixEnd);
      List<Map.Entry<Integer, ReplicaStatus>> sorted =
          statuses.stream().sorted(Map.Entry.comparingByValue(order.reversed())).toList();
      return new Copies(
          heldPosition,
          sorted.stream().map(Map.Entry::getKey).toList(),
          sorted.stream()
              .filter(entry -> entry.getValue().getUnreadablePosition() > 0)
              .map(Map.Entry::getKey)
              .toList(),
          !sorted.isEmpty() && getSuffixEnd(sorted.getFirst().getValue()) > heldPosition);
    }

    /** Returns whether {@code tail} may have a block that these copies need. */
    public boolean needsTail(BackupTail tail) {
      return tail.getLastRecordPosition() > heldPosition
          || (needsRepair && !listPartsAfter(tail, heldPosition).isEmpty());
    }

    /** Returns the end of a copy in which intact blocks follow damaged ones, or 0. */
    private static long getSuffixEnd(ReplicaStatus status) {
      return status.getResumePosition() > status.getLastPosition()
          ? status.getUnreadablePosition()
          : 0;
    }
  }

  /** How likely a broker is to finish a copy, by its gossip. The best comes first. */
  private enum TargetRank {
    READY,
    DAMAGED_COPY,
    SHORT_OF_SPACE,
    UNPROVEN_STORE,
    UNUSABLE
  }

  private static final class Job {
    final ReplicaId target;
    DeclaredLosses losses;
    long copiedPosition;
    long requestedPosition;
    long nextSendNanos;
    @Nullable ReplicaStatus result;

    Job(ReplicaId target, DeclaredLosses losses) {
      this.target = target;
      this.losses = losses;
    }
  }

  private final CoordinatorContext services;

  private final Map<Long, Job> jobsByStreamId = new HashMap<>();
  private long nextWarningNanos;

  public TailCopyDriver(CoordinatorContext services) {
    this.services = services;
  }

  /**
   * Starts or repeats the copy, and returns whether a broker has all that {@code tail} can supply.
   *
   * @param sender sends the given parts to the given broker ID
   */
  public boolean advanceCopy(
      BackupTail tail, Copies copies, BiConsumer<Integer, BackupTail> sender) {
    DeclaredLosses losses = services.brokers().getLosses();
    Job job = jobsByStreamId.get(tail.getStreamId());
    if (job != null && !job.losses.equals(losses)) {
      // A later acceptance may be about later damage.
      job.losses = losses;
      job.copiedPosition = 0;
    }
    if (job != null
        && isRunning(job.target)
        && listPartsAfter(tail, job.copiedPosition).isEmpty()) {
      return true;
    }
    List<ReplicaId> targets = listBestTargets(copies);
    if (job == null || !targets.contains(job.target)) {
      jobsByStreamId.remove(tail.getStreamId());
      if (!copies.needsTail(tail)) {
        return true;
      }
      if (targets.isEmpty()) {
        logWait(tail, copies);
        return false;
      }
      job = new Job(selectTarget(targets, copies), losses);
      jobsByStreamId.put(tail.getStreamId(), job);
    }
    List<BackupTail.Part> parts = listPartsAfter(tail, job.copiedPosition);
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

  private List<ReplicaId> listBestTargets(Copies copies) {
    Collection<Integer> brokerIds =
        copies.needsRepair()
            ? List.of(copies.preferredIds().getFirst())
            : services.brokers().getView().getBrokerIds();
    TreeMap<TargetRank, List<ReplicaId>> disksByRank =
        brokerIds.stream()
            .map(services.brokers()::getReplicaId)
            .collect(
                Collectors.groupingBy(
                    disk -> computeRank(disk, copies), TreeMap::new, Collectors.toList()));
    disksByRank.remove(TargetRank.UNUSABLE);
    return disksByRank.isEmpty() ? List.of() : disksByRank.firstEntry().getValue();
  }

  private TargetRank computeRank(ReplicaId disk, Copies copies) {
    PlacementView cluster = services.brokers().getView();
    int brokerId = disk.brokerId();
    // A repair has only one candidate, which may still run after its decommission.
    if (!isRunning(disk)
        || (cluster.getMode(brokerId) == BrokerMode.DECOMMISSIONED && !copies.needsRepair())) {
      return TargetRank.UNUSABLE;
    }
    ArchiveCheck check = cluster.getLoad(brokerId).checks().getArchive();
    if (!check.getWorking()) {
      return check.getReadOnly() || check.getUnconfirmed()
          ? TargetRank.UNPROVEN_STORE
          : TargetRank.UNUSABLE;
    }
    if (cluster.isShortOfSpace(brokerId)) {
      return TargetRank.SHORT_OF_SPACE;
    }
    return copies.damagedIds().contains(brokerId) ? TargetRank.DAMAGED_COPY : TargetRank.READY;
  }

  private ReplicaId selectTarget(List<ReplicaId> targets, Copies copies) {
    return copies.preferredIds().stream()
        .map(services.brokers()::getReplicaId)
        .filter(targets::contains)
        .findFirst()
        .orElseGet(() -> targets.get(services.loop().getRandom().nextInt(targets.size())));
  }

  private void logWait(BackupTail tail, Copies copies) {
    if (services.getElapsedNanos() >= nextWarningNanos) {
      nextWarningNanos = services.getElapsedNanos() + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "The accepted loss of stream {} waits until {} can read the archive, which has lost records",
          Long.toHexString(tail.getStreamId()),
          copies.needsRepair() ? "broker " + copies.preferredIds().getFirst() : "a broker");
    }
  }

  private boolean isRunning(ReplicaId disk) {
    BrokerTracker brokers = services.brokers();
    return brokers.getView().isAlive(disk.brokerId())
        && brokers.getCurrentReplica(disk).equals(disk)
        && !brokers.isDeclaredLost(disk);
  }
}
