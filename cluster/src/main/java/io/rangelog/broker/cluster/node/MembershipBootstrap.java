package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.DataPlane;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.formation.Discovery;
import io.rangelog.broker.cluster.formation.SeedCheck;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.AddressExchange;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.liveness.DuplicateDiskCheck;
import io.rangelog.broker.cluster.loss.LossTable;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.RelayedFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.raft.GroupEnvironment;
import io.rangelog.broker.cluster.registry.FeatureRules;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.broker.cluster.registry.StateSync;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes a broker from discovery to a {@link ClusterMember}, and dispatches ticks and peer frames to
 * the parts that exist so far.
 */
final class MembershipBootstrap implements ControlLinks.Listener {
  private final LocalBroker local;
  private final DataPlane dataPlane;
  private final IntFunction<ShardStateMachine<?>> shardFactory;
  private final ControlLinks links;
  private final MembershipStore store;
  private final BrokerDirectory directory;
  private final StateSync stateSync;
  private final LossTable lossTable;
  private final Discovery discovery;
  private final AddressExchange addressExchange;
  private final DuplicateDiskCheck duplicateDiskCheck;

  /** Null once a peer of this cluster has been heard. */
  private @Nullable SeedCheck seedCheck;

  private @Nullable ClusterMember member;

  MembershipBootstrap(
      LocalBroker local,
      Network network,
      DataPlane dataPlane,
      IntFunction<ShardStateMachine<?>> shardFactory) {
    this.local = local;
    this.dataPlane = dataPlane;
    this.shardFactory = shardFactory;
    this.links = new ControlLinks(local, network, this);
    this.store = new MembershipStore(local);
    CoalescedTask changeTask = new CoalescedTask(local.getLoop(), this::onBrokersChanged);
    this.directory = new BrokerDirectory(local, links, changeTask::request);
    this.stateSync = new StateSync(local, links, store, () -> directory.setView(store.getView()));
    this.lossTable = new LossTable(local, links, changeTask::request);
    this.discovery = new Discovery(local, links, store, this::onClusterFound);
    this.addressExchange = new AddressExchange(local, links, directory);
    this.duplicateDiskCheck = new DuplicateDiskCheck(local, links);
  }

  void start() {
    if (store.hasCluster()) {
      seedCheck = new SeedCheck(local, links, store.getView());
      onClusterFound(false);
    }
    discovery.tick();
    local.getLoop().scheduleRepeating(LocalBroker.TICK_NANOS, this::tick);
  }

  ConnectionHandler acceptPeer(Connection connection) {
    return links.accept(connection);
  }

  /** Any thread may call this. */
  long getClusterId() {
    return store.getDurableClusterId();
  }

  /** Any thread may call this. */
  boolean hasRestoredAnonymousProducers() {
    return store.hasRestoredAnonymousProducers();
  }

  void requestFormation() {
    discovery.requestFormation();
  }

  @Nullable MemberStatus getMemberStatus() {
    return member == null ? null : member.getStatus();
  }

  void transferLeaderships(Runnable onDone) {
    if (member == null) {
      onDone.run();
    } else {
      member.transferLeaderships(onDone);
    }
  }

  @Override
  public void onFrame(Sender sender, PeerFrame frame) {
    if (sender.getClusterId() != 0 && !sender.getIdentity().equals(local.getIdentity())) {
      seedCheck = null;
      discovery.observeMember(sender);
      lossTable.observeSender(sender);
      if (isLost(sender)) {
        return;
      }
      if (!awaitsConfirmation(sender)) {
        stateSync.observeVersion(sender, frame.getStateVersion());
      }
      if (store.hasCluster() && !duplicateDiskCheck.admitSender(sender, store.getView())) {
        // A displaced process believes the refusal only once its registry shows the other one.
        if (frame.hasStateRequest()) {
          stateSync.onRequest(sender);
        }
        return;
      }
    }
    if (sender.getIdentity().getDiskId() != local.getDiskId()) {
      directory.observeSender(sender);
    }
    if (!frame.hasRecipientBrokerId() || frame.getRecipientBrokerId() == local.getBrokerId()) {
      dispatchBody(sender, frame);
    }
  }

