package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.broker.cluster.node.ClusterNode;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One host with its disk, and the current process on it: a real control plane, fakes above it. */
final class TestBroker implements DataPlane {
  private final TestCluster cluster;
  String host;
  ClusterConfig config;
  SimulatedDisk disk;
  SimulatedProcess process;
  LogStorage storage;
  ClusterNode node;
  final Map<Integer, FakeShard> shards = new TreeMap<>();
  long clusterId;

  /** Null until the data plane of the current process has been started. */
  BrokerIdentity identity;

  ControlPlane controlPlane;
  BrokerLoad load = BrokerLoad.NONE;
  int commandCount;
  int maxWireVersion = WireVersion.CURRENT;
  List<String> aliasAddresses = List.of();
  Map<String, List<String>> ipAddressesByHost = Map.of();

  /** Why the connections that this broker has dialled were closed. */
  final Set<Failure> closeFailures = new HashSet<>();

  private record RecordingHandler(ConnectionHandler handler, Set<Failure> closeFailures)
      implements ConnectionHandler {
    @Override
    public void onOpen() {
      handler.onOpen();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      handler.onFrame(type, payload);
    }

    @Override
    public void onPartialFrame() {
      handler.onPartialFrame();
    }

    @Override
    public void onClose(Failure failure) {
      closeFailures.add(failure);
      handler.onClose(failure);
    }
  }

  private record ResolvingNetwork(
      Network network, Map<String, List<String>> ipAddressesByHost, Set<Failure> closeFailures)
      implements Network {
    @Override
    public Connection connect(
        EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
      return network.connect(loop, address, hello, new RecordingHandler(handler, closeFailures));
    }

    @Override
    public void listen(String address, Function<Hello, Admission> acceptor) {
      network.listen(address, acceptor);
    }

    @Override
    public CompletableFuture<List<String>> resolveHost(String host) {
      return CompletableFuture.completedFuture(ipAddressesByHost.getOrDefault(host, List.of(host)));
    }
  }

  TestBroker(TestCluster cluster, String host, ClusterConfig config) {
    this.cluster = cluster;
    this.host = host;
    this.config = config;
    this.disk = new SimulatedDisk(cluster.scheduler.splitRandom());
  }

  int getBrokerId() {
    return config.brokerId();
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  boolean isServing() {
    return isRunning() && identity != null;
  }

  void startProcess() {
    assertThat(isRunning()).isFalse();
    identity = null;
    shards.clear();
    process = cluster.scheduler.createProcess(host);
    process.setMaxWireVersion(maxWireVersion);
    EventLoop dataLoop = process.createLoop("data");
    storage =
        LogStorage.open(
            StorageConfig.createForSimulation(16),
            disk.mount(
                dataLoop,
                error -> {
                  throw new AssertionError(error);
                }),
            dataLoop);
    Network network =
        new ResolvingNetwork(cluster.network.attach(process), ipAddressesByHost, closeFailures);
    node =
        new ClusterNode(
            config,
            process.createLoop("control"),
            network,
            new PeerTrafficMeter(),
            storage,
            new FeatureGate(FeatureVersion.fromWireVersion(process.getMaxWireVersion())),
            this,
            this::createShard);
    network.listen(config.listenAddress(), node::admit);
    aliasAddresses.forEach(address -> network.listen(address, node::admit));
    node.start();
  }

  void crash() {
    process.crash();
    disk.crashProcess();
  }

  void losePower() {
    process.losePower();
    disk.losePower();
  }

  void restartProcess() {
    crash();
    startProcess();
  }

  void sendReport(int shard) {
    controlPlane.sendReports(shard, StreamReports.newBuilder().setSender(identity).build());
  }

  @Override
  public void start(long newClusterId, BrokerIdentity newIdentity, ControlPlane newControlPlane) {
    assertThat(identity).isNull();
    clusterId = newClusterId;
    identity = newIdentity;
    controlPlane = newControlPlane;
  }

  @Override
  public void onCommands(StreamCommands commands) {
    assertThat(identity).isNotNull();
    commandCount++;
  }

  @Override
  public void onBrokers(List<BrokerInfo> brokers) {}

  @Override
  public boolean hasBacklog() {
    return false;
  }

  @Override
  public boolean areCopiesIntact() {
    return true;
  }

  @Override
  public BrokerLoad getLoad(int failedBandwidthCheckCount) {
    return load;
  }

  private FakeShard createShard(int shard) {
    FakeShard stateMachine = new FakeShard(cluster.getHistory(shard));
    assertThat(shards.put(shard, stateMachine)).isNull();
    return stateMachine;
  }
}
