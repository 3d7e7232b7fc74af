package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.GroupPlacement;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.protocol.BrokerModes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Places Raft groups on brokers. It starts from the current placement and moves a member only for a
 * strict gain: first in rack spread, then in the balance of memberships. Planning its own result
 * again therefore changes nothing.
 */
public final class RaftGroupPlanner {
  private static final int LARGE_CLUSTER_BROKER_COUNT = 9;
  private static final int LARGE_GROUP_SIZE = 5;
  private static final int SMALL_GROUP_SIZE = 3;

  private final List<Integer> aliveBrokerIds;
  private final Set<Integer> failedBrokerIds;
  private final Set<Integer> leavingBrokerIds = new HashSet<>();
  private final int groupSize;
  private final List<List<Integer>> groups = new ArrayList<>();

  /** The elements of {@code groups} whose members may change. */
  private final List<List<Integer>> movableGroups = new ArrayList<>();

  private final Map<Integer, String> racks = new HashMap<>();
  private final Map<Integer, String> machineIds = new HashMap<>();
  private final Map<Integer, Integer> membershipCounts = new HashMap<>();

  private RaftGroupPlanner(
      ClusterState state,
      List<Integer> aliveIds,
      Set<Integer> failedIds,
      Set<Integer> leaderlessShards) {
    this.failedBrokerIds = failedIds;
    for (Registration broker : state.getBrokersList()) {
      racks.put(broker.getEndpoint().getBrokerId(), broker.getEndpoint().getRack());
      machineIds.put(
          broker.getEndpoint().getBrokerId(), BrokerLocation.fromRegistration(broker).machineId());
      if (BrokerModes.isLeaving(broker.getMode())) {
        leavingBrokerIds.add(broker.getEndpoint().getBrokerId());
      }
    }
    this.aliveBrokerIds = aliveIds.stream().filter(id -> !leavingBrokerIds.contains(id)).toList();
    this.groupSize =
        selectGroupSize(
            racks.keySet().stream()
                .filter(id -> !leavingBrokerIds.contains(id))
                .map(racks::get)
                .toList());
    for (GroupPlacement placement : state.getGroupsList()) {
      int group = ClusterView.ROOT_GROUP + groups.size();
      groups.add(new ArrayList<>(placement.getBrokerIdsList()));
      if (!leaderlessShards.contains(group)) {
        movableGroups.add(groups.getLast());
      }
      placement.getBrokerIdsList().forEach(id -> membershipCounts.merge(id, 1, Integer::sum));
    }
  }

  /**
   * Returns the next placement of each group of {@code state}.
   *
   * @param aliveBrokerIds the brokers that may receive a membership, in ID order
   * @param failedBrokerIds the brokers to replace where a replacement exists
   * @param leaderlessShards the shards that keep their members. Only a leader can change the
   *     voters, and a broker without a leader hint takes the placement for them.
   */
  public static List<GroupPlacement> planGroups(
      ClusterState state,
      List<Integer> aliveBrokerIds,
      Set<Integer> failedBrokerIds,
      Set<Integer> leaderlessShards) {
    RaftGroupPlanner planner =
        new RaftGroupPlanner(state, aliveBrokerIds, failedBrokerIds, leaderlessShards);
    planner.movableGroups.forEach(planner::fillGroup);
    planner.movableGroups.forEach(planner::trimGroup);
    planner.balanceMembers();
    planner.movableGroups.forEach(planner::removeLeavingMembers);
    planner.movableGroups.forEach(planner::shrinkGroup);
    planner.balanceLeaders();
    return planner.groups.stream()
        .map(members -> GroupPlacement.newBuilder().addAllBrokerIds(members).build())
        .toList();
  }

  /** Returns version 1 of the state of a cluster, given its founders in broker ID order. */
  public static ClusterState createInitialState(
      long clusterId, List<Registration> founders, int shardCount) {
    ClusterState unplaced =
        ClusterState.newBuilder()
            .setClusterId(clusterId)
            .setVersion(1)
            .addAllBrokers(founders)
            .addAllGroups(Collections.nCopies(shardCount + 1, GroupPlacement.getDefaultInstance()))
            .build();
    List<Integer> brokerIds =
        founders.stream().map(founder -> founder.getEndpoint().getBrokerId()).toList();
    return unplaced.toBuilder()
        .clearGroups()
        .addAllGroups(planGroups(unplaced, brokerIds, Set.of(), Set.of()))
        .build();
  }

  /**
   * Five members outlast the two failures that stop one range, so that the topic's other ranges
   * keep their metadata. They are used if no rack would hold their majority, and in a large cluster
   * also if one would hold that of three.
   */
  private static int selectGroupSize(Collection<String> brokerRacks) {
    int memberCountWithoutRackMajority =
        brokerRacks.stream()
            .distinct()
            .mapToInt(
                rack -> Math.min(Collections.frequency(brokerRacks, rack), LARGE_GROUP_SIZE / 2))
            .sum();
    return (brokerRacks.size() >= LARGE_CLUSTER_BROKER_COUNT
                && Set.copyOf(brokerRacks).size() < SMALL_GROUP_SIZE)
            || memberCountWithoutRackMajority >= LARGE_GROUP_SIZE
        ? LARGE_GROUP_SIZE
        : SMALL_GROUP_SIZE;
  }

