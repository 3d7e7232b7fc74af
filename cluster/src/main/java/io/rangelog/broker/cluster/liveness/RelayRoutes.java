package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.RelayedFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Routes through a third broker to the peers that a partial partition hides from this one. Without
 * them, a coordinator that keeps its Raft majority could not recover the streams of those peers.
 */
final class RelayRoutes {
  private static final int PROBED_RELAY_COUNT = 3;

  /** A search opens up to three connections per relay, and a rack's return hides many brokers. */
  private static final int MAX_SEARCHES_PER_REVIEW = 8;

  private record Route(int relayId, Sender destination, long confirmedNanos) {}

  private final LocalBroker local;
  private final BrokerDirectory directory;
  private final Runnable onChange;
  private final Map<Integer, Route> routesByBrokerId = new TreeMap<>();

  /** The brokers that have been in a Raft group's placement, and so may be a coordinator. */
  private final Set<Integer> groupMemberIds = new HashSet<>();

  RelayRoutes(LocalBroker local, BrokerDirectory directory, Runnable onChange) {
    this.local = local;
    this.directory = directory;
    this.onChange = onChange;
  }

  /** Returns the process that recently answered through a relay, or null. */
  @Nullable Sender findDestination(int brokerId) {
    Route route = routesByBrokerId.get(brokerId);
    return route == null ? null : route.destination();
  }

  /**
   * Returns false, without effect, unless {@code frame} is to or from a coordinator and has a
   * route. Raft, SWIM and the witnesses tolerate a partial partition by themselves.
   */
  boolean trySend(int brokerId, PeerFrame.Builder frame) {
    Route route = routesByBrokerId.get(brokerId);
    if (route == null || !isRelayable(frame.getBodyCase())) {
      return false;
    }
    sendFrame(route.relayId(), brokerId, RelayedFrame.Kind.MESSAGE, frame);
    return true;
  }

  void setView(ClusterView view) {
    for (int group = ClusterView.ROOT_GROUP; view.hasGroup(group); group++) {
      groupMemberIds.addAll(view.getPlacement(group));
    }
  }

  /**
   * Confirms the routes to brokers whose link is down, and searches for some of the missing ones.
   *
   * <p>Only a pair with a group member needs a route. If every broker searched, each relay's link
   * to an overloaded broker would time out in turn, until all brokers had connected to it.
   */
  void probeBrokers(List<Integer> brokerIds) {
    List<Integer> searchedIds = new ArrayList<>();
    for (int brokerId : brokerIds) {
      Route route = routesByBrokerId.get(brokerId);
      if (route != null) {
        sendProbe(route.relayId(), brokerId);
      } else if (groupMemberIds.contains(brokerId)
          || groupMemberIds.contains(local.getBrokerId())) {
        searchedIds.add(brokerId);
      }
    }
    if (searchedIds.isEmpty()) {
      return;
    }
    List<Integer> relayIds = new ArrayList<>(directory.getAliveBrokerIds());
    relayIds.removeIf(id -> id == local.getBrokerId());
    for (int brokerId : selectRandomIds(searchedIds, MAX_SEARCHES_PER_REVIEW)) {
      selectRandomIds(relayIds, PROBED_RELAY_COUNT).forEach(id -> sendProbe(id, brokerId));
    }
  }

  void expireRoutes(long timeoutNanos) {
    long minNanos = local.getUptimeNanos() - timeoutNanos;
    if (routesByBrokerId.values().removeIf(route -> route.confirmedNanos() < minNanos)) {
      onChange.run();
    }
  }

  /** Forwards or answers {@code relayed}, and returns whether its body is for this broker. */
  boolean onFrame(Sender sender, RelayedFrame relayed) {
    int senderId = sender.getIdentity().getBrokerId();
    BrokerIdentity origin = relayed.getOrigin().getIdentity();
    int destinationId = relayed.getDestinationBrokerId();
    if (destinationId != local.getBrokerId()) {
      if (origin.equals(sender.getIdentity()) && directory.isAlive(destinationId)) {
        directory.send(destinationId, PeerFrame.newBuilder().setRelayed(relayed));
      }
      return false;
    }
    int originId = origin.getBrokerId();
    switch (relayed.getKind()) {
      case PROBE -> {
        sendFrame(senderId, originId, RelayedFrame.Kind.PROBE_RESPONSE, PeerFrame.newBuilder());
        // An idle link would reveal the partition only after it has lost the first report.
        if (!routesByBrokerId.containsKey(originId)) {
          sendProbe(senderId, originId);
        }
      }
      case PROBE_RESPONSE -> {
        Route route = new Route(senderId, relayed.getOrigin(), local.getUptimeNanos());
        Route previous = routesByBrokerId.put(originId, route);
        if (previous == null || !previous.destination().equals(route.destination())) {
          onChange.run();
        }
      }
      case MESSAGE -> {
        return isRelayable(relayed.getFrame().getBodyCase());
      }
      case KIND_UNSPECIFIED, UNRECOGNIZED -> {}
    }
    return false;
  }

  private static boolean isRelayable(PeerFrame.BodyCase body) {
    return switch (body) {
      case STREAM_COMMANDS, LEADER_MESSAGE, CONTROL_RESPONSE, GROUP_LEADER -> true;
      default -> false;
    };
  }

  /** Shuffles {@code brokerIds} in place, and returns a view of at most {@code maxCount}. */
  private List<Integer> selectRandomIds(List<Integer> brokerIds, int maxCount) {
    Collections.shuffle(brokerIds, local.getLoop().getRandom());
    return brokerIds.subList(0, Math.min(maxCount, brokerIds.size()));
  }

  private void sendProbe(int relayId, int destinationId) {
    sendFrame(relayId, destinationId, RelayedFrame.Kind.PROBE, PeerFrame.newBuilder());
  }

  private void sendFrame(
      int relayId, int destinationId, RelayedFrame.Kind kind, PeerFrame.Builder frame) {
    RelayedFrame.Builder relayed =
        RelayedFrame.newBuilder()
            .setKind(kind)
            .setOrigin(local.getSender())
            .setDestinationBrokerId(destinationId)
            .setFrame(frame);
    directory.send(relayId, PeerFrame.newBuilder().setRelayed(relayed));
  }
}
