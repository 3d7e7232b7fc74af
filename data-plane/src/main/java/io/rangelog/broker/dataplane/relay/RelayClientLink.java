package io.rangelog.broker.dataplane.relay;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.channel.ChannelHandler;
import io.rangelog.runtime.channel.Link;
import java.util.function.Consumer;

/**
 * A relay's link from one client. Each of its channels continues on an {@link OutboundRelayLink}.
 */
final class RelayClientLink extends Link {
  /** A client that leaves this many bytes unread is disconnected, and then reads directly. */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  /** A subscription to about 1,500 intervals. A client with more reads directly. */
  private static final int MAX_REQUEST_BYTES = 32 << 10;

  /** A channel holds up to 16 sessions. */
  private static final int MAX_CHANNELS_PER_BROKER = 4;

  /** The two handlers, and their entries in the links' maps. */
  private static final int HEAP_BYTES_PER_CHANNEL = 256;

  private final DeliveryRelay relay;
  private final Hello hello;
  private final Connection connection;

  /** The channels at the last tick plus those opened since, which also bounds the rate of opens. */
  private int recentChannelCount;

  RelayClientLink(DeliveryRelay relay, Hello hello, Connection connection) {
    super(relay.getLoop(), LatencyStage.RELAY);
    this.relay = relay;
    this.hello = hello;
    this.connection = connection;
    attachConnection(connection);
    relay.getLoop().schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  @Override
  protected void scheduleFlush() {
    relay.getPacer().requestFlush(this);
  }

  @Override
  protected int getClientCount() {
    return relay.getClientCount();
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    String address = request.getLeaderAddress();
    // Only a registered address is dialled, so a client cannot use a broker as an open proxy.
    if (!relay.getBrokerAddresses().contains(address)) {
      refuseChannel(channelId, createFailure("leader_address is not that of a registered broker"));
    } else if (recentChannelCount >= MAX_CHANNELS_PER_BROKER * relay.getBrokerAddresses().size()) {
      refuseChannel(
          channelId,
          createFailure("the link has its limit of " + recentChannelCount + " channels"));
    } else if (relay.getOrConnect(address).isFull()) {
      refuseChannel(channelId, createFailure("the source does not read its requests"));
    } else {
      recentChannelCount++;
      // The source checks the token and the cluster ID with which the client has opened this link.
      Hello channelHello =
          hello.toBuilder()
              .setKind(ConnectionKind.CLIENT_CONSUME)
              .setAcceptsCompression(request.getHello().getAcceptsCompression())
              .build();
      new CopiedChannel(channelId, relay.getOrConnect(address))
          .start(ChannelOpen.newBuilder().setLeaderAddress(address).setHello(channelHello).build());
    }
    closeIfQueueIsFull();
  }

  /** Only the client times out the link, as on a direct connection. */
  @Override
  protected void onEcho(ChannelBatch.Header header) {}

  @Override
  protected void onLinkClose(Failure failure) {
    relay.addClients(-1);
  }

  private void onTick() {
    closeIfQueueIsFull();
    if (!isClosed()) {
      recentChannelCount = getChannelCount();
      connection.setStateBytes((long) recentChannelCount * HEAP_BYTES_PER_CHANNEL);
      scheduleEchoIfDue();
      relay.getLoop().schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
    }
  }

  private void closeIfQueueIsFull() {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      fail("the client has not read " + getQueuedBytes() + " bytes of deliveries");
    }
  }

  /** Keeps the order and the numbers of a channel's frames, and closes both hops together. */
  private final class CopiedChannel {
    private final long clientChannelId;
    private final OutboundRelayLink sourceLink;
    private final long sourceChannelId;

    CopiedChannel(long clientChannelId, OutboundRelayLink sourceLink) {
      this.clientChannelId = clientChannelId;
      this.sourceLink = sourceLink;
      this.sourceChannelId = sourceLink.allocateChannelId();
    }

    void start(ChannelOpen request) {
      // A client's own message has no size limit, so it is not copied.
      addChannel(
          clientChannelId,
          new Handler(
              this::copyRequest, _ -> close(createFailure("the client's channel is closed"))));
      sourceLink.openChannel(
          sourceChannelId, request, new Handler(this::copyResponse, this::close));
    }

    private void copyRequest(ChannelBatch batch) {
      if (batch.getLength() > MAX_REQUEST_BYTES) {
        close(
            createFailure(
                "a request has %d bytes; a relay's limit is %d"
                    .formatted(batch.getLength(), MAX_REQUEST_BYTES)));
      } else if (sourceLink.isFull()) {
        close(createFailure("the source does not read its requests"));
      } else {
        sourceLink.copyFrame(sourceChannelId, batch);
      }
    }

    private void copyResponse(ChannelBatch batch) {
      copyFrame(clientChannelId, batch);
      closeIfQueueIsFull();
    }

    private void close(Failure failure) {
      closeChannel(clientChannelId, failure);
      sourceLink.closeChannel(sourceChannelId, failure);
    }
  }

  private record Handler(Consumer<ChannelBatch> frameAction, Consumer<Failure> closeAction)
      implements ChannelHandler {
    @Override
    public void onChannelFrame(ChannelBatch batch) {
      frameAction.accept(batch);
    }

    @Override
    public void onChannelClose(Failure failure) {
      closeAction.accept(failure);
    }
  }
}
