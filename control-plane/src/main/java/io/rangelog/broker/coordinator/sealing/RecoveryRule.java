package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.DiskWait;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides from the replies to a fence where a stream ends. It is a pure function: neither time nor
 * liveness is an input (I8).
 *
 * <p>A <i>verified</i> copy provably holds everything that it acknowledged, so its end is evidence
 * that it acknowledged nothing more. Any other copy is only a lower bound.
 */
final class RecoveryRule {
  /** The latest FENCED or UNKNOWN status of a broker. */
  record Reply(BrokerIdentity sender, ReplicaStatus status) {
    int getBrokerId() {
      return sender.getBrokerId();
    }

    long getLastPosition() {
      return status.getLastPosition();
    }

    boolean isIntact() {
      return status.getState() == ReplicaStatus.State.FENCED;
    }
  }

  sealed interface Decision {}

  /**
   * The stream ends with the log of {@code status}, which is empty if no copy is left.
   *
   * @param proven whether verified copies prove it. Otherwise it needs a {@link FenceRound}.
   */
  record End(ReplicaStatus status, boolean possibleLoss, boolean proven) implements Decision {}

  /** An acknowledged block may be on a disk that has not replied, or may be destroyed. */
  record Undecided(DiskWait diskWait) implements Decision {}

  private static final Comparator<Reply> BY_POSITION =
      Comparator.comparingLong(Reply::getLastPosition);

  private final OpenStream stream;
  private final List<Reply> sortedReplies;
  private final DeclaredLosses losses;

  private final long reportedCommitPosition;

  /** The replicas that may have acknowledged a block. */
  private final List<ReplicaId> voters;

  private RecoveryRule(
      OpenStream stream,
      Collection<Reply> replies,
      DeclaredLosses losses,
      long reportedCommitPosition) {
    this.reportedCommitPosition = reportedCommitPosition;

    this.stream = stream;
    this.sortedReplies = replies.stream().sorted(BY_POSITION).toList();
    this.losses = losses;
    this.voters =
        stream.getReplicas().stream()
            .filter(
                replica -> stream.getIncarnation(replica.brokerId()) != OpenStream.NO_INCARNATION)
            .toList();
  }

  /** {@code reportedCommitPosition} is what the leader has reported to this coordinator, or 0. */
  static Decision decideEnd(
      OpenStream stream,
      Collection<Reply> replies,
      DeclaredLosses losses,
      long reportedCommitPosition) {
    RecoveryRule rule = new RecoveryRule(stream, replies, losses, reportedCommitPosition);
    return rule.findProvenEnd()
        .<Decision>map(
            reply -> new End(reply.status(), /* possibleLoss= */ false, /* proven= */ true))
        .orElseGet(rule::decideFromAllDisks);
  }

  /**
   * Returns the shortest log that provably holds every committed block. It needs the least copying,
   * and lets the recovery finish if the holder of a longer log fails.
   */
  private Optional<Reply> findProvenEnd() {
    List<Reply> verified = sortedReplies.stream().filter(this::isVerified).toList();
    // This many copies intersect every commit quorum.
    int requiredCount = voters.size() - stream.getMajorityCount() + 1;
    if (requiredCount <= 0) {
      return sortedReplies.stream().findFirst();
    }
    if (verified.size() >= requiredCount) {
      return Optional.of(verified.get(requiredCount - 1));
    }
    // The process that led holds every block, also those that were committed before its own fsync.
    return verified.stream()
        .filter(reply -> reply.getBrokerId() == stream.getLeaderId())
        .filter(reply -> reply.sender().getIncarnation() == stream.getLeaderIncarnation())
        .findFirst();
  }

