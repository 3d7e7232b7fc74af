package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.HistoryRequest;
import io.rangelog.broker.cluster.proto.HistoryResponse;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.StateSync;
import io.rangelog.broker.cluster.routing.LeaderTable;

/**
 * Stops a broker whose disk belongs to a history that a restore of the cluster has abandoned: a
 * newer backup, or a disk that the restore left out. It would otherwise spread that history's
 * registry and producer state. Each process asks the root group's leader whether the last term and
 * registry that its disk knows are part of the present history.
 */
final class RestoreEpochCheck {
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;

  private final LocalBroker local;
  private final LeaderTable leaders;
  private final StateSync stateSync;
  private final HistoryRequest request;
  private long nextRequestNanos;

  RestoreEpochCheck(
      GroupEnvironment environment, LeaderTable leaders, AnnouncedTerms announcedTerms) {
    this.local = environment.local();
    this.stateSync = environment.stateSync();
    this.leaders = leaders;
    this.request =
        HistoryRequest.newBuilder()
            .setTerm(announcedTerms.getTerm(ClusterView.ROOT_GROUP))
            .setRegistryPosition(announcedTerms.getRegistryPosition())
            .build();
    if (request.getTerm() == 0) {
      local.confirmHistory();
    }
  }

  void sendDueRequest() {
    if (local.isHistoryConfirmed() || local.getUptimeNanos() < nextRequestNanos) {
      return;
    }
    GroupLeader leader = leaders.findOrRequestLeader(ClusterView.ROOT_GROUP);
    if (leader != null) {
      nextRequestNanos = local.getUptimeNanos() + RETRY_INTERVAL_NANOS;
      leaders.send(
          leader,
          LeaderMessage.newBuilder()
              .setGroup(ClusterView.ROOT_GROUP)
              .setHistoryRequest(request)
              .build());
    }
  }

  void onResponse(HistoryResponse response) {
    if (local.isHistoryConfirmed() || response.getTerm() != request.getTerm()) {
      return;
    }
    if (response.getAbandoned()) {
      throw new MembershipException(
          ("the data directory of broker %d belongs to a history that a restore of the cluster has"
                  + " abandoned; move it away, and start the broker with an empty one, or stop the"
                  + " restored brokers if the restore was a mistake")
              .formatted(local.getBrokerId()));
    }
    // It may have cached an abandoned registry while the root group had no leader.
    if (response.hasState()) {
      stateSync.onLeaderState(response.getState());
    }
    local.confirmHistory();
  }
}
