package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.bridge.FrameParser;
import io.rangelog.runtime.bridge.LoopBridge;
import io.rangelog.runtime.channel.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A broker's forwarding links, to clients and to other brokers. All of them run on one loop, which
 * is an I/O loop if the broker has any. The handlers of the channels that end here run on their own
 * loops.
 */
public final class ForwardingService {
  /** There are no ticks without links. */
  static final long TICK_NANOS = 25_000_000;

  /**
   * Clients that change their groups close their channels and reopen them with their next records.
   * The client count decays by this factor per tick, so that this dip does not undo the change.
   */
  private static final double CLIENT_COUNT_DECAY = 0.985;

  /**
   * Batches for a handler's loop wait for the flush interval of this many socket writes, which is a
   * quarter of the policy's unit. An idle broker does not wait.
   */
  private static final double WRITES_PER_WAKE_UP = 1.0 / 16;

  private final EventLoop loop;
  private final SharedHeapBudget heapBudget;
  private final FrameParser channelParser;
  private final Map<EventLoop, LoopBridge> bridgesByHandlerLoop = new LinkedHashMap<>();
  private final Network network;
  private final Hello peerHello;
  private final Function<Hello, Network.Admission> acceptor;
  private final FlushPolicy flushPolicy;
  private final LinkPacer clientPacer;
  private final LinkPacer peerPacer;

  /** The two links to the other racks carry much of the grid's traffic in few writes. */
  private final LinkPacer replicaSetPacer;

  private final Set<ClientLink> clientLinks = new LinkedHashSet<>();
  private final Set<ForwardingPeerLink> peerLinks = new LinkedHashSet<>();

  /** The newest link to each broker, whichever side has connected. New channels use it. */
  private final Map<Integer, ForwardingPeerLink> peerLinksByBrokerId = new HashMap<>();

  private final Set<ForwardedChannel> forwardedChannels = new HashSet<>();
  private final GridRouter grid = new GridRouter(this);
  private final RelaySelector relays;
  private final Map<Integer, String> liveAddressesByBrokerId = new TreeMap<>();
  private Map<String, Integer> brokerIdsByAddress = Map.of();
  private final long processId;
  private boolean tickScheduled;
  private double clientCount;
  private long forwardedFrameCount;
  private long forwardedBytes;

  /**
   * Creates the service of one broker.
   *
   * @param acceptor answers the handshake of a channel, as it does that of a direct connection
   * @param channelParser runs on {@code loop} for the frames of channels that end at this broker
   */
  public ForwardingService(
      EventLoop loop,
      Network network,
      FlushPolicy flushPolicy,
      Hello peerHello,
      Function<Hello, Network.Admission> acceptor,
      FrameParser channelParser,
      SharedHeapBudget heapBudget,
      long processId) {
    this.processId = processId;
    this.channelParser = channelParser;
    this.heapBudget = heapBudget;
    this.loop = loop;
    this.network = network;
    this.peerHello = peerHello;
    this.acceptor = acceptor;
    this.flushPolicy = flushPolicy;
    this.clientPacer = new LinkPacer(loop, flushPolicy);
    this.peerPacer = new LinkPacer(loop, flushPolicy);
    this.replicaSetPacer = new LinkPacer(loop, flushPolicy);
    this.relays = new RelaySelector(loop);
  }

  /** Sets the registered brokers, which are the only destinations that a client may name. */
  public void setBrokers(List<BrokerInfo> brokers) {
    grid.setBrokers(brokers);
    brokerIdsByAddress = new HashMap<>();
    liveAddressesByBrokerId.clear();
    for (BrokerInfo broker : brokers) {
      if (broker.alive() && broker.getBrokerId() != getBrokerId()) {
        liveAddressesByBrokerId.put(broker.getBrokerId(), broker.endpoint().getAddress());
      }
      // A new broker may have the address of one that is gone.
      if (broker.alive() || !brokerIdsByAddress.containsKey(broker.endpoint().getAddress())) {
        brokerIdsByAddress.put(broker.endpoint().getAddress(), broker.getBrokerId());
      }
    }
  }

  public ConnectionHandler acceptClient(Hello hello, Connection connection) {
    ClientLink link = new ClientLink(this, hello, connection);
    link.attachConnection(connection);
    clientLinks.add(link);
    pauseIfBridgeIsFull(link);
    scheduleTick();
    return link;
  }

  public ConnectionHandler acceptPeer(Hello hello, Connection connection) {
    ForwardingPeerLink link = addPeerLink(hello.getSender().getBrokerId());
    link.attachConnection(connection);
    pauseIfBridgeIsFull(link);
    return link;
  }

  public ForwardingStatistics getStatistics() {
    return new ForwardingStatistics(
        forwardedFrameCount,
        forwardedBytes,
        clientLinks.size(),
        clientLinks.stream().mapToInt(Link::getChannelCount).sum());
  }

  EventLoop getLoop() {
    return loop;
  }

  void addQueueingDelay(long delayNanos) {
    flushPolicy.addQueueingDelay(delayNanos, loop.getMonotonicNanos());
  }

  LinkPacer getClientPacer() {
    return clientPacer;
  }

  LinkPacer selectPeerPacer(int brokerId) {
    return grid.isRemoteSetMember(brokerId) ? replicaSetPacer : peerPacer;
  }

