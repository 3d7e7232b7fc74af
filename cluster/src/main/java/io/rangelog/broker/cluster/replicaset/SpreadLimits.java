package io.rangelog.broker.cluster.replicaset;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How many replicas of one stream a rack and a machine may hold. Both limits are 1, unless the
 * cluster has fewer racks or machines than a stream has replicas.
 */
public record SpreadLimits(int replicaCount, int maxCountPerRack, int maxCountPerMachine) {
  public static final int MAX_REPLICA_COUNT = 3;

  /** Returns the limits of a cluster of {@code brokers}, whether they are alive or not. */
  public static SpreadLimits fromBrokers(Collection<BrokerLocation> brokers) {
    return new SpreadLimits(
        Math.min(MAX_REPLICA_COUNT, brokers.size()),
        computeLimit(brokers, BrokerLocation::rack),
        computeLimit(brokers, BrokerLocation::machineId));
  }

  private static int computeLimit(
      Collection<BrokerLocation> brokers, Function<BrokerLocation, String> getDomain) {
    long domainCount = brokers.stream().map(getDomain).distinct().limit(MAX_REPLICA_COUNT).count();
    return Math.ceilDiv(MAX_REPLICA_COUNT, (int) Math.max(1, domainCount));
  }

  /** Returns the last of those {@code members} whose machine, and then rack, has most of them. */
  public static BrokerLocation findMostCrowded(List<BrokerLocation> members) {
    return Collections.max(
        members.reversed(),
        Comparator.<BrokerLocation>comparingInt(
                each -> countInDomain(members, each, BrokerLocation::machineId))
            .thenComparingInt(each -> countInDomain(members, each, BrokerLocation::rack)));
  }

  boolean permitsSet(List<BrokerLocation> members) {
    return members.size() == replicaCount
        && IntStream.range(0, replicaCount)
            .allMatch(index -> permitsBroker(members.subList(0, index), members.get(index)));
  }

  /** Returns whether no machine has more of {@code members} than it may. */
  public boolean permitsMachines(List<BrokerLocation> members) {
    return IntStream.range(0, members.size())
        .allMatch(index -> permitsMachine(members.subList(0, index), members.get(index)));
  }

  boolean permitsBroker(Collection<BrokerLocation> members, BrokerLocation added) {
    return permitsRack(members, added) && permitsMachine(members, added);
  }

  boolean permitsRack(Collection<BrokerLocation> members, BrokerLocation added) {
    return countInDomain(members, added, BrokerLocation::rack) < maxCountPerRack;
  }

  public boolean permitsMachine(Collection<BrokerLocation> members, BrokerLocation added) {
    return maxCountPerMachine == MAX_REPLICA_COUNT
        || countInDomain(members, added, BrokerLocation::machineId) < maxCountPerMachine;
  }

  private static int countInDomain(
      Collection<BrokerLocation> members,
      BrokerLocation added,
      Function<BrokerLocation, String> getDomain) {
    int count = 0;
    for (BrokerLocation member : members) {
      count += getDomain.apply(member).equals(getDomain.apply(added)) ? 1 : 0;
    }
    return count;
  }
}
