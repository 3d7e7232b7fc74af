package io.rangelog.client.common;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.ChannelEndpoint;
import io.rangelog.runtime.channel.Link;
import java.util.function.Function;

/**
 * A client's link to a relay. As a {@link Network}, it opens consume connections as its channels.
 * It times out sooner than they do, so that a paused relay makes the client suspect no source.
 */
public final class RelayLink extends Link implements Network, Ticker.Listener {
  private static final Hello HELLO =
      Hello.newBuilder()
          .setKind(ConnectionKind.CLIENT_DELIVERY_RELAY)
          .setMinVersion(WireVersion.V0_5)
          .build();

  /** A session may have been silent for a heartbeat interval before the relay paused. */
  private static final long HEAD_START_NANOS = 2 * Ticker.INTERVAL_NANOS;

  /** An idle link is probed at its second silent tick, and needs the third for the answer. */
  private static final long MIN_TIMEOUT_NANOS = 3 * Ticker.INTERVAL_NANOS;

  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_UNUSED_TICK_COUNT = 8;

  private final LoopContext context;
  private final String address;
  private final CoalescedTask flushTask;
  private int handshakeTickCount;
  private int silentTickCount;
  private int unechoedTickCount;
  private int unusedTickCount;
  private int relayClientCount;

  public RelayLink(LoopContext context, String address) {
    super(context.loop(), /* stage= */ null);
    this.context = context;
    this.address = address;
    this.flushTask = new CoalescedTask(context.loop(), this::flushScheduledBatch);
    connect(context.network(), address, HELLO);
    context.ticker().addListener(this);
  }

  public String getAddress() {
    return address;
  }

  /** Returns the count of clients that the relay has last reported, or 0. */
  public int getRelayClientCount() {
    return relayClientCount;
  }

  /** Returns whether the link has closed for another reason than that it was unused. */
  public boolean hasFailed() {
    return isClosed() && unusedTickCount <= MAX_UNUSED_TICK_COUNT;
  }

  @Override
  public Connection connect(
      EventLoop loop, String sourceAddress, Hello hello, ConnectionHandler handler) {
    Channel channel = new Channel(handler);
    openChannel(
        channel.getChannelId(),
        ChannelOpen.newBuilder().setLeaderAddress(sourceAddress).setHello(hello).build(),
        channel);
    return channel;
  }

  @Override
  public void listen(String listenAddress, Function<Hello, Admission> acceptor) {
    throw new UnsupportedOperationException("only the client opens channels");
  }

  @Override
  public void onTick() {
    unusedTickCount = getChannelCount() > 0 ? 0 : unusedTickCount + 1;
    if (unusedTickCount > MAX_UNUSED_TICK_COUNT) {
      fail("the link has no channels");
    } else if (isOpen()) {
      checkLiveness();
    } else if (context.exceedsSilenceTimeout(++handshakeTickCount, /* open= */ false)) {
      fail("the relay does not answer the handshake");
    }
  }

  private void checkLiveness() {
    unechoedTickCount = getEchoes().isAwaitingEcho() ? unechoedTickCount + 1 : 0;
    long timeoutNanos =
        Math.max(context.config().silenceTimeout().toNanos() - HEAD_START_NANOS, MIN_TIMEOUT_NANOS)
            + context.loop().getTimeoutExtensionNanos();
    if (++silentTickCount * Ticker.INTERVAL_NANOS >= timeoutNanos
        || context.exceedsSilenceTimeout(unechoedTickCount, /* open= */ true)) {
      fail("the relay does not answer");
    } else {
      sendProbeIfIdle(/* minIdleNanos= */ silentTickCount > 1 ? 0 : PROBE_INTERVAL_NANOS);
      scheduleEchoIfDue();
    }
  }

  @Override
  protected void scheduleFlush() {
    flushTask.request();
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    throw new MalformedDataException("a relay may not open channel " + channelId);
  }

  @Override
  protected void onEcho(ChannelBatch.Header header) {
    relayClientCount = header.clientCount();
    onProgress();
  }

  @Override
  protected void onProgress() {
    silentTickCount = 0;
    unechoedTickCount = 0;
  }

  @Override
  protected void onLinkClose(Failure failure) {
    context.ticker().removeListener(this);
  }

  /** The client's end of a channel. It opens with the source's first CREDIT frame. */
  private final class Channel extends ChannelEndpoint {
    private final ConnectionHandler handler;
    private boolean isAccepted;

    Channel(ConnectionHandler handler) {
      super(RelayLink.this, allocateChannelId());
      this.handler = handler;
    }

    /** No older broker is a relay or its source. */
    @Override
    public int getWireVersion() {
      return WireVersion.V0_5;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      throw new UnsupportedOperationException("a consume connection is limited by credit instead");
    }

    @Override
    public void onChannelClose(Failure failure) {
      handler.onClose(createFailure("relay " + address + ": " + failure.getMessage()));
    }

    @Override
    protected void handleFrame(ChannelBatch batch) {
      silentTickCount = 0;
      if (isAccepted) {
        handler.onFrame(batch.getType(), batch.copyPayload());
      } else if (batch.getType() == FrameType.CREDIT) {
        isAccepted = true;
        handler.onOpen();
      } else {
        throw new MalformedDataException(batch.getType() + " precedes the channel's CREDIT");
      }
    }
  }
}
