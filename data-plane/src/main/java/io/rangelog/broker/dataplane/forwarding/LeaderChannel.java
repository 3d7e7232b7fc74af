package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.bridge.FrameParser;
import io.rangelog.runtime.bridge.LoopBridge;
import io.rangelog.runtime.channel.ChannelCredit;
import io.rangelog.runtime.channel.ChannelEndpoint;
import io.rangelog.runtime.channel.Link;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of a channel, which its handler uses like a direct connection. Credit returns
 * when the handler has routed or rejected a request, not when it commits, so a stream without a
 * quorum holds none. Where a direct connection would stop reading, this withholds the credit.
 *
 * <p>The handler may run on another loop. Credit and the answers to heartbeats then wait for that
 * loop, so a client sees when it hangs.
 */
final class LeaderChannel extends ChannelEndpoint {
  private static final long WINDOW_BYTES = 256 << 10;
  private static final long MIN_GRANT_BYTES = WINDOW_BYTES / 4;
  private static final byte[] EMPTY_PAYLOAD = {};

  private final ChannelCredit credit = new ChannelCredit();
  private final int clientWireVersion;
  private final long processId;
  private final LoopBridge bridge;
  private @Nullable ConnectionHandler handler;

  /** The charged bytes that the handler is not known to have processed. */
  private long unprocessedBytes;

  /** The part of {@link #unprocessedBytes} for which no call of the bridge waits yet. */
  private long unawaitedBytes;

  private boolean readEnabled = true;

  LeaderChannel(
      Link link, long channelId, int clientWireVersion, long processId, LoopBridge bridge) {
    super(link, channelId);
    this.bridge = bridge;
    this.clientWireVersion = clientWireVersion;
    this.processId = processId;
  }

  /** Returns the highest version of the client, the forwarder and this broker together. */
  @Override
  public int getWireVersion() {
    return Math.min(clientWireVersion, getLink().getWireVersion());
  }

  /** Grants the first credit, unless the new handler closes the channel. */
  void start(Network.Accept accept, FrameParser parser) {
    getLink().addChannel(getChannelId(), this);
    unprocessedBytes = WINDOW_BYTES;
    unawaitedBytes = WINDOW_BYTES;
    handler = bridge.acceptConnection(this, parser, accept.handlerFactory());
    handler.onOpen();
    grantCreditAfterHandler();
  }

  /** Drops the handler's periodic heartbeats, since an idle channel sends nothing. */
  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    if (type != FrameType.HEARTBEAT) {
      super.send(type, array, offset, length);
    }
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    grantCredit();
  }

  @Override
  public void reportMalformedFrame(FrameType type, byte[] payload, MalformedDataException error) {
    getLink()
        .closeChannel(getChannelId(), Link.createFailure("malformed frame: " + error.getMessage()));
  }

  @Override
  public void onChannelClose(Failure failure) {
    Objects.requireNonNull(handler).onClose(failure);
  }

  @Override
  protected void handleFrame(ChannelBatch batch) {
    credit.chargeFrame(batch.getLength());
    credit.checkOverdraft();
    unprocessedBytes += batch.getLength() + ChannelCredit.FRAME_OVERHEAD_BYTES;
    unawaitedBytes += batch.getLength() + ChannelCredit.FRAME_OVERHEAD_BYTES;
    if (batch.getType() == FrameType.HEARTBEAT) {
      // The client waits for an answer, and asks whether the whole path still works.
      bridge.runAfterHandlers(() -> super.send(FrameType.HEARTBEAT, EMPTY_PAYLOAD, 0, 0));
    } else {
      Objects.requireNonNull(handler).onFrame(batch.getType(), batch.copyPayload());
    }
    if (unawaitedBytes >= MIN_GRANT_BYTES) {
      grantCreditAfterHandler();
    }
  }

  private void grantCreditAfterHandler() {
    long awaitedBytes = unawaitedBytes;
    unawaitedBytes = 0;
    bridge.runAfterHandlers(
        () -> {
          unprocessedBytes -= awaitedBytes;
          grantCredit();
        });
  }

  private void grantCredit() {
    long usedBytes = WINDOW_BYTES - credit.getRemainingBytes() - unprocessedBytes;
    if (readEnabled && usedBytes >= MIN_GRANT_BYTES) {
      Credit.Builder grant = Credit.newBuilder().setSizeBytes(usedBytes);
      if (!credit.isGranted()) {
        grant.setProcessId(processId);
        if (getWireVersion() >= WireVersion.V0_5) {
          grant.setWireVersion(getWireVersion());
        }
      }
      credit.addBytes(usedBytes);
      send(FrameType.CREDIT, grant.build());
    }
  }
}
