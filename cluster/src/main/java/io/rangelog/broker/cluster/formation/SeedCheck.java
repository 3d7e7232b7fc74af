package io.rangelog.broker.cluster.formation;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.registry.ClusterView;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stops a broker that was started on a data directory of another cluster than that of its seeds. A
 * seed that is registered in the directory's own cluster may only have been reused, so it counts
 * only if no registered peer is left.
 */
public final class SeedCheck {
  private final long clusterId;
  private final Set<String> seeds;
  private final Set<String> peerAddresses = new TreeSet<>();
  private final Map<Long, Set<String>> addressesByForeignClusterId = new HashMap<>();

  public SeedCheck(LocalBroker local, ControlLinks links, ClusterView view) {
    clusterId = view.getClusterId();
    seeds = new TreeSet<>(local.getConfig().seeds());
    seeds.remove(local.getSender().getAddress());
    seeds.forEach(links::probe);
    view.getBrokers().forEach(broker -> peerAddresses.add(broker.getEndpoint().getAddress()));
    peerAddresses.remove(local.getSender().getAddress());
  }

  public void onForeignCluster(String address, long foreignClusterId) {
    Set<String> foreignAddresses =
        addressesByForeignClusterId.computeIfAbsent(foreignClusterId, _ -> new TreeSet<>());
    foreignAddresses.add(address);
    Set<String> foreignSeeds = new TreeSet<>(seeds);
    foreignSeeds.retainAll(foreignAddresses);
    if (!foreignAddresses.containsAll(peerAddresses)) {
      foreignSeeds.removeAll(peerAddresses);
    }
    if (2 * foreignSeeds.size() > seeds.size()) {
      throw new MembershipException(
          "the data directory belongs to cluster %x, but the seeds %s belong to cluster %x"
              .formatted(clusterId, foreignSeeds, foreignClusterId));
    }
  }
}
