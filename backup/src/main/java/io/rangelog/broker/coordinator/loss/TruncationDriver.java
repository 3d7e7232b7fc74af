package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.LatestTails;
import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.coordinator.sealing.DiskWaits;
import io.rangelog.broker.coordinator.sealing.SurvivingCopies;
import io.rangelog.broker.coordinator.sealing.TailCopyDriver;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.DiskWait;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shortens a closed stream to its longest surviving copy, once no copy is complete and an operator
 * has accepted the loss. If intact blocks follow damaged ones, only those are given up. The stream
 * then stops blocking consumers and producer state. Every listed disk must have replied or be
 * declared lost, so a broker that is only down loses nothing. All other brokers are searched for a
 * copy too, and a longer one is listed instead. So is one that a broker makes from the backup.
 */
public final class TruncationDriver {
  private static final Logger LOG = LoggerFactory.getLogger(TruncationDriver.class);
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

  private static final Set<ReplicaStatus.State> SEARCH_REPLY_STATES =
      EnumSet.of(
          ReplicaStatus.State.ABSENT, ReplicaStatus.State.INCOMPLETE, ReplicaStatus.State.COMPLETE);

  private final CoordinatorContext services;
  private final LatestTails latestTails;
  private final TailCopyDriver tailCopies;
  private final Map<Long, SurvivingCopies> copiesByStreamId = new LinkedHashMap<>();

  /** The listed copies that have reported an end below that of their stream. */
  private final Map<Long, Set<ReplicaId>> shortReplicasByStreamId = new HashMap<>();

  private DeclaredLosses scannedLosses = DeclaredLosses.NONE;
  private long nextWarningNanos;

  public TruncationDriver(
      CoordinatorContext services, LatestTails latestTails, TailCopyDriver tailCopies) {
    this.services = services;
    this.latestTails = latestTails;
    this.tailCopies = tailCopies;
  }

  /**
   * Describes the wait of a closed stream without a complete copy. Once no listed disk can return,
   * it includes the other brokers that are down, which may have a copy from before a repair. It
   * omits the disks whose loss is accepted.
   */
  public DiskWait describeWait(ClosedStream stream, List<Integer> missingIds) {
    BrokerTracker brokers = services.brokers();
    DiskWait.Builder wait = DiskWait.newBuilder().setNeedsDataLoss(true);
    stream.replicas().stream()
        .filter(replica -> !brokers.isLossAccepted(replica))
        .map(ReplicaId::brokerId)
        .filter(missingIds::contains)
        .forEach(wait::addBrokerIds);
    SurvivingCopies copies = new SurvivingCopies(brokers, stream.replicas());
    if (copies.getDeadBrokerIds().isEmpty()) {
      wait.addAllBrokerIds(copies.getUnsearchableBrokerIds());
    }
    if (brokers.getView().countAlive(missingIds) > 0) {
      wait.addDamageIds(computeDamageId(stream));
    }
    Set<ReplicaId> shortReplicas =
        shortReplicasByStreamId.getOrDefault(stream.streamId(), Set.of());
    return DiskWaits.removeLateReplicas(
        wait.build(), brokers, stream.replicas(), shortReplicas::contains);
  }

  /**
   * Returns whether {@code stream}, which has no known complete copy, may be truncated once the
   * running replicas have replied, and the other brokers have been searched.
   */
  public boolean isTruncationPending(ClosedStream stream) {
    scanIfLossesChanged();
    SurvivingCopies copies = getCopiesOrEmpty(stream);
    return (isLossAccepted(stream) || mayBeDeleted(stream))
        && copies.canAwaitedReplicasReply()
        && (!copies.getAwaitedBrokerIds().isEmpty()
            || mayTruncate(stream, copies.getEndPosition()));
  }

  /** Returns the brokers that are down, and must be searched before {@code stream} is truncated. */
  public List<Integer> listUnsearchableBrokerIds(ClosedStream stream) {
    return getCopiesOrEmpty(stream).getUnsearchableBrokerIds();
  }

  private SurvivingCopies getCopiesOrEmpty(ClosedStream stream) {
    return copiesByStreamId.getOrDefault(
        stream.streamId(), new SurvivingCopies(services.brokers(), stream.replicas()));
  }

