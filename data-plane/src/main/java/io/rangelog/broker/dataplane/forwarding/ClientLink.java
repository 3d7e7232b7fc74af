package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.channel.Link;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A link from a client, whose channels end at this broker or continue on a {@link
 * ForwardingPeerLink}.
 */
final class ClientLink extends Link {
  /** A client that leaves this many response bytes unread is disconnected. */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private final ForwardingService service;
  private final Hello hello;
  private final Connection connection;
  private final Set<ForwardedChannel> forwardedChannels = new LinkedHashSet<>();

  /** The channels at the last tick plus those opened since, which also bounds the rate of opens. */
  private int recentChannelCount;

  ClientLink(ForwardingService service, Hello hello, Connection connection) {
    super(service.getLoop(), LatencyStage.FORWARDING);
    this.service = service;
    this.hello = hello;
    this.connection = connection;
  }

  /** Without {@code hasPeerBacklog}, no channel retains bytes, and none is visited. */
  void onTick(boolean hasPeerBacklog) {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      fail("the client has not read " + getQueuedBytes() + " bytes of responses");
      return;
    }
    recentChannelCount = getChannelCount();
    scheduleEchoIfDue();
    connection.setRetainedBytes(
        hasPeerBacklog
            ? forwardedChannels.stream().mapToLong(ForwardedChannel::getQueuedBytes).sum()
            : 0);
  }

  @Override
  protected void scheduleFlush() {
    service.getClientPacer().requestFlush(this);
  }

  @Override
  protected long getPeerFlushIntervalNanos() {
    return service.getClientPacer().getIntervalNanos();
  }

  @Override
  protected long getNextHopIntervalNanos() {
    return service.getPeerPacer().getIntervalNanos();
  }

  @Override
  protected int getClientCount() {
    return service.getClientCount();
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    String address = request.getLeaderAddress();
    Integer leaderId = service.findBrokerId(address);
    // Only a registered address is dialled, so a client cannot use a broker as an open proxy.
    if (leaderId == null) {
      refuseChannel(channelId, createFailure("leader_address is not that of a registered broker"));
      return;
    }
    if (recentChannelCount >= service.getMaxChannelsPerClientLink()) {
      refuseChannel(
          channelId,
          createFailure("the link has its limit of " + recentChannelCount + " channels"));
      return;
    }
    recentChannelCount++;
    // The leader checks the token and the cluster ID with which the client has opened this link.
    Hello channelHello =
        hello.toBuilder()
            .clearRequestsProcessId()
            .setClientId(request.getHello().getClientId())
            .setConnectionNumber(request.getHello().getConnectionNumber())
            .build();
    if (leaderId == service.getBrokerId()) {
      service.admitChannel(this, channelId, channelHello);
    } else {
      forwardChannel(channelId, request, leaderId, channelHello);
    }
  }

  private void forwardChannel(
      long channelId, ChannelOpen request, int leaderId, Hello channelHello) {
    String address = request.getLeaderAddress();
    ForwardingPeerLink relayLink = null;
    if (request.getUsesGrid()) {
      relayLink = service.getGrid().findLink(leaderId);
    } else if (request.getAllowsRelay()) {
      relayLink = service.findRelayLink(leaderId, service.getOrConnectPeer(leaderId, address));
    }
    ForwardedChannel channel =
        new ForwardedChannel(
            service,
            this,
            channelId,
            relayLink == null ? service.getOrConnectPeer(leaderId, address) : relayLink);
    if (request.getUsesGrid()) {
      service.getGrid().addChannel(channel, leaderId, relayLink);
    } else if (relayLink != null) {
      service.getRelays().addAttempt(leaderId, relayLink.getBrokerId(), channel::isGranted);
    }
    channel.addToSet(forwardedChannels);
    channel.start(
        ChannelOpen.newBuilder()
            .setLeaderAddress(address)
            .setHello(channelHello)
            .setNeedsRelay(relayLink != null)
            .build());
  }

  /** Only the client times out the link, as on a direct connection. */
  @Override
  protected void onEcho(ChannelBatch.Header header) {}

  @Override
  protected void onLinkClose(Failure failure) {
    service.removeClientLink(this);
  }
}