  LinkPacer getPeerPacer() {
    return peerPacer;
  }

  /** Returns the channels that have recently ended at this broker, which is one per client. */
  int getClientCount() {
    return (int) clientCount;
  }

  int getBrokerId() {
    return peerHello.getSender().getBrokerId();
  }

  @Nullable Integer findBrokerId(String address) {
    return brokerIdsByAddress.get(address);
  }

  /** A client has one channel per leader, and a second one while it probes a path. */
  int getMaxChannelsPerClientLink() {
    return 2 * brokerIdsByAddress.size();
  }

  ForwardingPeerLink getOrConnectPeer(int brokerId, String address) {
    ForwardingPeerLink link = peerLinksByBrokerId.get(brokerId);
    if (link == null) {
      link = addPeerLink(brokerId);
      link.connect(network, address, peerHello);
      pauseIfBridgeIsFull(link);
    }
    return link;
  }

  GridRouter getGrid() {
    return grid;
  }

  Set<ForwardedChannel> getForwardedChannels() {
    return forwardedChannels;
  }

  RelaySelector getRelays() {
    return relays;
  }

  /**
   * Returns the link through which a new channel goes instead of {@code leaderLink}, or null. A
   * leader that the gossip knows to be alive is reachable from some broker.
   */
  @Nullable ForwardingPeerLink findRelayLink(int leaderId, ForwardingPeerLink leaderLink) {
    if (leaderLink.isOpen() || !liveAddressesByBrokerId.containsKey(leaderId)) {
      return null;
    }
    Integer relayId = relays.findWorkingRelay(leaderId);
    if (relayId == null && leaderLink.isHandshakeOverdue()) {
      relayId = relays.selectRelay(leaderId, liveAddressesByBrokerId.keySet());
    }
    String address = relayId == null ? null : liveAddressesByBrokerId.get(relayId);
    if (relayId == null || address == null) {
      return null;
    }
    ForwardingPeerLink link = getOrConnectPeer(relayId, address);
    // The next attempt finds a new link open.
    return link.isOpen() ? link : null;
  }

  /** Admits a channel that ends at this broker as a produce connection with {@code hello}. */
  void admitChannel(Link link, long channelId, Hello hello) {
    switch (acceptor.apply(hello.toBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).build())) {
      case Network.Accept accept ->
          new LeaderChannel(
                  link,
                  channelId,
                  hello.getMaxVersion(),
                  processId,
                  getOrCreateBridge(accept.loop()))
              .start(accept, channelParser);
      case Network.Refuse refuse -> link.refuseChannel(channelId, refuse.failure());
    }
  }

  void countForwardedFrame(int payloadBytes) {
    forwardedFrameCount++;
    forwardedBytes += payloadBytes;
  }

  void removeClientLink(ClientLink link) {
    clientLinks.remove(link);
  }

  void removePeerLink(int brokerId, ForwardingPeerLink link) {
    peerLinks.remove(link);
    peerLinksByBrokerId.remove(brokerId, link);
  }

  private LoopBridge getOrCreateBridge(EventLoop handlerLoop) {
    return bridgesByHandlerLoop.computeIfAbsent(
        handlerLoop,
        _ -> {
          LoopBridge bridge =
              new LoopBridge(
                  loop,
                  handlerLoop,
                  heapBudget,
                  () -> flushPolicy.getIntervalNanos(WRITES_PER_WAKE_UP));
          bridge.addWindowListener(this::updateReading);
          return bridge;
        });
  }

  /** Credit bounds each channel, but not the sum of all, so a full bridge stops all links. */
  private void updateReading() {
    boolean enabled = !isAnyBridgeFull();
    clientLinks.forEach(link -> link.setReadEnabled(enabled));
    peerLinks.forEach(link -> link.setReadEnabled(enabled));
  }

  private void pauseIfBridgeIsFull(Link link) {
    if (isAnyBridgeFull()) {
      link.setReadEnabled(false);
    }
  }

  private boolean isAnyBridgeFull() {
    return bridgesByHandlerLoop.values().stream().anyMatch(LoopBridge::isFull);
  }

  private ForwardingPeerLink addPeerLink(int brokerId) {
    ForwardingPeerLink link = new ForwardingPeerLink(this, brokerId);
    peerLinks.add(link);
    peerLinksByBrokerId.put(brokerId, link);
    scheduleTick();
    return link;
  }

  private void scheduleTick() {
    if (!tickScheduled && !(clientLinks.isEmpty() && peerLinks.isEmpty())) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::onTick);
    }
  }

  private void onTick() {
    boolean hasPeerBacklog = peerLinks.stream().anyMatch(link -> link.getQueuedBytes() > 0);
    List.copyOf(peerLinks).forEach(ForwardingPeerLink::onTick);
    List.copyOf(clientLinks).forEach(link -> link.onTick(hasPeerBacklog));
    grid.onTick(List.copyOf(peerLinks));
    // A forwarded channel is on two links.
    int channelCount =
        peerLinks.stream().mapToInt(Link::getChannelCount).sum()
            + clientLinks.stream().mapToInt(Link::getChannelCount).sum()
            - 2 * forwardedChannels.size();
    clientCount = Math.max(channelCount, clientCount * CLIENT_COUNT_DECAY);
    tickScheduled = false;
    scheduleTick();
  }
}
