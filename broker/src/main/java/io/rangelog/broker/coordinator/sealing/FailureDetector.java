package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.coordinator.Services;
import io.rangelog.broker.coordinator.sealing.RecoveryDriver.Cause;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.ClusterView;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when an open stream is recovered, and which of its followers have failed. Gossip acts
 * only when it changes, so gossip that stays wrong cannot make recoveries loop.
 */
public final class FailureDetector {
  /** A follower repeats its suspicion once per resend interval; this many losses are tolerated. */
  private static final int SUSPICION_LIFETIME_INTERVALS = 3;

  /** A leader does not report that its fault is over, so it is asked after this many timeouts. */
  private static final int FAULT_LIFETIME_TIMEOUTS = 4;

  private final Services services;
  private final SealConfig config;
  private final AssignmentDriver assignments;
  private final RecoveryDriver recoveries;
  private final Map<Long, Long> quorumLossNanosByStreamId = new HashMap<>();

  /** For each stream, when each follower last suspected the leader. */
  private final Map<Long, Map<Integer, Long>> suspicionNanosByStreamId = new HashMap<>();

  public FailureDetector(
      Services services, AssignmentDriver assignments, RecoveryDriver recoveries) {
    this.services = services;
    this.config = services.config().seal();
    this.assignments = assignments;
    this.recoveries = recoveries;
  }

  public void onBrokersChanged(List<BrokerInfo> changedBrokers) {
    if (changedBrokers.isEmpty()) {
      return;
    }
    Map<Integer, BrokerInfo> changedById = new HashMap<>();
    changedBrokers.forEach(broker -> changedById.put(broker.getBrokerId(), broker));
    for (Topic topic : services.metadata().getTopics()) {
      for (OpenStream stream : topic.getOpenStreams()) {
        BrokerInfo leader = changedById.get(stream.getLeaderId());
        if (leader != null && !leader.alive()) {
          onLeaderDown(stream);
        } else if (leader != null) {
          // The gossip's incarnation may be older than the stream's, so the broker itself is asked.
          assignments.probeLeader(stream);
        }
      }
    }
  }

  public void onLeaderStatus(OpenStream stream, LeaderStatus status) {
    long lostCount =
        stream.getReplicas().stream().filter(services.brokers()::isDeclaredLost).count();
    if (stream.getReplicas().size() - lostCount < stream.getMajorityCount()) {
      recoveries.startRecovery(stream, Cause.REPLICA_STOPPED);
      return;
    }
    // Without a live majority, no fence could succeed, and the leader resumes when one returns.
    ClusterView cluster = services.brokers().getView();
    if (status.getHasQuorum()
        || cluster.countAlive(stream.getBrokerIds()) < stream.getMajorityCount()) {
      quorumLossNanosByStreamId.remove(stream.getStreamId());
      return;
    }
    long nowNanos = services.getElapsedNanos();
    long lossNanos =
        quorumLossNanosByStreamId.computeIfAbsent(stream.getStreamId(), id -> nowNanos);
    // While one follower is dead, the other's suspicion and this report are all the evidence.
    boolean isConfirmed =
        stream.getBrokerIds().stream().anyMatch(id -> isSuspectingLeader(stream, id));
    if (isConfirmed || nowNanos - lossNanos >= config.quorumTimeoutNanos()) {
      recoveries.startRecovery(stream, Cause.LEADER_ISOLATED);
    }
  }

  public void onReplicaStatus(OpenStream stream, BrokerIdentity sender, ReplicaStatus status) {
    if (!stream.getBrokerIds().contains(sender.getBrokerId())) {
      return;
    }
    switch (status.getState()) {
      case LEADER_SUSPECTED -> onLeaderSuspected(stream, sender.getBrokerId());
      case FENCED, UNKNOWN -> {
        // A follower that fails every new stream must not make the recoveries spin. The leader
        // reports it as failed meanwhile, and it repeats its status.
        boolean isDeferred =
            status.getState() == ReplicaStatus.State.UNKNOWN
                && sender.getBrokerId() != stream.getLeaderId()
                && services.getElapsedNanos() - stream.getOpenElapsedNanos()
                    < config.quorumTimeoutNanos();
        if (!isDeferred) {
          recoveries.startRecovery(stream, Cause.REPLICA_STOPPED);
        }
        recoveries.onReplicaStatus(sender, status);
      }
      // The replica knows of a closure that this coordinator does not, so it has been deposed.
      case INCOMPLETE, COMPLETE, ABSENT, STATE_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  /** Keeps the reported faults of a topic's streams current. */
  public void refreshFaults(Topic topic) {
    for (OpenStream stream : topic.getOpenStreams()) {
      LeaderStatus status = assignments.getStatus(stream);
      if (!status.getHasQuorum() || status.getFailedFollowerBrokerIdsCount() > 0) {
        assignments.refreshStatus(stream, FAULT_LIFETIME_TIMEOUTS * config.responseTimeoutNanos());
      }
    }
  }

  /** Returns the followers that do not take part in the stream, even if their broker is alive. */
  public List<Integer> getFailedFollowerIds(OpenStream stream) {
    List<Integer> reportedIds = assignments.getStatus(stream).getFailedFollowerBrokerIdsList();
    return stream.getReplicas().stream()
        .skip(1)
        .filter(
            follower ->
                reportedIds.contains(follower.brokerId())
                    || isSuspectingLeader(stream, follower.brokerId())
                    || !services.brokers().getCurrentReplica(follower).equals(follower))
        .map(ReplicaId::brokerId)
        .toList();
  }

  public void onStreamEnded(long streamId) {
    quorumLossNanosByStreamId.remove(streamId);
    suspicionNanosByStreamId.remove(streamId);
  }

  private void onLeaderSuspected(OpenStream stream, int followerId) {
    suspicionNanosByStreamId
        .computeIfAbsent(stream.getStreamId(), id -> new HashMap<>())
        .put(followerId, services.getElapsedNanos());
    long suspectingCount =
        stream.getBrokerIds().stream().filter(id -> isSuspectingLeader(stream, id)).count();
    if (!services.brokers().getView().isAlive(stream.getLeaderId())) {
      recoveries.startRecovery(stream, Cause.LEADER_DEAD);
    } else if (2 * suspectingCount > stream.getReplicas().size() - 1) {
      recoveries.startRecovery(stream, Cause.LEADER_ISOLATED);
    } else {
      assignments.probeSuspectedLeader(stream);
    }
  }

  /** The followers of a monitored leader confirm a real failure as fast as the gossip finds it. */
  private void onLeaderDown(OpenStream stream) {
    if (!assignments.isLeaderMonitored(stream)) {
      recoveries.startRecovery(stream, Cause.LEADER_DEAD);
      return;
    }
    long delayNanos =
        (AssignmentDriver.MONITORED_TIMEOUT_FACTOR - 1) * config.responseTimeoutNanos();
    services
        .loop()
        .schedule(
            delayNanos,
            () -> {
              if (services.metadata().findOpenStream(stream.getStreamId()) != null
                  && services.brokers().isDownFor(stream.getLeaderId(), delayNanos)) {
                recoveries.startRecovery(stream, Cause.LEADER_DEAD);
              }
            });
  }

  private boolean isSuspectingLeader(OpenStream stream, int followerId) {
    Long suspicionNanos =
        suspicionNanosByStreamId.getOrDefault(stream.getStreamId(), Map.of()).get(followerId);
    return suspicionNanos != null
        && services.getElapsedNanos() - suspicionNanos
            <= SUSPICION_LIFETIME_INTERVALS * config.resendIntervalNanos();
  }
}
