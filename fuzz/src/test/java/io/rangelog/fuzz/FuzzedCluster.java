package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.StorageConfig;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Whole brokers in virtual time. An exception on any of their loops escapes to the caller. */
final class FuzzedCluster {
  static final long MILLISECOND_NANOS = 1_000_000;
  private static final long TIMEOUT_NANOS = 60_000 * MILLISECOND_NANOS;

  /** Keeps a valid request for many ranges from slowing the fuzzer down. */
  private static final int MAX_RANGE_COUNT = 64;

  final Scheduler scheduler = new Scheduler(1);
  final List<String> addresses;
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final EventLoop clientLoop;
  private final Network clientNetwork;

  /** A topic with one open stream. */
  record TestTopic(String name, long topicId, long streamId, String leaderAddress) {}

  FuzzedCluster(int brokerCount) {
    addresses = IntStream.range(0, brokerCount).mapToObj(id -> "broker" + id + ":7000").toList();
    IntStream.range(0, brokerCount).forEach(this::startBroker);
    SimulatedProcess client = scheduler.createProcess("client");
    clientLoop = client.createLoop("client");
    clientNetwork = network.attach(client);
  }

  ClientConnection connect(String address, Hello.Builder hello) {
    return new ClientConnection(clientLoop, clientNetwork, address, hello.build());
  }

  ClientConnection connect(String address, ConnectionKind kind) {
    return connect(
        address, Hello.newBuilder().setKind(kind).setClientId(clientLoop.getRandom().nextLong()));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_NANOS)).as(description).isTrue();
  }

  /** Creates a topic, and waits until its stream is open. */
  TestTopic createTopic(String name) {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName(name);
    request.setIdempotencyKey(clientLoop.getRandom().nextLong());
    request.getCreateTopicBuilder().setRangeCount(2);
    waitForTopicState(request.build());
    request.getDescribeTopicBuilder().setIncludeRanges(true);
    TopicState state = waitForTopicState(request.build());
    TopicState.Stream stream = state.getStreams(0);
    return new TestTopic(
        name,
        state.getTopicId(),
        stream.getStreamId(),
        addresses.get(stream.getReplicaBrokerIds(0)));
  }

  private TopicState waitForTopicState(ControlRequest request) {
    long deadlineNanos = scheduler.getNowNanos() + TIMEOUT_NANOS;
    while (true) {
      ClientConnection control = connect(addresses.getFirst(), ConnectionKind.CLIENT_CONTROL);
      control.sendFrame(FrameType.CONTROL_REQUEST, request.toByteArray());
      waitUntil("response arrived", () -> control.closed || !control.responses.isEmpty());
      control.close();
      for (ControlResponse response : control.responses) {
        if (response.hasTopicState() && response.getTopicState().getPendingOperationCount() == 0) {
          return response.getTopicState();
        }
      }
      assertThat(scheduler.getNowNanos())
          .as("time of response %s", control.responses)
          .isLessThan(deadlineNanos);
      scheduler.runFor(20 * MILLISECOND_NANOS);
    }
  }

  private void startBroker(int brokerId) {
    SimulatedProcess process = scheduler.createProcess("broker" + brokerId);
    EventLoop dataLoop = process.createLoop("data");
    Disk disk =
        new SimulatedDisk(scheduler.splitRandom())
            .mount(
                dataLoop,
                error -> {
                  throw new AssertionError(error);
                });
    ClusterConfig cluster =
        ClusterConfig.createDefault(
            brokerId, "rack" + brokerId, addresses.get(brokerId), addresses);
    Broker.start(
            new BrokerConfig(
                cluster.withShardCount(1),
                createCoordinatorConfig(),
                StorageConfig.createForSimulation(8),
                DataPlaneConfig.createDefault()),
            new BrokerRuntime(
                process.createLoop("control"),
                dataLoop,
                List.of(process.createLoop("delivery")),
                network.attach(process),
                disk))
        .requestFormation();
  }

  private static CoordinatorConfig createCoordinatorConfig() {
    CoordinatorConfig defaults = CoordinatorConfig.createDefault();
    ScalingConfig scaling = defaults.scaling();
    return new CoordinatorConfig(
        defaults.seal(),
        defaults.maintenance(),
        new ScalingConfig(
            scaling.defaultSplitRecordsPerSecond(),
            scaling.rateTimeConstantNanos(),
            scaling.peakTimeConstantNanos(),
            scaling.forcedHoldNanos(),
            MAX_RANGE_COUNT),
        defaults.placement());
  }
}
