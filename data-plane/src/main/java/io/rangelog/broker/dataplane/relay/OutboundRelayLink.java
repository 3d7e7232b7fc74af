package io.rangelog.broker.dataplane.relay;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.EventLoop;

/** A relay's link to one source, which the channels of all its clients share. */
final class OutboundRelayLink extends PeerRelayLink {
  /** Subscriptions and credits are small, so a source that leaves this much unread is stuck. */
  private static final long MAX_QUEUED_BYTES = 256 << 10;

  private final Runnable onClosed;

  OutboundRelayLink(EventLoop loop, Runnable onClosed) {
    super(loop);
    this.onClosed = onClosed;
  }

  boolean isFull() {
    return getQueuedBytes() > computeQueueLimit(MAX_QUEUED_BYTES);
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    throw new MalformedDataException("a source may not open channel " + channelId);
  }

  @Override
  protected void onLinkClose(Failure failure) {
    onClosed.run();
  }
}
