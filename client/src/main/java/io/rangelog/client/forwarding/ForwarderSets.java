package io.rangelog.client.forwarding;

import io.rangelog.client.ForwardingMode;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides each rack's brokers into groups of about the square root of the cluster size. All clients
 * compute the same groups, so a broker needs links only within its group. That is an optimization:
 * any broker forwards to any other.
 *
 * <p>With c clients and groups of g, a broker writes to c/g client links and g broker links. For a
 * rack of r brokers, the rack as one group needs fewer links once c/g exceeds r. With {@link
 * ForwardingMode#ONE_LINK}, all brokers form one group instead, the <i>grid</i>: each needs links
 * only within its rack and its replica set, because a second forwarder passes on the channels to
 * other racks.
 */
final class ForwarderSets {
  /** In a smaller cluster or group, the second hop costs more packets than the first one saves. */
  private static final int MIN_GROUP_SIZE = 3;

  private static final int MIN_BROKER_COUNT = MIN_GROUP_SIZE * MIN_GROUP_SIZE;
  private static final long REFRESH_INTERVAL_NANOS = 30_000_000_000L;

  private final LoopContext context;
  private final ControlClient control;
  private final ForwarderLinks links;
  private final Map<List<String>, ForwarderSet> groupsByMembers = new LinkedHashMap<>();
  private final Map<String, ForwarderSet> groupsByAddress = new HashMap<>();
  private final Set<String> aliveAddresses = new HashSet<>();
  private final Map<String, String> racksByAddress = new HashMap<>();
  private ClusterStatus lastStatus = ClusterStatus.getDefaultInstance();
  private double meanRackSize;
  private boolean hasManyClients;
  private @Nullable ForwarderSet grid;
  private long nanosUntilRefresh;
  private boolean refreshing;

  ForwarderSets(LoopContext context, ControlClient control, ForwarderLinks links) {
    this.context = context;
    this.control = control;
    this.links = links;
  }

  /** Returns the addresses of each group. A broker that is down keeps its group. */
  static List<List<String>> divideBrokers(ClusterStatus status, boolean groupPerRack) {
    int brokerCount = status.getBrokersCount();
    if (brokerCount < MIN_BROKER_COUNT) {
      return List.of();
    }
    Map<String, List<String>> addressesByRack = new TreeMap<>();
    status.getBrokersList().stream()
        .map(ClusterStatus.Broker::getEndpoint)
        .sorted(Comparator.comparingInt(BrokerEndpoint::getBrokerId))
        .forEach(
            endpoint ->
                addressesByRack
                    .computeIfAbsent(endpoint.getRack(), rack -> new ArrayList<>())
                    .add(endpoint.getAddress()));
    List<List<String>> groups = new ArrayList<>();
    for (List<String> addresses : addressesByRack.values()) {
      int rackSize = addresses.size();
      int groupCount =
          Math.min(
              rackSize / MIN_GROUP_SIZE,
              groupPerRack ? 1 : Math.max(1, (int) Math.round(rackSize / Math.sqrt(brokerCount))));
      for (int i = 0; i < groupCount; i++) {
        groups.add(addresses.subList(i * rackSize / groupCount, (i + 1) * rackSize / groupCount));
      }
    }
    return groups;
  }

  /** Returns null unless groups reduce the connections of a client with that many leaders. */
  @Nullable ForwarderSet findGroup(String address, int leaderCount) {
    if (leaderCount > MIN_GROUP_SIZE && nanosUntilRefresh <= 0 && !refreshing) {
      refreshing = true;
      control.sendRequest(
          ControlRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
          response -> applyStatus(response.getClusterStatus()),
          error -> endRefresh());
    }
    ForwarderSet group = leaderCount > groupsByMembers.size() ? groupsByAddress.get(address) : null;
    if (group != null && Collections.disjoint(aliveAddresses, group.getAddresses())) {
      // The group has a leader, so its rack has probably returned since the last refresh.
      aliveAddresses.addAll(group.getAddresses());
    }
    return group;
  }

  /** Returns a group in another rack than {@code address}, or null if none is known. */
  @Nullable ForwarderSet selectGroupInOtherRack(String address) {
    String rack = racksByAddress.get(address);
    List<ForwarderSet> candidates = new ArrayList<>();
    groupsByMembers.forEach(
        (members, group) -> {
          if (group != grid && !Objects.equals(racksByAddress.get(members.get(0)), rack)) {
            candidates.add(group);
          }
        });
    return candidates.isEmpty()
        ? null
        : candidates.get(context.loop().getRandom().nextInt(candidates.size()));
  }

  void onTick() {
    nanosUntilRefresh -= Ticker.INTERVAL_NANOS;
    long meanCostNanos =
        (long)
            groupsByMembers.values().stream()
                .mapToLong(ForwarderSet::getForwarderCostNanos)
                .filter(costNanos -> costNanos > 0)
                .average()
                .orElse(0);
    groupsByMembers.values().forEach(group -> group.onTick(meanCostNanos));
    reviewGroupSize();
  }

  /** The reported counts depend neither on the group size nor on the choice of forwarders. */
  private void reviewGroupSize() {
    int clientCountSum = 0;
    int reportCount = 0;
    for (ForwarderSet group : groupsByMembers.values()) {
      clientCountSum += group.getForwarderClientCount();
      reportCount += group.getForwarderClientCount() > 0 ? 1 : 0;
    }
    double threshold =
        (hasManyClients ? 1.5 : 2) * meanRackSize * Math.sqrt(lastStatus.getBrokersCount());
    boolean isAboveThreshold = clientCountSum > threshold * reportCount;
    if (2 * reportCount > groupsByMembers.size() && isAboveThreshold != hasManyClients) {
      hasManyClients = isAboveThreshold;
      updateGroups();
    }
  }

  private void applyStatus(ClusterStatus status) {
    endRefresh();
    aliveAddresses.clear();
    racksByAddress.clear();
    for (ClusterStatus.Broker broker : status.getBrokersList()) {
      racksByAddress.put(broker.getEndpoint().getAddress(), broker.getEndpoint().getRack());
      if (broker.getAlive()) {
        aliveAddresses.add(broker.getEndpoint().getAddress());
      }
    }
    lastStatus = status;
    meanRackSize =
        (double) status.getBrokersCount() / new HashSet<>(racksByAddress.values()).size();
    updateGroups();
    groupsByMembers.values().forEach(ForwarderSet::replaceStandby);
  }

  private void updateGroups() {
    boolean usesGrid = selectsGrid();
    List<List<String>> memberLists =
        usesGrid
            ? List.of(racksByAddress.keySet().stream().sorted().toList())
            : divideBrokers(lastStatus, /* groupPerRack= */ hasManyClients);
    groupsByMembers.keySet().retainAll(memberLists);
    groupsByAddress.clear();
    for (List<String> members : memberLists) {
      ForwarderSet group = groupsByMembers.computeIfAbsent(members, this::createGroup);
      members.forEach(address -> groupsByAddress.put(address, group));
    }
    grid = usesGrid ? groupsByMembers.get(memberLists.get(0)) : null;
  }

  /** Until an upgrade is finalized, a forwarder may be one that would link to every leader. */
  private boolean selectsGrid() {
    return context.config().forwardingMode() == ForwardingMode.ONE_LINK
        && lastStatus.getBrokersCount() >= MIN_BROKER_COUNT
        && Arrays.stream(FeatureVersion.values())
            .filter(version -> !version.isAtLeast(FeatureVersion.V0_5))
            .noneMatch(version -> version.getRelease().equals(lastStatus.getFeatureVersion()));
  }

  boolean isGridLink(ForwarderLink link) {
    return grid != null && grid.isForwarder(link);
  }

  private void endRefresh() {
    refreshing = false;
    nanosUntilRefresh = REFRESH_INTERVAL_NANOS;
  }

  private ForwarderSet createGroup(List<String> members) {
    return new ForwarderSet(
        links,
        context.loop(),
        members,
        address -> aliveAddresses.contains(address) && !context.brokers().isSuspected(address),
        address -> racksByAddress.getOrDefault(address, ""));
  }
}