  private void fillGroup(List<Integer> members) {
    while (members.size() < groupSize) {
      Optional<Integer> candidate = findCandidate(members, members);
      if (candidate.isEmpty()) {
        return;
      }
      members.add(candidate.get());
      membershipCounts.merge(candidate.get(), 1, Integer::sum);
    }
  }

  /** After a decommission, five members could leave their majority in one rack. */
  private void trimGroup(List<Integer> members) {
    while (members.size() > groupSize) {
      Integer surplusId =
          Collections.min(
              members.reversed(),
              Comparator.comparing((Integer id) -> !leavingBrokerIds.contains(id))
                  .thenComparing(aliveBrokerIds::contains)
                  .thenComparingInt(id -> -computeCrowding(id, members))
                  .thenComparingInt(id -> -getMembershipCount(id)));
      members.remove(/* element */ surplusId);
      membershipCounts.merge(surplusId, -1, Integer::sum);
    }
  }

  /** Removes those that nobody can replace, if enough live members remain. */
  private void removeLeavingMembers(List<Integer> members) {
    if (members.stream().filter(aliveBrokerIds::contains).count() >= SMALL_GROUP_SIZE) {
      members.removeAll(leavingBrokerIds);
    }
  }

  /**
   * Three live members of four or five tolerate no further fault, but three of three tolerate one.
   */
  private void shrinkGroup(List<Integer> members) {
    List<Integer> failedIds = members.stream().filter(failedBrokerIds::contains).toList();
    int remainingCount = members.size() - failedIds.size();
    if (remainingCount >= SMALL_GROUP_SIZE && remainingCount / 2 < members.size() / 2) {
      members.removeAll(failedIds);
    }
  }

  /**
   * Terminates because each move lowers (failed members, rack and machine skew, membership skew).
   */
  private void balanceMembers() {
    boolean changed = true;
    while (changed) {
      changed = false;
      for (List<Integer> members : movableGroups) {
        changed |= replaceOneMember(members);
      }
    }
  }

  private boolean replaceOneMember(List<Integer> members) {
    // From the end, so that the preferred leader is the last to move.
    for (int index = members.size() - 1; index >= 0; index--) {
      int member = members.get(index);
      List<Integer> others = new ArrayList<>(members);
      others.remove(/* index */ index);
      Integer candidate = findCandidate(members, others).orElse(null);
      if (candidate != null && isGain(member, candidate, others)) {
        members.set(index, candidate);
        membershipCounts.merge(member, -1, Integer::sum);
        membershipCounts.merge(candidate, 1, Integer::sum);
        return true;
      }
    }
    return false;
  }

  private boolean isGain(int member, int candidate, List<Integer> others) {
    int spreadGain = computeCrowding(member, others) - computeCrowding(candidate, others);
    return failedBrokerIds.contains(member)
        || leavingBrokerIds.contains(member)
        || spreadGain > 0
        || (spreadGain == 0 && getMembershipCount(member) > getMembershipCount(candidate) + 1);
  }

  private Optional<Integer> findCandidate(List<Integer> excluded, List<Integer> others) {
    return aliveBrokerIds.stream()
        .filter(id -> !excluded.contains(id))
        .min(
            Comparator.<Integer>comparingInt(id -> computeCrowding(id, others))
                .thenComparingInt(this::getMembershipCount));
  }

  /** Grows with the {@code members} in the broker's rack, and then with those on its machine. */
  private int computeCrowding(int brokerId, List<Integer> members) {
    String rack = racks.getOrDefault(brokerId, "");
    String machineId = machineIds.getOrDefault(brokerId, "");
    int crowding = 0;
    for (int member : members) {
      crowding += rack.equals(racks.get(member)) ? LARGE_GROUP_SIZE + 1 : 0;
      crowding += machineId.equals(machineIds.get(member)) ? 1 : 0;
    }
    return crowding;
  }

  private int getMembershipCount(int brokerId) {
    return membershipCounts.getOrDefault(brokerId, 0);
  }

  private void balanceLeaders() {
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    groups.forEach(members -> leaderCounts.merge(members.getFirst(), 1, Integer::sum));
    Comparator<Integer> byLeaderCount =
        Comparator.comparingInt(id -> leaderCounts.getOrDefault(id, 0));
    boolean changed = true;
    while (changed) {
      changed = false;
      for (List<Integer> members : groups) {
        int leader = members.getFirst();
        int best =
            members.stream().filter(aliveBrokerIds::contains).min(byLeaderCount).orElse(leader);
        int gain = leaderCounts.getOrDefault(leader, 0) - leaderCounts.getOrDefault(best, 0);
        if (best != leader && (gain > 1 || failedBrokerIds.contains(leader))) {
          Collections.swap(members, 0, members.indexOf(best));
          leaderCounts.merge(leader, -1, Integer::sum);
          leaderCounts.merge(best, 1, Integer::sum);
          changed = true;
        }
      }
    }
  }
}
