package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The path to each leader that a client uses, and the links and groups that the paths share. */
public final class LeaderPaths {
  private final LoopContext context;
  private final ForwarderLinks links;
  private final ForwarderSets groups;
  private final Map<String, LeaderPath> pathsByAddress = new LinkedHashMap<>();

  /** {@code dispatchTask} runs before each paced flush, so that it includes the newest records. */
  public LeaderPaths(LoopContext context, ControlClient control, Runnable dispatchTask) {
    this.context = context;
    this.links = new ForwarderLinks(context, dispatchTask);
    this.groups = new ForwarderSets(context, control, links);
  }

  public LeaderPath getOrCreatePath(String leaderAddress) {
    return pathsByAddress.computeIfAbsent(
        leaderAddress,
        address ->
            new LeaderPath(context, this, address, new ForwarderSearch(context, links, address)));
  }

  /** Returns the shortest flush interval of any connection, which is 0 for a direct one. */
  public long computeMinFlushIntervalNanos() {
    return pathsByAddress.values().stream()
        .filter(LeaderPath::hasConnection)
        .mapToLong(LeaderPath::getFlushIntervalNanos)
        .min()
        .orElse(0);
  }

  public void onTick() {
    groups.onTick();
    links.onTick();
    List.copyOf(pathsByAddress.values()).forEach(LeaderPath::onTick);
    pathsByAddress.values().removeIf(LeaderPath::isExpired);
  }

  /** Must follow the close of all produce connections. */
  public void close() {
    links.close();
  }

  /** Returns whether the client has several busy paths, and all of them are slow. */
  boolean areAllPathsSlow() {
    List<LeaderPath> busyPaths =
        pathsByAddress.values().stream().filter(LeaderPath::isBusy).toList();
    return busyPaths.size() > 1 && busyPaths.stream().allMatch(LeaderPath::isSlow);
  }

  /** Returns null if the client should reach the leader directly. */
  @Nullable ForwarderLink findIngressLink(String leaderAddress) {
    ForwarderSet group = groups.findGroup(leaderAddress, pathsByAddress.size());
    return group == null ? null : group.getOrConnectForwarder();
  }

  /**
   * Returns a link to another rack or, failing that, to any other broker that the client knows. It
   * adds the forwarder to {@code triedAddresses}, and repeats none until it has tried them all.
   */
  @Nullable ForwarderLink selectFallbackLink(String leaderAddress, Set<String> triedAddresses) {
    ForwarderSet group = groups.selectGroupInOtherRack(leaderAddress);
    ForwarderLink link = group == null ? null : group.getOrConnectForwarder();
    if (link != null && triedAddresses.add(link.getAddress())) {
      return link;
    }
    triedAddresses.add(leaderAddress);
    String address = context.brokers().selectAddress(triedAddresses);
    if (triedAddresses.contains(address)) {
      triedAddresses.clear();
      address = context.brokers().selectAddress(Set.of(leaderAddress));
    }
    triedAddresses.add(address);
    return address.equals(leaderAddress) ? null : links.getOrConnect(address);
  }
}
