package io.rangelog.broker;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.ClusterMemory;
import io.rangelog.broker.cluster.ControlPlane;
import io.rangelog.broker.cluster.DataPlane;
import io.rangelog.broker.cluster.MachineWatermarks;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.broker.cluster.node.ClusterNode;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.consumergroup.GroupShard;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.relay.DeliveryRelay;
import io.rangelog.broker.dataplane.relay.RelaySource;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.protocol.version.VersionFailures;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.runtime.bridge.IoLoops;
import io.rangelog.storage.Storage;
import io.rangelog.storage.engine.LogStorage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One running broker. It lives as long as its runtime, and is safe to kill at any moment. */
public final class Broker {
  private static final long HUNG_READ_NANOS = 10_000_000_000L;

  private final BrokerConfig config;
  private final BrokerRuntime runtime;
  private final IoLoops ioLoops;
  private final Network network;
  private final Storage storage;
  private final ClusterMemory memory;
  private final FeatureGate features;
  private final FlushPolicy flushPolicy = new FlushPolicy();
  private final DeliveryService delivery;
  private final RelaySource relaySource;
  private final ClusterNode clusterNode;

  /** Null if every client may do everything. */
  private final @Nullable AccessControl accessControl;

  // Null until the control plane has registered the disk.
  private volatile @Nullable DataNode dataNode;

  private volatile BrokerDelays delays = BrokerDelays.getDefaultInstance();
  private volatile BooleanSupplier hasRefusedFile = () -> false;
  private volatile int httpPort;
  private final CompletableFuture<OutboxDrainer> outboxDrainer = new CompletableFuture<>();
  private volatile ByteString delegationSecretHash = ByteString.EMPTY;

  private volatile @Nullable DeliveryRelay relay;

  private Broker(
      BrokerConfig config,
      BrokerRuntime runtime,
      Storage storage,
      ClusterMemory memory,
      IntFunction<ShardStateMachine<?>> shardFactory,
      @Nullable TokenTable tokens) {
    this.config = config;
    PeerTrafficMeter trafficMeter = new PeerTrafficMeter();
    this.runtime = runtime;
    ioLoops =
        new IoLoops(runtime.dataLoop(), runtime.ioLoops(), memory.getOwnBudgets().sharedHeap());
    network = ioLoops.wrapNetwork(trafficMeter.wrapNetwork(runtime.network()));
    this.storage = storage;
    this.memory = memory;
    features =
        new FeatureGate(FeatureVersion.fromWireVersion(runtime.network().getMaxWireVersion()));
    features.addListener(
        () -> {
          if (features.isEnabled(FeatureVersion.V0_5)) {
            storage.enableKeyIndexes(memory.getOwnBudgets().getKeyIndexBytes());
          }
        });
    MachineWatermarks.includeStoredPositions(storage);
    delivery =
        new DeliveryService(
            config.dataPlane(),
            flushPolicy,
            runtime.dataLoop(),
            runtime.deliveryLoops(),
            storage,
            this::loadTopicSettings);
    relaySource =
        new RelaySource(
            delivery,
            (hello, acceptor) -> checkHandshake(hello, (checked, _) -> acceptor.apply(checked)));
    clusterNode =
        new ClusterNode(
            config.cluster(),
            runtime.controlLoop(),
            network,
            trafficMeter,
            storage,
            features,
            new DataLoopAdapter(),
            shard ->
                new GroupShard<>(
                    shardFactory.apply(shard),
                    this::routeRequest,
                    task -> outboxDrainer.thenCompose(drainer -> drainer.drainOutbox(task)),
                    () -> memory.computeGroupBytesPerShard(config.cluster().shardCount())));
    accessControl =
        tokens == null
            ? null
            : new AccessControl(tokens, runtime.controlLoop(), clusterNode::routeRequest);
  }

  /** Recovers the data directory, which blocks, and lets every client do everything. */
  public static Broker start(BrokerConfig config, BrokerRuntime runtime) {
    Storage storage = LogStorage.open(config.storage(), runtime.disk(), runtime.dataLoop());
    return startWithStorage(config, runtime, storage, MemoryBudgets.createDefault(), null);
  }

