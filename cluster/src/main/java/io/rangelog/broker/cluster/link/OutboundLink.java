package io.rangelog.broker.cluster.link;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The successive connections to one address. A link is down until a frame is acknowledged again.
 */
final class OutboundLink implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);

  /** TCP would otherwise retransmit with a backoff of minutes after a partition has healed. */
  private static final long SILENT_REDIAL_NANOS = 2_000_000_000;

  private static final long MAX_BACKOFF_NANOS = 400_000_000;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final LocalBroker local;
  private final Network network;
  private final ControlLinks.Listener listener;
  private final String address;
  private @Nullable FrameChannel channel;
  private @Nullable StatusCode loggedRefusalCode;
  private boolean down;
  private long lastSendNanos;
  private long dialNanos;
  private long redialNanos;
  private final Backoff backoff;

  /** The first redial after a working connection is immediate. */
  private boolean hasFailed;

  /** When the oldest frame after the last acknowledgement was sent. */
  private long waitingSinceNanos = NOT_WAITING;

  OutboundLink(LocalBroker local, Network network, ControlLinks.Listener listener, String address) {
    this.local = local;
    this.backoff = new Backoff(local.getLoop(), LocalBroker.TICK_NANOS, MAX_BACKOFF_NANOS);
    this.network = network;
    this.listener = listener;
    this.address = address;
    dial();
  }

  static Hello createHello(LocalBroker local) {
    return Hello.newBuilder()
        .setKind(ConnectionKind.PEER_CONTROL)
        .setMinVersion(local.getFeatures().getMinPeerWireVersion())
        .setClusterId(local.getSender().getClusterId())
        .setSender(local.getIdentity())
        .build();
  }

  boolean mayHaveOldPeer() {
    return channel != null && channel.mayHaveOldPeer();
  }

  boolean isDown() {
    return down;
  }

  boolean isDisconnected() {
    return channel == null;
  }

  boolean isAbandoned() {
    return down && listener.isAbandoned(address);
  }

  long getIdleNanos() {
    return local.getUptimeNanos() - lastSendNanos;
  }

  void send(PeerFrame body) {
    lastSendNanos = local.getUptimeNanos();
    if (channel != null) {
      waitingSinceNanos = Math.min(waitingSinceNanos, lastSendNanos);
      channel.send(body);
    }
  }

  void tick() {
    long now = local.getUptimeNanos();
    if (isAbandoned()) {
      close();
    } else if (channel == null) {
      if (now >= redialNanos) {
        dialAndProbe();
      }
    } else if (waitingSinceNanos != NOT_WAITING) {
      long waitedNanos = now - waitingSinceNanos;
      long timeoutNanos = getTimeoutNanos();
      if (waitedNanos >= timeoutNanos + SILENT_REDIAL_NANOS) {
        dialAndProbe();
      }
      if (waitedNanos >= timeoutNanos) {
        setDown(true);
      }
    }
  }

  /** The peer has just dialled this broker, so it is probably reachable. */
  void onPeerConnected() {
    // A recent attempt is kept: two links would otherwise abort each other's handshakes forever.
    boolean attemptIsOld = local.getUptimeNanos() - dialNanos >= getTimeoutNanos();
    if (down && (channel == null || attemptIsOld)) {
      dialAndProbe();
    }
  }

  void close() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    FrameChannel current = channel;
    if (current == null) {
      throw new IllegalStateException("frame from " + address + " on a closed connection");
    }
    PeerFrame frame = current.parseFrame(type, payload);
    waitingSinceNanos = NOT_WAITING;
    backoff.reset();
    hasFailed = false;
    loggedRefusalCode = null;
    if (local.isForeign(current.getPeer())) {
      setDown(true);
      listener.onForeignCluster(address, current.getPeer().getClusterId());
    } else {
      listener.onFrame(current.getPeer(), frame);
      setDown(false);
    }
  }

  @Override
  public void onClose(Failure failure) {
    if (failure.getCode() != StatusCode.UNAVAILABLE && failure.getCode() != loggedRefusalCode) {
      loggedRefusalCode = failure.getCode();
      LOG.warn("{} refuses this broker: {}: {}", address, failure.getCode(), failure.getMessage());
    }
    channel = null;
    redialNanos = local.getUptimeNanos() + (hasFailed ? backoff.computeNextDelayNanos() : 0);
    hasFailed = true;
    setDown(true);
  }

  private long getTimeoutNanos() {
    return local.getTimeouts().peerTimeoutNanos() + local.getLoop().getTimeoutExtensionNanos();
  }

  private void dialAndProbe() {
    dial().send(PeerFrame.getDefaultInstance());
  }

  private FrameChannel dial() {
    close();
    dialNanos = local.getUptimeNanos();
    waitingSinceNanos = dialNanos;
    channel =
        new FrameChannel(
            local, network.connect(local.getLoop(), address, createHello(local), this));
    return channel;
  }

  private void setDown(boolean newDown) {
    if (down != newDown) {
      down = newDown;
      listener.onLinkChanged(address, newDown);
    }
  }
}
