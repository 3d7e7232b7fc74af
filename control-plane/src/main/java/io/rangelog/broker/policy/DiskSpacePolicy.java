package io.rangelog.broker.policy;

import io.rangelog.protocol.DiskSpaces;
import io.rangelog.protocol.proto.DiskSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which brokers get no open streams because of their disk space. */
final class DiskSpacePolicy {
  private DiskSpacePolicy() {}

  /**
   * A full broker is avoided if the others can form a majority. A broker with low space still
   * works, so it is avoided only if that neither costs rack spread nor more than doubles the load
   * of the others.
   */
  static Set<Integer> findAvoidedBrokers(List<BrokerState> brokers, int replicationFactor) {
    List<BrokerState> liveBrokers = brokers.stream().filter(BrokerState::alive).toList();
    // Brokers with sufficient space, less those without.
    Map<String, Integer> surplusCountsByRack = new HashMap<>();
    int writableCount = 0;
    int sufficientCount = 0;
    for (BrokerState broker : liveBrokers) {
      DiskSpace space = broker.load().diskSpace();
      surplusCountsByRack.merge(
          broker.rack(), space == DiskSpace.SUFFICIENT ? 1 : -1, Integer::sum);
      sufficientCount += space == DiskSpace.SUFFICIENT ? 1 : 0;
      writableCount += DiskSpaces.isFull(space) ? 0 : 1;
    }
    boolean hasWritableMajority = writableCount > replicationFactor / 2;
    boolean hasSpareBrokers = sufficientCount >= replicationFactor;
    boolean hasSpareRacks =
        surplusCountsByRack.values().stream().filter(count -> count >= 0).count()
                >= replicationFactor
            && surplusCountsByRack.values().stream().mapToInt(Integer::intValue).sum() >= 0;
    return liveBrokers.stream()
        .filter(
            broker ->
                switch (broker.load().diskSpace()) {
                  case SUFFICIENT, UNRECOGNIZED -> false;
                  case LOW ->
                      hasSpareRacks
                          || (hasSpareBrokers
                              && surplusCountsByRack.getOrDefault(broker.rack(), 0) >= 0);
                  case FULL, EXHAUSTED -> hasWritableMajority;
                })
        .map(BrokerState::brokerId)
        .collect(Collectors.toSet());
  }
}
