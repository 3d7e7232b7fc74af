package io.rangelog.broker.cluster.group;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.HistoryResponse;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.LeaderTable;

/**
 * Stops a broker whose disk belongs to a history that a restore of the cluster has abandoned: a
 * newer backup, or a disk that the restore left out. It would otherwise spread that history's
 * registry and producer state. Each process asks the root group's leader whether the last term that
 * its disk knows is part of the present history.
 */
final class HistoryCheck {
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;

  private final LocalBroker local;
  private final LeaderTable leaders;
  private final long announcedTerm;
  private long nextRequestNanos;

  HistoryCheck(LocalBroker local, LeaderTable leaders, AnnouncedTerms announcedTerms) {
    this.local = local;
    this.leaders = leaders;
    this.announcedTerm = announcedTerms.getTerm(ClusterView.ROOT_GROUP);
    if (announcedTerm == 0) {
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
              .setCheckedTerm(announcedTerm)
              .build());
    }
  }

  void onResponse(HistoryResponse response) {
    if (local.isHistoryConfirmed() || response.getTerm() != announcedTerm) {
      return;
    }
    if (response.getAbandoned()) {
      throw new MembershipException(
          ("the data directory of broker %d belongs to a history that a restore of the cluster has"
                  + " abandoned; move it away, and start the broker with an empty one, or stop the"
                  + " restored brokers if the restore was a mistake")
              .formatted(local.getBrokerId()));
    }
    local.confirmHistory();
  }
}
