package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Routes the channels of clients that have only one forwarder. The brokers form a grid of racks and
 * replica sets. A channel to another rack passes its <i>second forwarder</i>, the member of the
 * leader's set in this broker's rack, so a broker needs links only within its rack and its set.
 *
 * <p>Channels bypass a second forwarder that is down, silent or far slower than the other peers.
 * Their clients are asked to reopen them, both to leave it and to return to it.
 */
final class GridRouter {
  /** A broker holds an echo for up to 100 ms, and then until its next flush. */
  private static final long LATE_ECHO_NANOS = 150_000_000;

  /** A peer must be this much slower than the median, so that a general overload moves nothing. */
  private static final int MIN_SLOWDOWN = 4;

  private static final long MIN_SLOW_ROUND_TRIP_NANOS = 25_000_000;

  /** Slow ticks must outnumber the others by this count, which is half a second. */
  private static final int MIN_SLOW_TICK_COUNT = 20;

  /** A bypassed broker is checked once per second, and used again after several good checks. */
  private static final int TICKS_PER_CHECK = 40;

  private static final int MIN_GOOD_CHECK_COUNT = 5;

  private static final class Bypass {
    final Set<ForwardedChannel> channels = new LinkedHashSet<>();
    int goodCheckCount;
  }

  private final ForwardingService service;
  private final Map<Integer, BrokerInfo> brokersById = new HashMap<>();
  private final Map<Integer, BrokerInfo> secondForwardersByLeaderId = new HashMap<>();
  private final Map<Integer, Bypass> bypassesByBrokerId = new TreeMap<>();
  private final Set<Integer> remoteSetMemberIds = new HashSet<>();
  private int tickCount;

  GridRouter(ForwardingService service) {
    this.service = service;
  }

  void setBrokers(List<BrokerInfo> brokers) {
    brokersById.clear();
    remoteSetMemberIds.clear();
    secondForwardersByLeaderId.clear();
    brokers.forEach(broker -> brokersById.put(broker.getBrokerId(), broker));
    bypassesByBrokerId.keySet().retainAll(brokersById.keySet());
    BrokerInfo self = brokersById.get(service.getBrokerId());
    for (BrokerInfo leader : brokers) {
      if (self == null || isInRackOf(self, leader)) {
        continue;
      }
      if (self.replicaSets().areInOneSet(self.getBrokerId(), leader.getBrokerId())) {
        remoteSetMemberIds.add(leader.getBrokerId());
      } else {
        self.replicaSets().getSetsOfBroker(leader.getBrokerId()).stream()
            .flatMap(set -> set.brokerIds().stream())
            .map(brokersById::get)
            .filter(member -> member != null && isInRackOf(self, member))
            .findFirst()
            .ifPresent(member -> secondForwardersByLeaderId.put(leader.getBrokerId(), member));
      }
    }
  }

  /** Returns whether {@code brokerId} is in a replica set of this broker, but in another rack. */
  boolean isRemoteSetMember(int brokerId) {
    return remoteSetMemberIds.contains(brokerId);
  }

  /** Returns the link to the second forwarder of a new channel, or null if it takes none. */
  @Nullable ForwardingPeerLink findLink(int leaderId) {
    BrokerInfo forwarder = secondForwardersByLeaderId.get(leaderId);
    if (forwarder != null && !forwarder.alive()) {
      startBypass(forwarder.getBrokerId());
    }
    return forwarder == null || bypassesByBrokerId.containsKey(forwarder.getBrokerId())
        ? null
        : connectToBroker(forwarder.endpoint());
  }

  /** Tracks a channel for which {@link #findLink} has just returned {@code link}. */
  void addChannel(ForwardedChannel channel, int leaderId, @Nullable ForwardingPeerLink link) {
    BrokerInfo forwarder = secondForwardersByLeaderId.get(leaderId);
    if (link != null) {
      channel.addToSet(link.getGridChannels());
    } else if (forwarder != null) {
      channel.addToSet(startBypass(forwarder.getBrokerId()).channels);
    }
  }

  void onTick(Collection<ForwardingPeerLink> links) {
    if (bypassesByBrokerId.isEmpty()
        && links.stream().allMatch(link -> link.getGridChannels().isEmpty())) {
      return;
    }
    long[] delaysNanos =
        links.stream()
            .filter(ForwardingPeerLink::isOpen)
            .mapToLong(ForwardingPeerLink::getDelayNanos)
            .sorted()
            .toArray();
    long toleratedNanos =
        (delaysNanos.length == 0 ? 0 : MIN_SLOWDOWN * delaysNanos[(delaysNanos.length - 1) / 2])
            + service.getLoop().getTimeoutExtensionNanos();
    links.forEach(link -> checkLink(link, toleratedNanos));
    if (++tickCount % TICKS_PER_CHECK == 0) {
      List.copyOf(bypassesByBrokerId.keySet()).forEach(this::checkBypass);
    }
  }

  /** Makes the clients reopen the channels that {@code link} carries to a second forwarder. */
  void leaveLink(ForwardingPeerLink link, boolean closesChannels) {
    if (link.getGridChannels().isEmpty()) {
      return;
    }
    startBypass(link.getBrokerId());
    for (ForwardedChannel channel : List.copyOf(link.getGridChannels())) {
      channel.requestReopen();
      if (closesChannels) {
        channel.close(
            ForwardingPeerLink.createFailure("broker " + link.getBrokerId() + " does not answer"));
      }
    }
  }

  private void checkLink(ForwardingPeerLink link, long toleratedNanos) {
    long lateNanos =
        LATE_ECHO_NANOS + 2 * service.getPeerPacer().getIntervalNanos() + toleratedNanos;
    boolean isLate = link.isOpen() ? link.getSilentNanos() > lateNanos : link.isHandshakeOverdue();
    boolean isSlow =
        link.getEchoes().getRoundTripNanos() > MIN_SLOW_ROUND_TRIP_NANOS + toleratedNanos;
    link.slowTickCount =
        Math.clamp(link.slowTickCount + (isSlow || isLate ? 1 : -1), 0, MIN_SLOW_TICK_COUNT);
    if (isLate || link.slowTickCount == MIN_SLOW_TICK_COUNT) {
      leaveLink(link, /* closesChannels= */ isLate);
    }
  }

  private void checkBypass(int brokerId) {
    Bypass bypass = startBypass(brokerId);
    BrokerInfo broker = brokersById.get(brokerId);
    ForwardingPeerLink link =
        broker != null && broker.alive() ? connectToBroker(broker.endpoint()) : null;
    boolean isGood = link != null && link.isOpen() && link.slowTickCount == 0;
    bypass.goodCheckCount = isGood ? bypass.goodCheckCount + 1 : 0;
    if (bypass.goodCheckCount == MIN_GOOD_CHECK_COUNT) {
      bypassesByBrokerId.remove(brokerId);
      bypass.channels.forEach(ForwardedChannel::requestReopen);
    }
  }

  private Bypass startBypass(int brokerId) {
    return bypassesByBrokerId.computeIfAbsent(brokerId, _ -> new Bypass());
  }

  private ForwardingPeerLink connectToBroker(BrokerEndpoint endpoint) {
    return service.getOrConnectPeer(endpoint.getBrokerId(), endpoint.getAddress());
  }

  private static boolean isInRackOf(BrokerInfo broker, BrokerInfo other) {
    return other.endpoint().getRack().equals(broker.endpoint().getRack());
  }
}
