package io.rangelog.simulator.loss;

import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the error of a backup's age that a change of coordinator causes. Until its first restore
 * point, a coordinator subtracts a time of its predecessor's wall clock from its own.
 */
final class CoordinatorSkew {
  private final SimulatedCluster cluster;
  private final Map<Integer, Long> initialTermsByShard = new HashMap<>();

  /** Each present coordinator must have stored a restore point. */
  CoordinatorSkew(SimulatedCluster cluster) {
    this.cluster = cluster;
    listStatuses()
        .forEach(
            entry -> initialTermsByShard.merge(entry.getKey(), entry.getValue().term(), Math::max));
  }

  /** Returns how far the clock of a later term's coordinator is behind the fastest, or else 0. */
  long computeMaxErrorNanos() {
    long maxSkewNanos =
        cluster.getBrokers().stream().mapToLong(BrokerHost::getClockSkewNanos).max().orElseThrow();
    return listStatuses().stream()
        .filter(
            entry -> entry.getValue().term() > initialTermsByShard.getOrDefault(entry.getKey(), 0L))
        .map(entry -> entry.getValue().leader())
        .filter(Objects::nonNull)
        .map(MemberId::brokerId)
        .mapToLong(brokerId -> maxSkewNanos - cluster.getBroker(brokerId).getClockSkewNanos())
        .max()
        .orElse(0);
  }

  private List<Map.Entry<Integer, RaftStatus>> listStatuses() {
    return cluster.getBrokers().stream()
        .map(BrokerHost::getMemberStatus)
        .filter(Objects::nonNull)
        .flatMap(status -> status.raftStatusesByGroup().entrySet().stream())
        .filter(entry -> entry.getKey() != ClusterView.ROOT_GROUP)
        .toList();
  }
}
