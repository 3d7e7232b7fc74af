package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.consensus.proto.Ping;
import io.rangelog.consensus.proto.PingAck;
import io.rangelog.consensus.proto.SwimMessage;
import io.rangelog.consensus.swim.MemberState;
import io.rangelog.consensus.swim.SwimHost;
import io.rangelog.consensus.swim.SwimMember;
import io.rangelog.consensus.swim.SwimNode;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Feeds the {@link ClusterClock} from SWIM's pings and acknowledgements. SWIM's own probes go to
 * neighbors by ID, most of which may share a rack and its time source. While any clocks disagree,
 * this therefore also pings peers that are spread evenly over the racks.
 */
final class ClockSampler {
  private static final int MAX_PEER_COUNT = 8;
  private static final long PING_INTERVAL_NANOS = 2_000_000_000;
  private static final long STARTING_PING_INTERVAL_NANOS = 250_000_000;

  private record SentPing(long sequence, long sendNanos) {}

  private final LocalBroker local;
  private final ClusterClock clock;
  private final SwimNode node;
  private final SwimHost host;
  private final Map<Integer, SentPing> lastPingsByBrokerId = new HashMap<>();
  private List<Integer> peerIds = List.of();

  /** Negative, so that SWIM takes no acknowledgement for that of its probe. */
  private long lastSequence;

  ClockSampler(LocalBroker local, SwimNode node, SwimHost host) {
    this.local = local;
    this.clock = local.getClock();
    this.node = node;
    this.host = host;
    clock.start(getNowNanos());
  }

  void setView(ClusterView view) {
    peerIds = selectPeerIds(view);
    clock.setPreferredPeers(peerIds);
    for (Registration broker : view.getBrokers()) {
      if (isRemoved(view, broker.getEndpoint().getBrokerId())) {
        clock.removeSample(broker.getEndpoint().getBrokerId());
      }
    }
    updateClock();
  }

  void tick() {
    updateClock();
    if (clock.isDisputed()) {
      sendPings();
    }
  }

  private void sendPings() {
    long intervalNanos = clock.isStarting() ? STARTING_PING_INTERVAL_NANOS : PING_INTERVAL_NANOS;
    for (int brokerId : peerIds) {
      SentPing ping = lastPingsByBrokerId.get(brokerId);
      if (getState(brokerId) != MemberState.DEAD
          && (ping == null || getNowNanos() - ping.sendNanos() >= intervalNanos)) {
        host.send(
            brokerId,
            SwimMessage.newBuilder()
                .setSenderId(local.getBrokerId())
                .setPing(Ping.newBuilder().setSequence(--lastSequence))
                .build());
      }
    }
  }

  /** Notes the time of a ping, and adds this broker's clocks to an acknowledgement. */
  SwimMessage prepareMessage(int recipientId, SwimMessage message) {
    if (message.hasPing()) {
      lastPingsByBrokerId.put(
          recipientId, new SentPing(message.getPing().getSequence(), getNowNanos()));
    }
    if (!message.hasAck()) {
      return message;
    }
    SwimMessage.Builder stamped = message.toBuilder();
    stamped
        .getAckBuilder()
        .setWallClockNanos(local.getLoop().getWallClockNanos())
        .setMedianClockNanos(clock.getMedianTimeNanos(local.getLoop()));
    return stamped.build();
  }

  void onAck(int senderId, PingAck ack) {
    SentPing ping = lastPingsByBrokerId.get(senderId);
    if (ping != null && ping.sequence() == ack.getSequence()) {
      clock.addSample(
          senderId,
          ack.getWallClockNanos(),
          ack.getMedianClockNanos(),
          ping.sendNanos(),
          getNowNanos());
    }
  }

  /** Returns peers at equal distances from this broker, in the order of the racks. */
  private List<Integer> selectPeerIds(ClusterView view) {
    List<Integer> brokerIds =
        view.getBrokers().stream()
            .map(Registration::getEndpoint)
            .sorted(Comparator.comparing(BrokerEndpoint::getRack))
            .map(BrokerEndpoint::getBrokerId)
            .filter(id -> id == local.getBrokerId() || !isRemoved(view, id))
            .toList();
    int ownIndex = Math.max(0, brokerIds.indexOf(local.getBrokerId()));
    int clockCount = Math.min(brokerIds.size(), MAX_PEER_COUNT + 1);
    return IntStream.range(1, clockCount)
        .map(index -> (ownIndex + index * brokerIds.size() / clockCount) % brokerIds.size())
        .mapToObj(brokerIds::get)
        .toList();
  }

  private static boolean isRemoved(ClusterView view, int brokerId) {
    return view.getMode(brokerId) == BrokerMode.DECOMMISSIONED
        || view.isRetired(brokerId, view.getDiskId(brokerId));
  }

  private void updateClock() {
    clock.updateOffsets(local.getLoop(), id -> getState(id) != MemberState.DEAD);
  }

  private MemberState getState(int brokerId) {
    SwimMember member = node.getMember(brokerId);
    return member == null ? MemberState.UNKNOWN : member.state();
  }

  private long getNowNanos() {
    return local.getLoop().getMonotonicNanos();
  }
}
