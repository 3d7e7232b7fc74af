package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.coordinator.Services;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Operations;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.ClusterView;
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

  /** A leader that its followers monitor may be silent for this many response timeouts. */
  static final int MONITORED_TIMEOUT_FACTOR = 3;

  /** Spans a busy leader's report interval, and the longest silence after it. */
  private static final long MONITORED_NANOS = 3_000_000_000L;

  /** Assumed until the leader's first status. */
  private static final LeaderStatus INITIAL_STATUS =
      LeaderStatus.newBuilder().setHasQuorum(true).build();

  private static final class LeaderState {
    final OpenStream stream;
    LeaderStatus status = INITIAL_STATUS;
    long statusNanos;
    long sentNanos;
    long monitoredUntilNanos = Long.MIN_VALUE;
    long sentVersion = NO_VERSION;

    /** The version of the oldest unanswered Assign. */
    long awaitedVersion = NO_VERSION;

    /** Counting polls, not time, keeps a pause of this process from looking like a timeout. */
    int unansweredPollCount;

    LeaderState(OpenStream stream) {
      this.stream = stream;
    }
  }

  private final Services services;
  private final SealConfig config;
  private final RecoveryDriver recoveries;
  private final long pollIntervalNanos;
  private final PollTimer pollTimer;
  private final Map<Long, LeaderState> statesByStreamId = new HashMap<>();
  private final Set<LeaderState> activeStates = new LinkedHashSet<>();
  private final Set<Change> unappliedChanges = new HashSet<>();

  public AssignmentDriver(Services services, RecoveryDriver recoveries) {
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

  /** Probes a leader that a follower suspects, with the shortest timeout. */
  void probeSuspectedLeader(OpenStream stream) {
    getState(stream).monitoredUntilNanos = Long.MIN_VALUE;
    probeLeader(stream);
  }

  /**
   * Returns whether a live follower would report the leader's failure, and none has. Silence toward
   * the coordinator alone then more likely means overload, which a recovery would add to.
   */
  boolean isLeaderMonitored(OpenStream stream) {
    LeaderState state = getState(stream);
    return services.getElapsedNanos() < state.monitoredUntilNanos
        && stream.getBrokerIds().stream()
            .skip(1)
            .filter(id -> !state.status.getFailedFollowerBrokerIdsList().contains(id))
            .anyMatch(services.brokers().getView()::isAlive);
  }

  /** Probes the leader if its latest status is older than {@code maxAgeNanos}. */
  public void refreshStatus(OpenStream stream, long maxAgeNanos) {
    if (services.getElapsedNanos() - getState(stream).statusNanos > maxAgeNanos) {
      probeLeader(stream);
    }
  }

  /** Returns the leader's latest status, without completions and load. */
  public LeaderStatus getStatus(OpenStream stream) {
    return getState(stream).status;
  }

  /** Returns the size in the leader's latest status, or 0 after {@link #onStreamEnded}. */
  public long getReportedSizeBytes(long streamId) {
    LeaderState state = statesByStreamId.get(streamId);
    return state == null ? 0 : state.status.getSizeBytes();
  }

  /** Returns whether the stream can be expected to commit a marker. */
  public boolean isAvailable(OpenStream stream) {
    ClusterView cluster = services.brokers().getView();
    return !recoveries.isRecovering(stream)
        && getStatus(stream).getHasQuorum()
        && cluster.countAlive(stream.getBrokerIds()) >= stream.getMajorityCount();
  }

  public @Nullable DiskWait findWait(OpenStream stream) {
    return recoveries.findWait(stream);
  }

  public void onLeaderStatus(OpenStream stream, LeaderStatus status) {
    LeaderState state = getState(stream);
    long version = status.getAssignmentVersion();
    if (version >= state.status.getAssignmentVersion()) {
      state.status = status.toBuilder().clearCompletions().clearLoad().build();
      state.statusNanos = services.getElapsedNanos();
      // A new leader reports a quorum before any follower knows the stream.
      boolean hasFollowers =
          status.getHasQuorum()
              && state.statusNanos - stream.getOpenElapsedNanos()
                  >= 2 * config.quorumTimeoutNanos();
      state.monitoredUntilNanos =
          hasFollowers ? state.statusNanos + MONITORED_NANOS : Long.MIN_VALUE;
    }
    if (state.awaitedVersion != NO_VERSION && version >= state.awaitedVersion) {
      state.awaitedVersion = version < state.sentVersion ? state.sentVersion : NO_VERSION;
      state.unansweredPollCount = 0;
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
  }

  public void onStreamEnded(long streamId) {
    activeStates.remove(statesByStreamId.remove(streamId));
  }

  private LeaderState getState(OpenStream stream) {
    return statesByStreamId.computeIfAbsent(stream.getStreamId(), id -> new LeaderState(stream));
  }

  private static boolean isIncomplete(PendingOperation operation) {
    return !operation.getPrepare().getEnding();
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
              && stream.getOperations().stream().noneMatch(AssignmentDriver::isIncomplete))) {
        activeStates.remove(state);
      } else if (isAwaitingStatus
          && state.unansweredPollCount++ * pollIntervalNanos >= getResponseTimeoutNanos(stream)) {
        recoveries.startRecovery(stream, RecoveryDriver.Cause.LEADER_SILENT);
      } else if (services.getElapsedNanos() - state.sentNanos >= config.resendIntervalNanos()) {
        dropStalledHandoffs(stream);
        sendAssign(state);
      }
    }
    return !activeStates.isEmpty();
  }

  private long getResponseTimeoutNanos(OpenStream stream) {
    return config.responseTimeoutNanos()
        * (isLeaderMonitored(stream) ? MONITORED_TIMEOUT_FACTOR : 1);
  }

  private void dropStalledHandoffs(OpenStream stream) {
    long minStartNanos = services.getElapsedNanos() - config.prepareTimeoutNanos();
    for (PendingOperation operation : stream.getOperations()) {
      if (operation.hasPrepare()
          && isIncomplete(operation)
          && operation.getStartElapsedNanos() < minStartNanos) {
        proposeOnce(Changes.createDropHandoff(stream, operation));
      }
    }
  }
}
