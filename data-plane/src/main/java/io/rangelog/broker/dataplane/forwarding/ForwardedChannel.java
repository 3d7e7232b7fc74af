package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.channel.ChannelCredit;
import io.rangelog.runtime.channel.ChannelHandler;
import io.rangelog.runtime.channel.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Copies the frames of one channel between a link from its client's side and one toward its leader.
 * It keeps their order and their numbers, and closes both hops together.
 */
final class ForwardedChannel {
  /** Bounds the queue to a leader that does not read, however many channels share it. */
  private static final long MAX_PEER_QUEUED_BYTES = MemoryBudgets.FORWARDING_QUEUE_BYTES_PER_PEER;

  /** A full queue closes only channels that have added more than this to it. */
  private static final long TOLERATED_QUEUED_BYTES = 64 << 10;

  private final ForwardingService service;
  private final Link clientLink;
  private final List<Set<ForwardedChannel>> containingSets = new ArrayList<>(3);
  private final long clientChannelId;
  private final ForwardingPeerLink peerLink;
  private final long peerChannelId;
  private final ChannelCredit credit = new ChannelCredit();

  /** The request bytes that were copied since the peer link's queue was last seen empty. */
  private long queuedBytes;

  private boolean reopenRequested;

  ForwardedChannel(
      ForwardingService service,
      Link clientLink,
      long clientChannelId,
      ForwardingPeerLink peerLink) {
    this.service = service;
    this.clientLink = clientLink;
    this.clientChannelId = clientChannelId;
    this.peerLink = peerLink;
    this.peerChannelId = peerLink.allocateChannelId();
  }

  /** Keeps this channel in {@code channels} until it closes. Must precede {@link #start}. */
  void addToSet(Set<ForwardedChannel> channels) {
    channels.add(this);
    containingSets.add(channels);
  }

  /** Asks the client once to replace this channel. */
  void requestReopen() {
    if (!reopenRequested) {
      reopenRequested = true;
      clientLink.sendFrame(clientChannelId, 0, FrameType.CHANNEL_REOPEN, new byte[0], 0, 0);
    }
  }

  void start(ChannelOpen request) {
    addToSet(service.getForwardedChannels());
    clientLink.addChannel(clientChannelId, new RequestHandler());
    if (!closeIfPeerQueueIsFull()) {
      peerLink.openChannel(peerChannelId, request, new ResponseHandler());
    }
  }

  /** Returns whether the leader has accepted the channel. */
  boolean isGranted() {
    return credit.isGranted();
  }

  /** Returns an upper bound on this channel's share of the peer link's queue. */
  long getQueuedBytes() {
    queuedBytes = Math.min(queuedBytes, peerLink.getQueuedBytes());
    return queuedBytes;
  }

  private boolean closeIfPeerQueueIsFull() {
    long peerQueuedBytes = peerLink.getQueuedBytes();
    if (peerQueuedBytes <= peerLink.computeQueueLimit(MAX_PEER_QUEUED_BYTES)) {
      return false;
    }
    close(Link.createFailure("the leader has not read " + peerQueuedBytes + " forwarded bytes"));
    return true;
  }

  private void copyFrame(ChannelBatch batch, Link link, long channelId) {
    service.countForwardedFrame(batch.getLength());
    link.copyFrame(channelId, batch);
  }

  void close(Failure failure) {
    clientLink.closeChannel(clientChannelId, failure);
    containingSets.forEach(channels -> channels.remove(this));
    peerLink.closeChannel(peerChannelId, failure);
  }

  private final class RequestHandler implements ChannelHandler {
    @Override
    public void onChannelFrame(ChannelBatch batch) {
      credit.chargeFrame(batch.getLength());
      credit.checkOverdraft();
      queuedBytes = getQueuedBytes() + batch.getLength() + ChannelCredit.FRAME_OVERHEAD_BYTES;
      if (queuedBytes <= TOLERATED_QUEUED_BYTES || !closeIfPeerQueueIsFull()) {
        copyFrame(batch, peerLink, peerChannelId);
      }
    }

    /** A client's own message has no size limit and uses no credit, so it is not copied. */
    @Override
    public void onChannelClose(Failure failure) {
      close(Link.createFailure("the client's channel is closed"));
    }
  }

  private final class ResponseHandler implements ChannelHandler {
    @Override
    public void onChannelFrame(ChannelBatch batch) {
      if (batch.getType() == FrameType.CREDIT) {
        credit.addBytes(batch.parsePayload(Credit.parser()).getSizeBytes());
      }
      copyFrame(batch, clientLink, clientChannelId);
    }

    @Override
    public void onChannelClose(Failure failure) {
      close(failure);
    }
  }
}
