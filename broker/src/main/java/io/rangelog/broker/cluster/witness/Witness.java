package io.rangelog.broker.cluster.witness;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerLinks;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.proto.SyncCounters;
import io.rangelog.broker.cluster.proto.WitnessResponse;
import io.rangelog.broker.cluster.registry.ClusterView;
import java.util.Comparator;

/** Tells restarted peers their highest known sync counter, and keeps that knowledge from loss. */
public final class Witness {
  private static final long SPREAD_INTERVAL_NANOS = 1_000_000_000;

  /** A restarted broker asks every peer, so a few more copies than one are enough. */
  private static final int GOSSIP_PEER_COUNT = 2;

  private final LocalBroker local;
  private final PeerLinks links;
  private final BrokerDirectory directory;
  private final SyncCounterTable table;
  private boolean spreadDue;

  public Witness(
      LocalBroker local, PeerLinks links, BrokerDirectory directory, SyncCounterTable table) {
    this.local = local;
    this.links = links;
    this.directory = directory;
    this.table = table;
  }

  /** Answers from local state, also while this broker's own disk is unconfirmed. */
  public void onRequest(Sender sender) {
    // A vote of the previous process must not be counted after an answer that does not cover it.
    links.closeOtherIncarnations(sender.getIdentity());
    WitnessResponse.Builder response =
        WitnessResponse.newBuilder()
            .setRequester(sender.getIdentity())
            .setSyncCounter(table.getHighest(sender.getIdentity().getDiskId()));
    if (local.getSender().getServing()) {
      long timeoutNanos = local.getTimeouts().witnessTimeoutNanos();
      response.getSilenceBuilder().addAllBrokerIds(directory.findBrokersDownFor(timeoutNanos));
    }
    links.send(sender.getAddress(), PeerFrame.newBuilder().setWitnessResponse(response));
  }

  /** A disk can be restored only while its broker is down, so its last counter is now final. */
  public void onPeerDown() {
    spreadDue = true;
  }

  /** Persists and gossips the counters. It writes, so this broker's disk must be confirmed. */
  public void tick(ClusterView view) {
    if (!spreadDue && !local.isIntervalDue(SPREAD_INTERVAL_NANOS)) {
      return;
    }
    spreadDue = false;
    table.persist(view);
    SyncCounters counters = table.takeNewObservations();
    if (counters.getCountersCount() > 0) {
      int selfId = local.getBrokerId();
      directory.getAliveBrokerIds().stream()
          .filter(id -> id != selfId)
          // The next brokers in cyclic ID order, so that gossip keeps using the same links.
          .sorted(Comparator.comparing(id -> id < selfId))
          .limit(GOSSIP_PEER_COUNT)
          .forEach(id -> directory.send(id, PeerFrame.newBuilder().setSyncCounters(counters)));
    }
  }
}
