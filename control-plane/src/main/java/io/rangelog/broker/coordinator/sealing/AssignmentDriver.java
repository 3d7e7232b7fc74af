package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.metadata.HandoffStep;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Operations;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.proto.DiskWait;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats each open stream's assignment until its leader has acknowledged it and completed all
 * operations, and proposes the completions. A stream without pending operations costs nothing.
 */
public final class AssignmentDriver {
  private static final long NO_VERSION = -1;
  private static final int POLLS_PER_RESEND = 4;

  private static final class LeaderState {
    final OpenStream stream;
    final StreamHealth health;
    long sentNanos;
    long sentVersion = NO_VERSION;

    /** The version of the oldest unanswered Assign. */
    long awaitedVersion = NO_VERSION;

    /** Counting polls, not time, keeps a pause of this process from looking like a timeout. */
    int unansweredPollCount;

    LeaderState(OpenStream stream, CoordinatorContext services) {
      this.health = new StreamHealth(stream, services.config().seal(), services.loop());
      this.stream = stream;
    }
  }

  private final CoordinatorContext services;
  private final SealConfig config;
  private final RecoveryDriver recoveries;
  private final long pollIntervalNanos;
  private final PollTimer pollTimer;
  private final Map<Long, LeaderState> statesByStreamId = new HashMap<>();
  private final Set<LeaderState> activeStates = new LinkedHashSet<>();
  private final Set<Change> unappliedChanges = new HashSet<>();

  public AssignmentDriver(CoordinatorContext services, RecoveryDriver recoveries) {
    this.services = services;
    this.config = services.config().seal();
    this.recoveries = recoveries;
    this.pollIntervalNanos = config.resendIntervalNanos() / POLLS_PER_RESEND;
    this.pollTimer = new PollTimer(services.loop(), pollIntervalNanos, this::poll);
  }

  public void onAssignmentChanged(OpenStream stream) {
    LeaderState state = getState(stream);
    if (state.sentVersion < stream.getAssignmentVersion()) {
      sendAssign(state);
    }
  }

  /** Asks the leader for its status. If it does not answer, the stream is recovered. */
  void probeLeader(OpenStream stream) {
    LeaderState state = getState(stream);
    if (state.awaitedVersion == NO_VERSION) {
      sendAssign(state);
    }
  }

  StreamHealth getHealth(OpenStream stream) {
    return getState(stream).health;
  }

  /** Must follow each change of the stream's {@link StreamHealth} that can indicate a failure. */
  void recoverIfFailed(OpenStream stream) {
    BrokerTracker brokers = services.brokers();
    getHealth(stream)
        .findFailure(brokers.getView(), brokers.getLosses(), services.getElapsedNanos())
        .ifPresent(cause -> recoveries.startRecovery(stream, cause));
  }

  /** Probes the leader if its latest status is older than {@code maxAgeNanos}. */
  public void refreshStatus(OpenStream stream, long maxAgeNanos) {
    if (services.getElapsedNanos() - getHealth(stream).getStatusNanos() > maxAgeNanos) {
      probeLeader(stream);
    }
  }

  /** Returns the leader's latest status, without completions and load. */
  public LeaderStatus getStatus(OpenStream stream) {
    return getHealth(stream).getStatus();
  }

  /** Returns the size in the leader's latest status, or 0 after {@link #onStreamEnded}. */
  public long getReportedSizeBytes(long streamId) {
    LeaderState state = statesByStreamId.get(streamId);
    return state == null ? 0 : state.health.getStatus().getSizeBytes();
  }

  /** Returns whether the stream can be expected to commit a marker. */
  public boolean isAvailable(OpenStream stream) {
    PlacementView cluster = services.brokers().getView();
    return !recoveries.isRecovering(stream)
        && getStatus(stream).getHasQuorum()
        && cluster.countAlive(stream.getBrokerIds()) >= stream.getMajorityCount();
  }

  public boolean isRecovering(OpenStream stream) {
    return recoveries.isRecovering(stream);
  }

  public @Nullable DiskWait findWait(OpenStream stream) {
    return recoveries.findWait(stream);
  }

