package io.rangelog.client.common;

import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Orders the brokers for the consumers of one loop. Narrow slices share a ranking, and thus
 * sockets, until they add up to a whole topic. Successive rankings prefer the racks in turn, which
 * spreads a client's load evenly.
 */
public final class ReplicaRankings {
  /** A fixed order of the brokers. */
  public final class Ranking {
    private final long rackOffset;
    private final Map<Integer, Long> ranksByBrokerId = new HashMap<>();
    private double keyShare;

    private Ranking(long rackOffset) {
      this.rackOffset = rackOffset;
    }

    /** Counts the fraction of a topic's keys that a consumer has started or stopped reading. */
    public void addKeyShare(double share) {
      keyShare += share;
    }

    /**
     * Racks count only if each has one of {@code replicas}, since they would otherwise get unequal
     * loads.
     */
    public Comparator<BrokerEndpoint> createComparator(List<BrokerEndpoint> replicas) {
      List<String> replicaRacks =
          replicas.stream().map(BrokerEndpoint::getRack).distinct().toList();
      replicaRacks.stream().filter(rack -> !racks.contains(rack)).forEachOrdered(racks::add);
      boolean usesRacks = replicaRacks.size() == replicas.size();
      return Comparator.<BrokerEndpoint>comparingLong(
              replica ->
                  usesRacks ? (rackOffset + racks.indexOf(replica.getRack())) % racks.size() : 0)
          .thenComparingLong(
              replica ->
                  ranksByBrokerId.computeIfAbsent(replica.getBrokerId(), id -> random.nextLong()));
    }
  }

  private final RandomGenerator random;
  private final List<String> racks = new ArrayList<>();
  private @Nullable Ranking latestRanking;

  ReplicaRankings(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the ranking for a new consumer, with its {@code keyShare} added. */
  public Ranking acquireRanking(double keyShare) {
    if (latestRanking == null) {
      latestRanking = new Ranking(random.nextInt(Integer.MAX_VALUE));
    } else if (latestRanking.keyShare + keyShare >= 1) {
      latestRanking = new Ranking(latestRanking.rackOffset + 1);
    }
    latestRanking.addKeyShare(keyShare);
    return latestRanking;
  }
}
