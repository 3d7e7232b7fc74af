package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.ControlPlane;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.bridge.IoLoops;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;

/** One production data plane on a simulated host. It records the reports for the coordinator. */
final class TestDataNode implements ControlPlane {
  final String host;
  final SimulatedDisk disk;
  final List<LeaderStatus> leaderStatuses = new ArrayList<>();
  final List<ReplicaStatus> replicaStatuses = new ArrayList<>();
  final List<CopyList> copyLists = new ArrayList<>();

  /** Takes effect at the next start. */
  DataPlaneConfig config = DataPlaneFixture.createConfig();

  /** Takes effect at the next start. */
  FeatureGate features = FeatureGate.createAt(FeatureVersion.NEWEST);

  /** The address in later descriptors, and at which the next process listens. */
  String address;

  BrokerIdentity identity;
  SimulatedProcess process;
  private final DataPlaneFixture fixture;
  private final int brokerId;
  EventLoop loop;
  DataNode node;
  DeliveryService delivery;

  TestDataNode(DataPlaneFixture fixture, int brokerId) {
    this.fixture = fixture;
    this.brokerId = brokerId;
    this.host = "broker" + brokerId;
    this.address = host + ":7400";
    this.disk = new SimulatedDisk(fixture.scheduler.splitRandom());
    start();
  }

  void start() {
    process = fixture.scheduler.createProcess(host);
    loop = process.createLoop("data");
    Network network = fixture.network.attach(process);
    Storage storage =
        LogStorage.open(
            StorageConfig.createForSimulation(4), disk.mount(loop, Assertions::fail), loop);
    identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(brokerId)
            .setDiskId(storage.getDiskId())
            .setIncarnation(storage.getDiskGeneration().getIncarnation())
            .build();
    FlushPolicy flushPolicy = new FlushPolicy();
    delivery =
        new DeliveryService(
            config,
            flushPolicy,
            loop,
            List.of(process.createLoop("delivery")),
            storage,
            (_, callback) -> callback.accept(Optional.of(TopicSettings.getDefaultInstance())));
    node =
        new DataNode(
            new DataContext(
                config,
                loop,
                network,
                storage,
                new SharedHeapBudget(),
                features,
                1,
                identity,
                this),
            new IoLoops(loop, List.of(), new SharedHeapBudget()),
            /* compressionLoops= */ List.of(),
            new ClusterClock(),
            delivery,
            flushPolicy,
            _ -> new Network.Refuse(Failure.getDefaultInstance()));
    node.start();
    network.listen(
        getEndpoint().getAddress(),
        hello ->
            hello.getKind() == ConnectionKind.CLIENT_CONSUME
                ? delivery.admitConsumer(hello)
                : node.admitConnection(hello, TopicAccess.UNRESTRICTED));
  }

  void losePower() {
    process.losePower();
    disk.losePower();
  }

  void restart() {
    losePower();
    start();
  }

  BrokerEndpoint getEndpoint() {
    return BrokerEndpoint.newBuilder().setBrokerId(brokerId).setAddress(address).build();
  }

  /** Tells this process that {@code nodes} are the cluster's running brokers. */
  void setBrokers(List<TestDataNode> nodes) {
    setBrokers(nodes, nodes);
  }

  void setBrokers(List<TestDataNode> registeredNodes, List<TestDataNode> aliveNodes) {
    List<BrokerInfo> brokers =
        registeredNodes.stream()
            .map(each -> each.describeBroker(aliveNodes.contains(each)))
            .toList();
    loop.execute(() -> node.onBrokers(brokers));
  }

  private BrokerInfo describeBroker(boolean alive) {
    return new BrokerInfo(
        getEndpoint(),
        identity.getDiskId(),
        identity.getIncarnation(),
        alive,
        /* downNanos= */ 0,
        node.getLoad(),
        BrokerMode.ACTIVE,
        DeclaredLosses.NONE,
        List.of());
  }

  void sendCommand(StreamCommand.Builder command) {
    loop.execute(() -> node.onCommand(command.build()));
  }

  @Override
  public void sendReports(int shard, StreamReports reports) {
    leaderStatuses.addAll(reports.getLeaderStatusesList());
    replicaStatuses.addAll(reports.getReplicaStatusesList());
    copyLists.addAll(reports.getCopyListsList());
  }
}