  public void onReplicaStatus(ClosedStream stream, BrokerIdentity sender, ReplicaStatus status) {
    scanIfLossesChanged();
    ReplicaId replica = ReplicaId.fromIdentity(sender);
    recordLength(stream, replica, status);
    ReplicaStatus retained =
        status.toBuilder().setLastPosition(getRetainedPosition(stream, sender, status)).build();
    if (!stream.replicas().contains(replica)) {
      SurvivingCopies copies = copiesByStreamId.get(stream.streamId());
      if (copies != null && SEARCH_REPLY_STATES.contains(status.getState())) {
        copies.putStatus(replica, retained);
      }
    } else if (status.getState() == ReplicaStatus.State.COMPLETE) {
      copiesByStreamId.remove(stream.streamId());
    } else if (status.getState() == ReplicaStatus.State.INCOMPLETE
        && status.getReplicaListVersion() == stream.replicaListVersion()
        && (isLossAccepted(stream) || mayBeDeleted(stream))) {
      getCopies(stream).putStatus(replica, retained);
    }
  }

  /** Takes a stream that was closed or deleted, or whose replicas have changed. */
  public void onStreamChanged(long streamId) {
    shortReplicasByStreamId.remove(streamId);
    resetCopies(streamId);
  }

  private void recordLength(ClosedStream stream, ReplicaId replica, ReplicaStatus status) {
    if (!stream.replicas().contains(replica)) {
      return;
    }
    if (status.getState() == ReplicaStatus.State.COMPLETE) {
      shortReplicasByStreamId.remove(stream.streamId());
    } else if (status.getState() == ReplicaStatus.State.INCOMPLETE
        && status.getLastPosition() < stream.endPosition()) {
      shortReplicasByStreamId.computeIfAbsent(stream.streamId(), _ -> new HashSet<>()).add(replica);
    }
  }

  private void resetCopies(long streamId) {
    copiesByStreamId.remove(streamId);
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    if (stream != null
        && !stream.isArchived()
        && stream.replicas().stream().allMatch(services.brokers()::isLossAccepted)) {
      // No listed disk is left to send a report.
      copiesByStreamId.put(streamId, new SurvivingCopies(services.brokers(), stream.replicas()));
    }
  }

  public void onInterval() {
    scanIfLossesChanged();
    copiesByStreamId.keySet().stream()
        .map(services.metadata()::findClosedStream)
        .filter(Objects::nonNull)
        .forEach(this::truncateIfDecided);
  }

  private void scanIfLossesChanged() {
    if (!scannedLosses.equals(services.brokers().getLosses())) {
      scannedLosses = services.brokers().getLosses();
      // This also discards the earlier reports: their senders may have fetched from a lost disk
      // since.
      for (Topic topic : services.metadata().getTopics()) {
        topic.listStreamsWithCopies().forEach(stream -> resetCopies(stream.streamId()));
      }
    }
  }

  private static long computeDamageId(ClosedStream stream) {
    return DeclaredLosses.computeDamageId(stream.streamId(), stream.lossEpoch() + 1);
  }

  /** A damaged block needs its own acceptance, from after the damage was found. */
  private long getRetainedPosition(
      ClosedStream stream, BrokerIdentity sender, ReplicaStatus status) {
    DeclaredLosses losses = services.brokers().getLosses();
    boolean isAccepted =
        (losses.isDamageAccepted(sender.getIncarnation())
                && losses.isKnownDamage(computeDamageId(stream)))
            || losses.isKnownDamage(
                DeclaredLosses.computeOpenDamageId(stream.streamId(), status.getLastPosition()));
    return isAccepted
        ? status.getLastPosition()
        : Math.max(status.getLastPosition(), status.getUnreadablePosition());
  }

  private SurvivingCopies getCopies(ClosedStream stream) {
    return copiesByStreamId.computeIfAbsent(
        stream.streamId(), _ -> new SurvivingCopies(services.brokers(), stream.replicas()));
  }

  private boolean isLossAccepted(ClosedStream stream) {
    BrokerTracker brokers = services.brokers();
    List<ReplicaId> lost = stream.replicas().stream().filter(brokers::isDeclaredLost).toList();
    if (!lost.isEmpty()) {
      return lost.stream().allMatch(brokers::isLossAccepted);
    }
    List<Integer> brokerIds = ReplicaId.getBrokerIds(stream.replicas());
    return brokers.areRegistered(brokerIds)
        && brokerIds.stream()
            .map(brokers::getIncarnation)
            .anyMatch(brokers.getLosses()::isDamageAccepted);
  }