  /**
   * Listens and joins the cluster.
   *
   * @param tokens null lets every client do everything. Tokens protect nothing unless the network
   *     uses TLS, because anybody could connect as a peer
   */
  public static Broker startWithStorage(
      BrokerConfig config,
      BrokerRuntime runtime,
      Storage storage,
      MemoryBudgets memory,
      @Nullable TokenTable tokens) {
    ClusterMemory clusterMemory = new ClusterMemory(memory);
    RangeBudget rangeBudget = RangeBudget.createWithin(clusterMemory);
    Broker broker =
        new Broker(
            config,
            runtime,
            storage,
            clusterMemory,
            shard ->
                new TopicShard(
                    shard,
                    config.coordinator(),
                    rangeBudget,
                    runtime.controlLoop(),
                    runtime.findBackups()),
            tokens);
    rangeBudget.setRequestSender(broker::routeRequest);
    return broker.listenAndJoin();
  }

  /** Starts a broker whose storage and shard state machines the caller creates and can inspect. */
  public static Broker start(
      BrokerConfig config,
      BrokerRuntime runtime,
      Storage storage,
      IntFunction<ShardStateMachine<?>> shardFactory) {
    return start(config, runtime, storage, shardFactory, null);
  }

  /** Like the other overload with {@code shardFactory}, and checks {@code tokens} unless null. */
  public static Broker start(
      BrokerConfig config,
      BrokerRuntime runtime,
      Storage storage,
      IntFunction<ShardStateMachine<?>> shardFactory,
      @Nullable TokenTable tokens) {
    ClusterMemory memory = new ClusterMemory(MemoryBudgets.createDefault());
    return new Broker(config, runtime, storage, memory, shardFactory, tokens).listenAndJoin();
  }

  /**
   * Does what {@code cluster init} does: lets the seeds form a cluster, if this process is one of
   * them and none of them has a cluster. Any thread may call this.
   */
  public void requestFormation() {
    clusterNode.requestFormation();
  }

  /** Returns {@link ClusterIds#NONE} until the broker has a cluster. Any thread may call this. */
  public long getClusterId() {
    return clusterNode.getClusterId();
  }

  public DeliveryService getDelivery() {
    return delivery;
  }

  public FeatureGate getFeatures() {
    return features;
  }

  /** Returns the peers' upper bound of the present Unix time. Any thread may call this. */
  public long getMaxTimeNanos() {
    return clusterNode.getClock().getMaxTimeNanos(runtime.controlLoop());
  }

  /** The health reports the broker while {@code check}, which any thread may call, returns true. */
  public void setRefusedFileCheck(BooleanSupplier check) {
    hasRefusedFile = check;
  }

  /**
   * Lets this broker publish the outputs of ended workers, which wait until then. With tokens,
   * {@code drainer} presents delegated tokens with {@code secret}. Any thread may call this.
   */
  public void setOutboxDrainer(OutboxDrainer drainer, String secret) {
    delegationSecretHash = AccessControl.hashDelegationSecret(secret);
    outboxDrainer.complete(drainer);
  }

  /** Publishes {@code port} in the cluster status. Any thread may call this. */
  public void publishHttpPort(int port) {
    httpPort = port;
  }

  /**
   * Returns whether the cluster was restored from an archive with producers that had no token. Any
   * thread may call this.
   */
  public boolean hasRestoredAnonymousProducers() {
    return clusterNode.hasRestoredAnonymousProducers();
  }

  /** Restore points state whether producers without a token may still resend. */
  public void setAnonymousProducers(boolean mayResend) {
    if (runtime.archive() != null) {
      runtime.archive().backups().setAnonymousProducers(mayResend);
    }
  }

  /** Replaces the tokens of a broker that was started with some. Any thread may call this. */
  public void replaceTokens(TokenTable tokens) {
    Objects.requireNonNull(accessControl, "the broker was started without tokens")
        .replaceTokens(tokens);
  }

  /**
   * Prepares a graceful stop: the coordinators move this broker's leaderships and, where other
   * brokers can take them, its follower roles. Runs {@code onDrained} on one of the broker's loops,
   * after which the caller ends the process. Any thread may call this.
   */
  public void drain(Runnable onDrained) {
    clusterNode.transferLeaderships(
        () -> {
          DataNode node = dataNode;
          if (node == null) {
            onDrained.run();
          } else {
            runtime.dataLoop().execute(() -> node.waitUntilDrained(onDrained));
          }
        });
  }

  /**
   * Returns null until the broker has joined a cluster. Only the control loop's thread may call
   * this.
   */
  public @Nullable MemberStatus getMemberStatus() {
    return clusterNode.getMemberStatus();
  }

  /** Returns the age of the oldest write that is not durable yet. Any thread may call this. */
  public long getWriteDelayNanos() {
    return storage.getWriteDelayNanos();
  }

