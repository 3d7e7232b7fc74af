package io.rangelog.broker.cluster.link;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.Network;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Sends and receives {@link PeerFrame}s. Links are dialled on first use and closed when idle. */
public final class ControlLinks {
  private static final long IDLE_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long IDLE_CHECK_INTERVAL_NANOS = 1_000_000_000;
  private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = 100_000_000;

  /** Receives the events of all links. It is never called from inside {@link #send}. */
  public interface Listener {
    /** Receives a frame of this cluster, or of a broker that has no cluster yet. */
    void onFrame(Sender sender, PeerFrame frame);

    void onLinkChanged(String address, boolean down);

    /** The broker at {@code address}, which this broker dialled, belongs to another cluster. */
    void onForeignCluster(String address, long clusterId);

    /** Returns whether a failed link to {@code address} should not be dialled again for now. */
    default boolean isAbandoned(String address) {
      return false;
    }
  }

  private final LocalBroker local;
  private final Network network;
  private final Listener listener;
  private final Map<String, OutboundLink> outboundLinks = new LinkedHashMap<>();
  private final Set<InboundLink> inboundLinks = new LinkedHashSet<>();
  private final Map<String, CompletableFuture<List<String>>> lookupsByHost = new LinkedHashMap<>();

  public ControlLinks(LocalBroker local, Network network, Listener listener) {
    this.local = local;
    this.network = network;
    this.listener = listener;
    local.getFeatures().addListener(this::closeLinksToOldPeers);
  }

  /** Sends the body of {@code frame} to {@code address}, which may be this broker's own. */
  public void send(String address, PeerFrame.Builder frame) {
    if (address.equals(local.getSender().getAddress())) {
      Sender sender = local.getSender();
      PeerFrame stamped = FrameChannel.stamp(local, frame.build()).build();
      local.getLoop().execute(() -> listener.onFrame(sender, stamped));
    } else {
      outboundLinks
          .computeIfAbsent(address, _ -> new OutboundLink(local, network, listener, address))
          .send(frame.build());
    }
  }

  /** Exchanges the header fields with {@code address}, or finds that its link is down. */
  public void probe(String address) {
    send(address, PeerFrame.newBuilder());
  }

  /** Starts a check of {@code address} on a connection of its own, which affects no link. */
  public ConnectionCheck startCheck(String address, boolean isLarge, long minHandshakeNanos) {
    return new ConnectionCheck(local, createConnector(address), isLarge, minHandshakeNanos);
  }

  public BandwidthCheck startBandwidthCheck(String address, long sentBytes, long requestedBytes) {
    return new BandwidthCheck(local, createConnector(address), sentBytes, requestedBytes);
  }

  Function<ConnectionHandler, Connection> createConnector(String address) {
    return handler ->
        network.connect(local.getLoop(), address, OutboundLink.createHello(local), handler);
  }

  /**
   * Returns whether both addresses are known to name one socket. The first call starts the lookups
   * of their hosts, so the caller must ask again.
   */
  public boolean isSameSocket(String firstAddress, String secondAddress) {
    HostAndPort first = HostAndPort.parse(firstAddress);
    HostAndPort second = HostAndPort.parse(secondAddress);
    return first.equals(second)
        || (first.port() == second.port()
            && !Collections.disjoint(
                pollIpAddresses(first.host()), pollIpAddresses(second.host())));
  }

  private List<String> pollIpAddresses(String host) {
    CompletableFuture<List<String>> lookup =
        lookupsByHost.computeIfAbsent(host, network::resolveHost);
    if (lookup.isDone() && lookup.join().isEmpty()) {
      var _ = lookupsByHost.remove(host);
    }
    return lookup.getNow(List.of());
  }

  /** Returns whether a recently used link was reset or refused, or is silent. */
  public boolean isDown(String address) {
    OutboundLink link = outboundLinks.get(address);
    return link != null && link.isDown();
  }

  /** Returns whether a link was reset or refused, and has not been dialled again yet. */
  public boolean isDisconnected(String address) {
    OutboundLink link = outboundLinks.get(address);
    return link != null && link.isDisconnected();
  }

  public ConnectionHandler accept(Connection connection) {
    InboundLink link = new InboundLink(new FrameChannel(local, connection));
    inboundLinks.add(link);
    return link;
  }

  public void tick() {
    if (local.isIntervalDue(IDLE_CHECK_INTERVAL_NANOS)) {
      closeIdleLinks();
    }
    // A listener may open links.
    List.copyOf(outboundLinks.values()).forEach(OutboundLink::tick);
    if (local.isIntervalDue(ACKNOWLEDGEMENT_INTERVAL_NANOS)) {
      inboundLinks.forEach(InboundLink::acknowledgeFrames);
    }
  }

  /** The previous release would pass on the finalized registry without its feature version. */
  private void closeLinksToOldPeers() {
    outboundLinks.values().stream()
        .filter(OutboundLink::mayHaveOldPeer)
        .forEach(OutboundLink::close);
    closeInboundLinks(link -> link.channel.mayHaveOldPeer());
  }

  private void closeIdleLinks() {
    var iterator = outboundLinks.values().iterator();
    while (iterator.hasNext()) {
      OutboundLink link = iterator.next();
      // The next frame for an abandoned address would dial it through a new link.
      if (link.getIdleNanos() >= IDLE_TIMEOUT_NANOS && !link.isAbandoned()) {
        link.close();
        iterator.remove();
      }
    }
    // The dialling end closes first, so this only removes connections that a partition orphaned.
    closeInboundLinks(
        link -> local.getUptimeNanos() - link.lastFrameNanos >= 2 * IDLE_TIMEOUT_NANOS);
  }

  private void closeInboundLinks(Predicate<InboundLink> filter) {
    for (InboundLink link : inboundLinks.stream().filter(filter).toList()) {
      link.channel.close();
      inboundLinks.remove(link);
    }
  }

  private final class InboundLink implements ConnectionHandler {
    private final FrameChannel channel;
    private long lastFrameNanos = local.getUptimeNanos();
    private boolean hasReceivedFrame;
    private boolean acknowledgementDue;

    InboundLink(FrameChannel channel) {
      this.channel = channel;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      // The handshake may have been accepted just before the finalization.
      if (channel.mayHaveOldPeer()) {
        closeInboundLinks(this::equals);
        return;
      }
      PeerFrame frame = channel.parseFrame(type, payload);
      Sender sender = channel.getPeer();
      boolean first = !hasReceivedFrame;
      hasReceivedFrame = true;
      lastFrameNanos = local.getUptimeNanos();
      acknowledgementDue = true;
      if (first && frame.getRequestedPaddingBytes() > 0) {
        acknowledgementDue = false;
        channel.send(BandwidthCheck.createPaddedFrame(frame.getRequestedPaddingBytes()));
      } else if (first || frame.getBodyCase() == PeerFrame.BodyCase.BODY_NOT_SET) {
        acknowledgeFrames();
      }
      if (local.isForeign(sender)) {
        return;
      }
      OutboundLink reverseLink = first ? outboundLinks.get(sender.getAddress()) : null;
      if (reverseLink != null) {
        reverseLink.onPeerConnected();
      }
      listener.onFrame(sender, frame);
    }

    @Override
    public void onClose(Failure failure) {
      inboundLinks.remove(this);
    }

    void acknowledgeFrames() {
      if (acknowledgementDue) {
        acknowledgementDue = false;
        channel.send(PeerFrame.getDefaultInstance());
      }
    }
  }
}
