package io.rangelog.client.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.channel.ChannelCredit;
import io.rangelog.runtime.channel.ChannelEndpoint;

/** The client's end of a channel. It opens when the leader grants the first credit. */
public final class ClientChannel extends ChannelEndpoint {
  private final ForwarderLink link;
  private final ConnectionHandler handler;
  private final ChannelCredit credit = new ChannelCredit();
  private Credit firstGrant = Credit.getDefaultInstance();
  private boolean reopenRequested;

  /** {@code handler} also receives the later CREDIT frames, after they have taken effect. */
  ClientChannel(ForwarderLink link, ConnectionHandler handler) {
    super(link, link.allocateChannelId());
    this.link = link;
    this.handler = handler;
  }

  /** A request may start only while this is positive, and no frame before the channel is open. */
  public long getCreditBytes() {
    return credit.getRemainingBytes();
  }

  /** Returns 0 until the channel is open. */
  public long getLeaderProcessId() {
    return firstGrant.getProcessId();
  }

  /** Returns the usual delay of the hop to the forwarder. */
  public long estimateLinkDelayNanos() {
    return link.estimateDelayNanos();
  }

  /** Returns whether a new channel would work: on a standby, or on its forwarder's other path. */
  public boolean hasReplacement() {
    return link.isReplaced() || (reopenRequested && link.isOpen());
  }

  @Override
  public void onReopenRequest() {
    reopenRequested = true;
    if (handler instanceof LeaderPath.Handler pathHandler) {
      pathHandler.requestPathChange();
    }
  }

  @Override
  public int getWireVersion() {
    return Math.max(WireVersion.MIN_CLIENT, firstGrant.getWireVersion());
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    credit.chargeFrame(length);
    super.send(type, array, offset, length);
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    throw new UnsupportedOperationException("a client reads every response of a channel");
  }

  @Override
  public void onChannelClose(Failure failure) {
    if (!credit.isGranted()) {
      link.onChannelRefused();
    }
    String message = "forwarder " + link.getAddress() + ": " + failure.getMessage();
    handler.onClose(failure.toBuilder().setMessage(message).build());
  }

  @Override
  protected void handleFrame(ChannelBatch batch) {
    boolean wasOpen = credit.isGranted();
    if (batch.getType() == FrameType.CREDIT) {
      Credit grant = batch.parsePayload(Credit.parser());
      credit.addBytes(grant.getSizeBytes());
      firstGrant = wasOpen ? firstGrant : grant;
    }
    if (wasOpen) {
      handler.onFrame(batch.getType(), batch.copyPayload());
    } else if (credit.isGranted()) {
      handler.onOpen();
    } else {
      throw new MalformedDataException(batch.getType() + " precedes the channel's first CREDIT");
    }
  }
}
