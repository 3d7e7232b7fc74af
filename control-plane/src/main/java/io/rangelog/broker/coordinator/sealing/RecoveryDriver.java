package io.rangelog.broker.coordinator.sealing;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.coordinator.sealing.RecoveryRule.End;
import io.rangelog.broker.coordinator.sealing.RecoveryRule.Reply;
import io.rangelog.broker.coordinator.sealing.RecoveryRule.Undecided;
import io.rangelog.broker.metadata.HandoffStep;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.runtime.Backoff;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a stream, has the log that {@link RecoveryRule} selects copied to a majority, and proposes
 * the closure. A recovery ends only when its stream is closed, since a fence cannot be undone.
 */
public final class RecoveryDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryDriver.class);

  private static final long FIRST_WARNING_DELAY_NANOS = 5_000_000_000L;

  /** Other work yields to recoveries for this long, and then runs for at least as long. */
  private static final long MAX_FAILOVER_NANOS = 3_000_000_000L;

  /** The records that waited for a recovery inflate the measured rates for about this long. */
  private static final long BACKLOG_NANOS = 15_000_000_000L;

  /**
   * A failover includes the reports that a new coordinator awaits, and the Opens and lookups after
   * the last recovery.
   */
  private static final long FAILOVER_MARGIN_NANOS = 750_000_000;

  /** Walking this many ranges takes a cold JVM tens of milliseconds. */
  private static final int LARGE_RANGE_COUNT = 4096;

  /** Why a recovery started. */
  public enum Cause {
    REPLICA_STOPPED,
    PRODUCER_SCOPE_CHANGED,
    LEADER_DRAINING,
    LEADER_DEAD,
    LEADER_SILENT,
    LEADER_ISOLATED
  }

  /** The steps of a recovery whose times are logged. */
  private enum Step {
    FENCES_SENT,
    FIRST_REPLY,
    END_DECIDED,
    CLOSURE_PROPOSED
  }

  private static final class Recovery {
    final Map<Step, Long> millisByStep = new EnumMap<>(Step.class);
    final OpenStream stream;
    final long startNanos;
    final Map<Integer, Reply> repliesByBrokerId = new TreeMap<>();
    final FenceRound fenceRound = new FenceRound();
    long warningDelayNanos = FIRST_WARNING_DELAY_NANOS;
    long sentNanos;
    long copyPosition;
    boolean leadershipConfirmed;
    boolean usesBackup;
    boolean proposed;

    Recovery(OpenStream stream, long startNanos) {
      this.stream = stream;
      this.startNanos = startNanos;
    }
  }

  private final CoordinatorContext services;
  private final Function<OpenStream, Optional<BackupTail>> findBackupTail;
  private final TailCopyDriver tailCopies;
  private final SealConfig config;
  private final PollTimer pollTimer;
  private final long termStartNanos;
  private final Map<Long, Recovery> recoveries = new LinkedHashMap<>();
  private final Map<Long, Long> commitPositionsByStreamId = new HashMap<>();
  private long lastEndNanos = -BACKLOG_NANOS;
  private long failoverStartNanos = -2 * MAX_FAILOVER_NANOS;

  public RecoveryDriver(
      CoordinatorContext services,
      Function<OpenStream, Optional<BackupTail>> findBackupTail,
      TailCopyDriver tailCopies) {
    this.services = services;
    this.findBackupTail = findBackupTail;
    this.tailCopies = tailCopies;
    this.termStartNanos = services.getElapsedNanos();
    this.config = services.config().seal();
    this.pollTimer = new PollTimer(services.loop(), config.resendIntervalNanos() / 2, this::poll);
  }

  boolean isRecovering(OpenStream stream) {
    return recoveries.containsKey(stream.getStreamId());
  }

  /**
   * Returns whether keys wait for recoveries that only the coordinator's speed is likely to delay.
   */
  public boolean isFailoverRunning() {
    long nowNanos = services.getElapsedNanos();
    return (!recoveries.isEmpty() && nowNanos - failoverStartNanos < MAX_FAILOVER_NANOS)
        || (nowNanos - Math.max(termStartNanos, lastEndNanos) < FAILOVER_MARGIN_NANOS
            && services.metadata().getTopics().stream().anyMatch(RecoveryDriver::isLarge));
  }

  /** Returns whether a walk of the topic's ranges would now delay a failover. */
  public boolean mustDeferPlanning(Topic topic) {
    return isLarge(topic) && isFailoverRunning();
  }

  private static boolean isLarge(Topic topic) {
    return topic.getRangeCount() >= LARGE_RANGE_COUNT;
  }

  public boolean mayRatesIncludeBacklog() {
    return services.getElapsedNanos() - lastEndNanos < BACKLOG_NANOS;
  }

  public void startRecovery(OpenStream stream, Cause cause) {
    if (isRecovering(stream)) {
      return;
    }
    LOG.info(
        "Recovering stream {} of topic {} on brokers {}: {}",
        Long.toHexString(stream.getStreamId()),
        stream.getTopic().getName(),
        stream.getBrokerIds(),
        cause);
    if (cause == Cause.LEADER_SILENT || cause == Cause.LEADER_ISOLATED) {
      services.brokers().suspect(stream.getLeaderId(), cause == Cause.LEADER_SILENT);
    }
    Recovery recovery = new Recovery(stream, services.getElapsedNanos());
    recoveries.put(stream.getStreamId(), recovery);
    if (recoveries.size() == 1
        || recovery.startNanos - failoverStartNanos >= 2 * MAX_FAILOVER_NANOS) {
      failoverStartNanos = recovery.startNanos;
    }
    // A coordinator that is cut off sees every leader as dead. Its fences would stop healthy
    // streams that it cannot close.
    services.proposer().confirmLeadership(() -> onLeadershipConfirmed(recovery));
    pollTimer.ensureScheduled();
    // Their ranges are healthy, and must not wait for a recovery that may lack a majority.
    for (PendingOperation operation : stream.getOperations()) {
      if (HandoffStep.findStep(operation) instanceof HandoffStep.Prepare) {
        services.proposer().propose(ChangeFactory.createDropHandoff(stream, operation));
      }
    }
  }

  /** Recovers the streams whose producer rows may list records that are now lost. */
  public void startScopeChanges(Topic topic) {
    for (HashInterval interval : topic.getProducerScopes().listPendingIntervals()) {
      topic.getOpenStreams().stream()
          .filter(stream -> stream.getOwnedIntervals().stream().anyMatch(interval::overlaps))
          .forEach(stream -> startRecovery(stream, Cause.PRODUCER_SCOPE_CHANGED));
    }
  }

  /** Takes a position that the stream's leader has reported as committed. */
  void recordCommitPosition(OpenStream stream, long position) {
    commitPositionsByStreamId.merge(stream.getStreamId(), position, Math::max);
  }

  /** Takes the FENCED or UNKNOWN status of a replica of a stream that is being recovered. */
  public void onReplicaStatus(BrokerIdentity sender, ReplicaStatus status) {
    Recovery recovery = recoveries.get(status.getStreamId());
    if (recovery == null || recovery.proposed) {
      return;
    }
    recordStep(recovery, Step.FIRST_REPLY);
    Reply reply = new Reply(sender, status);
    recovery.fenceRound.onReply(reply);
    // Replies may be reordered. Only a restart or damage shortens a log.
    recovery.repliesByBrokerId.merge(
        sender.getBrokerId(),
        reply,
        (old, next) ->
            old.sender().equals(sender)
                    && old.isIntact()
                    && next.isIntact()
                    && old.getLastPosition() > next.getLastPosition()
                ? old
                : next);
    advanceRecovery(recovery);
  }

  /** Returns the disks for which the stream's recovery has waited longer than a reply takes. */
  public @Nullable DiskWait findWait(OpenStream stream) {
    Recovery recovery = recoveries.get(stream.getStreamId());
    if (recovery == null
        || recovery.proposed
        || services.getElapsedNanos() - recovery.startNanos < config.responseTimeoutNanos()) {
      return null;
    }
    DiskWait wait =
        switch (decideEnd(recovery)) {
          case Undecided undecided -> undecided.diskWait();
          case End end when canCopyWithoutAbsentBrokers(recovery, end) ->
              DiskWait.getDefaultInstance();
          case End _ ->
              DiskWait.newBuilder().addAllBrokerIds(listAbsentBrokerIds(recovery)).build();
        };
    DiskWait confirmedWait =
        DiskWaits.removeLateReplicas(
            wait,
            services.brokers(),
            stream.getReplicas(),
            replica ->
                recovery.repliesByBrokerId.values().stream()
                    .anyMatch(reply -> ReplicaId.fromIdentity(reply.sender()).equals(replica)));
    return confirmedWait.getBrokerIdsCount() > 0 ? confirmedWait : null;
  }

  public void onStreamEnded(long streamId) {
    commitPositionsByStreamId.remove(streamId);
    Recovery recovery = recoveries.remove(streamId);
    if (recovery != null) {
      lastEndNanos = services.getElapsedNanos();
      LOG.info(
          "Recovery of stream {} ended after {} ms; steps, in ms: {}",
          Long.toHexString(streamId),
          getAgeMillis(recovery),
          recovery.millisByStep);
    }
  }

  private long getAgeMillis(Recovery recovery) {
    return (services.getElapsedNanos() - recovery.startNanos) / 1_000_000;
  }

  private void recordStep(Recovery recovery, Step step) {
    recovery.millisByStep.putIfAbsent(step, getAgeMillis(recovery));
  }

  private void onLeadershipConfirmed(Recovery recovery) {
    recovery.leadershipConfirmed = true;
    recordStep(recovery, Step.FENCES_SENT);
    if (isRecovering(recovery.stream) && !recovery.proposed) {
      sendCommands(recovery);
    }
  }

  private RecoveryRule.Decision decideEnd(Recovery recovery) {
    return RecoveryRule.decideEnd(
        recovery.stream,
        recovery.repliesByBrokerId.values(),
        services.brokers().getLosses(),
        commitPositionsByStreamId.getOrDefault(recovery.stream.getStreamId(), 0L));
  }

  private void advanceRecovery(Recovery recovery) {
    recovery
        .repliesByBrokerId
        .values()
        .removeIf(
            reply -> services.brokers().isDeclaredLost(ReplicaId.fromIdentity(reply.sender())));
    if (!(decideEnd(recovery)
        instanceof End(ReplicaStatus longest, boolean mayLackBlocks, boolean proven))) {
      return;
    }
    if (!proven && !confirmReplies(recovery)) {
      return;
    }
    // Blocks from the backup can hide the evidence of a loss, and do not end it.
    recovery.usesBackup |= mayLackBlocks;
    if (recovery.usesBackup && !copyBackupTail(recovery, longest.getLastPosition())) {
      return;
    }
    Optional<ReplicaStatus> tailCopy = tailCopies.findResult(recovery.stream.getStreamId());
    boolean possibleLoss = mayLackBlocks || tailCopy.isPresent();
    recordStep(recovery, Step.END_DECIDED);
    long endPosition = longest.getLastPosition();
    long holderCount =
        recovery.repliesByBrokerId.values().stream()
            .filter(reply -> reply.getLastPosition() >= endPosition)
            .count();
    int remainingCount = recovery.repliesByBrokerId.size() + listSilentBrokerIds(recovery).size();
    if (holderCount >= Math.min(recovery.stream.getMajorityCount(), remainingCount)) {
      Optional<Change.RecoverStream.Builder> change = selectSuccessors(recovery, endPosition);
      if (change.isEmpty()) {
        return;
      }
      long commitPosition =
          commitPositionsByStreamId.getOrDefault(recovery.stream.getStreamId(), 0L);
      checkInvariant(
          possibleLoss || endPosition >= commitPosition,
          "I4",
          () ->
              "stream %x is recovered at %d, below its committed record at %d"
                  .formatted(recovery.stream.getStreamId(), endPosition, commitPosition));
      recovery.proposed = true;
      recordStep(recovery, Step.CLOSURE_PROPOSED);
      long suffixEnd =
          possibleLoss && mayLackAcknowledgedBlocks(recovery)
              ? findIntactSuffixEnd(recovery, endPosition)
              : 0;
      // A broker that is no replica may hold these blocks. The closed stream then lists it.
      ReplicaStatus copied = tailCopy.orElse(ReplicaStatus.getDefaultInstance());
      services
          .proposer()
          .propose(
              Change.newBuilder()
                  .setRecoverStream(
                      change
                          .get()
                          .setStreamId(recovery.stream.getStreamId())
                          .setEndPosition(
                              Math.max(Math.max(endPosition, suffixEnd), copied.getLastPosition()))
                          .setLastRecordPosition(
                              Math.max(
                                  Math.max(longest.getLastRecordPosition(), suffixEnd),
                                  copied.getLastRecordPosition()))
                          .setPossibleLoss(possibleLoss)));
    } else if (recovery.copyPosition != endPosition
        && holderCount < recovery.repliesByBrokerId.size()) {
      recovery.copyPosition = endPosition;
      sendCommands(recovery);
    }
  }

  /** Returns whether a broker has each block that the backup can supply after {@code position}. */
  private boolean copyBackupTail(Recovery recovery, long position) {
    OpenStream stream = recovery.stream;
    TailCopyDriver.Copies copies =
        TailCopyDriver.Copies.fromStatuses(
            position,
            recovery.repliesByBrokerId.values().stream()
                .map(reply -> Map.entry(reply.getBrokerId(), reply.status()))
                .toList());
    return findBackupTail
        .apply(stream)
        .filter(
            tail ->
                tailCopies.advanceCopy(
                    tail, copies, (id, parts) -> services.sender().sendTailCopy(id, stream, parts)))
        .isPresent();
  }

  /** Returns false if a majority shows no loss of writes, so what it lacks is unacknowledged. */
  private static boolean mayLackAcknowledgedBlocks(Recovery recovery) {
    long intactCount =
        recovery.repliesByBrokerId.values().stream()
            .filter(Reply::isIntact)
            .map(Reply::status)
            .filter(status -> !status.getRolledBack())
            .count();
    return intactCount < recovery.stream.getMajorityCount();
  }

  /**
   * Returns the end of the longest log in which intact blocks follow damaged ones after {@code
   * intactPosition}, or 0. No replica can copy them yet. Once the stream is closed, the {@link
   * TruncationDriver} gives up only the damaged blocks.
   */
  private static long findIntactSuffixEnd(Recovery recovery, long intactPosition) {
    return recovery.repliesByBrokerId.values().stream()
        .filter(reply -> reply.getLastPosition() == intactPosition)
        .map(Reply::status)
        .filter(status -> status.getResumePosition() > intactPosition)
        .mapToLong(ReplicaStatus::getUnreadablePosition)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether a second round has confirmed the replies, and otherwise makes sure one runs.
   */
  private boolean confirmReplies(Recovery recovery) {
    if (recovery.fenceRound.startIfOutdated(
        recovery.repliesByBrokerId.values(), services.loop().getRandom())) {
      sendCommands(recovery);
    }
    return recovery.fenceRound.isComplete();
  }

  /** Lists the brokers that have not replied, and still can. */
  private List<Integer> listSilentBrokerIds(Recovery recovery) {
    BrokerTracker brokers = services.brokers();
    return recovery.stream.getReplicas().stream()
        .filter(replica -> !recovery.repliesByBrokerId.containsKey(replica.brokerId()))
        .filter(replica -> !brokers.isDeclaredLost(brokers.getCurrentReplica(replica)))
        .map(ReplicaId::brokerId)
        .toList();
  }

  /** Returns whether the end is final, and a majority that includes a holder of it is alive. */
  private boolean canCopyWithoutAbsentBrokers(Recovery recovery, End end) {
    List<Reply> aliveReplies =
        recovery.repliesByBrokerId.values().stream()
            .filter(reply -> services.brokers().getView().isAlive(reply.sender().getBrokerId()))
            .toList();
    return (end.proven() || recovery.fenceRound.isComplete())
        && aliveReplies.size() >= recovery.stream.getMajorityCount()
        && aliveReplies.stream()
            .anyMatch(reply -> reply.getLastPosition() >= end.status().getLastPosition());
  }

  /** The source or the target of a copy may have failed after its reply. */
  private List<Integer> listAbsentBrokerIds(Recovery recovery) {
    PlacementView cluster = services.brokers().getView();
    return Stream.concat(
            listSilentBrokerIds(recovery).stream(),
            recovery.repliesByBrokerId.keySet().stream().filter(id -> !cluster.isAlive(id)))
        .sorted()
        .toList();
  }

  private void logWait(Recovery recovery) {
    recovery.warningDelayNanos *= 2;
    DiskWait wait = findWait(recovery.stream);
    if (wait != null) {
      LOG.warn(
          "The keys of stream {} of topic {} {}",
          Long.toHexString(recovery.stream.getStreamId()),
          recovery.stream.getTopic().getName(),
          services.brokers().describeWait(wait));
    }
  }

  private Optional<Change.RecoverStream.Builder> selectSuccessors(
      Recovery recovery, long endPosition) {
    OpenStream stream = recovery.stream;
    if (recovery.repliesByBrokerId.isEmpty()) {
      return new SurvivingCopies(services.brokers(), stream.getReplicas())
          .selectMembers(services.loop().getRandom())
          .map(Change.RecoverStream.newBuilder()::setSuccessor);
    }
    boolean timedOut =
        services.getElapsedNanos() - recovery.startNanos >= config.responseTimeoutNanos();
    return Optional.of(
        new SuccessorSelector(services, stream, endPosition, this::isRecovering)
            .selectSuccessors(recovery.repliesByBrokerId.values(), timedOut));
  }

  private boolean poll() {
    long nowNanos = services.getElapsedNanos();
    for (Recovery recovery : recoveries.values()) {
      // A disk may have been declared lost.
      if (!recovery.proposed) {
        advanceRecovery(recovery);
      }
      if (nowNanos - recovery.startNanos >= recovery.warningDelayNanos) {
        logWait(recovery);
      }
      // A returning replica reports by itself, so a recovery that waits may resend rarely.
      long intervalNanos =
          Backoff.computeProportionalDelayNanos(
              nowNanos - recovery.startNanos, config.resendIntervalNanos());
      if (!recovery.proposed && nowNanos - recovery.sentNanos >= intervalNanos) {
        sendCommands(recovery);
      }
    }
    return !recoveries.isEmpty();
  }

  private void sendCommands(Recovery recovery) {
    if (!recovery.leadershipConfirmed) {
      return;
    }
    recovery.sentNanos = services.getElapsedNanos();
    for (int brokerId : recovery.stream.getBrokerIds()) {
      Reply reply = recovery.repliesByBrokerId.get(brokerId);
      // A later process may have less than the one that replied.
      if (reply == null
          || recovery.fenceRound.isAwaited(reply.sender())
          || reply.sender().getIncarnation() != services.brokers().getIncarnation(brokerId)) {
        services.sender().sendFence(brokerId, recovery.stream, recovery.fenceRound.getRoundId());
      }
      if (reply != null && reply.getLastPosition() < recovery.copyPosition) {
        services.sender().sendCopy(brokerId, recovery.stream, recovery.copyPosition);
      }
    }
  }
}