  /** Log entries whose loss was accepted may have deleted the stream, and then every block. */
  private boolean mayBeDeleted(ClosedStream stream) {
    return stream.streamId() < services.metadata().getLossFloorId()
        && stream.replicas().stream().noneMatch(services.brokers()::isDeclaredLost);
  }

  private boolean mayTruncate(ClosedStream stream, long endPosition) {
    if (stream.isArchived()) {
      return false;
    }
    if (endPosition == 0) {
      return mayBeDeleted(stream) || isShortCopyAccepted(stream, endPosition);
    }
    return endPosition < stream.endPosition()
        && isLossAccepted(stream)
        && isShortCopyAccepted(stream, endPosition);
  }

  /**
   * The acceptance of a lost disk covers the blocks that only it held. A survivor that has lost
   * blocks itself is covered only if it was known to be short then.
   */
  private boolean isShortCopyAccepted(ClosedStream stream, long endPosition) {
    DeclaredLosses losses = services.brokers().getLosses();
    return (stream.replicas().stream().anyMatch(services.brokers()::isLossAccepted)
            && getCopiesOrEmpty(stream).doSurvivorsOnlyLag())
        || losses.isKnownDamage(computeDamageId(stream))
        || losses.isKnownDamage(DeclaredLosses.computeOpenDamageId(stream.streamId(), endPosition));
  }

  /** Returns whether a broker has each block that the backup can supply. */
  private boolean copyBackupTail(ClosedStream stream, SurvivingCopies copies) {
    return latestTails
        .findTail(stream)
        .filter(
            tail ->
                tailCopies.advanceCopy(
                    tail,
                    copies.describeForTailCopy(),
                    (id, parts) -> services.sender().sendTailCopy(id, stream, parts)))
        .isPresent();
  }

  private void logUploadWait(ClosedStream stream) {
    if (services.getElapsedNanos() >= nextWarningNanos) {
      nextWarningNanos = services.getElapsedNanos() + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "The accepted loss of stream {} waits for the check of an interrupted upload, which needs an archive that accepts writes",
          Long.toHexString(stream.streamId()));
    }
  }

  private void truncateIfDecided(ClosedStream stream) {
    SurvivingCopies copies = getCopies(stream);
    long endPosition = copies.getEndPosition();
    if (!copies.getAwaitedBrokerIds().isEmpty() || !mayTruncate(stream, endPosition)) {
      return;
    }
    Optional<ReplicaId> longerCopy = copies.findLongerUnlistedCopy();
    if (longerCopy.isPresent()) {
      services.proposer().propose(ChangeFactory.createAddReplica(stream, longerCopy.get()));
      return;
    }
    List<Integer> unsearchedIds = copies.getUnsearchedBrokerIds();
    if (!unsearchedIds.isEmpty()) {
      unsearchedIds.forEach(brokerId -> services.sender().sendCloseIfPresent(brokerId, stream));
      return;
    }
    if (services.metadata().getArchiveLedger().findUpload(stream.streamId()) != null) {
      // It may have finished, and its check then ends the loss.
      logUploadWait(stream);
      return;
    }
    if (!copyBackupTail(stream, copies)) {
      return;
    }
    long resumePosition =
        copies.getResumePosition() < stream.endPosition() ? copies.getResumePosition() : 0;
    copies
        .selectMembers(services.loop().getRandom())
        .ifPresent(
            members -> {
              LOG.warn(
                  "Giving up the blocks of stream {} in ({}, {}], of which no copy survives",
                  Long.toHexString(stream.streamId()),
                  endPosition,
                  resumePosition == 0 ? stream.endPosition() : resumePosition);
              services
                  .proposer()
                  .propose(
                      Change.newBuilder()
                          .setTruncateStream(
                              Change.TruncateStream.newBuilder()
                                  .setStreamId(stream.streamId())
                                  .setExpectedReplicaListVersion(stream.replicaListVersion())
                                  .setEndPosition(endPosition)
                                  .setResumePosition(resumePosition)
                                  .addAllReplicas(members.getReplicasList())));
            });
  }
}