  /** Publishes {@code newDelays} in the cluster status. Any thread may call this. */
  public void publishDelays(BrokerDelays newDelays) {
    delays = newDelays;
  }

  public BrokerProbe createProbe() {
    return new BrokerProbe(
        config.cluster().brokerId(), runtime, ioLoops, clusterNode, () -> dataNode, accessControl);
  }

  private Broker listenAndJoin() {
    if (runtime.archive() != null) {
      runtime.archive().store().setClusterIdSupplier(this::getClusterId);
      if (accessControl != null) {
        runtime.archive().backups().setGrantSupplier(accessControl::listGrants);
      }
    }
    network.listen(
        config.cluster().listenAddress(),
        hello ->
            ioLoops.bridgeAdmission(
                hello, answerHandshake(hello), DataNode.selectParser(hello.getKind())));
    clusterNode.start();
    return this;
  }

  /** Sends a request with all rights. Only the control loop may call this. */
  public void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    clusterNode.routeRequest(request, responder);
  }

  private void loadTopicSettings(long topicId, Consumer<Optional<TopicSettings>> callback) {
    ControlRequest request =
        ControlRequest.newBuilder()
            .setTopicId(topicId)
            .setDescribeTopic(DescribeTopic.getDefaultInstance())
            .build();
    Consumer<ControlResponse> responder =
        response ->
            callback.accept(
                response.hasTopicState()
                    ? Optional.of(response.getTopicState().getSettings())
                    : Optional.empty());
    runtime.controlLoop().execute(() -> routeRequest(request, responder));
  }

  private Network.Admission answerHandshake(Hello hello) {
    return checkHandshake(hello, this::admit);
  }

  /** The cluster is checked before the token, which another cluster would call unknown. */
  private Network.Admission checkHandshake(
      Hello hello, BiFunction<Hello, TopicAccess, Network.Admission> acceptor) {
    long clusterId = getClusterId();
    // Either end of a PEER_CONTROL connection may find its cluster later, so its frames are
    // checked.
    if (hello.getKind() != ConnectionKind.PEER_CONTROL
        && hello.getClusterId() != ClusterIds.NONE
        && hello.getClusterId() != clusterId) {
      return clusterId == ClusterIds.NONE
          ? refuseWhileStarting()
          : refuse(
              StatusCode.WRONG_CLUSTER,
              "the broker at %s does not belong to cluster %s"
                  .formatted(
                      config.cluster().advertisedAddress(),
                      ClusterIds.formatId(hello.getClusterId())));
    }
    if (!WireVersion.isClient(hello.getKind())
        && hello.getMaxVersion() < features.getMinPeerWireVersion()) {
      return new Network.Refuse(VersionFailures.createPeerTooOld(features.getVersion()));
    }
    return SharedConnection.admitSessions(
        hello,
        accessControl == null
            ? acceptor.apply(hello, TopicAccess.UNRESTRICTED)
            : accessControl.admit(hello, acceptor));
  }

  private Network.Admission admit(Hello hello, TopicAccess access) {
    DataNode node = dataNode;
    return switch (hello.getKind()) {
      case CLIENT_CONTROL, PEER_CONTROL, PEER_REQUESTS -> clusterNode.admit(hello);
      case CLIENT_CONSUME -> node == null ? refuseWhileStarting() : delivery.admitConsumer(hello);
      case CLIENT_LOOKUP -> node == null ? refuseWhileStarting() : node.admitLookupClient(access);
      case CLIENT_DELIVERY_RELAY -> {
        DeliveryRelay started = relay;
        yield started == null ? refuseWhileStarting() : started.admitClient(hello);
      }
      case PEER_DELIVERY_RELAY -> node == null ? refuseWhileStarting() : relaySource.admitRelay();
      case CLIENT_PRODUCE, CLIENT_FORWARDING ->
          node == null ? refuseWhileStarting() : node.admitConnection(hello, access);
      case PEER_REPLICATION, PEER_TRANSFER, PEER_FORWARDING -> {
        if (node == null) {
          yield refuseWhileStarting();
        }
        yield hello.getClusterId() == node.getClusterId()
            ? node.admitConnection(hello, access)
            : refuse(StatusCode.WRONG_CLUSTER, "the broker belongs to another cluster");
      }
      case CONNECTION_KIND_UNSPECIFIED, UNRECOGNIZED ->
          refuse(StatusCode.INVALID_ARGUMENT, "unknown connection kind " + hello.getKindValue());
    };
  }

  private static Network.Admission refuseWhileStarting() {
    return refuse(StatusCode.UNAVAILABLE, "the broker is starting");
  }

  private static Network.Admission refuse(StatusCode code, String message) {
    return new Network.Refuse(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  /** Moves the control plane's calls to the data loop. */
  private final class DataLoopAdapter implements DataPlane {
    private final PlannerClient planner = new PlannerClient();

    @Override
    public void start(long clusterId, BrokerIdentity identity, ControlPlane controlPlane) {
      DataContext context =
          new DataContext(
              config.dataPlane(),
              runtime.dataLoop(),
              network,
              storage,
              memory.getOwnBudgets().sharedHeap(),
              features,
              clusterId,
              identity,
              controlPlane);
      relay =
          new DeliveryRelay(
              runtime.deliveryLoops().getLast(),
              runtime.network(),
              flushPolicy,
              context.createHello(ConnectionKind.PEER_DELIVERY_RELAY),
              delivery::setRelayClientCount);
      runtime
          .dataLoop()
          .execute(
              () -> {
                DataNode node =
                    new DataNode(
                        context,
                        ioLoops,
                        runtime.compressionLoops(),
                        clusterNode.getClock(),
                        delivery,
                        flushPolicy,
                        Broker.this::answerHandshake);
                if (accessControl != null) {
                  node.setAccessControl(accessControl);
                }
                if (runtime.archive() != null) {
                  node.enableArchive(
                      runtime.archive().limitRowGroups(memory::getMaxRowGroupBytes), accessControl);
                }
                node.start();
                dataNode = node;
              });
    }

    @Override
    public void onCommands(StreamCommands commands) {
      if (commands.hasShare()) {
        planner.setShare(commands.getShare());
      }
      runtime
          .dataLoop()
          .execute(
              () ->
                  commands.getCommandsList().forEach(Objects.requireNonNull(dataNode)::onCommand));
    }

    @Override
    public void onBrokers(List<BrokerInfo> brokers) {
      memory.setBrokers(brokers);
      Objects.requireNonNull(relay)
          .setBrokerAddresses(
              brokers.stream()
                  .map(each -> each.endpoint().getAddress())
                  .collect(Collectors.toSet()));
      List<BrokerInfo> peers =
          brokers.stream()
              .filter(each -> each.alive() && each.getBrokerId() != config.cluster().brokerId())
              .toList();
      if (accessControl != null) {
        accessControl.setDelegationSecretHashes(
            Stream.concat(
                    Stream.of(delegationSecretHash),
                    peers.stream().map(peer -> peer.load().checks().getDelegationSecretHash()))
                .collect(Collectors.toSet()));
      }
      delivery.setPeerSaturation(
          peers.size(),
          peers.stream().filter(peer -> peer.load().checks().getDeliverySaturated()).count());
      runtime.dataLoop().execute(() -> Objects.requireNonNull(dataNode).onBrokers(brokers));
    }

    @Override
    public boolean hasBacklog() {
      DataNode node = dataNode;
      return node != null && node.hasBacklog();
    }

    @Override
    public boolean areCopiesIntact() {
      DataNode node = dataNode;
      return node != null && node.areCopiesIntact();
    }

    @Override
    public BrokerLoad getLoad(int failedBandwidthCheckCount) {
      DataNode node = dataNode;
      if (node == null) {
        return BrokerLoad.NONE;
      }
      BrokerLoad load =
          node.getLoad()
              .withDelays(delays)
              .withMemory(memory.describeOwnLimits())
              .withChecks(createChecks(node, failedBandwidthCheckCount));
      planner.sendReport(node.getContext(), node.getBrokerReport(), load);
      return planner.addLeaderWeight(load);
    }

    private BrokerChecks createChecks(DataNode node, int failedBandwidthCheckCount) {
      BrokerChecks.Builder checks = BrokerChecks.newBuilder();
      node.findArchiveCheck().ifPresent(checks::setArchive);
      if (accessControl != null && features.isEnabled(FeatureVersion.V0_5)) {
        checks.setDelegationSecretHash(delegationSecretHash);
      }
      return checks
          .setFailedBandwidthCheckCount(failedBandwidthCheckCount)
          .setDeliverySaturated(delivery.isSaturated())
          .setHttpPort(httpPort)
          .setHasRefusedFile(hasRefusedFile.getAsBoolean())
          .setTokensHash(accessControl == null ? 0 : accessControl.getTokensHash())
          .setImpairment(
              delivery.getReadDelayNanos() >= HUNG_READ_NANOS
                  ? BrokerChecks.Impairment.READS_HANG
                  : BrokerChecks.Impairment.NONE)
          .build();
    }
  }
}