  public void onLeaderStatus(OpenStream stream, LeaderStatus status) {
    LeaderState state = getState(stream);
    long version = status.getAssignmentVersion();
    recoveries.recordCommitPosition(stream, status.getCommittedRecordPosition());
    state.health.recordStatus(status, services.brokers().getView(), services.getElapsedNanos());
    if (state.awaitedVersion != NO_VERSION && version >= state.awaitedVersion) {
      state.awaitedVersion = version < state.sentVersion ? state.sentVersion : NO_VERSION;
      state.unansweredPollCount = 0;
      state.health.setUnansweredNanos(0);
    }
    for (LeaderStatus.Completion completion : status.getCompletionsList()) {
      PendingOperation operation = stream.findOperation(completion.getOperationId());
      if (operation != null
          && isIncomplete(operation)
          && !(completion.getMarkerPending() && Operations.isSealedEnd(operation))
          && (!operation.hasPrepare() || isAvailable(stream))) {
        proposeCompletion(stream, operation, completion);
      }
    }
    recoverIfFailed(stream);
  }

  public void onStreamEnded(long streamId) {
    activeStates.remove(statesByStreamId.remove(streamId));
  }

  private LeaderState getState(OpenStream stream) {
    return statesByStreamId.computeIfAbsent(
        stream.getStreamId(), id -> new LeaderState(stream, services));
  }

  private static boolean isIncomplete(PendingOperation operation) {
    return !(HandoffStep.findStep(operation) instanceof HandoffStep.Seal);
  }

  private void proposeCompletion(
      OpenStream stream, PendingOperation operation, LeaderStatus.Completion completion) {
    OpenStream target = services.metadata().findOpenStream(operation.getEnd().getTargetStreamId());
    proposeOnce(
        Change.newBuilder()
            .setCompleteOperation(
                Change.CompleteOperation.newBuilder()
                    .setStreamId(stream.getStreamId())
                    .setOperationId(operation.getOperationId())
                    .setPosition(completion.getPosition())
                    .setLastRecordPosition(completion.getLastRecordPosition())
                    .addAllLastRecords(completion.getLastRecordsList())
                    .setMarkerPending(completion.getMarkerPending())
                    .setAbandonTarget(target != null && !isAvailable(target))));
  }

  private void proposeOnce(Change.Builder builder) {
    Change change = builder.build();
    if (unappliedChanges.add(change)) {
      services.proposer().propose(builder, () -> unappliedChanges.remove(change));
    }
  }

  private void sendAssign(LeaderState state) {
    if (recoveries.isRecovering(state.stream)) {
      return;
    }
    state.sentNanos = services.getElapsedNanos();
    state.sentVersion = state.stream.getAssignmentVersion();
    if (state.awaitedVersion == NO_VERSION) {
      state.awaitedVersion = state.sentVersion;
    }
    services.sender().sendAssign(state.stream);
    activeStates.add(state);
    pollTimer.ensureScheduled();
  }

  private boolean poll() {
    for (LeaderState state : List.copyOf(activeStates)) {
      OpenStream stream = state.stream;
      boolean isAwaitingStatus = state.awaitedVersion != NO_VERSION;
      if (services.metadata().findOpenStream(stream.getStreamId()) == null
          || recoveries.isRecovering(stream)
          || (!isAwaitingStatus
              && stream.getReplays().isEmpty()
              && stream.getOperations().stream().noneMatch(AssignmentDriver::isIncomplete))) {
        activeStates.remove(state);
        continue;
      }
      if (isAwaitingStatus) {
        state.health.setUnansweredNanos(state.unansweredPollCount++ * pollIntervalNanos);
        recoverIfFailed(stream);
      }
      if (services.getElapsedNanos() - state.sentNanos >= config.resendIntervalNanos()) {
        dropStalledHandoffs(stream);
        sendAssign(state);
      }
    }
    return !activeStates.isEmpty();
  }

  private void dropStalledHandoffs(OpenStream stream) {
    long minStartNanos = services.getElapsedNanos() - config.prepareTimeoutNanos();
    for (PendingOperation operation : stream.getOperations()) {
      if (HandoffStep.findStep(operation) instanceof HandoffStep.Prepare
          && operation.getStartElapsedNanos() < minStartNanos) {
        proposeOnce(ChangeFactory.createDropHandoff(stream, operation));
      }
    }
  }
}
