package io.rangelog.broker.cluster.replicaset;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Divides brokers into as many disjoint sets as the {@link SpreadLimits} allow. */
final class DisjointSetBuilder {
  private final SpreadLimits limits;
  private final Map<String, Map<Integer, BrokerLocation>> spareBrokersByRack = new TreeMap<>();
  private final List<List<BrokerLocation>> sets = new ArrayList<>();

  DisjointSetBuilder(List<BrokerLocation> brokers, SpreadLimits limits) {
    this.limits = limits;
    // The machines with the most brokers go first, so that the last spares are on different ones.
    Map<String, Integer> countsByMachineId = new HashMap<>();
    Map<Integer, Integer> indexesByBrokerId = new HashMap<>();
    for (BrokerLocation broker : brokers.reversed()) {
      indexesByBrokerId.put(
          broker.brokerId(), countsByMachineId.merge(broker.machineId(), 1, Integer::sum));
    }
    brokers.stream()
        .sorted(
            Comparator.comparingInt(each -> -indexesByBrokerId.getOrDefault(each.brokerId(), 0)))
        .forEach(this::addSpare);
  }

  List<List<BrokerLocation>> getSets() {
    return sets;
  }

  /** Returns the brokers that are in no set. */
  List<BrokerLocation> listSpares() {
    return spareBrokersByRack.values().stream().flatMap(rack -> rack.values().stream()).toList();
  }

  /** Adds a set that keeps all but at most {@code maxReplacedCount} of {@code previousMembers}. */
  void keepSet(List<BrokerLocation> previousMembers, int maxReplacedCount) {
    List<BrokerLocation> members = new ArrayList<>();
    for (BrokerLocation broker : previousMembers) {
      if (getSpares(broker.rack()).containsKey(broker.brokerId())
          && limits.permitsBroker(members, broker)) {
        members.add(broker);
      }
    }
    if (!members.isEmpty() && members.size() + maxReplacedCount >= limits.replicaCount()) {
      addSpareMembers(members);
      addSetIfComplete(members);
    }
  }

  /**
   * Forms sets of the spares. If those are in too few racks or machines, they take the places of
   * members of existing sets, which then complete the new one.
   */
  void formSets() {
    List<BrokerLocation> members;
    do {
      members = new ArrayList<>();
      addSpareMembers(members);
    } while (addSetIfComplete(members) || addSetByExchanges(members));
  }

  private void addSpareMembers(List<BrokerLocation> members) {
    while (members.size() < limits.replicaCount()) {
      Optional<BrokerLocation> spare = findSpare(members);
      if (spare.isEmpty()) {
        return;
      }
      members.add(spare.get());
    }
  }

  /** Takes from the rack that has the most spares left. */
  private Optional<BrokerLocation> findSpare(List<BrokerLocation> members) {
    return spareBrokersByRack.values().stream()
        .sorted(
            Comparator.comparingLong(
                rack ->
                    members.stream().filter(each -> rack.containsKey(each.brokerId())).count()
                        - rack.size()))
        .flatMap(rack -> rack.values().stream())
        .filter(spare -> !members.contains(spare) && limits.permitsBroker(members, spare))
        .findFirst();
  }

  private boolean addSetIfComplete(List<BrokerLocation> members) {
    if (members.isEmpty() || members.size() < limits.replicaCount()) {
      return false;
    }
    members.forEach(this::removeSpare);
    sets.add(List.copyOf(members));
    return true;
  }

  /** Changes nothing unless it completes {@code members}. */
  private boolean addSetByExchanges(List<BrokerLocation> members) {
    List<List<BrokerLocation>> changedSets = new ArrayList<>(sets);
    List<BrokerLocation> insertedSpares = new ArrayList<>();
    for (BrokerLocation spare : listSpares()) {
      if (members.size() < limits.replicaCount()
          && !members.contains(spare)
          && exchangeMember(changedSets, spare, members)) {
        insertedSpares.add(spare);
      }
    }
    if (!addSetIfComplete(members)) {
      return false;
    }
    insertedSpares.forEach(this::removeSpare);
    for (int index = 0; index < changedSets.size(); index++) {
      sets.set(index, changedSets.get(index));
    }
    return true;
  }

  /**
   * Puts {@code spare} into one of {@code changedSets}, and the replaced one into {@code members}.
   */
  private boolean exchangeMember(
      List<List<BrokerLocation>> changedSets, BrokerLocation spare, List<BrokerLocation> members) {
    for (int index = changedSets.size() - 1; index >= 0; index--) {
      for (BrokerLocation replaced : changedSets.get(index)) {
        if (limits.permitsBroker(members, replaced)) {
          List<BrokerLocation> changed = new ArrayList<>(changedSets.get(index));
          changed.remove(replaced);
          if (limits.permitsBroker(changed, spare)) {
            changed.add(spare);
            changedSets.set(index, changed);
            members.add(replaced);
            return true;
          }
        }
      }
    }
    return false;
  }

  private void addSpare(BrokerLocation broker) {
    getSpares(broker.rack()).put(broker.brokerId(), broker);
  }

  private void removeSpare(BrokerLocation broker) {
    getSpares(broker.rack()).remove(broker.brokerId());
  }

  private Map<Integer, BrokerLocation> getSpares(String rack) {
    return spareBrokersByRack.computeIfAbsent(rack, _ -> new LinkedHashMap<>());
  }
}