  private Decision decideFromAllDisks() {
    List<ReplicaId> silent =
        voters.stream()
            .filter(voter -> findReply(voter).isEmpty() && !losses.isLost(voter.diskId()))
            .toList();
    List<ReplicaId> failed =
        voters.stream()
            .filter(voter -> findReply(voter).filter(Reply::isIntact).isEmpty())
            .toList();
    ReplicaStatus longest =
        sortedReplies.isEmpty()
            ? ReplicaStatus.getDefaultInstance()
            : sortedReplies.getLast().status();
    List<Reply> rolledBack =
        voters.stream()
            .flatMap(voter -> findReply(voter).stream())
            .filter(
                reply -> reply.isIntact() && reply.status().getRolledBack() && !isVerified(reply))
            .toList();

    // A silent disk may still hold the blocks.
    boolean lacksCommittedBlock =
        silent.isEmpty() && longest.getLastPosition() < getKnownCommittedPosition();
    List<ReplicaId> unreadable =
        sortedReplies.stream()
            .filter(reply -> reply.status().getUnreadablePosition() > longest.getLastPosition())
            .map(reply -> ReplicaId.fromIdentity(reply.sender()))
            .toList();
    boolean possibleLoss =
        failed.size() + rolledBack.size() >= stream.getMajorityCount()
            || !unreadable.isEmpty()
            || lacksCommittedBlock;
    List<Reply> shortened = lacksCommittedBlock ? sortedReplies : rolledBack;
    // A process finds unreadable blocks at any time, also after its acceptance.
    long damageId =
        DeclaredLosses.computeOpenDamageId(stream.getStreamId(), longest.getLastPosition());
    List<ReplicaId> awaited =
        Stream.of(
                silent.stream(),
                unreadable.stream().filter(_ -> !losses.isKnownDamage(damageId)),
                possibleLoss ? listUnacceptedLosses(failed, shortened) : Stream.<ReplicaId>empty())
            .flatMap(replicas -> replicas)
            .distinct()
            .toList();
    if (awaited.isEmpty()) {
      return new End(longest, possibleLoss, /* proven= */ false);
    }
    return new Undecided(
        DiskWait.newBuilder()
            .addAllBrokerIds(ReplicaId.getBrokerIds(awaited).stream().sorted().toList())
            .setNeedsDataLoss(possibleLoss)
            .addAllDamageIds(unreadable.isEmpty() ? List.of() : List.of(damageId))
            .build());
  }

  /**
   * Returns the reported position, or that of a later split or merge, whose marker was committed.
   */
  private long getKnownCommittedPosition() {
    return stream.getOwnedIntervals().stream()
        .flatMap(interval -> stream.getTopic().getRanges(interval).stream())
        .filter(
            range ->
                range.segmentStartPosition() > stream.getLatestOwnershipStart(range.interval()))
        .mapToLong(Range::segmentStartPosition)
        .reduce(reportedCommitPosition, Math::max);
  }

  private Stream<ReplicaId> listUnacceptedLosses(List<ReplicaId> failed, List<Reply> rolledBack) {
    List<ReplicaId> suspects =
        failed.isEmpty()
            ? rolledBack.stream().map(reply -> ReplicaId.fromIdentity(reply.sender())).toList()
            : failed;
    return suspects.stream().filter(voter -> !isLossAccepted(voter, suspects));
  }

  /** Each lost disk needs an acceptance. One acceptance also covers the stream's damaged copies. */
  private boolean isLossAccepted(ReplicaId voter, List<ReplicaId> failed) {
    if (findReply(voter).isEmpty()) {
      return losses.isLossAccepted(voter.diskId());
    }
    return failed.stream()
        .anyMatch(
            other ->
                losses.isLossAccepted(other.diskId())
                    || findReply(other)
                        .filter(reply -> losses.isDamageAccepted(reply.sender().getIncarnation()))
                        .isPresent());
  }

  /**
   * Only the disk generation of the incarnation that the stream names can have acknowledged a
   * block.
   */
  private boolean isVerified(Reply reply) {
    long namedIncarnation = stream.getIncarnation(reply.getBrokerId());
    return reply.isIntact()
        && voters.contains(ReplicaId.fromIdentity(reply.sender()))
        && reply.status().getDiskGenerationId() <= namedIncarnation
        && namedIncarnation <= reply.sender().getIncarnation();
  }

  /** Another disk of the same broker never saw the blocks that {@code replica} acknowledged. */
  private Optional<Reply> findReply(ReplicaId replica) {
    return sortedReplies.stream()
        .filter(reply -> ReplicaId.fromIdentity(reply.sender()).equals(replica))
        .findFirst();
  }
}
