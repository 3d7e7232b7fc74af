package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.DeclareBrokerLost;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.ListTopics;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Control planes on the simulated runtime. Broker i is in rack i mod 3. */
final class TestCluster {
  /** Makes member replacement quick enough to simulate many times. */
  static final ClusterTimeouts SHORT_TIMEOUTS =
      new ClusterTimeouts(toNanos(500), toNanos(2_000), toNanos(8_000), toNanos(6_000));

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final List<TestBroker> brokers = new ArrayList<>();
  final List<String> seeds;
  final int shardCount;
  private final ClusterTimeouts timeouts;
  private final Map<Integer, List<String>> historiesByShard = new HashMap<>();
  final SimulatedProcess clientProcess;
  private final EventLoop clientLoop;
  private final Network clientNetwork;

  /** Creates the founders, without starting them. */
  TestCluster(long seed, int founderCount, int shardCount, ClusterTimeouts timeouts) {
    this.scheduler = new Scheduler(seed);
    this.network = new SimulatedNetwork(scheduler);
    this.shardCount = shardCount;
    this.timeouts = timeouts;
    this.seeds = IntStream.range(0, founderCount).mapToObj(TestCluster::getAddress).toList();
    this.clientProcess = scheduler.createProcess("client");
    this.clientLoop = clientProcess.createLoop("client");
    this.clientNetwork = network.attach(clientProcess);
    IntStream.range(0, founderCount).forEach(this::addBroker);
  }

  /** Returns a healthy cluster with default timeouts and 4 shards. */
  static TestCluster startFounders(int founderCount) {
    return new TestCluster(1, founderCount, 4, ClusterTimeouts.createDefault()).startAll();
  }

  static long toNanos(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }

  static String getAddress(int hostIndex) {
    return "host-" + hostIndex + ":7400";
  }

  TestCluster startAll() {
    brokers.stream().filter(broker -> !broker.isRunning()).forEach(TestBroker::startProcess);
    if (brokers.stream().allMatch(broker -> broker.clusterId == 0)) {
      requestFormation();
    }
    waitUntilHealthy(5_000);
    return this;
  }

  /** Starts the brokers on restored disks, which must not serve until {@code cluster restore}. */
  TestCluster restoreAll() {
    brokers.stream().filter(broker -> !broker.isRunning()).forEach(TestBroker::startProcess);
    waitForStatus(
        status -> status.getShardsList().stream().allMatch(ClusterStatus.Shard::getNeedsRestore),
        10_000);
    assertThat(findCoordinator(0)).isNull();
    declareRestore();
    return startAll();
  }

  void declareRestore() {
    ControlResponse response =
        callBroker(
            brokers.getFirst(),
            ControlRequest.newBuilder().setRestoreCluster(RestoreCluster.getDefaultInstance()));
    assertThat(response.getRestoreApplied()).as("%s", response).isTrue();
  }

  /** Does what {@code cluster init} does, on every running broker. */
  void requestFormation() {
    brokers.stream()
        .filter(TestBroker::isRunning)
        .forEach(broker -> broker.node.requestFormation());
  }

  /** Adds a host whose broker has {@code brokerId}, without starting it. */
  TestBroker addBroker(int brokerId) {
    int index = brokers.size();
    ClusterConfig config =
        ClusterConfig.createDefault(brokerId, "rack-" + brokerId % 3, getAddress(index), seeds)
            .withShardCount(shardCount)
            .withTimeouts(timeouts)
            .withRaft(RaftConfig.createDefault().withSnapshotThresholdBytes(200));
    brokers.add(new TestBroker(this, "host-" + index, config));
    return brokers.getLast();
  }

  TestBroker getBroker(int index) {
    return brokers.get(index);
  }

  List<String> getHistory(int shard) {
    return historiesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  /** Returns the running broker whose coordinator of {@code shard} is started, or null. */
  TestBroker findCoordinator(int shard) {
    return brokers.stream()
        .filter(broker -> broker.isRunning() && !broker.process.isPaused())
        .filter(broker -> broker.shards.containsKey(shard))
        .filter(broker -> broker.shards.get(shard).context != null)
        .findFirst()
        .orElse(null);
  }

  /** Returns what the coordinator of shard 0 believes about a broker. */
  BrokerInfo getBrokerInfo(int brokerId) {
    return findCoordinator(0).shards.get(0).context.getBrokers().stream()
        .filter(info -> info.getBrokerId() == brokerId)
        .findFirst()
        .orElseThrow();
  }

  void isolate(TestBroker broker) {
    network.partition(
        List.of(broker.host),
        brokers.stream().map(other -> other.host).filter(h -> !h.equals(broker.host)).toList());
  }

  void runFor(long millis) {
    scheduler.runFor(toNanos(millis));
  }

  void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    assertThat(scheduler.runUntil(condition, toNanos(timeoutMillis)))
        .as("condition within %d ms", timeoutMillis)
        .isTrue();
  }

  /** Waits until each running broker reports a status that satisfies {@code condition}. */
  void waitForStatus(Predicate<ClusterStatus> condition, long timeoutMillis) {
    long deadlineNanos = scheduler.getNowNanos() + toNanos(timeoutMillis);
    for (TestBroker broker : brokers.stream().filter(TestBroker::isRunning).toList()) {
      ClusterStatus status = getStatus(broker);
      while (status.getClusterId() == 0 || !condition.test(status)) {
        assertThat(scheduler.getNowNanos())
            .as("time of the status of %s: %s", broker.host, status)
            .isLessThan(deadlineNanos);
        runFor(100);
        status = getStatus(broker);
      }
    }
  }

