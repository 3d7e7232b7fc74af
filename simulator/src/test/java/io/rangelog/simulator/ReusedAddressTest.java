package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.StorageConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker's address passes to a second cluster, which has a topic of the same name. */
class ReusedAddressTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final String TOPIC = "parcels";
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(id -> "broker" + id + ":7400").toList();
  private static final int REUSED_ID = 4;
  private static final int CLIENT_COUNT = 30;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Map<Integer, SimulatedProcess> processesById = new HashMap<>();

  @BeforeEach
  void startFirstCluster() {
    IntStream.range(0, ADDRESSES.size()).forEach(id -> startFounder(id, ADDRESSES));
    createTopic(0);
  }

  @Test
  void runningClientsWriteOnlyToTheirOwnCluster() {
    List<RangelogClient> clients = createClientsAndReuseAddress();

    for (RangelogClient client : clients) {
      awaitResult(awaitResult(client.createProducerAsync(TOPIC)).trySend(new byte[1], new byte[1]));
    }

    assertThat(countRecords(1)).isEqualTo(CLIENT_COUNT);
    assertThat(countRecords(REUSED_ID)).isZero();
  }

  @Test
  void requestOfARunningClientHasNoEffectOnTheOtherCluster() {
    List<RangelogClient> clients = createClientsAndReuseAddress();

    for (int index = 0; index < CLIENT_COUNT; index++) {
      awaitResult(
          clients
              .get(index)
              .getAdmin()
              .createTopicAsync("orders-" + index, 1, TopicSettings.getDefaultInstance()));
    }

    assertThat(
            awaitResult(
                createClient(List.of(ADDRESSES.get(REUSED_ID))).getAdmin().listTopicsAsync()))
        .containsExactly(TOPIC);
  }

  /** A client also notices the other cluster in a ticket's response, which hides this refusal. */
  @Test
  void otherClusterRefusesTheHandshake() {
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_CONTROL)
            .setClusterId(getClusterId(createClient(ADDRESSES)))
            .build();
    startSecondCluster();
    CompletableFuture<Failure> refusal = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(FrameType type, byte[] payload) {}

          @Override
          public void onClose(Failure failure) {
            refusal.complete(failure);
          }
        };

    SimulatedProcess process = scheduler.createProcess("client");
    EventLoop loop = process.createLoop("client");
    loop.execute(
        () -> network.attach(process).connect(loop, ADDRESSES.get(REUSED_ID), hello, handler));

    assertThat(awaitResult(refusal).getCode()).isEqualTo(StatusCode.WRONG_CLUSTER);
  }

  @Test
  void newClientStaysWithTheFirstClusterThatAnswers() {
    startSecondCluster();
    List<String> mixedBootstrap = List.of(ADDRESSES.get(0), ADDRESSES.get(REUSED_ID));
    long firstClusterId = getClusterId(createClient(ADDRESSES.subList(0, 1)));
    List<RangelogClient> clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(_ -> createClient(mixedBootstrap))
            .filter(client -> getClusterId(client) == firstClusterId)
            .toList();

    processesById.get(0).crash();

    assertThat(clients).map(this::getClusterId).isNotEmpty().containsOnly(firstClusterId);
  }

  /**
   * Another broker fails too, so that more clients look for a new one. The topic is on the brokers
   * 0, 3 and 4, so it keeps its quorum.
   */
  private List<RangelogClient> createClientsAndReuseAddress() {
    List<RangelogClient> clients =
        IntStream.range(0, CLIENT_COUNT).mapToObj(_ -> createClient(ADDRESSES)).toList();
    clients.forEach(this::getClusterId);
    startSecondCluster();
    processesById.get(2).crash();
    return clients;
  }

  private void startSecondCluster() {
    processesById.get(REUSED_ID).crash();
    startFounder(REUSED_ID, List.of(ADDRESSES.get(REUSED_ID)));
    createTopic(REUSED_ID);
  }

  private void startFounder(int id, List<String> seeds) {
    SimulatedProcess process = scheduler.createProcess("broker" + id);
    processesById.put(id, process);
    EventLoop dataLoop = process.createLoop("data");
    BrokerConfig config =
        new BrokerConfig(
            ClusterConfig.createDefault(id, "rack" + id, ADDRESSES.get(id), seeds)
                .withShardCount(1),
            CoordinatorConfig.createDefault(),
            StorageConfig.createForSimulation(16),
            DataPlaneConfig.createDefault());
    Broker.start(
            config,
            new BrokerRuntime(
                process.createLoop("control"),
                dataLoop,
                List.of(process.createLoop("delivery")),
                network.attach(process),
                new SimulatedDisk(scheduler.splitRandom())
                    .mount(
                        dataLoop,
                        error -> {
                          throw new AssertionError(error);
                        })))
        .requestFormation();
  }

  private void createTopic(int brokerId) {
    awaitResult(
        createClient(List.of(ADDRESSES.get(brokerId)))
            .getAdmin()
            .createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
  }

  private int countRecords(int brokerId) {
    Consumer consumer =
        awaitResult(
            createClient(List.of(ADDRESSES.get(brokerId)))
                .createConsumerAsync(
                    TOPIC, StartPosition.earliest(), ConsumerOptions.createDefault()));
    int recordCount = 0;
    for (int pollCount = 0; pollCount < 2 * CLIENT_COUNT; pollCount++) {
      scheduler.runFor(SECOND_NANOS / 10);
      recordCount += consumer.pollNow().getRecordCount();
    }
    return recordCount;
  }

  private long getClusterId(RangelogClient client) {
    return awaitResult(client.getAdmin().getClusterStatusAsync()).getClusterId();
  }

  private RangelogClient createClient(List<String> bootstrap) {
    SimulatedProcess process = scheduler.createProcess("client");
    return RangelogClient.create(
        ClientConfig.createBuilder(bootstrap).build(),
        process.createLoop("client"),
        network.attach(process));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, 90 * SECOND_NANOS)).isTrue();
    assertThat(future).isCompleted();
    return future.join();
  }
}
