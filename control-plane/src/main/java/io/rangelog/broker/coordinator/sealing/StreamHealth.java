package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.coordinator.sealing.RecoveryDriver.Cause;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * All evidence that a coordinator has about the failure of one open stream. {@link #findFailure} is
 * the only decision on it. Times are in the shard's elapsed time.
 */
final class StreamHealth {
  /** A leader that its followers monitor may be silent for this many response timeouts. */
  private static final int MONITORED_TIMEOUT_FACTOR = 3;

  /** Spans a busy leader's report interval, and the longest silence after it. */
  private static final long MONITORED_NANOS = 3_000_000_000L;

  /** A follower repeats its suspicion once per resend interval; this many losses are tolerated. */
  private static final int SUSPICION_LIFETIME_INTERVALS = 3;

  private static final long NEVER = Long.MAX_VALUE;

  /** Assumed until the leader's first status. */
  private static final LeaderStatus INITIAL_STATUS =
      LeaderStatus.newBuilder().setHasQuorum(true).build();

  private final OpenStream stream;
  private final SealConfig config;
  private final EventLoop loop;
  private final Map<Integer, Long> suspicionNanosByFollowerId = new HashMap<>(0);
  private LeaderStatus status = INITIAL_STATUS;
  private long statusNanos;
  private long monitoredUntilNanos = Long.MIN_VALUE;
  private long quorumDeadlineNanos = NEVER;
  private long gossipDeadlineNanos = NEVER;
  private long unansweredNanos;
  private boolean replicaStopped;
  private boolean hasCompletedOperation;

  StreamHealth(OpenStream stream, SealConfig config, EventLoop loop) {
    this.loop = loop;
    this.stream = stream;
    this.config = config;
  }

  /** Returns why the stream must be recovered, if it must. It has no effect. */
  Optional<Cause> findFailure(PlacementView cluster, DeclaredLosses losses, long nowNanos) {
    long remainingCount =
        stream.getReplicas().stream().filter(replica -> !losses.isLost(replica.diskId())).count();
    if (replicaStopped || remainingCount < stream.getMajorityCount()) {
      return Optional.of(Cause.REPLICA_STOPPED);
    }
    long suspicionCount =
        stream.getBrokerIds().stream().filter(id -> isSuspectingLeader(id, nowNanos)).count();
    if (nowNanos >= gossipDeadlineNanos
        || (suspicionCount > 0 && !cluster.isAlive(stream.getLeaderId()))) {
      return Optional.of(Cause.LEADER_DEAD);
    }
    // While one follower is dead, the other's suspicion and the leader's report are all the
    // evidence.
    boolean isQuorumLost =
        quorumDeadlineNanos != NEVER
            && hasLiveMajority(cluster)
            && (suspicionCount > 0 || statusNanos >= quorumDeadlineNanos);
    if (isQuorumLost || 2 * suspicionCount > stream.getReplicas().size() - 1) {
      return Optional.of(Cause.LEADER_ISOLATED);
    }
    int timeoutFactor = isLeaderMonitored(cluster, nowNanos) ? MONITORED_TIMEOUT_FACTOR : 1;
    return unansweredNanos
            >= timeoutFactor * config.responseTimeoutNanos() + loop.getTimeoutExtensionNanos()
        ? Optional.of(Cause.LEADER_SILENT)
        : Optional.empty();
  }

  /** Returns the leader's latest status, without completions and load. */
  LeaderStatus getStatus() {
    return status;
  }

  long getStatusNanos() {
    return statusNanos;
  }

  boolean isSuspectingLeader(int followerId, long nowNanos) {
    Long suspicionNanos = suspicionNanosByFollowerId.get(followerId);
    return suspicionNanos != null
        && nowNanos - suspicionNanos <= SUSPICION_LIFETIME_INTERVALS * config.resendIntervalNanos();
  }

  void recordStatus(LeaderStatus newStatus, PlacementView cluster, long nowNanos) {
    if (newStatus.getAssignmentVersion() < status.getAssignmentVersion()) {
      return;
    }
    status = newStatus.toBuilder().clearCompletions().clearLoad().build();
    statusNanos = nowNanos;
    // A new leader reports a quorum before any follower knows the stream, but completes nothing.
    hasCompletedOperation |= newStatus.getCompletionsCount() > 0;
    boolean hasFollowers = status.getHasQuorum() && (hasCompletedOperation || !isNew(nowNanos));
    monitoredUntilNanos = hasFollowers ? nowNanos + MONITORED_NANOS : Long.MIN_VALUE;
    quorumDeadlineNanos =
        status.getHasQuorum() || !hasLiveMajority(cluster)
            ? NEVER
            : Math.min(
                quorumDeadlineNanos,
                nowNanos + config.quorumTimeoutNanos() + loop.getTimeoutExtensionNanos());
  }

  void recordSuspicion(int followerId, long nowNanos) {
    suspicionNanosByFollowerId.put(followerId, nowNanos);
    monitoredUntilNanos = Long.MIN_VALUE;
  }

  void recordStoppedReplica() {
    replicaStopped = true;
  }

  /**
   * Returns the delay after which the gossip's verdict counts. The followers of a monitored leader
   * confirm a real failure as fast as the gossip finds it.
   */
  long recordLeaderDown(PlacementView cluster, long nowNanos) {
    int delayFactor =
        isLeaderMonitored(cluster, nowNanos) && !isNew(statusNanos)
            ? MONITORED_TIMEOUT_FACTOR - 1
            : 0;
    long delayNanos = delayFactor * config.responseTimeoutNanos() + loop.getTimeoutExtensionNanos();
    gossipDeadlineNanos = Math.min(gossipDeadlineNanos, nowNanos + delayNanos);
    return delayNanos;
  }

  void recordLeaderAlive() {
    gossipDeadlineNanos = NEVER;
  }

  /** Sets for how long the leader has left an Assign unanswered. */
  void setUnansweredNanos(long durationNanos) {
    unansweredNanos = durationNanos;
  }

  private boolean isNew(long nowNanos) {
    return nowNanos - stream.getOpenElapsedNanos() < 2 * config.quorumTimeoutNanos();
  }

  /** Without a live majority, no fence could succeed, and the leader resumes when one returns. */
  private boolean hasLiveMajority(PlacementView cluster) {
    return cluster.countAlive(stream.getBrokerIds()) >= stream.getMajorityCount();
  }

  /**
   * Returns whether a live follower would report the leader's failure, and none has. Silence toward
   * the coordinator alone then more likely means overload, which a recovery would add to.
   */
  private boolean isLeaderMonitored(PlacementView cluster, long nowNanos) {
    return nowNanos < monitoredUntilNanos
        && stream.getBrokerIds().stream()
            .skip(1)
            .filter(id -> !status.getFailedFollowerBrokerIdsList().contains(id))
            .anyMatch(cluster::isAlive);
  }
}
