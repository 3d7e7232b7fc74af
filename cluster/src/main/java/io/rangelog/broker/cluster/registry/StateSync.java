package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.proto.StateRequest;
import java.util.List;

/**
 * Spreads the cluster state epidemically. Every frame carries its sender's version; a broker that
 * sees a higher one fetches the state from that peer, and then shows its version to a few others.
 */
public final class StateSync {
  private static final long REQUEST_TIMEOUT_NANOS = 200_000_000;
  private static final int NOTIFIED_PEER_COUNT = 3;

  private final LocalBroker local;
  private final ControlLinks links;
  private final MembershipStore store;
  private final Runnable onViewChanged;
  private long nextRequestNanos;
  private boolean notificationDue;

  public StateSync(
      LocalBroker local, ControlLinks links, MembershipStore store, Runnable onViewChanged) {
    this.local = local;
    this.links = links;
    this.store = store;
    this.onViewChanged = onViewChanged;
  }

  public void observeVersion(Sender sender, long version) {
    if (store.hasCluster()
        && version > store.getView().getVersion()
        && local.getUptimeNanos() >= nextRequestNanos) {
      nextRequestNanos = local.getUptimeNanos() + REQUEST_TIMEOUT_NANOS;
      links.send(
          sender.getAddress(),
          PeerFrame.newBuilder().setStateRequest(StateRequest.getDefaultInstance()));
    }
  }

  public void onRequest(Sender sender) {
    links.send(sender.getAddress(), PeerFrame.newBuilder().setState(store.getView().getState()));
  }

  /** An unconfirmed peer's state may be from a history that a restore has abandoned. */
  public void onPeerState(Sender sender, ClusterState state) {
    if (!sender.getHistoryUnconfirmed()
        || new ClusterView(state).containsPosition(store.getView().getPosition())) {
      offerState(state);
    }
  }

  /** Accepts a committed state, from a peer or from the local root group. */
  public void offerState(ClusterState state) {
    if (store.offerState(state)) {
      onStateChanged();
    }
  }

  /** Takes the state of the root group's leader, which replaces that of any other history. */
  public void onLeaderState(ClusterState state) {
    if (new ClusterView(state).getRestoreId() != store.getView().getRestoreId()) {
      store.replaceState(state);
      onStateChanged();
    }
  }

  private void onStateChanged() {
    nextRequestNanos = 0;
    notificationDue = true;
    onViewChanged.run();
  }

  public void tick() {
    if (!notificationDue) {
      return;
    }
    notificationDue = false;
    List<Registration> brokers = store.getView().getBrokers();
    for (int count = 0; count < NOTIFIED_PEER_COUNT; count++) {
      int index = local.getLoop().getRandom().nextInt(brokers.size());
      links.probe(brokers.get(index).getEndpoint().getAddress());
    }
  }
}
