package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.checker.Checkers;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.BufferLeakCheck;
import io.rangelog.simulator.cluster.SimulatedArchive;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.fault.ForeignCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClientFrameObserver;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StepDetector;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.trace.LogCapture;
import io.rangelog.simulator.trace.Tracer;
import io.rangelog.simulator.workload.ClientHost;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A simulated cluster with one topic and all checkers, which a test drives step by step. */
final class ScriptedRun {
  /** Exceeds the default repair delay and the client's send timeout. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(90);

  private final SimulationScenario scenario;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final ClusterModel model;
  private final Checkers checkers;
  private final SimulatedCluster cluster;
  private final FrameRules frameRules;
  private final SealSteps sealSteps = new SealSteps();
  private final Map<ProtocolStep, Integer> stepCounts = new EnumMap<>(ProtocolStep.class);
  private final List<TestProducer> producers = new ArrayList<>();
  private final List<TestConsumer> consumers = new ArrayList<>();
  private final ClientHost adminHost;
  private boolean allowsCompression = true;
  private int clientCount;
  private int coordinatorId;

  ScriptedRun(SimulationScenario scenario) {
    this.scenario = scenario;
    scheduler = new Scheduler(scenario.seed());
    network = new SimulatedNetwork(scheduler, scenario.network());
    model = new ClusterModel(new History(), scheduler::getNowNanos);
    LogCapture.setSink(null);
    if (Boolean.getBoolean("rangelog.trace")) {
      Tracer tracer =
          new Tracer(scheduler, new PrintWriter(System.out, true, StandardCharsets.UTF_8));
      network.addObserver(tracer);
      model.addListener(tracer);
      LogCapture.setSink(tracer::printLine);
    }
    checkers = new Checkers(model);
    StepDetector stepDetector = new StepDetector(model, this::handleStep);
    model.addListener(stepDetector);
    model.addListener(sealSteps);
    network.addObserver(new ClientFrameObserver(model));
    network.addObserver(stepDetector);
    network.addObserver(sealSteps);
    frameRules = new FrameRules(network);
    cluster = new SimulatedCluster(scheduler, network, model, scenario);
    for (int index = 0; index < scenario.brokerCount(); index++) {
      cluster.addBroker();
    }
    adminHost = createClient(config -> config);
    // Lets the brokers learn of each other, and the Raft groups elect their leaders.
    runFor(Duration.ofSeconds(2));
    await(
        getAdmin()
            .createTopicAsync(getTopic().name(), 1, scenario.topics().getFirst().createSettings()));
    waitForOperations();
  }

  HistoryTopic getTopic() {
    return scenario.topics().getFirst().topic();
  }

  ClusterModel getModel() {
    return model;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  SimulatedArchive getArchive() {
    return cluster.findArchive().orElseThrow();
  }

  FrameRules getFrameRules() {
    return frameRules;
  }

  Admin getAdmin() {
    return adminHost.getSession().client().getAdmin();
  }

  SimulationScenario getScenario() {
    return scenario;
  }

  SimulatedProcess createProcess(String host) {
    return scheduler.createProcess(host);
  }

  long getNowNanos() {
    return scheduler.getNowNanos();
  }

  BrokerHost getBroker(int brokerId) {
    return cluster.getBroker(brokerId);
  }

  /** Returns the process of a running broker. */
  SimulatedProcess getProcess(int brokerId) {
    return Objects.requireNonNull(getBroker(brokerId).getProcess());
  }

  /** Returns the broker on which the latest coordinator started. */
  int getCoordinatorId() {
    return coordinatorId;
  }

  /** Returns three brokers in three racks, from {@code offset} IDs after the coordinator's. */
  List<Integer> selectReplicas(int offset) {
    return IntStream.range(offset, offset + 3)
        .mapToObj(index -> (coordinatorId + index) % scenario.brokerCount())
        .toList();
  }

  /** Returns the brokers in the rack of {@code brokerId}. */
  List<Integer> listRackMemberIds(int brokerId) {
    return IntStream.range(0, scenario.brokerCount())
        .filter(id -> scenario.getRack(id).equals(scenario.getRack(brokerId)))
        .boxed()
        .toList();
  }

  int getStepCount(ProtocolStep step) {
    return stepCounts.getOrDefault(step, 0);
  }

  TopicView getTopicView() {
    return model.getTopics().iterator().next();
  }