  @Override
  public void onLinkChanged(String address, boolean down) {
    List<Integer> brokerIds = directory.onLinkChanged(address, down);
    if (down && member != null) {
      brokerIds.forEach(member::onPeerDown);
    }
  }

  @Override
  public boolean isAbandoned(String address) {
    return directory.isAbandoned(address);
  }

  @Override
  public void onForeignCluster(String address, long clusterId) {
    if (seedCheck != null) {
      seedCheck.onForeignCluster(address, clusterId);
    }
  }

  private void dispatchBody(Sender sender, PeerFrame frame) {
    switch (frame.getBodyCase()) {
      case DISCOVERY_REQUEST -> discovery.onRequest(sender, frame.getDiscoveryRequest());
      case DISCOVERY_RESPONSE -> discovery.onResponse(sender, frame.getDiscoveryResponse());
      case RELAYED -> onRelayedFrame(sender, frame.getRelayed());
      case MOVED_ADDRESSES -> addressExchange.onMessage(sender, frame.getMovedAddresses());
      case STATE_REQUEST -> stateSync.onRequest(sender);
      case STATE -> stateSync.onPeerState(sender, frame.getState());
      case LOSS_DECLARATIONS -> {
        if (store.hasCluster() && !awaitsConfirmation(sender) && !lacksLastRestore(sender)) {
          lossTable.onDeclarations(frame.getLossDeclarations());
        }
      }
      default -> {
        if (member != null && sender.getClusterId() != 0) {
          member.onFrame(sender, frame);
        }
      }
    }
  }

  private void onRelayedFrame(Sender sender, RelayedFrame relayed) {
    if (member != null
        && sender.getClusterId() != 0
        && !isLost(relayed.getOrigin())
        && directory.onRelayedFrame(sender, relayed)) {
      member.onFrame(relayed.getOrigin(), relayed.getFrame());
    }
  }

  /**
   * Returns whether the sender's registry and declarations must be ignored, since they may be those
   * of an abandoned history. Without a root leader, nothing is confirmed, and an election may need
   * them.
   */
  private boolean awaitsConfirmation(Sender sender) {
    return sender.getHistoryUnconfirmed() && member != null && member.hasRootLeader();
  }

  /** A disk of the present history soon caches the state with that restore. */
  private boolean lacksLastRestore(Sender sender) {
    return sender.getHistoryUnconfirmed()
        && sender.getRestoreId() != store.getView().getRestoreId();
  }

  private boolean isLost(Sender sender) {
    return local.getLosses().isLost(sender.getIdentity().getDiskId());
  }

  void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    if (member != null) {
      FeatureRules.findRefusal(request, local.getFeatures(), store.getView())
          .ifPresentOrElse(
              failure -> responder.accept(ControlResponse.newBuilder().setFailure(failure).build()),
              () -> Objects.requireNonNull(member).routeRequest(request, responder));
    } else {
      String reason =
          store.hasCluster()
              ? "broker " + local.getBrokerId() + " is starting"
              : discovery.describeWait();
      responder.accept(Failures.createResponse(StatusCode.UNAVAILABLE, reason));
    }
  }

  private void onClusterFound(boolean formedHere) {
    directory.setView(store.getView());
    // Each peer learns of this process at once, and answers with its registry version.
    store.getView().getBrokers().forEach(broker -> links.probe(broker.getEndpoint().getAddress()));
    store.startWriting(
        () -> {
          GroupEnvironment environment =
              new GroupEnvironment(local, links, store, stateSync, directory);
          member = new ClusterMember(environment, lossTable, dataPlane, shardFactory);
          member.start();
        });
  }

  private void onBrokersChanged() {
    if (member != null) {
      member.onBrokersChanged();
    }
  }

  private void tick() {
    local.advanceUptime();
    links.tick();
    discovery.tick();
    stateSync.tick();
    directory.tick();
    lossTable.tick();
    if (member != null) {
      addressExchange.tick(store.getView());
      member.tick();
    }
  }
}
