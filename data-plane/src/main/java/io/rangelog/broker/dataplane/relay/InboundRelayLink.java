package io.rangelog.broker.dataplane.relay;

import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.channel.ChannelCredit;
import java.util.function.Function;

/** A source's link from one relay. Its channels end here, each as a consume connection. */
final class InboundRelayLink extends PeerRelayLink {
  /** The sessions' own windows keep the queue far below this, unless there are very many. */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private final EventLoop loop;
  private final RelaySource source;
  private final Function<Hello, Network.Admission> acceptor;
  private long sentBytes;
  private boolean isOverflowed;

  InboundRelayLink(
      EventLoop loop,
      Connection connection,
      RelaySource source,
      Function<Hello, Network.Admission> acceptor) {
    super(loop);
    this.loop = loop;
    this.source = source;
    this.acceptor = acceptor;
    attachConnection(connection);
  }

  EventLoop getLoop() {
    return loop;
  }

  RelaySource getSource() {
    return source;
  }

  /** Returns the size of all frames so far, with a generous overhead for each. */
  long getSentBytes() {
    return sentBytes;
  }

  /**
   * Counts a frame, or returns false if it must be dropped. No later frame is sent either, and the
   * link closes in a later task, because a sender does not expect to be closed inline.
   */
  boolean tryAddFrame(int payloadBytes) {
    if (!isOverflowed && getQueuedBytes() > computeQueueLimit(MAX_QUEUED_BYTES)) {
      isOverflowed = true;
      String reason = "the relay has not read " + getQueuedBytes() + " bytes of deliveries";
      loop.execute(() -> fail(reason));
    }
    sentBytes += payloadBytes + ChannelCredit.FRAME_OVERHEAD_BYTES;
    return !isOverflowed;
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    Hello hello = request.getHello().toBuilder().setKind(ConnectionKind.CLIENT_CONSUME).build();
    switch (acceptor.apply(hello)) {
      case Network.Accept accept ->
          new SourceChannel(this, channelId, hello.getMaxVersion()).start(accept);
      case Network.Refuse refuse -> refuseChannel(channelId, refuse.failure());
    }
  }

  @Override
  protected void onLinkClose(Failure failure) {}
}