  /** Returns the stream of the active segment of {@code key}. */
  StreamModel getOwner(String key) {
    return model.getStreams().stream()
        .filter(stream -> stream.owns(Keys.hashKey(key), Tile.OPEN_END))
        .filter(stream -> !isOfOtherTopic(stream))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the replicas of the active segment of {@code key}, the leader first. */
  List<Integer> getReplicaIds(String key) {
    return getOwner(key).getInitialBrokerIds();
  }

  /** Returns the brokers that are members of the topic's metadata shard. */
  List<Integer> getShardMemberIds() {
    return await(getAdmin().getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList();
  }

  /** Returns the brokers for whose disks the cluster's health reports a wait. */
  List<Integer> listAwaitedBrokerIds() {
    return await(getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
        .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Runs {@code broker declare-lost}, and waits for its answer. */
  void declareLost(int brokerId, boolean acceptDataLoss) {
    model.getHistory().addDeclarationRequest(getBroker(brokerId).getHost(), acceptDataLoss);
    await(getAdmin().declareBrokerLostAsync(brokerId, acceptDataLoss));
  }

  void declareRestore() {
    model.getHistory().addRestoreRequest();
    await(getAdmin().restoreClusterAsync());
  }

  ForeignCluster startForeignCluster(BrokerHost stopped) {
    return new ForeignCluster(scheduler, network, cluster, stopped, stopped.getBrokerId());
  }

  ClientHost createClient(UnaryOperator<ClientConfig.Builder> settings) {
    ClientConfig.Builder config =
        settings.apply(ClientConfig.createBuilder(scenario.getSeedAddresses()));
    return new ClientHost(scheduler, network, "client" + clientCount++, config);
  }

  /** Starts a producer with default settings on a new client host. */
  TestProducer startProducer(String producerId) {
    return startProducer(createClient(config -> config), producerId);
  }

  TestProducer startProducer(ClientHost host, String producerId) {
    producers.add(new TestProducer(this, host, producerId));
    return producers.getLast();
  }

  /** The values are mostly zeros, so compression would remove the load of a test about bytes. */
  ScriptedRun disableCompression() {
    allowsCompression = false;
    return this;
  }

  ConsumerOptions restrictOptions(ConsumerOptions options) {
    return options.withCompression(options.compression() && allowsCompression);
  }

  /** Starts a consumer from earliest that prefers the replica in the rack of {@code brokerId}. */
  TestConsumer startConsumer(int brokerId) {
    return startConsumer(brokerId, StartPosition.earliest(), ConsumerOptions.createDefault());
  }

  TestConsumer startConsumer(int brokerId, StartPosition start, ConsumerOptions options) {
    ClientHost host = createClient(config -> config.setRack(scenario.getRack(brokerId)));
    consumers.add(new TestConsumer(this, host, start, options));
    return consumers.getLast();
  }

  /** Starts one consumer in each rack. */
  List<TestConsumer> startConsumers() {
    return IntStream.range(0, scenario.rackCount()).mapToObj(this::startConsumer).toList();
  }

  CompletableFuture<TopicState> startOperation(ForceOperations.Kind kind) {
    return getAdmin().forceOperationsAsync(getTopic().name(), kind, 1);
  }

  CompletableFuture<TopicState> startHandoff(String key, List<Integer> brokerIds) {
    return getAdmin()
        .forceOperationsAsync(
            getTopic().name(),
            ForceOperations.newBuilder()
                .setKind(ForceOperations.Kind.HANDOFF)
                .setCount(1)
                .setKeyHash(Keys.hashKey(key))
                .addAllTargetBrokerIds(brokerIds)
                .build());
  }

  /** Splits or merges once, and waits until no operation is pending. */
  void forceOperation(ForceOperations.Kind kind) {
    await(startOperation(kind));
    waitForOperations();
  }

  /**
   * Moves the range of {@code key} to a new stream on {@code brokerIds}, and returns the stream.
   */
  StreamModel handOff(String key, List<Integer> brokerIds) {
    await(startHandoff(key, brokerIds));
    waitForOperations();
    assertThat(getReplicaIds(key)).isEqualTo(brokerIds);
    return getOwner(key);
  }

  /** Runs {@code action} inside the task in which {@code step} next occurs. */
  void runAt(SealStep step, Runnable action) {
    sealSteps.runAt(step, action);
  }

  /** Waits until all actions of {@link #runAt} have run. */
  void waitForSteps() {
    waitUntil("steps " + sealSteps.getAwaitedSteps(), () -> sealSteps.getAwaitedSteps().isEmpty());
  }

  void waitForStep(SealStep step) {
    runAt(step, () -> {});
    waitForSteps();
  }

  void waitForOperations() {
    waitUntil("pending operations", () -> getTopicView().pendingOperationCount() == 0);
  }

  /** Waits until each retained, closed stream is archived, or whole on three running brokers. */
  void waitForRepair() {
    pollUntil(
        "three copies of each closed stream",
        () ->
            model.getStreams().stream()
                .allMatch(
                    stream ->
                        !stream.isClosed()
                            || stream.isRemoved()
                            || stream.getMetadata().isArchived()
                            || isWhole(stream)));
  }

  void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  /** Runs until {@code condition} holds, which is checked after each event. */
  void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, WAIT_TIMEOUT.toNanos())) {
      throw createTimeout(description);
    }
  }

  /** Runs until {@code condition} holds, which is checked every 50 ms and may itself wait. */
  void pollUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = getNowNanos() + WAIT_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (getNowNanos() >= deadlineNanos) {
        throw createTimeout(description);
      }
      runFor(Duration.ofMillis(50));
    }
  }

  <T> T await(CompletableFuture<T> future) {
    waitUntil("a client call", future::isDone);
    return future.join();
  }

  /** Like {@link #finishWithErrors}, and asserts that no application saw an error. */
  List<SentRecord> finish() {
    List<SentRecord> storedRecords = finishWithErrors();
    assertThat(model.getHistory().getRecords()).noneMatch(SentRecord::hasFailedSend);
    assertThat(consumers).noneMatch(TestConsumer::isExpired);
    return storedRecords;
  }

  /**
   * Stops the traffic, requires convergence, and runs the final checks.
   *
   * @return the records that a read from earliest returns before the final records are sent
   */
  List<SentRecord> finishWithErrors() {
    assertThat(sealSteps.getAwaitedSteps()).as("steps that never occurred").isEmpty();
    producers.forEach(TestProducer::stopTraffic);
    producers.forEach(TestProducer::waitForSends);
    // New records would wake a consumer that is stalled.
    waitForConsumers();
    List<SentRecord> storedRecords = readTopic();
    startProducer(adminHost, "final").sendBacklog(1);
    waitForConsumers();
    waitForOperations();
    waitForRepair();
    readTopic();
    checkers.checkFinalState();
    BufferLeakCheck.checkBrokers(cluster, scheduler);
    return storedRecords;
  }

  private void waitForConsumers() {
    for (TestConsumer consumer : consumers) {
      pollUntil(
          "the consumer on " + consumer.getHostName(),
          () ->
              consumer.isExpired()
                  || model.getHistory().getRecords().stream()
                      .allMatch(
                          record -> !record.isAcknowledged() || consumer.hasReceived(record)));
    }
  }

  private List<SentRecord> readTopic() {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    TestConsumer consumer = new TestConsumer(this, adminHost, StartPosition.earliest(), options);
    waitUntil("a read to the end", consumer::isAtEnd);
    return consumer.getRecords();
  }

  private boolean isOfOtherTopic(StreamModel stream) {
    return model.getTopics().stream()
        .anyMatch(
            topic ->
                topic.topicId() == stream.getTopicId() && !topic.name().equals(getTopic().name()));
  }

  private boolean isWhole(StreamModel stream) {
    List<Integer> brokerIds = stream.getMetadata().brokerIds();
    return brokerIds.size() == 3
        && stream.countCompleteReplicas() == 3
        && brokerIds.stream().allMatch(brokerId -> getBroker(brokerId).getProcess() != null);
  }

  private Violation createTimeout(String description) {
    return new Violation(
        Property.CONVERGENCE,
        "waited %s for %s, until %d ns",
        WAIT_TIMEOUT,
        description,
        getNowNanos());
  }

  private void handleStep(ProtocolStep step, List<Integer> brokerIds) {
    stepCounts.merge(step, 1, Integer::sum);
    if (step == ProtocolStep.COORDINATOR_START) {
      coordinatorId = brokerIds.getFirst();
    }
  }
}