  /** Waits until all agree that exactly the running brokers are alive and each shard is led. */
  void waitUntilHealthy(long timeoutMillis) {
    List<TestBroker> running = brokers.stream().filter(TestBroker::isRunning).toList();
    List<Integer> runningIds = running.stream().map(TestBroker::getBrokerId).sorted().toList();
    waitForStatus(
        status ->
            status.getShardsList().stream().allMatch(ClusterStatus.Shard::hasCoordinatorBrokerId)
                && status.getBrokersList().stream()
                    .filter(ClusterStatus.Broker::getAlive)
                    .map(broker -> broker.getEndpoint().getBrokerId())
                    .toList()
                    .equals(runningIds),
        timeoutMillis);
    assertThat(running).allMatch(TestBroker::isServing);
    assertThat(running.stream().map(broker -> broker.clusterId).distinct()).hasSize(1);
  }

  ControlClient connectClient(TestBroker broker) {
    return new ControlClient(clientLoop, clientNetwork, broker.config.advertisedAddress());
  }

  ControlResponse callBroker(TestBroker broker, ControlRequest.Builder request) {
    ControlClient client = connectClient(broker);
    client.sendRequest(request.setRequestId(7));
    waitUntil(() -> !client.responses.isEmpty(), 10_000);
    client.close();
    assertThat(client.responses.getFirst().getRequestId()).isEqualTo(7);
    return client.responses.getFirst();
  }

  ControlResponse declareLost(TestBroker recipient, int brokerId, boolean acceptDataLoss) {
    return callBroker(recipient, createDeclaration(brokerId, acceptDataLoss));
  }

  private static ControlRequest.Builder createDeclaration(int brokerId, boolean acceptDataLoss) {
    DeclareBrokerLost.Builder body =
        DeclareBrokerLost.newBuilder().setBrokerId(brokerId).setAcceptDataLoss(acceptDataLoss);
    return ControlRequest.newBuilder().setDeclareBrokerLost(body);
  }

  /**
   * Like {@link #waitUntilHealthy}, with an operator who declares the earlier disks of a wiped
   * broker lost as soon as any group waits for that broker. No data loss is accepted.
   */
  void waitUntilHealthyWithOperator(List<TestBroker> wipedBrokers, long timeoutMillis) {
    waitUntilHealthyWithOperator(wipedBrokers, /* hadOtherDiskFault= */ false, timeoutMillis);
  }

  /**
   * After another broker's disk fault, waiting shards cannot prove that the declaration is
   * harmless. The operator then accepts a loss, unless a group says that it may really lose
   * entries.
   */
  void waitUntilHealthyWithOperator(
      List<TestBroker> wipedBrokers, boolean hadOtherDiskFault, long timeoutMillis) {
    long deadlineNanos = scheduler.getNowNanos() + toNanos(timeoutMillis);
    for (long delayMillis = 2_000; delayMillis < timeoutMillis; delayMillis += 1_000) {
      scheduler.schedule(
          toNanos(delayMillis),
          () -> wipedBrokers.forEach(wiped -> declareLostIfAwaited(wiped, hadOtherDiskFault)));
    }
    waitUntilHealthy(timeoutMillis);
    scheduler.runFor(Math.max(0, deadlineNanos - scheduler.getNowNanos()));
  }

  private void declareLostIfAwaited(TestBroker wiped, boolean hadOtherDiskFault) {
    int brokerId = wiped.getBrokerId();
    List<DiskWait> waits =
        brokers.stream()
            .map(broker -> broker.node.getMemberStatus())
            .filter(Objects::nonNull)
            .flatMap(status -> status.waits().stream())
            .filter(wait -> wait.getBrokerIdsList().contains(brokerId))
            .toList();
    if (!waits.isEmpty()) {
      boolean acceptDataLoss =
          hadOtherDiskFault
              && waits.stream().noneMatch(DiskWait::getNeedsDataLoss)
              && waits.stream().anyMatch(wait -> wait.getUnprovenBrokerIdsCount() > 0);
      connectClient(wiped).sendRequest(createDeclaration(brokerId, acceptDataLoss));
    }
  }

  ClusterStatus getStatus(TestBroker broker) {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance());
    return callBroker(broker, request).getClusterStatus();
  }

  static ControlRequest.Builder createWrite(String name) {
    return ControlRequest.newBuilder()
        .setTopicName(name)
        .setCreateTopic(CreateTopic.getDefaultInstance());
  }

  void writeName(TestBroker broker, String name) {
    assertThat(callBroker(broker, createWrite(name)).getTopicList().getNamesList()).contains(name);
  }

  /** Reads all shards, retrying while a coordinator changes. */
  List<String> readNames(TestBroker broker) {
    List<String> names = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      ControlRequest.Builder request =
          ControlRequest.newBuilder()
              .setShard(shard)
              .setListTopics(ListTopics.getDefaultInstance());
      ControlResponse response = callBroker(broker, request);
      for (int retryCount = 0; response.hasFailure() && retryCount < 3; retryCount++) {
        response = callBroker(broker, request);
      }
      assertThat(response.hasTopicList()).as("%s", response).isTrue();
      names.addAll(response.getTopicList().getNamesList());
    }
    return names;
  }
}
