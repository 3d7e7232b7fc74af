package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.DataPlane;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.broker.cluster.routing.ControlClientSession;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.InitCluster;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.storage.Storage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The control plane of one broker. Any thread may call it. A configuration that conflicts with the
 * data directory or the cluster raises {@link MembershipException} on the control loop.
 */
public final class ClusterNode {
  private final ClusterConfig config;
  private final EventLoop loop;
  private final Network network;
  private final PeerTrafficMeter trafficMeter;
  private final Storage storage;
  private final FeatureGate features;
  private final DataPlane dataPlane;
  private final IntFunction<ShardStateMachine<?>> shardFactory;
  private final ClusterClock clock = new ClusterClock();
  private final AtomicBoolean started = new AtomicBoolean();

  /** Created on the control loop. Other threads read only its cluster ID. */
  private volatile @Nullable MembershipBootstrap state;

  /**
   * Creates a node that does nothing until {@link #start}.
   *
   * @param shardFactory creates the empty state machine of a topic shard
   */
  public ClusterNode(
      ClusterConfig config,
      EventLoop controlLoop,
      Network network,
      PeerTrafficMeter trafficMeter,
      Storage storage,
      FeatureGate features,
      DataPlane dataPlane,
      IntFunction<ShardStateMachine<?>> shardFactory) {
    this.config = config;
    this.loop = controlLoop;
    this.network = network;
    this.trafficMeter = trafficMeter;
    this.storage = storage;
    this.features = features;
    this.dataPlane = dataPlane;
    this.shardFactory = shardFactory;
  }

  /** Starts to join the cluster. The broker must listen on its address, or be about to. */
  public void start() {
    if (started.getAndSet(true)) {
      throw new IllegalStateException("broker " + config.brokerId() + " is already started");
    }
    loop.execute(() -> getState().start());
  }

  /** Answers the handshake of a CLIENT_CONTROL, PEER_REQUESTS or PEER_CONTROL connection. */
  public Network.Admission admit(Hello hello) {
    return switch (hello.getKind()) {
      case CLIENT_CONTROL, PEER_REQUESTS ->
          new Network.Accept(
              loop, connection -> new ControlClientSession(connection, this::routeRequest));
      case PEER_CONTROL ->
          new Network.Accept(loop, connection -> getState().acceptPeer(connection));
      default ->
          new Network.Refuse(
              Failure.newBuilder()
                  .setCode(StatusCode.INVALID_ARGUMENT)
                  .setMessage("connection kind " + hello.getKind() + " is not a control kind")
                  .build());
    };
  }

  /** Answers a request without checking rights. Only the control loop's thread may call this. */
  public void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    Consumer<ControlResponse> identifyingResponder =
        response -> responder.accept(response.toBuilder().setClusterId(getClusterId()).build());
    if (request.hasInitCluster()) {
      handleInitRequest(request.getInitCluster(), identifyingResponder);
    } else {
      getState().routeRequest(request, identifyingResponder);
    }
  }

  /** Does what an InitCluster request does. It has no effect on a later process of this broker. */
  public void requestFormation() {
    loop.execute(() -> getState().requestFormation());
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns {@link ClusterIds#NONE} until the broker durably belongs to a cluster. */
  public long getClusterId() {
    MembershipBootstrap currentState = state;
    return currentState == null ? ClusterIds.NONE : currentState.getClusterId();
  }

  /** Any thread may call this. */
  public boolean hasRestoredAnonymousProducers() {
    MembershipBootstrap currentState = state;
    return currentState != null && currentState.hasRestoredAnonymousProducers();
  }

  /**
   * Prepares a graceful stop: hands each Raft leadership to another broker, and gossips that this
   * one is draining. {@code onDone} runs on the control loop when no leadership that another broker
   * could take is left, or after 3 s.
   */
  public void transferLeaderships(Runnable onDone) {
    loop.execute(() -> getState().transferLeaderships(onDone));
  }

  /**
   * Returns null until the broker has joined a cluster. Only the control loop's thread may call
   * this.
   */
  public @Nullable MemberStatus getMemberStatus() {
    return state == null ? null : state.getMemberStatus();
  }

  private void handleInitRequest(InitCluster request, Consumer<ControlResponse> responder) {
    // A configured ID names a cluster that may exist, and two clusters must never share an ID.
    if (getState().getClusterId() == ClusterIds.NONE
        && request.getClusterId() != config.clusterId()) {
      responder.accept(
          Failures.createResponse(
              StatusCode.INVALID_ARGUMENT,
              "broker %d is configured with cluster-id %s, so it only joins that cluster"
                  .formatted(config.brokerId(), ClusterIds.formatId(config.clusterId()))));
      return;
    }
    getState().requestFormation();
    getState()
        .routeRequest(
            ControlRequest.newBuilder()
                .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
                .build(),
            responder);
  }

  /** Creates the state on first use, since a connection may arrive before {@link #start}. */
  private MembershipBootstrap getState() {
    if (state == null) {
      LocalBroker local = new LocalBroker(config, loop, storage, trafficMeter, clock, features);
      state = new MembershipBootstrap(local, network, dataPlane, shardFactory);
    }
    return state;
  }
}
