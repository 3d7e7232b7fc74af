package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The path to each leader that a client uses, and the links and groups that the paths share. */
public final class LeaderPaths {
  private static final int POLLS_PER_FLUSH = 4;

  /** A poll that precedes its link's next flush, whose interval varies, would cost a wake-up. */
  private static final int POLL_MARGIN_DIVISOR = 16;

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

  /**
   * Returns how often the client must hand its buffered records to their connections, which is 0 if
   * one is direct. A link collects them when it flushes, so polls only start idle links. If all
   * paths share one link, its next flush is the only time at which a record can leave.
   */
  public long computePollIntervalNanos() {
    long minNanos = Long.MAX_VALUE;
    ForwarderLink firstLink = null;
    boolean hasOneLink = true;
    for (LeaderPath path : pathsByAddress.values()) {
      if (path.hasConnection()) {
        ForwarderLink link = path.getLink();
        if (link == null) {
          return 0;
        }
        firstLink = firstLink == null ? link : firstLink;
        hasOneLink &= link == firstLink;
        minNanos = Math.min(minNanos, link.getFlushIntervalNanos());
      }
    }
    if (firstLink == null) {
      return 0;
    }
    return hasOneLink ? minNanos + minNanos / POLL_MARGIN_DIVISOR : minNanos / POLLS_PER_FLUSH;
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

  /** Returns false if the client has other busy paths, and none has a clearly shorter delay. */
  boolean mayHaveFasterPath(LeaderPath slowPath, LongPredicate isClearlyFaster) {
    List<LeaderPath> otherPaths =
        pathsByAddress.values().stream().filter(path -> path != slowPath && path.isBusy()).toList();
    return otherPaths.isEmpty()
        || otherPaths.stream()
            .mapToLong(LeaderPath::getAcknowledgementDelayNanos)
            .anyMatch(isClearlyFaster);
  }

  boolean isGridLink(ForwarderLink link) {
    return groups.isGridLink(link);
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
