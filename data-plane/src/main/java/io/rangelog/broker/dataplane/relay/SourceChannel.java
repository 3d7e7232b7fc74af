package io.rangelog.broker.dataplane.relay;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.ChannelEndpoint;
import io.rangelog.runtime.channel.Link;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The source's end of a relayed channel, which its handler uses like a direct connection. */
final class SourceChannel extends ChannelEndpoint {
  /** The channel, and a few sessions before they subscribe. */
  private static final long BASE_STATE_BYTES = 4 << 10;

  /** Keeps one channel from taking the room of all others. */
  private static final long MAX_STATE_BYTES = 512 << 10;

  private final InboundRelayLink link;
  private final int clientWireVersion;
  private @Nullable ConnectionHandler handler;
  private long stateBytes;

  /** The link's sent bytes after this channel's last frame. */
  private long lastFrameEndBytes;

  private boolean ended;

  SourceChannel(InboundRelayLink link, long channelId, int clientWireVersion) {
    super(link, channelId);
    this.link = link;
    this.clientWireVersion = clientWireVersion;
  }

  /** An empty CREDIT frame tells the client that the channel is open. */
  void start(Network.Accept accept) {
    link.addChannel(getChannelId(), this);
    setStateBytes(0);
    if (!ended) {
      send(FrameType.CREDIT, Credit.getDefaultInstance());
      handler = accept.handlerFactory().apply(this);
      handler.onOpen();
    }
  }

  @Override
  public int getWireVersion() {
    return Math.min(clientWireVersion, link.getWireVersion());
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    if (!ended && link.tryAddFrame(length)) {
      lastFrameEndBytes = link.getSentBytes();
      super.send(type, array, offset, length);
    }
  }

  /** Leaves out what follows this channel's last frame, so an idle one still sends heartbeats. */
  @Override
  public long getQueuedBytes() {
    return Math.max(0, link.getQueuedBytes() - (link.getSentBytes() - lastFrameEndBytes));
  }

  @Override
  public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    link.notifyWhenDrained(maxQueuedBytes, callback);
  }

  @Override
  public void setStateBytes(long sizeBytes) {
    if (ended) {
      return;
    }
    long addedBytes = BASE_STATE_BYTES + sizeBytes - stateBytes;
    stateBytes += addedBytes;
    boolean fits = link.getSource().addStateBytes(addedBytes) && stateBytes <= MAX_STATE_BYTES;
    if (!fits && addedBytes > 0) {
      Failure failure =
          Link.createFailure(
              "the source has no room for %d bytes of relayed subscriptions".formatted(stateBytes));
      link.closeChannel(getChannelId(), failure);
      markEnded();
      link.getLoop().execute(() -> notifyClose(failure));
    }
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    throw new UnsupportedOperationException("a consume connection is limited by credit instead");
  }

  @Override
  public void close() {
    markEnded();
    handler = null;
    super.close();
  }

  @Override
  public void onChannelClose(Failure failure) {
    markEnded();
    notifyClose(failure);
  }

  @Override
  protected void handleFrame(ChannelBatch batch) {
    Objects.requireNonNull(handler).onFrame(batch.getType(), batch.copyPayload());
  }

  private void markEnded() {
    ended = true;
    link.getSource().addStateBytes(-stateBytes);
    stateBytes = 0;
  }

  private void notifyClose(Failure failure) {
    ConnectionHandler closedHandler = handler;
    handler = null;
    if (closedHandler != null) {
      closedHandler.onClose(failure);
    }
  }
}
