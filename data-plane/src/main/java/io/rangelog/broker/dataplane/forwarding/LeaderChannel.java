package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.ChannelCredit;
import io.rangelog.runtime.channel.ChannelEndpoint;
import io.rangelog.runtime.channel.Link;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of a channel, which its handler uses like a direct connection. Credit returns
 * when the handler has routed or rejected a request, not when it commits, so a stream without a
 * quorum holds none. Where a direct connection would stop reading, this withholds the credit.
 */
final class LeaderChannel extends ChannelEndpoint {
  private static final long WINDOW_BYTES = 256 << 10;
  private static final long MIN_GRANT_BYTES = WINDOW_BYTES / 4;

  private final ChannelCredit credit = new ChannelCredit();
  private final int clientWireVersion;
  private final long processId;
  private @Nullable ConnectionHandler handler;
  private boolean readEnabled = true;

  LeaderChannel(Link link, long channelId, int clientWireVersion, long processId) {
    super(link, channelId);
    this.clientWireVersion = clientWireVersion;
    this.processId = processId;
  }

  /** Returns the highest version of the client, the forwarder and this broker together. */
  @Override
  public int getWireVersion() {
    return Math.min(clientWireVersion, getLink().getWireVersion());
  }

  /** Grants the first credit, unless the new handler closes the channel. */
  void start(Network.Accept accept) {
    getLink().addChannel(getChannelId(), this);
    handler = accept.handlerFactory().apply(this);
    handler.onOpen();
    grantCredit();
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
  public void onChannelClose(Failure failure) {
    Objects.requireNonNull(handler).onClose(failure);
  }

  @Override
  protected void handleFrame(ChannelBatch batch) {
    credit.chargeFrame(batch.getLength());
    credit.checkOverdraft();
    if (batch.getType() == FrameType.HEARTBEAT) {
      // The client waits for an answer, and asks whether the whole path still works.
      super.send(FrameType.HEARTBEAT, batch.getArray(), 0, 0);
    } else {
      Objects.requireNonNull(handler).onFrame(batch.getType(), batch.copyPayload());
    }
    grantCredit();
  }

  private void grantCredit() {
    long usedBytes = WINDOW_BYTES - credit.getRemainingBytes();
    if (readEnabled && usedBytes >= MIN_GRANT_BYTES) {
      Credit.Builder grant = Credit.newBuilder().setSizeBytes(usedBytes);
      if (!credit.isGranted()) {
        grant.setProcessId(processId);
      }
      credit.addBytes(usedBytes);
      send(FrameType.CREDIT, grant.build());
    }
  }
}
