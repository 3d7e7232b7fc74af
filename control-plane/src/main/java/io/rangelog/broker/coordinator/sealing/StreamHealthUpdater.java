package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records the gossip and the replicas' reports in each stream's {@link StreamHealth}. Gossip acts
 * only when it changes, so gossip that stays wrong cannot make recoveries loop.
 */
public final class StreamHealthUpdater {

  /** A leader does not report that its fault is over, so it is asked after this many timeouts. */
  private static final int FAULT_LIFETIME_TIMEOUTS = 4;

  private final CoordinatorContext services;
  private final SealConfig config;
  private final AssignmentDriver assignments;
  private final RecoveryDriver recoveries;

  public StreamHealthUpdater(
      CoordinatorContext services, AssignmentDriver assignments, RecoveryDriver recoveries) {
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
      for (OpenStream stream : topic.listOpenStreamsOfBrokers(changedById.keySet())) {
        BrokerInfo leader = changedById.get(stream.getLeaderId());
        if (leader != null && !leader.alive()) {
          onLeaderDown(stream);
        } else if (leader != null) {
          assignments.getHealth(stream).recordLeaderAlive();
          // The gossip's incarnation may be older than the stream's, so the broker itself is asked.
          assignments.probeLeader(stream);
        }
      }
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
        // A successor would name no process of a lost broker either, and be reported in turn.
        boolean isLeftOut =
            stream.getIncarnation(sender.getBrokerId()) == OpenStream.NO_INCARNATION
                && services.brokers().isLost(sender.getBrokerId());
        if (!isDeferred && !isLeftOut) {
          assignments.getHealth(stream).recordStoppedReplica();
          assignments.recoverIfFailed(stream);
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
      if (!status.getHasQuorum()
          || status.getCommitsSlow()
          || status.getFailedFollowerBrokerIdsCount() > 0) {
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
                    || assignments
                        .getHealth(stream)
                        .isSuspectingLeader(follower.brokerId(), services.getElapsedNanos())
                    || !services.brokers().getCurrentReplica(follower).equals(follower))
        .map(ReplicaId::brokerId)
        .toList();
  }

  private void onLeaderSuspected(OpenStream stream, int followerId) {
    assignments.getHealth(stream).recordSuspicion(followerId, services.getElapsedNanos());
    assignments.recoverIfFailed(stream);
    assignments.probeLeader(stream);
  }

  private void onLeaderDown(OpenStream stream) {
    long delayNanos =
        assignments
            .getHealth(stream)
            .recordLeaderDown(services.brokers().getView(), services.getElapsedNanos());
    assignments.recoverIfFailed(stream);
    if (delayNanos > 0) {
      services.loop().schedule(delayNanos, () -> recoverIfOpenAndFailed(stream));
    }
  }

  private void recoverIfOpenAndFailed(OpenStream stream) {
    if (services.metadata().findOpenStream(stream.getStreamId()) != null) {
      assignments.recoverIfFailed(stream);
    }
  }
}
