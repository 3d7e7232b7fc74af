package io.rangelog.broker.dataplane.forwarding;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.SilenceDetector;
import io.rangelog.runtime.TickDeadline;
import io.rangelog.runtime.channel.Link;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A link to another broker. Both sides forward channels over it, so one direction's requests share
 * their packets with the other's acknowledgements.
 */
final class ForwardingPeerLink extends Link {
  private static final long PROBE_INTERVAL_NANOS = 250_000_000;

  private static final long MAX_ECHO_HOLD_NANOS = 100_000_000;

  // As for a direct connection: closing the link makes every client reconnect and resend.
  private static final long MIN_TIMEOUT_NANOS = 750_000_000;
  private static final long MAX_TIMEOUT_NANOS = 1_125_000_000;

  /** Allows for TLS on a cold JVM. Meanwhile, clients time out their own channels. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long UNUSED_TIMEOUT_NANOS = 10_000_000_000L;

  /** The base round trip is the lowest of the last one to two periods. */
  private static final long BASE_PERIOD_NANOS = 30_000_000_000L;

  /** Belongs to the {@link GridRouter}. */
  int slowTickCount;

  private final ForwardingService service;
  private final Set<ForwardedChannel> gridChannels = new LinkedHashSet<>();
  private final int brokerId;
  private final SilenceDetector silence = new SilenceDetector(MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  private long unusedNanos;
  private final TickDeadline periodDeadline =
      new TickDeadline(ForwardingService.TICK_NANOS, BASE_PERIOD_NANOS);
  private long periodMinRoundTripNanos = Long.MAX_VALUE;
  private long previousMinRoundTripNanos = Long.MAX_VALUE;

  ForwardingPeerLink(ForwardingService service, int brokerId) {
    super(service.getLoop(), LatencyStage.FORWARDING);
    this.service = service;
    this.brokerId = brokerId;
  }

  int getBrokerId() {
    return brokerId;
  }

  /** Returns the channels whose second forwarder is this link's peer. */
  Set<ForwardedChannel> getGridChannels() {
    return gridChannels;
  }

  /** Returns for how long an echo has been awaited without any. */
  long getSilentNanos() {
    return silence.getSilentNanos();
  }

  /** Returns the latest round trip, or the present silence if an echo can no longer explain it. */
  long getDelayNanos() {
    return Math.max(getEchoes().getRoundTripNanos(), getSilentNanos() - MAX_ECHO_HOLD_NANOS);
  }

  /** Returns whether the handshake has taken as long as a client waits for its channel. */
  boolean isHandshakeOverdue() {
    return !isOpen()
        && silence.getSilentNanos()
            >= MIN_TIMEOUT_NANOS + service.getLoop().getTimeoutExtensionNanos();
  }

  void onTick() {
    periodDeadline.onTick();
    if (periodDeadline.hasExpired()) {
      periodDeadline.restart();
      previousMinRoundTripNanos = periodMinRoundTripNanos;
      periodMinRoundTripNanos = Long.MAX_VALUE;
    }
    if (getEchoes().isAwaitingEcho()) {
      silence.onTick(ForwardingService.TICK_NANOS);
    }
    unusedNanos = getChannelCount() > 0 ? 0 : unusedNanos + ForwardingService.TICK_NANOS;
    long timeoutNanos =
        (isOpen() ? silence.getTimeoutNanos() : HANDSHAKE_TIMEOUT_NANOS)
            + service.getLoop().getTimeoutExtensionNanos();
    if (silence.getSilentNanos() > timeoutNanos) {
      fail("broker " + brokerId + " was silent for " + timeoutNanos / 1_000_000 + " ms");
    } else if (unusedNanos > UNUSED_TIMEOUT_NANOS) {
      fail("the link has no channels");
    } else {
      sendProbeIfIdle(PROBE_INTERVAL_NANOS);
      scheduleEchoIfDue();
    }
  }

  @Override
  protected void scheduleFlush() {
    service.selectPeerPacer(brokerId).requestFlush(this);
  }

  /** A relayed channel ends at the next broker, so no channel has a third forwarder. */
  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    Integer leaderId = service.findBrokerId(request.getLeaderAddress());
    if (!request.getNeedsRelay()) {
      service.admitChannel(this, channelId, request.getHello());
    } else if (leaderId == null || leaderId == service.getBrokerId()) {
      refuseChannel(channelId, createFailure("leader_address is not that of another broker"));
    } else {
      ForwardingPeerLink leaderLink =
          service.getOrConnectPeer(leaderId, request.getLeaderAddress());
      ChannelOpen.Builder relayed = request.toBuilder().clearNeedsRelay();
      // The first forwarder must know each frame type that the leader sends.
      relayed
          .getHelloBuilder()
          .setMaxVersion(Math.min(request.getHello().getMaxVersion(), getWireVersion()));
      new ForwardedChannel(service, this, channelId, leaderLink).start(relayed.build());
    }
  }

  @Override
  protected void onEcho(ChannelBatch.Header header) {
    silence.onFrame();
    long roundTripNanos = getEchoes().getRoundTripNanos();
    periodMinRoundTripNanos = Math.min(periodMinRoundTripNanos, roundTripNanos);
    long baseNanos = Math.min(periodMinRoundTripNanos, previousMinRoundTripNanos);
    service.addQueueingDelay(roundTripNanos - baseNanos);
  }

  @Override
  protected void onProgress() {
    silence.onFrame();
  }

  @Override
  protected void onLinkClose(Failure failure) {
    service.removePeerLink(brokerId, this);
    service.getGrid().leaveLink(this, /* closesChannels= */ false);
  }
}
