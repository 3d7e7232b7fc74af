package io.rangelog.broker.cluster.link;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.MemoryBudgets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a peer connection. It adds and tracks the header fields of {@link PeerFrame}. */
final class FrameChannel {
  private static final Logger LOG = LoggerFactory.getLogger(FrameChannel.class);
  private static final long MAX_QUEUED_BYTES = MemoryBudgets.CONTROL_QUEUE_BYTES_PER_PEER;

  private final LocalBroker local;
  private final Connection connection;
  private Sender sentSender = Sender.getDefaultInstance();
  private Sender peer = Sender.getDefaultInstance();

  /** An upper bound on the clients' share of the connection's queue. */
  private long queuedClientBytes;

  FrameChannel(LocalBroker local, Connection connection) {
    this.local = local;
    this.connection = connection;
  }

  /**
   * Sends {@code body}, or drops it if the queue is full. Only the requests and responses of
   * clients are dropped because of their own kind, so that they never displace a heartbeat.
   */
  void send(PeerFrame body) {
    boolean isClientTraffic = isClientTraffic(body);
    queuedClientBytes = Math.min(queuedClientBytes, connection.getQueuedBytes());
    if (connection.getQueuedBytes() - (isClientTraffic ? 0 : queuedClientBytes)
        > connection.computeQueueLimit(MAX_QUEUED_BYTES)) {
      return;
    }
    PeerFrame.Builder builder = stamp(local, body);
    if (!local.getSender().equals(sentSender)) {
      builder.setSender(local.getSender());
    }
    byte[] payload = builder.build().toByteArray();
    if (payload.length > Limits.MAX_FRAME_BYTES) {
      LOG.error("Dropped a {} message of {} bytes", body.getBodyCase(), payload.length);
      return;
    }
    sentSender = local.getSender();
    queuedClientBytes += isClientTraffic ? payload.length : 0;
    connection.send(FrameType.PEER_CONTROL, payload);
  }

  private static boolean isClientTraffic(PeerFrame body) {
    PeerFrame frame = body.hasRelayed() ? body.getRelayed().getFrame() : body;
    return frame.hasControlResponse() || frame.getLeaderMessage().hasRequest();
  }

  static PeerFrame.Builder stamp(LocalBroker local, PeerFrame body) {
    return body.toBuilder().setStateVersion(local.getStateVersion());
  }

  PeerFrame parseFrame(FrameType type, byte[] payload) {
    if (type != FrameType.PEER_CONTROL) {
      throw new MalformedDataException("frame type " + type + " on a PEER_CONTROL connection");
    }
    PeerFrame frame = Messages.parse(PeerFrame.parser(), payload);
    if (frame.hasSender()) {
      peer = frame.getSender();
    }
    if (peer.getAddress().isEmpty()) {
      throw new MalformedDataException("peer frame without a sender address");
    }
    return frame;
  }

  /** Returns the sender of the last parsed frame. */
  Sender getPeer() {
    return peer;
  }

  /** Returns whether the upgrade is finalized, and no handshake has shown a current peer. */
  boolean mayHaveOldPeer() {
    return connection.getWireVersion() < local.getFeatures().getMinPeerWireVersion();
  }

  void close() {
    connection.close();
  }
}
