package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.RegistrationRefusal;
import io.rangelog.broker.cluster.proto.RegistrationRequest;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.protocol.version.FeatureVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this broker's disk, address, rack and machine in the registry, and confirms finalizations.
 */
final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;
  private static final long PROGRESS_LOG_INTERVAL_NANOS = 10_000_000_000L;

  /** A broker that has just failed still counts as alive for a few retries. */
  private static final int MAX_REFUSAL_COUNT = 15;

  private final LocalBroker local;
  private final MembershipStore store;
  private final LeaderTable leaders;
  private long nextRequestNanos;
  private int refusalCount;
  private String obstacle = "the root group has no reachable leader";

  Registrar(LocalBroker local, MembershipStore store, LeaderTable leaders) {
    this.local = local;
    this.store = store;
    this.leaders = leaders;
  }

  boolean isDiskRegistered() {
    return store.getView().getDiskId(local.getBrokerId()) == local.getDiskId();
  }

  private boolean isRegistered() {
    Registration entry = store.getView().findBroker(local.getBrokerId());
    return entry != null
        && isDiskRegistered()
        && entry.getEndpoint().equals(local.getEndpoint())
        && entry.getMachineId().equals(getMachineId());
  }

  /** The previous release would drop the ID from the registry. */
  private String getMachineId() {
    return store.getView().getFeatureVersion().isAtLeast(FeatureVersion.V0_5)
        ? local.getConfig().machineId()
        : "";
  }

  /** Asks the root group's leader for whatever the cached registry lacks. */
  void requestRegistration() {
    ClusterView view = store.getView();
    if (isRegistered() || local.getUptimeNanos() < nextRequestNanos) {
      return;
    }
    // A leader on an unregistered disk counts as unreachable, also to itself.
    GroupLeader leader =
        leaders.getOwnHints().stream()
            .filter(hint -> hint.getGroup() == ClusterView.ROOT_GROUP && !hint.getResigned())
            .findFirst()
            .orElseGet(() -> leaders.findOrRequestLeader(ClusterView.ROOT_GROUP));
    if (leader != null) {
      nextRequestNanos = local.getUptimeNanos() + RETRY_INTERVAL_NANOS;
      RegistrationRequest.Builder request =
          RegistrationRequest.newBuilder()
              .setEndpoint(local.getEndpoint())
              .setMachineId(getMachineId())
              .setDiskId(local.getDiskId())
              .setReplacedDiskId(view.getDiskId(local.getBrokerId()));
      leaders.send(
          leader,
          LeaderMessage.newBuilder()
              .setGroup(ClusterView.ROOT_GROUP)
              .setRegistration(request)
              .build());
    }
  }

  void tick() {
    requestRegistration();
    if (store.isDurablyPrepared() && local.isIntervalDue(RETRY_INTERVAL_NANOS)) {
      confirmPreparation();
    }
    if (!isDiskRegistered() && local.isIntervalDue(PROGRESS_LOG_INTERVAL_NANOS)) {
      LOG.warn("Broker {} is not registered yet: {}", local.getBrokerId(), obstacle);
    }
  }

  private void confirmPreparation() {
    GroupLeader leader = leaders.findOrRequestLeader(ClusterView.ROOT_GROUP);
    if (leader != null) {
      leaders.send(
          leader,
          LeaderMessage.newBuilder()
              .setGroup(ClusterView.ROOT_GROUP)
              .setPreparedStateVersion(store.getDurableVersion())
              .build());
    }
  }

  void onRefusal(RegistrationRefusal refusal) {
    obstacle =
        "its ID is registered at %s, which has not been down for long enough"
            .formatted(refusal.getRegisteredAddress());
    refusalCount = refusal.getAlive() ? refusalCount + 1 : 0;
    if (refusalCount >= MAX_REFUSAL_COUNT && !isRegistered()) {
      throw new MembershipException(
          "broker ID %d is in use by the running broker at %s; broker IDs must be unique"
              .formatted(local.getBrokerId(), refusal.getRegisteredAddress()));
    }
  }
}
